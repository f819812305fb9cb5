//! Which of a few random masks come with their products.

use serde::{Deserialize, Serialize};

/// The pairs of masks whose products an item of stock holds. Masks are numbered from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "Vec<[u8; 2]>", into = "Vec<[u8; 2]>")]
pub struct Pattern {
    products: u8,
    pairs: [[u8; 2]; Self::MAX_PRODUCTS],
}

impl Pattern {
    /// The most pairs in a pattern.
    pub const MAX_PRODUCTS: usize = 16;
    /// Two masks and their product.
    pub const TRIPLE: Self = Self::single([0, 1]);
    /// One mask and its square.
    pub const SQUARE: Self = Self::single([0, 0]);

    const fn single(pair: [u8; 2]) -> Self {
        let mut pairs = [[0; 2]; Self::MAX_PRODUCTS];
        pairs[0] = pair;
        Self { products: 1, pairs }
    }

    /// The two masks of each product.
    pub fn pairs(&self) -> impl ExactSizeIterator<Item = [usize; 2]> + '_ {
        self.pairs[..self.products()].iter().map(|pair| pair.map(usize::from))
    }

    /// The number of products.
    pub fn products(&self) -> usize {
        self.products.into()
    }

    /// The number of masks.
    pub fn masks(&self) -> usize {
        self.pairs().flatten().max().map_or(0, |last| last + 1)
    }

    /// The shares that a party holds of one item: its masks, and then its products.
    pub fn columns(&self) -> usize {
        self.masks() + self.products()
    }
}

impl TryFrom<Vec<[u8; 2]>> for Pattern {
    type Error = &'static str;

    fn try_from(given: Vec<[u8; 2]>) -> Result<Self, Self::Error> {
        if !(1..=Self::MAX_PRODUCTS).contains(&given.len()) {
            return Err("a pattern has too few or too many products");
        }
        let mut pattern = Self { products: given.len() as u8, pairs: Default::default() };
        pattern.pairs[..given.len()].copy_from_slice(&given);
        let is_used = |mask| pattern.pairs().any(|pair| pair.contains(&mask));
        (0..pattern.masks()).all(is_used).then_some(pattern).ok_or("a pattern skips a mask")
    }
}

impl From<Pattern> for Vec<[u8; 2]> {
    fn from(pattern: Pattern) -> Self {
        pattern.pairs[..pattern.products()].to_vec()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_is_bounded_and_uses_every_mask() {
        assert_eq!(Pattern::try_from(vec![[0, 1]]), Ok(Pattern::TRIPLE));
        assert_eq!(Pattern::try_from(vec![[0, 1], [1, 2], [2, 2]]).map(|p| p.columns()), Ok(6));
        for pairs in [vec![], vec![[0, 1]; 17], vec![[0, 2]], vec![[0, 1], [1, 255]]] {
            assert!(Pattern::try_from(pairs).is_err());
        }
    }
}

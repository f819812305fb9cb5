//! Sets of a round's fates. The commit rule makes some n² unions a round, so the usual size lies
//! inline, with no pointer to follow.

use smallvec::SmallVec;

/// A set of indices.
#[derive(Clone, Default)]
pub struct Bits(SmallVec<[u64; 8]>);

impl Bits {
    fn grow(&mut self, words: usize) {
        if self.0.len() < words {
            self.0.resize(words, 0);
        }
    }

    pub fn insert(&mut self, index: usize) {
        self.grow(index / 64 + 1);
        self.0[index / 64] |= 1 << (index % 64);
    }

    pub fn add_all(&mut self, other: &Self) {
        self.grow(other.0.len());
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| *ours |= theirs);
    }

    pub fn iter(&self) -> impl Iterator<Item = usize> {
        self.0.iter().enumerate().flat_map(|(i, word)| ones(*word).map(move |bit| i * 64 + bit))
    }

    /// The indices, among these, that at least `threshold` of the sets hold. There must be that
    /// many.
    pub fn common_to(&self, threshold: usize, sets: &[&Self]) -> Self {
        let mut common = self.clone();
        for (i, word) in common.0.iter_mut().enumerate() {
            // The sets are nearly equal, so counting what they lack is much the faster way. What
            // falls short is counted no further.
            let mut holders = [sets.len(); 64];
            for set in sets {
                if *word == 0 {
                    break;
                }
                for bit in ones(*word & !set.0.get(i).unwrap_or(&0)) {
                    holders[bit] -= 1;
                    if holders[bit] < threshold {
                        *word &= !(1 << bit);
                    }
                }
            }
        }
        common
    }
}

impl FromIterator<usize> for Bits {
    fn from_iter<I: IntoIterator<Item = usize>>(indices: I) -> Self {
        let mut bits = Self::default();
        indices.into_iter().for_each(|index| bits.insert(index));
        bits
    }
}

fn ones(mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = (word != 0).then(|| word.trailing_zeros() as usize)?;
        // This clears the lowest bit that is set.
        word &= word - 1;
        Some(bit)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_threshold_is_exact_across_sets_of_different_lengths() {
        let sets =
            [vec![0, 1, 63, 300], vec![0, 1, 64, 300], vec![1, 63], vec![5]].map(Bits::from_iter);
        let all = Bits::from_iter(1..400);
        let common = |count| all.common_to(count, &sets.each_ref()).iter().collect::<Vec<_>>();
        assert_eq!(common(2), [1, 63, 300]);
        assert_eq!(common(3), [1]);
        assert_eq!(common(4), []);
    }
}

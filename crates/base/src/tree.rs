//! A Merkle tree over digests.

use crate::Digest;

/// A full binary tree, so every leaf has a path of the same length.
///
/// Signed statements name such tops, so how they are computed never changes. Hash each leaf with its
/// position, in a domain other than the nodes'.
pub struct HashTree {
    /// From the leaves up to the top.
    levels: Vec<Vec<Digest>>,
}

impl HashTree {
    /// The tree over these leaves, padded with zeros. Its inner nodes are hashed in `domain`.
    pub fn new(domain: &'static str, mut leaves: Vec<Digest>) -> Self {
        leaves.resize(leaves.len().next_power_of_two(), Digest::default());
        let above = |level: &Vec<Digest>| {
            let (pairs, _) = level.as_chunks();
            (!pairs.is_empty()).then(|| pairs.iter().map(|pair| node(domain, *pair)).collect())
        };
        Self { levels: std::iter::successors(Some(leaves), above).collect() }
    }

    /// The digest that binds every leaf.
    pub fn top(&self) -> Digest {
        self.levels[self.levels.len() - 1][0]
    }

    /// The sibling of a leaf, and of each of its ancestors.
    pub fn path(&self, position: usize) -> impl Iterator<Item = Digest> {
        // The ancestor at a height is number `position >> height`, and its sibling differs from it in
        // the lowest bit.
        let below_top = self.levels[..self.levels.len() - 1].iter().enumerate();
        below_top.map(move |(height, level)| level[(position >> height) ^ 1])
    }

    /// The top that a leaf and an untrusted path lead to.
    pub fn climb(
        domain: &'static str,
        position: usize,
        leaf: Digest,
        path: impl IntoIterator<Item = Digest>,
    ) -> Digest {
        // An ancestor with an even number is a left child.
        let step = |(own, number): (Digest, usize), sibling| {
            let pair = if number.is_multiple_of(2) { [own, sibling] } else { [sibling, own] };
            (node(domain, pair), number / 2)
        };
        path.into_iter().fold((leaf, position), step).0
    }
}

fn node(domain: &'static str, [left, right]: [Digest; 2]) -> Digest {
    Digest::of_bytes(domain, [left.0, right.0].as_flattened())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_leaf_leads_to_the_top_from_its_own_position_only() {
        for count in 0..10_u8 {
            let leaves = Vec::from_iter((1..=count).map(|leaf| Digest([leaf; 32])));
            let tree = HashTree::new("test", leaves.clone());
            for (position, leaf) in leaves.iter().enumerate() {
                for claimed in 0..leaves.len() {
                    let top = HashTree::climb("test", claimed, *leaf, tree.path(position));
                    assert_eq!(top == tree.top(), claimed == position);
                }
            }
        }
    }
}

//! The sums of random subsets of a node's entries, in the clear and on shares.

use crate::circuit::NodeId;
use crate::wire::Wire;
use tidewater_algebra::ring::{Modulus, Stream, combinations};
use tidewater_base::Digest;

/// What chooses a node's subsets.
pub(crate) fn choices(challenge: [u8; 32], node: NodeId) -> Stream {
    Stream::new(Digest::of("tidewater 3 combinations", &(challenge, node)).0)
}

pub(crate) fn combine(
    source: &Wire,
    modulus: Modulus,
    signed: bool,
    challenge: [u8; 32],
    node: NodeId,
) -> Wire<'static> {
    let stream = choices(challenge, node);
    if let Wire::Clear(values) = source {
        return Wire::Clear(combinations::of_integers(values, signed, &stream));
    }
    Wire::Column(combinations::of_residues(source.view().cut(modulus), signed, &stream))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    /// The entries whose choices are drawn together.
    const BLOCK: usize = 1 << 14;

    /// The dealer and the parties would agree on poor subsets too, so no proof can show that.
    #[test]
    fn each_entry_is_in_each_subset_by_a_toss_of_its_own() {
        let subsets_of = |entry: usize, challenge, node| {
            let mut values = vec![0; 2 * BLOCK];
            values[entry] = 1;
            combine(&Wire::Clear(values), Modulus::F61, false, [challenge; 32], node)
                .clear()
                .to_vec()
        };
        let entries = (0..20).chain(BLOCK - 20..BLOCK + 20).map(|entry| subsets_of(entry, 0, 0));
        let entries = Vec::from_iter(entries.chain([subsets_of(0, 1, 0), subsets_of(0, 0, 1)]));
        assert!(entries.iter().all(|own| (28..=76).contains(&own.iter().sum::<i128>())));
        assert_eq!(BTreeSet::from_iter(&entries).len(), entries.len());
        let members = |subset: usize| Vec::from_iter(entries.iter().map(|own| own[subset]));
        assert_eq!(BTreeSet::from_iter((0..104).map(members)).len(), 104);
    }
}

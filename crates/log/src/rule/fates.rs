//! Fates for some of one round's slots. The commit rule joins some n² of these in a round, so all but
//! those of forks are bits.

use crate::dag::{Dag, DagPlace};
use std::collections::BTreeMap;
use tidewater_base::{MAX_PARTIES, Party, PartySet};

/// At most one fate for each author's slot.
#[derive(Clone, Default)]
pub struct Fates {
    skips: PartySet,
    /// The slots from which the block is taken that came first to this party.
    firsts: PartySet,
    /// The slots from which another block is.
    forks: BTreeMap<Party, DagPlace>,
}

impl Fates {
    pub fn skipping(skips: PartySet) -> Self {
        Self { skips, ..Self::default() }
    }

    /// Takes the first blocks of some authors, and later ones of others.
    pub fn taking(firsts: PartySet, forks: BTreeMap<Party, DagPlace>) -> Self {
        Self { skips: PartySet::default(), firsts, forks }
    }

    /// The authors whose slots have a fate.
    pub fn authors(&self) -> PartySet {
        self.skips | self.firsts | self.forks.keys().copied().collect()
    }

    /// The taken blocks with their authors, if these are the slots of `round`.
    pub fn taken(&self, dag: &Dag, round: u64) -> impl Iterator<Item = (Party, DagPlace)> {
        let firsts = self.firsts.iter().filter_map(move |it| Some((it, dag.first(round, it)?)));
        firsts.chain(self.forks.clone())
    }

    /// Only the fates of these authors' slots.
    pub fn of(mut self, authors: PartySet) -> Self {
        self.forks.retain(|author, _| authors.contains(*author));
        Self { skips: self.skips & authors, firsts: self.firsts & authors, forks: self.forks }
    }

    /// These fates, and for the other slots those of `fallback`.
    pub fn or(self, fallback: Self) -> Self {
        let open = fallback.authors() - self.authors();
        Self::join([&self, &fallback.of(open)])
    }

    /// The fates of all the parts. A slot on which they differ is skipped.
    pub fn join<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        let Self { mut skips, mut firsts, mut forks } = Self::default();
        for part in parts {
            skips = skips | part.skips;
            firsts = firsts | part.firsts;
            for (&author, &block) in &part.forks {
                if *forks.entry(author).or_insert(block) != block {
                    skips.insert(author);
                }
            }
        }
        skips = skips | forks.keys().copied().filter(|author| firsts.contains(*author)).collect();
        forks.retain(|author, _| !skips.contains(*author));
        Self { skips, firsts: firsts - skips, forks }
    }

    /// The fates of the `open` slots that at least `quorum` of the parts have. That must be most of them.
    pub fn common(open: PartySet, quorum: usize, parts: &[&Self]) -> Self {
        let Some(spare) = parts.len().checked_sub(quorum) else { return Self::default() };
        let mut holders = BTreeMap::<(Party, DagPlace), usize>::new();
        for (&author, &block) in parts.iter().flat_map(|part| &part.forks) {
            *holders.entry((author, block)).or_default() += 1;
        }
        holders.retain(|(author, _), count| open.contains(*author) && *count >= quorum);
        Self {
            skips: held_by_most(open, spare, parts.iter().map(|part| part.skips)),
            firsts: held_by_most(open, spare, parts.iter().map(|part| part.firsts)),
            forks: holders.into_keys().collect(),
        }
    }
}

/// The parties among `candidates` that all but at most `spare` of the sets hold.
fn held_by_most(
    candidates: PartySet,
    spare: usize,
    sets: impl Iterator<Item = PartySet> + Clone,
) -> PartySet {
    // The sets are nearly equal, so counting what they lack is much the faster way. What falls
    // short is counted no further.
    let some = sets.clone().take(spare + 1).fold(PartySet::default(), |all, set| all | set);
    let mut common = candidates & some;
    let mut lacking = [0u16; MAX_PARTIES];
    for set in sets {
        let lacked = common - set;
        if lacked.is_empty() {
            continue;
        }
        for party in lacked.iter() {
            lacking[party] += 1;
            if usize::from(lacking[party]) > spare {
                common.remove(party);
            }
        }
    }
    common
}

#[cfg(test)]
mod tests {
    use super::*;

    fn taking(firsts: &[Party], forks: &[(Party, usize)]) -> Fates {
        let forks = forks.iter().map(|&(author, index)| (author, DagPlace { round: 1, index }));
        Fates::taking(firsts.iter().copied().collect(), forks.collect())
    }

    #[test]
    fn the_threshold_is_exact_for_first_blocks_and_forks() {
        let parts = [
            taking(&[0, 1, 63, 255], &[(7, 300)]),
            taking(&[0, 1, 64, 255], &[(7, 300)]),
            taking(&[1, 63], &[(7, 301)]),
        ];
        let common =
            |quorum| Fates::common((1..256).collect(), quorum, &parts.each_ref()).authors();
        assert_eq!(Vec::from_iter(common(2).iter()), [1, 7, 63, 255]);
        assert_eq!(Vec::from_iter(common(3).iter()), [1]);
        assert!(common(4).is_empty());
    }

    #[test]
    fn two_blocks_of_a_slot_join_to_a_skip() {
        let parts = [taking(&[0, 1], &[(2, 9), (3, 8)]), taking(&[0], &[(1, 7), (2, 6), (3, 8)])];
        let joined = Fates::join(&parts);
        assert_eq!(Vec::from_iter(joined.skips.iter()), [1, 2]);
        assert_eq!(Vec::from_iter((joined.authors() - joined.skips).iter()), [0, 3]);
    }
}

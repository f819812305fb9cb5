//! The one order in which a bank's client sees the results of all rosters.

use super::chain::Chain;
use crate::{
    Verdict,
    results::archive::{LISTING, Listed, Place},
};
use std::collections::BTreeMap;
use tidewater_base::{Digest, Disk};

/// The results that this bank's client has been shown.
#[derive(Default)]
pub(super) struct ResultListing {
    pub entries: Vec<Listed>,
    /// By roster, the index of each of its results, in their order.
    indexes: BTreeMap<Digest, Vec<usize>>,
    /// Whether newer results are being held back for an earlier roster's.
    pub is_held: bool,
}

impl ResultListing {
    pub fn new(entries: Vec<Listed>) -> Self {
        let mut indexes = BTreeMap::<_, Vec<_>>::new();
        for (index, listed) in entries.iter().enumerate() {
            indexes.entry(listed.place.roster).or_default().push(index);
        }
        Self { entries, indexes, ..Self::default() }
    }

    pub fn index_of(&self, place: Place) -> Option<usize> {
        self.indexes.get(&place.roster)?.get(usize::try_from(place.sequence).ok()?).copied()
    }

    /// Lists what is new in a chain.
    pub fn extend(&mut self, disk: &mut dyn Disk, chain: &Chain) {
        let indexes = self.indexes.entry(chain.end().roster).or_default();
        let new = chain.verdicts.get(indexes.len()..).unwrap_or_default();
        for verdict in new {
            let listed = Listed {
                name: verdict.session.clone(),
                place: chain.place(verdict.sequence),
                abandoned: verdict.outcome == Verdict::abandoned(),
            };
            LISTING.put(disk, &(self.entries.len() as u64), &listed);
            indexes.push(self.entries.len());
            self.entries.push(listed);
        }
    }
}

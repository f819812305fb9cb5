//! The one order in which a bank's client sees the results of all rosters.

use super::chain::Chain;
use crate::{
    Verdict,
    results::archive::{LISTING, Listed},
};
use std::collections::BTreeMap;
use tidewater_base::{Digest, Disk};

/// The results that this bank's client has been shown.
#[derive(Default)]
pub(super) struct Listing {
    pub entries: Vec<Listed>,
    /// How many of them each roster certified.
    counts: BTreeMap<Digest, usize>,
    /// Whether newer results are being held back for an earlier roster's.
    pub is_held: bool,
}

impl Listing {
    pub fn new(entries: Vec<Listed>) -> Self {
        let mut counts = BTreeMap::new();
        entries.iter().for_each(|listed| *counts.entry(listed.place.roster).or_default() += 1);
        Self { entries, counts, ..Self::default() }
    }

    /// Lists what is new in a chain.
    pub fn extend(&mut self, disk: &mut dyn Disk, chain: &Chain) {
        let count = self.counts.entry(chain.end().roster).or_default();
        let new = chain.verdicts.get(*count..).unwrap_or_default();
        for verdict in new {
            let listed = Listed {
                name: verdict.session.clone(),
                place: chain.place(verdict.sequence),
                abandoned: verdict.outcome == Verdict::abandoned(),
            };
            LISTING.put(disk, &(self.entries.len() as u64), &listed);
            self.entries.push(listed);
        }
        *count += new.len();
    }
}

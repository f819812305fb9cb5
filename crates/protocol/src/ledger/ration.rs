//! What each party may ask of the others on its word alone, over all of a roster's sessions.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::Party;

/// A bucket for each party, which fills by one unit with each sealed session.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ration {
    /// The count of sealed sessions at which each party's bucket is full again.
    full_at: BTreeMap<Party, u64>,
}

impl Ration {
    /// Whether a bucket of `most` units has `cost` left, now that `sealed` sessions are sealed.
    pub fn allows(&self, party: Party, sealed: u64, cost: u64, most: u64) -> bool {
        self.spent(party, sealed) + cost <= most
    }

    pub(crate) fn spend(&mut self, party: Party, sealed: u64, cost: u64) {
        self.full_at.insert(party, sealed + self.spent(party, sealed) + cost);
    }

    fn spent(&self, party: Party, sealed: u64) -> u64 {
        self.full_at.get(&party).map_or(0, |full_at| full_at.saturating_sub(sealed))
    }
}

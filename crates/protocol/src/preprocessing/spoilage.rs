//! What the ledger remembers of spoilt lots across sessions.

use crate::MAX_SESSIONS;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::{Party, PartySet};

/// What liars have done to the lots of all of a roster's sessions.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Spoilage {
    /// For each dealer, the burnt lots for which it owes a true seed. Once such a lot is gone, its
    /// debt stays for a while.
    pub debts: BTreeMap<Party, u32>,
    /// For each of those dealers, how many sessions were sealed when it was last charged.
    charged_at: BTreeMap<Party, u64>,
    /// The kings whose slices have failed since the last lot was burnt.
    pub(super) failed: PartySet,
    /// The rounds of thin lots since an audit last had a party blamed.
    thin_rounds: u32,
    /// How many parties were blamed at the last of those.
    blamed: usize,
}

impl Spoilage {
    /// Counts a round of thin lots, and says whether one of them is to be burnt.
    ///
    /// Liars can make a lot thin without a lie if an honest king is late. So the gap between such
    /// burns doubles, up to `max_gap`, for as long as they get nobody blamed.
    pub(super) fn counts_a_burn(&mut self, blamed: usize, max_gap: u32) -> bool {
        if blamed > self.blamed {
            self.thin_rounds = 0;
            self.blamed = blamed;
        }
        self.thin_rounds += 1;
        // Rounds 1, 2, 4, 8 and so on, and from `max_gap` on evenly spaced.
        self.thin_rounds.is_power_of_two() || self.thin_rounds.is_multiple_of(max_gap)
    }

    pub(super) fn charge(&mut self, dealer: Party, sealed: u64) {
        *self.debts.entry(dealer).or_default() += 1;
        self.charged_at.insert(dealer, sealed);
    }

    /// A debt may have lapsed while its lot stayed.
    pub(super) fn credit(&mut self, dealer: Party) {
        self.debts.entry(dealer).and_modify(|debt| *debt -= 1);
        self.debts.retain(|_, debt| *debt > 0);
        self.charged_at.retain(|dealer, _| self.debts.contains_key(dealer));
    }

    /// Drops the debts of those that have not been charged for many sessions. A dealer that was
    /// down until its lot had gone has no way to pay.
    pub(crate) fn forgive(&mut self, sealed: u64) {
        self.charged_at.retain(|_, charged| sealed - *charged < MAX_SESSIONS as u64);
        self.debts.retain(|dealer, _| self.charged_at.contains_key(dealer));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fresh_debt_does_not_lapse_with_an_old_one() {
        let mut spoilage = Spoilage::default();
        spoilage.charge(3, 0);
        spoilage.charge(3, 7);
        spoilage.forgive(8);
        assert!(spoilage.debts.contains_key(&3));
        spoilage.forgive(15);
        assert!(spoilage.debts.is_empty());
    }
}

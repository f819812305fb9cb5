//! Which deposits a party has the disk for.
//!
//! A deposit is charged to its owners in even parts, as far as their [shares](Spare) go, and the rest to a part that
//! all banks have in common. So tables that are too long for one bank fit once more banks have set them.

use super::deposits::{Deposit, Deposits};
use crate::member::spare::Spare;
use std::collections::{BTreeMap, BTreeSet};

/// What is left of each bank's share, and of the common part.
struct Allotment<'a> {
    left: BTreeMap<&'a str, u64>,
    share: u64,
    common: u64,
}

impl Deposits {
    /// The numbers of those that find no room. Those that `must_stay` are charged first, and the others oldest first.
    pub(super) fn beyond(
        &self,
        spare: Spare,
        must_stay: impl Fn(&Deposit) -> bool,
    ) -> BTreeSet<u64> {
        let (first, others): (Vec<_>, Vec<_>) = self.all.iter().partition(|(_, it)| must_stay(it));
        let (share, common) = (spare.for_deposits(), spare.for_all_deposits());
        let mut allotment = Allotment { left: BTreeMap::new(), share, common };
        let mut beyond = BTreeSet::new();
        for (_, deposit) in first.into_iter().filter(|_| !others.is_empty()) {
            allotment.charge(deposit);
        }
        for (number, deposit) in others {
            match allotment.fits(deposit) {
                true => allotment.charge(deposit),
                false => _ = beyond.insert(*number),
            }
        }
        beyond
    }
}

impl<'a> Allotment<'a> {
    fn left_to(&self, bank: &str) -> u64 {
        self.left.get(bank).copied().unwrap_or(self.share)
    }

    fn fits(&self, deposit: &Deposit) -> bool {
        let shares = deposit.owners.iter().map(|bank| self.left_to(bank));
        deposit.len as u64 <= shares.fold(self.common, u64::saturating_add)
    }

    /// The owners with the least room go first, so that the others make up what those lack.
    fn charge(&mut self, deposit: &'a Deposit) {
        let mut owners = Vec::from_iter(deposit.owners.iter().map(|it| (self.left_to(it), &**it)));
        owners.sort_unstable();
        let mut due = deposit.len as u64;
        for ((left, bank), payers) in
            owners.into_iter().zip((1..=deposit.owners.len() as u64).rev())
        {
            let part = left.min(due.div_ceil(payers));
            self.left.insert(bank, left - part);
            due -= part;
        }
        self.common = self.common.saturating_sub(due);
    }
}

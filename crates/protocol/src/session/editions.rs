//! Each bank's newest word on which standing orders it has.
//!
//! The orders themselves stay on the bank's disk, which cannot tell whether it is a backup. The ledger
//! can, and a roster's transfer passes that on.

use super::{Edition, Stamped};
use crate::{Ledger, MAX_ORDERS, OrderTags, Rejected};
use std::collections::BTreeMap;
use tidewater_base::{Party, Roster};

impl Ledger {
    pub(crate) fn admit_edition(&self, author: Party, new: &Edition) -> Result<(), Rejected> {
        // The transfer is signed over them.
        Rejected::WrongPhase.unless(self.successor.is_none())?;
        let stamps = Stamped::ALL.iter().filter(|it| new.orders.contains_key(&it.slot())).count();
        Rejected::Malformed.unless(new.orders.len() - stamps <= MAX_ORDERS)?;
        let next = self.editions.get(&author).map_or(0, |last| last.serial + 1);
        Rejected::Repeated.unless(new.serial == next)
    }

    pub(crate) fn take_edition(&mut self, author: Party, new: Edition) -> Result<(), Rejected> {
        self.admit_edition(author, &new)?;
        self.editions.insert(author, new);
        Ok(())
    }

    /// The orders for the transfer, by the names of the banks that have changed theirs.
    pub(crate) fn orders_by_bank(&self, roster: &Roster) -> BTreeMap<String, OrderTags> {
        let name = |bank: &Party| roster.cards()[*bank].name.clone();
        self.editions.iter().map(|(bank, last)| (name(bank), last.orders.clone())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Limits, OrderTag, Vote};
    use tidewater_base::{Digest, Identity};

    #[test]
    fn only_a_banks_next_edition_counts_and_none_after_the_choice_of_a_successor() {
        let member = Identity::for_tests(4, 1).remove(0);
        let ledger = &mut Ledger::new(member.committee());
        let tags = |count: usize| {
            OrderTags::from_iter((0..count).map(|at| (OrderTag::of(&at), OrderTag::of(&0))))
        };
        let cast = |ledger: &mut Ledger, serial, count| {
            let vote = Vote::Orders(Edition { serial, orders: tags(count) }).encode();
            ledger.apply(&member.roster, &Limits::tiny(), &[(2, vote)]).pop().map(|(_, why)| why)
        };
        assert_eq!(cast(ledger, 0, 1), None);
        assert_eq!(cast(ledger, 1, 2), None);
        for serial in [0, 1, 3, u64::MAX] {
            assert_eq!(cast(ledger, serial, 1), Some(Rejected::Repeated));
        }
        assert_eq!(cast(ledger, 2, MAX_ORDERS + 1), Some(Rejected::Malformed));
        ledger.successor = Some(Digest::default());
        assert_eq!(cast(ledger, 2, 1), Some(Rejected::WrongPhase));
        let bank = member.roster.cards()[2].name.clone();
        assert_eq!(ledger.orders_by_bank(&member.roster), [(bank, tags(2))].into());
    }
}

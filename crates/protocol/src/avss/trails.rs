//! The banks' trails in the ledger. A bank files before its session opens, so each is kept from the
//! bank's approval until the seal.

use super::state::Trail;
use crate::{Ledger, MAX_MARKS, Rejected};
use std::collections::BTreeMap;
use tidewater_base::{Party, PartySet};

impl Ledger {
    /// What a bank has posted of its submissions to a name.
    pub fn trail(&self, name: &str, bank: Party) -> Option<&Trail> {
        self.record.trails.get(name)?.get(&bank)
    }

    /// Whether the ledger would now keep a trail of this bank's under a name.
    pub(crate) fn takes_trail(&self, name: &str, bank: Party) -> bool {
        self.trail(name, bank).is_some()
            || self.session_named(name).is_some_and(|session| !session.is_sealed())
            || self.approvals.iter().any(|(terms, by)| by.contains(bank) && terms.name == name)
    }

    pub(crate) fn post_trail(
        &mut self,
        author: Party,
        name: String,
        trail: Trail,
    ) -> Result<(), Rejected> {
        Rejected::WrongPhase.unless(self.takes_trail(&name, author))?;
        Rejected::Malformed.unless(trail.marks.len() <= MAX_MARKS)?;
        let posted = self.trail(&name, author).map_or(0, |posted| posted.serial);
        Rejected::Repeated.unless(trail.serial > posted)?;
        self.record.trails.entry(name).or_default().insert(author, trail);
        Ok(())
    }

    pub(crate) fn drop_trails(&mut self, all: PartySet) {
        let approved = self.approvals.iter().map(|(terms, by)| (&terms.name, *by));
        let open = self.sessions.values().filter(|session| !session.is_sealed());
        let mut filers = BTreeMap::<_, PartySet>::new();
        for (name, banks) in approved.chain(open.map(|session| (&session.terms.name, all))) {
            if self.record.trails.contains_key(name) {
                filers.entry(name).and_modify(|known| *known = *known | banks).or_insert(banks);
            }
        }
        self.record.trails.retain(|name, trails| {
            trails.retain(|bank, _| filers.get(name).is_some_and(|banks| banks.contains(*bank)));
            !trails.is_empty()
        });
    }
}

//! The terms that banks' approvals come to under this roster.
//!
//! An approval is a [decision](crate::decisions), which names a proposal and outlasts the roster. Terms
//! depend on the members, so each approver derives them, and lists them anew under each roster.

use super::state::Terms;
use crate::{Cutoff, Ledger, MAX_APPROVALS, MAX_LISTED_APPROVALS, Rejected, decisions::Subject};
use tidewater_base::{Digest, Party, Revision};

impl Terms {
    /// Of too many approvals the earliest give way, as they may be stale ones that never open.
    fn lateness(&self) -> (u64, &str) {
        (if let Cutoff::At(time) = self.cutoff { time } else { u64::MAX }, &self.name)
    }
}

impl Ledger {
    /// The proposal that a bank stands by under a name. A vote to cancel an open session leaves that, so a
    /// change of roster that drops the session does not turn a few such votes into its end.
    pub fn approval_of(&self, bank: &str, name: &str) -> Option<Digest> {
        self.decisions.get(bank, &Subject::Approval(name.to_owned()))?.value.digest()
    }

    pub(crate) fn listed_by(&self, party: Party) -> impl Iterator<Item = &Terms> + Clone {
        self.approvals.iter().filter(move |(_, by)| by.contains(party)).map(|(terms, _)| terms)
    }

    /// Whether a bank's approval has no number, and is of a night of one of its orders.
    fn is_by_order(&self, bank: &str, name: &str) -> bool {
        let decision = |subject| self.decisions.get(bank, &subject).filter(|it| !it.ended);
        let mut prefixes = name.match_indices('-').map(|(at, _)| &name[..at]);
        decision(Subject::Approval(name.into())).is_some_and(|it| it.revision == Revision::BY_ORDER)
            && prefixes.any(|prefix| decision(Subject::Order(prefix.into())).is_some())
    }

    /// Whether the list would take these terms from a party that approves them. If so, it gives the
    /// name of the party's approval that would make way, if one must.
    pub(crate) fn admit_terms(
        &self,
        party: Party,
        bank: &str,
        terms: &Terms,
    ) -> Result<Option<String>, Rejected> {
        Rejected::NameTaken.unless(!self.names.contains(&terms.name))?;
        Rejected::Repeated.unless(self.listed_by(party).all(|own| own != terms))?;
        let decision = self.decisions.get(bank, &Subject::Approval(terms.name.clone()));
        let has_ended = decision.is_some_and(|it| it.ended);
        Rejected::WrongPhase.unless(!(has_ended && self.is_unopened_query(terms)))?;
        let others = self.listed_by(party).filter(|own| own.name != terms.name);
        let is_by_order = self.is_by_order(bank, &terms.name);
        let places = if is_by_order { MAX_LISTED_APPROVALS } else { MAX_APPROVALS };
        let is_full = others.clone().count() >= places;
        let earliest = others.min_by_key(|own| own.lateness()).filter(|_| is_full);
        Rejected::Full.unless(earliest.is_none_or(|own| own.lateness() < terms.lateness()))?;
        Ok(earliest.map(|own| own.name.clone()))
    }

    pub(crate) fn list_terms(
        &mut self,
        author: Party,
        bank: &str,
        terms: Terms,
    ) -> Result<(), Rejected> {
        Rejected::Malformed.unless(terms.fit())?;
        let in_the_way = self.admit_terms(author, bank, &terms)?;
        Rejected::WrongPhase.unless(self.approval_of(bank, &terms.name) == Some(terms.proposal))?;
        self.unlist(author, |own| own.name == terms.name || Some(&own.name) == in_the_way.as_ref());
        match self.approvals.iter_mut().find(|(known, _)| *known == terms) {
            Some((_, by)) => _ = by.insert(author),
            None => self.approvals.push((terms, [author].into_iter().collect())),
        }
        Ok(())
    }

    pub(crate) fn unlist(&mut self, party: Party, is_meant: impl Fn(&Terms) -> bool) {
        self.approvals.retain_mut(|(terms, by)| {
            if is_meant(terms) {
                by.remove(party);
            }
            !by.is_empty()
        });
    }
}

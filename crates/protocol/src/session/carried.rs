//! The sessions that cross a change of epoch unopened.
//!
//! A switch drops each open session, as its keys and stock belong to the old roster. Its approvals are decisions,
//! and outlast that. So the next ledger knows from its start which proposals a quorum stands by, before any member
//! has listed their terms again. Standing orders leave those as they are.
//!
//! What the old quorum has settled is not counted again by the new one: it ends a session that it has cancelled, and
//! leaves the cut-offs that it has moved in the lasting state.

use crate::{
    Cutoff, Ending, Ledger, Terms,
    decisions::{Decisions, Subject},
};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Committee, Digest};

impl Decisions {
    /// How many banks approve any terms under this name, and have not voted to cancel.
    pub fn approvers(&self, night: &str) -> usize {
        let subject = Subject::Approval(night.into());
        self.rows().filter_map(|(_, row)| row.get(&subject)?.in_force()).count()
    }

    /// How many have withdrawn from it, or have voted to cancel.
    pub fn refusers(&self, night: &str) -> usize {
        let subject = Subject::Approval(night.into());
        self.rows().filter(|(_, row)| row.get(&subject).is_some_and(|it| it.ended)).count()
    }

    /// The nights that are not over, and that more than `t` banks approve or have called due.
    pub fn expected(&self, t: usize) -> impl Iterator<Item = &String> {
        let mut banks = BTreeMap::<_, BTreeSet<_>>::new();
        for (bank, row) in self.rows() {
            for (subject, _) in row.iter().filter(|(_, it)| it.in_force().is_some()) {
                if let Subject::Approval(name) | Subject::Due(name) = subject
                    && row.get(&Subject::Approval(name.clone())).is_none_or(|it| !it.ended)
                {
                    banks.entry(name).or_default().insert(bank);
                }
            }
        }
        banks.into_iter().filter(move |(_, banks)| banks.len() > t).map(|(name, _)| name)
    }

    /// How many stand by this proposal. A vote to cancel a session that was open leaves that.
    fn standing_by(&self, night: &str, proposal: Digest) -> usize {
        self.named_for(night).filter(|it| *it == proposal).count()
    }

    /// The proposal in each bank's approval, ended or not.
    fn named_for(&self, night: &str) -> impl Iterator<Item = Digest> {
        let subject = Subject::Approval(night.into());
        self.rows().filter_map(move |(_, row)| row.get(&subject)?.value.digest())
    }
}

impl Ledger {
    /// Notes the proposals that a quorum stands by.
    pub(crate) fn carry(&mut self, committee: Committee) {
        let all = self.decisions.rows().flat_map(|(_, row)| row.iter());
        let approved = all.filter_map(|(subject, it)| match subject {
            Subject::Approval(name) => Some((name.clone(), it.value.digest()?)),
            _ => None,
        });
        self.carry_of(committee, BTreeSet::from_iter(approved));
    }

    /// Drops those that have opened, or have lost their quorum. The old epoch notes them too, from the choice that drops
    /// its sessions: what an order decides then is posted in the next.
    pub(crate) fn settle_carried(&mut self, committee: Committee) {
        if self.successor.is_some() {
            self.carry(committee);
            self.note_extensions(committee);
        } else {
            let carried = std::mem::take(&mut self.carried);
            self.carry_of(committee, carried);
        }
        self.cancel_carried(committee);
        self.extended
            .retain(|name, (noted, _)| self.decisions.named_for(name).any(|named| named == *noted));
    }

    /// A quorum cancels one without its opening again, which it may never do.
    fn cancel_carried(&mut self, committee: Committee) {
        let mut cancelled = self.carried.clone();
        cancelled.retain(|name, _| self.decisions.refusers(name) >= committee.quorum());
        for (name, proposal) in cancelled {
            self.carried.remove(&name);
            self.approvals.retain(|(terms, _)| terms.name != name);
            self.drop_night(name.clone());
            self.decisions.end_night(&name);
            self.record.note_end(name.clone(), proposal);
            self.names.end(name, Ending::Cancelled);
        }
    }

    /// Whether these terms are of a query that could open, and has not done so in any epoch. A quorum's books are a
    /// night's last consent, but a query has none. So a bank that ends its approval is not listed, although it is carried.
    pub(crate) fn is_unopened_query(&self, terms: &Terms) -> bool {
        terms.kept.is_query && !self.has_counted(terms) && self.miscounted(terms).is_none()
    }

    /// Notes for each the latest time that a quorum has asked for.
    fn note_extensions(&mut self, committee: Committee) {
        for (name, proposal) in &self.carried {
            let subject = Subject::Extension(name.clone());
            let asked = self.decisions.rows().filter_map(|(_, row)| row.get(&subject));
            let asked = asked.filter(|it| it.in_force() == Some(*proposal));
            let mut times = Vec::from_iter(asked.map(|it| it.revision.get()));
            times.sort_unstable();
            if let Some(time) = times.into_iter().nth_back(committee.quorum() - 1) {
                let known = self.extended.get(name).filter(|(noted, _)| noted == proposal);
                let new = known.map_or((*proposal, time), |it| (it.0, it.1.max(time)));
                self.extended.insert(name.clone(), new);
            }
        }
    }

    /// The cut-off with which a session opens.
    pub(crate) fn first_cutoff(&self, terms: &Terms) -> Cutoff {
        match (terms.cutoff, self.extended.get(&terms.name)) {
            (Cutoff::At(own), Some((noted, time))) if *noted == terms.proposal => {
                Cutoff::At(own.max(*time))
            }
            (own, _) => own,
        }
    }

    fn carry_of(&mut self, committee: Committee, all: impl IntoIterator<Item = (String, Digest)>) {
        let stands = |(name, proposal): &(String, Digest)| {
            !self.names.contains(name)
                && self.decisions.standing_by(name, *proposal) >= committee.quorum()
        };
        self.carried = all.into_iter().filter(stands).collect();
    }
}

//! The sessions that cross a change of epoch unopened.
//!
//! A switch drops each open session, as its keys and stock belong to the old roster. Its approvals are decisions,
//! and outlast that. So the next ledger knows from its start which proposals a quorum stands by, before any member
//! has listed their terms again. Standing orders leave those as they are.
//!
//! What the old quorum has settled is not counted again by the new one: it ends a session that it has cancelled, and
//! leaves the cut-offs that it has moved in the lasting state.

use super::nights::{CarriedNight, NightPhase};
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

    /// The latest time to which a quorum asks to move the cut-off of this proposal.
    fn extension(&self, committee: Committee, night: &str, proposal: Digest) -> Option<u64> {
        let subject = Subject::Extension(night.into());
        let asked = self.rows().filter_map(|(_, row)| row.get(&subject));
        let asked = asked.filter(|decision| decision.in_force() == Some(proposal));
        let mut times = Vec::from_iter(asked.map(|decision| decision.revision.get()));
        times.sort_unstable();
        times.into_iter().nth_back(committee.quorum() - 1)
    }

    /// The proposal in each bank's approval, ended or not.
    fn named_for(&self, night: &str) -> impl Iterator<Item = Digest> {
        let subject = Subject::Approval(night.into());
        self.rows().filter_map(move |(_, row)| row.get(&subject)?.value.digest())
    }
}

impl Ledger {
    /// Takes the unsealed sessions back to their approval. They have promised nothing, and may open again under the successor.
    pub(crate) fn drop_unsealed(&mut self) {
        for (_, session) in self.sessions.extract_if(.., |_, session| !session.is_sealed()) {
            let extended_to = match session.closing.cutoff {
                Cutoff::At(time) if session.is_extended() => Some(time),
                _ => None,
            };
            let Terms { name, proposal, .. } = session.terms;
            let night = CarriedNight { proposal, has_quorum: true, extended_to };
            self.names.enter(&name, Some(NightPhase::Approved(night)));
        }
    }

    /// Notes every unopened proposal that a quorum of this roster stands by. A night that waits for the switch has never
    /// been open, and the next roster has another quorum.
    pub(crate) fn carry(&mut self, committee: Committee) {
        let all = self.decisions.rows().flat_map(|(_, row)| row.iter());
        let approved = all.filter_map(|(subject, decision)| match subject {
            Subject::Approval(name) => Some((name, decision.value.digest()?)),
            _ => None,
        });
        for (name, proposal) in BTreeSet::from_iter(approved) {
            if !self.names.contains(name)
                && self.decisions.standing_by(name, proposal) >= committee.quorum()
            {
                let known = self.names.waiting_on(name, proposal);
                let extended_to = known.and_then(|known| known.extended_to);
                let night = CarriedNight { proposal, has_quorum: true, extended_to };
                self.names.enter(name, Some(NightPhase::Approved(night)));
            }
        }
    }

    /// Counts the decisions on each night that waits to open. The old epoch does so too, from the choice that drops
    /// its sessions: what an order decides then is posted in the next.
    pub(crate) fn settle_carried(&mut self, committee: Committee) {
        if self.successor.is_some() {
            self.carry(committee);
        }
        let waiting = self.names.waiting().map(|(name, night)| (name.clone(), night));
        for (name, mut night) in Vec::from_iter(waiting) {
            let standing = self.decisions.standing_by(&name, night.proposal);
            night.has_quorum &= standing >= committee.quorum();
            // A quorum cancels one without its opening again, which it may never do.
            if night.has_quorum && self.decisions.refusers(&name) >= committee.quorum() {
                self.end_night(name, night.proposal, Ending::Cancelled);
                continue;
            }
            if night.has_quorum && self.successor.is_some() {
                let asked = self.decisions.extension(committee, &name, night.proposal);
                night.extended_to = night.extended_to.max(asked);
            }
            let stays = night.has_quorum || night.extended_to.is_some() && standing > 0;
            self.names.enter(&name, stays.then_some(NightPhase::Approved(night)));
        }
    }

    /// The cut-off with which a session opens.
    pub(crate) fn first_cutoff(&self, terms: &Terms) -> Cutoff {
        match (terms.cutoff, self.names.waiting_on(&terms.name, terms.proposal)) {
            (Cutoff::At(own), Some(CarriedNight { extended_to: Some(time), .. })) => {
                Cutoff::At(own.max(time))
            }
            (own, _) => own,
        }
    }

    /// Whether these terms are of a query that could open, and has not done so in any epoch. A quorum's books are a
    /// night's last consent, but a query has none. So a bank that ends its approval is not listed, although it is carried.
    pub(crate) fn is_unopened_query(&self, terms: &Terms) -> bool {
        terms.kept.is_query && !self.has_counted(terms) && self.miscounted(terms).is_none()
    }
}

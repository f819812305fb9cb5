//! The choice of a successor roster in the ledger, and which sessions wait for it.

use super::{Approval, Change, Stage};
use crate::{
    Cutoff, Ledger, Rejected, Terms,
    decisions::{Decision, Subject, Value},
    ledger::Session,
    limits::LAPSE,
};
use serde::{Deserialize, Serialize};
use tidewater_base::{Committee, Party, Revision, Roster};

/// A node's word on how far it has come with its bank's approval.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vote {
    /// The revision of that approval.
    pub revision: Revision,
    /// How many such words the ledger had taken. So one that is ordered late or twice undoes no other.
    pub serial: u64,
    /// How far it has come.
    pub stage: Stage,
}

impl Change {
    /// The change that a decision on the roster approves, unless it has ended.
    pub fn of(decision: Decision) -> Option<Self> {
        match decision.value {
            Value::Roster { successor, at } if !decision.ended => Some(Self { successor, at }),
            _ => None,
        }
    }
}

impl From<Change> for Value {
    fn from(Change { successor, at }: Change) -> Self {
        Self::Roster { successor, at }
    }
}

impl Ledger {
    pub(crate) fn apply_membership(&mut self, author: Party, vote: Vote) -> Result<(), Rejected> {
        Rejected::WrongPhase.unless(self.successor.is_none())?;
        let own = self.handovers.0.get_mut(&author);
        let own =
            own.filter(|own| !own.has_lapsed(self.record.sealed)).ok_or(Rejected::WrongPhase)?;
        Rejected::Repeated.unless((vote.revision, vote.serial) == (own.revision, own.serial))?;
        (own.stage, own.serial) = (vote.stage, own.serial + 1);
        Ok(())
    }

    /// Makes the approvals follow the banks' decisions. A new one starts at the first stage.
    pub(crate) fn follow_roster_decisions(&mut self, roster: &Roster) {
        for (party, card) in roster.cards().iter().enumerate() {
            let decision = self.decisions.get(&card.name, &Subject::Roster);
            let decided = decision.and_then(|it| Some((it.revision, Change::of(it)?)));
            if decided != self.handovers.of(party).map(|own| (own.revision, own.change)) {
                let until = self.record.sealed + LAPSE;
                self.handovers.0.remove(&party);
                self.handovers.0.extend(decided.map(|(revision, change)| {
                    (party, Approval { revision, change, until, stage: Stage::Approved, serial: 0 })
                }));
            }
        }
    }

    /// Whether a session on these terms must wait for the next epoch. An open session takes every book, so
    /// nights that overlap would otherwise put the change off for ever.
    pub(crate) fn holds_back(&self, committee: Committee, terms: &Terms) -> bool {
        let time = |stage| self.handovers.of_quorum(committee, stage).and_then(|change| change.at);
        self.successor.is_some()
            || match terms.cutoff {
                Cutoff::At(cutoff) => time(Stage::Founded).is_some_and(|at| cutoff > at),
                Cutoff::Manual => time(Stage::Near).is_some(),
            }
    }

    /// The sessions that a handover waits for. One with a receipt ends only by its seal or by a
    /// quorum's votes to cancel it. An extension is waited for too, as the next roster may have no
    /// quorum for it.
    pub(crate) fn sessions_awaited(&self, committee: Committee) -> impl Iterator<Item = &Session> {
        let open = self.sessions.values().filter(|session| !session.is_sealed());
        open.filter(move |session| {
            session.has_receipts() || (session.is_extended() && !session.is_overdue(committee))
        })
    }

    pub(crate) fn settle_membership(&mut self, committee: Committee) {
        if self.successor.is_none() {
            self.choose(committee);
        }
    }

    /// Lets approvals lapse, and chooses the successor if it is time to.
    fn choose(&mut self, committee: Committee) {
        for own in self.handovers.0.values_mut().filter(|own| own.has_lapsed(self.record.sealed)) {
            own.stage = Stage::Approved;
        }
        let Some(chosen) = self.handovers.of_quorum(committee, Stage::Ready) else { return };
        if self.sessions_awaited(committee).next().is_some() {
            return;
        }
        self.successor = Some(chosen.successor);
        for (_, session) in self.sessions.extract_if(.., |_, open| !open.is_sealed()) {
            // It has promised nothing, and may open again under the successor.
            self.names.release(&session.terms.name);
        }
    }
}

//! What a plot has a bank's operator do, behind its client's back.

use super::World;
use crate::Scenario;
use tidewater_base::Party;
use tidewater_protocol::{Command, Refusal, ledger::Session, session::Stance};

impl World {
    /// Whether a night has opened, and can no longer be cancelled.
    fn is_closed(&self, night: usize) -> bool {
        let has_opened = self.ledger().names.contains(&Scenario::name(night));
        has_opened && self.session(night).is_none_or(|session| session.is_sealed())
    }

    /// A night's session as a party has it if it is up.
    fn session_at(&self, party: Party, night: usize) -> Option<&Session> {
        let engine = self.nodes[party].process.as_ref()?.engine.engine();
        engine.ledger().session_named(&Scenario::name(night))
    }

    fn cancellation_of(&self, party: Party, night: usize) -> Stance {
        self.session(night).map(|session| session.cancels.of(party)).unwrap_or_default()
    }

    /// Has a party vote to cancel a night that it sees open. Says whether that is done, or too late.
    pub(crate) fn cancel(&mut self, night: usize, party: Party) -> bool {
        if self.is_closed(night) || self.session_at(party, night).is_none() {
            return self.is_closed(night);
        }
        self.command(party, Command::Cancel(Scenario::name(night))) != Err(Refusal::CatchingUp)
    }

    /// Has a party approve a night again, once its vote to cancel stands. Says as much.
    pub(crate) fn relent(&mut self, night: usize, party: Party) -> bool {
        if self.is_closed(night) || self.cancellation_of(party, night) == Stance::default() {
            return self.is_closed(night);
        }
        let approval = Command::Approve(self.scenario.proposal(night));
        self.command(party, approval) != Err(Refusal::CatchingUp)
    }

    /// Whether the log has ordered that a party takes its vote to cancel back, or it is too late.
    pub(crate) fn has_relented(&mut self, night: usize, party: Party) -> bool {
        let stance = self.cancellation_of(party, night);
        let has_relented = stance != Stance::default() && !stance.is_for();
        self.checkers.tally.add("cancellations taken back", has_relented.into());
        has_relented || self.is_closed(night)
    }

    /// Has a party vote to abandon a night, or withdraw that, unless its node refuses.
    pub(crate) fn abandon(&mut self, night: usize, party: Party, withdraw: bool) {
        let session = Scenario::name(night);
        let reply = self.command(party, Command::Abandon { session, withdraw });
        let is_sealed = self.session_at(party, night).is_some_and(|it| it.is_sealed());
        let is_restored = self.nodes[party].has_lost_disk;
        if is_sealed && is_restored && matches!(reply, Err(Refusal::Conflict(_))) {
            self.checkers.tally.count("restored parties that would not abandon");
        }
    }
}

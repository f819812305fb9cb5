//! What a plot has a bank's operator do, behind its client's back.

use super::World;
use crate::Scenario;
use tidewater_base::{Party, Revision};
use tidewater_protocol::{
    Command, Refusal,
    decisions::{Decision, Subject},
    ledger::Session,
};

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

    /// What the ledger has of a party's decisions on a night.
    pub fn decision(
        &self,
        party: Party,
        night: usize,
        kind: fn(String) -> Subject,
    ) -> Option<Decision> {
        let bank = &self.identity(party).roster.cards()[party].name;
        self.ledger().decisions.get(bank, &kind(Scenario::name(night)))
    }

    /// Has a party vote to cancel a night that it sees open. Says whether that is done, or too late.
    pub(crate) fn cancel(&mut self, night: usize, party: Party) -> bool {
        if self.is_closed(night) || self.session_at(party, night).is_none() {
            return self.is_closed(night);
        }
        let approval = Subject::Approval(Scenario::name(night));
        let own = self.nodes[party].process.as_ref().map(|it| it.engine.engine().decisions());
        let meant = own.and_then(|own| Some(own.latest(&approval)?.revision));
        let cancel = tidewater_protocol::decisions::Command::end(approval, meant);
        self.command(party, cancel.into()) != Err(Refusal::CatchingUp)
    }

    /// Has a party approve a night again, once its vote to cancel stands. Says as much.
    pub(crate) fn relent(&mut self, night: usize, party: Party) -> bool {
        let standing = self.decision(party, night, Subject::Approval);
        let Some(standing) = standing.filter(|it| it.ended && !self.is_closed(night)) else {
            return self.is_closed(night)
                || standing.is_some_and(|it| it.revision > Revision::FIRST);
        };
        // The job that it cancelled runs again first, which must change nothing.
        let proposal = self.scenario.proposal(night);
        let rerun = self.command(party, Command::Approve(proposal.clone(), standing.revision));
        self.checkers
            .tally
            .add("reruns refused", matches!(rerun, Err(Refusal::Overruled(..))).into());
        let approval = Command::Approve(proposal, standing.revision.next().expect("it is small"));
        self.command(party, approval) != Err(Refusal::CatchingUp)
    }

    /// Whether the log has ordered that a party takes its vote to cancel back, or it is too late.
    pub(crate) fn has_relented(&mut self, night: usize, party: Party) -> bool {
        let standing = self.decision(party, night, Subject::Approval);
        let has_relented = standing.is_some_and(|it| !it.ended && it.revision > Revision::FIRST);
        self.checkers.tally.add("cancellations taken back", has_relented.into());
        has_relented || self.is_closed(night)
    }

    /// Has a party vote to abandon a night, or withdraw that, unless its node refuses.
    pub(crate) fn abandon(&mut self, night: usize, party: Party, withdraw: bool) {
        let session = Scenario::name(night);
        let standing = self.decision(party, night, Subject::Abandonment);
        let revision =
            standing.and_then(|it| if it.ended { it.revision.next() } else { Some(it.revision) });
        let command = match withdraw {
            true => Command::resume(session),
            false => Command::abandon(session, revision.unwrap_or_default()),
        };
        let is_taken = self.command(party, command).is_ok();
        if is_taken && !withdraw && self.nodes[party].has_lost_disk {
            self.checkers.tally.count("restored parties that voted to abandon");
        }
    }
}

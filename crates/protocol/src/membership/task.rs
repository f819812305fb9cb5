//! One party's part in a handover: its approval, its vote, and the signatures on the transfer.

use super::{Approval, Command, Handover, HandoverPhase, LAPSE, Request, Vote, overdue::Overdue};
use crate::{
    Ledger, Refusal, Succession, Transfer,
    runtime::context::Cx,
    session::results::{Results, Signatures},
};
use serde::{Deserialize, Serialize};
use tidewater_base::{Committee, Digest, Disk, Table};

const STATE: Table<(), State> = Table::public("membership", 1);

#[derive(Default, Serialize, Deserialize)]
struct State {
    phase: Phase,
    /// Every serial number that this party has used or set aside is below this. Each of the bank's
    /// commands takes its numbers at once, so one from a backup never overtakes a later one.
    serials: u64,
    overdue: Overdue,
}

#[derive(Default, Serialize, Deserialize)]
enum Phase {
    #[default]
    Content,
    Founding(Approval),
    Voting(Approval),
    /// The approval of this roster is taken back, and the log has yet to order that.
    Withdrawing(Digest),
    Certified(Succession),
}

pub(crate) struct Membership {
    state: State,
    signatures: Signatures,
}

impl Membership {
    pub fn load(disk: &mut dyn Disk) -> Self {
        Self { state: STATE.get(disk, &()).unwrap_or_default(), signatures: Signatures::default() }
    }

    /// The roster that this party has approved, until a quorum has signed for one.
    pub fn approved(&self) -> Option<Digest> {
        match &self.state.phase {
            Phase::Founding(own) | Phase::Voting(own) => Some(own.successor),
            Phase::Content | Phase::Withdrawing(_) | Phase::Certified(_) => None,
        }
    }

    pub fn succession(&self) -> Option<&Succession> {
        match &self.state.phase {
            Phase::Certified(succession) => Some(succession),
            Phase::Content | Phase::Founding(_) | Phase::Voting(_) | Phase::Withdrawing(_) => None,
        }
    }

    fn enter(&mut self, disk: &mut dyn Disk, phase: Phase) {
        self.state.phase = phase;
        STATE.put(disk, &(), &self.state);
    }

    /// Enters a phase that casts this many new votes, one after the other.
    fn begin(&mut self, cx: &mut Cx, phase: Phase, votes: u64) {
        let (next, _) = cx.ledger.handovers.of(cx.me);
        self.state.serials = self.state.serials.max(next).saturating_add(votes);
        self.enter(cx.disk, phase);
    }

    pub fn command(&mut self, cx: &mut Cx, command: Command) -> Result<(), Refusal> {
        let certified = match &self.state.phase {
            Phase::Certified(succession) => Some(succession.statement.successor),
            _ => None,
        };
        if let Some(chosen) = certified.or(cx.ledger.successor) {
            return match command {
                Command::Approve(successor) if successor == chosen => Ok(()),
                Command::Founded(_) => Ok(()),
                Command::Approve(_) | Command::Withdraw => Err(Refusal::Conflict(format!(
                    "a quorum has already chosen roster {chosen}; change that once it serves"
                ))),
            };
        }
        let until = cx.ledger.record.sealed + LAPSE;
        if let Command::Approve(_) = command {
            self.state.overdue = Overdue::now(cx);
        }
        match (command, &self.state.phase) {
            (Command::Approve(successor), Phase::Voting(own)) if own.successor == successor => {
                self.begin(cx, Phase::Voting(Approval { successor, until }), 1);
            }
            // The first vote takes any earlier approval back, and the second waits for the charter.
            (Command::Approve(successor), _) => {
                self.begin(cx, Phase::Founding(Approval { successor, until }), 2);
            }
            (Command::Founded(roster), &Phase::Founding(own)) if own.successor == roster => {
                self.enter(cx.disk, Phase::Voting(own));
            }
            // The approval may be on its way, so the withdrawal is cast whatever the ledger shows.
            (Command::Withdraw, &(Phase::Founding(own) | Phase::Voting(own))) => {
                self.begin(cx, Phase::Withdrawing(own.successor), 1);
            }
            (Command::Founded(_) | Command::Withdraw, _) => {}
        }
        Ok(())
    }

    pub fn advance(&mut self, cx: &mut Cx, results: &Results) {
        let (next, logged) = cx.ledger.handovers.of(cx.me);
        let serials = self.state.serials;
        if let Phase::Voting(_) = self.state.phase {
            self.state.overdue.advance(cx);
        }
        match self.state.phase {
            Phase::Certified(_) => {}
            _ if cx.ledger.successor.is_some() => self.certify(cx, results),
            Phase::Founding(own) | Phase::Voting(own) if own.until <= cx.ledger.record.sealed => {
                tracing::warn!(successor = %own.successor, "the approval of a roster has lapsed");
                self.give_up(cx);
            }
            Phase::Founding(_) if next + 1 < serials => {
                cx.vote(Vote { serial: serials - 2, approval: None });
            }
            Phase::Founding(_) if next < serials => {}
            Phase::Voting(own) if next < serials => {
                cx.vote(Vote { serial: serials - 1, approval: Some(own) });
            }
            Phase::Founding(own) | Phase::Voting(own) => {
                if logged.is_none_or(|logged| logged.successor != own.successor) {
                    tracing::warn!(successor = %own.successor, "the log has a later word of this bank's on the roster, so the approval is dropped");
                    self.give_up(cx);
                }
            }
            Phase::Withdrawing(_) if next < serials => {
                cx.vote(Vote { serial: serials - 1, approval: None });
            }
            Phase::Withdrawing(_) => self.give_up(cx),
            Phase::Content if logged.is_some() => self.give_up(cx),
            Phase::Content => {}
        }
    }

    /// Approves nothing, and takes back any approval of this party's that the ledger has.
    fn give_up(&mut self, cx: &mut Cx) {
        match cx.ledger.handovers.of(cx.me) {
            (_, Some(logged)) => self.begin(cx, Phase::Withdrawing(logged.successor), 1),
            (_, None) => self.enter(cx.disk, Phase::Content),
        }
        cx.again();
    }

    fn certify(&mut self, cx: &mut Cx, results: &Results) {
        let Some(transfer) = Self::transfer(cx.ledger, results) else { return };
        let succession = self.signatures.collect(cx, Request::Transfer.into(), transfer);
        if let Some(succession) = succession {
            self.enter(cx.disk, Phase::Certified(succession));
        }
    }

    /// What this party signs, once nothing is left to deliver under its roster.
    pub fn transfer(ledger: &Ledger, results: &Results) -> Option<Transfer> {
        let successor = ledger.successor.filter(|_| results.count() == ledger.record.sealed)?;
        Some(Transfer { successor, last: results.last_digest() })
    }

    pub fn status(&self, ledger: &Ledger, committee: Committee) -> Option<Handover> {
        let awaited = |successor| {
            let sessions = ledger.sessions_awaited(committee, successor);
            sessions.map(|session| session.terms.name.clone()).collect()
        };
        let (successor, stage) = match (&self.state.phase, ledger.successor) {
            (Phase::Certified(signed), _) => {
                (signed.statement.successor, HandoverPhase::Certified(signed.clone()))
            }
            (_, Some(chosen)) => (chosen, HandoverPhase::Chosen),
            (Phase::Founding(own), None) => (own.successor, HandoverPhase::Founding),
            (Phase::Voting(own), None) => {
                (own.successor, HandoverPhase::Proposed(awaited(own.successor)))
            }
            (Phase::Withdrawing(successor), None) => (*successor, HandoverPhase::Withdrawing),
            (Phase::Content, None) => return None,
        };
        Some(Handover { successor, stage, votes: ledger.handovers.voters(successor) })
    }
}

#[cfg(test)]
tidewater_golden::pin!(table(STATE));

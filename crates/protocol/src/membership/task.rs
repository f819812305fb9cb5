//! One party's part in a handover: its approval, its vote, and the signatures on the transfer.

use super::{Approval, Command, Handover, HandoverPhase, LAPSE, Request, Vote};
use crate::{
    Ledger, Refusal, Succession, Transfer,
    runtime::context::Cx,
    session::results::{Results, Signatures},
};
use serde::{Deserialize, Serialize};
use tidewater_base::{Digest, Disk, Party, Table};

const PHASE: Table<(), Phase> = Table::public("membership", 1);

#[derive(Clone, Default, Serialize, Deserialize)]
enum Phase {
    #[default]
    Content,
    Founding(Approval),
    Voting(Approval),
    Certified(Succession),
}

pub(crate) struct Membership {
    phase: Phase,
    signatures: Signatures,
}

impl Membership {
    pub fn load(disk: &mut dyn Disk) -> Self {
        Self { phase: PHASE.get(disk, &()).unwrap_or_default(), signatures: Signatures::default() }
    }

    /// The roster that this party has approved, until a quorum has signed for one.
    pub fn approved(&self) -> Option<Digest> {
        match &self.phase {
            Phase::Founding(own) | Phase::Voting(own) => Some(own.successor),
            Phase::Content | Phase::Certified(_) => None,
        }
    }

    pub fn succession(&self) -> Option<&Succession> {
        match &self.phase {
            Phase::Certified(succession) => Some(succession),
            Phase::Content | Phase::Founding(_) | Phase::Voting(_) => None,
        }
    }

    fn enter(&mut self, disk: &mut dyn Disk, phase: Phase) {
        PHASE.put(disk, &(), &phase);
        self.phase = phase;
    }

    pub fn command(&mut self, cx: &mut Cx, command: Command) -> Result<(), Refusal> {
        let certified = match &self.phase {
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
        let phase = match (command, &self.phase) {
            (Command::Approve(successor), Phase::Voting(own)) if own.successor == successor => {
                Phase::Voting(Approval { successor, until })
            }
            (Command::Approve(successor), _) => Phase::Founding(Approval { successor, until }),
            (Command::Founded(roster), Phase::Founding(own)) if own.successor == roster => {
                Phase::Voting(*own)
            }
            (Command::Founded(_), _) => return Ok(()),
            (Command::Withdraw, _) => Phase::Content,
        };
        self.enter(cx.disk, phase);
        Ok(())
    }

    pub fn advance(&mut self, cx: &mut Cx, results: &Results) {
        match self.phase {
            Phase::Certified(_) => {}
            _ if cx.ledger.successor.is_some() => self.certify(cx, results),
            Phase::Founding(own) | Phase::Voting(own) if own.until <= cx.ledger.record.sealed => {
                tracing::warn!(successor = %own.successor, "the approval of a roster has lapsed");
                self.enter(cx.disk, Phase::Content);
            }
            Phase::Voting(own) => Self::vote(cx, Some(own)),
            Phase::Founding(_) | Phase::Content => Self::vote(cx, None),
        }
    }

    fn vote(cx: &mut Cx, approval: Option<Approval>) {
        let (serial, logged) = cx.ledger.handovers.of(cx.me);
        if logged != approval {
            cx.vote(Vote { serial, approval });
        }
    }

    fn certify(&mut self, cx: &mut Cx, results: &Results) {
        if let Some(transfer) = Self::transfer(cx.ledger, results)
            && let Some(succession) =
                self.signatures.collect(cx, Request::Transfer.into(), transfer)
        {
            self.enter(cx.disk, Phase::Certified(succession));
        }
    }

    /// What this party signs, once nothing is left to deliver under its roster.
    pub fn transfer(ledger: &Ledger, results: &Results) -> Option<Transfer> {
        let successor = ledger.successor.filter(|_| results.count() == ledger.record.sealed)?;
        Some(Transfer { successor, last: results.last_digest() })
    }

    pub fn status(&self, ledger: &Ledger, me: Party) -> Option<Handover> {
        let blocking = || ledger.sessions_with_receipts().map(|it| it.terms.name.clone()).collect();
        let (successor, stage) = match (&self.phase, ledger.successor) {
            (Phase::Certified(signed), _) => {
                (signed.statement.successor, HandoverPhase::Certified(signed.clone()))
            }
            (_, Some(chosen)) => (chosen, HandoverPhase::Chosen),
            (Phase::Founding(own), None) => (own.successor, HandoverPhase::Founding),
            (Phase::Voting(own), None) => (own.successor, HandoverPhase::Proposed(blocking())),
            (Phase::Content, None) => {
                (ledger.handovers.of(me).1?.successor, HandoverPhase::Withdrawing)
            }
        };
        Some(Handover { successor, stage, votes: ledger.handovers.voters(successor) })
    }
}

#[cfg(test)]
tidewater_golden::pin!(table(PHASE));

//! One party's part in a handover: its approval, its vote, and the signatures on the transfer.

use super::{Approval, Command, Handover, HandoverPhase, LAPSE, Request, STATES, Vote};
use crate::{
    Attested, Bequest, EpochChange, Ledger, Refusal,
    context::cx::Cx,
    ledger::Lasting,
    results::{Results, Signatures},
    this_release,
};
use serde::{Deserialize, Serialize};
use tidewater_base::{Committee, Digest, Disk, Table};

const STATE: Table<(), SavedMembership> = Table::public("membership", 2);

#[derive(Default, Serialize, Deserialize)]
#[serde(rename = "State")]
struct SavedMembership {
    phase: MembershipPhase,
    /// Every serial number that this party has used or set aside is below this. Each of the bank's
    /// commands takes its numbers at once, so one from a backup never overtakes a later one.
    serials: u64,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(rename = "Phase")]
enum MembershipPhase {
    #[default]
    Content,
    Founding(Approval),
    Voting(Approval),
    /// The approval of this roster is taken back, and the log has yet to order that.
    Withdrawing(Digest),
    Certified(Box<Attested<EpochChange>>),
}

pub(crate) struct Membership {
    state: SavedMembership,
    signatures: Signatures,
    /// What this party signs. It is set only with the saving of the state that it names.
    pub change: Option<EpochChange>,
}

impl Membership {
    pub fn load(disk: &mut dyn Disk) -> Self {
        Self {
            state: STATE.get(disk, &()).unwrap_or_default(),
            signatures: Signatures::default(),
            change: None,
        }
    }

    /// The roster that this party has approved, until a quorum has signed for one.
    pub fn approved(&self) -> Option<Digest> {
        match &self.state.phase {
            MembershipPhase::Founding(own) | MembershipPhase::Voting(own) => Some(own.successor),
            MembershipPhase::Content
            | MembershipPhase::Withdrawing(_)
            | MembershipPhase::Certified(_) => None,
        }
    }

    /// Whether a vote of this party's may stand. One that it takes back does until that is ordered.
    pub fn may_have_voted(&self) -> bool {
        !matches!(self.state.phase, MembershipPhase::Content | MembershipPhase::Certified(_))
    }

    pub fn succession(&self) -> Option<&Attested<EpochChange>> {
        match &self.state.phase {
            MembershipPhase::Certified(succession) => Some(succession),
            MembershipPhase::Content
            | MembershipPhase::Founding(_)
            | MembershipPhase::Voting(_)
            | MembershipPhase::Withdrawing(_) => None,
        }
    }

    fn enter(&mut self, disk: &mut dyn Disk, phase: MembershipPhase) {
        self.state.phase = phase;
        STATE.put(disk, &(), &self.state);
    }

    /// Enters a phase that casts this many new votes, one after the other.
    fn begin(&mut self, cx: &mut Cx, phase: MembershipPhase, votes: u64) {
        let (next, _) = cx.ledger.handovers.of(cx.me);
        self.state.serials = self.state.serials.max(next).saturating_add(votes);
        self.enter(cx.disk, phase);
    }

    pub fn command(&mut self, cx: &mut Cx, command: Command) -> Result<(), Refusal> {
        let certified = self.succession().map(|succession| succession.statement.successor);
        if let Some(chosen) = certified.or(cx.ledger.successor) {
            return match command {
                Command::Approve(successor) if successor == chosen => Ok(()),
                Command::Founded(_) | Command::Unready(_) => Ok(()),
                Command::Approve(_) | Command::Withdraw => Err(Refusal::Conflict(format!(
                    "a quorum has already chosen roster {chosen}; change that once it serves"
                ))),
            };
        }
        let until = cx.ledger.record.sealed + LAPSE;
        match (command, &self.state.phase) {
            (Command::Approve(successor), MembershipPhase::Voting(own))
                if own.successor == successor =>
            {
                self.begin(cx, MembershipPhase::Voting(Approval { successor, until }), 1);
            }
            // The first vote takes any earlier approval back, and the second waits for the charter.
            (Command::Approve(successor), _) => {
                self.begin(cx, MembershipPhase::Founding(Approval { successor, until }), 2);
            }
            (Command::Founded(roster), &MembershipPhase::Founding(own))
                if own.successor == roster =>
            {
                self.enter(cx.disk, MembershipPhase::Voting(own));
            }
            (Command::Unready(roster), &MembershipPhase::Voting(own))
                if own.successor == roster =>
            {
                self.begin(cx, MembershipPhase::Founding(own), 2);
            }
            // The approval may be on its way, so the withdrawal is cast whatever the ledger shows.
            (
                Command::Withdraw,
                &(MembershipPhase::Founding(own) | MembershipPhase::Voting(own)),
            ) => {
                self.begin(cx, MembershipPhase::Withdrawing(own.successor), 1);
            }
            (Command::Founded(_) | Command::Unready(_) | Command::Withdraw, _) => {}
        }
        Ok(())
    }

    pub fn advance(&mut self, cx: &mut Cx, results: &Results) {
        // One that waits for a dead holder must be able to have that replaced.
        if cx.identity.roster.predecessor().is_some()
            && !cx.ledger.caught_up.contains(cx.me)
            && (results.awaited().is_empty() || self.approved().is_some())
        {
            cx.vote(crate::Vote::CaughtUp);
        }
        let (next, logged) = cx.ledger.handovers.of(cx.me);
        let serials = self.state.serials;
        // The last command set aside the numbers just below `serials`, and the ledger has taken all
        // of this party's below `next`. An approval has two: `serials - 2` takes any earlier one
        // back, and `serials - 1` is the vote. A renewal or a withdrawal has only the latter.
        match self.state.phase {
            _ if cx.ledger.successor.is_some() => self.certify(cx, results),
            MembershipPhase::Certified(_) => {}
            MembershipPhase::Founding(own) | MembershipPhase::Voting(own)
                if own.until <= cx.ledger.record.sealed =>
            {
                tracing::warn!(successor = %own.successor, "the approval of a roster has lapsed");
                self.give_up(cx);
            }
            MembershipPhase::Founding(_) if next + 1 < serials => {
                cx.vote(Vote { serial: serials - 2, approval: None });
            }
            MembershipPhase::Founding(_) if next < serials => {}
            MembershipPhase::Voting(own) if next < serials => {
                cx.vote(Vote { serial: serials - 1, approval: Some(own) });
            }
            MembershipPhase::Founding(own) | MembershipPhase::Voting(own) => {
                if logged.is_none_or(|logged| logged.successor != own.successor) {
                    tracing::warn!(successor = %own.successor, "the log has a later word of this bank's on the roster, so the approval is dropped");
                    self.give_up(cx);
                }
            }
            MembershipPhase::Withdrawing(_) if next < serials => {
                cx.vote(Vote { serial: serials - 1, approval: None });
            }
            MembershipPhase::Withdrawing(_) => self.give_up(cx),
            MembershipPhase::Content if logged.is_some() => self.give_up(cx),
            MembershipPhase::Content => {}
        }
    }

    /// Approves nothing, and takes back any approval of this party's that the ledger has.
    fn give_up(&mut self, cx: &mut Cx) {
        match cx.ledger.handovers.of(cx.me) {
            (_, Some(logged)) => self.begin(cx, MembershipPhase::Withdrawing(logged.successor), 1),
            (_, None) => self.enter(cx.disk, MembershipPhase::Content),
        }
        cx.again();
    }

    fn certify(&mut self, cx: &mut Cx, results: &Results) {
        if self.change.is_none() {
            self.change = Self::save_state(cx, results);
        }
        let Some(change) = self.change.clone().filter(|_| self.succession().is_none()) else {
            return;
        };
        if let Some(signed) = self.signatures.collect(cx, Request::Transfer.into(), change) {
            self.enter(cx.disk, MembershipPhase::Certified(signed.into()));
        }
    }

    /// Saves the lasting state, once the epoch is closed and all its results are delivered here.
    fn save_state(cx: &mut Cx, results: &Results) -> Option<EpochChange> {
        let (ledger, roster) = (cx.ledger, &cx.identity.roster);
        let successor = ledger.successor.filter(|_| results.count() == ledger.record.sealed)?;
        let (state, release) = (ledger.lasting()?.encode(), this_release().ok()?);
        let last = results.last_digest();
        let change = EpochChange {
            successor,
            release: release.number,
            rulebook: release.rulebook,
            last,
            state: Lasting::digest_of(&state),
            state_bytes: state.len() as u64,
            carried: Bequest {
                successor,
                last,
                names: Some(Default::default()),
                trails: ledger.bequeathed_trails(),
                orders: ledger.orders_by_bank(roster).into(),
                words: ledger.last_words.clone()?,
            },
        };
        STATES.put_bytes(cx.disk, &(roster.id(), successor), state);
        tracing::info!(%successor, bytes = change.state_bytes, "the epoch is closed");
        Some(change)
    }

    pub fn status(&self, ledger: &Ledger, committee: Committee) -> Option<Handover> {
        let (successor, stage) = match (&self.state.phase, ledger.successor) {
            (MembershipPhase::Certified(signed), _) => {
                (signed.statement.successor, HandoverPhase::Certified(signed.clone()))
            }
            (_, Some(chosen)) => (chosen, HandoverPhase::Chosen),
            (MembershipPhase::Founding(own), None) => (own.successor, HandoverPhase::Founding),
            (MembershipPhase::Voting(own), None) => (own.successor, HandoverPhase::Proposed),
            (MembershipPhase::Withdrawing(successor), None) => {
                (*successor, HandoverPhase::Withdrawing)
            }
            (MembershipPhase::Content, None) => return None,
        };
        let sessions = ledger.sessions_awaited(committee).map(|it| it.terms.name.clone()).collect();
        let votes = ledger.handovers.voters(successor);
        let behind = committee.all() - ledger.caught_up;
        Some(Handover { successor, stage, votes, behind, sessions })
    }
}

#[cfg(test)]
tidewater_golden::pin!(table(STATE));

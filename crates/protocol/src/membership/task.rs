//! One party's part in a change of roster: its votes, the saving of the lasting state, and the
//! signatures on that.

use super::{
    Approval, Change, Command, Endings, Finding, Handover, HandoverPhase, PATIENCE_S, Request,
    STATES, Stage, Vote,
};
use crate::{
    Attested, EpochChange, Ledger,
    context::cx::Cx,
    decisions::{self, OwnDecisions, Subject},
    ledger::Lasting,
    results::{Results, Signatures},
    this_manifest,
};
use std::time::Duration;
use tidewater_base::{Committee, Digest, Disk, Manifest, Party, Table};

/// The certified end of this epoch, until the driver has switched.
const CERTIFIED: Table<(), Attested<EpochChange>> = Table::public("membership", 2);

/// Sessions with a manual cut-off wait from this long before the time of a change. It is a standing
/// order's usual lead, and so as long as a night is open.
pub const LEAD_S: u64 = 12 * 3600;

pub(crate) struct Membership {
    /// What the driver last said of a successor: whether it could serve.
    told: Option<(Digest, bool)>,
    /// What it last said of a test run, with the digest of that approval.
    tested: Option<(Digest, Finding)>,
    /// What this party signs. It is set only with the saving of the state that it names.
    pub change: Option<EpochChange>,
    signatures: Signatures,
    endings: Endings,
    pub certified: Option<Attested<EpochChange>>,
}

impl Membership {
    pub fn load(disk: &mut dyn Disk) -> Self {
        let certified = CERTIFIED.get(disk, &());
        Self {
            told: None,
            tested: None,
            change: None,
            signatures: Signatures::default(),
            endings: Endings::default(),
            certified,
        }
    }

    pub fn command(&mut self, command: Command) {
        match command {
            Command::Founded(roster) => self.told = Some((roster, true)),
            Command::Unready(roster) => self.told = Some((roster, false)),
            Command::Tested(approval, finding) => self.tested = Some((approval, finding)),
        }
    }

    /// Whether the successor could serve. After a start, the ledger has what the driver last said.
    fn is_founded(&self, change: Change, logged: Option<Approval>) -> bool {
        match self.told {
            // Its test run shows that.
            _ if change.upgrade.is_some() => true,
            Some((roster, is_founded)) if roster == change.successor => is_founded,
            _ => logged.is_some_and(|own| own.change == change && own.stage > Stage::Approved),
        }
    }

    pub fn advance(&mut self, cx: &mut Cx, results: &Results, has_records: bool) {
        self.endings.save(cx);
        let own = cx.ledger.handovers.of(cx.me);
        // One that waits for a dead holder must be able to have that replaced.
        if cx.identity.roster.predecessor().is_some()
            && !cx.ledger.caught_up.contains(cx.me)
            && !results.roots.is_fetching(cx.ledger, cx.me)
            && has_records
            && (results.awaited().is_empty() || own.is_some())
        {
            cx.vote(crate::Vote::CaughtUp);
        }
        if cx.ledger.successor.is_some() {
            return;
        }
        if let Some((run, (approval, finding))) = cx.ledger.test_run.as_ref().zip(self.tested)
            && !run.findings.contains_key(&cx.me)
            && run.change.digest() == approval
            // After a long outage the switch could otherwise come at any hour.
            && run.change.at.is_some_and(|at| cx.clock.unix.as_secs() < at.saturating_add(PATIENCE_S))
        {
            cx.vote(crate::Vote::Tested(approval, finding));
        }
        // What the driver said of an earlier approval is no word on the next.
        self.told.take_if(|_| own.is_none() && cx.decisions().pending(&Subject::Roster).is_none());
        if let Some(own) = own.filter(|_| cx.decisions().pending(&Subject::Roster).is_none()) {
            self.follow(cx, own);
        }
    }

    /// Keeps the ledger's stage of the bank's approval up to date, and ends one whose time is over.
    fn follow(&mut self, cx: &mut Cx, own: Approval) {
        let has_come = |cx: &mut Cx, time: u64| {
            let left = Duration::from_secs(time).saturating_sub(cx.clock.unix);
            if !left.is_zero() {
                cx.wake_at(cx.now().saturating_add(left));
            }
            left.is_zero()
        };
        let is_over = own.change.at.is_some_and(|at| has_come(cx, at.saturating_add(PATIENCE_S)));
        if cx.ledger.has_concluded(own.change) {
            tracing::info!("this release goes on, so the approval of the next is ended");
            cx.decide(decisions::Command::End(Subject::Roster)).expect("no ending is refused");
            return cx.again();
        }
        if is_over || own.has_lapsed(cx.ledger.record.sealed) {
            let in_the_way = cx.ledger.sessions_awaited(cx.committee).map(|it| &it.terms.name);
            let (successor, in_the_way) = (own.change.successor, Vec::from_iter(in_the_way));
            let obstacles = cx.ledger.obstacles(cx.committee, own.change);
            tracing::warn!(%successor, ?in_the_way, ?obstacles, "the approval of a roster or release has lapsed");
            cx.decide(decisions::Command::End(Subject::Roster)).expect("no ending is refused");
            return cx.again();
        }
        let stage = match own.change.at {
            _ if !self.is_founded(own.change, Some(own)) => Stage::Approved,
            Some(at) if !has_come(cx, at.saturating_sub(LEAD_S)) => Stage::Founded,
            Some(at) if !has_come(cx, at) => Stage::Near,
            _ if !cx.ledger.obstacles(cx.committee, own.change).is_empty() => Stage::Near,
            Some(_) | None => Stage::Ready,
        };
        if stage != own.stage {
            cx.vote(Vote { revision: own.revision, serial: own.serial, stage });
        }
    }

    /// Signs the end of a closed epoch, and collects a quorum's signatures.
    pub fn certify(&mut self, cx: &mut Cx, results: &Results) {
        if self.change.is_none() {
            self.change = Self::save_state(cx, results);
        }
        let Some(change) = self.change.clone().filter(|_| self.certified.is_none()) else {
            return;
        };
        if let Some(signed) = self.signatures.collect(cx, Request::Transfer.into(), change) {
            CERTIFIED.put(cx.disk, &(), &signed);
            self.certified = Some(signed);
        }
    }

    /// Saves the lasting state, once the epoch is closed and all its results are delivered here.
    fn save_state(cx: &mut Cx, results: &Results) -> Option<EpochChange> {
        let (ledger, roster) = (cx.ledger, &cx.identity.roster);
        let successor = ledger.successor.filter(|_| results.count() == ledger.record.sealed)?;
        let state = ledger.lasting()?.encode();
        // The approvals are fixed from the choice on.
        let chosen = ledger.handovers.of_quorum(cx.committee, Stage::Ready)?;
        let Manifest { release, rulebook, version, clients_from } =
            chosen.upgrade.map(|terms| terms.to).or_else(|| this_manifest().ok())?;
        let change = EpochChange {
            successor,
            release,
            rulebook,
            version,
            clients_from,
            last: results.last_digest(),
            state: Lasting::digest_of(&state),
            state_bytes: state.len() as u64,
        };
        STATES.put_bytes(cx.disk, &(roster.id(), successor), state);
        tracing::info!(%successor, bytes = change.state_bytes, "the epoch is closed");
        Some(change)
    }

    pub fn status(
        &self,
        ledger: &Ledger,
        committee: Committee,
        me: Party,
        own: &OwnDecisions,
    ) -> Option<Handover> {
        let logged = ledger.handovers.of(me);
        let chosen = |successor| {
            let approved = ledger.handovers.of_quorum(committee, Stage::Ready);
            approved.unwrap_or(Change::to(successor, None))
        };
        let latest = own.latest(&Subject::Roster).filter(|_| !own.has_ended(&Subject::Roster));
        let (change, stage) = match (&self.certified, ledger.successor, latest.and_then(Change::of))
        {
            (Some(signed), ..) => (
                chosen(signed.statement.successor),
                HandoverPhase::Certified(signed.clone().into()),
            ),
            (None, Some(successor), _) => (chosen(successor), HandoverPhase::Chosen),
            (None, None, Some(change)) => {
                let is_founded = self.is_founded(change, logged);
                (change, if is_founded { HandoverPhase::Proposed } else { HandoverPhase::Founding })
            }
            // The approval may be on its way too, and then nothing says what it was of.
            (None, None, None) if logged.is_some() || own.pending(&Subject::Roster).is_some() => {
                let unknown = Change::to(Digest::default(), None);
                (logged.map_or(unknown, |it| it.change), HandoverPhase::Withdrawing)
            }
            (None, None, None) => return None,
        };
        Some(Handover {
            successor: change.successor,
            at: change.at,
            is_upgrade: change.upgrade.is_some(),
            stage,
            votes: ledger.handovers.voters(change, Stage::Founded),
            behind: committee.all() - ledger.caught_up,
            sessions: ledger.sessions_awaited(committee).map(|it| it.terms.name.clone()).collect(),
        })
    }
}

#[cfg(test)]
tidewater_golden::pin!(table(CERTIFIED));

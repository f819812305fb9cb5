//! One party's part in a change of roster: its votes, the saving of the lasting state, and the
//! signatures on that.

use super::{
    Approval, Change, Command, Copies, Endings, Finding, Handover, HandoverPhase, Key, PATIENCE_S,
    Request, STATES, Stage, Vote,
    holding::{ChangePatience, Postponing},
    keys::Keys,
};
use crate::{
    Attested, Cutoff, EpochChange, Ledger,
    context::{
        cx::{Cx, Timer},
        waits::Wait,
    },
    decisions::{self, OwnDecisions, Subject, Value},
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
    patience: ChangePatience,
    postponing: Postponing,
    keys: Keys,
    /// What this party signs. It is set only with the saving of the state that it names.
    pub change: Option<EpochChange>,
    /// Runs while the approval's time is over, by a clock that peers agree with.
    over: Timer,
    /// Run while the clock would let sessions open that wait: one while peers agree with it, and one in any case.
    releasing: [Timer; 2],
    signatures: Signatures,
    endings: Endings,
    pub certified: Option<Attested<EpochChange>>,
}

/// Whether a query waits for the change that this bank approves, which is to end the nights that it reads. It opens
/// once the members step back from [`Stage::Near`].
fn would_strand_a_query(cx: &Cx) -> bool {
    let (ledger, own) = (cx.ledger, cx.decisions().latest(&Subject::Roster));
    let is_ahead = |at| cx.clock.unix.as_secs() < at;
    own.is_some_and(
        |it| matches!(it.value, Value::ForgettingRoster { at: Some(at), .. } if is_ahead(at)),
    ) && ledger.approvals.iter().any(|(terms, by)| {
        by.len() >= cx.committee.quorum()
            && terms.cutoff == Cutoff::Manual
            && ledger.is_unopened_query(terms)
    })
}

impl Membership {
    pub fn load(disk: &mut dyn Disk) -> Self {
        let certified = CERTIFIED.get(disk, &());
        Self {
            told: None,
            tested: None,
            patience: ChangePatience::default(),
            postponing: Postponing::default(),
            keys: Keys::default(),
            change: None,
            over: Timer::default(),
            releasing: Default::default(),
            signatures: Signatures::default(),
            endings: Endings::default(),
            certified,
        }
    }

    pub fn add_key(&mut self, key: Key) {
        self.keys.add(key);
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

    fn is_confirmed(&self, change: Change) -> bool {
        self.told == Some((change.successor, true))
    }

    pub fn advance(&mut self, cx: &mut Cx) {
        self.endings.save(cx);
        let own = cx.ledger.handovers.of(cx.me);
        if cx.ledger.successor.is_some() {
            return;
        }
        self.postponing.advance(cx);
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
            self.keys.advance(cx, own.change);
            self.follow(cx, own);
        }
    }

    /// Keeps the ledger's stage of the bank's approval up to date, and ends one whose time is over.
    fn follow(&mut self, cx: &mut Cx, own: Approval) {
        let has_come = |cx: &mut Cx, time: u64| {
            let left = Duration::from_secs(time).saturating_sub(cx.clock.unix);
            // The wall clock may be set, either way.
            let poll = cx.wait(Wait::Clocks);
            cx.wake_at(cx.now() + if left.is_zero() { poll } else { left.min(poll) });
            left.is_zero()
        };
        let is_over = own.change.at.is_some_and(|at| has_come(cx, at.saturating_add(PATIENCE_S)));
        let ending = decisions::Command::EndRevision(Subject::Roster, own.revision);
        if cx.ledger.has_concluded(own.change) {
            tracing::info!("this release goes on, so the approval of the next is ended");
            cx.decide(ending).expect("that revision stands");
            return cx.again();
        }
        let obstacles = cx.ledger.obstacles(cx.committee, own.change, cx.io.ungated);
        // An ending cannot be undone, so this clock alone only lowers the stage.
        let has_lapsed = if is_over && !cx.links.is_clock_doubted {
            cx.after(&mut self.over, cx.wait(Wait::Clocks))
        } else {
            self.over = Timer::default();
            false
        };
        if has_lapsed || own.has_lapsed(cx.ledger.record.sealed) {
            let in_the_way = cx.ledger.sessions_awaited(cx.committee).map(|it| &it.terms.name);
            let (successor, in_the_way) = (own.change.successor, Vec::from_iter(in_the_way));
            tracing::warn!(%successor, ?in_the_way, ?obstacles, "the approval of a roster or release has lapsed");
            cx.decide(ending).expect("that revision stands");
            return cx.again();
        }
        let is_founded = self.is_founded(own.change, Some(own));
        let stage = match own.change.at {
            _ if is_over => Stage::Approved,
            // An outage may pass, but a night that opened meanwhile would stay in the way.
            Some(_) if !is_founded => own.stage.min(Stage::Near),
            None if !is_founded => Stage::Approved,
            Some(at) if !has_come(cx, at.saturating_sub(LEAD_S)) => Stage::Founded,
            Some(at) if !has_come(cx, at) => Stage::Near,
            None if self.patience.is_spent(cx) && (own.is_put_off || !self.is_due(cx, own)) => {
                Stage::Founded
            }
            _ if !self.is_due(cx, own) => Stage::Near,
            _ if !obstacles.is_empty() => Stage::Near,
            Some(_) | None => Stage::Ready,
        };
        let mut stage = self.steadied(cx, own, stage);
        if stage == Stage::Near && would_strand_a_query(cx) {
            stage = Stage::Founded;
        }
        if stage != own.stage {
            cx.vote(Vote { revision: own.revision, serial: own.serial, stage });
        }
    }

    /// A night that opens stays in the way of a timed change. So a clock lets one open only once peers have agreed
    /// with it, or it has said so for as long as a night may have to wait.
    fn steadied(&mut self, cx: &mut Cx, own: Approval, stage: Stage) -> Stage {
        let holding = own.stage.min(Stage::Near);
        if own.change.at.is_none() || stage >= holding {
            self.releasing = Default::default();
            return stage;
        }
        let [agreed, alone] = &mut self.releasing;
        if cx.links.is_clock_doubted {
            *agreed = Timer::default();
        }
        let is_sure = cx.after(alone, Duration::from_secs(PATIENCE_S))
            || !cx.links.is_clock_doubted && cx.after(agreed, cx.wait(Wait::Clocks));
        if is_sure { stage } else { holding }
    }

    /// Whether only the members' word that the successor runs is missing. It is given no sooner, and never from
    /// memory, as it could be hours old by the choice. An upgrade has its test run instead.
    fn is_due(&self, cx: &Cx, own: Approval) -> bool {
        if self.keys.are_awaited(cx.ledger, own.change) {
            return false;
        }
        let is_sure = self.is_confirmed(own.change) || own.stage == Stage::Ready;
        own.change.upgrade.is_some()
            || is_sure
                && cx.ledger.handovers.of_quorum(cx.committee, Stage::Approved) == Some(own.change)
                && cx.ledger.sessions_awaited(cx.committee).next().is_none()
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
        copies: impl FnOnce(Digest) -> Copies,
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
            is_confirmed: self.is_confirmed(change),
            votes: ledger.handovers.voters(change, Stage::Founded),
            other_times: (ledger.handovers.at(Stage::Approved))
                .filter(|(_, it)| it.successor == change.successor && it.at != change.at)
                .map(|(party, _)| party)
                .collect(),
            may_forget: latest.is_some_and(|it| matches!(it.value, Value::ForgettingRoster { .. })),
            copies: copies(change.successor),
            sessions: ledger.sessions_awaited(committee).map(|it| it.terms.name.clone()).collect(),
        })
    }
}

#[cfg(test)]
tidewater_golden::pin!(table(CERTIFIED));

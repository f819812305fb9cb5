//! Why a session is not moving.

use super::{desk::Desk, room::Space};
use crate::{Ledger, Phase, Terms, ledger::Session};
use std::time::Duration;
use tidewater_base::{Committee, PartySet};

/// What a party knows beside the ledger when it explains a wait.
pub(crate) struct Outlook<'a> {
    pub committee: Committee,
    pub ledger: &'a Ledger,
    pub desk: &'a Desk,
    pub unreachable: PartySet,
    /// Since when those are more than t, if they are.
    pub quorum_lost: Duration,
    /// The members that are unreachable, or long behind with their answers.
    pub silent: PartySet,
}

/// What is missing, who could supply it, and since when it has been.
pub(crate) struct Holdup {
    pub reason: &'static str,
    pub parties: PartySet,
    pub since: Duration,
}

const NO_QUORUM: &str = "fewer than a quorum of members can be reached";
const NO_BUDGET: &str = "the disk budget does not hold it beside the other sessions and kept nights; it \
                         goes on once they end or are cancelled or forgotten, or a quorum of \
                         members has more disk";
const NIGHT_FIRST: &str = "the disk budget does not hold it beside a night that it reads, so its books \
                           get their receipts once that night has ended, or its own cut-off has come";
const NO_SPARE_NIGHT: &str = "the disk budget holds no further night beside it, so its books get their \
                              receipts only once a quorum of banks has submitted";

impl Outlook<'_> {
    /// The lack of a quorum comes before any other reason. What waited for nothing since `idle` has
    /// been held up only since the quorum went.
    fn or_no_quorum(&self, other: Option<Holdup>, idle: Duration) -> Option<Holdup> {
        if self.unreachable.len() <= self.committee.t() {
            return other;
        }
        let lost = self.quorum_lost.max(idle);
        let since = other.map_or(lost, |other| other.since.min(lost));
        Some(Holdup { reason: NO_QUORUM, parties: self.unreachable, since })
    }

    /// What a session that this bank approved, and that has not opened, waits for. Until its books
    /// are due, it is no fault that others have yet to approve.
    pub fn of_approval(&self, terms: &Terms) -> Option<Holdup> {
        self.or_no_quorum(self.before_opening(terms), self.desk.times(&terms.name).known?)
    }

    fn before_opening(&self, terms: &Terms) -> Option<Holdup> {
        let voters = |same: bool| {
            let named = self.ledger.approvals.iter().filter(|(other, _)| other.name == terms.name);
            let votes = named.filter(|(other, _)| (other == terms) == same);
            votes.fold(PartySet::default(), |all, (_, by)| all | *by)
        };
        let approvers = voters(true);
        let dissenters = voters(false);
        let times = self.desk.times(&terms.name);
        let approved = times.known;
        let nobody = PartySet::default();
        let (reason, parties, since) = if self.ledger.successor.is_some() {
            ("the roster is being replaced", nobody, approved)
        } else if dissenters.len() > self.committee.t() {
            ("too many banks have approved other terms under this name", dissenters, approved)
        } else if self.ledger.miscounted(terms).is_some() {
            (
                "another session has read its kept nights since it was proposed, or a switch has changed them; approve it anew",
                nobody,
                approved,
            )
        } else if self.ledger.precedes_a_night(self.committee, terms) {
            ("a night that it reads has yet to open again", nobody, approved)
        } else if approvers.len() < self.committee.quorum() {
            (
                "fewer than a quorum of banks have approved",
                self.committee.all() - approvers,
                times.due,
            )
        } else if self.ledger.holds_back(self.committee, terms) {
            (
                "it opens after the change of roster or release that a quorum has approved",
                nobody,
                times.due,
            )
        } else if !self.ledger.has_place(self.committee) {
            ("every place is taken by a session with a quorum of books", nobody, approved)
        } else if !self.ledger.has_disk_to_open(self.committee, terms) {
            (NO_BUDGET, nobody, approved)
        } else {
            return None;
        };
        Some(Holdup { reason, parties, since: since? })
    }

    /// What an open session waits for, which last `moved` at this time.
    pub fn of_session(&self, session: &Session, phase: Phase, moved: Duration) -> Option<Holdup> {
        self.or_no_quorum(self.while_open(session, phase, moved), moved)
    }

    /// The same for a session that is delivered, and awaits its annex.
    pub fn of_annex(&self, session: &Session, moved: Duration) -> Option<Holdup> {
        let reason = "fewer than a quorum of members have opened its readers' parts or kept arrays; if they never can, `forget` gives those up";
        let parties =
            self.committee.all() - session.online.attempt.annex.saved.keys().copied().collect();
        self.or_no_quorum(Some(Holdup { reason, parties, since: moved }), moved)
    }

    /// Whether more than t members are down or have lost shares of books, and those that are left and
    /// answer are too few for a repair.
    fn lacks_holders(&self, session: &Session) -> bool {
        let (needy, t) = (session.awaiting_repair(), self.committee.t());
        !needy.is_empty()
            && (needy | self.unreachable).len() > t
            && (self.committee.all() - needy - self.silent).len() <= 2 * t
    }

    fn while_open(&self, session: &Session, phase: Phase, moved: Duration) -> Option<Holdup> {
        let committee = self.committee;
        let ledger = self.ledger;
        let filed: PartySet = session.accepted().map(|input| input.dealer).collect();
        let times = self.desk.times(&session.terms.name);
        let cutoff = times.due.filter(|_| phase == Phase::Open);
        let is_query = session.terms.kept.is_query;
        let is_queued = session.is_sealed()
            && (ledger.sessions.values()).any(|other| {
                other.is_sealed() && other.sequence() < session.sequence() && other.done.is_empty()
            });
        let is_wanted = !session.is_parked() || self.desk.awaits_receipt(session);
        let abandoners = session.abandons;
        let (reason, parties) = match phase {
            Phase::Open if is_wanted && ledger.yields_to_its_night(committee, session) => {
                (NIGHT_FIRST, PartySet::default())
            }
            Phase::Open if is_wanted && !ledger.has_disk_for_book(committee, session) => {
                let fits = ledger.has_disk_to_open(committee, &session.terms);
                // Until a book waits or is due, it is no fault that too few banks have submitted.
                crate::require(!fits || cutoff.is_some() || self.desk.awaits_receipt(session))?;
                (if fits { NO_SPARE_NIGHT } else { NO_BUDGET }, PartySet::default())
            }
            Phase::Open | Phase::Evaluating
                if is_wanted
                    && self.desk.room.space(session) < Space::OnlyBooks
                    && !session.is_abandoned() =>
            {
                (
                    "this node has less disk than the budget, and none for this session until others end",
                    PartySet::default(),
                )
            }
            Phase::Open | Phase::Evaluating
                if is_wanted && self.desk.room.starved.contains(&session.id) =>
            {
                (
                    "this node's disk is full; it goes on once some space is free",
                    PartySet::default(),
                )
            }
            Phase::Open if self.lacks_holders(session) => {
                let lost = Vec::from_iter(session.wanted_repairs().flat_map(|(_, inputs)| inputs));
                let inputs = session.accepted().filter(|input| lost.contains(&&input.id));
                (
                    "too few members still hold shares of some books, whose banks must submit them again",
                    inputs.map(|input| input.dealer).collect(),
                )
            }
            Phase::Open if cutoff.is_some() && ledger.awaits_a_night(committee, session) => (
                "a kept night that it reads is not ready, as `kept` shows; if it never will be, `forget` \
                 that night, and what depends on it is blank",
                self.silent,
            ),
            Phase::Open if cutoff.is_some() && is_query => (
                "fewer than a quorum of members are ready to run it",
                committee.all() - session.closing.seals,
            ),
            Phase::Open if cutoff.is_some() && filed.len() < committee.quorum() => {
                ("fewer than a quorum of banks have filed", committee.all() - filed)
            }
            Phase::Open if cutoff.is_some() && session.closing.awaits_filers => (
                "it has opened late, and gives its filers five minutes to file",
                committee.all() - filed,
            ),
            Phase::Open if cutoff.is_some() && session.closing.is_late => (
                "it is late, and gives the remaining banks five minutes to file",
                committee.all() - filed,
            ),
            Phase::Open if cutoff.is_some() => (
                "fewer than a quorum of banks have reached the cut-off",
                committee.all() - session.closing.seals,
            ),
            _ if is_queued && (phase == Phase::Certifying || session.is_abandoned()) => {
                ("an earlier session must be delivered first", PartySet::default())
            }
            _ if session.is_abandoned() => {
                ("fewer than a quorum of members have signed its abandonment", self.silent)
            }
            _ if abandoners.len() > committee.t() => (
                "some banks have voted to abandon it, and too few to end it",
                committee.all() - abandoners,
            ),
            _ if let Some(why) = self.desk.why_idle(session) => (why, PartySet::default()),
            Phase::Certifying => {
                ("fewer than a quorum of members have signed the result", self.silent)
            }
            Phase::Evaluating if self.lacks_holders(session) => (
                "too few members still hold shares of some books; unless others that do come back, only `abandon` ends it",
                session.awaiting_repair() | self.silent,
            ),
            Phase::Evaluating if session.preprocessing.is_queued => {
                ("it has no stock yet, as earlier sessions go first", PartySet::default())
            }
            _ if session.is_running() && self.desk.is_short_for(session) => (
                "this node has no memory or disk for its stock until other sessions end",
                PartySet::default(),
            ),
            _ if session.lots_in_flight().next().is_some() => {
                ("the stock is waiting for dealings or kings", self.silent)
            }
            Phase::Evaluating => ("an opening is waiting for shares", self.silent),
            Phase::Open | Phase::Approving => return None,
        };
        Some(Holdup { reason, parties, since: moved.max(cutoff.unwrap_or_default()) })
    }
}

//! Which sessions hold a place, and so make stock.
//!
//! A session without a quorum of books gives its place up when a later one needs it. It is then
//! *parked*: it has no stock, but keeps its books, takes more, and seals as soon as a quorum has
//! filed. A parked session that is past its cut-off and has no book at all [lapses](super::lapsing) in the end.
//! One that has its books and finds no place is *queued*: it seals as usual, and has no stock yet.
//! So is any session from the first on whose run the [budget](super::budget) does not hold, and every
//! session after a sealed one that has the *right of way*, which members with less than the budget ask for.

use super::nights::NightPhase;
use crate::{
    Cutoff, Limits, MAX_SESSIONS,
    ledger::{Env, Ledger, Session, SessionPhase},
    preprocessing::Reserve,
};
use std::cmp::Reverse;
use tidewater_base::{Committee, Roster};

impl Session {
    /// How many banks count as having filed. A query needs no book, so a vote to seal it stands for one.
    pub(crate) fn books(&self) -> usize {
        if self.terms.kept.is_query { self.closing.seals.len() } else { self.accepted().count() }
    }

    pub(crate) fn has_books(&self, committee: Committee) -> bool {
        self.is_sealed() || self.books() >= committee.quorum()
    }

    /// Whether its cut-off has come, and it lacks a quorum of books.
    pub(crate) fn is_overdue(&self, committee: Committee) -> bool {
        !self.has_books(committee) && self.closing.seals.len() >= committee.quorum()
    }

    /// Whether it is late, and has no extension left.
    pub(crate) fn is_late(&self, committee: Committee) -> bool {
        let has_come = !self.is_extended() || self.closing.seals.len() >= committee.quorum();
        self.closing.is_late && has_come
    }

    /// Whether a quorum has moved its cut-off.
    pub(crate) fn is_extended(&self) -> bool {
        self.closing.cutoff != self.terms.cutoff
    }

    /// Whether it should have stock made.
    pub(crate) fn is_running(&self) -> bool {
        matches!(self.phase(), SessionPhase::Open | SessionPhase::Sealed(_))
            && !self.preprocessing.is_queued
    }

    /// The sealed come first, in the order of their results. Then come those with a quorum of books,
    /// then the earliest cut-off, and then the newest.
    pub(crate) fn rank(&self, committee: Committee) -> impl Ord + use<> {
        let cutoff = if let Cutoff::At(time) = self.closing.cutoff { time } else { u64::MAX };
        (self.sequence().unwrap_or(u64::MAX), !self.has_books(committee), cutoff, Reverse(self.id))
    }

    /// Whether later sessions must do without stock until it has an outcome. One of t+1 is honest.
    fn has_right_of_way(&self, committee: Committee) -> bool {
        self.is_undecided() && self.preprocessing.wants_way.len() > committee.t()
    }
}

impl Ledger {
    /// Opens the sessions that a quorum has approved, and shares the places out.
    pub(crate) fn open_sessions(&mut self, roster: &Roster, limits: &Limits) {
        let committee = roster.committee();
        let first_new = self.record.next_id;
        while self.has_place(committee)
            && let Some((terms, _)) = self.approvals.iter().find(|(terms, by)| {
                by.len() >= committee.quorum()
                    && !self.holds_back(committee, terms)
                    && self.has_disk_to_open(committee, terms)
                    && self.miscounted(terms).is_none()
                    && !self.precedes_a_night(committee, terms)
            })
        {
            let mut session = Session::new(roster, &mut self.record, terms.clone());
            session.closing.cutoff = self.first_cutoff(&session.terms);
            if session.terms.filers.is_some()
                && let Some(time) = self.decisions.missed_at(&session.terms.name, committee.t())
            {
                session.closing.open_after(time);
            }
            session.annex.is_denied = self.denies_keeping(committee, limits, &session.terms);
            let is_long = tidewater_algebra::ring::bytes(&session.terms.shared)
                > limits.long_books.above_bytes;
            session.piece_bytes = is_long.then_some(limits.long_books.piece_bytes);
            session.preprocessing.room = Reserve::of(committee, limits, &session.terms).room();
            self.approvals.retain(|(terms, _)| terms.name != session.terms.name);
            session.reading = self.count_reads(&session.terms);
            self.list_night(roster, &session);
            self.names.enter(&session.terms.name, Some(NightPhase::Open(session.id)));
            let (name, proposal) = (session.terms.name.clone(), session.terms.proposal);
            let id = session.id;
            self.sessions.insert(id, session);
            self.enact_at_opening(roster, &name, proposal);
            self.note_opening(&name, proposal, committee.t());
            self.lapse_for_terms(committee, id);
        }
        if self.record.next_id > first_new {
            self.lapse_for_newcomers(committee);
        }
        self.lapse_for_books(committee);
        self.share_places(committee, self.record.next_id > first_new);
    }

    /// Whether another session may open. Only those that have a quorum of books, and whose seal need not wait, can keep it out.
    pub fn has_place(&self, committee: Committee) -> bool {
        let filed = self.sessions.values().filter(|session| session.has_books(committee));
        filed.filter(|session| self.may_seal(committee, session)).count() < MAX_SESSIONS
    }

    /// Shares the places out again, as this commit's books and seals may have changed the order.
    pub(crate) fn open_lots(&mut self, committee: Committee, limits: &Limits) {
        self.share_places(committee, false);
        let env = &mut Env { committee, limits, record: &mut self.record };
        for session in self.sessions.values_mut() {
            if session.is_running() {
                session.open_pad_lots(env);
                session.open_keep_lot(env);
                session.open_lots(env);
            }
            session.pass_decided_lots(env.record);
        }
    }

    fn share_places(&mut self, committee: Committee, has_newcomer: bool) {
        let budget = self.budget.bytes(committee).unwrap_or(u64::MAX);
        // A budget that falls takes no stock away, or liars could have it made again and again.
        let granted = budget.max(self.budget.used);
        let mut used = self.charges(committee);
        let mut claimants: Vec<_> = self.sessions.values_mut().collect();
        claimants.sort_by_cached_key(|session| session.rank(committee));
        let mut taken = 0;
        let (mut is_first, mut has_disk) = (true, true);
        for session in claimants {
            // Only a cut-off that is still to come wins a place back, or a forgotten session would
            // make its stock anew after every night.
            let is_expected = match (session.is_overdue(committee), session.closing.cutoff) {
                (true, _) => !session.is_parked() && !has_newcomer,
                (false, Cutoff::Manual) => !session.is_parked(),
                (false, Cutoff::At(_)) => true,
            };
            let has_books = session.has_books(committee);
            let stays = (has_books || is_expected) && taken < MAX_SESSIONS;
            let limit = if session.is_running() { granted } else { budget };
            let with = |session: &Session| used.saturating_add(session.to_run(committee));
            if session.is_running()
                && session.preprocessing.refill.is_some()
                && with(session) > limit
            {
                session.begin_attempt(&mut self.record, session.online.attempt.number);
            }
            if stays && !session.is_abandoned() {
                // Every later result waits for the first, so that runs even if the budget has fallen.
                has_disk &= with(session) <= limit || is_first && session.is_sealed();
                is_first = false;
                used = if has_disk { with(session) } else { used };
            }
            // A sealed session only moves up. So it loses its stock at its seal, or at most once
            // for each that sealed before it.
            let is_queued = !stays || !has_disk;
            if session.is_running() && is_queued {
                session.begin_attempt(&mut self.record, session.online.attempt.number);
            }
            session.preprocessing.is_queued = is_queued;
            has_disk &= !session.has_right_of_way(committee);
            if !session.is_sealed() {
                let is_open = stays || has_books;
                session.enter_phase(if is_open {
                    SessionPhase::Open
                } else {
                    SessionPhase::Parked
                });
            }
            taken += usize::from(stays);
        }
        self.budget.used = used;
    }
}

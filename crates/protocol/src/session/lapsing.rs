//! The end of sessions that are past their cut-offs with no book, as on a holiday that no order lists.
//!
//! Their banks may only be late, or cut off. So no clock ends one. It *lapses* when a later session needs its place or its
//! disk, or once later nights have run on time for a day: its banks were then able to file, and did not.

use super::closing::Overtaking;
use crate::{
    Cutoff, Ending, MAX_SESSIONS, SessionId,
    ledger::{Ledger, Session},
    limits::OVERTAKING_S,
    series::Day,
};
use tidewater_base::Committee;
use tidewater_evidence::End;

impl Ledger {
    /// Whether a session is past its cut-off with no book, and none is on its way that could make it run.
    pub(crate) fn is_deserted(&self, committee: Committee, session: &Session) -> bool {
        session.is_overdue(committee)
            && session.input_ids().next().is_none()
            && !session.has_receipts()
            && !session.is_wanted(committee)
    }

    /// Whether a session is deserted, and liars alone may be all who say that they have a book for it. Otherwise books
    /// may be waiting at their banks for the disk.
    fn is_empty(&self, committee: Committee, session: &Session) -> bool {
        self.is_deserted(committee, session) && session.submitters().len() <= committee.t()
    }

    /// Whether nobody has filed for a session, although a later night of its series has run. It can still run, but nobody awaits it.
    pub(crate) fn is_passed_over(&self, committee: Committee, session: &Session) -> bool {
        let overtaking = session.closing.overtaking.as_ref();
        overtaking.is_some_and(|later| later.has_run) && self.is_empty(committee, session)
    }

    /// Follows what a commit has done to a session: that its cut-off has passed, or that it has `just_sealed`, and so
    /// overtakes earlier ones.
    pub(crate) fn note_overtaking(
        &mut self,
        committee: Committee,
        id: SessionId,
        just_sealed: bool,
    ) {
        let session = self.sessions.get_mut(&id).expect("it is open");
        if session.is_overdue(committee) {
            let fresh =
                Overtaking { since: self.record.next_id, has_run: false, first_on_time: None };
            session.closing.overtaking.get_or_insert(fresh);
        }
        let Some(sequence) =
            session.sequence().filter(|_| just_sealed && !session.terms.kept.is_query)
        else {
            return;
        };
        let on_time = match session.closing.cutoff {
            Cutoff::At(time) if !session.closing.is_late => Some(time),
            Cutoff::At(_) | Cutoff::Manual => None,
        };
        let series = Day::prefix_in(&session.terms.name).map(str::to_owned);
        let mut left_behind = Vec::new();
        for earlier in self.sessions.values_mut() {
            let Some(later) = earlier.closing.overtaking.as_mut().filter(|later| id >= later.since)
            else {
                continue;
            };
            // Another series has other feeds, so its nights say nothing of this one's.
            let own = Day::prefix_in(&earlier.terms.name);
            later.has_run |= own.is_none() || own == series.as_deref();
            if on_time.is_some_and(|time| {
                time.saturating_sub(*later.first_on_time.get_or_insert(time)) >= OVERTAKING_S
            }) {
                left_behind.push(earlier.id);
            }
        }
        left_behind.retain(|earlier| self.is_empty(committee, &self.sessions[earlier]));
        for earlier in left_behind {
            self.lapse(earlier);
            // It ends before this seal, so that the newest result stays the last that has happened.
            self.record.last_ended.back_mut().expect("it has just ended").sealed = sequence;
        }
    }

    /// The deserted sessions, oldest first.
    pub(super) fn deserted(&self, committee: Committee) -> impl Iterator<Item = &Session> {
        self.sessions.values().filter(move |session| self.is_deserted(committee, session))
    }

    /// Ends the oldest of them while there are too many sessions, or the budget lacks room for the newcomers' terms.
    pub(super) fn lapse_for_newcomers(&mut self, committee: Committee) {
        let empty = self.sessions.values().filter(|session| self.is_empty(committee, session));
        let empty = empty.map(|session| session.id);
        let excess = self.sessions.len().saturating_sub(MAX_SESSIONS);
        Vec::from_iter(empty.take(excess)).into_iter().for_each(|id| self.lapse(id));
        let budget = self.budget.bytes(committee).unwrap_or(u64::MAX);
        let over = self.charges(committee).saturating_sub(budget);
        let oldest = self.oldest_for(committee, over, |_| true).0;
        oldest.into_iter().for_each(|id| self.lapse(id));
    }

    /// Ends the oldest of them for as long as a session that has just opened is [crowded](Ledger::crowding).
    pub(super) fn lapse_for_terms(&mut self, committee: Committee, newcomer: SessionId) {
        let terms = &self.sessions[&newcomer].terms;
        let may_go = |night: &Session| !night.is_read_by(terms);
        let oldest = self.oldest_for(committee, self.crowding(committee, terms), may_go).0;
        oldest.into_iter().for_each(|id| self.lapse(id));
    }

    /// Ends as many as keep a session from running for which a quorum has submitted, or a query that is due.
    pub(super) fn lapse_for_books(&mut self, committee: Committee) {
        while self.deserted(committee).next().is_some() {
            let unfilled = self.sessions.values().filter(|it| !it.is_filled(committee));
            let mut wanted = unfilled.filter(|it| {
                it.submitters().len() >= committee.quorum() || it.has_books(committee)
            });
            let in_the_way = wanted.find_map(|it| {
                let lacks = self.excess(committee, &it.terms, it.closing.cutoff);
                let may_go = |night: &Session| !it.can_wait_for(committee, night);
                let (oldest, is_enough) = self.oldest_for(committee, lacks, may_go);
                (lacks > 0 && is_enough).then_some(oldest)
            });
            let Some(oldest) = in_the_way else { return };
            oldest.into_iter().for_each(|id| self.lapse(id));
        }
    }

    /// The oldest of those that may go, as many as hold so many bytes, and whether they do.
    fn oldest_for(
        &self,
        committee: Committee,
        mut bytes: u64,
        may_go: impl Fn(&Session) -> bool,
    ) -> (Vec<SessionId>, bool) {
        let oldest = self.deserted(committee).filter(|it| may_go(it)).map_while(|it| {
            crate::require(bytes > 0)?;
            bytes = bytes.saturating_sub(it.held(committee));
            Some(it.id)
        });
        (oldest.collect(), bytes == 0)
    }

    fn lapse(&mut self, id: SessionId) {
        let session = self.sessions.remove(&id).expect("it is open");
        self.record.end_for_filers(&session, End::Lapsed);
        self.end_night(session.terms.name, session.terms.proposal, Ending::Lapsed);
    }
}

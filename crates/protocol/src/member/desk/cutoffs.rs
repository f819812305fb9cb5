//! The bank's part in closing a session: its words on the cut-off, and the votes that time calls for.

use super::{Desk, times::Times};
use crate::{
    Cutoff, Refusal, Terms,
    context::{
        cx::{Cx, Timer},
        waits::Wait,
    },
    ledger::Session,
    session::{Motion, carried::Timing},
};
use std::{collections::BTreeMap, time::Duration};
use tidewater_base::Party;

/// The longest that a party waits before it reads the wall clock again for a cut-off.
const CLOCK_POLL: Duration = Duration::from_secs(10);

/// Whether this party's vote to seal is in the ledger, or on its way.
pub(crate) fn has_reached_cutoff(cx: &mut Cx, session: &Session) -> bool {
    if session.closing.seals.contains(cx.me) {
        return true;
    }
    cx.has_cast(session, Motion::Seal(session.closing.cutoff))
}

impl Desk {
    pub(super) fn timing(&self, terms: &Terms) -> Timing {
        let proposal = terms.proposal;
        let said = self.orders.timings.get(&terms.name).filter(|own| own.proposal == proposal);
        said.copied().unwrap_or(Timing { proposal, cutoff: None, extension: None })
    }

    /// Takes up the bank's words on a cut-off that the log has and this disk has lost, since a change
    /// of roster carries only those on the disk. Says whether there were any.
    pub(super) fn heed_timing(&mut self, session: &Session, me: Party) -> bool {
        let Some(logged) = session.closing.votes_of(me, session.terms.proposal) else {
            return false;
        };
        let own = self.timing(&session.terms);
        let timing = Timing::joined(Some(own), logged);
        if timing != own {
            self.orders.timings.insert(session.terms.name.clone(), timing);
        }
        timing != own
    }

    /// The cut-off in force of a session that is open, or that the bank has approved, with its words so far.
    fn cutoff_of(&self, cx: &Cx, name: &str) -> Result<(Cutoff, Timing), Refusal> {
        let open = cx.ledger.session_named(name).map(|open| (open.closing.cutoff, &open.terms));
        let approved = self.orders.approvals.get(name).map(|terms| (terms.cutoff, terms));
        let (cutoff, terms) = open.or(approved).ok_or_else(|| Refusal::Unknown(name.to_owned()))?;
        Ok((cutoff, self.timing(terms)))
    }

    /// Takes the bank's word that a manual cut-off has come, or that a late session has waited enough.
    pub(super) fn cut_off(&mut self, cx: &Cx, name: String) -> Result<(), Refusal> {
        if self.closure(cx, &name).is_some() {
            return Ok(());
        }
        let (cutoff, timing) = self.cutoff_of(cx, &name)?;
        let is_late = cx.ledger.session_named(&name).is_some_and(|open| open.is_late(cx.committee));
        if cutoff != Cutoff::Manual && !is_late {
            return Err(Refusal::Conflict(format!("session {name:?} closes at its agreed time")));
        }
        self.orders.timings.insert(name, Timing { cutoff: Some(cutoff), ..timing });
        Ok(())
    }

    /// Takes the bank's vote to move a timed cut-off.
    pub(super) fn extend(&mut self, cx: &Cx, name: String, until: u64) -> Result<(), Refusal> {
        if let Some(refusal) = self.closure(cx, &name) {
            return Err(refusal);
        }
        let (cutoff, timing) = self.cutoff_of(cx, &name)?;
        let why = match cutoff {
            Cutoff::Manual => "has a manual cut-off, which comes only when a quorum says so",
            Cutoff::At(present) if until < present => "has a later cut-off already",
            Cutoff::At(_) => {
                let extension = timing.extension.max(Some(until));
                self.orders.timings.insert(name, Timing { extension, ..timing });
                return Ok(());
            }
        };
        Err(Refusal::Conflict(format!("session {name:?} {why}")))
    }

    /// Casts the votes on each open session's cut-off, and notes how long each session has waited.
    pub(crate) fn follow_cutoffs(&mut self, cx: &mut Cx) {
        let ledger = cx.ledger;
        let mut times = BTreeMap::new();
        for session in ledger.sessions.values().filter(|session| !session.is_sealed()) {
            times.insert(session.terms.name.clone(), self.follow_cutoff(cx, session));
        }
        let approvals = self.orders.approvals.values();
        for terms in approvals.filter(|own| !ledger.names.contains(&own.name)) {
            let has_come = self.has_come(cx, terms, terms.cutoff);
            // A book that waits for its session to open is due as well.
            let is_due = has_come || self.filings[&terms.name].awaits_receipt();
            times.insert(terms.name.clone(), self.times(&terms.name).next(cx.now(), is_due));
        }
        self.times = times;
    }

    fn follow_cutoff(&self, cx: &mut Cx, session: &Session) -> Times {
        let name = &session.terms.name;
        let closing = &session.closing;
        let timing = self.timing(&session.terms);
        if let Some(until) = timing.extension
            && closing.takes_extension(cx.me, until)
        {
            cx.motion(session, Motion::Extend(until));
        }

        let has_voted = closing.seals.contains(cx.me);
        let is_due = self.has_come(cx, &session.terms, closing.cutoff);
        let mut times = self.times(name).next(cx.now(), is_due);
        match (is_due, has_voted) {
            (true, false) => cx.motion(session, Motion::Seal(closing.cutoff)),
            // A wrong clock cast it. Passing errors at different banks must not add up to a quorum.
            (false, true) => cx.motion(session, Motion::Unseal(closing.cutoff)),
            (true, true) | (false, false) => {}
        }

        let has_waited = if closing.is_late && session.has_books(cx.committee) {
            cx.after(&mut times.latecomers, cx.wait(Wait::Latecomers))
        } else {
            times.latecomers = Timer::default();
            false
        };
        let is_told = timing.cutoff == Some(closing.cutoff);
        if closing.is_late && (has_waited || is_told) && !closing.closes.contains(cx.me) {
            cx.motion(session, Motion::Close(closing.cutoff));
        }
        times
    }

    /// Whether a cut-off has come for this bank. There is another turn when a timed one does.
    pub(super) fn has_come(&self, cx: &mut Cx, terms: &Terms, cutoff: Cutoff) -> bool {
        let Cutoff::At(time) = cutoff else {
            return self.timing(terms).cutoff == Some(cutoff);
        };
        let left = Duration::from_secs(time).saturating_sub(cx.clock.unix);
        if !left.is_zero() {
            // Look again soon in any case, as the wall clock may be set.
            cx.wake_at(cx.now() + left.min(CLOCK_POLL));
        }
        left.is_zero()
    }
}

//! The bank's part in closing a session: its words on the cut-off, and the votes that time calls for.

use super::{Desk, times::Times};
use crate::{
    Cutoff, Refusal, Reply, Terms,
    context::{cx::Cx, waits::Wait},
    decisions::{self, Subject, Value},
    ledger::Session,
    membership::freezes_bases,
    session::Motion,
};
use std::{collections::BTreeMap, time::Duration};
use tidewater_base::Revision;

/// The longest that a party waits before it reads the wall clock again for a cut-off.
const CLOCK_POLL: Duration = Duration::from_secs(10);
/// The log's next block waits for an early vote from this part of the lead before it is due. A peer whose clock
/// is a little ahead would otherwise start the round, and this party's block would leave without the vote.
const NOTICE_PART: u32 = 4;

/// Whether this party's vote to seal, early or not, is in the ledger or on its way.
pub(crate) fn has_reached_cutoff(cx: &mut Cx, session: &Session) -> bool {
    let cutoff = session.closing.cutoff;
    session.closing.early.contains(cx.me)
        || cx.has_cast(session, Motion::Early(cutoff))
        || cx.has_cast(session, Motion::Seal(cutoff))
}

/// Casts the early vote on a timed cut-off that has yet to come, so that it is ordered just after that.
fn vote_early(cx: &mut Cx, session: &Session) {
    let cutoff @ Cutoff::At(time) = session.closing.cutoff else { return };
    let left = Duration::from_secs(time).saturating_sub(cx.clock.unix);
    let longest = cx.wait(Wait::Early);
    if session.closing.early.contains(cx.me) {
        if left > longest {
            cx.motion(session, Motion::Unseal(cutoff));
        }
        return;
    }
    // The seal takes a hop more if even one of the quickest quorum votes late. So a stray short trip must
    // not set the lead.
    let mut trips = Vec::from(cx.io.trips.clone());
    trips.sort_unstable();
    let lead = trips.get(trips.len() / 4).copied().unwrap_or_default().min(longest);
    let (due_in, notice) = (left.saturating_sub(lead), lead / NOTICE_PART);
    if due_in > notice {
        return cx.wake_at(cx.now() + (due_in - notice).min(CLOCK_POLL));
    }
    if !due_in.is_zero() {
        cx.io.awaits_vote = Some(due_in + notice / 2);
        return cx.wake_at(cx.now() + due_in);
    }
    // The bank's own vote to extend may still be on its way.
    let extension = cx.decisions().latest(&Subject::Extension(session.terms.name.clone()));
    if extension.is_none_or(|it| it.revision <= revision_of(cutoff)) {
        cx.motion(session, Motion::Early(cutoff));
    }
}

/// A timed cut-off is the revision of the bank's word on it, so a word on a later one replaces it.
fn revision_of(cutoff: Cutoff) -> Revision {
    match cutoff {
        Cutoff::Manual => Revision::FIRST,
        Cutoff::At(time) => Revision::try_from(time).unwrap_or(Revision::MAX),
    }
}

/// Whether the bank has given its word that this cut-off of these terms has come.
fn is_told(cx: &Cx, terms: &Terms, cutoff: Cutoff) -> bool {
    let word = cx.decisions().latest(&Subject::Cutoff(terms.name.clone()));
    word.is_some_and(|it| {
        (it.revision, it.in_force()) == (revision_of(cutoff), Some(terms.proposal))
    })
}

/// Refuses a word on the cut-off that may be about another approval than the one of these terms.
fn check_meaning(
    cx: &Cx,
    name: &str,
    terms: Value,
    meant: Option<Revision>,
) -> Result<(), Refusal> {
    let subject = Subject::Approval(name.to_owned());
    let own = cx.decisions().latest(&subject);
    // A standing order's night is timed, so it takes such a word only once its terms are fixed.
    let Some(own) = own.filter(|it| it.revision != Revision::BY_ORDER) else { return Ok(()) };
    if meant.map_or(own.follows_another(), |meant| meant != own.revision) {
        return Err(own.is_not_meant(&subject));
    }
    if own.in_force().is_some() && own.value != terms {
        let why = format!(
            "a quorum has opened {name:?} on other terms than this bank's; approve those first"
        );
        return Err(Refusal::Conflict(why));
    }
    Ok(())
}

impl Desk {
    /// The cut-off in force of a session that is open, or that the bank has approved, and its proposal.
    fn cutoff_of(&self, cx: &Cx, name: &str) -> Result<(Cutoff, Value), Refusal> {
        if let Some(open) = cx.ledger.session_named(name) {
            return Ok((open.closing.cutoff, Value::Digest(open.terms.proposal)));
        }
        let own = cx.decisions();
        let subject = Subject::Approval(name.to_owned());
        match self.consent.approvals.get(name) {
            // The ledger takes a word on the cut-off only of terms that it knows the bank to approve.
            Some(_) if own.pending(&subject).is_some() => Err(Refusal::CatchingUp),
            Some(terms) => Ok((terms.cutoff, Value::Digest(terms.proposal))),
            None => Err(Refusal::Unknown(name.to_owned())),
        }
    }

    /// Takes the bank's word that a manual cut-off has come, or that a late session has waited enough.
    pub(super) fn cut_off(
        &self,
        cx: &mut Cx,
        name: String,
        meant: Option<Revision>,
    ) -> Result<Reply, Refusal> {
        if self.closure(cx, &name).is_some() {
            return Ok(Reply::Done);
        }
        let (cutoff, terms) = self.cutoff_of(cx, &name)?;
        let is_late = cx.ledger.session_named(&name).is_some_and(|open| open.is_late(cx.committee));
        if cutoff != Cutoff::Manual && !is_late {
            return Err(Refusal::Conflict(format!("session {name:?} closes at its agreed time")));
        }
        check_meaning(cx, &name, terms, meant)?;
        cx.decide(decisions::Command::Start(Subject::Cutoff(name), revision_of(cutoff), terms))
    }

    /// Takes the bank's vote to move a timed cut-off.
    pub(super) fn extend(&self, cx: &mut Cx, name: String, until: u64) -> Result<Reply, Refusal> {
        if let Some(refusal) = self.closure(cx, &name) {
            return Err(refusal);
        }
        let why = match self.cutoff_of(cx, &name)? {
            (Cutoff::Manual, _) => "has a manual cut-off, which comes only when a quorum says so",
            (Cutoff::At(present), _) if until < present => "has a later cut-off already",
            (Cutoff::At(_), terms) => {
                let revision = revision_of(Cutoff::At(until));
                return cx.decide(decisions::Command::Start(
                    Subject::Extension(name),
                    revision,
                    terms,
                ));
            }
        };
        Err(Refusal::Conflict(format!("session {name:?} {why}")))
    }

    /// Casts the votes on each open session's cut-off, and notes how long each session has waited.
    pub(crate) fn follow_cutoffs(&mut self, cx: &mut Cx) {
        let ledger = cx.ledger;
        self.latecomers.tidy(cx);
        let mut times = BTreeMap::new();
        for session in cx.awake().filter(|session| !session.is_sealed()) {
            times.insert(session.terms.name.clone(), self.follow_cutoff(cx, session));
        }
        let approvals = self.awake_terms();
        for terms in approvals.filter(|own| !ledger.names.contains(&own.name)) {
            let has_come = self.has_come(cx, terms, terms.cutoff);
            // A book that waits for its session to open is due as well.
            let is_due = has_come || self.filings[&terms.name].awaits_receipt();
            times.insert(terms.name.clone(), self.times(&terms.name).next(cx.now(), is_due));
        }
        if self.times.len() != times.len() + cx.io.rest.count() || cx.thorough {
            self.times.retain(|name, _| cx.io.rest.has_named(name));
        }
        self.times.extend(times);
    }

    fn follow_cutoff(&mut self, cx: &mut Cx, session: &Session) -> Times {
        let name = &session.terms.name;
        let closing = &session.closing;
        let has_voted = closing.seals.contains(cx.me);
        let (is_query, mut times) = (session.terms.kept.is_query, self.times(name));
        let mut is_due = is_query && closing.cutoff == Cutoff::Manual
            || self.has_come(cx, &session.terms, closing.cutoff);
        if is_due && is_query {
            if times.query.wants_pads(cx, session) {
                self.deal_pads(cx, session);
            }
            is_due = has_voted || times.query.are_over(cx, session);
        }
        times = times.next(cx.now(), is_due);
        let is_frozen = session.terms.kept.keeps.is_some() && freezes_bases(cx);
        match (is_due, has_voted) {
            (_, false) if is_frozen => {}
            (true, false) => cx.motion(session, Motion::Seal(closing.cutoff)),
            // A wrong clock cast it. Passing errors at different banks must not add up to a quorum.
            (false, true) => cx.motion(session, Motion::Unseal(closing.cutoff)),
            (false, false) if !is_query => vote_early(cx, session),
            _ => {}
        }

        let has_waited = self.latecomers.have_had_their_time(cx, session);
        let is_told = is_told(cx, &session.terms, closing.cutoff);
        if closing.is_late && (has_waited || is_told) && !closing.closes.contains(cx.me) {
            cx.motion(session, Motion::Close(closing.cutoff));
        }
        times
    }

    /// Whether a cut-off has come for this bank. There is another turn when a timed one does.
    pub(super) fn has_come(&self, cx: &mut Cx, terms: &Terms, cutoff: Cutoff) -> bool {
        let Cutoff::At(time) = cutoff else {
            return is_told(cx, terms, cutoff);
        };
        let left = Duration::from_secs(time).saturating_sub(cx.clock.unix);
        if !left.is_zero() {
            // Look again soon in any case, as the wall clock may be set.
            cx.wake_at(cx.now() + left.min(CLOCK_POLL));
        }
        left.is_zero()
    }
}

//! Which sessions this member's own votes may have ended already, in a commit that it has yet to read.
//!
//! In those it confirms a book only after a *probe*: a vote that it casts once it has the question, and
//! then finds in a session that still stands. Any end before the question would have been ordered first. A
//! quorum that ends a session and a quorum that confirms have an honest member in common, so nothing that
//! is asked after the end is confirmed.

use super::Question;
use crate::{
    Motion, SessionId, Vote,
    context::{cx::Cx, view::View},
    ledger::Session,
    session::{self, Stance, Stances},
};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Digest, Party};

/// The stances that it has cast since it started. Earlier ones are in the ledger, or void.
#[derive(Default)]
pub(super) struct Misgivings {
    cancels: BTreeMap<SessionId, Stance>,
    abandons: BTreeMap<SessionId, Stance>,
    probes: BTreeMap<SessionId, Probes>,
}

/// The questions about one session.
#[derive(Default)]
struct Probes {
    /// For the next probe.
    waiting: BTreeSet<Question>,
    /// For the one that is on its way.
    probed: BTreeSet<Question>,
    /// Those of the last that was logged.
    cleared: BTreeSet<Question>,
}

impl Probes {
    fn advance(&mut self, cx: &mut Cx, session: &Session) {
        // The challenges are fresh, so no probe from before they were asked has this mark.
        let mark = |probed: &BTreeSet<Question>| Digest::of("tidewater 1 probe", probed);
        if !self.probed.is_empty() && session.filers.probes.get(&cx.me) == Some(&mark(&self.probed))
        {
            self.cleared = std::mem::take(&mut self.probed);
            cx.again();
        } else if self.probed.is_empty() {
            self.probed = std::mem::take(&mut self.waiting);
        }
        if !self.probed.is_empty() {
            cx.motion_on_book(session, super::Motion::Probe(mark(&self.probed)));
        }
    }
}

impl Misgivings {
    /// Notes the votes of this turn, before they leave, and casts its probes.
    pub fn follow(&mut self, cx: &mut Cx) {
        for vote in &cx.io.votes {
            let Vote::In(id, Motion::Session(motion)) = vote else { continue };
            match motion {
                session::Motion::Cancel(stance) => _ = self.cancels.insert(*id, *stance),
                session::Motion::Abandon(stance) => _ = self.abandons.insert(*id, *stance),
                _ => {}
            }
        }
        for cast in [&mut self.cancels, &mut self.abandons] {
            cast.retain(|id, _| cx.ledger.sessions.contains_key(id));
        }
        let sessions = &cx.ledger.sessions;
        self.probes.retain(|id, _| sessions.contains_key(id));
        self.probes.iter_mut().for_each(|(id, probes)| probes.advance(cx, &sessions[id]));
    }

    /// Whether the session had not ended when this was asked. If that is in doubt, it finds out.
    pub fn allows(&mut self, view: &View, session: &Session, question: Question) -> bool {
        if !self.may_have_ended(session, view.me) {
            return true;
        }
        let probes = self.probes.entry(session.id).or_default();
        let is_cleared = probes.cleared.contains(&question);
        let has_place =
            probes.waiting.len() < view.committee.n * view.limits.tuning.prompt_requests;
        if !is_cleared && has_place && !probes.probed.contains(&question) {
            probes.waiting.insert(question);
        }
        is_cleared
    }

    /// A withdrawal counts only once it is logged, as the vote may have been decisive before that.
    fn may_have_ended(&self, session: &Session, me: Party) -> bool {
        let may_stand = |cast: &BTreeMap<SessionId, Stance>, logged: &Stances| {
            logged.of(me).is_for() || cast.get(&session.id).is_some_and(|it| *it > logged.of(me))
        };
        if session.is_sealed() {
            session.outcome.is_none() && may_stand(&self.abandons, &session.abandons)
        } else {
            // It may also have sealed, but then this member has not voted to abandon it.
            may_stand(&self.cancels, &session.cancels)
        }
    }
}

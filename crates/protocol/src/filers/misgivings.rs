//! Which sessions this member's own votes may have ended already, in a commit that it has yet to read.
//!
//! It confirms no book in those. A quorum that ends a session and a quorum that confirms have an honest
//! member in common, so nothing is confirmed after the end.

use crate::{
    Motion, SessionId, Vote,
    ledger::Session,
    runtime::context::Cx,
    session::{self, Stance, Stances},
};
use std::collections::BTreeMap;
use tidewater_base::Party;

/// The stances that it has cast since it started. Earlier ones are in the ledger, or void.
#[derive(Default)]
pub(super) struct Misgivings {
    cancels: BTreeMap<SessionId, Stance>,
    abandons: BTreeMap<SessionId, Stance>,
}

impl Misgivings {
    /// Notes the votes of this turn, before they leave.
    pub fn follow(&mut self, cx: &Cx) {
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
    }

    /// A withdrawal counts only once it is logged, as the vote may have been decisive before that.
    pub fn may_have_ended(&self, session: &Session, me: Party) -> bool {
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

//! The sessions that a party's vote for a successor does not wait for.
//!
//! A handover is how a liar is expelled, so one book of the liar's must not hold it up for ever.
//! But a night whose feed is merely late must not be lost to an approval that has stood for days.

use crate::{
    Cutoff, SessionId,
    runtime::{
        context::{Cx, Timer},
        waits::Wait,
    },
    session::{Motion, has_reached_cutoff},
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Overdue {
    /// Those that were overdue when the bank approved the roster, with their cut-offs.
    known: Vec<(SessionId, Cutoff)>,
    /// How long each of the others has been.
    #[serde(skip)]
    timers: BTreeMap<SessionId, Timer>,
}

impl Overdue {
    /// The sessions that a bank's approval is given in sight of.
    pub fn now(cx: &mut Cx) -> Self {
        let mut known = Vec::new();
        for session in cx.ledger.sessions.values() {
            if !session.has_books(cx.committee) && has_reached_cutoff(cx, session) {
                known.push((session.id, session.closing.cutoff));
            }
        }
        Self { known, timers: BTreeMap::new() }
    }

    /// Gives up those sessions, and each other one once it has been overdue for long.
    pub fn advance(&mut self, cx: &mut Cx) {
        let mut earlier = std::mem::take(&mut self.timers);
        for session in cx.ledger.sessions.values() {
            let is_in_the_way = session.is_overdue(cx.committee) && session.has_receipts();
            if !is_in_the_way || session.closing.given_up.contains(cx.me) {
                continue;
            }
            // The bank wants the session until the time that it has asked for, quorum or not.
            let asked = session.closing.extensions.get(&cx.me).copied().unwrap_or_default();
            let left = Duration::from_secs(asked).saturating_sub(cx.clock.unix);
            if !left.is_zero() {
                cx.wake_at(cx.now() + left.min(cx.wait(Wait::Forsaken)));
                continue;
            }
            let cutoff = session.closing.cutoff;
            let mut timer = earlier.remove(&session.id).unwrap_or_default();
            let has_waited = cx.after(&mut timer, cx.wait(Wait::Forsaken));
            self.timers.insert(session.id, timer);
            if has_waited || self.known.contains(&(session.id, cutoff)) {
                cx.motion(session, Motion::GiveUp(cutoff));
            }
        }
    }
}

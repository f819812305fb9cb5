//! The votes that the bank's instructions call for.

use super::Desk;
use crate::{context::cx::Cx, results::Results, session::Motion};

impl Desk {
    /// Casts the votes that the standing orders call for, and follows submissions.
    pub fn advance(&mut self, cx: &mut Cx, results: &Results) {
        if cx.changed {
            self.recognise_all(cx);
        }
        self.heed_log(cx.disk, cx.ledger, cx.me);
        self.follow_words(cx);
        self.follow_cancellations(cx);
        self.follow_cutoffs(cx);
        self.follow_stances(cx);
        self.follow_books(cx, results);
    }

    fn follow_cancellations(&self, cx: &mut Cx) {
        for session in cx.ledger.sessions.values().filter(|session| !session.is_sealed()) {
            let own = self.orders.cancels.get(&session.terms.name);
            if let Some(own) = own.filter(|own| **own > session.cancels.of(cx.me)) {
                cx.motion(session, Motion::Cancel(*own));
            }
        }
    }

    fn follow_stances(&self, cx: &mut Cx) {
        for session in cx.ledger.sessions.values() {
            self.stance(&session.terms.name).follow(cx, session);
        }
    }
}

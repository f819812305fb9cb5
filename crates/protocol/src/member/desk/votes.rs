//! The votes that the bank's instructions call for.

use super::{Desk, ORDERS};
use crate::{context::cx::Cx, results::Results, session::Motion};

impl Desk {
    /// Casts the votes that the standing orders call for, and follows submissions.
    pub fn advance(&mut self, cx: &mut Cx, results: &Results) {
        self.endings.advance(cx, results);
        self.forget_used_names(cx);
        if cx.changed {
            self.recognise_all(cx);
        }
        self.heed_log(cx.disk, cx.ledger, cx.me);
        self.follow_words(cx);
        self.follow_cancellations(cx);
        self.follow_cutoffs(cx);
        self.follow_held(cx);
        self.follow_stances(cx);
        self.follow_books(cx, results);
    }

    /// Drops an approval that was given before its name was recalled.
    fn forget_used_names(&mut self, cx: &mut Cx) {
        let unopened = self.orders.approvals.keys().filter(|name| !cx.ledger.names.contains(*name));
        let used = unopened.filter(|name| self.endings.usage(cx.ledger, name).is_some());
        for name in Vec::from_iter(used.cloned()) {
            self.forget(cx.disk, &name);
            ORDERS.put(cx.disk, &(), &self.orders);
        }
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

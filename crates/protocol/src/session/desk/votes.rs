//! The votes that the bank's instructions call for.

use super::{Desk, ORDERS};
use crate::{
    MAX_APPROVALS,
    runtime::context::Cx,
    session::{self, Motion, results::Results},
};

impl Desk {
    /// Casts the votes that the standing orders call for, and follows submissions.
    pub fn advance(&mut self, cx: &mut Cx, results: &mut Results) {
        self.recollect(cx.disk, self.orders.recollection.running(cx.ledger));
        self.endings.advance(cx);
        self.follow_approvals(cx);
        self.follow_cancellations(cx);
        self.follow_cutoffs(cx);
        self.follow_stances(cx, results);
        self.follow_books(cx, results);
    }

    pub(in crate::session) fn follow_approvals(&self, cx: &mut Cx) {
        let ledger = cx.ledger;
        let logged: Vec<_> = ledger
            .approvals
            .iter()
            .filter(|(_, by)| by.contains(cx.me))
            .map(|(terms, _)| terms)
            .collect();
        // A full ledger makes room by itself, but may drop an approval that the bank still holds.
        let dropped = logged.iter().find(|terms| !self.orders.approvals.contains_key(&terms.name));
        for terms in self.orders.approvals.values() {
            if !ledger.names.contains(&terms.name) && !logged.contains(&terms) {
                cx.vote(match dropped.filter(|_| logged.len() >= MAX_APPROVALS) {
                    Some(dropped) => session::Vote::Cancel(dropped.name.clone()),
                    None => session::Vote::Approve(terms.clone()),
                });
            }
        }
        for terms in logged.iter().filter(|terms| self.cancels(&terms.name)) {
            cx.vote(session::Vote::Cancel(terms.name.clone()));
        }
    }

    fn follow_cancellations(&mut self, cx: &mut Cx) {
        for session in cx.ledger.sessions.values().filter(|session| !session.is_sealed()) {
            let Some(own) = self.orders.cancels.get_mut(&session.terms.name) else { continue };
            let logged = session.cancels.of(cx.me);
            if *own > logged {
                cx.motion(session, Motion::Cancel(*own));
            } else if *own < logged {
                // This disk is older than the bank's last word.
                *own = logged;
                ORDERS.put(cx.disk, &(), &self.orders);
            }
        }
    }

    fn follow_stances(&mut self, cx: &mut Cx, results: &mut Results) {
        results.withheld.clear();
        for session in cx.ledger.sessions.values() {
            let name = &session.terms.name;
            let before = self.stance(&session.terms.name);
            if !results.has_delivered(session) {
                let stance = before.follow(cx, session, results.has_outcome(session));
                if stance != before {
                    self.orders.abandons.insert(name.clone(), stance);
                    ORDERS.put(cx.disk, &(), &self.orders);
                }
            }
            results.withheld.extend(session.sequence().filter(|_| !self.may_sign(session, cx.me)));
        }
    }
}

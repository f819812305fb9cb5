//! The votes that the bank's instructions call for.

use super::{Desk, ORDERS};
use crate::{
    Cutoff, MAX_APPROVALS,
    runtime::context::Cx,
    session::{self, Motion, results::Results},
};
use std::cmp::Reverse;

impl Desk {
    /// Casts the votes that the standing orders call for, and follows submissions.
    pub fn advance(&mut self, cx: &mut Cx, results: &mut Results) {
        self.recollect(cx.disk, self.orders.recollection.running(cx.ledger));
        self.endings.advance(cx, results);
        self.forget_used_names(cx);
        self.follow_approvals(cx);
        self.follow_cancellations(cx);
        self.follow_cutoffs(cx);
        self.follow_stances(cx, results);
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

    pub(in crate::session) fn follow_approvals(&self, cx: &mut Cx) {
        let ledger = cx.ledger;
        let logged: Vec<_> = ledger
            .approvals
            .iter()
            .filter(|(_, by)| by.contains(cx.me))
            .map(|(terms, _)| terms)
            .collect();
        // After a handover the bank may hold more than the ledger takes at once. The latest go first,
        // as the earliest may be stale ones that never open.
        let approvals = self.orders.approvals.values();
        let mut wanted = Vec::from_iter(approvals.filter(|own| !ledger.names.contains(&own.name)));
        wanted.sort_by_key(|own| {
            Reverse(if let Cutoff::At(time) = own.cutoff { time } else { u64::MAX })
        });
        wanted.truncate(MAX_APPROVALS);
        // A full ledger makes room by itself, but may drop an approval that the bank still holds.
        let dropped = logged.iter().find(|terms| wanted.iter().all(|own| own.name != terms.name));
        for terms in wanted {
            if !logged.contains(&terms) {
                cx.vote(match dropped.filter(|_| logged.len() >= MAX_APPROVALS) {
                    Some(dropped) => session::Vote::Cancel(dropped.name.clone()),
                    None => session::Vote::Approve(terms.clone()),
                });
            }
        }
        // A vote to cancel a session that a handover has ended leaves its approval standing.
        let is_withdrawn =
            |name: &str| self.cancels(name) && !self.orders.approvals.contains_key(name);
        for terms in logged.iter().filter(|terms| is_withdrawn(&terms.name)) {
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

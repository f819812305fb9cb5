//! The votes that the bank's instructions call for.

use super::{Desk, ORDERS};
use crate::{
    Cutoff, MAX_APPROVALS,
    runtime::context::Cx,
    session::{self, Motion, results::Results},
};
use std::{collections::BTreeMap, time::Duration};

/// The longest that a party waits before it reads the wall clock again for a cut-off.
const CLOCK_POLL: Duration = Duration::from_secs(10);

impl Desk {
    /// Casts the votes that the standing orders call for, and follows submissions.
    pub fn advance(&mut self, cx: &mut Cx, results: &mut Results) {
        self.recollect(cx.disk, self.orders.recollection.running(cx.ledger));
        self.follow_approvals(cx);
        self.follow_cancellations(cx);
        self.follow_cutoffs(cx);
        self.follow_stances(cx, results);
        self.filings.values_mut().for_each(|filings| filings.advance(cx, results));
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
        for session in cx.ledger.sessions.values().filter(|session| session.sequence.is_none()) {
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

    /// Votes to seal the sessions whose cut-off has come. A vote that a wrong clock cast is
    /// withdrawn, or passing errors at different banks would add up to a quorum.
    fn follow_cutoffs(&mut self, cx: &mut Cx) {
        let (ledger, unix, mut times) = (cx.ledger, cx.clock.unix, BTreeMap::new());
        let open = ledger.sessions.values().filter(|session| session.sequence.is_none());
        let waiting =
            self.orders.approvals.values().filter(|own| !ledger.names.contains(&own.name));
        let open = open.map(|session| (&session.terms, Some(session)));
        for (terms, session) in open.chain(waiting.map(|terms| (terms, None))) {
            let has_voted = session.is_some_and(|session| session.seals.contains(cx.me));
            let is_due = match terms.cutoff {
                Cutoff::Manual => has_voted || self.orders.cutoffs.contains(&terms.name),
                Cutoff::At(time) => {
                    let left = Duration::from_secs(time).saturating_sub(unix);
                    if !left.is_zero() {
                        // Look again soon in any case, as the wall clock may be set.
                        cx.wake_at(cx.now() + left.min(CLOCK_POLL));
                    }
                    left.is_zero()
                }
            };
            if let Some(session) = session.filter(|_| is_due != has_voted) {
                cx.motion(session, if is_due { Motion::Seal } else { Motion::Unseal });
            }
            // A book that waits for its session to open is due as well.
            let is_waiting = session.is_none() && self.filings[&terms.name].awaits_receipt();
            let (known, due) = self.times(&terms.name);
            let due = (is_due || is_waiting).then(|| due.unwrap_or(cx.now()));
            times.insert(terms.name.clone(), (known.unwrap_or(cx.now()), due));
        }
        self.times = times;
    }

    fn follow_stances(&mut self, cx: &mut Cx, results: &mut Results) {
        results.withheld.clear();
        for session in cx.ledger.sessions.values() {
            let (name, before) = (&session.terms.name, self.stance(&session.terms.name));
            if !results.has_delivered(session) {
                let stance = before.follow(cx, session, results.has_outcome(session));
                if stance != before {
                    self.orders.abandons.insert(name.clone(), stance);
                    ORDERS.put(cx.disk, &(), &self.orders);
                }
            }
            results.withheld.extend(session.sequence.filter(|_| !self.may_sign(session, cx.me)));
        }
    }
}

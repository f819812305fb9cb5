//! The bank's part in a session that a handover holds back: it ends a wait that has no end in sight,
//! and gives members and filers the time that they lost.

use super::{Desk, ORDERS, times::Times};
use crate::{
    Cutoff, Terms,
    context::{cx::Cx, waits::Wait},
    ledger::Session,
    session::{
        Motion,
        carried::{Held, Timing},
    },
};

impl Desk {
    /// Follows the bank's approvals whose sessions are held back.
    pub(crate) fn follow_held(&mut self, cx: &mut Cx) {
        let approvals = self.orders.approvals.values();
        let held = approvals.filter(|own| cx.ledger.holds_back(cx.committee, own));
        for terms in Vec::from_iter(held.cloned()) {
            self.waive_for(cx, &terms);
            let timing = self.timing(&terms);
            let held = Some(Held {
                since: timing.held.map_or(cx.clock.unix.as_secs(), |held| held.since),
                opened: None,
                was_due: timing.held.is_some_and(|held| held.was_due)
                    || self.times(&terms.name).due.is_some(),
            });
            if held != timing.held {
                self.orders.timings.insert(terms.name, Timing { held, ..timing });
                ORDERS.put(cx.disk, &(), &self.orders);
            }
        }
        for session in cx.ledger.sessions.values() {
            let times = self.times(&session.terms.name);
            let Some(own) = self.orders.timings.get_mut(&session.terms.name) else { continue };
            // Without its votes to seal, the ledger cannot see that a session is late.
            let is_late = times.due.is_some() && !session.has_books(cx.committee);
            let held = own.held.map(|held| Held {
                opened: held.opened.or(Some(cx.clock.unix.as_secs())),
                was_due: held.was_due || is_late,
                ..held
            });
            // Once they have had their time, a restart must not give it to them again.
            let held = held.filter(|_| times.makes_amends);
            if std::mem::replace(&mut own.held, held) != held {
                ORDERS.put(cx.disk, &(), &self.orders);
            }
        }
    }

    /// Votes that nothing wait for a session in the way which would make this one miss its cut-off.
    /// One that is not overdue at a later, timed cut-off is about to be sealed.
    fn waive_for(&self, cx: &mut Cx, terms: &Terms) {
        let has_come = self.has_come(cx, terms, terms.cutoff);
        for session in cx.ledger.sessions_awaited(cx.committee) {
            if session.waivers.is_none_or(|by| by.contains(cx.me)) {
                continue;
            }
            let is_overdue = session.is_overdue(cx.committee);
            let is_forgotten = match session.closing.cutoff {
                Cutoff::At(time) if is_overdue => {
                    let end = time.saturating_add(cx.wait(Wait::Forgotten).as_secs());
                    self.has_come(cx, &session.terms, Cutoff::At(end))
                }
                _ => false,
            };
            if is_forgotten || (has_come && (is_overdue || terms.cutoff == Cutoff::Manual)) {
                cx.motion(session, Motion::Waive);
            }
        }
    }

    /// Whether a session that was held back must stay open. Its approvers include t+1 honest members,
    /// without whom it cannot seal.
    ///
    /// Whoever has not filed gets as long as it was held, up to a limit. If books were due meanwhile,
    /// they all come at once or must be submitted again. So the members are then waited for as in a
    /// late session, which the ledger cannot see that it is.
    pub(super) fn owes_time(&self, cx: &mut Cx, session: &Session, times: &mut Times) -> bool {
        let Some(held) = self.timing(&session.terms).held else { return false };
        let was_due = held.was_due;
        let has_had_time =
            cx.after(&mut times.amends, held.time_left(cx.clock.unix, cx.wait(Wait::Amends)));
        let timer = match session.has_books(cx.committee) {
            true => &mut times.last_books,
            false => &mut times.first_books,
        };
        let is_late = was_due && !cx.after(timer, cx.wait(Wait::Latecomers));
        let seats = session.terms.filers.as_ref().map_or(0, |terms| terms.seats as usize);
        let members = cx.committee.n - cx.ledger.record.convicts.len();
        let lacks_member = session.accepted().count() < members;
        let lacks_filer = session.filers.seats.len() < seats;
        (lacks_member && is_late) || ((lacks_member || lacks_filer) && !has_had_time)
    }
}

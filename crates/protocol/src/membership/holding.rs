//! Which sessions wait for the next epoch.
//!
//! An open session takes every book, so nights that overlap would otherwise put a change off for ever. One that
//! names a time holds back those after that. Any other does so once all that are in its way have opened since it
//! was ready. So an old night that never ends holds none back. A new one does so once: nodes then step back to
//! [`Stage::Founded`] until a session has opened, and from then on it is an old one.

use super::{Change, PATIENCE_S, Stage};
use crate::{
    Cutoff, Ledger, Terms,
    context::{
        cx::{Cx, Timer},
        waits::Wait,
    },
};
use std::time::Duration;
use tidewater_base::Committee;

/// A night opens at least this long before its cut-off, if it was approved by then and a change names no time.
pub const CLEARANCE_S: u64 = 2 * 3600;

impl Ledger {
    /// Whether a session on these terms must wait for the next epoch.
    pub(crate) fn holds_back(&self, committee: Committee, terms: &Terms) -> bool {
        let may_come = |change: &Change| {
            change.upgrade.is_none_or(|it| !it.test_only) && !self.has_concluded(*change)
        };
        let time = |stage| self.handovers.of_quorum(committee, stage).filter(may_come)?.at;
        self.successor.is_some()
            || self.is_put_off(committee) && self.comes_later(committee, terms)
            || match terms.cutoff {
                Cutoff::At(cutoff) => time(Stage::Founded).is_some_and(|at| cutoff > at),
                Cutoff::Manual => time(Stage::Near).is_some(),
            }
    }

    /// Whether a quorum's change that names no time has been put off.
    fn is_put_off(&self, committee: Committee) -> bool {
        self.handovers.of_quorum(committee, Stage::Near).is_some_and(|change| {
            let all = self.handovers.0.values();
            all.filter(|it| it.change == change && it.is_put_off).count() >= committee.quorum()
        })
    }

    /// Whether a session on these terms could outlast those that are in the way. One with a manual cut-off need not
    /// wait hours for a timed one, and the end of its wait would free the timed nights too.
    fn comes_later(&self, committee: Committee, terms: &Terms) -> bool {
        self.sessions_awaited(committee).all(|it| match (it.closing.cutoff, terms.cutoff) {
            (Cutoff::At(awaited), Cutoff::At(own)) => awaited < own,
            (Cutoff::At(_), Cutoff::Manual) => it.closing.seals.len() >= committee.quorum(),
            _ => true,
        })
    }

    /// It lasts when those sessions end, or the next would open before the members are ready.
    pub(super) fn note_putting_off(&mut self, committee: Committee) {
        let Some(oldest) = self.sessions_awaited(committee).map(|it| it.id).next() else { return };
        for own in self.handovers.0.values_mut().filter(|own| own.change.at.is_none()) {
            own.is_put_off |= own.stage >= Stage::Near && oldest >= own.near_since;
        }
    }
}

/// How long one party lets sessions wait for a change that names no time.
#[derive(Default)]
pub(super) struct Patience {
    /// How many sessions have opened. It begins afresh with each.
    opened: usize,
    /// Runs while the wait has no end in sight.
    aimless: Timer,
    is_spent: bool,
}

impl Patience {
    pub fn is_spent(&mut self, cx: &mut Cx) -> bool {
        let (ledger, committee, now) = (cx.ledger, cx.committee, cx.clock.unix.as_secs());
        let approved = ledger.approvals.iter().filter(|(_, by)| by.len() >= committee.quorum());
        let later = approved.filter(|(terms, _)| {
            ledger.comes_later(committee, terms) && ledger.miscounted(terms).is_none()
        });
        let waiting = Vec::from_iter(later.map(|(terms, _)| terms.cutoff));
        let opened = ledger.names.opened().len();
        if self.opened != opened || waiting.is_empty() {
            *self = Self { opened, ..Self::default() };
        }
        if !self.is_spent && !waiting.is_empty() && ledger.is_put_off(committee) {
            cx.wake_at(cx.now() + cx.wait(Wait::Clocks));
            let is_near = |it: &Cutoff| matches!(it, Cutoff::At(at) if *at <= now + CLEARANCE_S);
            let is_ahead = |it: Cutoff| matches!(it, Cutoff::At(at) if at > now);
            let has_aim = ledger.sessions_awaited(committee).any(|it| is_ahead(it.closing.cutoff))
                && waiting.iter().copied().all(is_ahead);
            if has_aim {
                self.aimless = Timer::default();
            }
            self.is_spent = waiting.iter().any(is_near)
                || !has_aim && cx.after(&mut self.aimless, Duration::from_secs(PATIENCE_S));
        }
        self.is_spent
    }
}

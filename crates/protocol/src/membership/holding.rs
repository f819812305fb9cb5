//! Which sessions wait for the next epoch.
//!
//! An open session takes every book, so nights that overlap would otherwise put a change off for ever. One that
//! names a time holds back those after that. Any other does so once all that are in its way have opened since it
//! was ready. So an old night that never ends holds none back. A new one does so once: nodes then step back to
//! [`Stage::Founded`] until a session has opened, and from then on it is an old one.
//!
//! A night must not lose its books by such a wait. So members [postpone](Postponing) its cut-off meanwhile.

use super::{Change, PATIENCE_S, Stage};
use crate::{
    Cutoff, Ledger, Terms,
    context::{
        cx::{Cx, Timer},
        waits::Wait,
    },
    decisions::{Command, Subject, Value},
};
use std::{collections::BTreeMap, time::Duration};
use tidewater_base::{Committee, Revision};

/// The most time to file that a night is left after its wait, if its own cut-off does not leave it more.
pub(super) const FILING_S: u64 = 2 * 3600;
/// The least and the most by which a cut-off is postponed at once. Each step is a vote of every member's.
const STEP_S: [u64; 2] = [5, 60];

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

    /// The sessions that a quorum has approved, and that wait once a change that names no time is put off.
    fn later_sessions(&self, committee: Committee) -> impl Iterator<Item = &Terms> {
        let approved = self.approvals.iter().filter(move |(_, by)| by.len() >= committee.quorum());
        let approved = approved.map(|(terms, _)| terms);
        approved.filter(move |terms| {
            self.comes_later(committee, terms) && self.miscounted(terms).is_none()
        })
    }

    /// Marks the changes that name no time as put off, if only sessions that opened after they were near are in their
    /// way. The mark stays when those sessions end, or else the next would open before the members are ready.
    pub(super) fn note_putting_off(&mut self, committee: Committee) {
        let Some(oldest) = self.sessions_awaited(committee).map(|it| it.id).next() else { return };
        for own in self.handovers.0.values_mut().filter(|own| own.change.at.is_none()) {
            own.is_put_off |= own.stage >= Stage::Near && oldest >= own.near_since;
        }
    }
}

/// How long one party lets sessions wait for a change that names no time.
#[derive(Default)]
pub(super) struct ChangePatience {
    /// How many sessions have opened. It begins afresh with each.
    opened: usize,
    /// Runs while the wait has no end in sight.
    aimless: Timer,
    is_spent: bool,
}

impl ChangePatience {
    pub fn is_spent(&mut self, cx: &mut Cx) -> bool {
        let (ledger, committee, now) = (cx.ledger, cx.committee, cx.clock.unix.as_secs());
        let waiting = Vec::from_iter(ledger.later_sessions(committee).map(|terms| terms.cutoff));
        let opened = ledger.names.count_opened();
        if self.opened != opened || waiting.is_empty() {
            *self = Self { opened, ..Self::default() };
        }
        if !self.is_spent && !waiting.is_empty() && ledger.is_put_off(committee) {
            cx.wake_at(cx.now() + cx.wait(Wait::Clocks));
            let is_ahead = |it: Cutoff| matches!(it, Cutoff::At(at) if at > now);
            let has_aim = ledger.sessions_awaited(committee).any(|it| is_ahead(it.closing.cutoff))
                && !waiting.contains(&Cutoff::Manual);
            if has_aim {
                self.aimless = Timer::default();
            }
            self.is_spent =
                !has_aim && cx.after(&mut self.aimless, Duration::from_secs(PATIENCE_S));
        }
        self.is_spent
    }
}

/// Keeps the cut-offs of the nights that wait as far ahead as they were when the wait began, up to [`FILING_S`].
///
/// It casts the bank's vote to extend each, again and again. Those votes count when the night opens, under this
/// roster or the next. The time that a quorum has asked for then holds, which no liar can put past an honest member's.
#[derive(Default)]
pub(super) struct Postponing {
    /// The seconds that each is to be left. After a restart they follow from the bank's last vote.
    leads: BTreeMap<String, u64>,
}

impl Postponing {
    pub fn advance(&mut self, cx: &mut Cx) {
        let (ledger, now) = (cx.ledger, cx.clock.unix.as_secs());
        let before = std::mem::take(&mut self.leads);
        if !ledger.is_put_off(cx.committee) {
            return;
        }
        for terms in ledger.later_sessions(cx.committee) {
            let Cutoff::At(first) = ledger.first_cutoff(terms) else { continue };
            let subject = Subject::Extension(terms.name.clone());
            let asked = cx.decisions().latest(&subject);
            let asked = asked.filter(|vote| vote.in_force() == Some(terms.proposal));
            let cutoff = asked.map_or(first, |vote| first.max(vote.revision.get()));
            let left = cutoff.saturating_sub(now);
            let lead = before.get(&terms.name).copied().unwrap_or(left.min(FILING_S));
            self.leads.insert(terms.name.clone(), lead);
            let step = (lead / 8).clamp(STEP_S[0], STEP_S[1]);
            cx.wake_at(cx.now() + Duration::from_secs(step).min(cx.wait(Wait::Clocks)));
            // A vote cannot be taken back, so a clock that peers disagree with casts none.
            if left < lead
                && !cx.links.is_clock_doubted
                && let Ok(until) = Revision::new(now + lead + step)
            {
                // It is refused if this bank has not approved those terms, and the others' votes are then enough.
                drop(cx.decide(Command::Start(subject, until, Value::Digest(terms.proposal))));
            }
        }
    }
}

//! Which of an order's nights need the bank's word.

use super::{
    calendar::PlannedNight,
    late::is_wanted,
    order::{LATEST_JOIN_S, StandingOrder},
    view::OrderView,
};
use crate::{
    Phase, Status, TOLERATED_SKEW_MS,
    context::cx::Cx,
    decisions::{Decision, Subject},
};
use std::ops::Range;

/// An order's next night, but for those that have their results, or that this bank or a quorum has cancelled.
pub(super) fn upcoming(view: &OrderView, order: &StandingOrder) -> PlannedNight {
    order.calendar.first(view.now_s, |name| !view.is_passed_over(name))
}

/// An order's sessions that may need this bank's word: the next one once it is due, and those whose
/// cut-offs have passed and that others still wait with, or that it owes.
pub(super) fn due_nights(cx: &Cx, view: &OrderView, order: &StandingOrder) -> Vec<PlannedNight> {
    let OrderView { status, now_s, .. } = *view;
    let unopened = status.approvals.iter();
    let open = status.sessions.iter().filter(|session| session.phase == Phase::Open);
    let mut waiting: Vec<_> =
        unopened.map(|other| &other.name).chain(open.map(|session| &session.name)).collect();
    let due = order.calendar.due_between(now_s.saturating_sub(LATEST_JOIN_S), now_s);
    let due = due.iter().map(|night| &night.name);
    if let Some(series) = view.followed(order).filter(|series| series.terms.publisher.is_some()) {
        let is_called = |name: &&String| status.series.decisions.callers(name, series.terms) > 0;
        waiting.extend(due.clone().filter(is_called));
    }
    let t = cx.committee.t();
    waiting.extend(due.clone().filter(|name| is_wanted(&status.series.decisions, name, t)));
    // Those that it owes take turns behind the next, which would take their disk. Each try compiles the job.
    let next = upcoming(view, order);
    if now_s < next.approval_unix_s || view.has_run(&next.name) {
        let owed = due.filter(|name| is_owed(status, order, name) && !view.has_run(name));
        waiting.extend(owed.take(1));
    }
    // After a switch, nobody may have offered the terms of its own approval yet.
    let own = Vec::from_iter(status.decisions.approvals().map(|(name, _)| name.to_owned()));
    waiting.extend(&own);
    waiting.sort();
    waiting.dedup();
    // A publisher's night that was open may have to be built again after a switch, however late it is.
    let has_publisher = view.followed(order).is_some_and(|series| series.terms.publisher.is_some());
    let has_quorum = |name: &String| {
        status.names.has_opened(name)
            || has_publisher
                && own.contains(name)
                && status.series.decisions.approvers(name) >= cx.committee.quorum()
    };
    let is_awaited = |night: &PlannedNight| {
        let late_s = now_s.checked_sub(night.cutoff_unix_s);
        late_s.is_some_and(|late_s| late_s <= LATEST_JOIN_S || has_quorum(&night.name))
    };
    let grace_s = match waiting.contains(&&next.name) {
        true if status.names.has_opened(&next.name) => u64::MAX,
        true => LATEST_JOIN_S,
        false => TOLERATED_SKEW_MS / 1000,
    };
    let span = next.approval_unix_s..next.cutoff_unix_s.saturating_add(grace_s);
    let next = is_within(span, now_s, &cx.links.clock_skews_ms, cx.committee.t()).then_some(next);
    let past = waiting.into_iter().filter_map(|name| order.calendar.named(name));
    let past = past.filter(is_awaited);
    let is_settled = |name: &str| {
        let is_joined = status.has_approved(name) && status.opened_on(name).is_some();
        is_joined
            || status.has_cancelled(name)
            || view.results.has(name)
            || status.ran_earlier(name)
    };
    past.chain(next).filter(|night| !is_settled(&night.name)).collect()
}

/// Whether this order has tried to approve a night, and its node has refused that, or has dropped the approval.
pub(super) fn is_owed(status: &Status, order: &StandingOrder, name: &str) -> bool {
    let said = |subject| status.decisions.latest(&subject);
    // A node that has just been updated may have said so by the order's digest.
    let is_of_order = |under| under == order.digest() || under == order.as_set();
    let is_own = |due: Decision| !due.ended && due.in_force().is_none_or(is_of_order);
    said(Subject::Due(name.into())).is_some_and(is_own)
        && said(Subject::Approval(name.into()))
            .is_none_or(|approval| !approval.ended && approval.in_force().is_none())
}

/// Whether the time is within a span. A clock that is wrong from the start would fix another day's terms. So it is
/// not while most of the linked peers, and more than t, say that it is not, nor until t of them agree.
fn is_within(span: Range<u64>, now_s: u64, skews_ms: &[i64], t: usize) -> bool {
    let doubts = |skew_ms: &&i64| !span.contains(&now_s.saturating_add_signed(**skew_ms / 1000));
    let doubters = skews_ms.iter().filter(doubts).count();
    span.contains(&now_s) && doubters <= t.max(skews_ms.len() / 2) && skews_ms.len() - doubters >= t
}

#[cfg(test)]
mod tests {
    use super::is_within;

    #[test]
    fn a_node_that_is_cut_off_does_not_trust_its_own_clock() {
        let is_due = |skews_ms: &[i64]| is_within(100_000..140_000, 100_001, skews_ms, 1);
        for wrong in [-86_400_000, 86_400_000] {
            assert!(!is_due(&[]) && !is_due(&[wrong]) && !is_due(&[wrong, wrong, 0]));
            assert!(is_due(&[0]) && is_due(&[wrong, 0]));
        }
    }
}

//! The peers' clocks, which keep a wrong one from leaving its mark on an order or an approval.

use crate::hub::{NodeView, unix_ms};
use std::ops::Range;

/// Clocks that differ by no more than this agree.
pub(super) const TOLERATED_SKEW_MS: u64 = 60_000;

/// How far each linked peer's clock is ahead of this one, and t.
fn skews_ms(view: &NodeView) -> Option<(Vec<i64>, usize)> {
    let service = view.service.as_ref()?;
    let skews = service.network.peers().iter().filter_map(|peer| peer.clock_skew_ms).collect();
    Some((skews, service.identity.committee().t()))
}

/// A clock that is wrong from the start would fix another day's terms. So the time is not within a span
/// while most of the linked peers, and more than t, say that it is not, nor until t of them agree.
pub(super) fn is_within(view: &NodeView, span: Range<u64>, now_s: u64) -> bool {
    span.contains(&now_s) && skews_ms(view).is_some_and(|(skews, t)| agree(span, now_s, &skews, t))
}

fn agree(span: Range<u64>, now_s: u64, skews_ms: &[i64], t: usize) -> bool {
    let doubts = |skew_ms: &&i64| !span.contains(&now_s.saturating_add_signed(**skew_ms / 1000));
    let doubters = skews_ms.iter().filter(doubts).count();
    doubters <= t.max(skews_ms.len() / 2) && skews_ms.len() - doubters >= t
}

/// This node's time, unless fewer than t peers agree with it and t+1 agree on another.
pub(super) fn common_unix_ms(view: &NodeView) -> u64 {
    agreed_unix_ms(view).unwrap_or_else(unix_ms)
}

/// A time on which t+1 clocks agree, and so a right one. It is this node's if it can be.
pub(crate) fn agreed_unix_ms(view: &NodeView) -> Option<u64> {
    let (mut skews, t) = skews_ms(view)?;
    skews.insert(0, 0);
    let alike =
        |one: &i64| skews.iter().filter(|it| it.abs_diff(*one) <= TOLERATED_SKEW_MS).count();
    Some(unix_ms().saturating_add_signed(skews.iter().copied().find(|it| alike(it) > t)?))
}

#[cfg(test)]
mod tests {
    use super::agree;

    #[test]
    fn a_node_that_is_cut_off_does_not_trust_its_own_clock() {
        let is_due = |skews_ms: &[i64]| agree(100_000..140_000, 100_001, skews_ms, 1);
        for wrong in [-86_400_000, 86_400_000] {
            assert!(!is_due(&[]) && !is_due(&[wrong]) && !is_due(&[wrong, wrong, 0]));
            assert!(is_due(&[0]) && is_due(&[wrong, 0]));
        }
    }
}

//! The peers' clocks, which keep a wrong one from leaving its mark on an order.

use crate::hub::{NodeView, unix_ms};
use tidewater_protocol::TOLERATED_SKEW_MS;

/// How far each linked peer's clock is ahead of this one, and t.
fn skews_ms(view: &NodeView) -> Option<(Vec<i64>, usize)> {
    let service = view.service.as_ref()?;
    Some((service.clock_skews_ms(), service.identity.committee().t()))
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

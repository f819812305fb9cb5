//! The peers' clocks, which keep a wrong one from leaving its mark on an order.

use crate::hub::{NodeView, unix_ms};
use tidewater_protocol::TOLERATED_SKEW_MS;

/// This node's time, unless fewer than t peers agree with it and t+1 agree on another.
pub(super) fn common_unix_ms(view: &NodeView) -> u64 {
    agreed_unix_ms(view).unwrap_or_else(unix_ms)
}

/// A time on which t+1 clocks agree, and so a right one. It is this node's if it can be.
pub(crate) fn agreed_unix_ms(view: &NodeView) -> Option<u64> {
    let service = view.service.as_ref()?;
    let theirs =
        service.network.peers().into_iter().filter_map(|peer| peer.unix_ms()?.try_into().ok());
    let times = Vec::from_iter([unix_ms()].into_iter().chain(theirs));
    let alike =
        |one: &u64| times.iter().filter(|it| it.abs_diff(*one) <= TOLERATED_SKEW_MS).count();
    times.iter().copied().find(|it| alike(it) > service.identity.committee().t())
}

//! Rival designs, chosen with `TIDEWATER_NET_RIVAL`, for comparison only.
//!
//! `plain`: no parity. `twice`: less parity, so a lone packet goes twice. `fixed`: no parity and no
//! back-off. `bbr` and `cubic`: no parity, and quinn's controller, pacer and acknowledgements.

use quinn_proto::congestion::{BbrConfig, Controller, ControllerFactory, CubicConfig};
use std::{
    sync::{Arc, LazyLock},
    time::Instant,
};

static RIVAL: LazyLock<String> =
    LazyLock::new(|| std::env::var("TIDEWATER_NET_RIVAL").unwrap_or_default());

pub(crate) fn is(names: &[&str]) -> bool {
    names.contains(&RIVAL.as_str())
}

pub(crate) fn controller(now: Instant, mtu: u16) -> Option<Box<dyn Controller>> {
    match RIVAL.as_str() {
        "bbr" => Some(Arc::new(BbrConfig::default()).build(now, mtu)),
        "cubic" => Some(Arc::new(CubicConfig::default()).build(now, mtu)),
        _ => None,
    }
}

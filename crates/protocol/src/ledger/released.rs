//! The lasting state as release 5 encodes it. A quorum has signed those bytes, so no upgrade can rewrite them.
//!
//! The types here and in each part's `released.rs` never change. Their conversions follow today's types. Those
//! are rules: every member must come to the same state.

use crate::{
    Usage, UsedNames, decisions::released::Decisions, kept::released::Kept,
    series::released::Series,
};
use serde::Deserialize;
use std::collections::BTreeMap;
use tidewater_base::Digest;

/// The version of that encoding.
pub(super) const FORMAT: u32 = 1;

#[derive(Deserialize)]
pub(super) struct Lasting {
    pub names: EarlierNames,
    pub decisions: Decisions,
    pub seats_roots: BTreeMap<String, Digest>,
    pub annexes: Vec<Place>,
    pub kept: Kept,
    pub series: BTreeMap<String, Series>,
}

#[derive(Deserialize)]
pub(super) struct EarlierNames {
    pub plain: BTreeMap<String, Usage>,
    pub hashed: UsedNames,
}

#[derive(Deserialize)]
pub(super) struct Place {
    pub roster: Digest,
    pub sequence: u64,
}

#[cfg(test)]
tidewater_golden::pin!(frozen::<Lasting>("lasting-state-5"));

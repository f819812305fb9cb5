//! The lasting state as release 7 encodes it. A quorum has signed those bytes, so no upgrade can rewrite them.
//!
//! The types here and in each part's `released.rs` never change. Their conversions follow today's types, and
//! are rules: every member must come to the same state. A conversion runs after the ledger has chosen the
//! switch, when there is no way back, so it cannot fail. The probe must refuse beforehand whatever it could not
//! carry over.

use crate::{
    Usage, UsedNames,
    decisions::released::Decisions,
    kept::released::Kept,
    series::released::{Deposits, Series},
};
use serde::Deserialize;
use std::collections::BTreeMap;
use tidewater_base::Digest;
use tidewater_log::coin::Dealt;

/// The version of that encoding.
pub(super) const FORMAT: u32 = 3;

#[derive(Deserialize)]
pub(super) struct Lasting {
    pub coin: Option<Dealt>,
    pub names: EarlierNames,
    pub decisions: Decisions,
    pub seats_roots: BTreeMap<String, Digest>,
    pub annexes: Vec<Place>,
    pub kept: Kept,
    pub series: BTreeMap<String, Series>,
    pub extended: BTreeMap<String, (Digest, u64)>,
    pub deposits: Deposits,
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
tidewater_golden::pin!(frozen::<Lasting>("lasting-state-7"));

//! The lasting state as release 6 encodes it. A quorum has signed those bytes, so no upgrade can rewrite them.
//!
//! The types here and in each part's `released.rs` never change. Their conversions follow today's types, and
//! are rules: every member must come to the same state. A conversion runs after the ledger has chosen the
//! switch, when there is no way back, so it cannot fail. What it could not carry over is a [`Leftover`], which
//! the probe refuses beforehand.

use crate::{
    Usage, UsedNames, decisions::released::Decisions, kept::released::Kept,
    series::released::Series,
};
use serde::Deserialize;
use std::collections::BTreeMap;
use tidewater_base::{Digest, codec};
use tidewater_log::coin::Dealt;

/// The version of that encoding.
pub(super) const FORMAT: u32 = 2;
/// What release 6 noted in place of a proposal, for an extended night that it built again after its own switch.
pub(super) const ANY_TERMS: Digest = Digest([0; 32]);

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

/// A part of the switch to release 6 that a consortium has yet to finish. Only that release can finish it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Leftover {
    /// The state is release 5's.
    #[error(
        "this consortium runs release 5, and must switch to release 6 first. Run `tidewater upgrade stage 6`, \
         and stage this release after that switch"
    )]
    Switch,
    /// The series of this prefix waits for a quorum to measure or review the publication that crossed.
    #[error(
        "the nights of the series {0} have waited for its tables since the switch to release 6. Have t+1 banks \
         run `tidewater schedule review {0} --revision N --out DIR`, or have its publisher publish tables that \
         need no review. Stage again once `tidewater status` shows that they are in force"
    )]
    HeldSeries(String),
    /// The night of this name was extended under release 5, and has yet to end.
    #[error(
        "the night {0} was extended before the switch to release 6, and has not ended. Stage again once it has \
         a result, or once a quorum has run `tidewater cancel {0}`"
    )]
    ExtendedNight(String),
}

impl Leftover {
    /// The first one in an encoded state, if it has any.
    pub fn find(encoded: &[u8]) -> Option<Self> {
        let old: Lasting = match codec::decode_prefix::<u32>(encoded)? {
            (..FORMAT, _) => return Some(Self::Switch),
            (FORMAT, rest) => codec::decode(rest)?,
            _ => return None,
        };
        let held = old.series.into_iter().find(|(_, series)| series.is_held());
        let extended = old.extended.into_iter().find(|(_, (terms, _))| *terms == ANY_TERMS);
        let held = held.map(|(prefix, _)| Self::HeldSeries(prefix));
        held.or(extended.map(|(night, _)| Self::ExtendedNight(night)))
    }
}

#[cfg(test)]
tidewater_golden::pin!(frozen::<Lasting>("lasting-state-6"));

//! Kept nights in the lasting state of release 5. These types never change, and their conversions may.

use super::state as today;
use crate::Cutoff;
use serde::Deserialize;
use tidewater_algebra::ring::Extent;
use tidewater_base::Digest;

#[derive(Deserialize)]
pub(crate) struct Kept {
    nights: Vec<KeptNight>,
    members: Digest,
    gone: Vec<String>,
}

#[derive(Deserialize)]
struct KeptNight {
    name: String,
    proposal: Digest,
    roster: Digest,
    cutoff: Cutoff,
    keeps: Keeps,
    reads: Vec<(String, Digest)>,
    epoch: u64,
    base: Option<BaseId>,
    counted: Vec<bool>,
    until: Option<u64>,
    is_forgotten: bool,
}

#[derive(Deserialize)]
struct Keeps {
    seconds: u64,
    columns: Vec<Extent>,
    description: Digest,
}

#[derive(Deserialize)]
struct BaseId {
    epoch: u64,
    lot: u64,
}

impl From<Kept> for today::Kept {
    fn from(old: Kept) -> Self {
        let nights = old.nights.into_iter().map(Into::into).collect();
        Self { nights, members: old.members, gone: old.gone.into(), denied: Default::default() }
    }
}

impl From<KeptNight> for today::KeptNight {
    fn from(old: KeptNight) -> Self {
        let Keeps { seconds, columns, description } = old.keeps;
        let base = |BaseId { epoch, lot }| today::BaseId { epoch, lot: crate::LotId(lot) };
        Self {
            name: old.name,
            proposal: old.proposal,
            roster: old.roster,
            cutoff: old.cutoff,
            keeps: today::Keeps { seconds, columns, description },
            reads: old.reads.into(),
            epoch: old.epoch,
            base: old.base.map(base),
            former: None,
            counted: old.counted,
            until: old.until,
            is_forgotten: old.is_forgotten,
        }
    }
}

//! Kept nights in the lasting state of release 6. These types never change, and their conversions may.

use super::state as today;
use crate::{Cutoff, LotId, avss::released::Dealing};
use serde::Deserialize;
use std::collections::BTreeMap;
use tidewater_algebra::ring::Extent;
use tidewater_base::{Digest, Party, PartySet};

#[derive(Deserialize)]
pub(crate) struct Kept {
    nights: Vec<KeptNight>,
    members: Digest,
    gone: Vec<String>,
    denied: Vec<String>,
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
    /// It is dropped, as this release may deal in another way. A member that has lost its shares since the switch
    /// was chosen gets them from a fold, as after any lost disk.
    #[expect(dead_code, reason = "it only gives the layout")]
    former: Option<DealtBase>,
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

#[derive(Deserialize)]
#[expect(dead_code, reason = "it only gives the layout")]
struct DealtBase {
    roster: Digest,
    keeper: u64,
    origin: Option<u64>,
    context: Digest,
    base: Base,
    dealt: Dealt,
    dealings: BTreeMap<u64, Dealing>,
    blobs: BTreeMap<u64, Blob>,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "it only gives the layout")]
struct Base {
    lot: u64,
    blob: u64,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "it only gives the layout")]
struct Dealt {
    randoms: Vec<Extent>,
    zeros: Vec<Extent>,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "it only gives the layout")]
struct Blob {
    root: Root,
    kind: BlobKind,
    holders: PartySet,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "it only gives the layout")]
struct Root {
    digest: Digest,
    len: u64,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "it only gives the layout")]
enum BlobKind {
    Delta(u64, Party),
    Product(u64, Party),
    Opened,
    Base,
}

impl From<Kept> for today::Kept {
    fn from(old: Kept) -> Self {
        let nights = old.nights.into_iter().map(Into::into).collect();
        Self { nights, members: old.members, gone: old.gone.into(), denied: old.denied.into() }
    }
}

impl From<KeptNight> for today::KeptNight {
    fn from(old: KeptNight) -> Self {
        let Keeps { seconds, columns, description } = old.keeps;
        let base = |BaseId { epoch, lot }| today::BaseId { epoch, lot: LotId(lot) };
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

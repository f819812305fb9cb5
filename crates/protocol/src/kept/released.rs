//! Kept nights in the lasting state of release 7. These types never change, and their conversions may.

use super::state as today;
use crate::{BlobId, Cutoff, DealingId, LotId, SessionId, avss::released::Dealing, ledger};
use serde::Deserialize;
use std::{collections::BTreeMap, sync::Arc};
use tidewater_algebra::ring::Extent;
use tidewater_base::{Digest, Party, PartySet};
use tidewater_sharing::{blob, reduction};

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
struct Base {
    lot: u64,
    blob: u64,
}

#[derive(Deserialize)]
struct Dealt {
    randoms: Vec<Extent>,
    zeros: Vec<Extent>,
}

#[derive(Deserialize)]
struct Blob {
    root: Root,
    kind: BlobKind,
    holders: PartySet,
}

#[derive(Deserialize)]
struct Root {
    digest: Digest,
    len: u64,
}

#[derive(Deserialize)]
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
            former: old.former.map(|it| Arc::new(it.into())),
            counted: old.counted,
            until: old.until,
            is_forgotten: old.is_forgotten,
        }
    }
}

impl From<DealtBase> for today::DealtBase {
    fn from(old: DealtBase) -> Self {
        let dealings = old.dealings.into_iter().map(|(id, own)| (DealingId(id), own.into()));
        let blobs = old.blobs.into_iter().map(|(id, own)| (BlobId(id), own.into()));
        Self {
            roster: old.roster,
            keeper: SessionId(old.keeper),
            origin: old.origin.map(SessionId),
            context: old.context,
            base: ledger::Base { lot: LotId(old.base.lot), blob: BlobId(old.base.blob) },
            dealt: reduction::Dealt { randoms: old.dealt.randoms, zeros: old.dealt.zeros },
            dealings: dealings.collect(),
            blobs: blobs.collect(),
        }
    }
}

impl From<Blob> for ledger::Blob {
    fn from(Blob { root: Root { digest, len }, kind, holders }: Blob) -> Self {
        let kind = match kind {
            BlobKind::Delta(dealing, party) => ledger::BlobKind::Delta(DealingId(dealing), party),
            BlobKind::Product(lot, king) => ledger::BlobKind::Product(LotId(lot), king),
            BlobKind::Opened => ledger::BlobKind::Opened,
            BlobKind::Base => ledger::BlobKind::Base,
        };
        Self { root: blob::Root { digest, len }, kind, holders }
    }
}

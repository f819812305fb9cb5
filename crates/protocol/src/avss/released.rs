//! A dealing of a kept night in the lasting state of release 7. These types never change, and their conversions may.

use super::state as today;
use crate::{BlobId, DealingId, LotId};
use serde::Deserialize;
use std::collections::BTreeMap;
use tidewater_base::{Digest, Party, PartySet, Revision};

#[derive(Deserialize)]
pub(crate) struct Dealing {
    id: u64,
    dealer: Party,
    purpose: Purpose,
    seeded: PartySet,
    header: Digest,
    book: Option<(Revision, Digest)>,
    digest: Digest,
    acks: PartySet,
    proven: bool,
    dispersed: BTreeMap<Party, u64>,
    complete: bool,
    upheld: bool,
}

#[derive(Deserialize)]
enum Purpose {
    Input { version: u32 },
    Lot { lot: u64, nonce: [u8; 16] },
    Book(u64),
}

impl From<Dealing> for today::Dealing {
    fn from(old: Dealing) -> Self {
        let dispersed = old.dispersed.into_iter().map(|(party, blob)| (party, BlobId(blob)));
        Self {
            id: DealingId(old.id),
            dealer: old.dealer,
            purpose: old.purpose.into(),
            seeded: old.seeded,
            header: old.header,
            book: old.book,
            digest: old.digest,
            acks: old.acks,
            proven: old.proven,
            dispersed: dispersed.collect(),
            complete: old.complete,
            upheld: old.upheld,
        }
    }
}

impl From<Purpose> for today::Purpose {
    fn from(old: Purpose) -> Self {
        match old {
            Purpose::Input { version } => Self::Input { version },
            Purpose::Lot { lot, nonce } => Self::Lot { lot: LotId(lot), nonce },
            Purpose::Book(id) => Self::Book(DealingId(id)),
        }
    }
}

//! A dealing of a kept night in the lasting state of release 6. These types never change, and their conversions may.
//!
//! A member that was late still opens its shares from such a dealing, so its header, its Δ and its blobs must
//! stay readable too.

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
    #[expect(dead_code, reason = "it is 1 in every dealing of a kept night")]
    packing: usize,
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
            purpose: match old.purpose {
                Purpose::Input { version } => today::Purpose::Input { version },
                Purpose::Lot { lot, nonce } => today::Purpose::Lot { lot: LotId(lot), nonce },
                Purpose::Book(id) => today::Purpose::Book(DealingId(id)),
            },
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

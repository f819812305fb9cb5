//! A dealing of a kept night in the lasting state of release 6. These types never change.
//!
//! They are decoded and then dropped. This release does not read release 6's dealings, since the switch waits until
//! every member holds its shares of every kept night.
#![expect(dead_code, reason = "they only give the layout")]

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

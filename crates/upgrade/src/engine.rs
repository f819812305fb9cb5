//! What the engines of the second and third releases stored alike. The encoding is positional, so
//! every field stays, in its order, whether or not anything reads it.

use crate::shared::{Figures, State};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use tidewater_base::{Digest, Disk, PartySet, Raw, Roster, Table};
use tidewater_evidence::Cutoff;
use tidewater_protocol::{
    inheritance::{Estate, Unfinished},
    name_digest,
};

const ENTRIES: Table<Digest, Vec<Entry>> = Table::public("filing", 1);
const FIGURES: Table<Digest, Figures> = Table::secret("figures", 1);
const SHELVES: Table<((u64, String), u64), Raw> = Table::public("blobs", 1);

/// The bank's submissions, and those of its approved sessions that `archive` has no result of.
pub(crate) fn books(
    engine: &mut dyn Disk,
    archive: &mut dyn Disk,
    roster: &Roster,
    approvals: impl IntoIterator<Item = (String, Terms)>,
) -> Estate {
    let proposals = approvals.into_iter().map(|(name, terms)| (name, terms.proposal));
    let headers = headers(engine);
    let figures = |name: &str| {
        let name = name_digest(name);
        let is_last_word = ENTRIES.get(engine, &name)?.last()?.is_last_word(&headers);
        Some(FIGURES.get(engine, &name).filter(|_| is_last_word)?.values)
    };
    let mut estate = Estate {
        unfinished: Unfinished::among(archive, roster, proposals, figures),
        ..Estate::default()
    };
    for name in ENTRIES.keys(engine) {
        let entries = ENTRIES.get(engine, &name).unwrap_or_default();
        let own = entries.into_iter().map(|entry| (entry.number, entry.state.into()));
        estate.submissions.push((name, own.collect()));
    }
    estate
}

/// The digests of the headers on the disk, which are those of the dealings that the ledger still had.
fn headers(engine: &mut dyn Disk) -> BTreeSet<Digest> {
    let keys = SHELVES.keys(engine).into_iter().filter(|((_, shelf), _)| shelf == "header");
    let headers = keys.filter_map(|key| SHELVES.get_bytes(engine, &key));
    headers.map(|bytes| Digest::of_bytes("tidewater 1 dealing header", &bytes)).collect()
}

impl Entry {
    /// Whether the bank gave no book after this one, which is the newest on its disk. A restored disk
    /// still calls a draft accepted, although the ledger has dropped it for a correction.
    fn is_last_word(&self, headers: &BTreeSet<Digest>) -> bool {
        match self.state {
            State::Dealing | State::Late => true,
            State::Accepted(_) => self.dealt.is_some_and(|(_, header)| headers.contains(&header)),
            State::Replaced => false,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Terms {
    _name: String,
    proposal: Digest,
    _cutoff: Cutoff,
    _cold: bool,
    _sections: Vec<Vec<Extent>>,
    _demand: Vec<(Item, u64)>,
    _method: Digest,
}

pub(crate) type Extent = (Modulus, u64);
type Modulus = (Prime, u8);

#[derive(Serialize, Deserialize)]
pub(crate) enum Prime {
    Small(u16),
    Mersenne61,
}

#[derive(Serialize, Deserialize)]
enum Item {
    Products(Modulus, Vec<[u8; 2]>),
    Random(Modulus),
    Digit(Modulus),
    Bare(Modulus),
    Decimal(Modulus),
    Powers(Modulus, u8),
    Multiples(Modulus, u8),
    Matrices(Modulus, [u64; 3]),
    Blinded(Modulus, u8),
}

#[derive(Serialize, Deserialize)]
struct Entry {
    number: u32,
    _key: Option<String>,
    _proposal: Digest,
    _label_and_salt: Option<[Digest; 3]>,
    _version: u32,
    dealt: Option<(PartySet, Digest)>,
    _replaces: [Option<Digest>; 2],
    state: State,
}

/// A bank's approval of a next roster.
#[derive(Serialize, Deserialize)]
pub(crate) struct Approval {
    pub successor: Digest,
    _until: u64,
}

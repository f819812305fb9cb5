//! The tables of the second release's engine that hold something for a bank to keep. The encoding is
//! positional, so every field stays, in its order, whether or not anything reads it.

use crate::shared::{Accusation, Figures, State};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Digest, Disk, PartySet, Roster, Table};
use tidewater_evidence::{Cutoff, Succession};
use tidewater_protocol::{
    inheritance::{Estate, Unfinished},
    name_digest,
};

const ORDERS: Table<(), Orders> = Table::public("desk", 1);
const ENTRIES: Table<Digest, Vec<Entry>> = Table::public("filing", 1);
const FIGURES: Table<Digest, Figures> = Table::secret("figures", 1);
const ACCUSATIONS: Table<(), Vec<Accusation>> = Table::public("reputation", 1);
const PHASE: Table<(), Phase> = Table::public("membership", 1);

/// Reads the engine's disk of `roster`, whose results and proposals are in `archive`.
pub fn estate(engine: &mut dyn Disk, archive: &mut dyn Disk, roster: &Roster) -> Estate {
    let approvals = ORDERS.get(engine, &()).unwrap_or_default().approvals;
    let proposals = approvals.into_iter().map(|(name, terms)| (name, terms.proposal));
    let figures = |name: &str| Some(FIGURES.get(engine, &name_digest(name))?.values);
    let mut estate = Estate {
        unfinished: Unfinished::among(archive, roster, proposals, figures),
        ..Estate::default()
    };
    for name in ENTRIES.keys(engine) {
        let entries = ENTRIES.get(engine, &name).unwrap_or_default();
        let own = entries.into_iter().map(|entry| (entry.number, entry.state.into()));
        estate.submissions.push((name, own.collect()));
    }
    let accusations = ACCUSATIONS.get(engine, &()).unwrap_or_default();
    estate.accusations = accusations.into_iter().map(Into::into).collect();
    match PHASE.get(engine, &()) {
        None | Some(Phase::Content) => {}
        Some(Phase::Founding(own) | Phase::Voting(own)) => estate.approved = Some(own.successor),
        Some(Phase::Certified(succession)) => estate.succession = Some(succession),
    }
    estate
}

#[derive(Default, Serialize, Deserialize)]
struct Orders {
    approvals: BTreeMap<String, Terms>,
    _cutoffs: BTreeSet<String>,
    _cancels: BTreeSet<String>,
    _stances: BTreeMap<String, u32>,
}

#[derive(Serialize, Deserialize)]
struct Terms {
    _name: String,
    proposal: Digest,
    _cutoff: Cutoff,
    _cold: bool,
    _sections: Vec<Vec<(Modulus, u64)>>,
    _demand: Vec<(Item, u64)>,
    _method: Digest,
}

type Modulus = (Prime, u8);

#[derive(Serialize, Deserialize)]
enum Prime {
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
}

#[derive(Serialize, Deserialize)]
struct Entry {
    number: u32,
    _key: Option<String>,
    _proposal: Digest,
    _label_and_salt: Option<[Digest; 3]>,
    _version: u32,
    _dealt: Option<(PartySet, Digest)>,
    _replaces: [Option<Digest>; 2],
    state: State,
}

#[derive(Serialize, Deserialize)]
enum Phase {
    Content,
    Founding(Approval),
    Voting(Approval),
    Certified(Succession),
}

#[derive(Serialize, Deserialize)]
struct Approval {
    successor: Digest,
    _until: u64,
}

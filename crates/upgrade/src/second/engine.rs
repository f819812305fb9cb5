//! The tables of the second release's engine that hold something for a bank to keep. The encoding is
//! positional, so every field stays, in its order, whether or not anything reads it.

use crate::{
    engine::{Approval, Terms, books},
    shared::Accusation,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Disk, Roster, Table};
use tidewater_evidence::Succession;
use tidewater_protocol::inheritance::Estate;

const ORDERS: Table<(), Orders> = Table::public("desk", 1);
const ACCUSATIONS: Table<(), Vec<Accusation>> = Table::public("reputation", 1);
const PHASE: Table<(), Phase> = Table::public("membership", 1);

/// Reads the engine's disk of `roster`, whose results and proposals are in `archive`.
pub fn estate(engine: &mut dyn Disk, archive: &mut dyn Disk, roster: &Roster) -> Estate {
    let approvals = ORDERS.get(engine, &()).unwrap_or_default().approvals;
    let mut estate = books(engine, archive, roster, approvals);
    let accusations = ACCUSATIONS.get(engine, &()).unwrap_or_default();
    estate.accusations = accusations.into_iter().map(Into::into).collect();
    let phase = PHASE.get(engine, &());
    estate.has_voted = matches!(phase, Some(Phase::Voting(_)));
    match phase {
        None | Some(Phase::Content) => {}
        Some(Phase::Founding(own) | Phase::Voting(own)) => estate.approved = Some(own.successor),
        Some(Phase::Certified(succession)) => estate.succession = Some(succession.into()),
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
enum Phase {
    Content,
    Founding(Approval),
    Voting(Approval),
    Certified(Succession),
}

//! The third release, which wrote storage format 4. Its archive is copied as it is, and today's
//! compiler gives its programs the same plans, and so the same pads. Only its engine's disk needs a
//! reader. The encoding is positional, so every field stays, in its order, whether or not anything
//! reads it.

use crate::{
    engine::{Approval, Extent, Terms, books},
    shared::Accusation,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Digest, Disk, Party, PartySet, Roster, Table};
use tidewater_evidence::{Cutoff, Succession};
use tidewater_protocol::inheritance::{Estate, delivered};

const ORDERS: Table<(), Orders> = Table::public("desk", 1);
pub(crate) const REPUTATION: Table<(), Reputation> = Table::public("reputation", 1);
const MEMBERSHIP: Table<(), Membership> = Table::public("membership", 1);
pub(crate) const WITH_FILERS: Table<(), BTreeSet<String>> =
    Table::public("sessions-with-filers", 1);

/// Reads the engine's disk of `roster`, whose results and proposals are in `archive`.
pub fn estate(engine: &mut dyn Disk, archive: &mut dyn Disk, roster: &Roster) -> Estate {
    let Orders { approvals, abandons, .. } = ORDERS.get(engine, &()).unwrap_or_default();
    let approvals = approvals.into_iter().map(|(name, (terms, _))| (name, terms));
    let mut estate = books(engine, archive, roster, approvals);
    // A vote stands while its count is odd. A signer of an abandonment saves no outcome.
    let delivered = delivered(archive, roster);
    estate.has_uncertified_outcome =
        abandons.iter().any(|(name, count)| count % 2 == 1 && !delivered.contains(name));
    estate.with_filers = WITH_FILERS.get(engine, &()).unwrap_or_default();
    let accusations = REPUTATION.get(engine, &()).unwrap_or_default().accusations;
    estate.accusations = accusations.into_iter().map(Into::into).collect();
    let phase = MEMBERSHIP.get(engine, &()).map(|membership| membership.phase);
    estate.has_voted = matches!(phase, Some(Phase::Voting(_) | Phase::Withdrawing(_)));
    match phase {
        None | Some(Phase::Content | Phase::Withdrawing(_)) => {}
        Some(Phase::Founding(own) | Phase::Voting(own)) => estate.approved = Some(own.successor),
        Some(Phase::Certified(succession)) => estate.succession = Some(succession.into()),
    }
    estate
}

#[derive(Default, Serialize, Deserialize)]
struct Orders {
    approvals: BTreeMap<String, (Terms, Option<FilerTerms>)>,
    _cutoffs: BTreeMap<String, Cutoff>,
    _extensions: BTreeMap<String, u64>,
    _cancels: BTreeMap<String, u32>,
    abandons: BTreeMap<String, u32>,
    _recollection: [u64; 2],
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FilerTerms {
    _seats: u32,
    _sections: Vec<Vec<Extent>>,
    _totals: Vec<Extent>,
    _method: Digest,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Reputation {
    pub accusations: Vec<Accusation>,
    _missed_acks: BTreeMap<Party, u32>,
    _absences: BTreeMap<Party, u32>,
    _rationed: PartySet,
}

#[derive(Serialize, Deserialize)]
struct Membership {
    phase: Phase,
    _serials: u64,
    _overdue: Vec<(u64, Cutoff)>,
}

#[derive(Serialize, Deserialize)]
enum Phase {
    Content,
    Founding(Approval),
    Voting(Approval),
    Withdrawing(Digest),
    Certified(Succession),
}

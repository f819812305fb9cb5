//! The ledger as a whole, and its snapshots.

use super::{Counters, Session};
use crate::{
    Nights, SessionId, Terms,
    archive::Place,
    decisions::Decisions,
    kept::{Keeper, Kept},
    membership,
    series::{Deposits, state::Series},
    session::{Budget, NightPhase},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tidewater_base::{Committee, Digest, Party, PartySet, codec};

/// The version of the snapshot format.
const FORMAT: u32 = 2;

/// Everything that the parties agree on.
#[derive(Clone, Serialize, Deserialize)]
pub struct Ledger {
    /// How far each night has come.
    pub names: Nights,
    /// Each bank's last decision on each subject.
    pub decisions: Decisions,
    /// Every session that has or will have a signed root over its filers' seats, with the signers' roster.
    pub seats_roots: BTreeMap<String, Digest>,
    /// Every result whose annex is fixed or forgotten.
    pub annexes: BTreeSet<Place>,
    /// The nights that keep arrays.
    pub kept: Kept,
    /// The series, by their prefixes.
    pub series: BTreeMap<String, Arc<Series>>,
    /// Who has saved the standing orders' long tables.
    pub deposits: Deposits,

    // Those above are the lasting state. The rest ends with the epoch.
    /// Proposals that have not opened, oldest first, with their approvers.
    pub approvals: Vec<(Terms, PartySet)>,
    /// The sessions that a quorum has neither delivered nor cancelled.
    pub sessions: BTreeMap<SessionId, Session>,
    /// The bases of the kept nights, by name.
    pub keepers: BTreeMap<String, Keeper>,
    /// The disk that sessions may take of each member.
    pub budget: Budget,
    /// The number in each party's last [echo](crate::series::Vote::Echo).
    pub echoes: BTreeMap<Party, u64>,
    /// What outlives sessions.
    pub record: Counters,
    /// Each party's approval of a successor roster.
    pub handovers: membership::Approvals,
    /// The last upgrade that a quorum has approved, and how its test run has gone.
    pub test_run: Option<membership::TestRun>,
    /// The key of the next epoch's coin, as far as it has come.
    pub next_coin: membership::NextCoin,
    /// The successor that a quorum chose. No session opens after that.
    pub successor: Option<Digest>,
}

impl Ledger {
    /// The ledger of an empty log.
    pub fn new(committee: Committee) -> Self {
        Self {
            approvals: Vec::new(),
            decisions: Decisions::default(),
            series: BTreeMap::new(),
            names: Nights::default(),
            annexes: BTreeSet::new(),
            kept: Kept::default(),
            keepers: BTreeMap::new(),
            sessions: BTreeMap::new(),
            seats_roots: BTreeMap::new(),
            deposits: Deposits::new(committee),
            budget: Budget::default(),
            echoes: BTreeMap::new(),
            record: Counters { dealers: committee.n, ..Counters::default() },
            handovers: Default::default(),
            test_run: None,
            next_coin: Default::default(),
            successor: None,
        }
    }

    /// The bytes that [`Ledger::restore`] reads.
    pub fn snapshot(&self) -> Bytes {
        codec::encode(&(FORMAT, self)).into()
    }

    /// Reads a snapshot, unless it is in an unknown format.
    pub fn restore(bytes: &[u8]) -> Option<Self> {
        let (format, rest) = codec::decode_prefix::<u32>(bytes)?;
        (format == FORMAT).then(|| codec::decode(rest))?
    }

    /// The open session of this name.
    pub fn session_named(&self, name: &str) -> Option<&Session> {
        let NightPhase::Open(id) = self.names.phase(name)? else { return None };
        self.sessions.get(&id)
    }

    /// The open session that has this place in the order of delivery.
    pub(crate) fn session_at(&self, sequence: u64) -> Option<&Session> {
        crate::require(sequence < self.record.sealed)?;
        self.sessions.values().rev().find(|session| session.sequence() == Some(sequence))
    }
}

#[cfg(test)]
tidewater_golden::pin!(format::<Ledger>("engine-ledger"));

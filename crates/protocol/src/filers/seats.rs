//! The seats of a session that has ended, as members keep them and prove them to filers.

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Digest, Disk, HashTree, Mendable, PublicKey, Table};
use tidewater_evidence::{Attested, FoldedBook, Leaf, Outcome, Reported, SeatProof, SeatsRoot};

/// By the [`key_of`] each session's name. None is ever discarded.
pub(super) const SEATS: Table<Digest, Seats, Mendable> = Table::public("archive/seats", 1);
/// Every filer's key that this member has seen in a register or a leaf. Its listener answers no other.
pub const KNOWN_FILERS: Table<(), BTreeSet<PublicKey>, Mendable> =
    Table::public("archive/filers", 1);

pub(super) fn key_of(session: &str) -> Digest {
    Digest::of("tidewater 1 seats' name", session)
}

/// The report of these outputs, in the session whose leaves have this seed.
pub(super) fn report(seed: Digest, outcome: Outcome, names: &[String]) -> Reported {
    Reported::new(Digest::of("tidewater 1 report's salt", &seed), outcome, names)
}

/// All the leaves under one root.
#[derive(Clone, Serialize, Deserialize)]
pub struct Leaves {
    /// Each leaf's salt comes from this, which no filer learns.
    pub(super) seed: Digest,
    pub(super) seats: Vec<(PublicKey, Option<FoldedBook>)>,
}

impl Leaves {
    pub(super) fn keys(&self) -> impl Iterator<Item = PublicKey> {
        self.seats.iter().map(|(key, _)| *key)
    }

    fn leaf(&self, position: u32) -> Leaf {
        let (key, seat) = self.seats[position as usize];
        let salt = Digest::of("tidewater 1 seat's salt", &(self.seed, position));
        Leaf { position, salt, key, seat }
    }

    pub(super) fn tree(&self) -> HashTree {
        let leaves = (0..self.seats.len() as u32).map(|position| self.leaf(position).digest());
        HashTree::new(Leaf::NODE_DOMAIN, leaves.collect())
    }
}

/// A signed root, with its leaves.
#[derive(Serialize, Deserialize)]
pub(super) struct Seats {
    pub root: Attested<SeatsRoot>,
    pub leaves: Leaves,
}

/// Makes the proofs of one session's seats.
pub struct SeatProver {
    seats: Seats,
    tree: HashTree,
    positions: BTreeMap<PublicKey, u32>,
}

impl SeatProver {
    /// Reads a session's seats, unless they are missing or damaged. What it returns builds the tree,
    /// which takes longer and needs no disk.
    pub fn read(disk: &mut dyn Disk, session: &str) -> Option<impl FnOnce() -> Self + use<>> {
        let seats = SEATS.salvage(disk, &key_of(session))?;
        Some(move || {
            let positions = seats.leaves.keys().zip(0..).collect();
            Self { tree: seats.leaves.tree(), positions, seats }
        })
    }

    /// What a quorum has signed.
    pub fn root(&self) -> &SeatsRoot {
        &self.seats.root.statement
    }

    /// The report that the root names, from the session's outcome and the names of its outputs for filers.
    pub fn report(&self, outcome: Outcome, names: &[String]) -> Reported {
        report(self.seats.leaves.seed, outcome, names)
    }

    /// The proof for the filer with this key. It has a leaf if the tree has that key.
    pub fn prove(&self, key: PublicKey) -> SeatProof {
        let leaf = self.positions.get(&key).map(|position| self.seats.leaves.leaf(*position));
        let path = leaf.into_iter().flat_map(|leaf| self.tree.path(leaf.position as usize));
        SeatProof { root: self.seats.root.clone(), leaf, path: path.collect() }
    }
}

#[cfg(test)]
tidewater_golden::pin!(table(SEATS), table(KNOWN_FILERS));

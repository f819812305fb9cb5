//! A blob as the ledger has it: its root, and who holds its fragments.

use crate::{DealingId, LotId};
use serde::{Deserialize, Serialize};
use tidewater_base::{Committee, Party, PartySet};
use tidewater_sharing::blob::Root;

/// Public bulk data, of which parties keep one erasure-code fragment each.
#[derive(Clone, Serialize, Deserialize)]
pub struct Blob {
    /// Its name.
    pub root: Root,
    /// What it holds.
    pub kind: BlobKind,
    /// Who has saved its fragment.
    pub holders: PartySet,
}

/// What a blob holds.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum BlobKind {
    /// This party's Δ of this dealing.
    Delta(DealingId, Party),
    /// What this king reduced in this lot.
    Product(LotId, Party),
    /// The values opened between two checkpoints.
    Opened,
    /// The filers' total, under its masks.
    Base,
}

impl Blob {
    /// Whether t+1 honest parties hold fragments, so that anyone can rebuild it.
    pub fn is_available(&self, committee: Committee) -> bool {
        self.holders.len() >= committee.quorum()
    }
}

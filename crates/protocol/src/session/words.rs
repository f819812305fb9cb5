//! Each bank's last word on a name: that it approves a proposal, or withdraws its approval.
//!
//! A bank numbers its words, and the highest counts. The ledger keeps that one, so a node whose disk
//! is older learns that its own word no longer stands, and does not say it again.

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::Digest;
use tidewater_evidence::LoggedTiming;

/// An approval or a withdrawal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Word {
    /// From 1, and higher than that of all the bank's earlier words, on any name.
    pub serial: u64,
    /// The digest of the proposal that it approves, or none for a withdrawal.
    pub proposal: Option<Digest>,
}

/// The votes that an approval leaves standing. They count only once they are cast in the open session.
/// Until then the ledger keeps them for the bank, which may lose its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Votes {
    /// Whether it votes to cancel.
    pub cancels: bool,
    /// Those on the cut-off.
    pub timing: Option<LoggedTiming>,
}

/// What one bank has said.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Words {
    /// By name.
    pub last: BTreeMap<String, Word>,
    /// A word below this that is not in `last` has been dropped for room, or overtaken by one that was.
    pub floor: u64,
    /// The sessions that it voted to cancel and that a handover then dropped, this roster's or an earlier
    /// one's, until its next word on each.
    pub opposed: BTreeSet<String>,
    /// Its votes on the cut-offs of the sessions that a handover dropped, until its next word on each.
    pub timings: BTreeMap<String, LoggedTiming>,
}

impl Words {
    /// Whether the bank has withdrawn from a session that is not open, or votes to cancel it.
    pub(crate) fn cancels(&self, name: &str) -> bool {
        self.opposed.contains(name) || self.last.get(name).is_some_and(|it| it.proposal.is_none())
    }

    /// Whether a word on this name stands, or would if it were ordered.
    pub(crate) fn admits(&self, name: &str, word: Word) -> bool {
        match self.last.get(name) {
            Some(last) => word.serial > last.serial || word == *last,
            None => word.serial >= self.floor,
        }
    }
}

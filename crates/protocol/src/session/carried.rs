//! A bank's words on one name, as they pass from one roster to the next.

use crate::{Cutoff, Proposal};
use serde::{Deserialize, Serialize};
use tidewater_base::Digest;

/// All that a bank has said about one name.
#[derive(Clone, Serialize, Deserialize)]
pub struct Carried {
    pub(super) name: String,
    pub(super) approval: Option<Proposal>,
    pub(super) timing: Option<Timing>,
    pub(super) cancels: bool,
}

/// The bank's words on a session's cut-off. They count for no other terms of that name.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Timing {
    pub proposal: Digest,
    /// The cut-off for which it has given its word.
    pub cutoff: Option<Cutoff>,
    /// The later cut-off that it has asked for.
    pub extension: Option<u64>,
    /// Until the time that a handover took from it has been given back.
    pub held: Option<Held>,
}

/// How a handover kept a session from opening.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Held {
    /// In seconds since the Unix epoch.
    pub since: u64,
    /// Whether its cut-off came meanwhile or found it without a quorum of books, or a book of the
    /// bank's waited for it.
    pub was_due: bool,
}

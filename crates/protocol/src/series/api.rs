//! What a node and its engine tell each other of series.

use super::{deposits::Deposits, documents::Document, rules::Vote, state::Series};
use crate::decisions::Decisions;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tidewater_base::{Digest, Party};

/// What a node asks of its engine. It asks again until the status shows the effect.
#[derive(Clone)]
pub enum Command {
    /// Keep this document for a while, or for as long as the ledger names it.
    Keep(Document),
    /// The same for one that must be fetched.
    Seek(Digest),
    /// Cast a vote on the series of this prefix.
    Cast(String, Vote),
}

/// The series, and how far this party is with them.
#[derive(Clone, Debug, Default)]
pub struct SeriesStatus {
    /// By their prefixes.
    pub all: BTreeMap<String, Arc<Series>>,
    /// Every bank's decisions, among which are the orders.
    pub decisions: Decisions,
    /// The orders' long tables.
    pub deposits: Deposits,
    /// The number in each party's last [echo](Vote::Echo).
    pub echoes: BTreeMap<Party, u64>,
    /// The documents that it is fetching.
    pub missing: BTreeSet<Digest>,
    /// By prefix, why the candidate cannot come into force.
    pub objections: BTreeMap<String, String>,
}

//! A standing order, as far as it says what to approve.

use super::calendar::{Calendar, PlannedNight};
use crate::{
    Cutoff, Proposal,
    decisions::Subject,
    series::{Document, Order, Publishing, StandingTerms, split},
};
use std::sync::Arc;
use tidewater_base::Digest;
use tidewater_program::Job;

/// How long after its cut-off a bank that was away still joins by itself a night that has not opened.
pub const LATEST_JOIN_S: u64 = 7 * 86_400;
/// How far back a night can be missing.
pub const LOOK_BACK_S: u64 = 31 * 86_400;

/// One of a bank's orders. The node stores it, with all that only its API needs.
#[derive(Clone)]
pub struct StandingOrder {
    /// What the ledger is told of it.
    pub named: Order,
    /// When its sessions are.
    pub calendar: Calendar,
    /// When the bank set it.
    pub set_unix_ms: u64,
    /// Since when the prefix has had these cut-offs.
    pub since_unix_ms: u64,
    /// What its sessions compute. With a publisher it may have no tables.
    pub job: Arc<Job>,
    /// Whether they make stock only a window ahead.
    pub cold: bool,
    /// Its publisher, and what that may change.
    pub publishing: Option<Publishing>,
    /// Whether its tables are the bank's review, or its publication.
    pub gives_tables: bool,
    /// What stands for them in an order that an upgrade found.
    pub last_night: Option<Arc<Job>>,
    /// The standing terms that it also keeps to, while those are in force.
    pub previous: Option<Digest>,
}

impl StandingOrder {
    /// What the ledger knows it by.
    pub fn digest(&self) -> Digest {
        self.named.document
    }

    /// What stands for it in the bank's word that it owes a night. A change of its holidays leaves this alone.
    pub(super) fn as_set(&self) -> Digest {
        Digest::of("tidewater 1 order as set", &(self.named.terms.digest, self.set_unix_ms))
    }

    /// What its sessions' names start with.
    pub fn prefix(&self) -> &str {
        &self.calendar.prefix
    }

    /// The subject of the decision that puts it in force.
    pub fn subject(&self) -> Subject {
        Subject::Order(self.prefix().into())
    }

    /// The standing terms that it names.
    pub fn terms(&self) -> StandingTerms {
        let publishing = self.publishing.clone();
        let job = if publishing.is_some() { split(&self.job).0.into() } else { self.job.clone() };
        StandingTerms { prefix: self.prefix().into(), job, cold: self.cold, publishing }
    }

    /// The tables that it reviews or publishes.
    pub fn tables(&self) -> Option<Document> {
        let job = self.last_night.as_ref().unwrap_or(&self.job);
        self.gives_tables.then(|| Document::of(&split(job).1))
    }

    /// One of its nights, on its own job.
    pub(super) fn proposal(&self, night: &PlannedNight) -> Proposal {
        Proposal {
            name: night.name.clone(),
            job: self.job.clone(),
            cutoff: Cutoff::At(night.cutoff_unix_s),
            cold: self.cold,
        }
    }
}

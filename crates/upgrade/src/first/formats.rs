//! The values as the first release encoded them. The encoding is positional, so every field stays,
//! in its order, whether or not anything reads it.

#![allow(missing_docs, reason = "each field means what it does in today's type of the same name")]

use crate::shared::{Accusation, State};
use serde::Deserialize;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tidewater_base::{Digest, PartySet};
use tidewater_evidence::{Acceptance, Attested, Certificate, Cutoff, Job, Outcome, Proposal};

#[derive(Deserialize)]
pub struct Standing {
    pub prefix: String,
    pub cutoff_utc: String,
    pub days: Vec<String>,
    pub lead_minutes: Option<u32>,
    _time_s: u64,
    pub job: Arc<Job>,
    pub cold: bool,
    pub skipped: Option<String>,
}

#[derive(Deserialize)]
pub(crate) struct Summary {
    pub name: String,
    _index: u64,
    pub roster: Digest,
    pub delivered_unix_ms: u64,
}

/// A result of an earlier roster.
#[derive(Deserialize)]
pub(crate) struct Record {
    pub proposal: Proposal,
    pub certificate: Certificate,
    pub certified: Outcome,
    pub outcome: Outcome,
    pub submissions: Vec<(u32, SubmissionState, Option<Attested<Acceptance>>)>,
}

#[derive(Clone, Copy, Deserialize)]
pub(crate) enum SubmissionState {
    Dealing,
    Accepted,
    Replaced,
    Late,
}

#[derive(Default, Deserialize)]
pub(crate) struct Orders {
    pub approvals: BTreeMap<String, Terms>,
    _cutoffs: BTreeSet<String>,
    _cancels: BTreeSet<String>,
    pub handover: Option<Digest>,
}

#[derive(Deserialize)]
pub(crate) struct Terms {
    _name: String,
    pub proposal: Digest,
    _cutoff: Cutoff,
    _cold: bool,
    _field: u32,
    _sections: Vec<usize>,
    _demand: [u64; 4],
    _pattern: Vec<[u8; 2]>,
    _method: Digest,
}

#[derive(Deserialize)]
pub(crate) struct Entry {
    pub number: u32,
    _key: Option<String>,
    _proposal: Digest,
    _version: u32,
    _dealt: Option<(PartySet, Digest)>,
    _replaces: [Option<Digest>; 2],
    pub state: State,
}

#[derive(Default, Deserialize)]
pub(crate) struct Reputation {
    pub accusations: Vec<Accusation>,
    _debtors: PartySet,
}

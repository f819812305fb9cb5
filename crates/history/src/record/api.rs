//! A node's answers. They have only the fields that are needed, so they fit the next release too.

use crate::event::{Acceptance, Signed, Transfer};
use anyhow::Result;
use serde::Deserialize;
use serde_json::Value;
use std::collections::BTreeMap;
use tidewater_lab::driver::code;
use tidewater_node::api::{FilerCounts, Phase, Readiness, Stall, UpgradeStatus};

pub(super) type Submission = tidewater_lab::driver::Submission<Signed<Acceptance>>;

/// The code of a refusal that is to be recorded. Any other error stays one.
pub(super) fn refusal(error: anyhow::Error) -> Result<String> {
    match code(&error) {
        "" | "unavailable" => Err(error),
        code => Ok(code.to_owned()),
    }
}

/// The same for an answer, which has none if it is a success.
pub(super) fn refusal_of<T>(answer: Result<T>) -> Result<Option<String>> {
    answer.err().map(refusal).transpose()
}

#[derive(Deserialize)]
pub(super) struct Status {
    pub roster: String,
    pub readiness: Readiness,
    pub stall: Option<Stall>,
    pub sessions: Vec<Session>,
    #[serde(default)]
    pub proposals: Vec<Proposed>,
    pub liars: Vec<Liar>,
    pub peers: Vec<Peer>,
    #[serde(default)]
    pub upgrade: UpgradeStatus,
    #[serde(default)]
    handover: Value,
}

impl Status {
    pub fn has_left(&self) -> bool {
        self.handover["stage"] == "left"
    }
}

#[derive(Deserialize)]
pub(super) struct Peer {
    pub up: bool,
    pub path: Option<String>,
}

#[derive(Deserialize)]
pub(super) struct Liar {
    pub bank: String,
    pub offence: String,
    pub evidence: String,
}

#[derive(Deserialize)]
pub(super) struct Proposed {
    pub name: String,
    pub cutoff_unix_s: Option<u64>,
}

#[derive(Deserialize)]
pub(super) struct Session {
    pub name: String,
    pub cutoff_unix_s: Option<u64>,
    pub phase: Phase,
    pub filed: Vec<String>,
    stock: BTreeMap<String, u64>,
    demand: BTreeMap<String, u64>,
    pub stall: Option<Stall>,
    #[serde(default)]
    pub parked: bool,
    #[serde(default)]
    pub late: bool,
    #[serde(default)]
    pub cancelling: Vec<String>,
    pub extended_from_unix_s: Option<u64>,
    pub filers: Option<FilerCounts>,
}

impl Session {
    pub fn is_stocked(&self) -> bool {
        self.demand.iter().all(|(kind, needed)| self.stock.get(kind).unwrap_or(&0) >= needed)
    }
}

#[derive(Deserialize)]
pub(super) struct OwnBook {
    pub counts: bool,
    pub counted: Option<Submission>,
}

#[derive(Deserialize)]
pub(super) struct Summary {
    pub name: String,
    pub index: usize,
    #[serde(default)]
    pub abandoned: bool,
}

#[derive(Deserialize)]
pub(super) struct Overview {
    pub summary: Summary,
    pub tables: Vec<String>,
}

#[derive(Deserialize)]
pub(super) struct Evidence {
    pub outcome: Outcome,
}

#[derive(Deserialize)]
pub(super) struct Outcome {
    pub outputs: Vec<Output>,
}

#[derive(Deserialize)]
pub(super) struct Output {
    pub name: String,
    pub private: bool,
    pub values: Vec<Option<Value>>,
}

#[derive(Deserialize)]
pub(super) struct Term {
    pub succession: Option<Signed<Transfer>>,
}

//! A node's HTTP API, as its documentation gives it.
//!
//! It reads only the fields that it needs, so the same client drives the old releases too.

use crate::event::{Acceptance, Signed, Transfer};
use anyhow::{Context, Result};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::Value;
use std::{collections::BTreeMap, fmt, net::SocketAddr, time::Duration};
use ureq::{Agent, http::Request};

/// Longer than any pause of a node.
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Clone)]
pub(super) struct Api {
    agent: Agent,
    address: SocketAddr,
    token: String,
}

/// A node that cannot be reached is `unavailable`.
#[derive(Debug, Deserialize)]
pub(super) struct Refusal {
    pub code: String,
    pub message: String,
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.code, self.message)
    }
}

impl std::error::Error for Refusal {}

/// The code of a refusal, or nothing for another error.
pub(super) fn code(error: &anyhow::Error) -> &str {
    error.downcast_ref().map_or("", |refusal: &Refusal| &refusal.code)
}

impl Api {
    pub fn new(address: SocketAddr, token: String) -> Self {
        let config = Agent::config_builder().proxy(None).http_status_as_error(false);
        Self { agent: config.timeout_global(Some(PATIENCE)).build().into(), address, token }
    }

    pub fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        serde_json::from_str(&self.send("GET", path, None, "")?).context(path.to_owned())
    }

    pub fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        key: Option<&str>,
        body: &Value,
    ) -> Result<T> {
        let answer = self.send("POST", path, key, &body.to_string())?;
        serde_json::from_str(&answer).context(path.to_owned())
    }

    /// `key` makes a repeat known as one.
    pub fn send(&self, method: &str, path: &str, key: Option<&str>, body: &str) -> Result<String> {
        let mut request = Request::builder()
            .method(method)
            .uri(format!("http://{}/v1/{path}", self.address))
            .header("Authorization", format!("Bearer {}", self.token))
            .header("Content-Type", "application/json");
        if let Some(key) = key {
            request = request.header("Idempotency-Key", key);
        }
        let lost =
            |cause: ureq::Error| Refusal { code: "unavailable".into(), message: cause.to_string() };
        let mut response = self.agent.run(request.body(body)?).map_err(lost)?;
        let text = response.body_mut().with_config().read_to_string().map_err(lost)?;
        if response.status().is_success() {
            return Ok(text);
        }
        Err(serde_json::from_str::<Refusal>(&text).context(path.to_owned())?.into())
    }
}

#[derive(Deserialize)]
pub(super) struct Status {
    pub roster: String,
    pub readiness: Readiness,
    pub margin: i64,
    pub stall: Option<Stall>,
    pub sessions: Vec<Session>,
    #[serde(default)]
    pub proposals: Vec<Proposed>,
    pub liars: Vec<Liar>,
}

#[derive(PartialEq, PartialOrd, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Readiness {
    Founding,
    Joining,
    Active,
    CaughtUp,
}

#[derive(Deserialize)]
pub(super) struct Stall {
    pub reason: String,
    pub waiting_for: Vec<String>,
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
    pub extended_from_unix_s: Option<u64>,
    pub filers: Option<FilerCounts>,
}

#[derive(Deserialize)]
pub(super) struct FilerCounts {
    pub registered: u64,
    pub filed: u64,
    pub pending: u64,
}

impl Session {
    pub fn is_stocked(&self) -> bool {
        self.demand.iter().all(|(kind, needed)| self.stock.get(kind).unwrap_or(&0) >= needed)
    }
}

#[derive(PartialEq, PartialOrd, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Phase {
    Approving,
    Open,
    Evaluating,
    Certifying,
}

#[derive(Deserialize)]
pub(super) struct Preview {
    pub proposal: String,
    pub source: String,
    pub cost: Cost,
}

#[derive(Deserialize)]
pub(super) struct Cost {
    pub demand: Demand,
}

#[derive(Deserialize)]
pub(super) struct Demand {
    pub bundles: u64,
}

#[derive(Deserialize)]
pub(super) struct Submitted {
    pub version: u32,
    pub book: BookCheck,
}

#[derive(Deserialize)]
pub(super) struct BookCheck {
    pub totals: Vec<Totals>,
}

#[derive(Deserialize)]
pub(super) struct Totals {
    input: String,
    rows: u64,
    entries: u64,
    net: String,
    gross: String,
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { input, rows, entries, net, gross } = self;
        write!(f, "{input}: {rows} rows, {entries} non-zero entries, net {net}, gross {gross}")
    }
}

#[derive(Deserialize)]
pub(super) struct OwnBook {
    pub counts: bool,
    pub counted: Option<Submission>,
}

#[derive(Deserialize)]
pub(super) struct Submission {
    pub state: State,
    pub receipt: Option<Signed<Acceptance>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum State {
    Dealing,
    Accepted,
    Replaced,
    Late,
    Interrupted,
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

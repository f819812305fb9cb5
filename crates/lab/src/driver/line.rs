//! A node's HTTP API, as its documentation gives it.
//!
//! Whoever asks names the type of the answer. One that has only the fields it needs fits other releases too.

use crate::board::lock;
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    fmt,
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};
use ureq::{Agent, http::Request};

/// Longer than any pause of a node.
const PATIENCE: Duration = Duration::from_secs(120);
pub(super) const JSON: &str = "application/json";

/// The way to one life of a node. Each life has its own port, so it reaches no other.
#[derive(Clone)]
pub struct Line {
    agent: Agent,
    address: SocketAddr,
    token: String,
    /// The tokens of those who confirm a request that needs further persons.
    pub(crate) approvers: Vec<String>,
    /// How many times the node had been killed.
    pub life: usize,
    /// How many data folders it had lost.
    pub disk: usize,
}

/// Holds the line to a node while that is up.
#[derive(Clone, Default)]
pub struct Switchboard(Arc<Mutex<Option<Line>>>);

impl Switchboard {
    pub(crate) fn connect(&self, line: Option<Line>) {
        *lock(&self.0) = line;
    }

    pub(crate) fn line(&self) -> Option<Line> {
        lock(&self.0).clone()
    }

    /// Asks the node once. There is no answer if it is down, or says to try again.
    pub fn call<T>(&self, ask: impl FnOnce(&Line) -> Result<T>) -> Result<Option<T>> {
        match self.line().as_ref().map(ask).transpose() {
            Err(error) if code(&error) == "unavailable" => Ok(None),
            answer => answer,
        }
    }
}

/// A node that cannot be reached is `unavailable`, and so is one whose ledger has yet to take a decision.
#[derive(Debug, Deserialize)]
struct Refusal {
    code: String,
    message: String,
    pending: Option<String>,
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.code, self.message)
    }
}

impl std::error::Error for Refusal {}

fn lost(cause: impl ToString) -> Refusal {
    Refusal { code: "unavailable".into(), message: cause.to_string(), pending: None }
}

/// The code of a refusal, or nothing for another error.
pub fn code(error: &anyhow::Error) -> &str {
    error.downcast_ref().map_or("", |refusal: &Refusal| &refusal.code)
}

/// The digest of the change that a refusal says must be confirmed.
pub fn pending(error: &anyhow::Error) -> Option<&str> {
    error.downcast_ref::<Refusal>()?.pending.as_deref()
}

impl Line {
    pub(crate) fn new(address: SocketAddr, token: String, life: usize, disk: usize) -> Self {
        let config = Agent::config_builder().proxy(None).http_status_as_error(false);
        let agent = config.timeout_global(Some(PATIENCE)).build().into();
        Self { agent, address, token, approvers: Vec::new(), life, disk }
    }

    /// The same line for another token's holder, whose requests nobody confirms.
    pub fn as_holder(&self, token: &str) -> Self {
        Self { token: token.into(), approvers: Vec::new(), ..self.clone() }
    }

    /// Has each approver confirm a change, until it is carried out or refused.
    pub fn confirm(&self, digest: &str) -> Result<Vec<u8>> {
        let path = format!("confirmations/{digest}");
        let by = |token: &String| self.as_holder(token).send("POST", &path, "");
        let mut answers = self.approvers.iter().map(by);
        let last = answers.find(|answer| answer.as_ref().err().and_then(pending).is_none());
        last.context("the approvers are too few")?
    }

    /// Paths are given without `/v1/`.
    pub fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        parse(path, &self.send("GET", path, "")?)
    }

    /// Sends JSON, and reads the answer as such.
    pub fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T> {
        parse(path, &self.send("POST", path, &serde_json::to_string(body)?)?)
    }

    /// Sends JSON or nothing, and returns the answer's bytes.
    pub fn send(&self, method: &str, path: &str, body: &str) -> Result<Vec<u8>> {
        self.exchange(method, path, &[("Content-Type", JSON)], body.as_bytes())
    }

    /// The node's metrics, in Prometheus's text format.
    pub(crate) fn metrics(&self) -> Result<String> {
        Ok(String::from_utf8(self.request("GET", "metrics", &[], &[])?)?)
    }

    pub(super) fn exchange(
        &self,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: &[u8],
    ) -> Result<Vec<u8>> {
        let ask = || self.request(method, &format!("v1/{path}"), headers, body);
        let answer = ask();
        let waiting = answer.as_ref().err().and_then(pending);
        let Some(digest) = waiting.filter(|_| !self.approvers.is_empty()) else { return answer };
        let confirmation = self.confirm(digest)?;
        // A repeat gives the request's own answer, unless it would be a change of its own.
        ask().or_else(|error| if pending(&error).is_some() { Ok(confirmation) } else { Err(error) })
    }

    fn request(
        &self,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: &[u8],
    ) -> Result<Vec<u8>> {
        let mut request = Request::builder()
            .method(method)
            .uri(format!("http://{}/{path}", self.address))
            .header("Authorization", format!("Bearer {}", self.token));
        for (name, value) in headers {
            request = request.header(*name, *value);
        }
        let mut response = self.agent.run(request.body(body)?).map_err(lost)?;
        let answer = response.body_mut().with_config().read_to_vec().map_err(lost)?;
        if response.status().is_success() {
            return Ok(answer);
        }
        let refusal: Refusal = parse(path, &answer)?;
        Err(if refusal.code == "pending" { lost(refusal.message) } else { refusal }.into())
    }
}

pub(super) fn parse<T: DeserializeOwned>(path: &str, answer: &[u8]) -> Result<T> {
    serde_json::from_slice(answer).with_context(|| path.to_owned())
}

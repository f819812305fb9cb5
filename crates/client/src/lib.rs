//! A blocking client for the HTTP API.

pub mod ciphers;
mod control;
mod endpoints;
mod http;
mod line;
mod logins;
mod proxy;
pub mod socket;
mod transport;
mod trust;

pub use http::ClientError;
pub use http::{Expected, exchange, is_loopback, parse, remote_agent};
pub use line::{Line, NamedBy, address_of};
pub use proxy::Proxy;

use crate::socket::Dialler;
use http::{Result, config};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Serialize, de::DeserializeOwned};
use std::{fmt::Display, path::PathBuf, time::Duration};
use tidewater_api::*;
use tidewater_base::Revision;
use tidewater_folder::Folder;
use ureq::{
    http::{Method, Request, StatusCode, request::Builder},
    unversioned::resolver::DefaultResolver,
};

/// How long an answer may take, beyond any wait that the request asks for.
const PATIENCE: Duration = Duration::from_secs(120);
const LEDGER_WAIT: Duration = Duration::from_secs(DECISION_WAIT_S);
const JSON: &str = "application/json";
const CSV: &str = "text/csv";
/// The answer to a request that only changes something.
const DONE: Expected = Expected::Bare(StatusCode::NO_CONTENT);

/// A blocking client. Every request is safe to repeat.
///
/// A method with a `wait` is one long poll of at most [`MAX_WAIT_S`] seconds. It returns as soon as
/// its condition holds, and otherwise with the state at the end of the wait.
#[derive(Clone)]
pub struct Client {
    agent: ureq::Agent,
    /// What each path is put after.
    url: String,
    /// What errors call the node's address: that URL, or a socket's path.
    place: String,
    /// The owner needs none.
    token: Option<String>,
    limit: Duration,
    revision: Option<Revision>,
    resent: Resent,
    allows_unaggregated: bool,
    /// How long a decision waits for the ledger.
    ledger_wait: Duration,
}

impl Client {
    /// A client for the node at `url`, such as `https://mpc.bank.example:7401`, which trusts the
    /// system's certificates. Plain HTTP is refused beyond loopback.
    pub fn new(url: &str, token: &str) -> Result<Self> {
        Self::remote(url, token, None)
    }

    /// Like [`Client::new`], but it trusts the PEM certificates in `ca`, if there are any. One of
    /// them may be the node's own.
    pub fn remote(url: &str, token: &str, ca: Option<&[u8]>) -> Result<Self> {
        let url = url.trim_end_matches('/');
        // Books and the token go to the node alone, and never through a proxy.
        let line = ureq::unversioned::transport::TcpConnector::default();
        let agent = remote_agent(url, ca, &Proxy::default(), line)?;
        Ok(Self::over(agent, url, url.into()).with_token(token))
    }

    fn over(agent: ureq::Agent, url: &str, place: String) -> Self {
        let limit = Duration::MAX;
        Self {
            agent,
            url: url.into(),
            place,
            token: None,
            limit,
            revision: None,
            resent: Resent::No,
            allows_unaggregated: false,
            ledger_wait: LEDGER_WAIT,
        }
    }

    /// The same client with another token.
    pub fn with_token(self, token: &str) -> Self {
        Self { token: Some(token.into()), ..self }
    }

    /// The same client, which says whether the node has taken its book before.
    pub fn resending(self, resent: Resent) -> Self {
        Self { resent, ..self }
    }

    /// The same client, whose approvals and orders may have outputs that are not aggregated.
    pub fn allowing_unaggregated(self, allows_unaggregated: bool) -> Self {
        Self { allows_unaggregated, ..self }
    }

    /// The same client, whose books and decisions have this revision.
    pub fn with_revision(self, revision: Revision) -> Self {
        Self { revision: Some(revision), ..self }
    }

    /// The same client, whose decisions wait at most this long for the ledger, and never over
    /// [`DECISION_WAIT_S`]. They then fail with [`Code::Pending`], and are safe to repeat.
    pub fn deciding_within(self, wait: Duration) -> Self {
        Self { ledger_wait: wait.min(LEDGER_WAIT), ..self }
    }

    /// The same client, which gives up on a node that is silent for this long.
    pub fn within(self, limit: Duration) -> Self {
        Self { limit, ..self }
    }

    /// The owner's client for the node of a folder on this host. It needs no token, as the node checks
    /// that it is of the node's own user.
    pub fn for_folder(folder: &Folder) -> Self {
        Self::over_socket(folder.admin_socket_path())
    }

    /// A token's client for the node of a folder on this host.
    pub fn for_token(folder: &Folder, token: &str) -> Self {
        Self::over_socket(folder.socket_path()).with_token(token)
    }

    fn over_socket(path: PathBuf) -> Self {
        let place = path.display().to_string();
        let agent = ureq::Agent::with_parts(config(), Dialler(path), DefaultResolver::default());
        Self::over(agent, "http://127.0.0.1", place)
    }

    /// The body of the answer to any `GET`, for a caller that passes it on.
    pub fn relay(&self, path: &str) -> Result<Vec<u8>> {
        self.fetch(path, "")
    }

    fn request(&self, method: Method, path: &str) -> Builder {
        let request = Request::builder().method(method).uri(format!("{}{path}", self.url));
        let bearer = self.token.iter().map(|token| format!("Bearer {token}"));
        bearer.fold(request, |request, bearer| request.header("authorization", bearer))
    }

    /// A request that the node answers once the ledger has it.
    fn decision(&self, method: Method, path: &str) -> Builder {
        let join = if path.contains('?') { '&' } else { '?' };
        let revision = self.revision.map(|it| format!("&revision={it}")).unwrap_or_default();
        let wait_s = self.ledger_wait.as_secs_f64();
        let consent = if self.allows_unaggregated { "&allow_unaggregated=true" } else { "" };
        self.request(method, &format!("{path}{join}wait_s={wait_s}{revision}{consent}"))
    }

    fn submission(&self, path: &str, key: Option<&str>) -> Builder {
        let join = if path.contains('?') { '&' } else { '?' };
        let revision = self.revision.map(|it| format!("{join}revision={it}")).unwrap_or_default();
        let mut request = self.request(Method::POST, &format!("{path}{revision}"));
        for (name, value) in self.resent.headers() {
            request = request.header(name, value);
        }
        key.into_iter().fold(request, |request, key| request.header("idempotency-key", key))
    }

    fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        parse(&self.send(self.request(Method::GET, path), &[], Duration::ZERO, Expected::Json)?)
    }

    fn fetch(&self, path: &str, kind: &'static str) -> Result<Vec<u8>> {
        self.send(self.request(Method::GET, path), &[], Duration::ZERO, Expected::File(kind))
    }

    /// Fetches a part of a result. With the bank's book, its rows have that book's secret keys.
    fn fetch_for(&self, book: Option<&Book>, path: &str, kind: &'static str) -> Result<Vec<u8>> {
        let Some(book) = book else { return self.fetch(path, kind) };
        self.send_as_json(self.request(Method::POST, path), book, Expected::File(kind))
    }

    /// `path` ends where a query parameter may start.
    fn poll<T: DeserializeOwned>(&self, path: &str, wait: Duration) -> Result<T> {
        let wait = wait.min(Duration::from_secs(MAX_WAIT_S));
        let path = format!("{path}wait_s={}", wait.as_secs_f64());
        parse(&self.send(self.request(Method::GET, &path), &[], wait, Expected::Json)?)
    }

    fn act(&self, method: Method, path: &str) -> Result<()> {
        self.send(self.decision(method, path), &[], Duration::ZERO, DONE).map(drop)
    }

    fn send_json<T: DeserializeOwned>(&self, request: Builder, body: &impl Serialize) -> Result<T> {
        parse(&self.send_as_json(request, body, Expected::Json)?)
    }

    fn send_as_json(
        &self,
        request: Builder,
        body: &impl Serialize,
        expected: Expected,
    ) -> Result<Vec<u8>> {
        let body = serde_json::to_vec(body).expect("requests have text keys");
        self.send(request.header("content-type", JSON), &body, Duration::ZERO, expected)
    }

    fn send_csv<T: DeserializeOwned>(&self, request: Builder, csv: &[u8]) -> Result<T> {
        parse(&self.send(
            request.header("content-type", CSV),
            csv,
            Duration::ZERO,
            Expected::Json,
        )?)
    }

    fn send(
        &self,
        mut request: Builder,
        body: &[u8],
        wait: Duration,
        expected: Expected,
    ) -> Result<Vec<u8>> {
        if body.len() > MAX_BODY {
            return Err(ClientError::Refused(Problem::too_large(MAX_BODY)));
        }
        if !body.is_empty() {
            // A node refuses a token before it reads the body, and hangs up. Writing on would lose that answer.
            request = request.header("expect", "100-continue");
        }
        let request = request.body(body).map_err(|cause| {
            let message = format!("the address, token or key cannot go in a request: {cause}");
            ClientError::Refused(Problem::new(Code::Invalid, message))
        })?;
        exchange(
            &self.agent,
            &self.place,
            request,
            expected,
            wait + PATIENCE,
            self.limit,
            &mut |_| true,
        )
        .map_err(|error| match error {
            ClientError::Unreachable { url, cause } if url == self.url => {
                let cause = format!("{cause} (it has a port only if node.toml sets `api`)");
                ClientError::Unreachable { url, cause }
            }
            other => other,
        })
    }
}

/// A name as a part of a path or a query.
pub fn escape(text: &str) -> impl Display {
    utf8_percent_encode(text, NON_ALPHANUMERIC)
}

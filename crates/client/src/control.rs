//! The requests by which a bank controls its node: proposals, persons' tokens, confirmations and the audit log's check.

use crate::{
    Client, ClientError, DONE,
    http::{Result, config},
    trust::Trusting,
};
use std::time::Duration;
use tidewater_api::{
    AuditCheck, Confirmation, NewToken, Problem, Proposals, RosterFile, TokenRequest,
};
use tidewater_base::Digest;
use ureq::{
    http::Method,
    unversioned::{
        resolver::DefaultResolver,
        transport::{Connector, TcpConnector},
    },
};

impl Client {
    /// Like [`Client::remote`], and it shows a client certificate. `own` is a PEM file with that and its key.
    pub fn certified(url: &str, token: &str, ca: &[u8], own: &[u8]) -> Result<Self> {
        let tls = Trusting::new(ca).and_then(|trusting| trusting.showing(own));
        let tls = tls.map_err(|cause| ClientError::Refused(Problem::invalid(cause)))?;
        let line = TcpConnector::default().chain(tls);
        let agent = ureq::Agent::with_parts(config(), line, DefaultResolver::default());
        Ok(Self { agent, ..Self::remote(url, token, Some(ca))? })
    }

    /// The terms, rosters and upgrades that others have approved and this bank has not.
    pub fn proposals(&self) -> Result<Proposals> {
        self.get("/v1/proposals")
    }

    /// The file of a roster that some member approves.
    pub fn proposed_roster(&self, fingerprint: Digest) -> Result<RosterFile> {
        self.get(&format!("/v1/proposals/rosters/{fingerprint}"))
    }

    /// Makes a token that may belong to a person, expire, or need a client certificate.
    pub fn request_token(&self, request: &TokenRequest) -> Result<NewToken> {
        self.send_json(self.decision(Method::POST, "/v1/tokens"), request)
    }

    /// The changes that wait for a second person, oldest first.
    pub fn confirmations(&self) -> Result<Vec<Confirmation>> {
        self.get("/v1/confirmations")
    }

    /// One such change.
    pub fn confirmation(&self, digest: Digest) -> Result<Confirmation> {
        self.get(&format!("/v1/confirmations/{digest}"))
    }

    /// Confirms a change that another person has asked for, and so carries it out.
    pub fn confirm(&self, digest: Digest) -> Result<Confirmation> {
        self.send_json(self.decision(Method::POST, &format!("/v1/confirmations/{digest}")), &())
    }

    /// Ends a change that waits.
    pub fn reject(&self, digest: Digest) -> Result<()> {
        let request = self.request(Method::DELETE, &format!("/v1/confirmations/{digest}"));
        self.send(request, &[], Duration::ZERO, DONE).map(drop)
    }

    /// Checks the audit log from the entry with this number on. It must have a line with the `expected` digest.
    pub fn verify_audit(&self, from: u64, expected: Option<Digest>) -> Result<AuditCheck> {
        let expected = expected.map(|digest| format!("&expect={digest}")).unwrap_or_default();
        self.get(&format!("/v1/audit/verify?from={from}{expected}"))
    }
}

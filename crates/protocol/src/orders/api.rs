//! What a node and its engine tell each other of standing orders.

use super::order::StandingOrder;
use crate::{Proposal, Resources, series::Fixed};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tidewater_base::Digest;

/// The orders on a bank's disk. Only the ledger says which of them are in force.
#[derive(Clone, Default)]
pub struct Orders {
    /// By their digests.
    pub documents: BTreeMap<Digest, Arc<StandingOrder>>,
    /// The sessions that an upgrade has interrupted on this disk. The ledger may not list them.
    pub interrupted: BTreeSet<String>,
}

/// What only the engine's host can do for an order. Each call is part of a chore, and so may take long.
pub trait OrderHost: Send + Sync {
    /// Readies the host for an approval of the proposal with this digest, unless the bank's policy or the host's
    /// own files forbid it. `version` is the one that it is built from. It gives what the host can spare now, if
    /// it measures that.
    fn prepare(
        &self,
        proposal: &Proposal,
        digest: Digest,
        version: Option<&Fixed>,
    ) -> Result<Option<Resources>, Setback>;

    /// Why these members could not run a proposal, if they could not.
    fn fault(&self, proposal: &Proposal, banks: &[String]) -> Option<Setback>;
}

/// Why an order cannot approve a night just now.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Setback {
    /// Something has yet to arrive.
    #[error("{0}")]
    Unavailable(String),
    /// This node cannot run the terms. The cause may quote them.
    #[error("{0}")]
    Invalid(String),
    /// The bank's policy forbids them. The cause may quote them too.
    #[error("{0}")]
    Policy(String),
    /// They name something that does not exist.
    #[error("{0}")]
    NotFound(String),
    /// They clash with what is decided.
    #[error("{0}")]
    Conflict(String),
}

impl Setback {
    pub(super) fn invalid(cause: impl ToString) -> Self {
        Self::Invalid(cause.to_string())
    }
}

/// How the orders are getting on.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct OrdersStatus {
    /// The digests of the orders that were in force when their sessions were last attended to.
    pub attended: Vec<Digest>,
    /// By the name of the session.
    pub remarks: BTreeMap<String, Remark>,
}

/// What the status says of a session that is due.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Remark {
    /// What the order waits for.
    pub note: Option<String>,
    /// What somebody must look into.
    pub error: Option<String>,
    /// What stands for either, if it may quote terms, to a token that may not read those.
    pub unquoted: Option<String>,
}

impl Remark {
    /// A remark that says what the order waits for.
    pub fn note(text: String) -> Self {
        Self { note: Some(text), ..Self::default() }
    }

    /// A remark that somebody must look into.
    pub fn error(text: String) -> Self {
        Self { error: Some(text), ..Self::default() }
    }

    /// The error that the order's terms were refused.
    pub(super) fn refusal(setback: &Setback) -> Self {
        let unquoted = matches!(setback, Setback::Invalid(_) | Setback::Policy(_)).then(|| {
            "this node refuses its terms; a token with the right `read` is told why".into()
        });
        Self { unquoted, ..Self::error(setback.to_string()) }
    }

    /// The same, to a token that may not read terms.
    pub fn without_terms(self) -> Self {
        let text = |own: Option<String>| own.map(|own| self.unquoted.clone().unwrap_or(own));
        Self { note: text(self.note), error: text(self.error), unquoted: None }
    }
}

/// An approval that an order has given, for the bank's audit log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OrderApproval {
    /// The session's name.
    pub session: String,
    /// The digest of its proposal.
    pub proposal: Digest,
    /// That of the proposal which the bank had approved under this name before.
    pub replaced: Option<Digest>,
}

//! A bank's decisions, as its node lists them.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What a decision is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum DecisionKind {
    /// A session's terms.
    Approval,
    /// The vote to abandon a session.
    Abandon,
    /// The vote to forget one.
    Forget,
    /// A standing order.
    Order,
    /// A token.
    Token,
    /// The next roster or release.
    Roster,
}

/// The bank's last word on a subject, whether or not the ledger has it yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ListedDecision {
    /// What it is about.
    pub kind: DecisionKind,
    /// The session, the order's prefix or the token. Empty for the roster.
    pub name: String,
    /// Its number. It is 0 if no sender gave one, as for an order's approval or the folder's first token.
    pub revision: u64,
    /// Whether that revision has been ended.
    pub ended: bool,
}

impl ListedDecision {
    /// The lowest revision that can yet be ended.
    pub fn first_unended(&self) -> u64 {
        self.revision + u64::from(self.ended)
    }
}

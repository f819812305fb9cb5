//! Who may do what, and who did.

use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use utoipa::ToSchema;

/// What a token starts with. The digit is the version of its format.
const TOKEN_PREFIX: &str = "tw1_";
/// The fewest characters of a token.
pub const MIN_TOKEN: usize = 32;

pub use tidewater_protocol::decisions::FOLDER_TOKEN;

/// A random token.
pub fn new_token() -> String {
    format!("{TOKEN_PREFIX}{}", hex::encode(tidewater_base::fresh_entropy()))
}

/// What a token may do. Every token may also see the status and the metrics.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Right {
    /// Read results, reports, receipts and the audit log.
    Read,
    /// Check and submit books.
    File,
    /// Approve, close and cancel sessions, set the schedule and change the roster.
    Approve,
}

impl Right {
    /// Each of them.
    pub const ALL: [Self; 3] = [Self::Read, Self::File, Self::Approve];
}

/// A token that has not ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ListedToken {
    /// What the audit log calls it.
    pub name: String,
    /// What it may do.
    pub rights: BTreeSet<Right>,
    /// Its revision in the ledger. Null until the node has seen it there, and the token then gets only
    /// the status and the metrics.
    pub revision: Option<u64>,
}

/// A named token's rights.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    /// What the audit log calls it.
    pub name: String,
    /// What it may do.
    #[serde(default)]
    pub rights: BTreeSet<Right>,
}

/// A token that has just been made. The node keeps only its digest.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct NewToken {
    /// Its name and rights.
    pub grant: Grant,
    /// The secret.
    pub token: String,
}

impl NewToken {
    /// A random token, which no node knows yet.
    pub fn fresh(grant: Grant) -> Self {
        Self { grant, token: new_token() }
    }
}

/// Asks for a named token.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TokenRequest {
    /// What the audit log calls it.
    pub name: String,
    /// What it may do.
    #[serde(default)]
    pub rights: BTreeSet<Right>,
    /// Its secret, if the client has made that up: at least 32 random characters. Only then can the
    /// request be repeated.
    #[serde(default)]
    pub token: Option<String>,
}

/// One line of the audit log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditEntry {
    /// When it was answered, in UTC.
    pub time: String,
    /// The token's name, `owner`, `schedule` or `keep_results`.
    /// Null for a wrong token.
    pub who: Option<String>,
    /// The caller's address, or `socket`.
    pub from: Option<String>,
    /// The method and the path.
    pub request: String,
    /// The answer's HTTP status.
    pub status: u16,
    /// What it did, such as the version of a book or the digest of the approved terms.
    pub detail: Option<String>,
}

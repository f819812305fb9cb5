//! Who may do what, and who did.

use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use tidewater_base::Digest;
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

/// What a node keeps of a token's secret. Nobody can work the secret out from it.
pub fn token_digest(secret: &str) -> Digest {
    Digest::of("tidewater 1 api token", secret)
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
    /// Whose it is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub person: Option<String>,
    /// When it ends, in seconds since the Unix epoch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_unix_s: Option<u64>,
    /// The subject of the client certificate that it needs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub subject: Option<String>,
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
    /// The secret. It is empty if the request gave only its digest.
    pub token: String,
}

impl NewToken {
    /// A random token, which no node knows yet.
    pub fn fresh(grant: Grant) -> Self {
        Self { grant, token: new_token() }
    }
}

/// Asks for a named token.
#[derive(Clone, Default, Serialize, Deserialize, ToSchema)]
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
    /// In place of the secret, its digest, as `tidewater token secret` prints it. Only its holder then knows the secret.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub digest: Option<Digest>,
    /// Whose it is. Only a person's token can confirm a change.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub person: Option<String>,
    /// How long it lasts, in seconds. By default, until it is revoked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_in_s: Option<u64>,
    /// The subject of a client certificate that it needs too, as in `CN=Anna,O=Alder`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub subject: Option<String>,
}

/// One line of the audit log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditEntry {
    /// When it was answered, in UTC.
    pub time: String,
    /// The token's name, `owner`, `schedule` or `keep_results`.
    /// Null for a wrong token.
    pub who: Option<String>,
    /// Whose token that is.
    #[serde(default)]
    pub person: Option<String>,
    /// The caller's address, or `socket`.
    pub from: Option<String>,
    /// The method and the path.
    pub request: String,
    /// The answer's HTTP status.
    pub status: u16,
    /// What it did, such as the version of a book or the digest of the approved terms.
    pub detail: Option<String>,
    /// Its place in the log's chain, from 1. A line from before version 0.6.0 has none.
    #[serde(default)]
    pub number: Option<u64>,
}

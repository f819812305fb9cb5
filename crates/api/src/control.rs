//! What awaits a second person, and what a check of the audit log has found.

use serde::{Deserialize, Serialize};
use tidewater_base::Digest;
use utoipa::ToSchema;

/// A change that one person has asked for, and that others must confirm.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Confirmation {
    /// The digest of who asked, and of all that the request has come to.
    #[schema(value_type = String)]
    pub digest: Digest,
    /// What it does, in one line.
    pub summary: String,
    /// The same in full.
    pub details: String,
    /// The layout that comes with an order, to a token with the right `read`.
    pub layout: Option<String>,
    /// The name of the token that asked for it, or `owner`.
    pub asked_by: String,
    /// Whose token that is.
    pub person: Option<String>,
    /// The persons who have confirmed it.
    pub confirmed_by: Vec<String>,
    /// How many more must.
    pub lacks: usize,
    /// When it lapses, in seconds since the Unix epoch.
    pub lapses_unix_s: u64,
    /// Whether it has been carried out.
    pub done: bool,
}

/// What a check of the audit log has found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditCheck {
    /// How the log differs from what the node wrote. It is sound exactly if this is empty.
    pub faults: Vec<String>,
    /// The number of its last line.
    pub last_line: u64,
    /// That line's digest, which covers all before it. Keep it elsewhere, for a later check to expect.
    #[schema(value_type = Option<String>)]
    pub digest: Option<Digest>,
    /// How many lines before those are not signed, as none was before version 0.6.0.
    pub unsigned_lines: u64,
}

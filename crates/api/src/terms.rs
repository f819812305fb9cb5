//! Reading what other members have proposed.

use super::{Preview, Program};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::Digest;
pub use tidewater_tables::Difference;
use utoipa::ToSchema;

/// Terms that some members have approved, and a quorum has not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Proposed {
    /// The session's name.
    pub name: String,
    /// The digest of the terms.
    #[schema(value_type = String)]
    pub proposal: Digest,
    /// When inputs would close, in seconds since the Unix epoch, unless the cut-off is manual.
    pub cutoff_unix_s: Option<u64>,
    /// Who has approved them.
    pub approved_by: Vec<String>,
}

/// Which of a session's terms to show, and against what.
#[derive(Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TermsRequest {
    /// The terms with this digest. By default, those that it opened on or that most have approved.
    #[schema(value_type = Option<String>)]
    pub proposal: Option<Digest>,
    /// The terms that this member has approved, or that the session has opened on.
    pub by: Option<String>,
    /// Compare them with this job. By default, with this bank's own terms or else last night's.
    pub against: Option<Program>,
    /// Compare them with the terms of this session.
    pub against_session: Option<String>,
    /// Also give their program and tables.
    #[serde(default)]
    pub files: bool,
}

/// A session's terms.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Terms {
    /// What they reveal and cost.
    pub preview: Preview,
    /// Whether a quorum has approved them.
    pub opened: bool,
    /// If not, who has.
    pub approved_by: Vec<String>,
    /// Other terms that members have approved under this name.
    pub rivals: Vec<Proposed>,
    /// What they are compared with, in words.
    pub compared_with: Option<String>,
    /// How they differ from that.
    pub differences: Vec<Difference>,
    /// Their program and tables, by file name, if those were asked for.
    pub files: BTreeMap<String, String>,
}

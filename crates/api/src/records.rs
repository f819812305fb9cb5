//! The records that peers hold for a bank.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// One of this bank's records, which only a recovery key opens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SealedRecord {
    /// What it is fetched by.
    pub id: String,
    /// What it holds.
    pub kind: RecordKind,
    /// The session that it is about, if this node knows that.
    pub session: Option<String>,
    /// Whether it is sealed to other recovery keys than the node now has.
    pub has_other_key: bool,
    /// Whether the node made it from what its disk has, so that it need not be put back.
    #[serde(default)]
    pub is_from_this_disk: bool,
    /// What all records of its session share, even if that has no name here.
    #[serde(default)]
    pub session_id: Option<String>,
}

/// What a record holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum RecordKind {
    /// A standing order, with its layout.
    Order,
    /// What proves a book, and opens its night's private outputs.
    Proof,
    /// The bank's positions in a report's groups, or in its cells.
    Positions,
    /// Private outputs that no proof opens.
    PrivateOutputs,
    /// A result of a roster that has few members left.
    Result,
    /// What a report's warnings rest on.
    Notes,
    /// What lets the node answer members of an earlier roster, once it has erased its key of that time.
    LinkKey,
    /// Terms that only this bank has approved.
    Terms,
}

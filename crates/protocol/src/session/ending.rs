//! The ways in which a session ends with no verdict.

use serde::{Deserialize, Serialize};

/// How a session ended before its seal.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
pub enum Ending {
    /// By a quorum's votes to cancel.
    #[error("a quorum cancelled it")]
    Cancelled,
    /// With no book, long after its cut-off.
    #[error("it lapsed, as no bank had filed for it when later sessions needed its place")]
    Lapsed,
    /// By a quorum's votes for a successor roster, under an earlier release.
    #[error(
        "it had too few books after its cut-off, and a quorum gave it up for a change of roster"
    )]
    GivenUp,
}

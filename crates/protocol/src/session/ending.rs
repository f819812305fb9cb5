//! The ways in which a session ends with no verdict.

use crate::Usage;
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
    #[error(
        "it lapsed, as it had no book when later sessions needed its place or its disk, or had run for a day"
    )]
    Lapsed,
    /// By a quorum's votes for a successor roster, under an earlier release.
    #[error(
        "it had too few books after its cut-off, and a quorum gave it up for a change of roster"
    )]
    GivenUp,
}

impl Ending {
    /// How the session that used a name ended, unless it was sealed or interrupted.
    pub fn of(usage: Usage) -> Option<Self> {
        match usage {
            Usage::Sealed | Usage::Interrupted => None,
            Usage::Cancelled => Some(Self::Cancelled),
            Usage::Lapsed => Some(Self::Lapsed),
            Usage::GivenUp => Some(Self::GivenUp),
        }
    }
}

impl From<Ending> for Usage {
    fn from(ending: Ending) -> Self {
        match ending {
            Ending::Cancelled => Self::Cancelled,
            Ending::Lapsed => Self::Lapsed,
            Ending::GivenUp => Self::GivenUp,
        }
    }
}

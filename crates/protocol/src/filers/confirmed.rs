//! What a quorum signs for a filer that repeats its command.

use serde::{Deserialize, Serialize};
use tidewater_base::Digest;
use tidewater_evidence::{Folded, Statement};

/// The statement that a receipt is for its seat's newest book, in a session that has not ended,
/// after a filer drew this challenge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Confirmed {
    /// The digest of the session's proposal.
    pub proposal: Digest,
    /// The filer's position in the register.
    pub position: u32,
    /// The digest of the receipt's statement.
    pub receipt: Digest,
    /// The filer's random number.
    pub challenge: Digest,
}

impl Statement for Confirmed {
    const DOMAIN: &'static str = "tidewater 1 receipt that stands";
}

impl Confirmed {
    /// The statement about this receipt.
    pub fn of(receipt: &Folded, challenge: Digest) -> Self {
        let Folded { proposal, position, .. } = *receipt;
        Self { proposal, position, receipt: receipt.digest(), challenge }
    }
}

//! Why the ledger ignored a vote.

use serde::{Deserialize, Serialize};

/// The rule that a vote broke. Honest votes break some of them too, when they are ordered late.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
#[serde(rename_all = "kebab-case")]
pub enum Rejected {
    /// The bytes are no vote.
    #[error("it does not decode")]
    Undecodable,
    /// The vote's session is over, or never opened.
    #[error("its session is not open")]
    NoSession,
    /// The vote's dealing is gone, or never was.
    #[error("its dealing is not live")]
    NoDealing,
    /// The vote's blob is gone, or never was.
    #[error("its blob is not live")]
    NoBlob,
    /// The vote's lot is gone, or never was.
    #[error("its lot is not live")]
    NoLot,
    /// The vote's complaint is settled, or was never made.
    #[error("its complaint is not open")]
    NoComplaint,
    /// The vote's attempt has been replaced, or has moved on.
    #[error("its attempt has moved on")]
    StaleAttempt,
    /// What it votes on has not reached this step, or has passed it.
    #[error("it comes at the wrong step")]
    WrongPhase,
    /// The ledger already has this vote, or one in its place.
    #[error("it repeats an earlier vote")]
    Repeated,
    /// Only another party may cast it.
    #[error("it is another member's to cast")]
    WrongAuthor,
    /// The vote's author is a convicted dealer or a false complainer.
    #[error("its author was proven to lie")]
    Discredited,
    /// The vote's author has used up its ration of such votes.
    #[error("its author has cast too many of its kind")]
    Rationed,
    /// A length, a party or a proof in it is wrong.
    #[error("its contents are malformed")]
    Malformed,
    /// A session of this name has opened before.
    #[error("its session's name is taken")]
    NameTaken,
    /// The vote's author has as many orders, or tokens, as a bank may.
    #[error("its author has too many of its kind in force")]
    Full,
}

impl Rejected {
    /// With `?`, rejects a vote for this reason unless `rule` holds.
    pub(crate) fn unless(self, rule: bool) -> Result<(), Self> {
        if rule { Ok(()) } else { Err(self) }
    }
}

//! The online phase: a sealed session's program, evaluated one robust opening at a time.
//!
//! **Guarantee.** Every honest party opens the same values, which are right whatever t parties send.
//! A party that falls behind replays them from checkpoints.
//!
//! **Source.** Beaver's multiplication, and Damgård and Nielsen's batched opening in two hops, with
//! online error correction.
//!
//! **Departures.** Only t+1 senders send data, and the others digests. An attempt that an honest
//! party may be shut out of is replaced by a quorum of votes.

mod checkpoints;
mod chunks;
pub(crate) mod evaluation;
pub(crate) mod intake;
pub(crate) mod opener;
pub(crate) mod rules;
mod senders;
pub(crate) mod state;
#[cfg(test)]
mod tests;

pub use rules::Motion;

use crate::{AttemptId, LotId};
use serde::{Deserialize, Serialize};

/// Names a batch of sharings that is opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Batch {
    /// An attempt, one of its steps, and a chunk of that step.
    Step(AttemptId, u64, u8),
    /// The first or second (0 or 1) opening of this lot's check.
    Check(LotId, u8),
    /// The filers' total under the masks of this lot.
    FoldTotal(LotId),
    /// An attempt, and a piece of its annex.
    Annex(AttemptId, u32),
    /// The sum of the ciphertexts in the fold that has this mask lot.
    FoldText(LotId),
}

impl std::fmt::Display for Batch {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Step(_, step, _) => write!(f, "step {step} of the evaluation"),
            Self::FoldTotal(lot) => write!(f, "the total of fold {lot}"),
            Self::FoldText(lot) => write!(f, "the ciphertexts of fold {lot}"),
            Self::Annex(..) => write!(f, "the annex"),
            Self::Check(lot, _) => write!(f, "the check of lot {lot}"),
        }
    }
}

//! Preprocessing: correlated randomness, called stock, made in batches called lots.
//!
//! **Guarantee.** Every item on the tape is a correct sharing of degree t, unknown to t parties, and
//! is used once. Lots go on with t parties silent or lying. With s silent and e lying in a lot,
//! nothing is made twice as long as 2e + s <= t.
//!
//! **Source.** Damgård and Nielsen's extraction and degree reduction by a king (DN07), with masks
//! that are independent only among t kings as in ATLAS, checked by the fully linear proofs of Boneh
//! et al.
//!
//! **Departures.** Every prompt dealer is king of one slice, and corrects the errors in its answers.
//! A lot in which many kings fail is burnt: its dealers reveal their seeds, or else its holders their
//! shares, which names the liars.

mod answerer;
mod audits;
mod burning;
pub(crate) mod bystander;
mod check;
mod debts;
mod disk;
mod forecast;
mod king;
pub(crate) mod lots;
mod narrowing;
mod products;
mod queries;
mod reduction;
mod refill;
mod reserve;
mod rules;
mod sizing;
mod spoilage;
mod state;
pub(crate) mod stock;
mod stragglers;
mod tainting;
pub(crate) mod tape;
#[cfg(test)]
mod tests;
mod window;

pub use reserve::Reserve;
pub use rules::Motion;
pub(crate) use sizing::enough_dealers;
pub use spoilage::Spoilage;
pub use state::{
    Cut, Lot, LotPhase, LotState, LotUse, Preprocessing, Refill, Setbacks, Slice, StockRoom,
};
#[cfg(any(test, feature = "hooks"))]
pub use {lots::DRAFTS, stock::item_places};

use crate::LotId;
use serde::{Deserialize, Serialize};
use tidewater_sharing::reduction::Stage;

/// Something that a king asks for, or is asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Topic {
    /// The answerer's masked shares for the asker's slice.
    Answer {
        /// The lot.
        lot: LotId,
        /// Which of the slice's two reductions.
        stage: Stage,
        /// Whether a digest will not do.
        whole: bool,
    },
    /// What the answerer has reduced as king of this lot, once the log has named it.
    Product(LotId),
    /// The same as soon as it is made, so that it travels while the log names it. A king that has
    /// lost its disk may name another.
    Draft(LotId),
}

impl Topic {
    pub(crate) fn is_bulk(self) -> bool {
        match self {
            Self::Answer { stage, whole, .. } => stage == Stage::Product && whole,
            Self::Product(_) | Self::Draft(_) => true,
        }
    }
}

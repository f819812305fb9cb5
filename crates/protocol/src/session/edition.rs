//! What a bank says of its standing orders in the log.

use crate::{OrderTag, OrderTags};
use serde::{Deserialize, Serialize};

/// All of a bank's standing orders at one time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edition {
    /// How many editions of the bank's this roster's ledger took before. So one that is ordered late or
    /// twice replaces none that its author had not seen.
    pub serial: u64,
    /// The orders, and the stamps of what is [`Stamped`].
    pub orders: OrderTags,
}

/// What else of a bank's a backup could bring back. An edition has its newest stamp, beside the orders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stamped {
    /// Its node's data.
    Disk,
    /// Its named tokens.
    Tokens,
}

impl Stamped {
    /// Each of them.
    pub const ALL: [Self; 2] = [Self::Disk, Self::Tokens];

    /// What an edition lists it under. No order's prefix has a space.
    pub fn slot(self) -> OrderTag {
        OrderTag::of(&match self {
            Self::Disk => "the disk",
            Self::Tokens => "the tokens",
        })
    }
}

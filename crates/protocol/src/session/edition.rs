//! What a bank says of its standing orders in the log.

use crate::OrderTags;
use serde::{Deserialize, Serialize};

/// All of a bank's standing orders at one time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edition {
    /// How many editions of the bank's this roster's ledger took before. So one that is ordered late or
    /// twice replaces none that its author had not seen.
    pub serial: u64,
    /// The orders.
    pub orders: OrderTags,
}

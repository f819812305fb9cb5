//! The ledger: the deterministic state machine over the log.
//!
//! It counts votes by distinct authors, and says which sessions, dealings, lots and slices exist
//! and in what state. Votes only record; [`Ledger::apply`] draws the consequences once per commit.
//! A vote that makes no sense, from a liar or merely late, is ignored for a named reason.

mod counters;
mod invariants;
mod lasting;
mod ration;
mod released;
#[cfg(test)]
mod released_tests;
mod rules;
mod state;
#[cfg(test)]
mod tests;

pub use crate::{
    avss::state::{Avss, Complaint, Dealing, Grounds, Repairs},
    dispersal::state::{Blob, BlobKind},
    filers::state::{Base, Book, Filers, Tranche},
    online::state::{Attempt, Online, TapeEntry},
    preprocessing::{Cut, Lot, LotPhase, LotState, LotUse, Preprocessing, Setbacks, Slice},
    session::state::{Filing, Session, SessionPhase},
};
pub(crate) use counters::Env;
pub use counters::{Counters, Ended};
pub use lasting::Lasting;
pub use ration::Ration;
pub use state::Ledger;

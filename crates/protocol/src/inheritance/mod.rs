//! Inheritance: how the first epoch takes over from a release that left no lasting state.
//!
//! That release's ledger is not carried over, so its members agree afresh on where its chain of
//! results ends. Each votes the last certificate that it holds, the highest among the first quorum
//! of votes ends the chain, and a quorum signs an ordinary transfer on it under the old roster.
//! Before that vote, each brings the names that it knows to be used.
//!
//! **Guarantee.** Every result that t+1 honest members had is in the inherited chain. No honest
//! member takes a command before it holds the transfer.
//!
//! **Departures.** A certificate beyond the transfer stays with its holders, and is given to nobody.

mod estate;
mod names;
#[cfg(test)]
mod names_tests;
mod rules;
mod state;
mod task;
#[cfg(test)]
mod tests;

pub use estate::{Estate, Unfinished, delivered};
pub use rules::Vote;
pub use state::{Heritage, Name, inherits};
pub(crate) use task::Heir;

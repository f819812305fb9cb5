//! Inheritance: how the roster that an upgrade derives ends the one that an earlier release ran.
//!
//! That release's ledger is not carried over, so its members agree afresh on where its chain of
//! results ends. Each votes the last certificate that it holds, the highest among the first quorum
//! of votes ends the chain, and a quorum signs an ordinary transfer on it under the old roster.
//!
//! **Guarantee.** Every result that t+1 honest members had is in the inherited chain. No honest
//! member takes a command before it holds the transfer.
//!
//! **Departures.** A certificate beyond the transfer stays with its holders, and is given to nobody.

mod estate;
mod rules;
mod task;
#[cfg(test)]
mod tests;

pub use estate::{Estate, Unfinished, delivered};
pub use rules::{Heritage, Vote};
pub(crate) use task::Heir;

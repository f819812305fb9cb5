//! The ledger and the engine: one party's protocol, without sockets, disk or clock of its own.
//!
//! Three rules shape it.
//!
//! 1. **One log decides.** Whatever parties must agree on is in the [`Ledger`], a pure function of
//!    the ordered [`Vote`]s.
//! 2. **What a party says about its shares is a pure function of the ledger, the [`Request`] and
//!    its saved shares.** So it is safe to repeat, and a restart leaks nothing.
//! 3. **Timers save work; they never decide.**
//!
//! On every turn each task compares the ledger with what the party holds, and asks or votes for
//! what is missing. There is no separate path for recovery: a restarted party runs the same code.

mod api;
mod asking;
mod attestation;
mod context;
mod desk;
mod engine;
#[cfg(test)]
mod exchange_tests;
mod filing;
pub mod ledger;
mod limits;
mod message;
mod proposals;
mod report;
mod reputation;
mod results;
mod review;
mod serving;
mod status;
mod storage;
mod vote;
mod work;

pub use api::*;
pub use attestation::*;
pub use engine::{Conduct, Engine};
pub use ledger::Ledger;
pub use limits::*;
pub use message::*;
pub use serving::parts;
pub use status::*;
pub use vote::*;

/// With `?`, gives up unless a condition holds. Giving up is no error: a vote that breaks a rule is
/// ignored, and a task that cannot go on looks again on the next turn.
#[must_use]
fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

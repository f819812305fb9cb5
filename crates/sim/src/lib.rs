//! A deterministic simulator: the real log and engine of every party, on one thread and in virtual
//! time, with an adversary in charge of the network, the disks and up to t parties.
//!
//! A [`Scenario`] says what happens, and is drawn from a seed or written by hand. A [`World`] runs
//! it while separate checkers watch each [`Promise`]. A [`campaign`] runs many on all cores.
//!
//! A seed replays exactly, on the same commit.
//!
//! ```text
//! cargo test -p tidewater-sim                                   # some hundred seeds, and the scripted tests
//! cargo run -p tidewater-sim -- seeds liars --count 10000       # or honest, crashes, restores, refills, disks, filers, readers, kept, keys, whole, all
//! cargo run -p tidewater-sim -- seeds all --handover            # each run crosses three changes of roster
//! cargo run -p tidewater-sim -- series                          # a lying publisher, through a change of roster
//! cargo run -p tidewater-sim -- orders all                      # standing orders under the faults of a mix, likewise
//! cargo run -p tidewater-sim -- writes                          # a crash at every write of one night
//! cargo run -p tidewater-sim -- seeds all --from 785 --count 1 --verbose
//! ```
//!
//! A campaign prints each case that breaks a promise, and counts of the rare paths that it took. It
//! exits with 1 if a case failed. `--verbose` adds the scenario, the ledger and each party's state
//! at the breach. Use the default profile: it checks for overflow, and a panic fails only its own
//! case.
//!
//! `draw` says what a seed draws, `check` what is checked, and `world` how to script a test.
//!
//! # Limits
//!
//! - The transport, the store and the node's threads are not run, nor is the node's throttle on
//!   each peer. The lab covers them.
//! - A standing order's nights open, but have no books. So no order reads a kept night.
//! - No program has `field` inputs, so only secret keys have anything shared modulo 2^61−1. The lab's circuit covers
//!   those inputs. Only scripted nights multiply matrices.
//! - Only uplinks have a bandwidth, and no answer is large enough to travel in parts.
//! - Liars do not adapt to what they learn or time their answers, and the schedule does not know
//!   the coin. The log's own tests use a schedule that does.
//! - The statistics find a bias or a missing or reused mask, not every algebraic relation. The rank
//!   tests of `crates/sharing` cover single dealings and reductions.

pub mod campaign;
mod check;
mod client;
mod diagnosis;
mod draw;
pub mod epochs;
mod filer;
mod founding;
pub mod handover;
mod keeping;
mod network;
mod node;
pub mod orders;
mod plot;
mod program;
mod reader;
mod scenario;
mod seal;
pub mod series;
mod spool;
mod upgraders;
mod uplink;
mod world;

pub use check::{Breach, Promise, Tally};
pub use draw::Mix;
pub use filer::Filer;
pub use keeping::Keeping;
pub use network::{Packet, Traffic, Weather};
pub use node::{Loss, Machine, Moment};
pub use plot::{Milestone, Step};
pub use program::Program;
pub use reader::Fetched;
pub use scenario::{Fate, Habits, Night, Scenario};
pub use world::{Report, World};

/// The generator behind every draw. Its output is the same on every platform.
type Dice = rand_chacha::ChaCha8Rng;

/// The set of these parties.
pub fn set(parties: impl IntoIterator<Item = tidewater_base::Party>) -> tidewater_base::PartySet {
    parties.into_iter().collect()
}

/// A duration of this many milliseconds.
pub const fn ms(count: u64) -> std::time::Duration {
    std::time::Duration::from_millis(count)
}

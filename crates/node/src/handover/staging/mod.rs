//! The way from this release to a later one. [`upgrade`](crate::handover::upgrade) is the later one's side.
//!
//! The owner stages an installed release, which its own binary checks. At the approved time the node makes
//! way for that binary's test run, comes back, and tells the ledger how it went. It gives the folder to the new
//! release only with a quorum's signatures on the very release that is staged.
//!
//! Once this release is out, no later one can mend any of this.
//!
//! # What never changes
//!
//! Releases share only these. Each has a file in `tests/golden/frozen`, and may only gain what old
//! code can ignore.
//!
//! - The file `release`: One number, or else the field `release` of `roster.json`. Every command
//!   but the next two first runs that release's binary. A roster without that field is the converter's.
//! - `upgrade probe` and `upgrade test-run`: Their arguments, JSON and exit codes.
//! - The *notice*: Up to eight rosters with their signed transfers, from the one before the
//!   caller's. Each transfer has `release`, `rulebook`, `version` and `clients_from`, the oldest
//!   release whose clients are served. On the peers' port, the lasting state may come with an upgrade,
//!   and then `absent`: the members that have not followed it.
//! - The ways to get it: `GET /v1/notice?since=FINGERPRINT` at a listener, with a filer's pass. And
//!   plain QUIC on the peers' port, for any past or present member's link key. Each second, a node
//!   asks one member that it has no link to, or one that has called it for an unknown roster.
//! - All that is said at a door or a gateway, since the notice may have to pass one.

mod child;
mod contract;
mod orders;
mod staged;
mod status;
mod testing;

pub(crate) use contract::KEPT_SHARES;
pub use contract::{Probed, TestEvent, TestOrder};
pub(crate) use orders::{approve, stage, unstage};
pub(crate) use staged::{Staged, forget, keep};
pub(crate) use status::{planned, status};
pub(crate) use testing::{Tester, erase_scratch};

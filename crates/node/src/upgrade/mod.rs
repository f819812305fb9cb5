//! The way from any earlier release to this one: a handover to a roster with the same cards.
//!
//! | Stage | Begins | The earlier release |
//! | --- | --- | --- |
//! | Trial | At the first start. The node works on a converted copy of the archive, and founds the new roster | Can still use the folder |
//! | Inheritance | When a quorum has founded it. The engine agrees with its peers on the last old result | Refuses the folder |
//! | Done | When a quorum has signed the handover | Its stores are erased |
//!
//! No vote of an earlier release is replayed, and its shares are of no use. So a session that was
//! open stays interrupted until it is run again.

mod access;
mod check;
mod convert;
mod copies;
mod earlier;
mod first;
mod guard;
pub(crate) mod interrupted;
mod migrations;
mod orders;
mod reports;
mod scratch;
mod submissions;
mod trial;

pub use check::{UpgradeCheck, check_upgrade};
pub(crate) use trial::Trial;

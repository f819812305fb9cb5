//! The way from any earlier release to this one: a handover to a roster with the same cards.
//!
//! A release that can [stage](crate::handover::staging) runs this one's [`probe()`] and [`test_run()`], and its ledger
//! chooses the handover. The node then only has to [`succeed`] it. The first four releases end on a flag day:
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
mod jobs;
mod migrations;
mod orders;
mod probe;
mod reports;
mod scratch;
mod submissions;
mod succession;
mod test_run;
mod trial;

pub use check::{UpgradeCheck, check_upgrade};
pub(crate) use jobs::as_it_ran;
pub use probe::probe;
pub(crate) use succession::succeed;
pub use test_run::test_run;
pub(crate) use trial::Trial;

//! Changes of roster or release.
//!
//! A node that has approved the next roster rehearses its founding, while the old one serves.
//! It votes for the change once it has seen the new charter, and switches as soon as it holds the
//! old quorum's succession: from its own engine, from a peer, or from its operator. It then answers
//! for the old roster only to pass that succession on.
//!
//! The new roster's engine stays inactive without the succession. Two rosters that served one night
//! would publish it for two sets of contributors, whose difference is a bank's book.

mod approval;
mod consent;
mod hearsay;
mod later;
mod left;
mod lineage;
pub(crate) mod notice;
mod notices;
mod reconcile;
mod retired;
mod serving;
mod settle;
pub(crate) mod staging;
mod state;
mod supervisor;
pub(crate) mod upgrade;
mod witnesses;

pub(crate) use approval::{Approving, approve, check_time, chosen, decide, status, withdraw};
pub(crate) use notices::ask_around;
pub(crate) use settle::stores;
pub(crate) use supervisor::Supervisor;

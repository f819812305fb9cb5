//! Series: the standing terms of a prefix, its publisher's tables, and the version that each night runs on.
//!
//! **Guarantee.** Standing terms are in force only once a quorum's orders name them. Tables are reviewed
//! only once t+1 banks have named them. A version is in force only once a quorum has saved and checked it.
//! Each night has one version, which is fixed before any order approves it, and stays unless t+1 banks
//! cannot approve it. So whatever the publisher does, approvals do not split, and a total is shown only for
//! a group that an honest bank has reviewed. Tables count only under a program that declares them as the one
//! that read them did, and reviews only under the terms that they were given for.
//!
//! **Source.** A replicated register with one writer, whose writes a quorum validates.
//!
//! **Departures.** A write is not taken or refused whole. The job is built from it and the reviewed tables.

mod allotting;
mod api;
mod catalogue;
mod check;
mod day;
mod deposits;
mod documents;
mod holidays;
mod nights;
mod publishing;
pub(crate) mod released;
mod reviews;
mod rules;
mod shape;
mod shelter;
pub(crate) mod state;
mod task;
mod terms;
#[cfg(test)]
mod tests;
mod weighing;

pub use api::{Command, SeriesStatus};
pub use day::Day;
pub use deposits::{Deposit, Deposits};
pub use documents::{DOCUMENTS, Document};
pub use publishing::Publishing;
pub use rules::Vote;
pub use state::{
    Fixed, LastNight, Listed, Order, Publication, Series, Signed, Signer, TermsId, Version,
};
pub(crate) use task::Editor;
pub use terms::{StandingTerms, split};

//! What runs the protocols: the engine's turns, the exchange of requests, the disk, and what a party
//! knows of its peers.

mod asking;
pub(crate) mod canvass;
pub(crate) mod context;
pub(crate) mod engine;
mod lacks;
pub(crate) mod lull;
pub(crate) mod night;
pub(crate) mod ranking;
mod report;
pub(crate) mod reputation;
mod review;
pub(crate) mod serving;
pub(crate) mod storage;
mod tasks;
pub(crate) mod view;
pub(crate) mod waits;
mod watch;

#[cfg(test)]
mod exchange_tests;

//! What every task works with: the exchange of requests, the disk, the waits, and what a party knows
//! of its peers.

pub(crate) mod asking;
pub(crate) mod canvass;
pub(crate) mod chores;
pub(crate) mod cx;
pub(crate) mod effort;
pub(crate) mod lull;
pub(crate) mod pleas;
pub(crate) mod pursuit;
pub(crate) mod ranking;
pub(crate) mod reputation;
pub(crate) mod rest;
pub(crate) mod restless;
pub(crate) mod search;
pub(crate) mod serving;
pub(crate) mod storage;
pub(crate) mod view;
pub(crate) mod waits;

#[cfg(test)]
mod exchange_tests;

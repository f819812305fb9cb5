//! Whole clusters on a seeded, simulated network.

mod chaos;
mod cluster;
mod latency;

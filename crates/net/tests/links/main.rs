//! Whole nodes talking over the loopback interface.

mod cluster;
mod delivery;
mod lifecycle;
mod lockstep;
mod mocks;
mod notices;
mod rates;
mod rosters;
mod stalls;
mod tunnels;

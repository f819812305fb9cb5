//! Nodes that take turns on the test's thread, under a clock that only the test moves.

use crate::cluster::{Node, PATIENCE, join};
use std::{
    cell::RefCell,
    time::{Duration, Instant},
};
use tidewater_net::{Conditions, Config, Impairment, Lockstep, Membership};

thread_local! {
    static PORTS: RefCell<Lockstep> = RefCell::default();
}

pub fn now() -> Instant {
    PORTS.with_borrow(Lockstep::now)
}

pub fn sleep(time: Duration) {
    PORTS.with_borrow_mut(|ports| ports.run_for(time));
}

pub fn eventually(what: &str, holds: impl Fn() -> bool) {
    let start = now();
    while !holds() {
        assert!(now() - start < PATIENCE, "never saw: {what}");
        sleep(Duration::from_millis(10));
    }
}

pub fn start(membership: Membership, config: Config, conditions: Conditions) -> Node {
    let impairment = Impairment::new(conditions);
    let port = PORTS.with_borrow_mut(|ports| ports.open(config, impairment.clone())).unwrap();
    join(&port, membership, impairment)
}

/// Stops the node that was started in this place, for a time.
pub fn stop(place: usize, time: Duration) {
    PORTS.with_borrow_mut(|ports| ports.stop(place, time));
}

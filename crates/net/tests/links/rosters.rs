//! Several rosters share a port, and come and go without disturbing each other.

use crate::cluster::{Cluster, Node, eventually, pattern, wan};
use std::{thread::sleep, time::Duration};
use tidewater_base::{Digest, Identity};
use tidewater_net::{Event, Lane, LinkError, Membership};

/// The same hosts in a roster with other keys, in which the first two have swapped places.
fn successor(cluster: &Cluster, host: usize) -> Membership {
    let identity = Identity::for_tests(4, 2).remove(1 - host);
    let mut membership = Membership::new(&identity, cluster.addresses.clone(), Digest([0; 32]));
    membership.addresses.swap(0, 1);
    membership
}

fn leave(node: &Node) {
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(node.network.close());
}

#[test]
fn two_rosters_on_one_port_keep_their_messages_apart() {
    let cluster = Cluster::new();
    let (old_a, old_b) = cluster.pair(wan(20, 2.0));
    let new_a = old_a.also(successor(&cluster, 0));
    eventually("a refusal", || new_a.network.peers()[0].last_error == Some(LinkError::WrongRoster));
    let new_b = old_b.also(successor(&cluster, 1));
    new_a.expect_up(0);
    new_b.expect_up(1);
    for _ in 0..5 {
        old_a.send(1, Lane::Bulk, pattern(700_000));
        new_a.send(0, Lane::Bulk, pattern(600_000));
    }
    for _ in 0..5 {
        assert_eq!(old_b.message().2, pattern(700_000));
        assert_eq!(new_b.message().2, pattern(600_000));
    }

    leave(&old_a);
    old_b.expect_down(0);
    new_b.send(1, Lane::Log, pattern(9));
    assert_eq!(new_a.message().2, pattern(9));
    let again = new_a.also(cluster.member(0));
    again.expect_up(1);
    assert!(new_a.events.try_recv().is_err() && new_b.events.try_recv().is_err());
}

#[test]
fn a_retired_roster_dials_nobody_but_answers_a_laggard() {
    let cluster = Cluster::new();
    let (a, b) = cluster.pair(wan(20, 0.0));
    a.network.retire();
    b.network.retire();
    a.expect_down(1);
    b.expect_down(0);
    sleep(Duration::from_millis(1500));
    assert!(a.events.try_recv().is_err() && b.events.try_recv().is_err());
    let laggard = cluster.start(2, wan(20, 0.0));
    a.expect_up(2);
    eventually("two links", || laggard.network.peers().iter().filter(|peer| peer.up).count() == 2);
    laggard.send(0, Lane::Prompt, pattern(9));
    assert_eq!(a.message().2, pattern(9));
}

#[test]
fn a_retired_roster_answers_a_laggard_over_a_round_trip_of_fourteen_seconds() {
    let cluster = Cluster::new();
    let retired = cluster.start(0, wan(7000, 0.0));
    retired.network.retire();
    let laggard = cluster.start(1, wan(7000, 0.0));
    for node in [&retired, &laggard] {
        let event = node.events.recv_timeout(Duration::from_secs(240));
        assert!(matches!(event, Ok(Event::Up(_))), "{event:?}");
    }
}

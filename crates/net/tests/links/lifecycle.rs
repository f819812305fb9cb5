//! Links come up, break, return, and explain why they do not.

use crate::cluster::{Cluster, Node, cut_off, eventually, pattern, start, wan};
use std::{
    thread::sleep,
    time::{Duration, Instant},
};
use tidewater_base::{Digest, Identity, Secrets};
use tidewater_net::{Conditions, Config, Event, Lane, LinkError, Membership, Port, StartError};

#[test]
fn simultaneous_dials_give_each_pair_one_link() {
    let cluster = Cluster::new();
    let nodes: Vec<_> = (0..4).map(|i| cluster.start(i, wan(10 + 40 * i as u64, 1.0))).collect();
    sleep(Duration::from_secs(2));
    for (me, node) in nodes.iter().enumerate() {
        let mut ups: Vec<_> = (0..3).map(|_| format!("{:?}", node.event())).collect();
        ups.sort();
        let others = (0..4).filter(|&other| other != me);
        assert_eq!(ups, others.map(|other| format!("Up({other})")).collect::<Vec<_>>());
        assert!(node.events.try_recv().is_err());
    }
    let status = &nodes[0].network.peers()[1];
    assert!(status.rtt.unwrap() >= Duration::from_millis(60) && status.last_error.is_none());
    assert_eq!(status.release.as_deref(), Some(env!("CARGO_PKG_VERSION")));
    assert!(status.clock_skew_ms().unwrap().abs() < 1500, "{status:?}");
}

#[test]
fn a_crashed_peer_is_back_before_its_silence_is_noticed() {
    for (crashing, surviving) in [(0, 1), (1, 0)] {
        let cluster = Cluster::new();
        let nodes = <[_; 2]>::from(cluster.pair(wan(20, 0.0)));
        nodes[crashing].impairment.set(cut_off());
        nodes[crashing].close();
        sleep(Duration::from_millis(100));
        let restart = Instant::now();
        let reborn = cluster.start(crashing, wan(20, 0.0));
        reborn.expect_up(surviving);
        nodes[surviving].expect_down(crashing);
        nodes[surviving].expect_up(crashing);
        assert!(restart.elapsed() < Duration::from_millis(1400), "{:?}", restart.elapsed());
        nodes[surviving].send(crashing, Lane::Log, pattern(9));
        assert_eq!(reborn.message().2, pattern(9));
    }
}

#[test]
fn a_link_comes_up_and_carries_messages_over_a_round_trip_of_fourteen_seconds() {
    let cluster = Cluster::new();
    let [a, b] = [0, 1].map(|party| cluster.start(party, wan(7000, 0.0)));
    for node in [&a, &b] {
        let event = node.events.recv_timeout(Duration::from_secs(150));
        assert!(matches!(event, Ok(Event::Up(_))), "{event:?}");
    }
    a.send(1, Lane::Log, pattern(9));
    assert_eq!(b.message().2, pattern(9));
    b.send(0, Lane::Log, pattern(9));
    assert_eq!(a.message().2, pattern(9));
}

#[test]
fn a_stopping_node_says_so_and_frees_its_port() {
    let cluster = Cluster::new();
    let (a, b) = cluster.pair(wan(20, 0.0));
    b.close();
    a.expect_down(1);
    let error = a.network.peers()[1].last_error.clone().unwrap();
    assert!(error.to_string().contains("the node stopped"), "{error}");
    cluster.start(1, wan(20, 0.0)).expect_up(0);
}

#[test]
fn a_short_outage_loses_nothing_and_a_long_one_breaks_the_link() {
    let (a, b) = Cluster::new().pair(wan(100, 0.0));
    b.impairment.set(cut_off());
    a.send(1, Lane::Prompt, pattern(300_000));
    sleep(Duration::from_secs(3));
    assert!(a.network.peers()[1].silent > Duration::from_millis(2500));
    b.impairment.set(wan(100, 0.0));
    assert_eq!(b.message().2, pattern(300_000));
    sleep(Duration::from_secs(1));
    assert!(a.network.peers()[1].silent < Duration::from_millis(2500));
    assert!(a.events.try_recv().is_err());
    assert!(a.network.peers()[1].mbit_s > 500.0, "an outage is no congestion");

    b.impairment.set(cut_off());
    let cut = Instant::now();
    a.expect_down(1);
    b.expect_down(0);
    assert!(cut.elapsed() < Duration::from_secs(8), "{:?}", cut.elapsed());
    assert_eq!(a.network.peers()[1].last_error, Some(LinkError::Unreachable));
    b.impairment.set(wan(100, 0.0));
    a.expect_up(1);
    b.expect_up(0);
}

#[test]
fn what_an_outage_swallowed_follows_soon_after_it() {
    let (a, b) = Cluster::new().pair(wan(50, 0.0));
    // No schedule of probes that backs off, or waits for a keep-alive, is lucky in all of these.
    for outage_ms in [1900, 2300, 2700] {
        sleep(Duration::from_millis(500));
        b.impairment.set(cut_off());
        a.send(1, Lane::Prompt, pattern(300_000));
        sleep(Duration::from_millis(outage_ms));
        b.impairment.set(wan(50, 0.0));
        let end = Instant::now();
        assert_eq!(b.message().2, pattern(300_000));
        assert!(end.elapsed() < Duration::from_millis(900), "{:?}", end.elapsed());
    }
}

#[test]
fn each_reason_for_a_missing_link_is_named() {
    let cluster = Cluster::of(5);
    let clean = Conditions::default();
    // Party 3 sits at party 1's address and cannot find party 0. A stranger sits at party 2's.
    let lost = Membership { addresses: vec!["nowhere".into(); 5], ..cluster.member(3) };
    let misplaced = start(lost, cluster.config(1), clean);
    let other = Identity::for_tests(5, 2).remove(2);
    let stranger = Membership::new(&other, cluster.addresses.clone(), Digest([0; 32]));
    let stranger = start(stranger, cluster.config(2), clean);
    let outdated = Membership { rules: Digest([1; 32]), ..cluster.member(4) };
    let outdated = start(outdated, cluster.config(4), clean);
    let node = cluster.start(0, clean);
    let expected = [
        LinkError::WrongKey,
        LinkError::WrongRoster,
        LinkError::Unreachable,
        LinkError::WrongRules,
    ];
    let expected = expected.map(Some);
    eventually("the four errors", || {
        node.network.peers()[1..].iter().map(|peer| &peer.last_error).eq(&expected)
    });
    assert!(matches!(misplaced.network.peers()[0].last_error, Some(LinkError::Unresolved(_))));
    for node in [node, misplaced, stranger, outdated] {
        assert!(node.events.try_recv().is_err());
    }
}

#[test]
fn the_right_roster_without_a_link_key_admits_nobody() {
    for (member, claimed) in [(0, 1), (1, 0)] {
        let cluster = Cluster::new();
        let node = cluster.start(member, Conditions::default());
        let mut keyless = cluster.member(claimed);
        keyless.link_key = Secrets::from_seed([9; 32]).link_key();
        let keyless = start(keyless, cluster.config(claimed), Conditions::default());
        eventually("a refusal in each direction", || {
            node.network.peers()[claimed].last_error == Some(LinkError::WrongKey)
                && matches!(keyless.network.peers()[member].last_error, Some(LinkError::Closed(_)))
        });
        assert!(node.events.try_recv().is_err() && keyless.events.try_recv().is_err());
    }
}

#[test]
fn one_resolvable_name_is_enough_for_a_link() {
    let cluster = Cluster::at("127.0.0.1", 4);
    let mut members = [0, 1]
        .map(|party| Membership { addresses: vec!["nowhere".into(); 4], ..cluster.member(party) });
    members[1].addresses[0] = cluster.addresses[0].replace("127.0.0.1", "localhost");
    // Only a node that is on loopback itself follows a name there.
    members[1].addresses[1] = cluster.addresses[1].clone();
    let [a, b] = [0, 1]
        .map(|party| start(members[party].clone(), cluster.config(party), Conditions::default()));
    a.expect_up(1);
    b.expect_up(0);
}

#[test]
fn a_peer_that_takes_nothing_is_reset_at_the_cap() {
    let (a, b) = Cluster::new().pair(Conditions::default());
    let megabyte = pattern(1 << 20);
    let send = |count| (0..count).for_each(|_| a.send(1, Lane::Bulk, megabyte.clone()));
    send(500);
    let _unhandled = b.message();
    // Otherwise the link could be back in time for the last of these.
    b.impairment.set(cut_off());
    send(300);
    a.expect_down(1);
    assert_eq!(a.network.peers()[1].last_error, Some(LinkError::Overflow));
    eventually("an empty queue", || a.network.backlog(1) == 0);
    b.impairment.set(Conditions::default());
    a.expect_up(1);
    assert_eq!(a.network.backlog(1), 0);
    while !matches!(b.event(), Event::Up(0)) {}
}

#[test]
fn a_port_with_many_sockets_links_every_peer_and_admits_no_second_node() {
    let cluster = Cluster::of(16);
    let nodes: Vec<_> = (0..16).map(|party| cluster.start(party, Conditions::default())).collect();
    for node in &nodes {
        eventually("15 links", || node.network.peers().iter().filter(|peer| peer.up).count() == 15);
    }
    let second = Port::open(cluster.config(0));
    assert!(matches!(second.err(), Some(StartError::Listen(..))));
}

#[test]
fn bad_settings_are_refused() {
    let cluster = Cluster::new();
    let refusal = |config| Port::open(config).err();
    for config in
        [Config { mtu: Some(576), ..cluster.config(0) }, Config { mbit_s: 0, ..cluster.config(0) }]
    {
        assert!(matches!(refusal(config), Some(StartError::Config(_))));
    }
    let holder = Port::open(cluster.config(0)).unwrap();
    let nameless = Membership { addresses: Vec::new(), ..cluster.member(0) };
    assert!(matches!(holder.join(nameless, drop).err(), Some(StartError::Config(_))));
    assert!(matches!(refusal(cluster.config(0)), Some(StartError::Listen(..))));
}

/// Each side's first flight is two packets, for the size of its post-quantum key.
#[test]
fn links_come_up_and_come_back_although_a_fifth_of_all_packets_are_lost() {
    let cluster = Cluster::of(6);
    let mut nodes: Vec<_> = (0..6).map(|party| cluster.start(party, wan(50, 20.0))).collect();
    for restarted in [0, 5, 2] {
        let began = Instant::now();
        eventually("every link", || {
            let up = |node: &Node| node.network.peers().iter().filter(|peer| peer.up).count();
            nodes.iter().all(|node| up(node) == 5)
        });
        println!("all links are up after {:.1?}", began.elapsed());
        nodes[restarted].impairment.set(cut_off());
        nodes[restarted].close();
        nodes[restarted] = cluster.start(restarted, wan(50, 20.0));
    }
}

#[test]
fn two_banks_that_are_each_three_seconds_away_keep_one_link() {
    let cluster = Cluster::new();
    let began = Instant::now();
    let (a, b) = cluster.pair(wan(2900, 1.0));
    println!("up after {:.1?}", began.elapsed());
    a.send(1, Lane::Log, pattern(300));
    assert_eq!(b.message().2, pattern(300));
    sleep(Duration::from_secs(8));
    assert!(a.events.try_recv().is_err() && b.events.try_recv().is_err());
}

/// The lower party of a pair picks the connection, so the twin is tried on either side.
#[test]
fn a_node_learns_of_a_twin_with_its_key_and_a_restart_is_none() {
    for (own, other) in [(0, 1), (1, 0)] {
        let cluster = Cluster::new();
        let peer = cluster.start(other, wan(5, 0.0));
        let sees_twin = |node: &crate::cluster::Node| node.network.peers()[other].sees_twin;
        let dying = cluster.start(own, wan(5, 0.0));
        dying.expect_up(other);
        // It dies without a word, and its successor has another port.
        dying.impairment.set(cut_off());
        let elsewhere =
            |seat| Config { listen: cluster.config(seat).listen, ..cluster.config(own) };
        let second = start(cluster.member(own), elsewhere(2), wan(5, 0.0));
        second.expect_up(other);
        assert!(!sees_twin(&second));

        let third = start(cluster.member(own), elsewhere(3), wan(5, 0.0));
        eventually("the twin", || {
            // A link that carries nothing could pass for a dead one.
            second.send(other, Lane::Log, pattern(10));
            sees_twin(&second) || sees_twin(&third)
        });
        assert!(!peer.network.peers()[own].sees_twin);
    }
}

#[test]
fn the_node_that_keeps_its_link_learns_of_its_twin_too() {
    let cluster = Cluster::new();
    let (_peer, first) = cluster.pair(wan(5, 0.0));
    let config = Config { listen: cluster.config(2).listen, ..cluster.config(1) };
    let second = start(cluster.member(1), config, wan(5, 0.0));
    eventually("both are told", || {
        // A link that carries nothing could pass for a dead one.
        (0..20).for_each(|_| {
            first.send(0, Lane::Log, pattern(10));
            sleep(Duration::from_millis(2));
        });
        [&first, &second].iter().all(|node| node.network.peers()[0].sees_twin)
    });
}

#[test]
fn twins_that_take_a_quiet_link_in_turn_are_both_told() {
    let cluster = Cluster::new();
    let (_peer, first) = cluster.pair(wan(0, 0.0));
    let config = Config { listen: cluster.config(2).listen, ..cluster.config(1) };
    let second = start(cluster.member(1), config, wan(0, 0.0));
    eventually("both are told", || {
        [&first, &second].iter().all(|node| node.network.peers()[0].sees_twin)
    });
}

/// To a peer that was paused, a dead run's last packets and its successor's call come together.
#[test]
fn a_run_that_the_peer_hears_only_for_a_moment_longer_is_no_twin() {
    let cluster = Cluster::new();
    let (_peer, dying) = cluster.pair(wan(5, 0.0));
    let config = Config { listen: cluster.config(2).listen, ..cluster.config(1) };
    let successor = start(cluster.member(1), config, wan(5, 0.0));
    eventually("the peer prefers the old run", || {
        (0..20).for_each(|_| {
            dying.send(0, Lane::Log, pattern(10));
            sleep(Duration::from_millis(2));
        });
        let error = successor.network.peers()[0].last_error.clone();
        error.is_some_and(|error| error.to_string().contains("kept for run"))
    });
    dying.close();
    eventually("the successor has the link", || successor.network.peers()[0].up);
    assert!(!successor.network.peers()[0].sees_twin);
}

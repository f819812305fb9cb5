//! Nodes find narrow uplinks and downlinks by themselves, and keep urgent messages prompt on them.
//!
//! These run in lockstep, since a thread that waits for a core looks just like a queue on the path.

use crate::{
    cluster::{Cluster, Node, pattern, wan},
    lockstep::{eventually, now, sleep, start},
};
use std::time::Duration;
use tidewater_net::{Conditions, Config, Event, Lane};

const N: usize = 7;

/// Linked nodes, of which the first has these conditions.
fn consortium(first: Conditions) -> Vec<Node> {
    let cluster = Cluster::of(N);
    let conditions = |party| if party == 0 { first } else { wan(20 + 5 * party as u64, 1.0) };
    let nodes: Vec<_> = (0..N)
        .map(|party| start(cluster.member(party), cluster.config(party), conditions(party)))
        .collect();
    for node in &nodes {
        let told = || node.network.peers().into_iter().filter_map(|peer| peer.incoming_mbit_s);
        eventually("a report on every link", || told().count() == N - 1);
    }
    nodes
}

/// Keeps bulk queued on the flows, and returns the Mbit/s that arrive.
fn saturate(nodes: &[Node], flows: &[(usize, usize)], seconds: u64) -> f64 {
    let start = now();
    let message = pattern(50_000);
    let mut bytes = 0;
    while (now() - start).as_secs() < seconds {
        for &(from, to) in flows {
            let queued = nodes[from].network.backlog(to) / message.len();
            (queued..40).for_each(|_| nodes[from].send(to, Lane::Bulk, message.clone()));
        }
        sleep(Duration::from_millis(20));
        for event in nodes.iter().flat_map(|node| node.events.try_iter()) {
            match event {
                Event::Message { bytes: message, .. } => bytes += message.len(),
                event => assert!(matches!(event, Event::Up(_)), "{event:?}"),
            }
        }
    }
    bytes as f64 * 8e-6 / seconds as f64
}

#[test]
fn a_narrow_uplink_is_learnt_and_peers_are_told() {
    let nodes = consortium(Conditions { mbit_s: Some(10), ..wan(30, 1.0) });
    let flows: Vec<_> = (1..N).map(|to| (0, to)).collect();
    saturate(&nodes, &flows, 6);
    let [before, _] = nodes[0].impairment.traffic();
    let mbit_s = saturate(&nodes, &flows, 6);
    let loss = nodes[0].impairment.traffic()[0].loss_percent_since(before);
    assert!(loss < 5.0 && mbit_s > 6.5, "{loss}% lost, {mbit_s} Mbit/s");
    let told = nodes[3].network.peers()[0].incoming_mbit_s.unwrap();
    assert!((7.0..14.0).contains(&nodes[0].network.uplink_mbit_s()) && told < 16.0, "{told}");
}

#[test]
fn a_narrow_uplink_is_sounded_before_the_first_transfer() {
    let nodes = consortium(Conditions { mbit_s: Some(10), ..wan(30, 0.0) });
    eventually("a budget near the uplink", || nodes[0].network.uplink_mbit_s() < 20.0);
    sleep(Duration::from_secs(2));
    let [sounding, _] = nodes[0].impairment.traffic();
    let flows: Vec<_> = (1..N).map(|to| (0, to)).collect();
    let mbit_s = saturate(&nodes, &flows, 6);
    let loss = nodes[0].impairment.traffic()[0].loss_percent_since(sounding);
    println!("{} packets lost in sounding, and then {loss:.1}% at {mbit_s:.1}", sounding.dropped);
    assert!(sounding.dropped < 1500 && loss < 8.0 && mbit_s > 6.0);
    assert!(nodes[1..].iter().all(|node| node.network.uplink_mbit_s() == 1000.0));
}

#[test]
fn a_narrow_downlink_slows_only_the_links_to_it() {
    let nodes = consortium(Conditions { down_mbit_s: Some(10), ..wan(30, 1.0) });
    let flows: Vec<_> = (1..N).map(|from| (from, 0)).collect();
    saturate(&nodes, &flows, 6);
    let [_, before] = nodes[0].impairment.traffic();
    let mbit_s = saturate(&nodes, &flows, 6);
    let loss = nodes[0].impairment.traffic()[1].loss_percent_since(before);
    assert!(loss < 8.0 && mbit_s > 6.0, "{loss}% lost, {mbit_s} Mbit/s");
    assert!(nodes[1..].iter().all(|node| node.network.uplink_mbit_s() == 1000.0));
}

#[test]
fn urgent_messages_and_a_book_overtake_the_resends_of_bulk() {
    let nodes = consortium(wan(30, 1.0));
    // The uplink narrows after it was sounded.
    sleep(Duration::from_secs(1));
    nodes[0].impairment.set(Conditions { mbit_s: Some(10), ..wan(30, 1.0) });
    // Nearly all of this is lost before the rate is known, and takes 15 s to send again.
    (0..3 * (N - 1)).for_each(|i| nodes[0].send(1 + i % (N - 1), Lane::Bulk, pattern(1_000_000)));
    eventually("a low budget", || nodes[0].network.uplink_mbit_s() < 12.0);
    for (lane, len) in [(Lane::Log, 500), (Lane::Prompt, 30_000), (Lane::Filing, 100_000)] {
        let start = now();
        (1..N).for_each(|to| nodes[0].send(to, lane, pattern(len)));
        for node in &nodes[1..] {
            let is_it = |event| matches!(event, Event::Message { lane: got, .. } if got == lane);
            eventually("the message", || node.events.try_iter().any(is_it));
        }
        assert!(now() - start < Duration::from_millis(2500), "{lane:?}: {:?}", now() - start);
    }
}

#[test]
fn a_longer_route_is_not_taken_for_a_queue_without_end() {
    let nodes = consortium(Conditions { mbit_s: Some(20), ..wan(30, 0.0) });
    saturate(&nodes, &[(0, 1)], 4);
    nodes[0].impairment.set(Conditions { mbit_s: Some(20), ..wan(70, 0.0) });
    saturate(&nodes, &[(0, 1)], 7);
    let mbit_s = saturate(&nodes, &[(0, 1)], 2);
    assert!(mbit_s > 9.0, "{mbit_s} Mbit/s");
}

#[test]
fn heavy_random_loss_is_not_taken_for_a_narrow_uplink() {
    let nodes = consortium(wan(30, 10.0));
    let flows: Vec<_> = (1..N).map(|to| (0, to)).collect();
    saturate(&nodes, &flows, 4);
    let mbit_s = saturate(&nodes, &flows, 2);
    assert!(mbit_s > 50.0, "{mbit_s} Mbit/s");
}

#[test]
fn runs_of_losses_are_not_taken_for_a_narrow_path_and_cost_few_round_trips() {
    let nodes = consortium(Conditions { burst_percent: 1.0, burst_packets: 20, ..wan(100, 1.0) });
    let flows: Vec<_> = (1..N).map(|to| (0, to)).collect();
    saturate(&nodes, &flows, 6);
    let slowest = (1..N).map(|to| nodes[0].network.peers()[to].mbit_s).fold(f64::MAX, f64::min);
    assert!(slowest > 50.0, "{slowest} Mbit/s");

    eventually("the end of the bulk", || {
        nodes.iter().for_each(|node| node.events.try_iter().for_each(drop));
        (1..N).all(|to| nodes[0].network.backlog(to) == 0)
    });
    sleep(Duration::from_secs(3));
    let mut prompt = 0;
    for _ in 0..50 {
        (1..N).for_each(|to| nodes[0].send(to, Lane::Log, pattern(300)));
        sleep(Duration::from_millis(120));
        let is_it = |event: &Event| matches!(event, Event::Message { lane: Lane::Log, .. });
        prompt += nodes[1..].iter().flat_map(|node| node.events.try_iter()).filter(is_it).count();
        sleep(Duration::from_millis(600));
        nodes.iter().for_each(|node| node.events.try_iter().for_each(drop));
    }
    // Without parity against runs, about 250 of these 300 would come in one hop.
    println!("{slowest:.0} Mbit/s, {prompt} prompt");
    assert!(prompt >= 280, "{prompt}");
}

#[test]
fn a_bottleneck_with_hardly_a_queue_is_still_found() {
    let queue = Some(Duration::from_millis(2));
    let nodes = consortium(Conditions { mbit_s: Some(100), queue, ..wan(30, 1.0) });
    let flows: Vec<_> = (1..N).map(|to| (0, to)).collect();
    saturate(&nodes, &flows, 6);
    let [before, _] = nodes[0].impairment.traffic();
    let mbit_s = saturate(&nodes, &flows, 6);
    let loss = nodes[0].impairment.traffic()[0].loss_percent_since(before);
    println!("{loss:.1}% lost, {mbit_s:.1} Mbit/s");
    assert!(loss < 25.0 && mbit_s > 25.0, "{loss}% lost, {mbit_s} Mbit/s");
}

#[test]
fn new_work_finds_at_once_whether_a_bad_spell_has_ended() {
    let nodes = consortium(Conditions { mbit_s: Some(1), ..wan(30, 1.0) });
    let flows: Vec<_> = (1..N).map(|to| (0, to)).collect();
    for (mbit_s, budgets) in [(Some(1), 0.0..2.0), (None, 100.0..1001.0)] {
        saturate(&nodes, &flows, 15);
        assert!(nodes[0].network.uplink_mbit_s() < 2.0);
        nodes[0].impairment.set(Conditions { mbit_s, ..wan(30, 1.0) });
        nodes[0].network.expect_transfers();
        saturate(&nodes, &flows, if mbit_s.is_some() { 8 } else { 2 });
        let budget = nodes[0].network.uplink_mbit_s();
        assert!(budgets.contains(&budget), "{budget} Mbit/s");
    }
}

/// Four nodes of 20 Mbit/s, on paths whose delay is drawn for each packet.
fn jittery(delay_ms: u64, packet_jitter_ms: u64, loss_percent: f64) -> Vec<Node> {
    let cluster = Cluster::new();
    let packet_jitter = Duration::from_millis(packet_jitter_ms);
    let conditions = Conditions { packet_jitter, ..wan(delay_ms, loss_percent) };
    let config = |party| Config { mbit_s: 20, ..cluster.config(party) };
    let nodes: Vec<_> =
        (0..4).map(|party| start(cluster.member(party), config(party), conditions)).collect();
    for node in &nodes {
        eventually("its links", || node.network.peers().iter().filter(|it| it.up).count() == 3);
    }
    nodes
}

#[test]
fn copies_that_overtake_small_messages_are_no_loss() {
    let nodes = jittery(25, 2, 0.0);
    for _ in 0..300 {
        (1..4).for_each(|to| nodes[0].send(to, Lane::Log, pattern(100)));
        sleep(Duration::from_millis(10));
    }
    let budget = nodes[0].network.uplink_mbit_s();
    assert!(budget > 10.0, "{budget} Mbit/s");
}

#[test]
fn jitter_of_each_packet_is_not_taken_for_a_narrow_uplink() {
    let nodes = jittery(50, 350, 1.0);
    let flows = [(0, 1), (0, 2), (0, 3)];
    saturate(&nodes, &flows, 8);
    let mbit_s = saturate(&nodes, &flows, 4);
    let budget = nodes[0].network.uplink_mbit_s();
    println!("{mbit_s:.1} Mbit/s arrive, of a budget of {budget:.1}");
    assert!(mbit_s > 6.0, "{mbit_s} Mbit/s of {budget}");
}

#[test]
fn filers_books_get_a_fifth_of_an_uplink_that_the_stock_would_fill() {
    let nodes = consortium(Conditions { mbit_s: Some(50), ..wan(30, 1.0) });
    saturate(&nodes, &Vec::from_iter((1..N).map(|to| (0, to))), 6);
    let (start, message) = (now(), pattern(50_000));
    let mut arrived = [0; Lane::ALL.len()];
    while now() - start < Duration::from_secs(10) {
        for (to, lane) in (1..N).flat_map(|to| [(to, Lane::Spare), (to, Lane::Carried)]) {
            let queued = nodes[0].network.backlog_in(to, lane) / message.len();
            (queued..20).for_each(|_| nodes[0].send(to, lane, message.clone()));
        }
        sleep(Duration::from_millis(20));
        for event in nodes.iter().flat_map(|node| node.events.try_iter()) {
            let Event::Message { lane, .. } = event else { panic!("{event:?}") };
            arrived[lane as usize] += 1;
        }
    }
    let percent = 100 * arrived[Lane::Carried as usize] / arrived.iter().sum::<usize>();
    assert!((16..=23).contains(&percent), "{arrived:?}");
}

//! Far parties that must gain on a log that liars keep busy.

use super::cluster::{Cluster, ms};
use super::dag;
use super::patience::delays;
use crate::wire::Message;
use crate::{Config, Input, MAX_VOTE};
use rand::Rng;
use std::{cell::Cell, rc::Rc, time::Duration};

const N: usize = 16;
const HONEST: usize = 11;

/// Runs for 200 ms, in which a liar votes.
fn keep_busy(cluster: &mut Cluster) {
    cluster.feed(HONEST, Some(Input::Vote("busy".into())));
    cluster.run_for(ms(200));
    cluster.held.clear();
}

/// Party 0 restarts, with all that it sends `far` away. The liars serve no chunks, and a snapshot is
/// due every 16 rounds. Returns how long it takes to catch up.
fn rejoining(megabytes: usize, far: Duration, speed_up: u32) -> Duration {
    let mut cluster = Cluster::started(N, 1, Config { snapshot_bytes: 0, ..Config::default() });
    let mut delays: Vec<_> = delays(N).into_iter().map(|delay| delay / speed_up).collect();
    delays[0] = far;
    cluster.scheduler = Box::new(move |_, packet, rng| {
        let is_withheld = packet.from >= HONEST && packet.bytes.len() > 100_000;
        (!is_withheld).then(|| delays[packet.from].mul_f64(rng.random_range(1.0..1.1)))
    });
    cluster.crash(0);
    (0..75 / speed_up).for_each(|_| keep_busy(&mut cluster));
    cluster.ballast = megabytes * 1_000_000;
    (0..30 / speed_up).for_each(|_| keep_busy(&mut cluster));
    cluster.start(0);
    let began = cluster.now;
    while !cluster.nodes[0].caught_up && cluster.now < began + ms(60_000) {
        keep_busy(&mut cluster);
    }
    println!("{megabytes} MB, {far:?} away: caught up after {:.1?}", cluster.now - began);
    cluster.now - began
}

#[test]
fn a_far_party_fetches_a_large_snapshot_however_often_one_is_due() {
    assert!(rejoining(16, ms(2500), 1) < ms(40_000));
}

/// A snapshot is due twice a second, so no download could outrun it.
#[test]
fn a_far_party_rejoins_others_that_are_close_together() {
    assert!(rejoining(1, ms(2500), 10) < ms(40_000));
}

/// The liars send party 0 no blocks, and answer none of its requests. An answer holds about four
/// rounds, as it does among 256 parties, and ten are made in the time that it takes.
fn deprived() -> Cluster {
    let config = Config { answer_bytes: 4 * N * 200, snapshot_rounds: 1000, ..Config::default() };
    let mut cluster = Cluster::started(N, 1, config);
    let mut delays = delays(N);
    delays[0] = ms(2500);
    cluster.scheduler = Box::new(move |_, packet, rng| {
        let is_withheld = packet.from >= HONEST && packet.to == 0;
        (!is_withheld).then(|| delays[packet.from].mul_f64(rng.random_range(1.0..1.1)))
    });
    cluster
}

#[test]
fn a_far_party_that_lacks_blocks_in_every_round_keeps_up() {
    let mut cluster = deprived();
    let mut worst = 0;
    for step in 0..300 {
        keep_busy(&mut cluster);
        if step > 100 {
            worst = worst.max(cluster.log(1).status().round - cluster.log(0).status().round);
        }
    }
    println!("{worst} rounds behind at worst, of {}", cluster.log(1).status().round);
    assert!(worst < 32);
}

#[test]
fn a_party_whose_requests_go_nowhere_knows_how_far_behind_it_is() {
    let mut cluster = deprived();
    cluster.scheduler = Box::new(|_, packet, _| {
        let is_lost = packet.from == 0 || packet.from >= HONEST && packet.to == 0;
        (!is_lost).then_some(ms(100))
    });
    (0..25).for_each(|_| keep_busy(&mut cluster));
    let [laggard, other] = [0, 1].map(|party| cluster.log(party).status());
    assert!(laggard.lag > 40 && other.lag < 5, "{} and {}", laggard.lag, other.lag);
}

#[test]
fn liars_that_claim_to_be_behind_put_a_snapshot_off_only_so_far() {
    let config = Config::tiny();
    let mut cluster = Cluster::started(4, 1, config.clone());
    let mut most = 0;
    for _ in 0..100 {
        (1..4).for_each(|to| cluster.inject(0, to, &Message::Behind));
        cluster.load(&[1], ms(60));
        most = most.max(dag(cluster.log(1)).top() - dag(cluster.log(1)).horizon());
    }
    let longest = config.postponed_slots / 4;
    assert!((longest..longest + 32).contains(&most), "{most} rounds were kept");
}

/// Party 0 is this far away, and its uplink is to the others as 20 Mbit/s are among 100. It votes in
/// every round. Returns how many messages it sends each peer in 20 s.
fn thin(far: Duration) -> (Cluster, usize) {
    let mut cluster = Cluster::started(N, 1, Config::default());
    let mut delays = delays(N);
    delays[0] = far;
    let sent = Rc::new(Cell::new(0));
    let counter = sent.clone();
    cluster.scheduler = Box::new(move |_, packet, _| {
        counter.set(counter.get() + usize::from((packet.from, packet.to) == (0, 1)));
        Some(delays[packet.from])
    });
    cluster.feed(0, Some(Input::Uplink(2_500_000 * 15 / 99)));
    for step in 0..150 {
        if step == 50 {
            sent.set(0);
        }
        cluster.vote(0, 8);
        keep_busy(&mut cluster);
    }
    (cluster, sent.get())
}

#[test]
fn a_thin_party_that_no_round_needs_sends_few_blocks_and_each_vote_once() {
    for far in [550, 1200] {
        let (mut cluster, sent) = thin(ms(far));
        println!("{far} ms away: {sent} messages, in {} rounds", cluster.log(1).status().round);
        assert!(sent <= 20);
        cluster.finish();
    }
}

#[test]
fn a_thin_party_keeps_the_pace_once_it_is_needed() {
    let (mut cluster, _) = thin(ms(550));
    (HONEST..N).for_each(|party| cluster.crash(party));
    let before = cluster.log(1).status().round;
    for _ in 0..50 {
        cluster.vote(1, 8);
        cluster.run_for(ms(400));
    }
    // At one block in 1.2 s it would allow 17 rounds.
    assert!(cluster.log(1).status().round > before + 30);
}

/// The answers share a link of 20 Mbit/s, on which they take two seconds in all.
#[test]
fn a_party_that_lacks_many_parcels_does_not_ask_again_for_those_that_are_on_their_way() {
    const VOTES: usize = 80;
    let mut cluster = Cluster::started(N, 1, Config::default());
    cluster.crash(0);
    (0..VOTES).for_each(|vote| _ = cluster.vote(1 + vote % (N - 1), MAX_VOTE));
    cluster.settle();
    let fetched = Rc::new(Cell::new(0));
    let (counter, mut link_is_free) = (fetched.clone(), Duration::ZERO);
    cluster.scheduler = Box::new(move |now, packet, _| {
        if !matches!(packet.message(), Message::Parcels(_)) {
            return Some(ms(10));
        }
        counter.set(counter.get() + packet.bytes.len());
        link_is_free = link_is_free.max(now) + ms(1) * packet.bytes.len() as u32 / 2500;
        Some(link_is_free - now)
    });
    cluster.start(0);
    cluster.finish();
    let times = fetched.get() as f64 / (VOTES * MAX_VOTE) as f64;
    assert!((1.0..1.5).contains(&times), "it fetched them {times:.1} times");
}

//! Vote-to-commit latency on a model of a wide-area network.

use super::cluster::{Cluster, Scheduler, ms};
use crate::wire::Message;
use crate::{Config, Input};
use rand::{Rng, seq::SliceRandom};
use std::iter::successors;
use std::time::{Duration, Instant};
use tidewater_base::{Committee, Identity};

/// The parity packets that the transport adds to a short message.
const PARITY: usize = 2;

/// Each sender has its own delay, from 50 to 400 ms, and up to 10% of jitter. Packets hold 1,400
/// bytes and 1% are lost. A loss that `parity` does not repair costs a probe timeout of 1.5 round
/// trips, and so does each loss of what is sent again.
fn wide_area(delays: Vec<Duration>, parity: usize) -> Scheduler {
    Box::new(move |_, packet, rng| {
        let there = delays[packet.from];
        let back = delays[packet.to];
        let mut lose = |count| (0..count).filter(|_| rng.random_ratio(1, 100)).count();
        let missing = lose(packet.bytes.len().div_ceil(1400) + parity).saturating_sub(parity);
        let tries = successors(Some(missing), |count| Some(lose(*count)));
        let retries = tries.take_while(|missing| *missing > 0).count() as u32;
        Some(there.mul_f64(rng.random_range(1.0..1.1)) + (there + back).mul_f64(1.5) * retries)
    })
}

/// Each party's delay on the standard wide-area network.
fn spread(cluster: &mut Cluster) -> Vec<Duration> {
    let n = cluster.nodes.len() as u64;
    let mut delays: Vec<_> = (0..n).map(|i| ms(50 + 350 * i / (n - 1))).collect();
    delays.shuffle(&mut cluster.rng);
    delays
}

/// Has these parties show every other peer a second version of each of their blocks.
fn splitting(liars: Vec<Identity>, mut network: Scheduler) -> Scheduler {
    Box::new(move |now, packet, rng| {
        if let Some(liar) = liars.iter().find(|liar| liar.me == packet.from)
            && let Message::Block(mut hinted) = packet.message()
            && (packet.to as u64 + hinted.block.body.round).is_multiple_of(2)
        {
            hinted.block.body.share.0[0] ^= 1;
            hinted.block = hinted.block.body.sign(liar);
            packet.bytes = Message::Block(hinted).encode();
        }
        network(now, packet, rng)
    })
}

/// Returns the median and the 99th percentile of the seconds from a vote's submission to its
/// commit, over the honest nodes. The faulty parties of each kind are the first ones.
fn measure(
    n: usize,
    [dead, twins, splitters]: [usize; 3],
    vote_len: usize,
    parity: usize,
) -> (f64, f64) {
    let mut cluster = Cluster::started(n, 1, Config::default());
    let mut delays = spread(&mut cluster);
    delays.extend_from_within(..twins);
    let liars = cluster.nodes[..splitters].iter().map(|node| node.identity.clone()).collect();
    cluster.scheduler = splitting(liars, wide_area(delays, parity));
    let faulty = dead + twins + splitters;
    (0..dead).for_each(|node| cluster.crash(node));
    (0..twins).for_each(|node| _ = cluster.twin(node));
    let voters = cluster.running();
    let started = Instant::now();
    let bytes = cluster.bytes_sent;
    // About one vote a second for each process. Twins differ in their parents alone.
    for _ in 0..15 * voters.len() {
        let voter = cluster.rng.random_range(faulty..n);
        cluster.vote(voter, vote_len);
        cluster.run_for(ms(1000) / voters.len() as u32);
    }
    let rounds_in_load = cluster.log(n - 1).status().round;
    cluster.settle();
    cluster.assert_complete(&(faulty..n).collect::<Vec<_>>());
    let node_rounds = cluster.log(n - 1).status().round as usize * voters.len();
    let mut waits: Vec<_> = (cluster.timings.iter())
        .flat_map(|(sent, ordered)| ordered.iter().map(move |(party, time)| (party, *time - *sent)))
        .filter_map(|(party, wait)| (*party >= faulty).then_some(wait.as_secs_f64()))
        .collect();
    waits.sort_by(f64::total_cmp);
    let [median, p90, p99] = [50, 90, 99].map(|percent| waits[waits.len() * percent / 100]);
    println!(
        "n {n}, dead {dead}, twins {twins}, splitters {splitters}, votes of {vote_len} B: \
         median {median:.2} s, p90 {p90:.2} s, p99 {p99:.2} s, round {} ms; \
         per node and round {:.1?} and {} KB sent",
        15_000 / rounds_in_load,
        started.elapsed() / node_rounds as u32,
        (cluster.bytes_sent - bytes) / node_rounds / 1000,
    );
    (median, p99)
}

/// What befalls the network before a seal.
#[derive(Clone, Copy, Debug)]
enum Trouble {
    None,
    /// This many parties die at the cut-off.
    Killed(usize),
    /// One party's delay has long been this.
    Straggler(Duration),
    /// The nearest party's clock is 120 ms ahead. The others' logs may have been told to await their votes.
    Skewed {
        is_awaited: bool,
    },
    /// At the cut-off, among the nearest quorum, some begin to fork and others die.
    Crisis {
        forkers: usize,
        dead: usize,
    },
}

/// The mean seconds from a cut-off, at which every party votes, until the last party has ordered a
/// quorum of those votes.
fn seal(n: usize, trouble: Trouble, runs: u64) -> f64 {
    let run = |seed| {
        let mut cluster = Cluster::started(n, seed, Config::default());
        let mut delays = spread(&mut cluster);
        if let Trouble::Straggler(delay) = trouble {
            delays[0] = delay;
        }
        cluster.scheduler = wide_area(delays.clone(), PARITY);
        for step in 0..10 {
            cluster.vote(1 + step % (n - 1), 8);
            cluster.run_for(ms(300));
        }
        cluster.settle();
        let (mut faulty, mut voters) = (vec![0], Vec::from_iter(0..n));
        let mut first = cluster.timings.len();
        match trouble {
            Trouble::Killed(count) => (0..count).for_each(|node| cluster.crash(node)),
            Trouble::Crisis { forkers, dead } => {
                let mut near: Vec<_> = (0..n).collect();
                near.sort_by_key(|party| delays[*party]);
                near.truncate(Committee { n }.quorum());
                near.shuffle(&mut cluster.rng);
                near[forkers..][..dead].iter().for_each(|node| cluster.crash(*node));
                faulty = near[..forkers].to_vec();
                let liars = faulty.iter().map(|liar| cluster.nodes[*liar].identity.clone());
                cluster.scheduler = splitting(liars.collect(), wide_area(delays, PARITY));
            }
            Trouble::Skewed { is_awaited } => {
                for node in (0..n).filter(|_| is_awaited) {
                    cluster.feed(node, Some(Input::AwaitVote(ms(300))));
                }
                let nearest = (0..n).min_by_key(|party| delays[*party]).unwrap();
                first = cluster.vote(nearest, 8) as usize;
                voters.retain(|party| *party != nearest);
                cluster.run_for(ms(120));
            }
            Trouble::None | Trouble::Straggler(_) => {}
        }
        let began = cluster.now;
        let running = cluster.running();
        voters.into_iter().filter(|it| running.contains(it)).for_each(|it| _ = cluster.vote(it, 8));
        cluster.settle();
        let sealed_at = |party| {
            let ordered = cluster.timings[first..].iter().flat_map(|(_, ordered)| ordered);
            let mut times: Vec<_> = ordered.filter(|(by, _)| *by == party).map(|it| it.1).collect();
            times.sort();
            times[Committee { n }.quorum() - 1]
        };
        let healthy = cluster.running().into_iter().filter(|party| !faulty.contains(party));
        let healthy: Vec<_> = healthy.collect();
        let is_crisis = matches!(trouble, Trouble::Crisis { .. });
        // A straggler is not timed, but its vote must be ordered too.
        cluster.assert_complete(&if is_crisis { healthy.clone() } else { cluster.running() });
        (healthy.into_iter().map(sealed_at).max().unwrap() - began).as_secs_f64()
    };
    let times: Vec<_> = (1..=runs).map(run).collect();
    println!("n {n}, {trouble:?}: sealed after {times:.2?} s");
    times.iter().sum::<f64>() / runs as f64
}

/// The quorum of 31 parties is there after 283 ms, and the slowest party's block after 400.
#[test]
fn a_seal_takes_three_hops_whatever_a_straggler_does_and_also_when_t_die() {
    assert!(seal(31, Trouble::None, 2) < 3.5 * 0.283);
    assert!(seal(31, Trouble::Straggler(ms(900)), 2) < 3.5 * 0.295);
    assert!(seal(31, Trouble::Killed(10), 2) < 3.5 * 0.4);
}

#[test]
fn a_clock_that_is_ahead_costs_a_seal_no_hop_if_blocks_await_their_votes() {
    assert!(seal(31, Trouble::Skewed { is_awaited: false }, 2) > 3.5 * 0.283);
    assert!(seal(31, Trouble::Skewed { is_awaited: true }, 2) < 3.5 * 0.283);
}

#[test]
fn votes_that_are_announced_for_ever_and_never_come_do_not_stop_the_log() {
    let mut cluster = Cluster::started(4, 1, Config::default());
    let vote = cluster.vote(0, 8) as usize;
    for _ in 0..50 {
        (0..4).for_each(|node| cluster.feed(node, Some(Input::AwaitVote(ms(300)))));
        cluster.run_for(ms(100));
    }
    assert_eq!(cluster.timings[vote].1.len(), 4);
}

/// Without three of the nearest, the quorum is there after 317 ms.
#[test]
fn a_forker_and_two_deaths_at_the_cut_off_cost_a_seal_one_hop_more() {
    assert!(seal(31, Trouble::Crisis { forkers: 1, dead: 2 }, 3) < 4.5 * 0.317);
}

#[test]
fn votes_commit_within_the_target_on_a_lossy_wide_area_network() {
    assert!(measure(16, [0, 0, 0], 100, PARITY).0 < 2.5);
    assert!(measure(16, [5, 0, 0], 100, PARITY).0 < 2.5);
}

/// With parity, fewer than one message in 30,000 is late, so the test above meets hardly any.
#[test]
fn votes_commit_within_the_target_when_parity_repairs_nothing() {
    // Even the slowest must: a quick author that is late once should not send its slot to an anchor.
    assert!(measure(16, [0, 0, 0], 100, 0).1 < 2.5);
    assert!(measure(16, [5, 0, 0], 100, 0).0 < 2.5);
}

#[test]
fn parties_that_fork_in_every_round_slow_the_order_only_once() {
    let (median, worst) = measure(16, [0, 0, 3], 100, PARITY);
    assert!(median < 2.0 && worst < 5.0);
}

/// `LOG_CASE` is `parties,dead,twins,splitters,vote bytes`.
#[test]
#[ignore = "a benchmark: run it with --release -- --ignored --nocapture"]
fn benchmark() {
    let case = std::env::var("LOG_CASE").unwrap_or("100,0,0,0,100".to_owned());
    let numbers: Vec<usize> = case.split(',').map(|number| number.parse().unwrap()).collect();
    let [n, dead, twins, splitters, vote_len] = numbers[..] else {
        panic!("LOG_CASE needs five numbers")
    };
    measure(n, [dead, twins, splitters], vote_len, PARITY);
}

/// `LOG_CASE` is the number of parties.
#[test]
#[ignore = "a benchmark: run it with --release -- --ignored --nocapture"]
fn seal_times() {
    let n = std::env::var("LOG_CASE").map_or(100, |n| n.parse().unwrap());
    let crises = [(0, 2), (1, 0), (1, 2)].map(|(forkers, dead)| Trouble::Crisis { forkers, dead });
    let others = [Trouble::None, Trouble::Straggler(ms(900)), Trouble::Killed((n - 1) / 3)];
    std::thread::scope(|scope| {
        for trouble in others.into_iter().chain(crises) {
            scope.spawn(move || seal(n, trouble, 3));
        }
    });
}

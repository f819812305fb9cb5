//! Seeded runs that mix hostile schedules, crashes, old disks and twins.

use super::cluster::{Cluster, Scheduler, ms};
use crate::{Config, MAX_VOTE};
use rand::{Rng, seq::IndexedRandom};
use tidewater_base::{Committee, MemoryDisk};

/// Gives each link a speed that changes now and then, and some packets a long extra delay.
fn erratic(seed: u64) -> Scheduler {
    let speeds: &[u64] =
        [&[5][..], &[2, 10, 40], &[1, 1, 5, 150], &[3, 3, 3, 3, 600]][seed as usize % 4];
    let by_link = seed % 8 < 4;
    Box::new(move |now, packet, rng| {
        let link = (seed, now.as_secs(), packet.from, by_link.then_some(packet.to));
        let speed =
            speeds[usize::from(tidewater_base::Digest::of("test", &link).0[0]) % speeds.len()];
        let extra = if rng.random_ratio(1, 50) { rng.random_range(0..300) } else { 0 };
        Some(ms(rng.random_range(speed..=2 * speed) + extra))
    })
}

/// Only the first `faulty` parties lose disks or have twins. Any party may crash and come back.
fn run(seed: u64) -> Cluster {
    let n = [4, 4, 5, 6, 7, 7, 10][seed as usize % 7];
    let faulty = Committee { n }.t();
    let mut cluster = Cluster::started(n, seed, Config::tiny());
    cluster.scheduler = erratic(seed);
    cluster.ballast = 10_000;
    let twinned = cluster.rng.random_range(0..=faulty);
    for party in 0..twinned {
        cluster.twin(party);
    }
    let mut backups = vec![MemoryDisk::default(); faulty];
    for _ in 0..80 {
        let node = cluster.rng.random_range(0..cluster.nodes.len());
        let is_up = cluster.nodes[node].log.is_some();
        match cluster.rng.random_range(0..20) {
            0 if is_up => cluster.crash(node),
            1 if node < faulty => backups[node] = cluster.nodes[node].disk.clone(),
            2 | 3 if node < faulty => {
                cluster.crash(node);
                cluster.nodes[node].disk = backups[node].clone();
            }
            4 => {
                let other = cluster.rng.random_range(0..cluster.nodes.len());
                cluster.break_link(node, other);
            }
            _ if !is_up => cluster.start(node),
            _ => {
                let len = *[8, 8, 100, 300, 300, 5_000, MAX_VOTE].choose(&mut cluster.rng).unwrap();
                cluster.vote(node, len);
            }
        }
        let pause = cluster.rng.random_range(0..80);
        cluster.run_for(ms(pause));
    }
    finish(&mut cluster, n, twinned);
    cluster
}

/// The twins fall silent for good, which leaves exactly a quorum if there are t of them.
fn finish(cluster: &mut Cluster, n: usize, twinned: usize) {
    (0..twinned).chain(n..n + twinned).for_each(|node| cluster.crash(node));
    for node in twinned..n {
        if cluster.nodes[node].log.is_none() {
            cluster.start(node);
        }
    }
    cluster.finish();
    cluster.vote(n - 1, 8);
    cluster.finish();
    for node in cluster.running() {
        let t = Committee { n }.t();
        assert!(cluster.log(node).status().forkers.iter().all(|party| party < t));
    }
}

/// Set `LOG_SEEDS` to a range such as `1000..5000` for a longer search.
#[test]
fn every_seed_ends_in_agreement_with_all_votes_ordered() {
    let seeds = std::env::var("LOG_SEEDS").unwrap_or("0..42".to_owned());
    let (first, end) = seeds.split_once("..").expect("a range");
    let mut forked = false;
    let mut restored = false;
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let cluster = run(seed);
        forked |=
            cluster.running().iter().any(|node| !cluster.log(*node).status().forkers.is_empty());
        restored |= cluster.nodes.iter().any(|node| node.restores > 0);
    }
    assert!(forked && restored, "the seeds are too gentle");
}

#[test]
fn a_seed_replays_exactly() {
    let a = run(1);
    let b = run(1);
    assert_eq!((a.now, a.bytes_sent, a.timings), (b.now, b.bytes_sent, b.timings));
}

//! Private chains: liars keep quiet, and then fill their empty slots differently for each party.

use super::cluster::{Cluster, ms};
use super::{blocks, dag, forge, history, tag};
use crate::wire::{Block, Hinted, Message, Parcel};
use crate::{Config, MAX_VOTE};
use std::time::Duration;

/// An idle cluster in which the first `liars` parties have been silent for over `depth` rounds.
fn silent_for(n: usize, liars: usize, depth: u64, config: Config) -> Cluster {
    let mut cluster = Cluster::started(n, 1, config);
    (0..liars).for_each(|liar| cluster.crash(liar));
    while dag(cluster.log(liars)).top() <= depth {
        cluster.vote(liars, 8);
        cluster.settle();
    }
    cluster
}

/// Gives each honest party a chain of its own by each liar, of blocks that are as large as can be.
/// No party sees a fork before it has signed a block, which the last of each chain calls for.
fn show_chains(cluster: &mut Cluster, liars: usize, depth: u64) {
    let n = cluster.nodes.len();
    let top = dag(cluster.log(liars)).top();
    let below: Vec<_> = (top - depth..top).map(|round| blocks(cluster.log(liars), round)).collect();
    let mut last = vec![vec![None::<Block>; liars]; n];
    cluster.frozen = true;
    for (parents, round) in below.iter().zip(top - depth + 1..) {
        for (to, liar) in (liars..n).flat_map(|to| (0..liars).map(move |liar| (to, liar))) {
            let identity = cluster.nodes[liar].identity.clone();
            let parents: Vec<_> = parents.iter().chain(&last[to][liar]).collect();
            let Hinted { block: Block { mut body, .. }, mut hints } =
                forge(&identity, round, &parents, None);
            body.votes = vec![tag(to).unwrap(); Config::default().inline_bytes / 6];
            if round == top {
                let votes = vec![vec![to as u8; MAX_VOTE].into()];
                let parcel = Parcel { author: liar, sequence: 1, votes };
                body.parcel = Some(parcel.label());
                cluster.inject(liar, to, &Message::Parcel(parcel));
            }
            hints.retain(|author, _| *author == liar);
            let block = last[to][liar].insert(body.sign(&identity)).clone();
            cluster.inject(liar, to, &Message::Block(Hinted { block, hints }.into()));
        }
    }
    cluster.frozen = false;
    assert!((liars..n).all(|node| cluster.log(node).status().rounds[0] == top));
    assert!((liars..n).all(|node| cluster.log(node).status().forkers.is_empty()));
    (liars..n).for_each(|node| cluster.feed(node, None));
}

/// The time that the last party's vote takes, and the bytes that each party sends for it.
fn one_vote(cluster: &mut Cluster) -> (Duration, usize) {
    let began = cluster.now;
    let bytes = cluster.bytes_sent;
    let last = cluster.nodes.len() - 1;
    let id = cluster.vote(last, 8);
    while cluster.timings[id as usize].1.len() < cluster.running().len() {
        assert!(cluster.step(began + ms(60_000)), "the vote is not ordered");
    }
    (cluster.now - began, (cluster.bytes_sent - bytes) / cluster.running().len())
}

fn attack(n: usize, depth: u64) -> (Duration, usize, bool) {
    let liars = (n - 1) / 3;
    let mut cluster = silent_for(n, liars, depth, Config::default());
    show_chains(&mut cluster, liars, depth);
    let (took, bytes) = one_vote(&mut cluster);
    let spread = !cluster.log(n - 1).status().forkers.is_empty();
    cluster.finish();
    println!("n {n}, chains of {depth}: {took:.2?}, {} KB a party, spread: {spread}", bytes / 1000);
    (took, bytes, spread)
}

#[test]
fn short_chains_spread_and_cost_little() {
    let (took, bytes, spread) = attack(13, 5);
    assert!(spread && took < ms(1500) && bytes < 1_000_000);
}

#[test]
fn long_chains_stay_with_their_victims() {
    for (n, depth) in [(4, 100), (7, 100), (13, 25)] {
        let (took, bytes, spread) = attack(n, depth);
        assert!(!spread && took < ms(500) && bytes < 100_000);
    }
}

/// `LOG_CASE` is the number of parties.
#[test]
#[ignore = "a benchmark: run it with --release -- --ignored --nocapture"]
fn chain_times() {
    let n = std::env::var("LOG_CASE").map_or(100, |n| n.parse().unwrap());
    [3, 5, 40].into_iter().for_each(|depth| _ = attack(n, depth));
}

#[test]
fn a_party_with_baggage_is_pointed_at_once_it_is_needed() {
    let mut cluster = silent_for(4, 1, 40, Config::default());
    cluster.crash(3);
    let top = dag(cluster.log(1)).top();
    let mut chain = Vec::<Hinted>::new();
    for round in 2..=top + 1 {
        let mut parents = blocks(cluster.log(1), round - 1);
        parents.extend(chain.last().map(|last| last.block.clone()));
        chain.push(forge(&cluster.nodes[0].identity, round, &Vec::from_iter(&parents), None));
    }
    (1..3).for_each(|to| cluster.inject(0, to, &history(chain.clone())));
    cluster.vote(1, 8);
    cluster.run_for(ms(1500));
    assert_eq!(cluster.log(1).status().round, top + 1);
    cluster.run_for(ms(1000));
    assert_eq!(cluster.log(1).status().round, top + 2);
}

/// The party is needed, and lacks a block that lies beyond more forks than a pull can list.
#[test]
fn a_pile_of_forks_does_not_keep_a_pull_from_the_blocks_beyond_it() {
    let config = Config { listed_blocks: 16, answer_bytes: 1000, ..Config::default() };
    let mut cluster = silent_for(4, 1, 12, Config { forks_per_author: 300, ..config });
    let liar = cluster.nodes[0].identity.clone();
    let top = dag(cluster.log(1)).top();
    let mut chain = Vec::<Hinted>::new();
    for round in top - 1..=top {
        let mut parents = blocks(cluster.log(1), round - 1);
        let below = Vec::from_iter(&parents);
        let junk = (1..=100).map(|variant| forge(&liar, round, &below, tag(variant)));
        cluster.inject(0, 3, &history(junk.collect()));
        parents.extend(chain.last().map(|last| last.block.clone()));
        chain.push(forge(&liar, round, &Vec::from_iter(&parents), None));
    }
    cluster.inject(0, 1, &history(chain));
    cluster.vote(1, 8);
    cluster.finish();
    assert_eq!(dag(cluster.log(3)).nodes(top).len(), 3 + 100 + 1);
}

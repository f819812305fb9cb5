//! Restores that no report gives away, and the wait at every start that makes them safe.

use super::cluster::{Cluster, ms};
use super::{blocks, dag, forge, history, tag};
use crate::Config;
use crate::wire::Message;
use rand::Rng;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use tidewater_base::{Digest, MemoryDisk, Party};

/// By round and author, every block that its author has sent.
type Signed = Rc<RefCell<BTreeMap<u64, BTreeMap<Party, BTreeSet<Digest>>>>>;

/// Lets only the nodes of one group hear each other. All other packets are late.
fn split(cluster: &mut Cluster, signed: &Signed, group: &[usize]) {
    let (signed, inside) = (signed.clone(), group.to_vec());
    cluster.scheduler = Box::new(move |_, packet, rng| {
        if let Message::Block(hinted) = packet.message() {
            let body = &hinted.block.body;
            let mut signed = signed.borrow_mut();
            signed
                .entry(body.round)
                .or_default()
                .entry(body.author)
                .or_default()
                .insert(body.digest());
        }
        let is_inside = inside.contains(&packet.from) && inside.contains(&packet.to);
        is_inside.then(|| ms(rng.random_range(1..=20)))
    });
    for (at, a) in group.iter().enumerate() {
        group[..at].iter().for_each(|b| cluster.break_link(*a, *b));
    }
}

fn most_double_signers(signed: &Signed) -> usize {
    let twice = |round: &BTreeMap<_, BTreeSet<_>>| round.values().filter(|it| it.len() > 1).count();
    signed.borrow().values().map(twice).max().unwrap_or(0)
}

fn restore(cluster: &mut Cluster, node: usize, backup: MemoryDisk) {
    cluster.crash(node);
    cluster.nodes[node].disk = backup;
    cluster.start(node);
}

/// Party 0 is slow. Others meet it one at a time, forget that, and catch up without it. Each liar runs
/// twice, and shows party 0 other blocks than the rest.
fn restore_in_turn(n: usize, liars: usize, seed: u64, is_log_empty: bool) {
    let mut cluster = Cluster::started(n, seed, Config::default());
    let t = (n - 1) / 3;
    if !is_log_empty {
        cluster.load(&[1, 2], ms(200));
        cluster.finish();
    }
    let backups: Vec<_> = cluster.nodes.iter().map(|node| node.disk.clone()).collect();
    let signed = Signed::default();
    let twins: Vec<_> = (n - liars..n).map(|liar| cluster.twin(liar)).collect();
    cluster.settle();
    let rest: Vec<_> = (1..n).collect();
    // With these, party 0 and the liars are a quorum.
    let restored = 1..n - t - liars;
    split(&mut cluster, &signed, &[]);
    cluster.vote(0, 8);
    for node in restored.cycle().take(2 * n) {
        split(&mut cluster, &signed, &[&[0, node], &twins[..]].concat());
        for voter in [0, node].iter().chain(&twins) {
            cluster.vote(*voter, 8);
        }
        cluster.run_for(ms(3000));
        split(&mut cluster, &signed, &[]);
        restore(&mut cluster, node, backups[node].clone());
        split(&mut cluster, &signed, &rest);
        cluster.run_for(ms(10_000));
        assert!(cluster.nodes[node].caught_up, "party {node} is not back");
    }
    cluster.vote(n - liars - 1, 8);
    cluster.run_for(ms(3000));
    assert!((1..=t).contains(&most_double_signers(&signed)), "{}", most_double_signers(&signed));
    twins.into_iter().for_each(|twin| cluster.crash(twin));
    cluster.heal();
    cluster.settle();
    cluster.assert_complete(&Vec::from_iter(0..n - liars));
}

#[test]
fn restores_in_turn_never_give_a_round_more_than_t_double_signers() {
    for (seed, (n, liars)) in (0..).zip([(4, 0), (7, 0), (7, 1)]) {
        restore_in_turn(n, liars, seed, false);
    }
}

#[test]
fn an_empty_log_is_no_exception() {
    restore_in_turn(4, 0, 3, true);
}

/// Party 6 has forked, and party 5 is dead. So without party 0, every round needs the forker.
#[test]
fn a_party_that_ignores_a_forker_signs_nothing_below_its_floor() {
    let mut cluster = Cluster::started(7, 4, Config::default());
    cluster.crash(5);
    cluster.load(&[1], ms(200));
    cluster.finish();
    let last = cluster.log(0).status().round;
    cluster.crash(0);
    cluster.load(&[1], ms(200));
    cluster.settle();
    // One block begins a round, and only party 0 will hear of it.
    cluster.scheduler = Box::new(|_, packet, _| (packet.to == 0).then_some(ms(5)));
    cluster.vote(1, 8);
    cluster.run_for(ms(5000));
    let floor = dag(cluster.log(1)).top();
    assert!(floor > last + 2);

    cluster.scheduler = Box::new(|_, packet, _| {
        let is_question = packet.from == 0 && !matches!(packet.message(), Message::Block(_));
        (packet.to == 0 || is_question).then_some(ms(5))
    });
    cluster.start(0);
    let parents = blocks(cluster.log(0), 1);
    let fork = forge(&cluster.nodes[6].identity, 2, &Vec::from_iter(&parents), tag(0));
    cluster.inject(6, 0, &history(vec![fork]));
    while cluster.log(0).status().round == last {
        assert!(cluster.step(cluster.now + ms(10_000)));
    }
    let status = cluster.log(0).status();
    assert!(status.forkers.contains(6));
    assert!(status.round >= floor, "it signed round {}, below {floor}", status.round);
    cluster.heal();
    cluster.finish();
}

/// The parcel's pledgers are slow, and no block of its author's names it to the rest.
#[test]
fn a_parcel_that_a_restore_has_lost_is_never_ordered_after_its_author_has_caught_up() {
    let mut cluster = Cluster::started(4, 5, Config::default());
    cluster.load(&[1], ms(200));
    cluster.finish();
    let backup = cluster.nodes[0].disk.clone();
    cluster.scheduler = Box::new(|_, _, _| None);
    let draft = cluster.vote(0, 5000);
    cluster.run_for(ms(100));
    let mut parcels = std::mem::take(&mut cluster.held);
    parcels.retain(|packet| matches!(packet.message(), Message::Parcel(_)));
    assert_eq!(parcels.len(), 3);

    cluster.heal();
    restore(&mut cluster, 0, backup);
    cluster.finish();
    parcels.into_iter().for_each(|packet| cluster.deliver(packet));
    cluster.load(&[1], ms(2000));
    cluster.finish();
    assert!(!cluster.nodes[1].app.votes.contains(&(0, draft)));
}

#[test]
fn with_t_dead_every_kind_of_start_ends() {
    for (seed, n) in (6..).zip([4, 7]) {
        let mut cluster = Cluster::stopped(n, seed, Config::tiny());
        let living = 0..n - (n - 1) / 3;
        living.clone().for_each(|node| cluster.start(node));
        cluster.finish();

        // All at once, and then one again and again during its wait.
        living.clone().for_each(|node| cluster.crash(node));
        living.clone().for_each(|node| cluster.start(node));
        for span in [30, 100, 200] {
            cluster.run_for(ms(span));
            assert!(!cluster.nodes[0].caught_up);
            cluster.crash(0);
            cluster.start(0);
        }
        cluster.finish();

        for disk in [cluster.nodes[1].disk.clone(), MemoryDisk::default()] {
            restore(&mut cluster, 1, disk);
            cluster.vote(1, 8);
            cluster.finish();
        }
    }
}

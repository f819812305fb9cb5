//! Scripts for mistakes that random runs would rarely find.

use super::cluster::{Cluster, ms};
use super::{blocks, dag, forge, history, tag, with_one_parent};
use crate::Config;
use crate::wire::{Block, Hinted, Message};
use std::{cell::Cell, rc::Rc};
use tidewater_base::{Identity, PartySet};

#[test]
fn trap_a_party_points_at_a_block_that_only_it_was_shown_and_crashes() {
    let mut cluster = Cluster::started(4, 1, Config::default());
    cluster.crash(0);
    cluster.vote(1, 8);
    cluster.settle();
    let round = dag(cluster.log(1)).top();
    let parents = blocks(cluster.log(1), round - 1);
    let secret = forge(&cluster.nodes[0].identity, round, &Vec::from_iter(&parents), None);
    let digest = secret.block.body.digest();
    cluster.inject(0, 1, &Message::Block(secret.into()));
    cluster.scheduler = Box::new(|_, _, _| None);
    cluster.vote(1, 8);
    let sent = std::mem::take(&mut cluster.held);
    assert!(matches!(sent[0].message(), Message::Block(hinted) if hinted.block.body.lags[0] == 1));
    cluster.crash(1);
    sent.into_iter().for_each(|packet| cluster.deliver(packet));
    assert!(!dag(cluster.log(2)).covers(round, &digest));
    // With the liar gone, nothing moves without party 1's block and its history.
    cluster.heal();
    cluster.start(1);
    cluster.vote(2, 8);
    cluster.finish();
    assert!(dag(cluster.log(2)).covers(round, &digest));
    assert_eq!(cluster.nodes[2].app.votes.len(), 3);
}

#[test]
fn trap_a_slow_partys_blocks_always_arrive_below_the_horizon() {
    let mut cluster = Cluster::started(4, 2, Config::tiny());
    let parcels = Rc::new(Cell::new(0));
    let seen = parcels.clone();
    cluster.scheduler = Box::new(move |_, packet, _| {
        seen.set(seen.get() + usize::from(matches!(packet.message(), Message::Parcel(_))));
        Some(ms(if packet.from == 3 { 1500 } else { 5 }))
    });
    cluster.load(&[0], ms(200));
    let id = cluster.vote(3, 100);
    cluster.load(&[0], ms(2500));
    assert!(cluster.nodes[0].app.votes.contains(&(3, id)) && parcels.get() > 0);
    assert_eq!(cluster.log(0).status().rounds[3], 0, "none of its blocks ever came in time");
    cluster.finish();
}

/// Every block points at a fork of its own by each liar, so the last has 2^depth in its history.
fn fork_tree(cluster: &Cluster, liars: &[Identity], depth: u64) -> Vec<Hinted> {
    let top = dag(cluster.log(2)).top();
    let mut all = Vec::new();
    let mut below = Vec::<Block>::new();
    for level in (0..=depth).rev() {
        let honest = blocks(cluster.log(2), top - level - 1);
        let layer = (0..1 << level).map(|i| {
            let parents: Vec<_> = honest.iter().chain(below.iter().skip(2 * i).take(2)).collect();
            forge(&liars[i % 2], top - level, &parents, tag(i))
        });
        let layer: Vec<_> = layer.collect();
        below = layer.iter().map(|hinted| hinted.block.clone()).collect();
        all.extend(layer);
    }
    all
}

#[test]
fn trap_forks_that_point_at_forks_make_one_history_exponential() {
    let mut cluster = Cluster::started(7, 4, Config::default());
    (0..2).for_each(|liar| cluster.crash(liar));
    cluster.load(&[2], ms(400));
    cluster.settle();
    let liars = [0, 1].map(|liar| cluster.nodes[liar].identity.clone());
    let tree = fork_tree(&cluster, &liars, 12);
    let held = |cluster: &Cluster, node| {
        let dag = dag(cluster.log(node));
        tree.iter().filter(|b| dag.covers(b.block.body.round, &b.block.body.digest())).count()
    };
    cluster.inject(0, 2, &Message::Block(tree.last().unwrap().clone().into()));
    tree.chunks(500).for_each(|part| cluster.inject(0, 2, &history(part.to_vec())));
    assert!((30..60).contains(&held(&cluster, 2)));
    assert_eq!(cluster.log(2).status().forkers, PartySet::from_iter([0, 1]));
    cluster.vote(2, 8);
    cluster.finish();
    assert_eq!(held(&cluster, 3), 0, "nobody points at a forker, so its forks do not spread");
}

#[test]
fn two_halves_that_each_build_on_a_different_fork_come_together() {
    let mut cluster = Cluster::started(4, 5, Config::default());
    cluster.crash(0);
    cluster.vote(1, 8);
    cluster.settle();
    let round = dag(cluster.log(1)).top();
    let parents = blocks(cluster.log(1), round);
    for to in 1..4 {
        let fork = forge(&cluster.nodes[0].identity, round + 1, &Vec::from_iter(&parents), tag(to));
        cluster.inject(0, to, &Message::Block(fork.into()));
    }
    cluster.vote(3, 8);
    cluster.finish();
    for node in 1..4 {
        assert_eq!(cluster.log(node).status().forkers, PartySet::from_iter([0]));
    }
}

/// Party 0 is restored from a backup and signs a round twice.
fn accidental_fork(is_needed: bool) -> Cluster {
    let mut cluster = Cluster::started(4, 6, Config::default());
    let backup = cluster.nodes[0].disk.clone();
    cluster.scheduler = Box::new(|_, _, _| None);
    cluster.vote(0, 8);
    let delayed = std::mem::take(&mut cluster.held);
    cluster.crash(0);
    if is_needed {
        cluster.crash(3);
    }
    cluster.nodes[0].disk = backup;
    cluster.heal();
    cluster.start(0);
    cluster.vote(0, 8);
    cluster.settle();
    delayed.into_iter().for_each(|packet| cluster.deliver(packet));
    assert!(cluster.log(1).status().forkers.contains(0));
    cluster
}

#[test]
fn a_party_that_forked_by_accident_is_heard_again_when_it_is_needed() {
    let mut cluster = accidental_fork(true);
    cluster.vote(0, 8);
    cluster.run_for(ms(3000));
    cluster.assert_complete(&[0, 1, 2]);
    cluster.finish();
}

#[test]
fn a_forker_that_nobody_needs_or_points_at_still_has_its_votes_ordered() {
    let mut cluster = accidental_fork(false);
    for _ in 0..3 {
        cluster.vote(0, 8);
        cluster.run_for(ms(1500));
        cluster.assert_complete(&[0, 1, 2, 3]);
    }
    let dag = dag(cluster.log(1));
    assert_eq!(dag.node(dag.newest(1).unwrap()).body().lags[0], 0);
}

#[test]
fn a_liar_cannot_make_rounds_alone() {
    let mut cluster = Cluster::started(4, 7, Config::default());
    cluster.crash(0);
    cluster.vote(1, 8);
    cluster.settle();
    let top = dag(cluster.log(1)).top();
    let mut parent = blocks(cluster.log(1), top).remove(0);
    for _ in 0..20 {
        let lie = with_one_parent(&cluster.nodes[0].identity, &parent);
        parent = lie.block.clone();
        cluster.inject(0, 1, &Message::Block(lie.into()));
    }
    assert_eq!(dag(cluster.log(1)).top(), top);
    cluster.vote(1, 8);
    cluster.finish();
}

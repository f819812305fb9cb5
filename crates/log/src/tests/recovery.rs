//! Idling, restarts, lost disks, pruning and snapshots.

use super::cluster::{Cluster, ms};
use super::dag;
use crate::wire::Message;
use crate::{Config, Input, store};
use tidewater_base::{MemoryDisk, PartySet};

fn assert_no_forks(cluster: &Cluster) {
    assert!(cluster.running().iter().all(|node| cluster.log(*node).status().forkers.is_empty()));
}

#[test]
fn an_idle_cluster_makes_no_rounds_and_a_lone_vote_makes_few() {
    let mut cluster = Cluster::started(6, 1, Config::default());
    assert_eq!(cluster.log(0).status().rounds, [0; 6]);
    cluster.vote(4, 8);
    cluster.finish();
    assert!(cluster.log(0).status().round <= 6);
}

#[test]
fn rounds_keep_their_pace_on_an_instant_network() {
    let mut cluster = Cluster::started(10, 2, Config::default());
    cluster.scheduler = Box::new(|_, _, _| Some(ms(0)));
    cluster.load(&[0], ms(1000));
    assert!((45..=52).contains(&cluster.log(0).status().round));
}

#[test]
fn everyone_restarts_at_once_and_loses_no_commit() {
    let mut cluster = Cluster::started(4, 3, Config::tiny());
    for span in [60, 140, 500, 20, 900] {
        cluster.load(&[0, 1, 2, 3], ms(span));
        let before: Vec<_> = cluster.nodes.iter().map(|node| node.app.index).collect();
        (0..4).for_each(|node| cluster.crash(node));
        for (node, before) in before.into_iter().enumerate() {
            cluster.start(node);
            assert!(cluster.nodes[node].app.index >= before);
        }
    }
    cluster.vote(0, 8);
    cluster.finish();
    assert!(cluster.nodes[0].restores > 0);
    assert_no_forks(&cluster);
}

#[test]
fn a_needed_party_comes_back_from_any_disk_and_signs_no_round_twice() {
    for kind in ["current", "old", "empty"] {
        let mut cluster = Cluster::started(7, 4, Config::tiny());
        (5..7).for_each(|node| cluster.crash(node));
        cluster.load(&[0, 1], ms(200));
        let old = cluster.nodes[0].disk.clone();
        cluster.load(&[0, 1], ms(1500));
        cluster.crash(0);
        cluster.vote(1, 8);
        cluster.settle();
        assert_eq!(cluster.log(1).status().waiting_for, PartySet::from_iter([0, 5, 6]));
        match kind {
            "old" => cluster.nodes[0].disk = old,
            "empty" => cluster.nodes[0].disk = MemoryDisk::default(),
            _ => {}
        }
        cluster.start(0);
        cluster.vote(0, 8);
        cluster.finish();
        assert_no_forks(&cluster);
    }
}

#[test]
fn votes_wait_until_a_quorum_has_confirmed_the_disk() {
    let mut cluster = Cluster::started(4, 5, Config::tiny());
    (1..4).for_each(|node| cluster.crash(node));
    cluster.start(1);
    cluster.vote(1, 8);
    cluster.settle();
    let status = cluster.log(1).status();
    assert!(!cluster.nodes[1].caught_up && status.round == 0);
    assert_eq!(status.waiting_for, PartySet::from_iter([2, 3]));
    cluster.start(2);
    cluster.finish();
}

#[test]
fn every_party_is_wiped_in_turn() {
    let mut cluster = Cluster::started(4, 6, Config::tiny());
    for node in 0..4 {
        cluster.load(&[0, 1, 2, 3], ms(600));
        cluster.settle();
        cluster.crash(node);
        cluster.nodes[node].disk = MemoryDisk::default();
        cluster.start(node);
        cluster.finish();
    }
    assert_eq!(cluster.nodes[0].app.votes.len(), cluster.timings.len());
    assert_no_forks(&cluster);
}

#[test]
fn memory_and_disk_level_off_with_a_party_away_for_ever() {
    let mut cluster = Cluster::started(4, 7, Config::tiny());
    cluster.crash(3);
    for _ in 0..400 {
        // The application does not remember a vote this short, so its own state stays the same.
        cluster.feed(0, Some(Input::Vote("vote".into())));
        cluster.run_for(ms(30));
        let dag = dag(cluster.log(0));
        assert!(dag.top() + 1 - dag.horizon() < 48 && dag.stumps().len() <= 60);
        assert!(cluster.nodes[0].disk.size() < 40_000);
    }
    assert!(cluster.log(0).status().round > 500);
}

/// Party 3 returns after the others have pruned what it missed.
fn with_laggard(seed: u64, ballast: usize) -> Cluster {
    let mut cluster =
        Cluster::started(4, seed, Config { snapshot_rounds: 40, ..Config::default() });
    cluster.ballast = ballast;
    cluster.crash(3);
    cluster.load(&[0], ms(800));
    cluster.settle();
    assert!(dag(cluster.log(0)).horizon() > 1);
    cluster
}

#[test]
fn a_laggard_fetches_twenty_megabytes_although_one_source_corrupts_its_chunks() {
    let mut cluster = with_laggard(8, 20 << 20);
    cluster.scheduler = Box::new(|_, packet, _| {
        if packet.from == 0 && matches!(packet.message(), Message::Chunk(_)) {
            packet.bytes = Message::Chunk("junk".into()).encode();
        }
        Some(ms(5))
    });
    cluster.start(3);
    cluster.vote(3, 8);
    cluster.finish();
    assert_eq!(cluster.nodes[3].restores, 1);
    assert!(cluster.nodes[3].disk.size() > 20 << 20);
}

/// The first t are the first to offer each new snapshot, and serve none. The log runs on.
#[test]
fn sources_that_never_serve_keep_no_laggard_behind() {
    let mut cluster = Cluster::started(10, 11, Config::tiny());
    cluster.crash(9);
    cluster.load(&[0], ms(1500));
    cluster.scheduler = Box::new(|_, packet, _| {
        let is_chunk = matches!(packet.message(), Message::Chunk(_));
        if packet.from > 2 { Some(ms(5)) } else { (!is_chunk).then_some(ms(1)) }
    });
    cluster.start(9);
    cluster.load(&[0], ms(6000));
    assert!(cluster.nodes[9].caught_up);
}

#[test]
fn an_offer_without_t_plus_one_true_signatures_is_not_followed() {
    let mut cluster = with_laggard(9, 0);
    let genuine: crate::wire::Vouched =
        store::SNAPSHOT.get(&mut cluster.nodes[0].disk, &super::LOG).unwrap();
    let mut altered = genuine.clone();
    let mut thin = genuine.clone();
    altered.manifest.round += 1;
    thin.signatures.pop_first();
    cluster.scheduler = Box::new(|_, _, _| None);
    cluster.start(3);
    for (offer, followed) in [(altered, false), (thin, false), (genuine, true)] {
        cluster.inject(0, 3, &Message::Offer(offer));
        cluster.run_for(ms(5000));
        let asked =
            cluster.held.iter().any(|packet| matches!(packet.message(), Message::WantChunks(_)));
        assert_eq!(asked, followed);
    }
}

#[test]
fn a_wiped_party_hears_of_its_last_vote_before_it_is_told_that_it_has_caught_up() {
    let mut cluster = Cluster::started(4, 10, Config::default());
    cluster.crash(3);
    let id = cluster.vote(0, 8);
    while cluster.log(1).status().rounds[0] == 0 || cluster.log(2).status().rounds[0] == 0 {
        cluster.step(ms(1000));
    }
    cluster.crash(0);
    cluster.nodes[0].disk = MemoryDisk::default();
    cluster.start(0);
    while !cluster.nodes[0].caught_up {
        assert!(cluster.step(ms(10_000)));
    }
    assert!(cluster.nodes[0].app.votes.contains(&(0, id)));
}

#[test]
fn a_party_that_stalls_for_forty_rounds_needs_only_what_was_sent_to_it() {
    let mut cluster = Cluster::started(7, 11, Config::default());
    cluster.scheduler = Box::new(|_, packet, _| (packet.to != 6).then_some(ms(20)));
    cluster.load(&[0, 1], ms(800));
    assert!(cluster.log(0).status().round >= 40);
    let mut waiting = std::mem::take(&mut cluster.held);
    waiting.sort_by_key(|packet| packet.from);
    waiting.into_iter().for_each(|packet| cluster.deliver(packet));
    assert!(cluster.nodes[6].app.index >= cluster.nodes[0].app.index);
}

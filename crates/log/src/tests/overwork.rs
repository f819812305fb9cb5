//! Party 0 has a processor that is too slow for a log that never rests.

use super::cluster::{Cluster, ms};
use super::{dag, forge};
use crate::order::WINDOW;
use crate::wire::Message;
use crate::{Config, Input};
use std::{cell::Cell, rc::Rc, time::Duration};

const N: usize = 10;
/// A round takes this long, and so a snapshot comes every 6.4 s.
const DELAY: Duration = Duration::from_millis(50);
const BETWEEN_SNAPSHOTS: Duration = Duration::from_millis(6400);
/// Party 0 has the time to check a third of the blocks, and takes a twentieth of that to read a message.
const CHECK: Duration = Duration::from_millis(15);

/// A cluster in which party 0 has been too slow for 10 s. Its messages wait in [`Cluster::held`].
fn overworked(config: Config) -> Cluster {
    let mut cluster = Cluster::started(N, 1, config);
    cluster.scheduler = Box::new(|_, packet, _| (packet.to != 0).then_some(DELAY));
    toil_until(&mut cluster, ms(10_000), |_| false);
    assert!(cluster.log(1).status().round > 150, "the log did not run at its pace");
    assert!(dag(cluster.log(0)).added() < 100 * N as u64, "party 0 has kept up");
    cluster
}

/// Has party 0 do one thing, and lets the time pass that this takes. Party 1 votes in every round.
fn spend(cluster: &mut Cluster, work: impl FnOnce(&mut Cluster)) {
    let before = dag(cluster.log(0)).added();
    work(cluster);
    cluster.nodes[0].wake = None;
    let end = cluster.now + CHECK * (dag(cluster.log(0)).added() - before) as u32 + CHECK / 20;
    while cluster.now < end {
        let to_next_vote =
            DELAY - Duration::from_nanos((cluster.now.as_nanos() % DELAY.as_nanos()) as u64);
        let span = to_next_vote.min(end - cluster.now);
        cluster.run_for(span);
        if span == to_next_vote {
            cluster.feed(1, Some(Input::Vote("busy".into())));
        }
    }
}

/// Drives party 0 as the node does, for at most `limit`, and says whether `is_done` came true in that time.
fn toil_until(
    cluster: &mut Cluster,
    limit: Duration,
    mut is_done: impl FnMut(&mut Cluster) -> bool,
) -> bool {
    let end = cluster.now + limit;
    while cluster.now < end {
        if is_done(cluster) {
            return true;
        }
        for packet in std::mem::take(&mut cluster.held) {
            spend(cluster, |cluster| {
                cluster.frozen = true;
                cluster.deliver(packet);
                cluster.frozen = false;
            });
        }
        spend(cluster, |cluster| cluster.feed(0, None));
    }
    false
}

fn has_ordered(cluster: &Cluster, party: usize, vote: u64) -> bool {
    cluster.nodes[party].app.votes.contains(&(0, vote))
}

/// Gives party 0 its speed back, and ends the load.
fn finish(mut cluster: Cluster) {
    cluster.heal();
    cluster.feed(0, None);
    cluster.finish();
}

/// Party 0 is overworked, and a liar may send it no blocks, so that it has to fetch them. Counts the votes
/// in its parcels.
fn overworked_beside(has_liar: bool, config: Config) -> (Cluster, Rc<Cell<usize>>) {
    let mut cluster = overworked(config);
    let sent_votes = Rc::new(Cell::new(0));
    let counter = sent_votes.clone();
    cluster.scheduler = Box::new(move |_, packet, _| {
        if let (0, 1, Message::Parcel(parcel)) = (packet.from, packet.to, packet.message()) {
            counter.set(counter.get() + parcel.votes.len());
        }
        if has_liar && (packet.from, packet.to) == (N - 1, 0) {
            packet.bytes = Message::Parcels(Vec::new()).encode();
        }
        (packet.to != 0).then_some(DELAY)
    });
    (cluster, sent_votes)
}

#[test]
fn an_overworked_partys_votes_are_ordered_at_once_and_it_sees_that_in_the_next_snapshot() {
    for has_liar in [false, true] {
        let (mut cluster, sent_votes) = overworked_beside(has_liar, Config::default());
        toil_until(&mut cluster, 4 * BETWEEN_SNAPSHOTS, |cluster| {
            cluster.vote(0, 8);
            false
        });
        assert!(toil_until(&mut cluster, BETWEEN_SNAPSHOTS + ms(3000), |cluster| {
            has_ordered(cluster, 0, *cluster.nodes[0].submitted.last().unwrap())
        }));
        assert!(cluster.timings.len() > 40);
        for (cast, ordered) in &cluster.timings {
            let is_soon = ordered.first().is_some_and(|(_, at)| *at < *cast + ms(1500));
            assert!(is_soon, "cast at {cast:?}");
        }
        // After a skip it cannot see which of its parcels were ordered, unless its peers have said so.
        assert!(sent_votes.get() < cluster.timings.len() * 5 / 4, "{sent_votes:?} were sent");
        finish(cluster);
    }
}

#[test]
fn an_overworked_party_knows_its_lag_and_is_never_much_more_than_a_snapshot_behind() {
    let config = Config::default();
    for has_liar in [false, true] {
        let (mut cluster, _) = overworked_beside(has_liar, config.clone());
        toil_until(&mut cluster, 4 * BETWEEN_SNAPSHOTS, |cluster| {
            let lag = cluster.log(0).status().lag;
            let behind = cluster.log(1).status().round - dag(cluster.log(0)).top();
            assert!(lag > WINDOW && lag + WINDOW > behind, "it is {behind} behind, and says {lag}");
            assert!(behind < config.snapshot_rounds + 2 * WINDOW, "it is {behind} rounds behind");
            false
        });
        assert!(cluster.nodes[0].restores >= 4);
    }
}

#[test]
fn an_overworked_party_fetches_no_block_that_it_was_sent() {
    let mut cluster = overworked(Config::default());
    cluster.scheduler = Box::new(|_, packet, _| {
        assert!(!matches!(packet.message(), Message::Pull(_) | Message::WantRounds(_)));
        (packet.to != 0).then_some(DELAY)
    });
    toil_until(&mut cluster, 2 * BETWEEN_SNAPSHOTS, |_| false);
    // What it took in after a skip rests on blocks that it never checked, and must outlast a restart.
    toil_until(&mut cluster, BETWEEN_SNAPSHOTS, |it| {
        dag(it.log(0)).top() > dag(it.log(0)).horizon() + 24
    });
    let top = dag(cluster.log(0)).top();
    cluster.heal();
    cluster.crash(0);
    cluster.start(0);
    assert!(dag(cluster.log(0)).top() + 2 >= top && top > dag(cluster.log(0)).horizon() + 24);
}

#[test]
fn an_overworked_party_catches_up_after_a_restart_even_with_no_room_for_unread_blocks() {
    for unread_bytes in [Config::default().unread_bytes, 0] {
        let mut cluster = overworked(Config { unread_bytes, ..Config::default() });
        cluster.crash(0);
        cluster.start(0);
        assert!(toil_until(&mut cluster, 8 * BETWEEN_SNAPSHOTS, |it| it.nodes[0].caught_up));
        let vote = cluster.vote(0, 8);
        assert!(toil_until(&mut cluster, 8 * BETWEEN_SNAPSHOTS, |it| has_ordered(it, 0, vote)));
        finish(cluster);
    }
}

#[test]
fn an_overworked_party_makes_blocks_again_once_it_is_needed() {
    let mut cluster = overworked(Config::default());
    (N - 3..N).for_each(|party| cluster.crash(party));
    let vote = cluster.vote(2, 8);
    let is_ordered = |cluster: &mut Cluster| cluster.nodes[2].app.votes.contains(&(2, vote));
    assert!(toil_until(&mut cluster, 4 * BETWEEN_SNAPSHOTS, is_ordered));
    finish(cluster);
}

#[test]
fn t_liars_cannot_make_a_party_give_up_a_parcel() {
    let mut cluster = Cluster::started(N, 1, Config::default());
    cluster.scheduler = Box::new(|_, packet, _| (packet.from != 0).then_some(DELAY));
    cluster.vote(0, 2000);
    let label = cluster.held.iter().find_map(|packet| match packet.message() {
        Message::Parcel(parcel) => Some(parcel.label()),
        _ => None,
    });
    for liar in [7, 8, 9, 7, 8, 9] {
        cluster.inject(liar, 0, &Message::Ordered(label.unwrap()));
    }
    (1..N).for_each(|peer| cluster.break_link(0, peer));
    cluster.held.retain(|packet| packet.from != 0);
    cluster.heal();
    (1..N).for_each(|peer| cluster.break_link(0, peer));
    cluster.finish();
}

#[test]
fn t_liars_that_claim_a_far_round_change_nothing_for_a_party() {
    let mut cluster = Cluster::started(N, 1, Config::default());
    for liar in 7..N {
        let block = forge(&cluster.nodes[liar].identity, 1000, &[], None);
        cluster.inject(liar, 0, &Message::Block(block.into()));
    }
    cluster.scheduler = Box::new(|_, packet, _| {
        assert!(matches!(packet.message(), Message::Block(_)));
        Some(DELAY)
    });
    cluster.vote(0, 8);
    assert_eq!(cluster.log(0).status().lag, 0);
    cluster.finish();
}

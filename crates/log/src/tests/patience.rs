//! Liars that stay under every threshold. The network between honest parties is never touched.

use super::cluster::{Cluster, ms};
use super::{dag, history};
use crate::wire::{Hinted, Message, Parcel};
use crate::{Config, Input, MAX_VOTE};
use rand::Rng;
use std::time::Duration;
use tidewater_base::{Committee, PartySet};

/// Each honest sender's delay on the standard network, the farthest first. The last t take 50 ms.
pub fn delays(n: usize) -> Vec<Duration> {
    let last = Committee { n }.quorum() as u64 - 1;
    (0..n as u64).map(|party| ms(400 - 350 * party.min(last) / last)).collect()
}

/// Shows party 0 a second version of a block by `liar` that the order has passed.
fn show_old_fork(cluster: &mut Cluster, liar: usize) {
    let held = dag(cluster.log(0));
    let Some(old) = held.latest(held.newest_round(liar).saturating_sub(1), liar) else { return };
    let Hinted { mut block, hints } = held.node(old).stored.clone();
    block.body.tardy.push(liar as u8);
    let block = block.body.sign(&cluster.nodes[liar].identity);
    cluster.inject(liar, 0, &Message::Block(Hinted { block, hints }.into()));
}

/// The liars send party 1 their blocks only in batches, so that it skips rounds, and show party 0
/// forks. After `seconds` they fall silent. Returns how long a vote then takes.
fn vote_after_forks(n: usize, seed: u64, seconds: u64) -> Duration {
    let honest = Committee { n }.quorum();
    let mut cluster = Cluster::started(n, seed, Config::default());
    let mut delays = delays(n);
    delays.swap(0, 1);
    cluster.scheduler = Box::new(move |_, packet, rng| {
        let is_block = matches!(packet.message(), Message::Block(_));
        let is_kept_back = packet.from >= honest && packet.to == 1 && is_block;
        (!is_kept_back).then(|| delays[packet.from].mul_f64(rng.random_range(1.0..1.1)))
    });
    for _ in 0..seconds {
        (honest..n).for_each(|liar| show_old_fork(&mut cluster, liar));
        if n > 7 {
            let held = dag(cluster.log(honest));
            let recent = held.history(held.newest(honest), held.top().saturating_sub(6));
            let recent = recent.iter().map(|place| held.node(*place).stored.clone()).collect();
            cluster.run_for(ms(50));
            cluster.inject(honest, 1, &history(recent));
        }
        for _ in 0..5 {
            cluster.feed(honest, Some(Input::Vote("busy".into())));
            cluster.run_for(ms(200));
        }
        cluster.held.clear();
    }
    assert_eq!(cluster.log(0).status().forkers.len(), n - honest);
    (honest..n).for_each(|liar| cluster.crash(liar));
    cluster.run_for(ms(3000));
    let began = cluster.now;
    let vote = cluster.vote(2, 8) as usize;
    while cluster.timings[vote].1.len() < honest {
        assert!(cluster.step(Duration::MAX), "the log has stopped for good");
    }
    cluster.now - began
}

#[test]
fn forks_shown_to_one_party_do_not_stop_the_log_later() {
    for (n, seed, seconds) in [(7, 1, 300), (7, 2, 300), (16, 1, 60)] {
        let took = vote_after_forks(n, seed, seconds);
        assert!(took < ms(5000), "the log of {n} stood still for {took:?}");
    }
}

/// The median time of an honest vote, while liars give each of their small parcels to only so many
/// honest parties, and serve none.
fn vote_among_parcels(n: usize, holders: usize) -> Duration {
    let honest = Committee { n }.quorum();
    let delays = delays(n);
    let mut cluster = Cluster::started(n, 1, Config::default());
    cluster.scheduler = Box::new(move |_, packet, rng| {
        let is_withheld = match packet.message() {
            Message::Parcel(it) => {
                (it.sequence as usize + it.author + packet.to) % honest >= holders
            }
            Message::Parcels(_) => true,
            _ => false,
        };
        let is_lost = is_withheld && packet.from >= honest && packet.to < honest;
        (!is_lost).then(|| delays[packet.from].mul_f64(rng.random_range(1.0..1.1)))
    });
    let mut votes = Vec::new();
    for step in 0..150 {
        for liar in (honest..n).filter(|liar| (liar + step) % 3 == 0) {
            cluster.vote(liar, 1100);
        }
        votes.push(cluster.vote(step % honest, 8));
        cluster.run_for(ms(200));
    }
    cluster.run_for(ms(10_000));
    assert!(cluster.nodes[0].app.votes.len() > 2 * votes.len(), "the parcels were ordered");
    let mut waits = Vec::new();
    for vote in &votes[50..] {
        let (cast, ordered) = &cluster.timings[*vote as usize];
        waits.extend(ordered.iter().filter(|it| it.0 < honest).map(|it| it.1 - *cast));
    }
    waits.sort();
    waits[waits.len() / 2]
}

#[test]
fn parcels_with_few_honest_holders_do_not_hold_up_honest_votes() {
    let usual = vote_among_parcels(16, 11);
    for holders in [1, 4, 6] {
        let took = vote_among_parcels(16, holders);
        println!("with {holders} holders: {took:.2?} against {usual:.2?}");
        assert!(took < usual * 5 / 4);
    }
}

#[test]
fn an_author_that_floods_the_log_gets_its_ration_and_is_named() {
    let config = Config::default();
    let mut cluster = Cluster::started(4, 1, config.clone());
    cluster.crash(0);
    let mut stored = 0;
    for sequence in 1..=200 {
        let parcel = Parcel { author: 0, sequence, votes: vec!["a".into(); 2000] };
        (1..4).for_each(|to| cluster.inject(0, to, &Message::Parcel(parcel.clone())));
        cluster.load(&[1], ms(20));
        stored = cluster.nodes[1].app.short_votes as usize * 33;
    }
    let status = cluster.log(1).status();
    let ration = config.ration_bytes + status.round as usize * config.ration_per_round;
    assert!((ration / 2..ration + MAX_VOTE).contains(&stored), "{stored} of {ration}");
    assert_eq!(status.rations.rationed, PartySet::from_iter([0]));
    assert_eq!(status.rations.own_percent, 0);
    cluster.finish();
}

#[test]
fn an_honest_author_past_its_ration_is_told_so_and_sends_each_vote_once() {
    let mut cluster = Cluster::started(4, 2, Config::default());
    let bytes = cluster.bytes_sent;
    (0..24).for_each(|_| _ = cluster.vote(0, MAX_VOTE));
    assert_eq!(cluster.log(0).status().rations.own_percent, 100);
    cluster.finish();
    assert!(cluster.log(0).status().round > 100);
    assert!(cluster.bytes_sent - bytes < 24 * 3 * MAX_VOTE * 5 / 4);
}

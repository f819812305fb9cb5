//! Liars that stay under every threshold. The network between honest parties is never touched.

use super::cluster::{Cluster, ms};
use super::{dag, history};
use crate::wire::{Hinted, Message};
use crate::{Config, Input};
use rand::Rng;
use std::time::Duration;
use tidewater_base::Committee;

/// Each honest sender's delay on the standard network, the farthest first. The last t take 50 ms.
fn delays(n: usize) -> Vec<Duration> {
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

//! Floods and garbage from a liar.

use super::cluster::{Cluster, ms};
use super::{blocks, dag, forge, tag};
use crate::order::WINDOW;
use crate::wire::{Body, Hinted, Message, Parcel, WantRounds};
use crate::{Config, Input, MAX_VOTE, store};
use rand::{Rng, seq::IndexedRandom};
use std::{cell::RefCell, collections::BTreeMap, rc::Rc};
use tidewater_base::MemoryDisk;

/// An idle cluster with some history, whose party 0 is played by the test.
fn with_liar(seed: u64, config: Config) -> Cluster {
    let mut cluster = Cluster::started(4, seed, config);
    cluster.crash(0);
    cluster.load(&[1], ms(400));
    cluster.settle();
    cluster
}

#[test]
fn blocks_without_a_history_fill_only_a_small_buffer() {
    let mut cluster = with_liar(1, Config::default());
    let mut parents = blocks(cluster.log(1), 1);
    for round in 1000..2000 {
        parents.iter_mut().for_each(|parent| parent.body.round = round - 1);
        let block = forge(&cluster.nodes[0].identity, round, &Vec::from_iter(&parents), None);
        cluster.inject(0, 1, &Message::Block(block.into()));
    }
    assert_eq!(cluster.log(1).replica.holdings().1, Config::default().orphans);
    cluster.vote(1, 8);
    cluster.finish();
}

#[test]
fn a_block_that_breaks_a_rule_is_refused() {
    let mut cluster = with_liar(2, Config::default());
    let liar = cluster.nodes[0].identity.clone();
    let round = dag(cluster.log(1)).top();
    let parents = blocks(cluster.log(1), round - 1);
    let good = forge(&liar, round, &Vec::from_iter(&parents), tag(0));
    let changed = |change: &dyn Fn(&mut Body)| {
        let mut body = good.block.body.clone();
        change(&mut body);
        Hinted { block: body.sign(&liar), ..good.clone() }
    };
    let label = Parcel { author: 1, sequence: 1, votes: Vec::new() }.label();
    let pledging = changed(&|body| body.pledges = vec![label; 3]);
    let foreign = changed(&|body| body.log = tidewater_base::Digest::default().into());
    let with_votes = |count, len| changed(&|body| body.votes = vec![vec![0; len].into(); count]);
    let mut unsigned = good.clone();
    unsigned.block.signature.0[0] ^= 1;
    let thin = forge(&liar, round, &Vec::from_iter(&parents[1..]), None);
    for bad in [
        with_votes(2, 511),
        with_votes(1, 1023),
        with_votes(513, 0),
        pledging,
        foreign,
        unsigned,
        thin,
    ] {
        cluster.inject(0, 1, &Message::Block(bad.into()));
        assert_eq!(cluster.log(1).status().rounds[0], 0);
    }
    cluster.inject(0, 1, &Message::Block(good.into()));
    assert_eq!(cluster.log(1).status().rounds[0], round);
}

#[test]
fn a_flood_of_requests_gets_bounded_answers_and_the_link_mends_afterwards() {
    let mut cluster = Cluster::started(4, 3, Config::default());
    (0..10).for_each(|_| _ = cluster.vote(1, MAX_VOTE));
    cluster.settle();
    let dag = dag(cluster.log(1));
    let named =
        (1..=dag.top()).flat_map(|round| dag.nodes(round)).filter_map(|it| it.body().parcel);
    let pull = Message::WantParcels(named.collect());
    cluster.scheduler = Box::new(|_, packet, _| (packet.bytes.len() < 100_000).then_some(ms(5)));
    (0..5000).for_each(|_| cluster.inject(0, 1, &pull));
    assert!((100..1000).contains(&cluster.held.len()));
    // Party 1 now drops all that party 0 sends, yet the two need each other.
    cluster.crash(3);
    cluster.vote(0, 8);
    cluster.finish();
}

/// The liar shows party 1 enough forks of an old slot to be worth pruning. Returns the slot's round.
fn pile_up_forks(cluster: &mut Cluster) -> u64 {
    let liar = cluster.nodes[0].identity.clone();
    let round = dag(cluster.log(1)).top() - 15;
    let parents = blocks(cluster.log(1), round - 1);
    let Hinted { block, hints } = forge(&liar, round, &Vec::from_iter(&parents), None);
    for variant in 0..40 {
        let mut body = block.body.clone();
        body.votes = vec![vec![variant; 4].into()];
        cluster.inject(
            0,
            1,
            &Message::Block(Hinted { block: body.sign(&liar), hints: hints.clone() }.into()),
        );
        cluster.run_for(ms(1500));
    }
    round
}

#[test]
fn an_idle_party_runs_rounds_to_prune_a_pile_of_forks() {
    let mut cluster = with_liar(4, Config::tiny());
    let before = dag(cluster.log(1)).top();
    let forked = pile_up_forks(&mut cluster);
    cluster.finish();
    assert!(dag(cluster.log(1)).horizon() > forked);
    assert!(dag(cluster.log(1)).top() < before + Config::tiny().snapshot_rounds + 8);
}

/// The log falls idle with the plea in its last blocks, and the plea lapses before the pile is whole.
#[test]
fn the_rounds_for_a_pile_of_forks_end_with_the_snapshot_although_it_was_put_off() {
    let mut cluster = with_liar(4, Config::tiny());
    (1..4).for_each(|to| cluster.inject(0, to, &Message::Behind));
    cluster.load(&[1], ms(100));
    cluster.settle();
    let before = dag(cluster.log(1)).top();
    let forked = pile_up_forks(&mut cluster);
    cluster.finish();
    assert!(dag(cluster.log(1)).horizon() > forked);
    let rounds = dag(cluster.log(1)).top() - before;
    assert!(rounds < WINDOW + 8, "{rounds} rounds");
}

#[test]
fn a_liar_that_puts_the_snapshot_off_gains_few_forks_by_it() {
    let config = Config { held_forks: 40, snapshot_rounds: 32, ..Config::default() };
    let mut cluster = with_liar(4, config);
    cluster.scheduler = Box::new(|_, _, _| Some(ms(300)));
    let liar = cluster.nodes[0].identity.clone();
    let began = dag(cluster.log(1)).top();
    for _ in 0..200 {
        (1..4).for_each(|to| cluster.inject(0, to, &Message::Behind));
        let round = dag(cluster.log(1)).top() - 1;
        let parents = blocks(cluster.log(1), round - 1);
        let parents: Vec<_> = parents.iter().filter(|it| it.body.author != 0).collect();
        for variant in 0..4 {
            let twin = forge(&liar, round, &parents, tag(variant));
            cluster.inject(0, 1, &Message::Block(twin.into()));
        }
        cluster.vote(1, 8);
        cluster.run_for(ms(1000));
    }
    let dag = dag(cluster.log(1));
    let forks_in = |round| dag.nodes(round).len() - dag.authors(round).len();
    let forks: usize = (dag.horizon()..=dag.top()).map(forks_in).sum();
    assert!(dag.horizon() < began && dag.top() > began + 200, "no snapshot was put off");
    assert!((40..60).contains(&forks), "{forks} forks are held");
    cluster.finish();
}

/// Each pull lists 24 blocks, and costs a round trip.
#[test]
fn the_search_for_an_old_blocks_history_stops_at_its_round() {
    let mut cluster = with_liar(7, Config { snapshot_rounds: 1000, ..Config::tiny() });
    cluster.load(&[1], ms(1000));
    cluster.settle();
    let parents = blocks(cluster.log(1), 3);
    let Hinted { block, hints } =
        forge(&cluster.nodes[0].identity, 4, &Vec::from_iter(&parents), None);
    let body = Body { parents: Default::default(), ..block.body };
    let orphan = Hinted { block: body.sign(&cluster.nodes[0].identity), hints };
    let pulls = Rc::new(RefCell::new(0));
    cluster.start(0);
    cluster.settle();
    let counter = pulls.clone();
    cluster.scheduler = Box::new(move |_, packet, _| {
        *counter.borrow_mut() += usize::from(matches!(packet.message(), Message::Pull(_)));
        Some(ms(5))
    });
    cluster.inject(0, 1, &Message::Block(orphan.into()));
    cluster.settle();
    assert!((1..=3).contains(&*pulls.borrow()), "{pulls:?}");
}

#[test]
fn mutated_messages_of_every_kind_harm_nobody() {
    let samples = Rc::new(RefCell::new(BTreeMap::<u8, Vec<_>>::new()));
    let mut cluster = Cluster::stopped(4, 5, Config::tiny());
    let recorder = samples.clone();
    cluster.scheduler = Box::new(move |now, packet, _| {
        recorder.borrow_mut().entry(packet.bytes[1]).or_default().push(packet.bytes.clone());
        Some(ms(if packet.from == 0 && now > ms(500) { 500 } else { 5 }))
    });
    (0..4).for_each(|node| cluster.start(node));
    cluster.load(&[0, 1], ms(1000));
    cluster.vote(1, 1000);
    let wipe = |cluster: &mut Cluster| {
        cluster.crash(1);
        cluster.nodes[1].disk = MemoryDisk::default();
        cluster.start(1);
    };
    // One of these parcels comes after the last snapshot, and so has to be fetched.
    for _ in 0..2 {
        cluster.vote(2, 1000);
        cluster.settle();
        wipe(&mut cluster);
        cluster.finish();
    }
    let round = dag(cluster.log(1)).top();
    // A laggard's messages, which so short a run does not call for.
    let want = WantRounds { rounds: round - 2..round, horizon: 1, forkers: Default::default() };
    for message in [Message::WantRounds(want), Message::Behind] {
        samples.borrow_mut().entry(message.encode()[1]).or_default().push(message.encode());
        cluster.inject(0, 1, &message);
    }
    let parents = blocks(cluster.log(1), round);
    for to in 1..4 {
        let twin = forge(&cluster.nodes[0].identity, round + 1, &Vec::from_iter(&parents), tag(to));
        cluster.inject(0, to, &Message::Block(twin.into()));
    }
    cluster.settle();
    cluster.heal();
    cluster.crash(0);
    let samples: Vec<_> = samples.take().into_values().collect();
    assert_eq!(samples.len(), 18, "a kind of message never occurred");
    for step in 0..20_000 {
        let rng = &mut cluster.rng;
        let mut bytes = samples.choose(rng).unwrap().choose(rng).unwrap().to_vec();
        let reach = *[8, 40, usize::MAX].choose(rng).unwrap();
        let at = rng.random_range(0..bytes.len().min(reach));
        match rng.random_range(0..4) {
            0 => bytes.truncate(at),
            1 => drop(bytes.splice(at..=at, [255, 255, 255, 255, 255, 255, 255, 255, 255, 1])),
            _ => bytes[at] = rng.random(),
        }
        cluster.feed(1, Some(Input::Message { from: 0, bytes: bytes.into() }));
        cluster.run_for(ms(2));
        match step % 4000 {
            0 => wipe(&mut cluster),
            2000 => _ = cluster.vote(2, 8),
            _ => {}
        }
    }
    cluster.finish();
}

/// Party 0 never answers party 3, and every 50 ms claims to have lost the request.
fn stall_party_three(cluster: &mut Cluster, bait: Message) {
    cluster.scheduler = Box::new(|_, _, _| None);
    cluster.start(3);
    cluster.inject(0, 3, &bait);
    cluster.run_for(ms(3000));
    cluster.heal();
    cluster.vote(3, 8);
    for _ in 0..200 {
        cluster.inject(0, 3, &Message::Again);
        cluster.run_for(ms(50));
    }
    cluster.assert_complete(&[1, 2, 3]);
}

#[test]
fn a_liar_cannot_keep_a_laggards_requests_to_itself() {
    for config in [Config::default(), Config::tiny()] {
        let mut cluster = Cluster::started(4, 6, config);
        cluster.crash(3);
        cluster.load(&[1], ms(600));
        cluster.settle();
        let bait = match store::SNAPSHOT.get(&mut cluster.nodes[0].disk, &super::LOG) {
            Some(vouched) => Message::Offer(vouched),
            None => {
                let parents = blocks(cluster.log(0), 20);
                let block = forge(&cluster.nodes[0].identity, 21, &Vec::from_iter(&parents), None);
                Message::Block(block.into())
            }
        };
        cluster.crash(0);
        stall_party_three(&mut cluster, bait);
    }
}

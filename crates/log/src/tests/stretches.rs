//! One laggard among 100, whose peers are played from a graph that is made beforehand.

use super::cluster::ms;
use super::{coin, dag, forge, tag};
use crate::dag::Dag;
use crate::wire::{Block, Hinted, Message, Parcel};
use crate::{Config, Input, Leaders, Log};
use bytes::Bytes;
use std::{collections::BTreeMap, ops::Range, time::Duration};
use tidewater_base::{Identity, MemoryDisk, Party};

const N: usize = 100;
const LIARS: Range<Party> = 1..34;
/// The round trip from 2.5 s away, and the rounds that the log makes in that time.
const TRIP: Duration = Duration::from_secs(5);
const ROUNDS_PER_TRIP: u64 = 16;

/// What a liar leaves of a stretch.
type Cut = fn(&mut Vec<Hinted>);

/// The rounds of every party but the laggard. The liars fill their blocks, so that an answer holds
/// few rounds. In each, they also sign this many forks that nobody builds on.
fn graph(members: &[Identity], rounds: u64, forks: usize) -> Dag {
    let mut dag = Dag::new(members[0].committee(), 1, [].into());
    let label = Parcel { author: 1, sequence: 1, votes: vec!["a".into()] }.label();
    let mut previous: Vec<Block> = Vec::new();
    for round in 1..=rounds {
        let parents = Vec::from_iter(&previous);
        let body = forge(&members[1], round, &parents, None).block.body;
        let make = |author: Party, variant: usize| {
            let mut body = body.clone();
            body.author = author;
            if LIARS.contains(&author) {
                body.votes = Vec::from_iter(tag(variant));
                body.votes.push(Bytes::from(vec![0; 1000]));
                body.pledges = vec![label; LIARS.len() + 1];
            }
            body.sign(&members[author])
        };
        let firsts: Vec<_> = (1..N).map(|author| make(author, 0)).collect();
        let rivals = LIARS.cycle().zip(1..=forks).map(|(author, variant)| make(author, variant));
        for block in firsts.iter().cloned().chain(rivals) {
            dag.insert(block.body.digest(), Hinted { block, hints: [].into() });
        }
        previous = firsts;
    }
    dag
}

/// Whether party 0 fetches the graph in less time than the log takes to make it.
fn gains_ground(members: &[Identity], source: &Dag, cut: Cut) -> bool {
    let limit = TRIP * (source.top() / ROUNDS_PER_TRIP) as u32;
    let config = Config { snapshot_rounds: 10 * source.top(), ..Config::default() };
    let mut disk = MemoryDisk::default();
    let leaders = Leaders::Coin(coin(&members[0]).into());
    let entropy = Default::default();
    let mut log = Log::new(members[0].clone(), config.clone(), leaders, entropy, &mut disk);
    let show = |peer: Party| {
        let mut newest = source.export(source.newest(peer).unwrap(), Default::default(), 0);
        // Pulls from more peers would all bring the same rounds.
        if peer < N - 1 {
            newest.block.body.lags.clear();
        }
        (peer, Message::Block(newest.into()))
    };
    let mut flying = BTreeMap::from([(Duration::ZERO, Vec::from_iter((1..N).map(show)))]);
    let mut now = Duration::ZERO;
    while dag(&log).top() + ROUNDS_PER_TRIP < source.top() && now < limit {
        for (from, message) in flying.remove(&now).unwrap_or_default() {
            log.handle(now, &mut disk, Input::Message { from, bytes: message.encode() });
        }
        let effects = log.turn(now, &mut disk);
        for (peers, bytes) in effects.sends {
            let peer = peers.iter().next().unwrap();
            let answer = match Message::decode(&bytes).unwrap() {
                Message::Pull(pull) => Message::History(pull.answer(source, [peer, 0], &config).0),
                Message::WantRounds(want) => {
                    let (mut blocks, _) = want.answer(source, peer, &config);
                    if LIARS.contains(&peer) {
                        cut(&mut blocks);
                    }
                    Message::Rounds(want.rounds.start, blocks)
                }
                _ => continue,
            };
            flying.entry(now + TRIP).or_default().push((peer, answer));
        }
        // Checking takes no time here, so a turn that has left blocks over is followed at once.
        if effects.wake.is_none_or(|wake| wake > now + Duration::from_nanos(1)) {
            now += ms(250);
        }
    }
    println!("{} rounds in {now:?}", dag(&log).top());
    now < limit
}

#[test]
fn liars_that_cut_their_stretches_short_do_not_hold_a_laggard_back() {
    let members = Identity::for_tests(N, 1);
    let source = graph(&members, 320, 0);
    assert!(gains_ground(&members, &source, |blocks| blocks.truncate(1)));
    assert!(gains_ground(&members, &source, |blocks| _ = blocks.drain(..blocks.len() - 1)));
}

/// Each liar may add t forks a second, so together they can add 330 to every round.
#[test]
fn forks_that_nobody_built_on_do_not_hold_a_laggard_back() {
    let members = Identity::for_tests(N, 1);
    assert!(gains_ground(&members, &graph(&members, 128, 330), |_| {}));
}

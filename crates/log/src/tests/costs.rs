//! What a round costs one party, at sizes where a whole cluster would take too long. Its peers are made up.

use super::cluster::ms;
use super::{coin, forge};
use crate::wire::{Hinted, Message, Parcel, Pull, parents_digest};
use crate::{Config, Event, Input, Leaders, Log};
use bytes::Bytes;
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use std::time::{Duration, Instant};
use tidewater_base::{Digest, Disk, Identity, MemoryDisk, Party};

const ROUNDS: u64 = 48;

/// The messages of each round that party 0 gets, in order of arrival. The higher a party's number, the
/// later its blocks come. Each has one vote, which is in a parcel if it is long.
fn traffic(identities: &[Identity], vote_len: usize) -> Vec<Vec<(Party, Bytes)>> {
    let committee = identities[0].committee();
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let arrivals = |rng: &mut ChaCha8Rng| {
        let mut authors = Vec::from_iter(1..committee.n);
        authors.sort_by_cached_key(|author| author + rng.random_range(0..committee.n / 10 + 1));
        authors
    };
    let vote = Bytes::from(vec![1; vote_len]);
    let is_long = vote_len > Config::default().inline_bytes;
    let mut digests = vec![vec![Digest::default(); committee.n]; ROUNDS as usize + 1];
    let mut rounds = Vec::new();
    for round in 1..=ROUNDS {
        let mut messages = Vec::new();
        for author in arrivals(&mut rng) {
            let in_time = committee.quorum() + rng.random_range(0..=committee.t() / 4);
            let mut lags = vec![0; committee.n];
            for (rank, parent) in arrivals(&mut rng).into_iter().enumerate() {
                lags[parent] = if rank < in_time { 1 } else { 2 };
            }
            let inline = (!is_long).then(|| vote.clone());
            let mut body = forge(&identities[author], round, &[], inline).block.body;
            body.lags = lags.iter().map(|lag| if *lag < round { *lag as u8 } else { 0 }).collect();
            let parents = body.parent_slots().map(|(round, by)| digests[round as usize][by]);
            body.parents = parents_digest(&Vec::from_iter(parents));
            if is_long {
                let parcel = Parcel { author, sequence: round, votes: vec![vote.clone()] };
                body.parcel = Some(parcel.label());
                messages.push((author, Message::Parcel(parcel).encode()));
            }
            digests[round as usize][author] = body.digest();
            let hinted = Hinted { block: body.sign(&identities[author]), hints: [].into() };
            messages.push((author, Message::Block(hinted.into()).encode()));
        }
        rounds.push(messages);
    }
    rounds
}

/// Party 0, with its clock and the votes that it has ordered.
struct Reader {
    log: Log,
    disk: MemoryDisk,
    now: Duration,
    votes: usize,
}

impl Reader {
    fn new(identity: &Identity) -> Self {
        let mut disk = MemoryDisk::default();
        let leaders = Leaders::Coin(coin(identity).into());
        let config = Config { work_per_second: 1 << 40, ..Config::default() };
        let mut log = Log::new(identity.clone(), config, leaders, [0; 32], &mut disk);
        log.skip_wait();
        let mut reader = Self { log, disk, now: Duration::ZERO, votes: 0 };
        let hello = reader.turn().into_iter().find_map(|message| match message {
            Message::Hello(nonce) => Some(nonce),
            _ => None,
        });
        let report = Message::Report { nonce: hello.unwrap(), horizon: 1, newest: [None, None] };
        reader
            .read(&Vec::from_iter((1..identity.committee().n).map(|it| (it, report.encode()))), 1);
        reader
    }

    /// Takes turns as the node does, until none is due at once.
    fn turn(&mut self) -> Vec<Message> {
        let mut sent = Vec::new();
        loop {
            let effects = self.log.turn(self.now, &mut self.disk);
            self.disk.commit().unwrap();
            std::hint::black_box((self.log.status(), self.log.slack()));
            sent.extend(effects.sends.iter().filter_map(|(_, bytes)| Message::decode(bytes)));
            for event in effects.events {
                if let Event::Commit { votes, .. } = event {
                    self.votes += votes.len();
                }
            }
            match effects.wake {
                Some(wake) if wake < self.now + ms(1) / 10 => self.now = wake,
                _ => return sent,
            }
        }
    }

    /// Takes these messages in, so many in each turn, and says how long that took.
    fn read(&mut self, messages: &[(Party, Bytes)], batch: usize) -> Duration {
        let began = Instant::now();
        for batch in messages.chunks(batch) {
            for (from, bytes) in batch.iter().cloned() {
                self.now += ms(1);
                self.log.handle(self.now, &mut self.disk, Input::Message { from, bytes });
            }
            self.turn();
        }
        began.elapsed()
    }
}

/// `LOG_CASE` is the number of parties.
#[test]
#[ignore = "a benchmark: run it with --release -- --ignored --nocapture"]
fn round_costs() {
    let n = std::env::var("LOG_CASE").map_or(256, |n| n.parse().unwrap());
    let identities = Identity::for_tests(n, 1);
    for vote_len in [300, 2000] {
        let rounds = traffic(&identities, vote_len);
        // After a stall of eight rounds, a party reads its peers one after another.
        for (name, stall) in [("in time", 1), ("after stalls", 8)] {
            let mut reader = Reader::new(&identities[0]);
            let mut peers = Vec::from_iter(0..n);
            peers.shuffle(&mut ChaCha8Rng::seed_from_u64(2));
            let mut costs = Vec::from_iter(rounds.chunks(stall).map(|rounds| {
                let mut messages = rounds.concat();
                if stall > 1 {
                    messages.sort_by_key(|(from, _)| peers[*from]);
                }
                reader.read(&messages, 4 * stall * stall) / stall as u32
            }));
            costs.sort();
            assert!(reader.votes > (ROUNDS as usize - 8) * (n - 1));
            println!(
                "n {n}, votes of {vote_len} B, {name}: {:.1?} a round",
                costs[costs.len() / 2]
            );
            if stall == 1 {
                let pull = Pull { horizon: 1, top: 1, ..Pull::default() };
                let cost = reader.read(&[(1, Message::Pull(pull).encode())], 1);
                println!("    and {cost:.1?} to answer a pull from {ROUNDS} rounds back");
            }
        }
    }
}

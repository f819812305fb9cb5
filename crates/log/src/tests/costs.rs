//! What a round and a restart cost one party, at sizes where a whole cluster would take too long. Its peers are made up.

use super::cluster::ms;
use super::{coin, forge};
use crate::baggage::Baggage;
use crate::dag::Dag;
use crate::order::WINDOW;
use crate::wire::{Hinted, Message, Parcel, Pull, parents_digest};
use crate::{Config, Event, Input, Leaders, Log};
use bytes::Bytes;
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tidewater_base::{Digest, Disk, Identity, MemoryDisk, Party};

const ROUNDS: u64 = 48;

/// The messages of each round that party 0 gets, in order of arrival. The higher a party's number, the
/// later its blocks come. Each has one vote, which is in a parcel if it is long.
fn traffic(identities: &[Identity], vote_len: usize, count: u64) -> Vec<Vec<(Party, Bytes)>> {
    let committee = identities[0].committee();
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let arrivals = |rng: &mut ChaCha8Rng| {
        let mut authors = Vec::from_iter(1..committee.n);
        authors.sort_by_cached_key(|author| author + rng.random_range(0..committee.n / 10 + 1));
        authors
    };
    let vote = Bytes::from(vec![1; vote_len]);
    let is_long = vote_len > Config::default().inline_bytes;
    let mut digests = vec![vec![Digest::default(); committee.n]; count as usize + 1];
    let mut rounds = Vec::new();
    for round in 1..=count {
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
        let config = Config { work_per_second: 1 << 40, ..without_snapshots() };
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

/// What it takes just now to check a round's signatures. Ratios to that bear a noisy machine.
fn signatures(identity: &Identity) -> Duration {
    let digests = (0..identity.committee().n).map(|it| Digest::of("test", &it));
    let signed = Vec::from_iter(digests.map(|digest| (digest, identity.sign(digest))));
    let began = Instant::now();
    assert!(signed.iter().all(|(digest, it)| identity.roster.verify(identity.me, *digest, it)));
    began.elapsed()
}

/// `LOG_CASE` is the number of parties.
#[test]
#[ignore = "a benchmark: run it with --release -- --ignored --nocapture"]
fn round_costs() {
    let n = std::env::var("LOG_CASE").map_or(256, |n| n.parse().unwrap());
    let identities = Identity::for_tests(n, 1);
    for vote_len in [300, 2000] {
        let rounds = traffic(&identities, vote_len, ROUNDS);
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
                let cost = reader.read(&messages, 4 * stall * stall) / stall as u32;
                (cost.div_duration_f64(signatures(&identities[0])), cost)
            }));
            costs.sort_by(|a, b| a.0.total_cmp(&b.0));
            assert!(reader.votes > (ROUNDS as usize - 8) * (n - 1));
            let (ratio, cost) = costs[costs.len() / 2];
            println!(
                "n {n}, votes of {vote_len} B, {name}: {cost:.1?}, or {ratio:.2} of its signatures"
            );
            if stall == 1 {
                let pull = Pull { horizon: 1, top: 1, ..Pull::default() };
                let cost = reader.read(&[(1, Message::Pull(pull).encode())], 1);
                println!("    and {cost:.1?} to answer a pull from {ROUNDS} rounds back");
            }
        }
    }
}

/// The first of those rounds came late, so the newest block of every author has some baggage.
#[test]
fn a_party_that_has_made_no_block_for_eight_rounds_meets_each_block_once_for_each_author() {
    let n = 40;
    let identities = Identity::for_tests(n, 1);
    let committee = identities[0].committee();
    let mut dag = Dag::new(committee, 1, [].into());
    let mut places = Vec::new();
    for (_, bytes) in traffic(&identities, 8, 8).concat() {
        let Some(Message::Block(hinted)) = Message::decode(&bytes) else { continue };
        places.push(dag.insert(hinted.block.body.digest(), *hinted));
    }
    let mut baggage = Baggage::default();
    places.into_iter().for_each(|place| baggage.add(&dag, place, 0));
    assert_eq!(baggage.select(&dag, 9, committee.all()), (committee.all(), Duration::ZERO));
    assert!((4 * n * n..2 * 8 * n * n).contains(&dag.look_ups.get()), "{:?}", dag.look_ups);
}

fn without_snapshots() -> Config {
    Config { snapshot_rounds: 1 << 20, snapshot_bytes: u64::MAX, ..Config::default() }
}

/// Party 0 starts `behind` rounds after the last snapshot, with a `share` of a core, while all others send
/// parcels. One party that has it all answers in every peer's name.
fn restart(n: usize, behind: usize, round: Duration, share: f64) {
    const TRIP: Duration = Duration::from_millis(450);
    const LIMIT: Duration = Duration::from_secs(90);
    let identities = Identity::for_tests(n, 1);
    let rounds =
        traffic(&identities, 2000, (behind + LIMIT.div_duration_f64(round) as usize) as u64);
    let mut peers = Reader::new(&identities[0]);
    rounds[..behind].iter().for_each(|messages| _ = peers.read(messages, 64));
    let (mut live, mut next_round) = (rounds[behind..].iter(), Duration::ZERO);

    let mut disk = MemoryDisk::default();
    let leaders = Leaders::Coin(coin(&identities[0]).into());
    let mut log = Log::new(identities[0].clone(), without_snapshots(), leaders, [1; 32], &mut disk);
    let mut inbox = BTreeMap::<Duration, Vec<(Party, Bytes)>>::new();
    let (mut now, mut busy, mut fetched) = (Duration::ZERO, Duration::ZERO, 0);
    while now < LIMIT {
        while next_round <= now
            && let Some(messages) = live.next()
        {
            peers.read(messages, 64);
            for (index, part) in messages.chunks(messages.len() / 32).enumerate() {
                inbox
                    .entry(next_round + round * index as u32 / 33)
                    .or_default()
                    .extend_from_slice(part);
            }
            next_round += round;
        }
        let began = Instant::now();
        let clock = || now + began.elapsed().div_f64(share);
        for (from, bytes) in inbox.extract_if(..=now, |_, _| true).flat_map(|(_, it)| it) {
            log.handle(clock(), &mut disk, Input::Message { from, bytes });
        }
        let effects = log.turn(clock(), &mut disk);
        disk.commit().unwrap();
        let lag = log.status().lag;
        let ended = clock();
        (busy, now) = (busy + ended - now, ended);
        if now > TRIP && lag <= WINDOW / 2 {
            break;
        }
        for (to, bytes) in effects.sends {
            let is_request = !matches!(
                Message::decode(&bytes),
                Some(Message::Block(_) | Message::Again | Message::Behind)
            );
            for from in to.iter().filter(|_| is_request) {
                peers.log.handle(
                    peers.now,
                    &mut peers.disk,
                    Input::Message { from, bytes: bytes.clone() },
                );
                let answers = std::mem::take(&mut peers.log.out.0).into_iter();
                for (_, answer) in answers {
                    fetched += answer.len();
                    inbox.entry(now + TRIP).or_default().push((from, answer));
                }
            }
        }
        let due = inbox
            .keys()
            .next()
            .copied()
            .into_iter()
            .chain(effects.wake)
            .fold(next_round, Duration::min);
        now = now.max(due);
    }
    println!(
        "n {n}, {behind} rounds behind, {share} of a core: {now:.1?}, {busy:.1?} busy, {} MB fetched",
        fetched >> 20
    );
}

/// `LOG_CASE` is `parties,rounds behind,milliseconds for a round,percent of a core`.
#[test]
#[ignore = "a benchmark: run it with --release -- --ignored --nocapture"]
fn restart_costs() {
    let case = std::env::var("LOG_CASE").unwrap_or("256,64,512,50".to_owned());
    let numbers = Vec::from_iter(case.split(',').map(|number| number.parse::<usize>().unwrap()));
    let [n, behind, round, percent] = numbers[..] else { panic!("LOG_CASE needs four numbers") };
    restart(n, behind, ms(round as u64), percent as f64 / 100.0);
}

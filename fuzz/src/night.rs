//! One honest night, recorded once, so that a fuzz case can start at any moment of it.
//!
//! Real engines run over an ideal log, which commits all votes at the end of each tick. The night
//! is cold, and the subject is slow to ack at first, so it has dispersals and checkpoints too.

use crate::{PARTIES, SUBJECT};
use bytes::Bytes;
use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
    time::Duration,
};
use tidewater_base::{Disk, Identity, MemoryDisk, Party};
use tidewater_log::Event;
use tidewater_program::Job;
use tidewater_protocol::{
    Clock, Command, Conduct, Cutoff, Engine, Input, Ledger, Limits, Message, Proposal, Request,
    Topic, avss,
};

/// Bits and triples, a proof of range, a screen and a private output. Its books travel in pieces.
const PROGRAM: &str = "axis lane = 8
    axis far = 48  input wide[far]: integer gross 1_000_000_000_000_000
    input x[lane]: integer gross 1000
    let a = sum(x, bank)
    output cubes[lane]: integer = a * (a + index(lane)) * (a + 1)
    output positive: integer = sum(a, lane) > 0
    let up = a > 9  output is_up[lane]: integer = up
    output rough[lane]: integer = significant(a * a, 1) when up
    output total[far]: integer = sum(wide * wide, bank)
    private output own[bank]: integer = sum(x, lane) * sum(a, lane)";
const SESSION: &str = "night";
const TICK: Duration = Duration::from_millis(500);
/// The subject sleeps through these ticks.
const NAP: std::ops::Range<usize> = 3..11;
const CUTOFF_TICK: usize = 24;
const MAX_TICKS: usize = 250;

/// The state at the end of one tick, and the commit that came next.
pub struct Moment {
    pub ledger: Ledger,
    /// The subject's disk.
    pub disk: MemoryDisk,
    pub next: Vec<(Party, Bytes)>,
}

pub struct Night {
    pub identities: Vec<Identity>,
    pub moments: Vec<Moment>,
    /// What each peer answered the subject.
    pub answers: BTreeMap<(Party, Request), Bytes>,
}

/// The recording.
pub static NIGHT: LazyLock<Night> = LazyLock::new(record);

pub fn clock(tick: usize) -> Clock {
    Clock { now: TICK * tick as u32, unix: Default::default() }
}

/// A message as it arrives.
pub fn arrival(from: Party, message: &Message) -> Input {
    let (head, body) = message.encode();
    Input::Message { from, bytes: [head, body].concat().into() }
}

pub fn commit(votes: Vec<(Party, Bytes)>) -> Input {
    Input::Log(Event::Commit { index: 0, votes, snapshot: false })
}

/// Starts an engine at a ledger, with every link up.
pub fn start(identity: &Identity, ledger: &Ledger, disk: &mut MemoryDisk) -> Engine {
    let mut engine = Engine::new(identity.clone(), Limits::tiny(), [identity.me as u8; 32], disk);
    let log = [Event::Restore { index: 0, state: ledger.snapshot() }, Event::CaughtUp];
    let links = (0..PARTIES).filter(|peer| *peer != identity.me).map(Input::LinkUp);
    for input in log.into_iter().map(Input::Log).chain(links) {
        engine.handle(Clock::default(), disk, input);
    }
    engine
}

fn commands(engine: &Engine, tick: usize, bank: Party) -> Vec<Command> {
    let job = Arc::new(Job { source: PROGRAM.into(), ..Job::default() });
    let proposal = Proposal { name: SESSION.into(), job, cutoff: Cutoff::Manual, cold: true };
    match tick {
        0 => vec![Command::Approve(proposal, Default::default())],
        1 => {
            let figures = vec![bank as i128 + 1; 48 + 8];
            let offer = engine.offer(proposal.digest(), Default::default(), figures);
            vec![Command::Submit { session: SESSION.into(), offer }]
        }
        CUTOFF_TICK => vec![Command::CutOff(SESSION.into(), None)],
        _ => Vec::new(),
    }
}

struct Recorder {
    night: Night,
    nodes: Vec<(Engine, MemoryDisk)>,
    asked: BTreeMap<u64, Request>,
}

impl Recorder {
    fn turn(&mut self, tick: usize, from: Party) -> Vec<(Party, Bytes)> {
        let (engine, disk) = &mut self.nodes[from];
        for command in commands(engine, tick, from) {
            engine.command(clock(tick), disk, command).expect("an honest command");
        }
        let effects = engine.turn(clock(tick), disk, &Default::default());
        disk.commit().expect("memory does not fail");
        effects.chores.into_iter().for_each(|chore| chore.run());
        for (to, message) in effects.sends {
            let (engine, disk) = &mut self.nodes[to];
            engine.handle(clock(tick), disk, arrival(from, &message));
            match message {
                Message::Ask(asks, _) if from == SUBJECT => self.asked.extend(asks),
                Message::Part(part, body) if to == SUBJECT => {
                    self.night.answers.insert((from, self.asked[&part.ticket].clone()), body);
                }
                _ => {}
            }
        }
        effects.votes.iter().map(|vote| (from, vote.encode())).collect()
    }

    fn tick(&mut self, tick: usize) {
        let awake = (0..PARTIES).filter(|party| *party != SUBJECT || !NAP.contains(&tick));
        let next: Vec<_> = awake.flat_map(|party| self.turn(tick, party)).collect();
        let (subject, disk) = &self.nodes[SUBJECT];
        let (ledger, disk) = (subject.ledger().clone(), disk.clone());
        for (engine, disk) in &mut self.nodes {
            engine.handle(clock(tick), disk, commit(next.clone()));
        }
        self.night.moments.push(Moment { ledger, disk, next });
    }
}

fn record() -> Night {
    let identities = Identity::for_tests(PARTIES, 0);
    let node = |identity: &Identity| {
        let mut disk = MemoryDisk::default();
        (start(identity, &Ledger::new(identity.committee()), &mut disk), disk)
    };
    let nodes = identities.iter().map(node).collect();
    let night = Night { identities, moments: Vec::new(), answers: BTreeMap::new() };
    let mut recorder = Recorder { night, nodes, asked: BTreeMap::new() };
    for tick in 0..MAX_TICKS {
        recorder.tick(tick);
        let ledger = &recorder.night.moments[tick].ledger;
        if ledger.record.sealed == 1 && ledger.sessions.is_empty() {
            let is_piece = |(_, request): &(Party, Request)| {
                matches!(request, Request::In(_, Topic::Avss(avss::Topic::Piece(..))))
            };
            assert!(recorder.night.answers.keys().any(is_piece), "its books are not long");
            return recorder.night;
        }
    }
    panic!("the honest night did not end");
}

//! Members on a seeded, simulated network. Some can be given a rigged dealing.

use crate::{
    FoundedLog, Purpose,
    agreement::log_name,
    dealing::Dealing,
    rules::{Tally, Vote},
    wire::Message,
};
use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeMap, time::Duration};
use tidewater_base::{Disk, Identity, MemoryDisk, Party, PartySet, codec};
use tidewater_log::{Config, Effects, Event, Input, Leaders, Log, coin::Dealt};

enum Process {
    Honest(Box<FoundedLog>),
    /// A member that posts its dealing, acks all and signs, in the throwaway log alone.
    Cheat(Box<Log>, Tally),
}

#[derive(Default)]
struct Host {
    process: Option<Process>,
    disk: MemoryDisk,
    wake: Option<Duration>,
    ordered: Vec<(Party, Bytes)>,
}

pub struct Cluster {
    pub members: Vec<Identity>,
    pub rng: ChaCha8Rng,
    /// Every founding message but the throwaway log's, with its sender.
    pub seen: Vec<(Party, Message)>,
    /// Whether any member has sent a message that is no founding's.
    pub has_run_log: bool,
    now: Duration,
    hosts: Vec<Host>,
    flying: BTreeMap<(Duration, u64), (Party, Party, Bytes)>,
}

impl Cluster {
    pub fn new(n: usize, seed: u64) -> Self {
        let members = Identity::for_tests(n, seed);
        let rng = ChaCha8Rng::seed_from_u64(seed);
        let hosts = (0..n).map(|_| Host::default()).collect();
        Self {
            members,
            rng,
            seen: Default::default(),
            has_run_log: false,
            now: Duration::ZERO,
            hosts,
            flying: Default::default(),
        }
    }

    pub fn start(&mut self, parties: impl IntoIterator<Item = Party>) {
        self.start_for(Purpose::Service, parties);
    }

    pub fn start_for(&mut self, purpose: Purpose, parties: impl IntoIterator<Item = Party>) {
        for party in parties {
            let identity = self.members[party].clone();
            let disk = &mut self.hosts[party].disk;
            let log =
                FoundedLog::for_purpose(identity, purpose, Config::tiny(), self.rng.random(), disk);
            self.launch(party, Process::Honest(log.into()));
        }
    }

    pub fn start_heirs(&mut self, dealt: &Dealt, parties: impl IntoIterator<Item = Party>) {
        for party in parties {
            let (identity, disk) = (self.members[party].clone(), &mut self.hosts[party].disk);
            let log = FoundedLog::heir(identity, dealt, Config::tiny(), self.rng.random(), disk);
            self.launch(party, Process::Honest(log.into()));
        }
    }

    pub fn start_cheat(&mut self, dealing: Dealing) {
        let party = dealing.dealer;
        let identity = self.members[dealing.dealer].clone();
        let leaders = Leaders::Hashed(log_name(&identity.roster, Purpose::Service));
        let disk = &mut self.hosts[party].disk;
        let mut log = Log::new(identity, Config::tiny(), leaders, self.rng.random(), disk);
        log.skip_wait();
        self.launch(party, Process::Cheat(log.into(), Tally::default()));
        self.feed(party, Some(Input::Vote(codec::encode(&Vote::Deal(dealing)).into())));
    }

    fn launch(&mut self, party: Party, process: Process) {
        self.hosts[party].process = Some(process);
        self.hosts[party].ordered = Vec::new();
        self.feed(party, None);
        for peer in (0..self.hosts.len()).filter(|peer| *peer != party) {
            self.feed(peer, Some(Input::LinkUp(party)));
        }
    }

    pub fn crash(&mut self, party: Party) {
        self.hosts[party].process = None;
        self.hosts[party].wake = None;
        self.flying.retain(|_, (from, to, _)| party != *from && party != *to);
    }

    pub fn disk(&mut self, party: Party) -> &mut MemoryDisk {
        &mut self.hosts[party].disk
    }

    pub fn log(&self, party: Party) -> &FoundedLog {
        let Some(Process::Honest(log)) = &self.hosts[party].process else { panic!("not running") };
        log
    }

    pub fn feed(&mut self, party: Party, input: Option<Input>) {
        let now = self.now;
        let host = &mut self.hosts[party];
        let mut inputs = Vec::new();
        let effects = match &mut host.process {
            None => return,
            Some(Process::Honest(log)) => {
                input.into_iter().for_each(|input| log.handle(now, &mut host.disk, input));
                log.turn(now, &mut host.disk)
            }
            Some(Process::Cheat(log, tally)) => {
                let unwrapped = input.into_iter().filter_map(unwrap);
                unwrapped.for_each(|input| log.handle(now, &mut host.disk, input));
                cheat(&self.members[party], log.turn(now, &mut host.disk), tally, &mut inputs)
            }
        };
        host.disk.commit().unwrap();
        assert!(effects.wake.is_none_or(|wake| wake > now), "a founding must not spin");
        host.wake = effects.wake;
        for event in effects.events {
            if let Event::Commit { votes, .. } = event {
                host.ordered.extend(votes);
            }
        }
        for (recipients, bytes) in effects.sends {
            self.has_run_log |= !crate::wire::is_ours(&bytes);
            let message = Message::decode(&bytes).filter(|it| !matches!(it, Message::Log(_)));
            self.seen.extend(message.map(|message| (party, message)));
            for to in recipients.iter().filter(|to| self.hosts[*to].process.is_some()) {
                let due = now + Duration::from_millis(self.rng.random_range(1..=40));
                self.flying.insert((due, self.rng.random()), (party, to, bytes.clone()));
            }
        }
        inputs.into_iter().for_each(|input| self.feed(party, Some(input)));
    }

    /// Takes the next packet or timer, if there is one.
    pub fn step(&mut self) -> bool {
        let timers = self.hosts.iter().enumerate().filter_map(|(i, it)| Some((it.wake?, Some(i))));
        let packet = self.flying.first_key_value().map(|((time, _), _)| (*time, None));
        let Some((time, timer)) = timers.chain(packet).min() else { return false };
        self.now = time;
        match timer {
            Some(party) => self.feed(party, None),
            None => {
                let (_, (from, to, bytes)) = self.flying.pop_first().unwrap();
                self.feed(to, Some(Input::Message { from, bytes }));
            }
        }
        true
    }

    pub fn run_for(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end && self.step() {}
    }

    pub fn settle(&mut self) {
        let limit = self.now + Duration::from_secs(120);
        while self.step() {
            assert!(self.now < limit, "the cluster never went idle");
        }
    }

    /// Checks that these members have one charter and shares of one coin, and order a vote.
    pub fn assert_founded(&mut self, parties: &[Party]) {
        let vote = Bytes::from(self.rng.random::<[u8; 8]>().to_vec());
        self.feed(parties[0], Some(Input::Vote(vote.clone())));
        self.settle();
        let coin = |party: Party| self.log(party).founding.coin().expect("a share").clone();
        let needed = self.members[0].committee().t() + 1;
        let tosses = |some: &[Party]| {
            let shares = |round| some.iter().map(|p| (*p, coin(*p).share(round))).collect();
            [1, 2, 3].map(|round| coin(some[0]).toss(round, &shares(round)).expect("good shares"))
        };
        assert!(parties.windows(needed).all(|some| tosses(some) == tosses(&parties[..needed])));
        for &party in parties {
            assert_eq!(self.log(party).founding.charter(), self.log(parties[0]).founding.charter());
            assert!(self.hosts[party].ordered.contains(&(parties[0], vote.clone())));
        }
    }
}

fn unwrap(input: Input) -> Option<Input> {
    let Input::Message { from, bytes } = &input else { return Some(input) };
    let Message::Log(bytes) = Message::decode(bytes)? else { return None };
    Some(Input::Message { from: *from, bytes })
}

fn cheat(
    own: &Identity,
    mut effects: Effects,
    tally: &mut Tally,
    cast: &mut Vec<Input>,
) -> Effects {
    effects.sends.iter_mut().for_each(|(_, bytes)| *bytes = Message::Log(bytes.clone()).encode());
    let chosen = tally.has_chosen(own.committee());
    let mut dealers = PartySet::default();
    for event in effects.events.drain(..) {
        let Event::Commit { votes, .. } = event else { continue };
        for (author, bytes) in votes {
            let vote = codec::decode(&bytes).unwrap();
            if matches!(vote, Vote::Deal(_)) {
                dealers.insert(author);
            }
            let _ = tally.apply(&own.roster, author, vote);
        }
    }
    let ack = (!dealers.is_empty()).then(|| tally.ack_of(dealers));
    let sign = (!chosen && tally.has_chosen(own.committee()))
        .then(|| Vote::Sign(own.sign(tally.draft.digest())));
    cast.extend(ack.iter().chain(&sign).map(|vote| Input::Vote(codec::encode(vote).into())));
    effects
}

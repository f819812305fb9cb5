//! The world: every party, the network between them, and one queue of what happens next.
//!
//! A test in `crates/sim/tests/nights` builds a `Scenario`, steers its `World`, and calls `finish`,
//! which makes every check.
//!
//! ```text
//! let mut world = World::new(Scenario::calm(4, 1, &[program]));
//! world.reach(0, Milestone::Sealed)?;
//! world.play([Step::Crash(set([1, 2])), Step::Wait(ms(600_000)), Step::Restart(set([1]))])?;
//! world.finish()?;
//! ```

mod deciders;
pub(crate) mod filers;
mod hosts;
mod links;
mod operators;
mod script;

use crate::{
    Breach, Dice, Machine, Moment, Packet, Promise, Scenario, Tally,
    check::Checkers,
    client::Client,
    diagnosis::diagnose,
    epochs::Epoch,
    ms,
    network::Network,
    node::Node,
    plot::{Dam, Plot},
};
use rand::SeedableRng;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tidewater_base::{Digest, Party, PartySet};
use tidewater_protocol::{Ledger, Missing, Status, Vote};

/// How often clients look at their nodes.
const POLL: Duration = ms(250);
/// A run must finish this soon after its last fault.
const DEADLINE: Duration = ms(1_800_000);
/// A run has stalled if it goes on for this long with no fault and no progress in the ledger.
const STALL: Duration = ms(1_200_000);
/// A run that lasts this long has failed, however much its ledger moves, unless its plots need longer.
const LONGEST_RUN: Duration = ms(7_200_000);
/// A run that takes this many turns for each party is spinning.
const MAX_TURNS: u64 = 200_000;
/// A finished consortium has settled once it has sent nothing for this long.
const SETTLING: Duration = ms(30_000);
/// A finished consortium must have settled this soon.
const LAST_WORD: Duration = ms(300_000);

enum Event {
    Arrive(Packet),
    /// The packet has left its sender's thin uplink.
    Depart(Party, Option<Packet>),
    Turn(Party, Machine),
    Connect(Party, Party),
    /// The first party learns the state of its link to the second.
    Notice(Party, Party),
    Restart(Party),
    Poll,
}

/// Decides whether a packet is held back.
type Snare = Box<dyn FnMut(&Packet) -> bool>;

/// A run in progress.
pub struct World {
    pub(crate) scenario: Scenario,
    pub(crate) epoch: Arc<Epoch>,
    pub(crate) nodes: Vec<Node>,
    pub(crate) clients: Vec<Client>,
    deciders: Vec<deciders::Decider>,
    pub(crate) registers: Vec<filers::Register>,
    pub(crate) plots: Vec<Plot>,
    pub(crate) dams: Vec<Dam>,
    pub(crate) silent: PartySet,
    pub(crate) checkers: Checkers,
    network: Network,
    dice: Dice,
    now: Duration,
    queue: BTreeMap<(Duration, u64), Event>,
    scheduled: u64,
    held: Vec<Packet>,
    snare: Option<Snare>,
    /// Which of the engines' votes the logs do not get for now.
    is_vote_late: fn(&Vote) -> bool,
    /// The parties whose engines are ignored, so that a test can speak for them.
    puppets: PartySet,
    /// The write at which a party crashes, and whether all the others do too.
    tripwire: Option<(u64, Moment, bool)>,
    /// When a plot last took a step.
    last_fault: Duration,
    last_progress: Duration,
    last_sent: Duration,
    turns: u64,
    writes: u64,
    trace: blake3::Hasher,
}

/// What a run that kept every promise did.
#[derive(Clone, Debug)]
pub struct Report {
    /// The virtual time until every party had every result.
    pub took: Duration,
    /// How much of that came after the last fault.
    pub after_faults: Duration,
    /// The turns of all state machines.
    pub turns: u64,
    /// The turns that wrote to a disk.
    pub writes: u64,
    /// The digest of every message that arrived, with its time.
    pub trace: Digest,
    /// How often the rarer paths of the protocol were taken.
    pub tally: Tally,
}

impl World {
    /// Starts every party.
    pub fn new(scenario: Scenario) -> Self {
        let epoch = Epoch::first(scenario.committee.n);
        Self::starting(scenario, epoch.into())
    }

    pub(crate) fn starting(scenario: Scenario, epoch: Arc<Epoch>) -> Self {
        let n = scenario.committee.n;
        let mut dice = Dice::seed_from_u64(scenario.seed);
        let plot = |steps: &Vec<_>| Plot { steps: steps.clone().into(), since: Duration::ZERO };
        let mut world = Self {
            nodes: (0..n).map(|party| Node::new(&scenario, &epoch, party)).collect(),
            clients: (0..n).map(|party| Client::new(&scenario, party)).collect(),
            deciders: (0..n).map(|party| deciders::Decider::new(&scenario, party)).collect(),
            registers: (0..scenario.nights.len())
                .map(|night| filers::Register::new(&scenario, night))
                .collect(),
            plots: scenario.plots.iter().map(plot).collect(),
            dams: Vec::new(),
            silent: PartySet::default(),
            checkers: Checkers::new(&scenario, &epoch),
            network: Network::new(n, scenario.weather, &mut dice),
            dice,
            now: Duration::ZERO,
            queue: BTreeMap::new(),
            scheduled: 0,
            held: Vec::new(),
            snare: None,
            is_vote_late: |_| false,
            puppets: PartySet::default(),
            tripwire: None,
            last_fault: Duration::ZERO,
            last_progress: Duration::ZERO,
            last_sent: Duration::ZERO,
            turns: 0,
            writes: 0,
            trace: Digest::hasher("tidewater 1 simulation trace"),
            scenario,
            epoch,
        };
        (0..n).for_each(|party| world.restart(party));
        // A scenario's times count from when its consortium is ready, unless it has to be founded.
        let processes = world.nodes.iter_mut().filter_map(|node| node.process.as_mut());
        processes.for_each(|process| process.log.skip_wait());
        world.advance_plots();
        world.schedule(POLL, Event::Poll);
        world
    }

    /// The virtual time since the start.
    pub fn now(&self) -> Duration {
        self.now
    }

    /// The ledger as far as any honest party has read the log.
    pub fn ledger(&self) -> &Ledger {
        &self.checkers.agreement.ledger
    }

    /// The votes of every commit so far, with their authors.
    pub fn commits(&self) -> &[Vec<(Party, bytes::Bytes)>] {
        &self.checkers.agreement.votes
    }

    /// What a party that is up says about itself.
    pub fn status(&self, party: Party) -> Option<Status> {
        let node = &self.nodes[party];
        Some(node.process.as_ref()?.engine.engine().status(node.clock(self.now)))
    }

    /// Runs until `done`, which is asked after every event.
    pub fn run_until(&mut self, mut done: impl FnMut(&mut Self) -> bool) -> Result<(), Breach> {
        while !done(self) {
            self.step().map_err(|breach| breach.with_context(diagnose(self)))?;
        }
        Ok(())
    }

    /// Runs for this long.
    pub fn run_for(&mut self, time: Duration) -> Result<(), Breach> {
        let end = self.now + time;
        self.run_until(|world| world.now >= end)
    }

    /// Runs until the plots have ended and every honest party that is up has every result. Then
    /// lets the consortium settle, and makes the last checks.
    pub fn finish(&mut self) -> Result<Report, Breach> {
        let mut asked = Duration::ZERO;
        self.run_until(|world| {
            world.now >= asked + POLL && {
                asked = world.now;
                world.is_finished()
            }
        })?;
        let took = self.now;
        let after_faults = self.now - self.last_fault;
        let writes = self.writes;
        self.tripwire = None;
        self.network.weather.resets = 0.0;
        self.settle().map_err(|breach| breach.with_context(diagnose(self)))?;
        let trace = Digest(self.trace.finalize().into());
        let tally = self.checkers.tally.clone();
        Ok(Report { took, after_faults, turns: self.turns, writes, trace, tally })
    }

    /// The honest parties that are up and talking.
    pub(crate) fn present(&self) -> PartySet {
        let up = (0..self.nodes.len()).filter(|party| self.nodes[*party].process.is_some());
        (up.collect::<PartySet>() & self.scenario.honest()) - self.silent
    }

    /// The parties that have lost a disk in this epoch, or have not made good an earlier loss.
    pub(crate) fn restored(&self) -> PartySet {
        let lost = (0..self.nodes.len()).filter(|party| self.nodes[*party].has_lost_disk);
        self.epoch.restored | lost.collect()
    }

    /// A closed epoch folds nothing, so these get their kept shares in the next. The last one never closes.
    fn awaiting_next_epoch(&self) -> PartySet {
        if self.ledger().is_closed() { self.restored() } else { PartySet::default() }
    }

    /// Whether a party has all that this epoch can give it.
    fn has_caught_up(&self, party: Party, status: &Status) -> bool {
        status.caught_up
            || self.awaiting_next_epoch().contains(party)
                && status.lacks.iter().all(|lack| lack.what == Missing::KeptShares)
    }

    fn is_finished(&self) -> bool {
        let has_all = |party: Party| {
            let status = self.status(party).expect("it is up");
            let is_whole = self.has_caught_up(party, &status) && status.sessions.is_empty();
            is_whole
                && *status.delivered == self.checkers.agreement.sealed
                && self.clients[party].is_settled()
        };
        let has_opened = |night| self.ledger().names.contains(&Scenario::name(night));
        self.plots.is_empty()
            && (0..self.scenario.nights.len()).all(has_opened)
            && self.ledger().sessions.is_empty()
            && !self.queue.values().any(|event| matches!(event, Event::Restart(_)))
            && self.present().iter().all(has_all)
            && self.are_deciders_settled()
            && self.are_filers_settled()
    }

    fn settle(&mut self) -> Result<(), Breach> {
        // Liars could keep the log busy for ever, so they go, unless the others need them.
        if self.present().len() >= self.scenario.committee.quorum() {
            self.scenario.corrupt.iter().for_each(|party| self.crash(party));
        }
        let end = self.now + LAST_WORD;
        // The last fault may have held packets back for longer than that.
        while self.now < self.last_sent.max(self.last_fault) + SETTLING {
            self.step()?;
            Promise::Quiet.require(self.now < end, || "messages never cease".into())?;
        }
        for party in self.present().iter() {
            self.checkers.close(&mut self.nodes[party])?;
            let Checkers { readers, agreement, tally, .. } = &mut self.checkers;
            readers.close(
                (&self.scenario, &self.epoch),
                &agreement.ids,
                &mut self.nodes[party],
                tally,
            )?;
        }
        let present = self.present();
        let is_behind = |party: &Party| self.status(*party).is_some_and(|it| !it.caught_up);
        let behind: PartySet =
            (self.awaiting_next_epoch() & present).iter().filter(is_behind).collect();
        let Checkers { kept, agreement, tally, .. } = &mut self.checkers;
        kept.close(
            (&self.scenario, &agreement.ledger, self.now.as_secs()),
            &mut self.nodes,
            (present, behind),
            tally,
        )?;
        let (seals_results, tally) =
            (crate::seal::seals_results(&self.scenario), &mut self.checkers.tally);
        crate::check::records::close(&mut self.nodes, present, &self.epoch, seals_results, tally)?;
        self.checkers.conclude(&self.scenario, &self.clients, &self.registers)
    }

    fn schedule(&mut self, delay: Duration, event: Event) {
        self.scheduled += 1;
        self.queue.insert((self.now + delay, self.scheduled), event);
    }

    fn step(&mut self) -> Result<(), Breach> {
        let ((now, _), event) = self.queue.pop_first().expect("a poll is always due");
        self.now = now;
        match event {
            Event::Arrive(packet) => self.arrive(packet),
            Event::Depart(from, packet) => self.depart(from, packet),
            Event::Turn(party, machine) => self.turn(party, machine)?,
            Event::Connect(a, b) => self.connect(a, b),
            Event::Notice(party, peer) => self.notice(party, peer),
            Event::Restart(party) => self.restart(party),
            Event::Poll => {
                self.schedule(POLL, Event::Poll);
                self.poll_filers()?;
                (0..self.nodes.len()).try_for_each(|party| self.poll(party))?;
                (0..self.nodes.len()).try_for_each(|party| self.poll_decider(party))?;
            }
        }
        self.advance_plots();
        let turns = MAX_TURNS * self.nodes.len() as u64;
        Promise::Completion.require(self.turns < turns, || "the parties spin".into())?;
        let is_in_time = now < LONGEST_RUN || now < self.scenario.time_for_restores();
        Promise::Completion.require(is_in_time, || "the run never ends".into())?;
        let fault = self.last_fault;
        let change = self.last_fault.max(self.last_progress);
        Promise::Completion.require(now < fault + DEADLINE, || "the run is too slow".into())?;
        Promise::Completion.require(now < change + STALL, || "the run stalled".into())
    }

    pub(crate) fn advance_plots(&mut self) {
        let mut plots = std::mem::take(&mut self.plots);
        for plot in &mut plots {
            let has_moved = plot.advance(self);
            if has_moved {
                self.last_fault = self.now;
            }
        }
        plots.retain(|plot| !plot.steps.is_empty());
        self.plots = plots;
    }
}

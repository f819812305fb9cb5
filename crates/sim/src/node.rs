//! One party's host: its two disks, and the process that runs on them while it is up.

use crate::{
    Scenario, check::own_votes::OwnVotes, client::Errand, epochs::Epoch, founding::founded, ms,
    orders::OrderShelf, seal, spool::Spool, uplink::Uplink,
};
use bytes::Bytes;
use std::{cell::Cell, time::Duration};
use tidewater_base::{Disk, Identity, MemoryDisk, Party, PartySet, Secrets};
use tidewater_clock::Wall;
use tidewater_dkg::FoundedLog;
use tidewater_lies::{How, Liar, LogFilter, Switch, log_filter};
use tidewater_log::Config;
use tidewater_protocol::{
    Clock, Command, Conduct, Effects, Engine, Halt, Input, Limits, Links, Refusal, Reply,
    Resources, filers::Upload, membership::Key,
};

/// One of a party's two state machines. Each has its own disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Machine {
    /// The log.
    Log,
    /// The engine.
    Engine,
}

/// Where in a turn that writes a party crashes. Either way the turn's effects are lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    /// The writes are lost too.
    BeforeCommit,
    /// The writes are kept.
    AfterCommit,
}

/// What a party finds in place of its disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// Nothing.
    Empty,
    /// The party's last backup.
    Old,
    /// The party's last backup of this disk, as when a copy is taken while it runs.
    Torn(Machine),
}

/// All that a crash destroys.
pub(crate) struct Process {
    pub log: FoundedLog,
    /// Whether the engine has yet to be told of the log's key.
    owes_key: bool,
    pub engine: Box<dyn Conduct>,
    filter: Option<LogFilter>,
    started: Duration,
    wall: Cell<Wall>,
    pub log_inbox: Vec<tidewater_log::Input>,
    pub engine_inbox: Vec<Input>,
    /// What it computes beside the engine, and when each is done.
    pub chores: Vec<(Duration, tidewater_protocol::Chore)>,
    pub commands: Vec<(Errand, Command)>,
    /// When each machine takes its next turn.
    pub due: [Option<Duration>; 2],
    pub own_votes: OwnVotes,
    /// The engine's votes that a test keeps from the log for now.
    pub late_votes: Vec<tidewater_protocol::Vote>,
}

pub(crate) struct Node {
    pub identity: Identity,
    pub disks: [MemoryDisk; 2],
    pub backup: [MemoryDisk; 2],
    /// The node's spool, which is lost and restored with the engine's disk.
    pub spool: Spool,
    spool_backup: Vec<Upload>,
    pub orders: OrderShelf,
    pub process: Option<Process>,
    /// The crashes that no restart has yet answered. Plots may overlap.
    pub outages: u32,
    /// A crash that is to come in the next turn of this machine that writes.
    pub armed: Option<(Machine, Moment)>,
    /// Whether the node has lost a disk, and has not reported that it is caught up since.
    pub recovering: bool,
    /// Whether the node has lost a disk at any time.
    pub has_lost_disk: bool,
    /// Why its engine last stopped itself.
    pub halted: Option<Halt>,
    /// Whether the node's engine has the wrong secrets.
    pub faulty: bool,
    /// The node's uplink, if that is thin.
    pub uplink: Option<Uplink>,
    /// The least time from a reason for a turn of its engine to that turn, if its machine is overloaded.
    pub drag: Duration,
    pub switch: Switch,
    pub limits: Limits,
    /// What it can spare, if that is little.
    pub resources: Option<Resources>,
    /// The bytes at which its engine is told that the disk is full, whatever it offers.
    pub capacity: Option<u64>,
    /// Whether its results and records lie beside that disk. A real node offers what those leave.
    pub has_archive_apart: bool,
    pub may_refuse_approvals: bool,
    pub disk_check: crate::check::disks::DiskCheck,
    lie: Option<How>,
    /// How far its wall clock is ahead.
    pub skew: Duration,
}

impl Node {
    pub fn new(scenario: &Scenario, epoch: &Epoch, party: Party) -> Self {
        let image = founded(scenario.committee.n)[party].1.clone();
        let log_disk = if scenario.founding { MemoryDisk::default() } else { image };
        let disks = [log_disk, epoch.disks[party].clone()];
        Self {
            identity: epoch.members[party].clone(),
            backup: disks.clone(),
            disks,
            spool: Spool::default(),
            spool_backup: Vec::new(),
            orders: OrderShelf::default(),
            process: None,
            outages: 1,
            armed: None,
            disk_check: Default::default(),
            recovering: false,
            has_lost_disk: false,
            uplink: None,
            drag: Duration::ZERO,
            halted: None,
            faulty: false,
            switch: Switch::default(),
            limits: scenario.limits(),
            resources: None,
            capacity: None,
            has_archive_apart: false,
            may_refuse_approvals: false,
            lie: scenario.lies.iter().find(|(liar, _)| *liar == party).map(|(_, how)| *how),
            skew: ms(700 * (party as u64 % 4)),
        }
    }

    pub fn start(
        &mut self,
        scenario: &Scenario,
        epoch: &Epoch,
        now: Duration,
        entropy: [[u8; 32]; 2],
    ) {
        let [log_disk, engine_disk] = &mut self.disks;
        let own = &self.identity;
        let mut known = own.clone();
        if self.faulty {
            known.secrets = Secrets::from_seed([0; 32]);
        }
        let mut honest = Engine::new(known, self.limits.clone(), entropy[0], engine_disk);
        if scenario.corrupt.contains(own.me) {
            honest.deal_unchecked_figures();
        }
        let engine: Box<dyn Conduct> = match self.lie {
            None => Box::new(honest),
            Some(how) => {
                let liar = Liar::new(honest, own.clone(), how, self.switch.clone());
                let liar = liar.among(scenario.corrupt).rash(scenario.rash_liars);
                Box::new(scenario.victim.into_iter().fold(liar, Liar::against))
            }
        };
        let mut engine_inbox = epoch.preamble(own.me);
        engine_inbox.extend(self.resources.clone().map(Input::Resources));
        engine_inbox.extend(self.orders.input());
        engine_inbox.extend(seal::preamble(scenario, own));
        engine_inbox.extend(self.spool.refill(self.spool.uploads()));
        self.process = Some(Process {
            log: match &epoch.coin {
                Some(key) => {
                    FoundedLog::heir(own.clone(), key, Config::tiny(), entropy[1], log_disk)
                }
                None => FoundedLog::new(own.clone(), Config::tiny(), entropy[1], log_disk),
            },
            owes_key: true,
            engine,
            filter: self.lie.map(|how| {
                log_filter(own.clone(), &Config::tiny(), how, scenario.corrupt, self.switch.clone())
            }),
            started: now,
            wall: Cell::default(),
            log_inbox: Vec::new(),
            engine_inbox,
            chores: Vec::new(),
            commands: Vec::new(),
            due: [None; 2],
            own_votes: OwnVotes::default(),
            late_votes: Vec::new(),
        });
    }

    pub fn stop(&mut self) {
        self.process = None;
        self.armed = None;
        self.disks.iter_mut().for_each(MemoryDisk::crash);
    }

    pub fn back_up(&mut self) {
        self.backup = self.disks.clone();
        self.spool_backup = self.spool.uploads();
        self.orders.backup = self.orders.saved.clone();
    }

    pub fn lose(&mut self, loss: Loss) {
        match loss {
            Loss::Empty => (self.spool, self.orders.saved) = Default::default(),
            Loss::Old | Loss::Torn(Machine::Engine) => {
                _ = self.spool.refill(self.spool_backup.clone());
                self.orders.saved = self.orders.backup.clone();
            }
            Loss::Torn(Machine::Log) => {}
        }
        match loss {
            Loss::Empty => self.disks = Default::default(),
            Loss::Old => self.disks = self.backup.clone(),
            Loss::Torn(old) => self.disks[old as usize] = self.backup[old as usize].clone(),
        }
        self.recovering = true;
        self.has_lost_disk = true;
    }

    /// Each process has a clock of its own, which starts with it.
    pub fn clock(&self, now: Duration) -> Clock {
        let shown = now + self.skew;
        let Some(process) = &self.process else {
            return Clock { now: Duration::ZERO, unix: shown };
        };
        let running = now - process.started;
        let mut wall = process.wall.get();
        let unix = wall.believe(running, shown);
        process.wall.set(wall);
        Clock { now: running, unix }
    }

    pub fn commit(&mut self, machine: Machine) {
        self.disks[machine as usize].commit().expect("memory does not fail");
    }

    /// A turn of the log, with its wake-up time on the world's clock.
    pub fn turn_log(&mut self, now: Duration) -> Option<tidewater_log::Effects> {
        let process = self.process.as_mut()?;
        let disk = &mut self.disks[Machine::Log as usize];
        let own_now = now - process.started;
        let mut heard = Vec::new();
        for input in process.log_inbox.drain(..) {
            heard.extend(input.message());
            process.log.handle(own_now, disk, input);
        }
        let mut effects = process.log.turn(own_now, disk);
        if process.owes_key
            && let Some(key) = process.log.dealt()
        {
            process.owes_key = false;
            process.engine_inbox.push(Input::Key(Key::Present(key)));
        }
        effects.wake = effects.wake.map(|wake| wake + process.started);
        if let Some(filter) = &mut process.filter {
            let sends: Vec<(PartySet, Bytes)> = std::mem::take(&mut effects.sends);
            effects.sends = filter(&heard, sends);
        }
        Some(effects)
    }

    /// A turn of the engine, likewise, and its replies to the client.
    pub fn turn_engine(&mut self, now: Duration) -> Option<(Effects, Vec<Answered>)> {
        let clock = self.clock(now);
        let n = self.identity.committee().n;
        let mut links = self.uplink.as_ref().map_or_else(Links::default, |uplink| uplink.links(n));
        let process = self.process.as_mut()?;
        let disk = &mut self.disks[Machine::Engine as usize];
        links.behind_in_log = process.log.status().behind();
        links.clock_skews_ms = self.orders.clock_skews_ms.clone();
        if let Some(offered) = self.resources.as_ref().and_then(|it| it.disk) {
            links.vacancy.offered = offered.saturating_sub(disk.size() as u64);
        }
        if let Some(capacity) = self.capacity {
            links.vacancy.free = capacity.saturating_sub(disk.size() as u64);
        }
        let engine = &mut process.engine;
        process.chores.extract_if(.., |(done, _)| *done <= now).for_each(|(_, chore)| chore.run());
        process.engine_inbox.drain(..).for_each(|input| engine.handle(clock, disk, input));
        let commands = process.commands.drain(..);
        let replies =
            commands.map(|(errand, c)| (errand, engine.command(clock, disk, c))).collect();
        let mut effects = engine.turn(clock, disk, &links);
        effects.wake = effects.wake.map(|wake| wake + process.started);
        Some((effects, replies))
    }
}

/// What a client asked for, and what it was told.
pub(crate) type Answered = (Errand, Result<Reply, Refusal>);

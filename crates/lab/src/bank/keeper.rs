//! Keeps one bank's node: starts it, strikes it as the scenario says, and measures it.

use super::{
    Event,
    strike::{Strike, Trigger},
};
use crate::{
    Frontage, Path, bank_name,
    board::now,
    child::{Harm, LinkState, Notice, Traffic, Wire, Wires, whole},
    driver::night_name,
    fault::{DiskState, Kind, When},
    listeners,
    rig::Rig,
    run::Run,
    site::Place,
    usage::Usage,
};
use anyhow::{Result, bail};
use std::{
    collections::BTreeSet,
    sync::mpsc::{Receiver, Sender},
    time::{Duration, Instant},
};
use tidewater_base::PublicKey;
use tidewater_node::{Config, Folder};

/// How often the agenda and the process are looked at.
const TICK: Duration = Duration::from_millis(50);
const DISK_SAMPLES: Duration = Duration::from_millis(500);
/// The rate that a node may send at over loopback, when the scenario gives its link none.
const LOOPBACK_MBIT_S: u32 = 10_000;
/// Losses are also counted from this long after a night opens, when rates have been learnt.
const SETTLED: Duration = Duration::from_secs(20);

pub(super) struct Keeper<'a> {
    run: &'a Run<'a>,
    place: &'a Place,
    pub rig: Rig,
    frontage: Frontage,
    night: usize,
    submitting: bool,
    strikes: Vec<Strike>,
    disk_sampled: Instant,
    /// When the night was prepared, and the node's traffic then and once it had settled.
    began: (Instant, Traffic),
    settled: Option<Traffic>,
}

impl<'a> Keeper<'a> {
    pub fn new(run: &'a Run<'a>, place: &'a Place, events: Sender<Event>) -> Self {
        let scenario = &run.scenario;
        let path = Some(LinkState::from(scenario.link(place.bank)))
            .filter(|path| *path != LinkState::default() || scenario.may_impair(place.bank));
        let on_notice = move |life, notice| drop(events.send(Event::Notice(life, notice)));
        let folder = Folder::at(&place.home);
        let mut rig = Rig::new(folder, place.log.clone(), place.backup.clone(), path, on_notice);
        rig.is_lean = run.lean;
        let liars = (0..run.committee().n).filter(|bank| scenario.lie(*bank).is_some());
        rig.corrupt(scenario.lie(place.bank), liars.collect());
        Self {
            run,
            place,
            rig,
            frontage: Frontage::default(),
            night: 0,
            submitting: false,
            strikes: Vec::new(),
            disk_sampled: Instant::now(),
            began: (Instant::now(), Traffic::default()),
            settled: None,
        }
    }

    /// Returns when the run has ended, with the node gone.
    pub fn work(mut self, events: Receiver<Event>) -> Result<()> {
        let mut work = || {
            self.create()?;
            while !self.run.board.has_ended() {
                match events.recv_timeout(TICK) {
                    Ok(event) => self.handle(event)?,
                    Err(_) => self.tick()?,
                }
            }
            anyhow::Ok(())
        };
        work().map_err(|error| self.rig.explain(error))
    }

    fn create(&mut self) -> Result<()> {
        let loopback = self.place.listen.ip().is_loopback();
        let unimpaired = if loopback { LOOPBACK_MBIT_S } else { Config::default().mbit_s };
        // A node keeps its default on a narrower link, as it would if its operator set nothing.
        let link = self.run.scenario.link(self.place.bank);
        let least = if link.told { 0 } else { Config::default().mbit_s };
        let folder = self.place.home.parent().expect("it lies in the bank's folder");
        let listener = || listeners::config(self.run, self.place, folder);
        let mut config = Config {
            listen: self.place.listen,
            api: Some(([127, 0, 0, 1], 0).into()),
            plain: true,
            mbit_s: link.mbit_s.map_or(unimpaired, |real| whole(real).max(least)),
            mtu: self.run.scenario.mtu,
            compute_threads: self.place.cores,
            filers: (self.run.seats() > 0).then(listener).transpose()?,
            ..Config::default()
        };
        if self.run.scenario.has_tunnels() || link.path == Path::Gateway {
            self.frontage.configure(link.path, self.run.hosts.names.clone(), &mut config)?;
        }
        self.rig.create(bank_name(self.place.bank), self.place.address.clone(), config)
    }

    fn handle(&mut self, event: Event) -> Result<()> {
        match event {
            Event::Notice(_, Notice::Lied) => {
                self.run.board.bank(self.place.bank, |facts| facts.lied = true)
            }
            Event::Notice(_, Notice::Harmed(harm, keys)) => self.note_harm(harm, &keys),
            Event::Notice(life, _) if life != self.rig.life() => {}
            Event::Notice(_, Notice::Created(card)) => {
                self.frontage.open(self.place.listen, vec![card.clone()])?;
                self.run.board.bank(self.place.bank, |facts| facts.card = Some(card))
            }
            Event::Notice(life, Notice::Reached(wires)) => {
                wires.into_iter().for_each(|wire| self.trigger(Trigger::Wire(wire)));
                self.tick()?;
                if life == self.rig.life() {
                    self.rig.release()?;
                }
            }
            Event::Notice(..) => {}
            Event::Found => self.rig.start()?,
            Event::Prepare(night, done) => {
                self.prepare(night)?;
                let _ = done.send(());
            }
            Event::Moment(when, done) => {
                self.reach(when)?;
                let _ = done.send(());
            }
            Event::MeasureCpu(done) => _ = done.send(self.rig.cpu_s()),
            Event::Measure(done) => {
                let sent = self.rig.traffic();
                let traffic = [self.began.1, self.settled.unwrap_or(sent)].map(|it| sent.since(it));
                let _ = done.send(Usage { traffic, ..self.rig.usage() });
            }
        }
        Ok(())
    }

    fn note_harm(&self, harm: Harm, keys: &BTreeSet<PublicKey>) {
        let register = self.run.workload.plan().register();
        let seats = (0..register.len()).filter(|seat| keys.contains(&register[*seat].key));
        let harmed = Vec::from_iter(seats.map(|seat| (harm, seat)));
        self.run.board.night(self.place.bank, |night| night.harmed.extend(harmed));
    }

    fn prepare(&mut self, night: usize) -> Result<()> {
        self.night = night;
        self.submitting = false;
        self.strikes = if self.rig.is_up() {
            Strike::all(self.run, self.place.bank, night)
        } else {
            Vec::new()
        };
        let wants_old_disk = |strike: &Strike| matches!(strike.kind, Kind::Restarted(restart) if restart.disk == DiskState::Old);
        if self.strikes.iter().any(wants_old_disk) {
            self.rig.strike(Kind::BackedUp)?;
        }
        self.rig.restart_meter();
        self.began = (Instant::now(), self.rig.traffic());
        self.settled = None;
        self.rig.arm(self.wires())
    }

    fn reach(&mut self, when: When) -> Result<()> {
        if when == When::Start {
            self.rig.stall(self.run.scenario.link(self.place.bank).stalled_percent);
        }
        if when == When::Submitting {
            self.submitting = true;
            self.rig.arm(self.wires())?;
        }
        self.trigger(Trigger::Clerk(when));
        self.tick()
    }

    fn wires(&self) -> Wires {
        // A draft is dealt whole: the moment belongs to the last book.
        let wanted = |wire: &Wire| *wire != Wire::HalfDealt || self.submitting;
        Wires {
            session: night_name(self.night),
            wires: self.strikes.iter().flat_map(Strike::wires).filter(wanted).collect(),
        }
    }

    fn trigger(&mut self, trigger: Trigger) {
        self.strikes.iter_mut().for_each(|strike| strike.trigger(trigger));
    }

    /// Does all that is due.
    fn tick(&mut self) -> Result<()> {
        if let Some(exit) = self.rig.exit() {
            bail!("its node has stopped ({exit})");
        }
        if self.disk_sampled.elapsed() > DISK_SAMPLES {
            self.rig.sample_disk();
            self.disk_sampled = Instant::now();
        }
        if self.began.0.elapsed() > SETTLED {
            self.settled.get_or_insert_with(|| self.rig.traffic());
        }
        if let Some(timed) = self.run.board.timetable().timed {
            self.rig.skip(Duration::from_millis(timed.skipped_ms))?;
        }
        if self.strikes.is_empty() && !self.rig.is_troubled() {
            return Ok(());
        }
        self.follow_agenda();
        self.recover()?;
        let mut fired = Vec::new();
        while let Some(index) = self.strikes.iter().position(|strike| self.is_due(strike)) {
            let strike = self.strikes.remove(index);
            fired.push((strike.id, now()));
            self.strike(strike.kind)?;
        }
        let troubled =
            self.rig.is_troubled() || self.strikes.iter().any(|strike| strike.due.is_some());
        self.run.board.night(self.place.bank, |night| {
            night.fired.extend(fired);
            night.troubled = troubled;
        });
        Ok(())
    }

    fn follow_agenda(&mut self) {
        let timetable = self.run.board.timetable();
        if timetable.index != self.night || timetable.closed {
            return self.strikes.clear();
        }
        if timetable.first_result {
            self.trigger(Trigger::FirstResult);
        }
        timetable.outages.into_iter().for_each(|id| self.trigger(Trigger::Outage(id)));
    }

    fn is_due(&self, strike: &Strike) -> bool {
        let running = self.rig.is_running();
        strike.due.is_some_and(|due| due <= Instant::now()) && (running || !strike.needs_node())
    }

    fn recover(&mut self) -> Result<()> {
        if self.rig.is_up() {
            return self.rig.recover();
        }
        // Its next process must not stop again at the wires that this one tripped.
        self.rig.arm(self.wires())?;
        let began = now();
        self.rig.recover()?;
        if self.rig.is_up() {
            self.run.board.night(self.place.bank, |night| night.restarted_at = Some(began));
        }
        Ok(())
    }

    /// A late bank's clerk submits when it sees that its fault has fired.
    fn strike(&mut self, kind: Kind) -> Result<()> {
        self.rig.strike(kind)?;
        if kind == Kind::Crashed {
            self.strikes.clear();
            self.run.board.bank(self.place.bank, |facts| facts.dead = true);
        }
        Ok(())
    }
}

//! Strikes one bank's node as the plan says, through the lab's rig.

use super::{Bank, Run, TICK, folders, policy};
use crate::{
    bank_name,
    event::{Event, now_ms},
};
use anyhow::Result;
use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::Write,
    thread,
    time::{Duration, Instant},
};
use tidewater_folder::release;
use tidewater_lab::{
    Frontage, Rig, Usage,
    fault::{DiskState, Kind, Restart},
};
use tidewater_node::{Config, RELEASE};

pub(super) struct Keeper<'a> {
    run: &'a Run<'a>,
    bank: &'a Bank<'a>,
    rig: Rig,
    frontage: Frontage,
    /// When each fault's moment came.
    due: BTreeMap<usize, Instant>,
    /// The last life of the node that was seen to lie.
    confessed: Option<usize>,
    measured: usize,
    /// The release whose binary the node was last started with, in a plan with a staged upgrade.
    release: u32,
}

impl<'a> Keeper<'a> {
    pub fn work(run: &'a Run<'a>, bank: &'a Bank<'a>, rig: Rig) -> Result<()> {
        let measured = bank.journal().fetched;
        let mut keeper = Self {
            run,
            bank,
            rig,
            frontage: Frontage::default(),
            due: BTreeMap::new(),
            confessed: None,
            measured,
            release: run.plan.upgrade().map_or(RELEASE, |step| step.from),
        };
        if keeper.release < RELEASE {
            keeper.rig.run_with(release::binary(keeper.release)?);
        }
        if run.plan.has_policy(bank.index) {
            keeper.rig.confirm_with(policy::approvers());
        }
        keeper.keep().map_err(|error| keeper.rig.explain(error))
    }

    /// A bank's faults follow one another.
    fn keep(&mut self) -> Result<()> {
        let mut outcome = self.start();
        while !self.run.has_ended() {
            // A node that ends for the next release may leave an order unanswered.
            if !self.has_switched() {
                outcome?;
            }
            thread::sleep(TICK);
            outcome = self.step();
        }
        Ok(())
    }

    fn step(&mut self) -> Result<()> {
        self.watch()?;
        if !self.bank.is_busy() {
            self.set_policy_if_due()?;
        }
        if !self.bank.is_busy() {
            self.strike_if_due()?;
        }
        if self.bank.is_busy() { self.recover() } else { Ok(()) }
    }

    /// A node reads its policy when it starts.
    fn set_policy_if_due(&mut self) -> Result<()> {
        let journal = self.bank.journal();
        if !journal.has_persons || journal.has_policy {
            return Ok(());
        }
        drop(journal);
        self.bank.set_busy(true);
        self.rig.strike(Kind::Restarted(Restart::after(0.0)))?;
        self.configure()?;
        self.bank.note(Event::PolicySet)
    }

    fn has_switched(&self) -> bool {
        release::of(self.bank.folder.path()) > Some(self.release)
    }

    /// The lab's node does not replace itself with its folder's binary, as a bank's does.
    fn follow_release(&mut self) -> Result<()> {
        if self.has_switched() && !self.rig.is_up() {
            self.release += 1;
            self.rig.run_with(release::binary(self.release)?);
            self.configure()?;
        }
        Ok(())
    }

    /// Starts the node as its journal left it.
    fn start(&mut self) -> Result<()> {
        // The death of the recorder does not cut an absence short.
        let back_ms = self.bank.journal().fault_ends_ms;
        self.run.wait_until(|| now_ms() >= back_ms);
        let lie = self.bank.journal().lie;
        self.rig.corrupt(lie, self.run.plan.liars().collect());
        if let Some(how) = lie {
            self.rig.strike(Kind::Lying { how })?;
        }
        self.configure()?;
        self.follow_release()?;
        self.rig.start()?;
        // Its first start has made the recovery key.
        if !folders::has_backup(self.bank.folder.path()) {
            self.strike_folder(Kind::BackedUp)?;
        }
        self.bank.note(Event::Back)
    }

    fn configure(&mut self) -> Result<()> {
        let (plan, folder) = (self.run.plan, &self.bank.folder);
        let before = folder.config()?;
        let hold = self.bank.journal().holds.clone();
        let mut config = Config { plain: true, hold, ..before.clone() };
        if self.bank.journal().has_persons {
            config.policy = policy::of(self.bank.index);
        }
        if plan.tunnels && self.release >= RELEASE {
            self.tunnel(&mut config)?;
        }
        if config != before {
            folder.set_config(&config)?;
        }
        self.listen_for_outsiders()
    }

    /// Sets the bank's route up. A gateway that runs already is started anew, and forgets its connections.
    fn tunnel(&mut self, config: &mut Config) -> Result<()> {
        let plan = self.run.plan;
        let members = || plan.rosters.iter().flat_map(|roster| &roster.members);
        let hosts = members().filter_map(|card| Some(card.address.rsplit_once(':')?.0.to_owned()));
        self.frontage.configure(plan.route(self.bank.index), hosts.collect(), config)?;
        let name = bank_name(self.bank.index);
        let mut cards = Vec::from_iter(members().filter(|card| card.name == name).cloned());
        cards.dedup();
        self.frontage.open(config.listen, cards)
    }

    fn listen_for_outsiders(&self) -> Result<()> {
        let path = self.bank.folder.path().join("node.toml");
        let setting =
            format!("[filers]\nlisten = \"{}\"\n", self.run.plan.listener(self.bank.index));
        if self.run.plan.has_outsiders() && !fs::read_to_string(&path)?.contains(&setting) {
            let mut file = File::options().append(true).open(&path)?;
            file.write_all(setting.as_bytes())?;
            file.sync_all()?;
        }
        Ok(())
    }

    fn watch(&mut self) -> Result<()> {
        if let Some(status) = self.rig.exit() {
            self.bank.set_busy(true);
            let crash = || Event::Crashed { cause: self.rig.explain(status).to_string() };
            self.bank.note(if self.has_switched() { Event::Switched } else { crash() })?;
            return self.rig.strike(Kind::Restarted(Restart::default()));
        }
        if self.rig.is_up() && self.rig.has_lied() && self.confessed != Some(self.rig.life()) {
            self.confessed = Some(self.rig.life());
            self.bank.note(Event::Lied)?;
        }
        let results = self.bank.journal().fetched;
        if results > self.measured {
            self.measured = results;
            let Usage { peak_memory_bytes: memory_bytes, peak_disk_bytes: disk_bytes, .. } =
                self.rig.usage();
            self.rig.restart_meter();
            self.bank.note(Event::Used { results, memory_bytes, disk_bytes })?;
        }
        Ok(())
    }

    fn strike_if_due(&mut self) -> Result<()> {
        for index in self.run.pending(self.bank) {
            let fault = &self.run.plan.faults[index];
            if !self.run.has_come(self.bank, index) {
                continue;
            }
            let came = self.due.entry(index).or_insert_with(Instant::now);
            if came.elapsed() < Duration::from_secs_f64(fault.cue.after_s) {
                continue;
            }
            self.bank.set_busy(true);
            self.bank.note(Event::Struck { fault: index })?;
            self.rig.strike(fault.kind)?;
            self.strike_folder(fault.kind)?;
            // A restored folder may name a proxy that has ended with its recorder.
            let is_restart = matches!(fault.kind, Kind::Restarted(_));
            if is_restart || self.run.plan.tunnels && matches!(fault.kind, Kind::CutOff { .. }) {
                self.configure()?;
            }
            break;
        }
        Ok(())
    }

    /// Does to the rest of the folder what the rig has done to `data/`, if the plan says so.
    fn strike_folder(&self, kind: Kind) -> Result<()> {
        let folder = self.bank.folder.path();
        match kind {
            _ if !self.run.plan.whole_folders => Ok(()),
            Kind::BackedUp => folders::back_up(folder),
            Kind::Restarted(Restart { disk, .. }) if kind.loses_disk() => {
                folders::restore(folder, disk == DiskState::Old)
            }
            _ => Ok(()),
        }
    }

    /// A node that has crashed is away until all other banks have finished.
    fn recover(&mut self) -> Result<()> {
        self.follow_release()?;
        self.rig.recover()?;
        if self.rig.is_troubled() {
            return Ok(());
        }
        if !self.rig.is_up() {
            self.run.wait_until(|| self.run.have_finished(Some(self.bank.index)));
            self.rig.start()?;
        }
        self.bank.note(Event::Back)?;
        self.bank.set_busy(false);
        Ok(())
    }
}

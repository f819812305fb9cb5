//! Strikes one bank's node as the plan says, through the lab's rig.

use super::{Bank, Run, TICK, folders};
use crate::{
    event::{Event, now_ms},
    faults::is_hold,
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
    Rig, Usage,
    fault::{DiskState, Kind, Restart},
};
use tidewater_node::{Config, RELEASE};

pub(super) struct Keeper<'a> {
    run: &'a Run<'a>,
    bank: &'a Bank<'a>,
    rig: Rig,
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
            due: BTreeMap::new(),
            confessed: None,
            measured,
            release: RELEASE,
        };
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
            self.strike_if_due()?;
        }
        if self.bank.is_busy() { self.recover() } else { Ok(()) }
    }

    fn has_switched(&self) -> bool {
        release::of(self.bank.folder.path()) > Some(self.release)
    }

    /// The lab's node does not replace itself with its folder's binary, as a bank's does.
    fn follow_release(&mut self) -> Result<()> {
        if self.has_switched() && !self.rig.is_up() {
            self.release += 1;
            self.rig.run_with(release::binary(self.release)?);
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

    fn configure(&self) -> Result<()> {
        let folder = &self.bank.folder;
        let config = folder.config()?;
        let hold = self.bank.journal().holds.clone();
        if !config.plain || config.hold != hold {
            folder.set_config(&Config { plain: true, hold, ..config })?;
        }
        self.listen_for_outsiders()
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
            if is_hold(fault, &self.run.plan.calendar) {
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

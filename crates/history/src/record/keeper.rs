//! Strikes one bank's node as the plan says, through the lab's rig.

use super::{Bank, Run, TICK};
use crate::event::{Event, now_ms};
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
    fault::{Kind, Restart},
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
            self.rig.run_with(Some(release::binary(self.release)?));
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
        let is_old = self.bank.journal().runs_old_release;
        self.rig.run_with(self.run.old_release.clone().filter(|_| is_old));
        if !is_old {
            self.configure()?;
        }
        self.follow_release()?;
        self.rig.start()?;
        self.bank.note(Event::Back)
    }

    /// An old release would refuse these settings.
    fn configure(&self) -> Result<()> {
        let folder = &self.bank.folder;
        let config = folder.config()?;
        if !config.plain {
            folder.set_config(&Config { plain: true, ..config })?;
        }
        self.follow_if_stranded()?;
        self.listen_for_outsiders()
    }

    /// A bank that the others have left behind cannot finish a result under the old release, so its
    /// operator lets the upgrade interrupt that, as the manual says.
    fn follow_if_stranded(&self) -> Result<()> {
        let folder = &self.bank.folder;
        if self.bank.journal().stranded {
            let mut config = folder.config()?;
            if config.may_interrupt.is_empty() {
                config.may_interrupt = [folder.roster()?.id().to_string()].into();
                config.may_interrupt.extend(tidewater_node::check_upgrade(folder)?.open_sessions);
                folder.set_config(&config)?;
            }
        }
        Ok(())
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
            if let Kind::Upgraded { .. } = fault.kind {
                self.configure()?;
            }
            break;
        }
        Ok(())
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

//! Strikes one bank's node as the plan says, through the lab's rig.

use super::{Bank, Line, Run, TICK, api::Api};
use crate::{
    event::{Event, now_ms},
    faults::{Fault, Kind},
};
use anyhow::Result;
use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::Write,
    thread,
    time::{Duration, Instant},
};
use tidewater_lab::{Blow, DiskState, Rig, Usage};

pub(super) struct Keeper<'a> {
    run: &'a Run<'a>,
    bank: &'a Bank<'a>,
    rig: Rig,
    /// When each fault's moment came.
    due: BTreeMap<usize, Instant>,
    confessed: bool,
    measured: usize,
}

impl<'a> Keeper<'a> {
    pub fn work(run: &'a Run<'a>, bank: &'a Bank<'a>) -> Result<()> {
        let (due, measured) = (BTreeMap::new(), bank.journal().fetched);
        let rig = Rig::of_member(&bank.folder, bank.log.clone(), run.plan.load.wan)?;
        let mut keeper = Self { run, bank, rig, due, confessed: false, measured };
        // The death of the recorder does not cut an absence short.
        let back_ms = bank.journal().fault_ends_ms;
        run.wait_until(|| now_ms() >= back_ms);
        keeper.start()?;
        while !run.has_ended() {
            keeper.watch()?;
            if let Some(fault) = keeper.next_fault() {
                keeper.strike(fault)?;
            }
            thread::sleep(TICK);
        }
        Ok(())
    }

    fn start(&mut self) -> Result<()> {
        let lie = self.bank.journal().lie;
        if let Some(how) = lie {
            self.rig.corrupt(how, self.run.plan.liars().collect());
            self.rig.lie()?;
        }
        let is_old = self.bank.journal().runs_old_release;
        self.rig.run_with(self.run.old_release.clone().filter(|_| is_old));
        if !is_old && self.run.plan.load.filers > 0 {
            self.listen_for_filers()?;
        }
        self.rig.start().map_err(|error| error.context(self.rig.log_tail()))?;
        self.rig.restart_meter();
        self.confessed = false;
        let api = Api::new(self.rig.api_address()?, self.bank.folder.token()?);
        let disk = self.bank.journal().disk;
        self.bank.set_line(Some(Line { api, life: self.rig.life(), disk }));
        self.bank.note(Event::Back)
    }

    /// An old release would refuse this setting.
    fn listen_for_filers(&self) -> Result<()> {
        let path = self.bank.folder.path().join("node.toml");
        let setting =
            format!("[filers]\nlisten = \"{}\"\n", self.run.plan.listener(self.bank.index));
        if !fs::read_to_string(&path)?.contains(&setting) {
            let mut file = File::options().append(true).open(&path)?;
            file.write_all(setting.as_bytes())?;
            file.sync_all()?;
        }
        Ok(())
    }

    fn watch(&mut self) -> Result<()> {
        if let Some(status) = self.rig.exit() {
            self.bank.note(Event::Crashed { cause: format!("{status}{}", self.rig.log_tail()) })?;
            self.bank.set_line(None);
            self.rig.strike(Blow::Kill(DiskState::Kept))?;
            thread::sleep(Duration::from_secs(1));
            return self.start();
        }
        if self.rig.has_lied() && !std::mem::replace(&mut self.confessed, true) {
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

    fn next_fault(&mut self) -> Option<usize> {
        self.run.pending(self.bank).into_iter().find(|index| {
            let delay = Duration::from_millis(self.run.plan.faults[*index].after_ms);
            self.run.has_come(self.bank, *index)
                && self.due.entry(*index).or_insert_with(Instant::now).elapsed() >= delay
        })
    }

    /// Returns once the fault is over, so one bank's faults follow one another.
    fn strike(&mut self, index: usize) -> Result<()> {
        let Fault { kind, lasts_ms, .. } = &self.run.plan.faults[index];
        let (run, bank, start) = (self.run, self.bank, Instant::now());
        let blow = match kind {
            Kind::Pause | Kind::Backup => Blow::Pause,
            Kind::CutOff => Blow::CutOff,
            Kind::Kill | Kind::Away | Kind::Lie(_) | Kind::Upgrade => Blow::Kill(DiskState::Kept),
            Kind::Wipe => Blow::Kill(DiskState::Empty),
            Kind::Restore => Blow::Kill(DiskState::Old),
        };
        let kills = matches!(blow, Blow::Kill(_));
        bank.set_busy(true);
        self.bank.note(Event::Struck { fault: index })?;
        if kills {
            bank.set_line(None);
        }
        self.rig.strike(blow)?;
        match kind {
            Kind::Backup => self.rig.back_up()?,
            Kind::Away => run.wait_until(|| run.have_finished(Some(bank.index))),
            _ => {}
        }
        run.wait_until(|| start.elapsed() >= Duration::from_millis(*lasts_ms));
        if kills {
            self.start()?;
        } else {
            self.rig.undo(blow)?;
            self.bank.note(Event::Back)?;
        }
        bank.set_busy(false);
        Ok(())
    }
}

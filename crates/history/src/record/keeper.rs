//! Holds one bank's node process, and strikes it as the plan says.

use super::{Bank, Line, Run, TICK};
use crate::{
    event::Event,
    faults::{Fault, Kind},
};
use anyhow::Result;
use std::{
    collections::BTreeMap,
    fs,
    path::Path,
    thread,
    time::{Duration, Instant},
};
use tidewater_lab::Subject;
use tidewater_node::Client;

pub(super) struct Keeper<'a> {
    run: &'a Run<'a>,
    bank: &'a Bank<'a>,
    node: Option<Subject>,
    life: usize,
    /// When each fault's moment came.
    due: BTreeMap<usize, Instant>,
    confessed: bool,
    measured: usize,
}

impl<'a> Keeper<'a> {
    pub fn work(run: &'a Run<'a>, bank: &'a Bank<'a>) -> Result<()> {
        let (due, measured) = (BTreeMap::new(), bank.journal().fetched);
        let mut keeper = Self { run, bank, node: None, life: 0, due, confessed: false, measured };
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
        let (plan, folder) = (self.run.plan, &self.bank.folder);
        let lie = self.bank.journal().lie.map(|how| (how, plan.liars().collect()));
        self.node = Some(Subject::start(folder, &self.bank.log, plan.load.wan, lie)?);
        (self.life, self.confessed) = (self.life + 1, false);
        let (api, disk) = (Client::for_folder(folder)?, self.bank.journal().disk);
        self.bank.set_line(Some(Line { api, life: self.life, disk }));
        self.note(Event::Back)
    }

    fn kill(&mut self) {
        self.node = None;
        self.bank.set_line(None);
    }

    fn node(&mut self) -> &mut Subject {
        self.node.as_mut().expect("a node is down only within a fault")
    }

    fn watch(&mut self) -> Result<()> {
        if let Some(cause) = self.node().obituary() {
            self.note(Event::Crashed { cause })?;
            self.kill();
            thread::sleep(Duration::from_secs(1));
            return self.start();
        }
        if self.node().has_lied() && !std::mem::replace(&mut self.confessed, true) {
            self.note(Event::Lied)?;
        }
        let (results, data) = (self.bank.journal().fetched, self.bank.folder.data_path());
        if results > self.measured {
            self.measured = results;
            let (memory_bytes, disk_bytes) = self.node().measure(&data);
            self.note(Event::Used { results, memory_bytes, disk_bytes })?;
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
        let last = || run.wait_until(|| start.elapsed() >= Duration::from_millis(*lasts_ms));
        let (data, backup) = (bank.folder.data_path(), bank.folder.path().join("backup"));
        bank.set_busy(true);
        self.note(Event::Struck { fault: index })?;
        match kind {
            Kind::Pause | Kind::Backup => {
                self.node().set_paused(true)?;
                if *kind == Kind::Backup {
                    swap_in(&backup, Some(&data))?;
                }
                last();
                self.node().set_paused(false)?;
                self.note(Event::Back)?;
            }
            Kind::CutOff => {
                self.node().set_cut_off(true)?;
                last();
                self.node().set_cut_off(false)?;
                self.note(Event::Back)?;
            }
            Kind::Kill | Kind::Away | Kind::Wipe | Kind::Restore | Kind::Lie(_) => {
                self.kill();
                match kind {
                    Kind::Away => run.wait_until(|| run.have_finished(Some(bank.index))),
                    Kind::Wipe => swap_in(&data, None)?,
                    Kind::Restore => swap_in(&data, Some(&*backup).filter(|copy| copy.exists()))?,
                    _ => {}
                }
                last();
                self.start()?;
            }
        }
        bank.set_busy(false);
        Ok(())
    }

    fn note(&self, event: Event) -> Result<()> {
        self.bank.journal().note(event)
    }
}

/// Replaces a folder by a copy of another, or by nothing. A crash never leaves a part of either.
fn swap_in(folder: &Path, with: Option<&Path>) -> Result<()> {
    let (old, new) = (folder.with_extension("old"), folder.with_extension("new"));
    Subject::replace_folder(&old, None)?;
    Subject::replace_folder(&new, with)?;
    if with.is_some() {
        sync(&new)?;
    }
    for (from, to) in [(folder, &*old), (&*new, folder)] {
        if from.exists() {
            fs::rename(from, to)?;
        }
    }
    Subject::replace_folder(&old, None)
}

fn sync(path: &Path) -> Result<()> {
    if path.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| sync(&entry?.path()))?;
    }
    Ok(fs::File::open(path)?.sync_all()?)
}

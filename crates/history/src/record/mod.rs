//! Runs this host's banks. Each has a `client` with its `reader`, a `monitor`, a `keeper` of its node, and a `journal` for all.
//! A `filer` runs on the host of one bank, and writes to its journal. So do the `publisher`, the series' `jobs`, and a `supervisor`
//! for each bank's listener.
//!
//! Hosts tell each other nothing, so any of them may die and resume at any time.

mod api;
mod client;
mod decisions;
mod filer;
mod folders;
mod jobs;
mod journal;
mod keeper;
mod kept;
mod monitor;
mod policy;
mod publisher;
mod reader;
mod recovery;
mod retries;
mod series;
mod staging;
mod supervisor;
mod tokens;
mod votes;

use crate::{
    bank_name,
    check::Signers,
    event::{Event, log_path},
    faults::is_hold,
    plan::Plan,
    series::{Author, REVISIONS},
};
use anyhow::{Context, Result, ensure};
use clap::Args;
use journal::Journal;
use std::{
    fs,
    path::PathBuf,
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    thread,
    time::{Duration, Instant},
};
use tidewater_folder::release;
use tidewater_lab::{
    Rig,
    fault::{Cue, When},
};
use tidewater_node::{Folder, RELEASE};

/// How often clients and keepers look.
const TICK: Duration = Duration::from_millis(50);

/// How long a finished run waits for lost receipts. The checker reports those that are still lost.
const REGAIN: Duration = Duration::from_secs(120);

/// The arguments of `record`.
#[derive(Debug, Args)]
pub struct RecordArgs {
    /// The folder that `new` made, or a copy of it
    dir: PathBuf,
    /// This host's place among the plan's hosts. With several, it serves until it is stopped
    #[arg(long, value_name = "I", default_value_t = 0)]
    host_index: usize,
    /// Keep the histories and the nodes' logs here [default: DIR/records]
    #[arg(long, value_name = "DIR")]
    records: Option<PathBuf>,
    /// Never call this night's cut-off, so that a fault from outside can follow its receipts
    #[arg(long, value_name = "NIGHT")]
    hold: Option<usize>,
    /// Give up when no bank has had a new result for this long
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    patience_s: u64,
}

struct Bank<'a> {
    index: usize,
    folder: Folder,
    journal: Mutex<Journal<'a>>,
    /// A fault is under way.
    busy: AtomicBool,
}

impl<'a> Bank<'a> {
    fn journal(&self) -> MutexGuard<'_, Journal<'a>> {
        self.journal.lock().expect("no holder panics")
    }

    fn note(&self, event: Event) -> Result<()> {
        self.journal().note(event)
    }

    fn set_busy(&self, busy: bool) {
        self.busy.store(busy, SeqCst);
    }

    /// Whether the folder has reached this release. The one before it knows no policy.
    fn is_current(&self) -> bool {
        release::of(self.folder.path()) >= Some(RELEASE)
    }

    fn is_busy(&self) -> bool {
        self.busy.load(SeqCst)
    }

    /// A fault marks its bank busy before it is journalled, so these are read the other way round.
    fn is_sound(&self) -> bool {
        let caught_up = self.journal().caught_up;
        caught_up && !self.is_busy()
    }
}

struct Run<'a> {
    plan: &'a Plan,
    dir: PathBuf,
    banks: Vec<Bank<'a>>,
    /// Each era's.
    fingerprints: Vec<String>,
    hold: Option<usize>,
    /// For each night, how many filers here are in the middle of a job and its reruns.
    filing: Vec<AtomicUsize>,
    ended: AtomicBool,
}

pub(crate) fn run(args: &RecordArgs) -> Result<()> {
    let plan = &Plan::read(&args.dir)?;
    ensure!(args.host_index < plan.hosts, "--host-index must be below {}", plan.hosts);
    if let Some(upgrade) = plan.upgrade() {
        release::binary(upgrade.to).context("this plan has a staged upgrade")?;
    }
    let records = args.records.clone().unwrap_or(args.dir.join("records"));
    fs::create_dir_all(&records)?;
    let bank = |index| {
        Ok(Bank {
            index,
            folder: Folder::at(args.dir.join("nodes").join(bank_name(index))),
            journal: Mutex::new(Journal::open(plan, index, &records)?),
            busy: AtomicBool::default(),
        })
    };
    let banks = (args.host_index..plan.load.banks).step_by(plan.hosts).map(bank);
    let banks = banks.collect::<Result<_>>()?;
    let fingerprints =
        Signers::of_each(&plan.rosters).into_iter().map(|era| era.fingerprint).collect();
    let run = &Run {
        plan,
        dir: args.dir.clone(),
        banks,
        fingerprints,
        hold: args.hold,
        filing: (0..plan.load.nights).map(|_| AtomicUsize::default()).collect(),
        ended: AtomicBool::default(),
    };
    let rig = |bank: &Bank| {
        Rig::of_member(
            &bank.folder,
            log_path(&records, bank.index),
            plan.load.wan,
            bank.journal().disk,
        )
    };
    let rigs = run.banks.iter().map(rig).collect::<Result<Vec<_>>>()?;
    thread::scope(|scope| {
        let mut workers = Vec::new();
        for (bank, rig) in run.banks.iter().zip(rigs) {
            let switchboard = rig.switchboard();
            let end =
                move |outcome: Result<()>| run.end_with(outcome.context(bank_name(bank.index)));
            if !plan.is_liar(bank.index) {
                let owners = rig.switchboard();
                workers.push(scope.spawn(move || end(tokens::work(run, bank, &owners))));
                let owners = rig.switchboard();
                workers.push(scope.spawn(move || end(recovery::work(run, bank, &owners))));
                let owners = rig.switchboard();
                workers.push(scope.spawn(move || end(monitor::work(run, bank, &owners))));
            }
            if plan.has_policy(bank.index) {
                let persons = rig.switchboard();
                workers.push(scope.spawn(move || end(policy::work(run, bank, &persons))));
            }
            workers.push(scope.spawn(move || end(keeper::Keeper::work(run, bank, rig))));
            workers.push(scope.spawn(move || end(client::Client::work(run, bank, &switchboard))));
            if plan.load.readers {
                workers.push(scope.spawn(move || end(supervisor::work(run, bank))));
            }
            if let Some(series) = plan.series.as_ref().filter(|_| bank.index == 0) {
                workers.push(scope.spawn(move || end(publisher::work(run, bank, series))));
            }
            if let Some(series) = &plan.series {
                let authors = Author::all(&plan.load).filter(|it| it.host(plan) == bank.index);
                for job in authors.flat_map(|author| REVISIONS.map(|revision| (author, revision))) {
                    workers.push(scope.spawn(move || end(jobs::work(run, bank, series, job))));
                }
            }
            for filer in (0..plan.load.filers).filter(|filer| plan.patron(*filer) == bank.index) {
                workers.push(scope.spawn(move || run.end_with(filer::work(run, bank, filer))));
            }
        }
        let outcome = run.end_with(run.supervise(Duration::from_secs(args.patience_s)));
        workers.into_iter().try_for_each(|worker| worker.join().expect("no worker panics"))?;
        outcome
    })
}

impl<'a> Run<'a> {
    fn supervise(&self, patience: Duration) -> Result<()> {
        let mut best = 0;
        let mut since = Instant::now();
        while !self.has_ended() && !self.have_finished(None) {
            let results = self.banks.iter().map(|bank| bank.journal().fetched).max().unwrap_or(0);
            if results > best {
                best = results;
                since = Instant::now();
                println!("{results} nights delivered");
            }
            ensure!(since.elapsed() < patience, "no new result for {} s", patience.as_secs());
            thread::sleep(TICK);
        }
        let finished = Instant::now();
        let has_receipts =
            |bank: &Bank| self.plan.is_liar(bank.index) || bank.journal().lost_receipts.is_empty();
        self.wait_until(|| self.banks.iter().all(has_receipts) || finished.elapsed() > REGAIN);
        if !self.has_ended() {
            println!("finished");
        }
        // Banks on other hosts may still need this one's nodes.
        self.wait_until(|| self.plan.hosts == 1);
        Ok(())
    }

    fn has_ended(&self) -> bool {
        self.ended.load(SeqCst)
    }

    fn end_with(&self, outcome: Result<()>) -> Result<()> {
        self.ended.store(true, SeqCst);
        outcome
    }

    fn wait_until(&self, condition: impl Fn() -> bool) {
        while !self.has_ended() && !condition() {
            thread::sleep(TICK);
        }
    }

    /// Whether the honest banks here, but for one, are past all their faults and hold all results.
    fn have_finished(&self, but: Option<usize>) -> bool {
        let owed = |bank: &&Bank| Some(bank.index) != but && !self.plan.is_liar(bank.index);
        self.banks.iter().filter(owed).all(|bank| {
            let verdicts = self.plan.calendar.owed(&self.plan.load, bank.index).count();
            self.pending(bank).is_empty() && bank.is_sound() && {
                let journal = bank.journal();
                journal.held.len() >= verdicts
                    && journal.has_finished_series(bank.index)
                    && journal.due_reads().is_empty()
                    && !journal.keeps_any()
                    && !(self.plan.has_policy(bank.index) && journal.is_lone_try_due())
                    && if self.plan.is_leaver(bank.index) {
                        journal.has_left
                    } else {
                        !journal.has_endings_due()
                    }
                    && journal.due_repeats().is_empty()
                    && journal.unasked.is_empty()
                    && journal.nights.iter().all(|night| night.over)
            }
        })
    }

    /// The banks here that are in a night's roster.
    fn members(&self, night: usize) -> impl Iterator<Item = &Bank<'a>> {
        self.banks.iter().filter(move |bank| bank.index < self.plan.members(night))
    }

    /// The faults that a bank has yet to suffer.
    fn pending(&self, bank: &Bank) -> Vec<usize> {
        let journal = bank.journal();
        let faults = &self.plan.faults;
        let own = (0..faults.len()).filter(|index| faults[*index].bank == bank.index);
        own.filter(|index| !journal.struck.contains(index)).collect()
    }

    /// A fault at the cut-off takes its turn: all banks hold their receipts, and all earlier faults are healed.
    fn has_come(&self, bank: &Bank, index: usize) -> bool {
        let fault = &self.plan.faults[index];
        if is_hold(fault, &self.plan.calendar) {
            let mut honest =
                self.members(fault.cue.night).filter(|it| !self.plan.is_liar(it.index));
            return honest.all(|it| it.journal().has_reached(fault.cue.night, When::Accepted));
        }
        if fault.cue.when != When::Cutoff {
            let reached = bank.journal().has_reached(fault.cue.night, fault.cue.when);
            return reached && (!fault.kind.loses_disk() || self.can_lose_disk(index));
        }
        self.members(fault.cue.night).all(|other| {
            self.pending(other).first().is_none_or(|next| *next >= index)
                && other.is_sound()
                && other.journal().has_reached(fault.cue.night, When::Accepted)
        })
    }

    /// A lost disk counts among the t until its node has caught up. This host keeps within that,
    /// and takes such faults in order so that two cannot both see the last place free.
    fn can_lose_disk(&self, index: usize) -> bool {
        let faults = &self.plan.faults;
        let mut pending = self.banks.iter().flat_map(|bank| self.pending(bank));
        let is_next = !pending.any(|other| other < index && faults[other].kind.loses_disk());
        let others = self.banks.iter().filter(|bank| bank.index != faults[index].bank);
        let recovering = others.filter(|bank| bank.journal().is_recovering()).count();
        is_next && recovering + self.plan.liars().count() < self.plan.t(faults[index].cue.night)
    }

    /// Whether a fault is to strike the bank right at this moment, so that its client must wait.
    fn is_due(&self, bank: &Bank, night: usize, when: When) -> bool {
        let mut faults = self.pending(bank).into_iter().map(|index| &self.plan.faults[index]);
        faults.any(|fault| fault.cue == Cue::at(night, when))
    }

    fn while_filing<T>(&self, night: usize, job: impl FnOnce() -> T) -> T {
        self.filing[night].fetch_add(1, SeqCst);
        let outcome = job();
        self.filing[night].fetch_sub(1, SeqCst);
        outcome
    }

    fn is_filing(&self, night: usize) -> bool {
        self.filing[night].load(SeqCst) > 0
    }

    /// Whether a night's cut-off must wait.
    fn holds(&self, night: usize) -> bool {
        let in_turn =
            self.plan.faults.iter().any(|it| it.cue.when == When::Cutoff && it.kind.loses_disk());
        let awaited = |bank| self.is_due(bank, night, When::Cutoff) || in_turn && !bank.is_sound();
        let has_yet_to_try = |bank: &Bank| {
            self.plan.forbids(bank.index, night) && !bank.journal().nights[night].diary.closed
        };
        self.hold == Some(night)
            || self.members(night).any(|bank| awaited(bank) || has_yet_to_try(bank))
    }
}

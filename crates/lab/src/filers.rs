//! One host's filers. Each files through the listeners that it is told of, as `filer submit` does,
//! except that they share one copy of the night's terms.

use crate::{
    board::{Time, lock, now},
    driver::night_name,
    listeners,
    run::{Run, roster},
    scenario::Oddity,
    site::Place,
    workload::Book,
};
use anyhow::{Context, Result, bail, ensure};
use std::{
    sync::{Mutex, mpsc},
    thread,
    time::Duration,
};
use tempfile::TempDir;
use tidewater_base::{Digest, Revision, Roster, Secrets};
use tidewater_filer::{Carrier, Filer, Night, Pins, Stage, Wishes};
use tidewater_lies::Cheat;
use tidewater_node::api::filing::State;
use tidewater_program::Status;
use tidewater_protocol::filers::Upload;

/// The most filers of one host that are under way. Most of them only wait for their receipts.
const AT_ONCE: usize = 512;
/// The most for each listener, which bounds the packets on this host's disk.
const FOR_EACH_LISTENER: usize = 40;
const POLL: Duration = Duration::from_secs(1);
/// The shared copy is found anew this often, since its hint of whom to seed follows who is slow or dead.
const HINT_LIFE_MS: Time = 3000;
/// How long the cut-off waits for a cheat to be found out.
const CHEATS_GRACE_MS: Time = 30_000;

/// The keys are public, as all the lab's books are.
pub(crate) fn secrets(name: &str) -> Secrets {
    Secrets::from_seed(Digest::of("tidewater 1 lab filer", name).0)
}

/// Refuses a scenario that names no filer of the run.
pub(crate) fn check(run: &Run) -> Result<()> {
    for odd in &run.scenario.filers {
        let is_known = run.workload.plan().register().iter().any(|filer| filer.name == odd.name);
        ensure!(is_known, "the scenario names {:?}, which is no filer of this run", odd.name);
    }
    Ok(())
}

/// Each filer's status in a result, if that is one that its conduct allows.
pub(crate) fn statuses(run: &Run, uncounted: &[(usize, Status)]) -> Result<Vec<Status>> {
    let mut statuses = vec![Status::Counted; run.seats()];
    uncounted.iter().for_each(|(seat, status)| statuses[*seat] = *status);
    for (filer, status) in run.workload.plan().register().iter().zip(&statuses) {
        let is_allowed = match run.scenario.oddity(&filer.name) {
            None => *status == Status::Counted,
            Some(Oddity::Absent) => *status == Status::Absent,
            Some(Oddity::OutOfRange) => *status != Status::Counted,
            // If its victim never complains, the others' shares fix its true figures.
            Some(Oddity::InconsistentDealing) => *status != Status::OutOfRange,
        };
        ensure!(is_allowed, "the filer {} must not be {status}", filer.name);
    }
    Ok(statuses)
}

/// Runs this host's filers until the run ends. A failure ends the run.
pub(crate) fn work(run: &Run, places: &[Place]) {
    if let Err(error) = (0..run.nights).try_for_each(|index| night(run, places, index)) {
        run.board.end(Err(format!("{error:#}")));
    }
}

/// How many of this host's filers are under way at once.
pub(crate) fn at_once(run: &Run, places: &[Place]) -> usize {
    AT_ONCE.min(FOR_EACH_LISTENER * places.len()).min(run.seats().div_ceil(run.hosts.names.len()))
}

struct Filings<'a> {
    run: &'a Run<'a>,
    roster: Roster,
    via: Vec<Carrier>,
    folder: TempDir,
    /// With the time at which it was found.
    night: Mutex<Option<(Night, Time)>>,
    /// A token for each core. Reading and dealing take one.
    cores: (mpsc::SyncSender<()>, Mutex<mpsc::Receiver<()>>),
    name: String,
}

fn night(run: &Run, places: &[Place], index: usize) -> Result<()> {
    let board = run.board;
    board.sleep_until(
        board.wait(|agenda| agenda.night.as_ref().filter(|it| it.index == index)?.opens_at)?,
    );
    if run.scenario.filers_after_stock {
        board.wait(|agenda| agenda.night.as_ref()?.is_stocked.then_some(()))?;
    }
    let (take, give_back) =
        mpsc::sync_channel(thread::available_parallelism().map_or(1, usize::from));
    let filings = Filings {
        run,
        roster: roster(board.agenda().cards.clone())?,
        via: listeners::carriers(run, places, index)?,
        folder: TempDir::with_prefix("tidewater-filers-")?,
        night: Mutex::default(),
        cores: (take, Mutex::new(give_back)),
        name: night_name(index),
    };
    let seats = Mutex::new((run.hosts.index..run.seats()).step_by(run.hosts.names.len()));
    let next = || lock(&seats).next().filter(|_| !board.has_ended());
    let work = || {
        while let Some(seat) = next() {
            match filings.file(seat) {
                Ok(time) => board.night(places[0].bank, |night| {
                    night.filers.done += 1;
                    night.filers.done_at = Some(now());
                    night.filers.slowest_ms = night.filers.slowest_ms.max(time);
                }),
                Err(error) => board.end(Err(format!("the filer in seat {seat}: {error:#}"))),
            }
        }
    };
    let workers = at_once(run, places);
    thread::scope(|scope| (0..workers).for_each(|_| drop(scope.spawn(work))));
    Ok(())
}

impl Filings<'_> {
    /// Returns how long an honest filer took.
    fn file(&self, seat: usize) -> Result<Time> {
        let run = self.run;
        let plan = self.run.workload.plan();
        let name = &plan.register()[seat].name;
        let oddity = run.scenario.oddity(name);
        if oddity == Some(Oddity::Absent) {
            return Ok(0);
        }
        let programs = vec![Pins::program(&plan.job().source)];
        let pins = Pins { roster: self.roster.id(), programs, prefix: self.name.clone() };
        let folder = TempDir::new_in(&self.folder)?;
        let filer = Filer::with_key(folder.path(), &pins, &secrets(name))?;

        self.cores.0.send(())?;
        let core = Mutex::new(Some(Core(&self.cores.1)));
        let night = self.find(&filer)?;
        let began = now();
        let figures = Book::Files(vec![run.workload.filers_book(seat)?]).figures(night.plan())?;
        if let Some(oddity) = oddity {
            drop(core);
            return self.cheat(&filer, &night, &figures, oddity).map(|()| 0);
        }
        // It is first told once the packet has been dealt and is on its way.
        let watches = |_: Stage| drop(lock(&core).take());
        let gives_up = || run.board.has_ended();
        let wishes =
            Wishes { gives_up: Some(&gives_up), watches: Some(&watches), ..Wishes::default() };
        filer.file(&night, &self.via, &figures, wishes)?;
        Ok(now() - began)
    }

    fn find(&self, filer: &Filer) -> Result<Night> {
        let mut known = lock(&self.night);
        let is_fresh = |known: &Option<(Night, Time)>| {
            known.as_ref().is_some_and(|(_, found_at)| now() < found_at + HINT_LIFE_MS)
        };
        while !is_fresh(&known) {
            ensure!(!self.run.board.has_ended(), "the run has ended");
            let found = filer.find(&self.via, &self.name).ok();
            let night = found.or_else(|| known.take().map(|(night, _)| night));
            *known = night.map(|night| (night, now()));
            if known.is_none() {
                thread::sleep(POLL / 4);
            }
        }
        known.clone().map(|(night, _)| night).context("it was just found")
    }

    /// Uploads a bad packet, and waits a while for the members' finding.
    fn cheat(&self, filer: &Filer, night: &Night, figures: &[i128], oddity: Oddity) -> Result<()> {
        let form = night.form();
        let secrets = filer.secrets();
        let seeded = night.seeded();
        let entry = form.entry(secrets.public_key(), Revision::FIRST, None)?;
        let victims = (self.roster.committee().all() - seeded).iter().take(1).collect();
        let cheat = match oddity {
            Oddity::OutOfRange => Cheat::OutOfRange,
            Oddity::InconsistentDealing => Cheat::InconsistentDealing(victims),
            Oddity::Absent => bail!("it files nothing"),
        };
        let book = cheat.deal(&self.roster, form, secrets, entry, seeded, figures);
        let upload = Upload { book, undo: None };
        let until = now() + CHEATS_GRACE_MS;
        let mut turn = entry.seat as usize;
        let mut is_uploaded = false;
        while now() < until && !self.run.board.has_ended() {
            let carrier = &self.via[turn % self.via.len()];
            match filer.ask(night, carrier) {
                Ok(State::Running { receipt: None, barred: None, .. }) if is_uploaded => {}
                Ok(State::Running { receipt: None, barred: None, .. }) => {
                    match carrier.upload(secrets, night, &upload) {
                        Ok(()) => is_uploaded = true,
                        Err(_) => turn += 1,
                    }
                }
                Ok(State::Unopened) | Err(_) => turn += 1,
                Ok(_) => break,
            }
            self.run.board.sleep(POLL);
        }
        Ok(())
    }
}

/// Gives a core back when it is dropped.
struct Core<'a>(&'a Mutex<mpsc::Receiver<()>>);

impl Drop for Core<'_> {
    fn drop(&mut self) {
        lock(self.0).try_recv().ok();
    }
}

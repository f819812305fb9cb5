//! One host's filers. Each comes at its time, and files with the client of `filer submit`.
//!
//! They share the host's cores and a fixed room. A filer's wait for either counts as its own, unless
//! its packet is dealt [`ahead`].
//!
//! Each filer has its own folder, and runs the client of `filer submit`: it fetches the terms,
//! deals, uploads and waits. One with `DIR/filers/drafts/NAME.csv` files that first, and then
//! corrects it. The cut-off waits for the last honest one.
//!
//! With `--rush SECONDS` they come over that time, at a rate that rises in a straight line to seven
//! times its first. Their books have from one row to a quarter of the cells. A fifth have 20
//! Mbit/s, half have 100 and the rest 1,000, and 2% correct.
//!
//! A listener's `delay_ms` applies both ways, also to the handshakes of TCP and TLS. Filers' links
//! have no loss, slow start or limit on downloads.
//!
//! A filer's wait runs from its arrival to its first receipt, with the lab's own queues: a host's
//! filers share its cores, 2 GiB to deal in and 4 GiB for their packets, and 2,048 at most are under way.
//!
//! A rush that would keep more than a core of each host busy is *dealt ahead*, once the banks have
//! filed and the stock is full. As many of the last filers as fit into 3 GiB (`filers_dealt_ahead`)
//! are held just before their uploads, and arrivals then count from `rush_at_s`. Each goes on at
//! its arrival plus the time that it had taken, less its waits for a core.

mod ahead;
mod allowance;
mod conduct;
mod filing;
mod line;

pub(crate) use conduct::{Conduct, conducts, longest_lull};

use crate::{
    board::{Agenda, Time, Wait, lock, now},
    driver::night_name,
    listeners::Listeners,
    run::{Run, roster},
    scenario::Oddity,
    site::Place,
};
use allowance::{Allowance, Portion};
use anyhow::{Result, ensure};
use filing::{FilingAttempt, Receipted};
use std::{
    sync::{Mutex, OnceLock, atomic::AtomicU64},
    thread,
    time::Duration,
};
use tempfile::TempDir;
use tidewater_base::{Digest, Party, Secrets};
use tidewater_filer::{Night, Pins};
use tidewater_program::Status;

/// The memory, and likewise the disk, of one host's filers that are under way.
const ROOM_BYTES: u64 = 4 << 30;
/// The memory that they may take besides, while they deal.
const DEALING_BYTES: u64 = 2 << 30;
/// The most that are under way. Most only wait for their receipts, each on a thread.
const AT_ONCE: u64 = 2048;
/// The files and connections that one may have open, with some to spare.
const HANDLES: u64 = 8;

/// The keys are public, as all the lab's books are.
pub(crate) fn secrets(name: &str) -> Secrets {
    Secrets::from_seed(Digest::of("tidewater 1 lab filer", name).0)
}

/// Each filer's status in a result, if that is one that its conduct allows.
pub(crate) fn statuses(run: &Run, uncounted: &[(usize, Status)]) -> Result<Vec<Status>> {
    let mut statuses = vec![Status::Counted; run.seats()];
    uncounted.iter().for_each(|(seat, status)| statuses[*seat] = *status);
    let filers = run.workload.plan().register().iter().zip(&run.filers);
    for ((filer, conduct), status) in filers.zip(&statuses) {
        let is_allowed = match conduct.oddity {
            None => *status == Status::Counted,
            Some(Oddity::Absent | Oddity::OutOfRange | Oddity::OtherBook) => {
                *status == Status::Absent
            }
            // If its victim never complains, the others' shares fix its true figures.
            Some(Oddity::InconsistentDealing | Oddity::BadSlips) => *status != Status::OutOfRange,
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

/// The most room that this host's filers take.
pub(crate) fn room(run: &Run) -> u64 {
    let needs = Needs::of(run);
    ROOM_BYTES.min(seats(run).len() as u64 * (needs.packet + needs.rest))
}

/// The most memory that they take besides, while they deal.
pub(crate) fn dealing_memory(run: &Run) -> u64 {
    cores(run) * one_dealing(run)
}

/// How many of them may compute at once. A long book's dealing keeps all cores busy by itself.
fn cores(run: &Run) -> u64 {
    let cores = seats(run).len().min(thread::available_parallelism().map_or(1, usize::from));
    (cores as u64).min((DEALING_BYTES / one_dealing(run).max(1)).max(1))
}

fn one_dealing(run: &Run) -> u64 {
    let plan = run.workload.plan();
    plan.for_filers().map_or(0, |theirs| theirs.proving_bytes()) + plan.packet_bytes()
}

fn seats(run: &Run) -> impl ExactSizeIterator<Item = usize> + use<> {
    (run.hosts.index..run.seats()).step_by(run.hosts.names.len())
}

/// One filer's room, in bytes.
struct Needs {
    /// An estimate, until it has dealt one.
    packet: u64,
    /// For the terms, or more, so that the room bounds threads and handles too.
    rest: u64,
}

impl Needs {
    fn of(run: &Run) -> Self {
        let plan = run.workload.plan();
        let handles = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
        let at_once = (handles.unwrap_or(u64::MAX) / HANDLES).clamp(1, AT_ONCE);
        Self { packet: plan.packet_bytes(), rest: plan.terms_bytes().max(ROOM_BYTES / at_once) }
    }
}

/// What one host's filers share in one night.
struct Crowd<'a> {
    run: &'a Run<'a>,
    index: usize,
    /// The bank among whose facts theirs are.
    bank: Party,
    /// The time from which their arrivals count. It is unknown while packets are dealt ahead.
    start: OnceLock<Time>,
    /// How many are on their way to being held.
    unheld: AtomicU64,
    pins: Pins,
    listeners: Listeners,
    folder: TempDir,
    night: OnceLock<Night>,
    needs: Needs,
    room: Allowance,
    cores: Allowance,
    /// The filers' waits. They are posted only once all are here, as the hosts copy the facts ten
    /// times a second.
    waits: Mutex<Vec<Wait>>,
}

fn night(run: &Run, places: &[Place], index: usize) -> Result<()> {
    let programs = vec![Pins::program(&run.workload.plan().job().source)];
    let is_ahead = ahead::deals_ahead(run);
    let start = run.board.wait(|agenda| {
        let night = agenda.night.as_ref().filter(|it| it.index == index && it.is_open)?;
        let waits =
            is_ahead && !night.has_banks || run.scenario.filers_after_stock && !night.is_stocked;
        (!waits).then(now)
    })?;
    let roster = roster(run.board.agenda().cards.clone())?.id();
    let crowd = &Crowd {
        run,
        index,
        bank: places[0].bank,
        start: if is_ahead { OnceLock::new() } else { start.into() },
        unheld: 0.into(),
        pins: Pins { roster, programs, prefix: night_name(index) },
        listeners: Listeners::of(run, places, index)?,
        folder: TempDir::with_prefix("tidewater-filers-")?,
        night: OnceLock::new(),
        needs: Needs::of(run),
        room: Allowance::new(ROOM_BYTES),
        cores: Allowance::new(cores(run)),
        waits: Mutex::default(),
    };
    let honest = run.filers.iter().filter(|it| it.oddity.is_none());
    let last = honest.map(|it| it.arrives).max().unwrap_or_default();
    let comes = |seat: &usize| run.filers[*seat].oddity != Some(Oddity::Absent);
    let is_awaited = |seat: &usize| comes(seat) && run.filers[*seat].arrives <= last;
    seats(run).filter(|seat| !is_awaited(seat)).for_each(|seat| crowd.note(seat, None));
    let mut coming = Vec::from_iter(seats(run).filter(comes));
    coming.sort_by_key(|seat| run.filers[*seat].arrives);
    thread::scope(|scope| {
        let start = |seat, room| {
            let (is_awaited, is_ahead) = (is_awaited(&seat), crowd.start.get().is_none());
            let file = move || crowd.file(seat, room, is_awaited, is_ahead);
            Ok(thread::Builder::new().name("filer".into()).spawn_scoped(scope, file).map(drop)?)
        };
        if is_ahead {
            coming = crowd.deal_ahead(coming, start)?;
        }
        for seat in coming {
            let wait = Duration::from_millis(crowd.arrival(seat).saturating_sub(now()));
            run.board.wait_at_most(wait, |agenda| is_over(agenda, index).then_some(()));
            if crowd.is_over() {
                break;
            }
            start(seat, crowd.room.take(crowd.needs.rest + crowd.needs.packet))?;
        }
        Ok(())
    })
}

fn is_over(agenda: &Agenda, index: usize) -> bool {
    agenda.end.is_some() || agenda.night.as_ref().is_some_and(|it| it.closed || it.index > index)
}

impl<'a> Crowd<'a> {
    fn arrival(&self, seat: usize) -> Time {
        self.start.get().copied().unwrap_or_else(now)
            + self.run.filers[seat].arrives.as_millis() as Time
    }

    fn is_over(&self) -> bool {
        is_over(&self.run.board.agenda(), self.index)
    }

    fn file(&'a self, seat: usize, room: Portion<'a>, is_awaited: bool, is_ahead: bool) {
        match FilingAttempt::new(self, seat, room, is_ahead).and_then(|filing| filing.run()) {
            _ if !is_awaited => {}
            Ok(receipted) => self.note(seat, receipted),
            Err(error) => self.run.board.end(Err(format!("the filer in seat {seat}: {error:#}"))),
        }
    }

    /// The cut-off need no longer wait for this seat.
    fn note(&self, seat: usize, receipted: Option<Receipted>) {
        let mut waits = lock(&self.waits);
        self.run.board.night(self.bank, |night| {
            let filers = &mut night.filers;
            if let Some(Receipted { steps, packet_bytes }) = receipted {
                waits.push((self.arrival(seat), steps));
                filers.packet_bytes = filers.packet_bytes.max(packet_bytes);
            }
            filers.done += 1;
            filers.done_at = Some(now());
            if filers.done == seats(self.run).len() {
                filers.waits = std::mem::take(&mut waits);
            }
        });
    }
}

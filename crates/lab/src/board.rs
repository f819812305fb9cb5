//! What the parts of a run tell each other.
//!
//! Each bank posts [`Facts`] about itself. The conductor reads them all and posts the [`Agenda`].
//! Nothing else passes between them, so a run works alike on one host and, with both copied over
//! the rendezvous, on many.

use crate::{
    child::Harm,
    profile::{Point, Tally},
    timed::Timed,
    usage::Usage,
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Condvar, Mutex, MutexGuard},
    time::Duration,
};
use tidewater_base::{Card, Digest, Party};
use tidewater_node::api::Phase;
use tidewater_program::Status;
use tidewater_protocol::{Offence, Verdict};

/// Milliseconds since the Unix epoch: the one clock that hosts share.
pub(crate) type Time = u64;

pub(crate) fn now() -> Time {
    tidewater_clock::unix_ms()
}

pub(crate) fn seconds(from: Time, to: Time) -> f64 {
    to.saturating_sub(from) as f64 / 1e3
}

/// Where one bank stands.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Facts {
    /// The digest of the run as this bank's host understood it.
    pub setup: Digest,
    pub card: Option<Card>,
    pub founded: bool,
    /// Whether the bank's node was killed for good.
    pub dead: bool,
    /// Whether the bank's node has really sent something false.
    pub lied: bool,
    /// Why its node says that nothing moves.
    pub stall: Option<String>,
    pub night: Option<NightFacts>,
}

/// Where one bank stands in one night. It is posted once the bank is ready for that night.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct NightFacts {
    pub index: usize,
    pub view: Sighting,
    /// The books that it has begun to submit, in order.
    pub filings: Vec<Filing>,
    /// When it was done with filing: its last book had a receipt or was refused as late.
    pub filed_at: Option<Time>,
    pub stocked_at: Option<Time>,
    pub delivered_at: Option<Time>,
    /// When its node was first seen in each phase.
    pub phases: BTreeMap<Phase, Time>,
    /// When its node's process was last started again.
    pub restarted_at: Option<Time>,
    /// When each of its faults and outages began, by their numbers in the run.
    pub fired: BTreeMap<usize, Time>,
    /// A fault or an outage is under way or about to begin.
    pub troubled: bool,
    /// The lies that its node has proven.
    pub accused: BTreeSet<(Party, Offence)>,
    /// The banks that its node has seen with two blocks in a round of the log, or fill their ration of it.
    pub abusers: BTreeSet<Party>,
    /// The seats of the filers that its node has struck or exposed.
    pub harmed: BTreeSet<(Harm, usize)>,
    /// The filers of the bank's host, if it is the first bank there.
    pub filers: FilersDone,
    /// The first and the last, of the time in which only filers were awaited.
    pub readings: Option<[Reading; 2]>,
    /// Present once the night is closed and the bank has taken its last measurements.
    pub closing: Option<Closing>,
}

impl NightFacts {
    /// When its node was first seen in a phase or past it.
    pub fn entered(&self, phase: Phase) -> Option<Time> {
        self.phases.range(phase..).map(|(_, at)| *at).chain(self.delivered_at).min()
    }
}

/// When a filer came, and how long it took to find the night, to deal, to upload, and from then to its receipt.
pub(crate) type Wait = (Time, [Time; 4]);

/// How far one host's filers have come.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FilersDone {
    /// The number of filers that the cut-off need no longer wait for.
    pub done: usize,
    /// Each honest one's. It is empty until all are done.
    pub waits: Vec<Wait>,
    /// The longest packet that an honest one sent for that.
    pub packet_bytes: u64,
    /// When the latest of them was done.
    pub done_at: Option<Time>,
    /// How many packets are dealt ahead, and whether that is all.
    pub dealt_ahead: usize,
    pub is_dealt: bool,
}

/// What a node had used by the time that it had so many filers' books.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Reading {
    pub books: u64,
    pub bytes_sent: u64,
    pub cpu_s: f64,
}

/// A session as one node sees it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sighting {
    pub phase: Option<Phase>,
    pub filed: usize,
    pub stock: u64,
    pub demand: u64,
    pub lots: usize,
    pub step: u64,
    pub attempt: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Filing {
    pub submitted_at: Time,
    /// When the verified receipt came, and the input that it names.
    pub receipt: Option<(Time, Digest)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Closing {
    pub usage: Usage,
    pub bytes_sent: u64,
    /// For each of the timetable's spans, what the node did in it, and from its start until the node passed its point.
    pub tallies: Vec<[Tally; 2]>,
    pub result: Option<Delivered>,
}

/// What an honest node delivered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Delivered {
    /// What its certificate says, once verified against the roster and the result.
    pub verdict: Verdict,
    pub statuses: Vec<Status>,
    /// The seats of the filers that do not count.
    pub uncounted_filers: Vec<(usize, Status)>,
    /// The digest of each table's CSV file, by the table's name.
    pub tables: BTreeMap<String, Digest>,
}

pub(crate) fn file_digest(bytes: &[u8]) -> Digest {
    Digest::of_bytes("tidewater 1 lab file", bytes)
}

/// Where the run as a whole stands.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Agenda {
    /// Empty until every bank has made its keys.
    pub cards: Vec<Card>,
    /// Absent until the consortium is founded.
    pub night: Option<Timetable>,
    /// The run is over, well or for this reason.
    pub end: Option<Result<(), String>>,
}

/// The barriers of one night that have been passed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Timetable {
    pub index: usize,
    pub opens_at: Option<Time>,
    /// Some honest node has seen a quorum's approvals. Filers' arrivals count from then.
    pub is_open: bool,
    /// No bank's stock is awaited any more.
    pub is_stocked: bool,
    /// Nor is any bank's book.
    pub has_banks: bool,
    /// The time from which filers' arrivals count, if their packets are dealt ahead.
    pub rush_at: Option<Time>,
    /// When the lab stopped waiting for banks. The cut-off follows once every host can know.
    pub cutoff_decided_at: Option<Time>,
    pub cutoff_at: Option<Time>,
    /// If the night is timed. Until `opens_at` is posted, it is the last night's.
    pub timed: Option<Timed>,
    /// The outages that have begun at one of their banks, and so begin at all.
    pub outages: BTreeSet<usize>,
    pub first_result: bool,
    /// Every node that must hold the result does, and no fault is under way.
    pub closed: bool,
    /// The night's phases, once it is closed.
    pub spans: Vec<Span>,
}

/// The time from the end of one phase to that of the next, by when nine in ten nodes had passed its point.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Span {
    pub point: Point,
    pub from: Time,
    pub to: Time,
}

/// One host's copy of the facts and the agenda.
#[derive(Default)]
pub(crate) struct Board {
    facts: Mutex<BTreeMap<Party, Facts>>,
    agenda: Mutex<Agenda>,
    changed: Condvar,
}

/// A panic ends the whole run, so a poisoned lock needs no handling of its own.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

impl Board {
    pub fn facts(&self) -> MutexGuard<'_, BTreeMap<Party, Facts>> {
        lock(&self.facts)
    }

    /// Reads or changes one bank's facts.
    pub fn bank<T>(&self, bank: Party, visit: impl FnOnce(&mut Facts) -> T) -> T {
        visit(self.facts().entry(bank).or_default())
    }

    /// Reads or changes one bank's facts about the night that it is in.
    pub fn night<T: Default>(&self, bank: Party, visit: impl FnOnce(&mut NightFacts) -> T) -> T {
        self.bank(bank, |facts| facts.night.as_mut().map(visit).unwrap_or_default())
    }

    pub fn agenda(&self) -> MutexGuard<'_, Agenda> {
        lock(&self.agenda)
    }

    pub fn timetable(&self) -> Timetable {
        self.agenda().night.clone().unwrap_or_default()
    }

    pub fn post(&self, change: impl FnOnce(&mut Agenda)) {
        change(&mut self.agenda());
        self.changed.notify_all();
    }

    /// Ends the run, unless it has ended already.
    pub fn end(&self, how: Result<(), String>) {
        self.post(|agenda| _ = agenda.end.get_or_insert(how));
    }

    pub fn has_ended(&self) -> bool {
        self.agenda().end.is_some()
    }

    /// Waits until `find` finds something in the agenda. Gives up at the limit, or when the run ends.
    pub fn wait_at_most<T>(
        &self,
        limit: Duration,
        find: impl Fn(&Agenda) -> Option<T>,
    ) -> Option<T> {
        let waiting = |agenda: &mut Agenda| agenda.end.is_none() && find(agenda).is_none();
        let (agenda, _) = self.changed.wait_timeout_while(self.agenda(), limit, waiting).ok()?;
        find(&agenda).filter(|_| agenda.end.is_none())
    }

    /// Waits until `find` finds something in the agenda, or fails when the run ends.
    pub fn wait<T>(&self, find: impl Fn(&Agenda) -> Option<T>) -> anyhow::Result<T> {
        self.wait_at_most(Duration::MAX, find).ok_or_else(|| anyhow::anyhow!("the run has ended"))
    }

    /// Sleeps, but not past the end of the run.
    pub fn sleep(&self, time: Duration) {
        self.wait_at_most(time, |_| None::<()>);
    }

    pub fn sleep_until(&self, time: Time) {
        self.sleep(Duration::from_millis(time.saturating_sub(now())));
    }
}

//! A series of small nights that standing orders run by the clock, on a publisher's tables, and a second
//! series that reads what those keep.
//!
//! Each limit is zero or beyond any net, and each publication draws them anew. So a night's alerts show
//! which publication it ran on. Each book has a *mark*, a cell that no other holds, so the nets show which counted.

use crate::{
    event::now_ms,
    filer_name,
    plan::{Load, Plan},
};
use anyhow::{Result, ensure};
use jiff::Timestamp;
use rand::Rng;
use serde::{Deserialize, Serialize};
use serde_json::Value;

pub(crate) const PREFIX: &str = "series";
/// The prefix of the series that reads.
pub(crate) const ROLLING: &str = "rolling";
/// How many nights it reads.
pub(crate) const READ: usize = 2;
/// The program of the series that reads.
pub(crate) const ROLLING_PROGRAM: &str = include_str!("rolling.tw");
/// How long after its cut-off a night is kept.
pub(crate) const KEEP_S: u64 = 240;
/// How long before its cut-off a night is due.
pub(crate) const LEAD_S: u64 = 60;
/// The revisions of a draft and of its correction.
pub(crate) const REVISIONS: [u64; 2] = [1, 2];
/// The cells that are no marks.
const CELLS: usize = 64;
const DAY_S: u64 = 86_400;

#[derive(Serialize, Deserialize)]
pub(crate) struct Series {
    /// The publisher's card.
    pub publisher: Value,
    /// Whole minutes, in seconds since the Unix epoch.
    pub cutoffs: Vec<u64>,
    /// The keys of its own filers, in hex.
    pub filer_keys: Vec<String>,
}

impl Series {
    pub fn new(publisher: Value, filer_keys: Vec<String>, minutes: &[u64]) -> Result<Self> {
        ensure!(
            (2..=24).contains(&minutes.len())
                && minutes.is_sorted_by(|a, b| a < b)
                && minutes.iter().all(|minute| (1..=600).contains(minute)),
            "a series has 2 to 24 cut-offs, in order, from 1 to 600 minutes away"
        );
        let now = now_ms().div_ceil(60_000);
        let cutoffs = minutes.iter().map(|minute| 60 * (now + minute)).collect();
        Ok(Self { publisher, cutoffs, filer_keys })
    }

    /// The cut-offs of the series that reads, each a minute after one of the other's.
    pub fn rolling(&self) -> Vec<u64> {
        self.cutoffs.iter().map(|cutoff| cutoff + 60).collect()
    }

    /// The cut-off of a night that takes books.
    pub fn cutoff_of(&self, session: &str) -> Option<u64> {
        self.cutoffs.iter().copied().find(|cutoff| name(PREFIX, *cutoff) == session)
    }

    /// Whether this is a night of either series.
    pub fn has(&self, session: &str) -> bool {
        self.cutoff_of(session).is_some()
            || self.rolling().into_iter().any(|cutoff| name(ROLLING, cutoff) == session)
    }

    /// The last night of each series.
    pub fn last_nights(&self) -> [String; 2] {
        let last = |prefix, cutoffs: &[u64]| name(prefix, cutoffs[cutoffs.len() - 1]);
        [last(PREFIX, &self.cutoffs), last(ROLLING, &self.rolling())]
    }
}

pub(crate) fn name(prefix: &str, cutoff: u64) -> String {
    format!("{prefix}-{}", in_utc(cutoff, "%F-%H%M"))
}

/// Cut-offs as an order names them.
pub(crate) fn timetable(cutoffs: &[u64]) -> String {
    Vec::from_iter(cutoffs.iter().map(|cutoff| in_utc(*cutoff, "%H:%M"))).join(",") + " UTC"
}

fn in_utc(unix_s: u64, form: &str) -> String {
    let time = Timestamp::from_second(unix_s as i64).expect("a plan's times are near the present");
    time.strftime(form).to_string()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Author {
    Bank(usize),
    Filer(usize),
}

impl Author {
    pub fn all(load: &Load) -> impl Iterator<Item = Self> + use<> {
        (0..load.banks).map(Self::Bank).chain((0..load.filers).map(Self::Filer))
    }

    /// The bank on whose host it runs, and whose history holds its events.
    pub fn host(self, plan: &Plan) -> usize {
        match self {
            Self::Bank(bank) => bank,
            Self::Filer(filer) => plan.patron(filer),
        }
    }

    fn number(self, load: &Load) -> usize {
        match self {
            Self::Bank(bank) => bank,
            Self::Filer(filer) => load.banks + filer,
        }
    }
}

/// One book for one night, and the scheduler's job that files it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Filing {
    pub cutoff: u64,
    pub author: Author,
    pub revision: u64,
}

impl Filing {
    pub fn session(self) -> String {
        name(PREFIX, self.cutoff)
    }

    pub fn mark(self, load: &Load) -> usize {
        CELLS + self.author.number(load) * REVISIONS.len() + self.revision as usize - 1
    }

    /// The filing's figures, in whole units. None but others' marks is zero.
    pub fn book(self, load: &Load) -> Vec<i128> {
        let mut rng = load.stream("series' book", &[self.cutoff as usize, self.mark(load)]);
        let mut figures = Vec::from_iter((0..CELLS).map(|_| rng.random_range(1..1000)));
        figures.resize(cells(load), 0);
        figures[self.mark(load)] = 1;
        figures
    }

    /// When its job starts. Every second correction races the cut-off, and the others their drafts.
    pub fn start_ms(self, load: &Load) -> u64 {
        let mut rng = load.stream("series' job", &[self.cutoff as usize, self.mark(load)]);
        match self.revision > 1 && rng.random() {
            true => self.cutoff * 1000 + 500 - rng.random_range(0..2500),
            false => self.cutoff * 1000 - rng.random_range(40_000..LEAD_S * 1000 + 5000),
        }
    }
}

/// How many cells a night has.
pub(crate) fn cells(load: &Load) -> usize {
    CELLS + Author::all(load).count() * REVISIONS.len()
}

/// One set of tables that the publisher signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Edition {
    pub revision: u64,
    /// Whether the edition is a second one under its revision.
    pub is_rival: bool,
}

impl Edition {
    /// The one that the banks review.
    const FIRST: Self = Self { revision: 1, is_rival: false };

    /// What is sent under a revision, all at once.
    pub fn all(revision: u64) -> impl Iterator<Item = Self> {
        let count = 1 + usize::from(revision.is_multiple_of(3));
        [false, true].into_iter().take(count).map(move |is_rival| Self { revision, is_rival })
    }

    /// Whether it has a cell more, which no order allows and no bank reviews.
    pub fn oversteps(self) -> bool {
        self.revision.is_multiple_of(4)
    }

    /// For each cell, whether its limit is zero.
    pub fn alerts(self, load: &Load) -> Vec<bool> {
        let mut rng = load.stream("edition", &[self.revision as usize, self.is_rival.into()]);
        (0..cells(load) + usize::from(self.oversteps())).map(|_| rng.random()).collect()
    }

    pub fn catalogue(self, load: &Load) -> String {
        let row = |(cell, alerts)| format!("c{cell},g,{}\n", if alerts { 0 } else { 1_000_000 });
        let rows = self.alerts(load).into_iter().enumerate().map(row);
        format!("cell,group,limit\n{}", String::from_iter(rows))
    }

    /// The first lists the even filers. Later ones add and drop any but filer 0.
    fn lists(self, load: &Load, filer: usize) -> bool {
        let indices = [self.revision as usize, self.is_rival.into(), filer];
        match self {
            Self::FIRST => filer.is_multiple_of(2),
            _ => filer == 0 || load.stream("register", &indices).random(),
        }
    }

    /// Whether a night that runs on it takes this filer's book. A reviewed filer keeps its seat.
    pub fn seats(self, load: &Load, filer: usize) -> bool {
        Self::FIRST.lists(load, filer) || self.lists(load, filer)
    }

    pub fn register(self, load: &Load, series: &Series) -> String {
        let listed = (0..load.filers).filter(|filer| self.lists(load, *filer));
        let row = |filer| format!("{},{}\n", filer_name(filer), series.filer_keys[filer]);
        format!("filer,key\n{}", String::from_iter(listed.map(row)))
    }

    /// One that oversteps also calls off the run's own day.
    pub fn holidays(self, series: &Series) -> String {
        let days = [30 + self.revision % 5].into_iter().chain(self.oversteps().then_some(0));
        days.map(|day| in_utc(series.cutoffs[0] + day * DAY_S, "%F\n")).collect()
    }
}

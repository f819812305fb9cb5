//! Everything that happens in one run, apart from the network's dice.

use crate::{Dice, Filer, Keeping, Program, Step, Weather, filer, ms, program::KEY_ROWS, reader};
use rand::{Rng, SeedableRng, seq::IteratorRandom};
use std::{fmt, sync::Arc, time::Duration};
use tidewater_base::{Committee, Party, PartySet};
use tidewater_lies::How;
use tidewater_program::keys;
use tidewater_protocol::{Cutoff, Limits, Proposal};

/// One run's cast and story.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Seeds the network's dice and every party's entropy.
    pub seed: u64,
    /// The size of the consortium.
    pub committee: Committee,
    /// Whether the parties start with empty disks, and so make the coin key first.
    pub founding: bool,
    /// The sessions.
    pub nights: Vec<Night>,
    /// The parties to which no promise is made. They behave until a [`Step::Lie`].
    pub corrupt: PartySet,
    /// How some of those lie.
    pub lies: Vec<(Party, How)>,
    /// Whether their false approvals and withdrawals may have any number, which costs them their books.
    pub rash_liars: bool,
    /// Whether the banks' jobs also take other decisions, change their minds and run again.
    pub decides: bool,
    /// Whether filers' books are encrypted, as otherwise only long ones in a large consortium are.
    pub encrypts: bool,
    /// Whether books of any length travel whole. Otherwise most are long, and travel in pieces.
    pub has_short_books: bool,
    /// The MiB that a cold night's window borrows from long books, beside its own 352.
    pub borrowed_mib: u32,
    /// Whether its nights have only the least room for their lots.
    pub is_frugal: bool,
    /// Whom a cheating dealer cheats, if not a party of its own choice.
    pub victim: Option<Party>,
    /// How the network behaves.
    pub weather: Weather,
    /// Sequences of faults, which run side by side.
    pub plots: Vec<Vec<Step>>,
}

/// One session.
#[derive(Clone, Debug)]
pub struct Night {
    /// What it computes.
    pub program: Program,
    /// Whether stock is made only a window ahead.
    pub cold: bool,
    /// When inputs close.
    pub cutoff: Cutoff,
    /// Whether a bank waits for the night before to end. If not, its times count from zero.
    pub follows: bool,
    /// What the banks want to become of it.
    pub fate: Fate,
    /// What each bank's client does.
    pub banks: Vec<Habits>,
    /// The register, which may be empty. A seat has the same key in every night.
    pub filers: Vec<Filer>,
    /// Whether a manual cut-off waits until every honest filer has the receipt of its last book.
    pub awaits_filers: bool,
    /// How many readers have outputs of their own, up to 2.
    pub readers: usize,
    /// What it keeps and reads.
    pub kept: Keeping,
}

/// What the banks want to become of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// All want its result.
    Wanted,
    /// These banks vote to cancel it, this long after they see it open. The seal may come first.
    Cancelled(PartySet, Duration),
}

/// What one bank's client does in one night. Times count from when it starts on that night.
#[derive(Clone, Default)]
pub struct Habits {
    /// When it approves. A bank that never does must still compute and deliver.
    pub approves: Option<Duration>,
    /// When it submits each book, the later ones as corrections. A book's tag is its place, from 1, and its revision.
    pub books: Vec<(Duration, Vec<i128>)>,
    /// Whether it gives its submissions keys.
    pub keyed: bool,
    /// Whether the jobs of its earlier books run again, also after a lost disk.
    pub repeats: bool,
    /// When it says that a manual cut-off has come.
    pub cuts_off: Duration,
    /// Whether it first waits to learn what became of its last book.
    pub patient: bool,
}

impl fmt::Debug for Habits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { approves, books, keyed, repeats, cuts_off, patient } = self;
        let files: Vec<_> = books.iter().map(|(when, _)| when).collect();
        write!(f, "approves {approves:?}, files {files:?}, cuts off {cuts_off:?}")?;
        write!(f, ", keyed {keyed}, repeats {repeats}, patient {patient}")
    }
}

impl Scenario {
    /// The limits that every party runs with.
    pub fn limits(&self) -> Limits {
        let mut limits = if self.encrypts { Limits::tiny_encrypted() } else { Limits::tiny() };
        if self.has_short_books {
            limits.long_books.above_bytes = usize::MAX;
        }
        Limits { borrowed_mib: self.borrowed_mib, is_frugal: self.is_frugal, ..limits }
    }

    /// The longest that one plot's restores may take together. A plot holds each up for 65 s, and the
    /// party then needs up to 20 rounds, which get 30 of the network's longest usual delays.
    pub(crate) fn time_for_restores(&self) -> Duration {
        let restores = |plot: &Vec<Step>| {
            plot.iter().filter(|step| matches!(step, Step::Recovery(_))).count() as u32
        };
        let each = ms(65_000) + 30 * (self.weather.delay + self.weather.jitter);
        each * self.plots.iter().map(restores).max().unwrap_or(0)
    }

    /// Honest parties on a calm network. They run these programs one after another, and every bank
    /// files once and in time.
    pub fn calm(n: usize, seed: u64, programs: &[Program]) -> Self {
        let mut dice = Dice::seed_from_u64(seed);
        let mut night = |program: &Program| {
            let mut habits = || Habits {
                approves: Some(Duration::ZERO),
                books: vec![(Duration::ZERO, book(&mut dice, program, 1))],
                keyed: true,
                cuts_off: ms(1000),
                patient: true,
                repeats: false,
            };
            Night {
                program: *program,
                cold: false,
                cutoff: Cutoff::Manual,
                follows: true,
                fate: Fate::Wanted,
                banks: (0..n).map(|_| habits()).collect(),
                filers: Vec::new(),
                awaits_filers: true,
                readers: 0,
                kept: Keeping::default(),
            }
        };
        Self {
            seed,
            committee: Committee { n },
            founding: false,
            nights: programs.iter().map(&mut night).collect(),
            corrupt: PartySet::default(),
            lies: Vec::new(),
            rash_liars: false,
            encrypts: false,
            has_short_books: false,
            borrowed_mib: 0,
            is_frugal: false,
            decides: false,
            victim: None,
            weather: Weather::calm(),
            plots: Vec::new(),
        }
    }

    /// The parties to which the promises are made.
    pub fn honest(&self) -> PartySet {
        self.committee.all() - self.corrupt
    }

    /// The session's name of the night at this place.
    pub fn name(night: usize) -> String {
        format!("night-{night}")
    }

    /// What the banks approve for the night at this place.
    pub fn proposal(&self, night: usize) -> Proposal {
        let Night { program, cold, cutoff, .. } = self.nights[night];
        let job = filer::with_register(program.job(), self.nights[night].filers.len());
        let job = self.with_kept(night, job);
        let job = reader::with_readers(job, self.nights[night].readers);
        Proposal { name: Self::name(night), job: Arc::new(job), cutoff, cold }
    }
}

/// A random book with this tag.
pub(crate) fn book(dice: &mut Dice, program: &Program, tag: usize) -> Vec<i128> {
    let figures = (0..program.lanes).map(|_| dice.random_range(-3..=3));
    let mut book = Vec::from_iter([tag as i128].into_iter().chain(figures));
    if program.keys {
        // So few that banks share them. Zero is a blank row.
        let mut numbers =
            [0, 0, 1, 2, 1 << 40, keys::MOST_NUMBER].into_iter().choose_multiple(dice, KEY_ROWS);
        numbers.sort_unstable();
        book.extend([1; KEY_ROWS].into_iter().chain(keys::figures(&numbers)));
    }
    book
}

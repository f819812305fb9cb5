//! Each night's catalogue and books, and the way in which each bank files.
//!
//! Every book holds one cent in a *mark*: a cell with limit zero that no other book holds. So a
//! result's first column shows exactly which books were counted, whatever the job.

use crate::{
    bank_name, filer_name,
    plan::{Job, Load},
};
use rand::{Rng, seq::IteratorRandom};
use std::{collections::BTreeMap, fmt::Write};
use tidewater_lab::driver::Habits;
use tidewater_oracle::decimal;

/// The most books that a bank sends in one night: drafts, then its final one.
pub(crate) const MAX_BOOKS: usize = 3;
const GROUP_SIZE: usize = 25;
/// The largest ordinary figure, in cents. A giant's are a thousand times as large.
const FIGURE: i128 = 10_000_000;
/// The floor of a register's night. About one position in ten is above it.
pub(crate) const FLOOR: i128 = FIGURE * 9 / 10;
/// The rows of the secret axis in `keys.tw`.
pub(crate) const KEY_ROWS: usize = 40;
/// How every secret key begins, but for capitals.
pub(crate) const KEY_STEM: &str = "debtor";

/// A night's public table. The marks come last, in a group of their own.
pub(crate) struct Catalogue {
    load: Load,
    night: usize,
    job: Job,
    /// How many cells come before the marks.
    ordinary: usize,
    pub cells: Vec<Cell>,
    pub groups: Vec<String>,
}

pub(crate) struct Cell {
    pub name: String,
    pub group: usize,
    pub limit: i128,
}

impl Catalogue {
    pub fn new(load: Load, night: usize, job: Job) -> Self {
        let mut rng = load.stream("limits", &[night]);
        let is_register = job == Job::Register;
        let (last, count) = if is_register {
            (load.groups, load.groups * 4 / 3)
        } else {
            (load.cells.div_ceil(GROUP_SIZE), load.cells)
        };
        let ordinary = (0..count).map(|cell| {
            let group = if is_register { cell * last / count } else { cell / GROUP_SIZE };
            let is_tight = if is_register { group % 50 == 1 } else { group % 2 == 1 };
            let most = if is_tight { FIGURE / 2 } else { 4 * FIGURE };
            Cell { name: format!("c{cell}"), group, limit: rng.random_range(0..most) }
        });
        let authors = (0..load.banks).map(bank_name).chain((0..load.filers).map(filer_name));
        let authors = Vec::from_iter(authors);
        let marks = (0..authors.len() * MAX_BOOKS).map(|mark| Cell {
            name: format!("{}/{}", authors[mark / MAX_BOOKS], mark % MAX_BOOKS),
            group: last,
            limit: 0,
        });
        let groups = (0..=last).map(|group| format!("g{group}")).collect();
        Self { load, night, job, ordinary: count, cells: ordinary.chain(marks).collect(), groups }
    }

    /// The number that stands for a filer where a bank's is asked for.
    pub fn as_bank(&self, filer: usize) -> usize {
        self.load.banks + filer
    }

    /// The cell that only this book holds.
    pub fn mark(&self, bank: usize, book: usize) -> usize {
        self.ordinary + bank * MAX_BOOKS + book
    }

    /// The decimal places of a figure. Those of a custom program have none, and no sign.
    pub fn places(&self) -> u32 {
        if self.job.level().is_some() { 2 } else { 0 }
    }

    /// A book's figures in cents.
    pub fn book(&self, bank: usize, book: usize) -> Vec<i128> {
        let mut rng = self.load.stream("book", &[self.night, bank, book]);
        let mut figures = vec![0; self.cells.len()];
        if self.job == Job::Register {
            self.fill_thinly(&mut figures[..self.ordinary], bank, &mut rng);
        } else {
            self.fill(&mut figures[..self.ordinary], bank, &mut rng);
        }
        figures[self.mark(bank, book)] = 1;
        figures
    }

    /// Some groups have a giant, and some have few holders.
    fn fill(&self, figures: &mut [i128], bank: usize, rng: &mut impl Rng) {
        for (group, cells) in figures.chunks_mut(GROUP_SIZE).enumerate() {
            let most = if group % (3 * self.load.banks) == bank { 1000 * FIGURE } else { FIGURE };
            let least = if self.places() == 0 { 0 } else { -most };
            if group % 3 != 2 || rng.random_bool(0.5) {
                cells.fill_with(|| rng.random_range(least..=most));
            }
        }
    }

    /// Half of the groups are unheld, and one in twenty is held by all. In one cell of four all holders have the same
    /// figure, so that even four banks can be spread evenly. Some figures are just at the floor.
    fn fill_thinly(&self, figures: &mut [i128], bank: usize, rng: &mut impl Rng) {
        let authors = self.load.banks + self.load.filers;
        let mut shared = self.load.stream("holders", &[self.night]);
        let holds = Vec::from_iter(self.groups.iter().map(|_| {
            let holders = match shared.random_range(0..20) {
                0 => authors,
                draw @ 1..10 => 1 + draw % 3,
                _ => 0,
            };
            (bank + shared.random_range(0..authors)) % authors < holders
        }));
        for (place, (figure, cell)) in figures.iter_mut().zip(&self.cells).enumerate() {
            let common = Some(shared.random_range(1..=FIGURE)).filter(|_| place % 4 == 3);
            let edges = [FLOOR, -FLOOR, FLOOR + 1, -FLOOR - 1];
            let edge = edges.get(rng.random_range(0..200)).copied();
            let own = common.or(edge).unwrap_or(rng.random_range(-FIGURE..=FIGURE));
            *figure = if holds[cell.group] { own } else { 0 };
        }
    }

    /// What each client in a book owes, by its key as the bank spells it. No two books list the same clients.
    pub fn clients(&self, bank: usize, book: usize) -> BTreeMap<String, i128> {
        let mut rng = self.load.stream("clients", &[self.night, bank, book]);
        let count = [0, KEY_ROWS / 2, KEY_ROWS / 2, KEY_ROWS - 1][rng.random_range(0..4)];
        let mut numbers = (0..2 * KEY_ROWS).choose_multiple(&mut rng, count);
        numbers.push(2 * KEY_ROWS + self.mark(bank, book));
        let stem =
            &[format!("{KEY_STEM}-"), KEY_STEM.to_uppercase() + "/", KEY_STEM.into()][bank % 3];
        let row = |number| (format!("{stem}{number}"), rng.random_range(1..=FIGURE));
        numbers.into_iter().map(row).collect()
    }

    /// The names and texts of a bank's files.
    pub fn files(&self, bank: usize, book: usize) -> Vec<(&'static str, String)> {
        let mut files = vec![("book.csv", self.book_csv(bank, book))];
        if self.job == Job::Keys {
            let rows = self.clients(bank, book).into_iter();
            let rows = String::from_iter(rows.map(|(key, owed)| format!("{key},{owed}\n")));
            files.push(("clients.csv", format!("party,owed\n{rows}")));
        }
        files
    }

    /// What stands for those files in a record.
    pub fn hash(&self, bank: usize, book: usize) -> String {
        let text = String::from_iter(self.files(bank, book).into_iter().map(|(_, text)| text));
        blake3::hash(text.as_bytes()).to_string()
    }

    /// The sum of these figures in each group.
    pub fn by_group(&self, figures: &[i128]) -> Vec<i128> {
        let mut sums = vec![0; self.groups.len()];
        self.cells.iter().zip(figures).for_each(|(cell, figure)| sums[cell.group] += figure);
        sums
    }

    pub fn csv(&self) -> String {
        let mut text = "cell,group,limit\n".to_owned();
        for Cell { name, group, limit } in &self.cells {
            let _ = writeln!(text, "{name},{},{}", self.groups[*group], decimal(*limit, 2));
        }
        text
    }

    pub fn book_csv(&self, bank: usize, book: usize) -> String {
        let mut text = "cell,amount\n".to_owned();
        for (cell, figure) in self.cells.iter().zip(self.book(bank, book)) {
            if figure != 0 {
                let _ = writeln!(text, "{},{}", cell.name, decimal(figure, self.places()));
            }
        }
        text
    }
}

/// How one bank files in one night.
pub(crate) fn habits(load: &Load, night: usize, bank: usize) -> Habits {
    let mut rng = load.stream("habits", &[night, bank]);
    let books = [1, 2, 2, MAX_BOOKS][rng.random_range(0..4)];
    let [patient, loses_replies, retries] = [(); 3].map(|()| rng.random_bool(0.5));
    Habits { books, patient, loses_replies, retries_draft: retries && books > 1 }
}

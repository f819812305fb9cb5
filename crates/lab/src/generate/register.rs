//! Made-up books in the shape of a credit register, where most firms borrow from few banks or none.
//!
//! Half of the groups are unheld. Of the rest, about k^-1.3 have k holders or more, so 84% have at most
//! three. Like the other books, these use only exactly rounded floating-point operations.

use super::stream;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use tidewater_base::Party;

/// A typical row of a group with one holder, in cents. Rows grow with the number of holders.
const TYPICAL_ROW: f64 = 3e6;
/// The highest limit, in cents.
const MOST_LIMIT: f64 = 2e9;
/// One cell in so many has a net above the typical limit.
const ABOVE_LIMIT_ONE_IN: usize = 140;
/// Where books have a set length, about one cell in so many is in breach.
const BREACHED_ONE_IN: usize = 1000;
/// A filer's book has up to 2 to this power rows.
const FILERS_DOUBLINGS: u32 = 12;

/// One made-up register.
pub(crate) struct Register {
    /// Each cell's group, and its limit in cents.
    pub cells: Vec<(usize, i128)>,
    /// Each bank's rows: a cell, and an amount in cents.
    books: Vec<Vec<(usize, i64)>>,
}

impl Register {
    /// There must be no more groups than cells.
    pub fn new(banks: usize, cells: usize, groups: usize, seed: u64) -> Self {
        let rng = &mut stream(seed, "register", 0);
        // Cutting the cells at random places gives every group a cell, and uneven sizes.
        let mut lasts = rand::seq::index::sample(rng, cells - 1, groups - 1).into_vec();
        lasts.push(cells - 1);
        lasts.sort_unstable();
        // Bank b is 1 / (b + 1) as likely to hold a group as the first.
        let mut odds = Vec::from_iter((1..=banks).map(|rank| 1.0 / rank as f64));
        (1..banks).for_each(|bank| odds[bank] += odds[bank - 1]);

        let mut books = vec![Vec::new(); banks];
        let mut group_of = Vec::with_capacity(cells);
        let mut nets = vec![0; cells];
        for (group, last) in lasts.into_iter().enumerate() {
            let first = group_of.len();
            group_of.resize(last + 1, group);
            let holders = holders(rng, &odds);
            let typical = TYPICAL_ROW * holders.len() as f64 * log_normal(rng, 1.3);
            for bank in holders {
                let rows = 1 + (first..last).filter(|_| rng.random()).count();
                for _ in 0..rows {
                    let (cell, cents) = (rng.random_range(first..=last), amount(rng, typical));
                    books[bank].push((cell, cents));
                    nets[cell] += cents;
                }
            }
        }
        // A limit is drawn apart from its cell's net, and so says nothing of who borrows.
        let rank = cells - 1 - cells / ABOVE_LIMIT_ONE_IN;
        let typical = 1.65 * nets.select_nth_unstable_by_key(rank, |net| net.abs()).1.abs() as f64;
        let with_limit = |group| (group, (typical * log_normal(rng, 0.7)).min(MOST_LIMIT) as i128);
        Self { cells: group_of.into_iter().map(with_limit).collect(), books }
    }

    /// Books of `held` cells each, over cells in these groups. There must be as many cells.
    pub fn held(
        banks: usize,
        group_of: impl ExactSizeIterator<Item = usize>,
        held: usize,
        seed: u64,
    ) -> Self {
        let cells = group_of.len();
        let book = |bank: Party| {
            let rng = &mut stream(seed, "held", bank);
            let typical = TYPICAL_ROW * (1.0 + 100.0 / (bank + 1) as f64).sqrt();
            let rows = rand::seq::index::sample(rng, cells, held);
            Vec::from_iter(rows.into_iter().map(|cell| (cell, amount(rng, typical))))
        };
        let books: Vec<_> = (0..banks).into_par_iter().map(book).collect();
        let mut nets = vec![0; cells];
        books.iter().flatten().for_each(|&(cell, cents)| nets[cell] += cents);
        let rank = cells - 1 - cells / BREACHED_ONE_IN;
        let typical = nets.select_nth_unstable_by_key(rank, |net| net.abs()).1.abs() as f64;
        let rng = &mut stream(seed, "limits", 0);
        let with_limit = |group| (group, (typical * rng.random_range(0.9..1.1)) as i128);
        Self { cells: group_of.map(with_limit).collect(), books }
    }

    /// One bank's figure for each cell, in cents.
    pub fn figures(&self, bank: Party) -> Vec<i128> {
        let mut figures = vec![0; self.cells.len()];
        self.books[bank].iter().for_each(|&(cell, cents)| figures[cell] += i128::from(cents));
        figures
    }

    /// The same of a filer, which holds a few cells anywhere.
    pub fn filers_figures(&self, mut rng: ChaCha8Rng) -> Vec<i128> {
        let mut figures = vec![0; self.cells.len()];
        let rows = (1 << rng.random_range(0..=FILERS_DOUBLINGS)).min(figures.len().div_ceil(100));
        for cell in rand::seq::index::sample(&mut rng, figures.len(), rows) {
            figures[cell] = amount(&mut rng, TYPICAL_ROW).into();
        }
        figures
    }
}

/// The banks that hold a group. `odds` is the running sum of the banks' chances.
fn holders(rng: &mut ChaCha8Rng, odds: &[f64]) -> Vec<Party> {
    let mut holders = Vec::new();
    if rng.random() {
        return holders;
    }
    // A uniform number to the power 1/2 + 1/4 + 1/64, which is about 1/1.3.
    let uniform = rng.random::<f64>();
    let root = |halvings| (0..halvings).fold(uniform, |number: f64, _| number.sqrt());
    let power = root(1) * root(2) * root(6);
    let count = (1.0 / power) as usize;
    while holders.len() < count.min(odds.len()) {
        let drawn = rng.random_range(0.0..odds[odds.len() - 1]);
        let bank = odds.partition_point(|&sum| sum <= drawn);
        if !holders.contains(&bank) {
            holders.push(bank);
        }
    }
    holders
}

/// A row's amount in cents. One in twenty is negative.
fn amount(rng: &mut ChaCha8Rng, typical: f64) -> i64 {
    let size = 1 + (typical * log_normal(rng, 1.0)) as i64;
    if rng.random_ratio(1, 20) { -size } else { size }
}

/// About e to the power of a normal number with this deviation.
fn log_normal(rng: &mut ChaCha8Rng, deviation: f64) -> f64 {
    let normal = (0..12).map(|_| rng.random::<f64>()).sum::<f64>() - 6.0;
    (0..10).fold(1.0 + deviation * normal / 1024.0, |power, _| power * power)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn held_books_have_their_length_and_one_cell_in_a_thousand_is_in_breach() {
        for (banks, held) in [(4, 5000), (30, 500), (7, 100_000)] {
            let register = Register::held(banks, (0..100_000).map(|cell| cell / 100), held, 1);
            let mut nets = vec![0; 100_000];
            for book in (0..banks).map(|bank| register.figures(bank)) {
                assert_eq!(book.iter().filter(|cents| **cents != 0).count(), held);
                nets.iter_mut().zip(book).for_each(|(net, cents)| *net += cents);
            }
            let breached =
                nets.iter().zip(&register.cells).filter(|(net, cell)| net.abs() > cell.1);
            assert!((70..150).contains(&breached.count()), "{banks} banks");
        }
    }

    #[test]
    fn most_groups_have_few_holders_or_none_and_few_cells_are_in_breach() {
        let (banks, cells, groups) = (100, 40_000, 10_000);
        let register = Register::new(banks, cells, groups, 1);
        let (mut holders, mut nets) = (vec![0; groups], vec![0; cells]);
        for bank in 0..banks {
            let mut holds = vec![false; groups];
            for (cell, cents) in register.figures(bank).into_iter().enumerate() {
                holds[register.cells[cell].0] |= cents != 0;
                nets[cell] += cents;
            }
            holders.iter_mut().zip(holds).for_each(|(count, holds)| *count += usize::from(holds));
        }
        let held_by = |least| holders.iter().filter(|&&count| count >= least).count();
        assert_eq!(register.cells[cells - 1].0, groups - 1);
        assert!((4800..5200).contains(&held_by(1)), "{}", held_by(1));
        assert!((700..950).contains(&held_by(4)), "{}", held_by(4));
        assert!((25..75).contains(&held_by(36)), "{}", held_by(36));
        let cells = nets.iter().zip(&register.cells);
        let breaches = cells.filter(|(net, (_, limit))| net.abs() > *limit).count();
        assert!((100..400).contains(&breaches), "{breaches}");
    }

    #[test]
    fn a_register_may_have_one_group_or_one_for_each_cell() {
        for (cells, groups) in [(1, 1), (500, 1), (500, 500)] {
            let register = Register::new(4, cells, groups, 2);
            assert_eq!((register.cells.len(), register.cells[cells - 1].0), (cells, groups - 1));
        }
    }
}

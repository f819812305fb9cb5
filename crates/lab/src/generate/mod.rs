//! Made-up catalogues and books: a few giant banks, Zipf-hot cells and groups of uneven sizes.
//!
//! Each book follows from the seed and its bank alone, so a host makes only the books that it needs.
//! Only exactly rounded floating-point operations are used, so every host makes the same bytes.

mod register;

use crate::{bank_name, filers::Conduct};
use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use register::Register;
use std::{fs, io::Write, path::Path, time::Duration};
use tidewater_base::{Digest, Party};
use tidewater_oracle::decimal;

const CELLS_PER_GROUP: usize = 100;
/// The largest bank's typical figure in the hottest cell, in cents. With the factors below and ten
/// million cells, a gross stays under 1.5 · 8 · 17 times this, far inside the clearing job's bound.
const HOTTEST: f64 = 5e12;
/// How much more a bank holds in a group that it specialises in.
const SPECIALITY: f64 = 8.0;
/// How many times as fast filers come at the end of a rush as at its start.
const RISE: f64 = 7.0;
/// The uplinks of every ten filers in a rush, in Mbit/s.
const UPLINKS: [f64; 10] = [20.0, 100.0, 1000.0, 100.0, 1000.0, 20.0, 100.0, 100.0, 1000.0, 100.0];
/// One filer of a rush in this many corrects its book.
const CORRECTS_ONE_IN: usize = 50;

/// The source of one made-up night.
pub(crate) struct Generator {
    seed: u64,
    sparse: bool,
    /// Each bank's size; the largest is 1.
    weights: Vec<f64>,
    filers: usize,
    /// The time over which they come, if they come in a rush.
    pub rush: Option<Duration>,
    limits_times: u32,
    cells: Vec<Cell>,
    groups: Vec<Group>,
    /// The catalogue and the books, if they are a credit register or have a set length instead.
    register: Option<Register>,
}

struct Group {
    /// How far its figures lean to one sign.
    tilt: f64,
    /// Whether all banks hold about as much of it, whatever their size.
    common: bool,
    /// The group's limits, relative to the size that its nets usually have.
    room: f64,
}

struct Cell {
    group: usize,
    /// 1 for the hottest cell, then 1/2, 1/3 and so on.
    heat: f64,
}

impl Generator {
    pub fn new(banks: usize, cells: usize, seed: u64, sparse: bool) -> Self {
        let mut rng = stream(seed, "shape", 0);
        let weights = zipf(banks, &mut rng);
        let groups = cells.div_ceil(CELLS_PER_GROUP);
        // Cutting the cells at random places gives every group a cell, and very uneven sizes.
        let mut ends: Vec<_> = rand::seq::index::sample(&mut rng, cells - 1, groups - 1).into_vec();
        ends.sort_unstable();
        let cells = (zipf(cells, &mut rng).into_iter().enumerate())
            .map(|(cell, heat)| Cell { group: ends.partition_point(|end| *end < cell), heat })
            .collect();
        let group = |_| Group {
            tilt: rng.random_range(0.1..0.5) * if rng.random() { 1.0 } else { -1.0 },
            common: rng.random(),
            room: if rng.random_bool(0.2) { 0.25 } else { 1.5 },
        };
        Self {
            seed,
            sparse,
            weights,
            filers: 0,
            rush: None,
            limits_times: 1,
            cells,
            groups: (0..groups).map(group).collect(),
            register: None,
        }
    }

    /// The same in the shape of a credit register with so many groups, if any number is given.
    pub fn register_shaped(self, groups: Option<usize>) -> Result<Self> {
        let Some(groups) = groups else { return Ok(self) };
        let cells = self.cells.len();
        ensure!(
            groups <= cells,
            "{cells} cells cannot fill {groups} groups; lower --register-shaped"
        );
        Ok(Self { register: Some(Register::new(self.banks(), cells, groups, self.seed)), ..self })
    }

    /// The same with so many cells in each bank's book, if any number is given.
    pub fn held(self, held: Option<usize>) -> Result<Self> {
        let Some(held) = held else { return Ok(self) };
        let cells = self.cells.len();
        ensure!(held <= cells, "a bank cannot hold {held} of {cells} cells; lower --held");
        let group_of = self.cells.iter().map(|cell| cell.group);
        Ok(Self { register: Some(Register::held(self.banks(), group_of, held, self.seed)), ..self })
    }

    pub fn with_filers(self, filers: usize) -> Self {
        Self { filers, ..self }
    }

    pub fn with_rush(self, rush: Option<Duration>) -> Self {
        Self { rush, ..self }
    }

    pub fn with_limits_times(self, limits_times: u32) -> Self {
        Self { limits_times, ..self }
    }

    /// The filers' names, which are sorted.
    pub fn filers(&self) -> Vec<String> {
        let width = self.filers.saturating_sub(1).to_string().len().max(4);
        (0..self.filers).map(|seat| format!("f{seat:0width$}")).collect()
    }

    fn weight(&self, bank: Party, group: &Group) -> f64 {
        if group.common { 1.0 / self.banks() as f64 } else { self.weights[bank] }
    }

    /// About the size of a net in the group, where the heat is 1: its lean plus its noise.
    fn usual_net(&self, group: &Group) -> f64 {
        let weights = || (0..self.banks()).map(|bank| self.weight(bank, group));
        // A share that is uniform on -1..1 has the variance 1/3, and the banks' variances add up.
        let noise = (weights().map(|weight| weight * weight).sum::<f64>() / 3.0).sqrt();
        HOTTEST * (group.tilt.abs() * weights().sum::<f64>() + noise)
    }

    pub fn banks(&self) -> usize {
        self.weights.len()
    }

    /// The text of `catalogue.csv`.
    pub fn catalogue(&self) -> Vec<u8> {
        let mut text = b"cell,group,limit\n".to_vec();
        for (index, (group, limit)) in self.groups_and_limits().into_iter().enumerate() {
            let limit = decimal(limit * i128::from(self.limits_times), 2);
            writeln!(text, "c{index:06},g{group:04},{limit}").expect("writing to memory");
        }
        text
    }

    /// Each cell's group and limit. Outside a register, a fifth of the groups have tight limits, which are breached.
    fn groups_and_limits(&self) -> Vec<(usize, i128)> {
        if let Some(register) = &self.register {
            return register.cells.clone();
        }
        let mut rng = stream(self.seed, "limits", 0);
        let limits: Vec<_> =
            self.groups.iter().map(|group| group.room * self.usual_net(group)).collect();
        let with_limit = |cell: &Cell| {
            (cell.group, (limits[cell.group] * cell.heat * rng.random_range(0.8..1.6)) as i128)
        };
        self.cells.iter().map(with_limit).collect()
    }

    /// One bank's figure for each cell, in cents. It is 0 where the book has no row.
    pub fn figures(&self, bank: Party) -> Vec<i128> {
        if let Some(register) = &self.register {
            return register.figures(bank);
        }
        let in_group = |group: &Group| self.weight(bank, group);
        self.draw(stream(self.seed, "book", bank), self.weights[bank], in_group)
    }

    /// The same of a filer, which is far smaller than the largest bank.
    pub fn filers_figures(&self, seat: usize) -> Vec<i128> {
        let mut rng = stream(self.seed, "filer's book", seat);
        if let Some(register) = &self.register {
            return register.filers_figures(rng);
        }
        let weight = 1.0 / rng.random_range(20..2000) as f64;
        if self.rush.is_none() {
            return self.draw(rng, weight, |_| weight);
        }
        // Each doubling of the rows is about as likely, from one row to a quarter of the cells.
        let doublings = rng.random_range(0..=(self.cells.len() / 8).max(1).ilog2());
        let rows = rng.random_range(1 << doublings..2 << doublings);
        let mut figures = vec![0; self.cells.len()];
        for at in rand::seq::index::sample(&mut rng, self.cells.len(), rows) {
            figures[at] = self.figure(&mut rng, &self.cells[at], HOTTEST * weight);
        }
        figures
    }

    /// The text of the book that a filer files first and then corrects, if it does.
    pub fn filers_draft(&self, seat: usize) -> Option<Vec<u8>> {
        let lot = stream(self.seed, "who corrects", seat / CORRECTS_ONE_IN)
            .random_range(0..CORRECTS_ONE_IN);
        let reversed = || Vec::from_iter(self.filers_figures(seat).iter().map(|cents| -cents));
        (self.rush.is_some() && seat % CORRECTS_ONE_IN == lot).then(|| book_of(&reversed()))
    }

    /// When a filer comes, and over what link.
    pub fn conduct(&self, seat: usize) -> Conduct {
        let Some(rush) = self.rush else { return Conduct::default() };
        // The rate rises in a straight line. This is the inverse of its integral.
        let earlier: f64 = stream(self.seed, "arrival", seat).random();
        let part = ((1.0 + (RISE * RISE - 1.0) * earlier).sqrt() - 1.0) / (RISE - 1.0);
        let mut uplinks = UPLINKS;
        uplinks.shuffle(&mut stream(self.seed, "uplinks", seat / UPLINKS.len()));
        let mbit_s = Some(uplinks[seat % UPLINKS.len()]);
        Conduct { arrives: rush.mul_f64(part), mbit_s, ..Conduct::default() }
    }

    /// The text of one bank's book.
    pub fn book(&self, bank: Party) -> Vec<u8> {
        book_of(&self.figures(bank))
    }

    pub fn filers_book(&self, seat: usize) -> Vec<u8> {
        book_of(&self.filers_figures(seat))
    }

    fn draw(
        &self,
        mut rng: ChaCha8Rng,
        weight: f64,
        in_group: impl Fn(&Group) -> f64,
    ) -> Vec<i128> {
        let size = |group| {
            HOTTEST * in_group(group) * if rng.random_bool(0.02) { SPECIALITY } else { 1.0 }
        };
        let sizes: Vec<_> = self.groups.iter().map(size).collect();
        let figure = |cell: &Cell| {
            if self.sparse {
                // Large banks hold more cells, and nearly every bank holds the hottest.
                let chance = (0.02 + 0.3 * weight + cell.heat.sqrt()).min(1.0);
                let is_held = rng.random_bool(chance);
                if !is_held {
                    return 0;
                }
            }
            self.figure(&mut rng, cell, sizes[cell.group])
        };
        self.cells.iter().map(figure).collect()
    }

    fn figure(&self, rng: &mut ChaCha8Rng, cell: &Cell, size: f64) -> i128 {
        let share = rng.random_range(-1.0..1.0) + self.groups[cell.group].tilt;
        let cents = (size * cell.heat * share) as i64;
        if cents == 0 { 1 } else { cents.into() }
    }

    /// Writes the catalogue and every book.
    pub fn write(&self, dir: &Path) -> Result<()> {
        let write = |name: String, text: Vec<u8>| {
            let path = dir.join(name);
            fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))
        };
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        write("catalogue.csv".to_owned(), self.catalogue())?;
        if self.filers > 0 {
            crate::site::create(&dir.join("filers"))?;
        }
        let filers = self.filers().into_par_iter().enumerate();
        filers.try_for_each(|(seat, name)| {
            write(format!("filers/{name}.csv"), self.filers_book(seat))
        })?;
        let file = |bank| format!("{}.csv", bank_name(bank));
        (0..self.banks()).into_par_iter().try_for_each(|bank| write(file(bank), self.book(bank)))
    }
}

fn book_of(figures: &[i128]) -> Vec<u8> {
    let mut text = b"cell,amount\n".to_vec();
    for (index, cents) in figures.iter().enumerate().filter(|(_, cents)| **cents != 0) {
        writeln!(text, "c{index:06},{}", decimal(*cents, 2)).expect("writing to memory");
    }
    text
}

/// An independent random stream for each seed, purpose and index.
pub(crate) fn stream(seed: u64, purpose: &str, index: usize) -> ChaCha8Rng {
    ChaCha8Rng::from_seed(Digest::of("tidewater 1 lab data", &(seed, purpose, index)).0)
}

/// 1, 1/2, 1/3, ... in a random order.
fn zipf(len: usize, rng: &mut ChaCha8Rng) -> Vec<f64> {
    let mut values: Vec<_> = (1..=len).map(|rank| 1.0 / rank as f64).collect();
    values.shuffle(rng);
    values
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    fn rows(text: &[u8]) -> usize {
        text.iter().filter(|byte| **byte == b'\n').count() - 1
    }

    #[test]
    fn a_seed_fixes_the_books() {
        let book = |seed, bank| Generator::new(4, 300, seed, false).book(bank);
        assert_eq!(book(1, 2), book(1, 2));
        assert_ne!(book(1, 2), book(2, 2));
        assert_ne!(book(1, 2), book(1, 3));
    }

    #[test]
    fn books_hold_every_cell_unless_sparse() {
        for cells in [1, 100, 1001] {
            assert_eq!(rows(&Generator::new(4, cells, 1, false).book(0)), cells);
        }
        assert!((1..600).contains(&rows(&Generator::new(4, 1000, 1, true).book(0))));
    }

    #[test]
    fn a_rush_rises_sevenfold_and_has_its_thin_links_corrections_and_uneven_books() {
        let rush = Generator::new(4, 2000, 1, false).with_rush(Some(Duration::from_secs(30)));
        let count = |test: &dyn Fn(usize) -> bool| (0..12_000).filter(|seat| test(*seat)).count();
        // The mean rates of the three thirds are 2, 4 and 6 times the first rate.
        for (third, due) in [(0, 2000), (1, 4000), (2, 6000)] {
            let come = count(&|seat| rush.conduct(seat).arrives.as_secs() / 10 == third);
            assert!(come.abs_diff(due) < 200, "{come}");
        }
        let with = |mbit_s| count(&|seat| rush.conduct(seat).mbit_s == Some(mbit_s));
        assert_eq!([with(20.0), with(100.0)], [2400, 6000]);
        assert_eq!(count(&|seat| rush.filers_draft(seat).is_some()), 240);
        let sizes = Vec::from_iter((0..200).map(|seat| rows(&rush.filers_book(seat))));
        assert!(sizes.contains(&1) && (200..=500).contains(sizes.iter().max().unwrap()));
    }

    #[test]
    fn there_is_one_uneven_group_per_hundred_cells() {
        let mut sizes = BTreeMap::new();
        for cell in Generator::new(4, 5000, 1, false).cells {
            *sizes.entry(cell.group).or_insert(0) += 1;
        }
        assert_eq!(sizes.len(), 50);
        assert!(sizes.values().max().unwrap() > &(5 * sizes.values().min().unwrap()));
    }
}

//! The clearing job in plain integer arithmetic.
//!
//! The lab, the history checker and the compiler's tests all hold results against this. So it
//! depends on nothing, and no node depends on it.

use std::fmt;

/// What a result discloses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Level {
    /// Alerts alone.
    Alerts,
    /// Also the totals of groups that t+3 banks hold and none dominates, with the sum of squares rounded.
    Groups,
    /// Every total.
    Cells,
}

impl Level {
    /// The level of this name.
    ///
    /// # Panics
    /// If there is none.
    pub fn named(name: &str) -> Self {
        match name {
            "alerts" => Self::Alerts,
            "groups" => Self::Groups,
            "cells" => Self::Cells,
            _ => panic!("no disclosure level is called {name}"),
        }
    }
}

/// One column of a result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Column {
    /// The table that holds it.
    pub table: &'static str,
    /// Its heading.
    pub name: &'static str,
    /// The number of decimal places: the values count units of 10^-places.
    pub places: u32,
    /// One for each row. `None` is suppressed.
    pub values: Vec<Option<i128>>,
}

/// What the counted figures in one cell or group add up to, in cents.
#[derive(Clone, Default)]
struct Totals {
    limit: i128,
    net: i128,
    squares: i128,
    gross: i128,
    /// The size of the largest figure.
    largest: i128,
    /// What the banks alone come to, without the filers.
    holders: usize,
    banks_squares: i128,
    banks_gross: i128,
}

impl Totals {
    fn add(&mut self, figure: i128, is_bank: bool) {
        self.net += figure;
        self.squares += figure * figure;
        self.gross += figure.abs();
        self.largest = self.largest.max(figure.abs());
        if is_bank {
            self.holders += usize::from(figure != 0);
            self.banks_squares += figure * figure;
            self.banks_gross += figure.abs();
        }
    }

    /// Whether the Herfindahl index is above one in `parts`.
    fn index_exceeds_one_in(&self, parts: i128) -> bool {
        // The index is squares / gross², and multiplying out keeps it exact.
        parts * self.squares > self.gross * self.gross
    }

    /// The same among everyone, or among the banks alone.
    fn either_index_exceeds_one_in(&self, parts: i128) -> bool {
        self.index_exceeds_one_in(parts)
            || parts * self.banks_squares > self.banks_gross * self.banks_gross
    }
}

/// One night's catalogue, and the books counted so far.
pub struct Clearing {
    group_of: Vec<usize>,
    cells: Vec<Totals>,
    groups: Vec<Totals>,
    floor: Option<i128>,
}

impl Clearing {
    /// Takes each cell's group and limit. A group's limit is the sum of its cells' limits.
    pub fn new(cells: impl IntoIterator<Item = (usize, i128)>) -> Self {
        let mut night =
            Self { group_of: Vec::new(), cells: Vec::new(), groups: Vec::new(), floor: None };
        for (group, limit) in cells {
            night.groups.resize(night.groups.len().max(group + 1), Totals::default());
            night.groups[group].limit += limit;
            night.group_of.push(group);
            night.cells.push(Totals { limit, ..Totals::default() });
        }
        night
    }

    /// Gives a group a limit of its own.
    pub fn limit_group(&mut self, group: usize, limit: i128) {
        self.groups[group].limit = limit;
    }

    /// Gives `concentrated` only for a group with a position above this, or at the level `groups` with t+3
    /// banks that hold one.
    pub fn set_floor(&mut self, cents: i128) {
        self.floor = Some(cents);
    }

    /// Counts a bank's figure for each cell.
    pub fn count(&mut self, book: &[i128]) {
        self.add(book, true);
    }

    /// Counts a filer's.
    pub fn count_filer(&mut self, book: &[i128]) {
        self.add(book, false);
    }

    fn add(&mut self, book: &[i128], is_bank: bool) {
        assert_eq!(book.len(), self.cells.len(), "a book has a figure for each cell");
        let mut positions = vec![0; self.groups.len()];
        for ((totals, group), figure) in self.cells.iter_mut().zip(&self.group_of).zip(book) {
            totals.add(*figure, is_bank);
            positions[*group] += figure;
        }
        self.groups
            .iter_mut()
            .zip(positions)
            .for_each(|(totals, position)| totals.add(position, is_bank));
    }

    /// The columns of `cells` and then of `groups`, where `t` banks may collude.
    pub fn columns(&self, level: Level, t: usize) -> Vec<Column> {
        let alert = |row: &Totals| Some((row.net.abs() > row.limit).into());
        let is_notable = |row: &Totals| {
            self.floor.is_none_or(|floor| row.largest > floor)
                || level == Level::Groups && row.holders >= t + 3
        };
        let concentrated =
            |row: &Totals| is_notable(row).then(|| row.index_exceeds_one_in(4).into());
        let column = |table, name, places, value: &dyn Fn(&Totals) -> Option<i128>| {
            let rows = if table == "cells" { &self.cells } else { &self.groups };
            Column { table, name, places, values: rows.iter().map(value).collect() }
        };
        let mut columns = vec![column("cells", "alert", 0, &alert)];
        if level == Level::Cells {
            columns.push(column("cells", "net", 2, &|row| Some(row.net)));
            columns.push(column("cells", "sum_squares", 4, &|row| Some(row.squares)));
        }
        columns.push(column("groups", "alert", 0, &alert));
        columns.push(column("groups", "concentrated", 0, &concentrated));
        let shows_net = |row: &Totals| row.holders >= t + 3 && !row.either_index_exceeds_one_in(2);
        let shows_squares = |row: &Totals| shows_net(row) && !row.either_index_exceeds_one_in(4);
        match level {
            Level::Alerts => {}
            Level::Groups => columns.extend([
                column("groups", "net", 2, &|row| shows_net(row).then_some(row.net)),
                column("groups", "sum_squares", 4, &|row| {
                    shows_squares(row).then(|| two_digits(row.squares))
                }),
            ]),
            Level::Cells => columns.extend([
                column("groups", "net", 2, &|row| Some(row.net)),
                column("groups", "sum_squares", 4, &|row| Some(row.squares)),
                column("groups", "gross", 2, &|row| Some(row.gross)),
            ]),
        }
        columns
    }
}

/// Rounds down to two significant digits.
fn two_digits(value: i128) -> i128 {
    if value < 100 { value } else { 10 * two_digits(value / 10) }
}

/// A number of 10^-places units, written with exactly that many places.
pub fn decimal(value: i128, places: u32) -> impl fmt::Display {
    fmt::from_fn(move |f| {
        let size = value.unsigned_abs();
        let unit = 10u128.pow(places);
        write!(f, "{}{}", if value < 0 { "-" } else { "" }, size / unit)?;
        if places == 0 { Ok(()) } else { write!(f, ".{:01$}", size % unit, places as usize) }
    })
}

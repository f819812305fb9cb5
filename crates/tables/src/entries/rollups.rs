//! Refuses the sums that a database or a pivot table puts among the rows that they add up.
//!
//! Such a row has no id, or `Total` among other words. A trade may have that too, so most rows with
//! the mark must also be the sum of their neighbours.

use super::subtotals::{Sum, mark, refusal};
use crate::{
    Error,
    ids::{Id, Ids},
    rounding::Unrounded,
    rows::Rows,
    sheet::Sheet,
    words::{is_missing, words},
};
use std::collections::HashMap;

/// Columns of free text, by which nobody groups rows.
const REMARKS: [&str; 8] =
    ["comment", "comments", "note", "notes", "remark", "remarks", "memo", "description"];
/// How many marked rows of each kind are kept, in all columns together. A column is judged by those.
const MAX_MARKED: usize = 1 << 18;
/// How many columns are watched. Each costs time in every row, even in one that ends before it.
const MAX_COLUMNS: usize = 256;

#[derive(Clone, Copy)]
struct Row {
    offset: usize,
    position: usize,
    amount: i128,
    /// What its entry held before it.
    earlier: Sum,
}

/// A row that is marked as a sum would be.
struct Marked {
    row: Row,
    /// Whether the mark says enough where it sums one row. Two equal trades are common.
    is_telling: bool,
    /// Whether it must cover all of its entry. Round trades beside a blank often add up by chance.
    must_cover: bool,
    /// The entry's unmarked rows right above it, and right below it.
    above: Sum,
    below: Sum,
}

/// The rows that have one kind of mark in one column.
#[derive(Default)]
struct Marks {
    marked: Vec<Marked>,
    /// The latest entry, and its unmarked rows that came one after another.
    position: usize,
    run: Sum,
    /// Whether those are right below the last marked row.
    is_below: bool,
}

impl Marks {
    /// `mark` is whether the row's mark is telling, if it has one.
    fn note(&mut self, row: &Row, mark: Option<bool>, room: usize) {
        if row.position != self.position {
            (self.position, self.run, self.is_below) = (row.position, Sum::default(), false);
        }
        let Some(is_telling) = mark else {
            self.run.add(row.amount);
            if let Some(last) = self.marked.last_mut().filter(|_| self.is_below) {
                last.below = self.run;
            }
            return;
        };
        let above = std::mem::take(&mut self.run);
        self.is_below = row.amount != 0 && self.marked.len() < room;
        if self.is_below {
            self.marked.push(Marked {
                row: *row,
                is_telling,
                must_cover: false,
                above,
                below: Sum::default(),
            });
        }
    }

    /// Where the first sum is, unless the mark is that of positions, as a firm's name or a blank may be.
    fn first_sum(&self, whole: impl Fn(usize) -> Sum, is_remark: bool) -> Option<usize> {
        let mut marked = HashMap::<_, Sum>::new();
        for Marked { row, .. } in &self.marked {
            marked.entry(row.position).or_default().add(row.amount);
        }
        let (mut first, mut is_telling) = (None, false);
        let (mut of_several, mut of_one, mut misses) = (0, 0, 0);
        for own in &self.marked {
            // The earlier rows may be marked too, and a blank among blanks says nothing.
            let earlier = if own.is_telling { own.row.earlier } else { Sum::default() };
            let (all, marked) = (whole(own.row.position), marked[&own.row.position]);
            let amount = all.amount.wrapping_sub(marked.amount);
            let unmarked = Sum { rows: all.rows - marked.rows, amount };
            let sums = [own.above, own.below, earlier, unmarked];
            let sums = sums.into_iter().filter(|sum| !own.must_cover || sum.rows >= unmarked.rows);
            let equal = sums.filter(|sum| sum.is(own.row.amount));
            // Sums by desk may stand anywhere, but together they are the whole entry.
            let together = unmarked.rows > marked.rows && unmarked.is(marked.amount);
            match equal.chain(together.then_some(unmarked)).map(|sum| sum.rows).max() {
                None => {
                    misses += 1;
                    continue;
                }
                Some(0 | 1) => of_one += 1,
                Some(_) => of_several += 1,
            }
            first.get_or_insert(own.row.offset);
            is_telling |= own.is_telling;
        }
        let repeats = misses == 0 && (is_telling || (of_one > 1 && !is_remark));
        first.filter(|_| of_several >= misses.max(1) || repeats)
    }
}

/// A column that is not read.
#[derive(Default)]
struct Column {
    place: usize,
    is_remark: bool,
    /// The rows that say `All`, or `Total` among other words.
    named: Marks,
    /// Those that have no value.
    bare: Marks,
}

pub(super) struct Rollups<'a> {
    sheet: &'a Sheet<'a>,
    columns: Vec<Column>,
    /// The number and the sum of each entry's rows in this table.
    counts: Vec<u32>,
    amounts: Vec<i128>,
}

impl<'a> Rollups<'a> {
    pub fn new(sheet: &'a Sheet, entries: usize, is_watched: bool) -> Self {
        let column = |(place, name)| {
            let is_remark = words(name).iter().any(|word| REMARKS.contains(&&**word));
            Column { place, is_remark, ..Column::default() }
        };
        let columns = sheet.unread().filter(|_| is_watched).take(MAX_COLUMNS);
        let columns: Vec<_> = columns.map(column).collect();
        let entries = if columns.is_empty() { 0 } else { entries };
        Self { sheet, columns, counts: vec![0; entries], amounts: vec![0; entries] }
    }

    /// `entry` is what the row's entry holds so far, with the rows of earlier files.
    pub fn note(&mut self, rows: &Rows, position: usize, amount: Unrounded, entry: Unrounded) {
        let Some(room) = MAX_MARKED.checked_div(self.columns.len()) else { return };
        let amount = amount.fine();
        let earlier = Sum { rows: self.counts[position], amount: entry.fine() };
        let row = Row { offset: rows.offset, position, amount, earlier };
        self.counts[position] += 1;
        self.amounts[position] = self.amounts[position].wrapping_add(amount);
        for column in &mut self.columns {
            let field = rows.at(column.place);
            column.named.note(&row, mark(field).map(|_| !starts_with_all(field)), room);
            // A database marks its sums with NULL.
            let is_null = !column.is_remark && field.eq_ignore_ascii_case("null");
            column.bare.note(&row, is_missing(field).then_some(is_null), room);
        }
    }

    pub fn check(mut self, ids: &mut Ids) -> Result<(), Error> {
        let whole = |at: usize| Sum { rows: self.counts[at], amount: self.amounts[at] };
        let found = self.columns.iter_mut().find_map(|column| {
            let mut sum = |marks: &mut Marks, is_bare: bool| {
                // Ids take another pass, which most tables are spared.
                marks.first_sum(whole, column.is_remark)?;
                marks.marked.retain_mut(|own| {
                    let id = ids.of(own.row.offset);
                    own.must_cover = is_bare && id == Id::Unknown;
                    match id {
                        Id::Own => false,
                        Id::Rising => !is_bare && own.is_telling,
                        Id::Numbered => !is_bare,
                        _ => true,
                    }
                });
                marks.first_sum(whole, column.is_remark)
            };
            let named = sum(&mut column.named, false);
            Some((column.place, named.or_else(|| sum(&mut column.bare, true))?))
        });
        found.map_or(Ok(()), |(place, offset)| Err(refusal(self.sheet, place, offset)))
    }
}

/// `All desks` may as well be where a position is booked.
fn starts_with_all(field: &str) -> bool {
    words(field).first().is_some_and(|word| word == "all")
}

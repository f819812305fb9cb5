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
    sides::Signed,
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

/// One row or several, of one entry.
#[derive(Clone, Copy, Default)]
struct EntryPart {
    rows: u32,
    amount: i128,
    /// How much of that amount is from rows whose sign their side has reversed.
    negated: i128,
}

impl EntryPart {
    fn add(&mut self, other: Self) {
        self.rows += other.rows;
        self.amount = self.amount.wrapping_add(other.amount);
        self.negated = self.negated.wrapping_add(other.negated);
    }

    fn without(self, other: Self) -> Self {
        Self {
            rows: self.rows - other.rows,
            amount: self.amount.wrapping_sub(other.amount),
            negated: self.negated.wrapping_sub(other.negated),
        }
    }

    /// Whether another part is its sum. A report may add up rows of both sides as they are written.
    fn is(self, other: Self) -> bool {
        let written = |part: Self| part.amount.wrapping_sub(part.negated.wrapping_mul(2));
        let has_both_sides = ![0, self.amount].contains(&self.negated);
        Sum { rows: self.rows, amount: self.amount }.is(other.amount)
            || has_both_sides && Sum { rows: self.rows, amount: written(self) }.is(written(other))
    }
}

#[derive(Clone, Copy)]
struct Row {
    offset: usize,
    position: usize,
    part: EntryPart,
    /// What its entry held before it.
    earlier: EntryPart,
}

/// A row that is marked as a sum would be.
struct MarkedRow {
    row: Row,
    /// Whether the mark says enough where it sums one row. Two equal trades are common.
    is_telling: bool,
    /// Whether it must cover all of its entry. Round trades beside a blank often add up by chance.
    must_cover: bool,
    /// The entry's unmarked rows right above it, and right below it.
    above: EntryPart,
    below: EntryPart,
}

/// The rows that have one kind of mark in one column.
#[derive(Default)]
struct MarkedRows {
    marked: Vec<MarkedRow>,
    /// The latest entry, and its unmarked rows that came one after another.
    position: usize,
    run: EntryPart,
    /// Whether those are right below the last marked row.
    is_below: bool,
}

impl MarkedRows {
    /// `mark` is whether the row's mark is telling, if it has one.
    fn note(&mut self, row: &Row, mark: Option<bool>, room: usize) {
        if row.position != self.position {
            (self.position, self.run, self.is_below) = (row.position, EntryPart::default(), false);
        }
        let Some(is_telling) = mark else {
            self.run.add(row.part);
            if let Some(last) = self.marked.last_mut().filter(|_| self.is_below) {
                last.below = self.run;
            }
            return;
        };
        let above = std::mem::take(&mut self.run);
        self.is_below = row.part.amount != 0 && self.marked.len() < room;
        if self.is_below {
            self.marked.push(MarkedRow {
                row: *row,
                is_telling,
                must_cover: false,
                above,
                below: EntryPart::default(),
            });
        }
    }

    /// Where the first sum is, unless the mark is that of positions, as a firm's name or a blank may be.
    fn first_sum(&self, whole: impl Fn(usize) -> EntryPart, is_remark: bool) -> Option<usize> {
        let mut marked = HashMap::<_, EntryPart>::new();
        for MarkedRow { row, .. } in &self.marked {
            marked.entry(row.position).or_default().add(row.part);
        }
        let (mut first, mut is_telling) = (None, false);
        let (mut of_several, mut of_one, mut misses) = (0, 0, 0);
        for own in &self.marked {
            // The earlier rows may be marked too, and a blank among blanks says nothing.
            let earlier = if own.is_telling { own.row.earlier } else { EntryPart::default() };
            let marked = marked[&own.row.position];
            let unmarked = whole(own.row.position).without(marked);
            let sums = [own.above, own.below, earlier, unmarked];
            let sums = sums.into_iter().filter(|sum| !own.must_cover || sum.rows >= unmarked.rows);
            let equal = sums.filter(|sum| sum.is(own.row.part));
            // Sums by desk may stand anywhere, but together they are the whole entry.
            let together = unmarked.rows > marked.rows && unmarked.is(marked);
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
struct UnreadColumn {
    place: usize,
    is_remark: bool,
    /// The rows that say `All`, or `Total` among other words.
    named: MarkedRows,
    /// The rows that have no value.
    bare: MarkedRows,
}

pub(super) struct Rollups<'a> {
    sheet: &'a Sheet<'a>,
    columns: Vec<UnreadColumn>,
    /// The number and the sum of each entry's rows in this table.
    counts: Vec<u32>,
    amounts: Vec<i128>,
    negated: Vec<i128>,
}

impl<'a> Rollups<'a> {
    pub fn new(sheet: &'a Sheet, entries: usize, is_watched: bool) -> Self {
        let column = |(place, name)| {
            let is_remark = words(name).iter().any(|word| REMARKS.contains(&&**word));
            UnreadColumn { place, is_remark, ..UnreadColumn::default() }
        };
        let columns = sheet.unread().filter(|_| is_watched).take(MAX_COLUMNS);
        let columns: Vec<_> = columns.map(column).collect();
        let entries = if columns.is_empty() { 0 } else { entries };
        let (counts, amounts, negated) = (vec![0; entries], vec![0; entries], vec![0; entries]);
        Self { sheet, columns, counts, amounts, negated }
    }

    /// `entry` is what the row's entry holds so far, with the rows of earlier files.
    pub fn note(&mut self, rows: &Rows, position: usize, amount: Signed, entry: Unrounded) {
        let Some(room) = MAX_MARKED.checked_div(self.columns.len()) else { return };
        let (is_negated, amount) = (amount.is_negated, amount.value.fine());
        let part = EntryPart { rows: 1, amount, negated: if is_negated { amount } else { 0 } };
        let earlier = EntryPart {
            rows: self.counts[position],
            amount: entry.fine(),
            negated: self.negated[position],
        };
        let row = Row { offset: rows.offset, position, part, earlier };
        if is_negated {
            self.negated[position] = earlier.negated.wrapping_add(amount);
        }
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
        let whole = |at: usize| EntryPart {
            rows: self.counts[at],
            amount: self.amounts[at],
            negated: self.negated[at],
        };
        let found = self.columns.iter_mut().find_map(|column| {
            let mut sum = |marks: &mut MarkedRows, is_bare: bool| {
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
            let first = sum(&mut column.named, false).or_else(|| sum(&mut column.bare, true));
            Some((column.place, first?))
        });
        found.map_or(Ok(()), |(place, offset)| Err(refusal(self.sheet, place, offset)))
    }
}

/// `All desks` may as well be where a position is booked.
fn starts_with_all(field: &str) -> bool {
    words(field).first().is_some_and(|word| word == "all")
}

//! Refuses a row that says it is a total, beside the rows of its entry that it would be added to.

use crate::{
    Error, Subtotals,
    ids::{Id, Ids, tally},
    rounding::{FINE, Unrounded},
    rows::Rows,
    sheet::Sheet,
    words::is_total,
};
use foldhash::HashMap;

/// How many pairs of an entry and a column are watched. A file is judged by those.
const MAX_MARKED: usize = 1 << 20;
/// A sum that was rounded by itself is known as one if it is off by less than one part in so many.
const NEARLY: u128 = 10_000;

/// Some rows of one entry.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sum {
    pub rows: u32,
    /// In [fine](Unrounded::fine) parts.
    pub amount: i128,
}

impl Sum {
    pub fn add(&mut self, amount: i128) {
        *self = Self { rows: self.rows + 1, amount: self.amount.wrapping_add(amount) };
    }

    /// Whether a row's amount is this sum, but for a float's dust or the rounding of its rows.
    pub fn is(self, amount: i128) -> bool {
        let (off, rows) = (self.amount.abs_diff(amount), u128::from(self.rows));
        let rounding = (rows * FINE.unsigned_abs() / 2).min(amount.unsigned_abs() / NEARLY);
        off <= rows.max(rounding)
    }
}

/// The rows of one entry that are marked in one column.
struct Marked {
    /// Where the first is.
    offset: usize,
    /// Whether any says nothing but `Total` or `All`. Risk does not add up, so its amount may be any.
    is_bare: bool,
    sum: Sum,
}

pub(super) struct Marks<'a> {
    sheet: &'a Sheet<'a>,
    places: Vec<usize>,
    entries: Vec<Sum>,
    marked: HashMap<(usize, usize), Marked>,
    /// For each of those places, whether all its fields could be tickers, as `ALL` and `SUM` are.
    has_tickers: Vec<bool>,
}

/// Whether a field says `Total` or `All`, and if so, whether it says no more. `Total SA` is a firm.
pub(crate) fn mark(field: &str) -> Option<bool> {
    let is_mark =
        |text: &str| is_total(text) || text.trim_matches(['(', ')']).eq_ignore_ascii_case("all");
    if is_mark(field) {
        return Some(true);
    }
    let is_swap = || field.to_ascii_lowercase().replace('_', " ").contains("total return");
    (field.contains([' ', '_']) && field.split([' ', '_']).any(is_mark) && !is_swap())
        .then_some(false)
}

impl<'a> Marks<'a> {
    pub fn new(sheet: &'a Sheet, entries: usize) -> Self {
        let is_watched = sheet.reading().subtotals != Some(Subtotals::None);
        let places: Vec<_> =
            sheet.unread().map(|(place, _)| place).filter(|_| is_watched).collect();
        let entries = vec![Sum::default(); if places.is_empty() { 0 } else { entries }];
        let has_tickers = vec![true; places.len()];
        Self { sheet, places, entries, marked: HashMap::default(), has_tickers }
    }

    pub fn note(&mut self, rows: &Rows, position: usize, amount: Unrounded) {
        let Some(entry) = self.entries.get_mut(position).filter(|_| amount != 0.into()) else {
            return;
        };
        entry.add(amount.fine());
        let columns = self.places.iter().zip(&mut self.has_tickers);
        for (place, has_tickers) in columns.take_while(|(place, _)| **place < rows.width()) {
            let field = rows.at(*place);
            *has_tickers = *has_tickers && is_ticker(field);
            let Some(is_bare) = mark(field) else { continue };
            *has_tickers &= field.len() == 3;
            if self.marked.len() < MAX_MARKED || self.marked.contains_key(&(position, *place)) {
                let new = Marked { offset: rows.offset, is_bare, sum: Sum::default() };
                let marked = self.marked.entry((position, *place)).or_insert(new);
                marked.is_bare |= is_bare;
                marked.sum.add(amount.fine());
            }
        }
    }

    pub fn check(self, ids: &mut Ids) -> Result<(), Error> {
        // A total that is no sum, as one of risk is, stands in most cells. A ticker does not.
        let marks = tally(self.marked.keys().map(|(_, place)| *place));
        let cells = self.entries.iter().filter(|entry| entry.rows > 0).count();
        let is_ticker = |place: &usize| {
            marks[place] * 2 <= cells
                && self.places.binary_search(place).is_ok_and(|at| self.has_tickers[at])
        };
        let totals = self.marked.iter().filter_map(|((position, place), marked)| {
            let (all, sum) = (self.entries[*position], marked.sum);
            let is_sum = all.amount.abs_diff(sum.amount.wrapping_mul(2)) <= u128::from(all.rows);
            let is_total = is_sum || (marked.is_bare && !is_ticker(place));
            // Among rising numbers, which may be ids, the word alone may be a firm's name.
            let is_sure = (is_sum && !is_ticker(place)) || marks[place] * 2 > cells.max(2);
            (all.rows > sum.rows && is_total).then_some((marked.offset, *place, is_sure))
        });
        let mut totals: Vec<_> = totals.collect();
        totals.sort_unstable();
        let first = totals.into_iter().find(|(offset, _, is_sure)| match ids.of(*offset) {
            Id::Own => false,
            Id::Rising => *is_sure,
            _ => true,
        });
        first.map_or(Ok(()), |(offset, place, _)| Err(refusal(self.sheet, place, offset)))
    }
}

/// Whether a field is like `TRV`, `BRK.B` or `7203`.
fn is_ticker(field: &str) -> bool {
    field.len() <= 6
        && field.bytes().all(|byte| matches!(byte, b'A'..=b'Z' | b'0'..=b'9' | b'-'..=b'/'))
}

/// The refusal of a row that the column in this place shows to be a total.
pub(super) fn refusal(sheet: &Sheet, place: usize, offset: usize) -> Error {
    let cause = format!(
        "by the column {:?} this is a row of totals, which would count twice; remove it, keep one \
         kind of row with --where, or give --subtotals none if it is a position",
        sheet.name_at(place)
    );
    sheet.text.error(offset, cause)
}

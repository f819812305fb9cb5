//! Tells a footer's total from a last row whose label is blank.

use super::Rows;
use crate::{
    Error, Rounding,
    filter::{Filter, Match},
    numbers::Numbers,
    rounding::Unrounded,
};
use std::cell::LazyCell;

impl Rows<'_> {
    /// Refuses a line of the footer that a walk has ended at, if it has more than an amount and is no
    /// sum of the rows above. `net` is that of the rows that were read, with their sides.
    pub fn check_footer(&self, numbers: &Numbers, net: Option<Unrounded>) -> Result<(), Error> {
        if self.notices == 0 {
            return Ok(());
        }
        let units = |it: Option<Unrounded>| it?.round(Rounding::HalfEven);
        let sums = LazyCell::new(|| self.sums_above(numbers));
        let check = |line: &Rows| {
            let is_sum = |own| sums.iter().chain([&net]).any(|sum| units(*sum) == Some(own));
            let is_total = || {
                !line.details().any(is_id)
                    && units(numbers.read_unrounded(line).ok()).is_some_and(is_sum)
            };
            if !line.may_be_unlabelled_row() || is_total() {
                return Ok(());
            }
            Err(line.error(
                "this line has an amount and more, as a row has, but its label is blank; fill that \
                 in, or for a total write Total there or give --expect-net",
            ))
        };
        check(self)?;
        self.lines_left().try_for_each(|(_, mut line)| match line.next_record()? {
            true => check(&line),
            false => Ok(()),
        })
    }

    fn may_be_unlabelled_row(&self) -> bool {
        let is_out = |filter: &Filter| match filter.judge(self.at(filter.place)) {
            Match::Keeps => false,
            Match::Drops => true,
            Match::Doubts(..) => filter.drops_doubts,
        };
        self.has_amount_and_no_total()
            && self.details().next().is_some()
            && !self.sheet.filters.iter().any(is_out)
    }

    /// What the row has outside the wanted columns.
    fn details(&self) -> impl Iterator<Item = &str> {
        let is_other = |at: &usize| !self.sheet.places.iter().flatten().any(|place| place == at);
        (0..self.width()).filter(is_other).map(|at| self.at(at)).filter(|it| !it.is_empty())
    }

    /// What the amounts above this row add up to: all, and those that the filters keep.
    fn sums_above(&self, numbers: &Numbers) -> [Option<Unrounded>; 2] {
        let (mut rows, mut sums) = (self.sheet.rows(), [Some(Unrounded::from(0)); 2]);
        while rows.next_record() == Ok(true) && rows.offset < self.offset {
            let Ok(amount) = numbers.read_unrounded(&rows) else { continue };
            for sum in &mut sums[..1 + usize::from(rows.is_kept())] {
                *sum = sum.and_then(|it| it.checked_add(amount));
            }
        }
        sums
    }
}

/// Whether a field is like `T2`, which no line of totals has.
fn is_id(field: &str) -> bool {
    field.starts_with(char::is_alphabetic)
        && field.contains(char::is_numeric)
        && !field.contains(char::is_whitespace)
}

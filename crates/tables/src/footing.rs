//! Refuses a row of totals in a public table, which would become one more label of its axis.
//!
//! `Total` is also a firm's name, so its value must be the sum of the other rows too.

use crate::{Error, Subtotals, rows::Rows, sheet::Sheet, words::is_total};

#[derive(Default)]
pub(crate) struct Footing {
    /// Where the first row is that has a label such as `Total`.
    first: Option<usize>,
    /// The sum of such rows, less that of the others.
    excess: i128,
    /// How many of the others are not zero.
    others: usize,
}

impl Footing {
    /// `column` is that of the value, after those of the labels.
    pub fn note(&mut self, rows: &Rows, column: usize, value: i128) {
        if value == 0 {
            return;
        }
        if (0..column).any(|at| is_total(rows.field(at))) {
            self.first.get_or_insert(rows.offset);
            self.excess = self.excess.wrapping_add(value);
        } else {
            self.others += 1;
            self.excess = self.excess.wrapping_sub(value);
        }
    }

    pub fn check(&self, sheet: &Sheet, column: usize) -> Result<(), Error> {
        let name = &sheet.fields[sheet.places[column][0]];
        let is_sum = self.excess == 0
            && self.others > 1
            && sheet.reading().subtotals != Some(Subtotals::None);
        let Some(offset) = self.first.filter(|_| is_sum) else { return Ok(()) };
        let cause = format!(
            "by its label and its {name:?} this looks like a row of totals; remove it, or give \
             --subtotals none if it is an entry"
        );
        Err(sheet.text.error(offset, cause))
    }
}

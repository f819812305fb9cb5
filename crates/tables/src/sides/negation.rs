//! The option `negate`.

use super::{are_opposite, is_spelled_as, side};
use crate::{
    Error, filter::is_same_word, mixture::names::is_missing, rounding::Unrounded, rows::Rows,
    sheet::Sheet,
};
use std::cmp::Ordering;

/// Opposites that are too common to make a column one of sides by themselves.
const FLAGS: [[&str; 2]; 6] =
    [["true", "false"], ["yes", "no"], ["y", "n"], ["1", "0"], ["1", "2"], ["k", "v"]];

#[derive(Default)]
pub(super) struct Negation<'a> {
    place: usize,
    value: &'a str,
    /// Where the first row is that has the value.
    matched: Option<usize>,
    /// How many more of those rows are positive than negative, and their sum.
    surplus: i64,
    sum: i128,
    /// How many of the other rows are positive, and how many negative.
    others: [u64; 2],
    /// Where the first of those is.
    other: Option<usize>,
    /// Where the first row is that has nothing in the column.
    blank: Option<usize>,
    /// Whether any row has a side that is known to be the opposite one.
    has_opposite: bool,
    /// The first value that is neither, and where its row is.
    unknown: Option<(String, usize)>,
    /// Where the first row is that has yet another value.
    further: Option<usize>,
    /// Where the first row is whose value may be another spelling, as `Short sale` and `SHRT` are.
    akin: Option<usize>,
}

/// Whether two words name one side, as `short` and `s` do, or `short` and `sell`.
fn are_alike(a: &str, b: &str) -> bool {
    let is_initial = |letter: &str, word: &str| letter.len() == 1 && word.starts_with(letter);
    let are_both = |which| is_spelled_as(a, which) && is_spelled_as(b, which);
    is_initial(a, b) || is_initial(b, a) || are_both(0) || are_both(1)
}

impl<'a> Negation<'a> {
    pub fn new(place: usize, value: &'a str) -> Self {
        Self { place, value, ..Self::default() }
    }

    pub fn apply(&mut self, rows: &Rows, amount: Unrounded) -> Result<Unrounded, Error> {
        let field = rows.at(self.place);
        let sides = side(field).zip(side(self.value));
        if is_same_word(field, self.value) || sides.is_some_and(|(own, named)| own == named) {
            self.matched.get_or_insert(rows.offset);
            self.surplus += if amount.sign() == Ordering::Less { -1 } else { 1 };
            self.sum = self.sum.saturating_add(amount.units);
            return Ok(amount.negated());
        }
        self.other.get_or_insert(rows.offset);
        self.others[usize::from(amount.sign() == Ordering::Less)] += 1;
        let differ = |a, b| is_spelled_as(a, 0) && is_spelled_as(b, 1);
        let is_flag = |[a, b]: &[&str; 2]| {
            [(a, b), (b, a)]
                .iter()
                .any(|(a, b)| is_same_word(field, a) && is_same_word(self.value, b))
        };
        match sides {
            _ if FLAGS.iter().any(is_flag) => self.has_opposite = true,
            Some((own, named))
                if are_opposite(own, named) || differ(own, named) || differ(named, own) =>
            {
                self.has_opposite = true;
            }
            Some((own, named)) if are_alike(own, named) => {
                return Err(rows.error(format!(
                    "this row's side is {field:?}, and --negate names only {:?}; spell them alike",
                    self.value
                )));
            }
            _ if is_missing(field) && !field.is_empty() => self.note_unknown("", rows.offset),
            _ if field.is_empty() => drop(self.blank.get_or_insert(rows.offset)),
            _ => self.note_unknown(field, rows.offset),
        }
        Ok(amount)
    }

    /// `field` is empty if it says that the side is missing.
    fn note_unknown(&mut self, field: &str, offset: usize) {
        let (first, _) = self.unknown.get_or_insert_with(|| (field.to_owned(), offset));
        if field.is_empty() || !is_same_word(first, field) {
            self.further.get_or_insert(offset);
        }
        let initial = |word: &str| word.chars().next().filter(|c| c.is_alphabetic());
        let initials = initial(field).zip(initial(self.value));
        let mut words = field.split(|c: char| !c.is_alphanumeric());
        let is_known = side(self.value).is_some();
        if (is_known && initials.is_some_and(|(a, b)| a.eq_ignore_ascii_case(&b)))
            || words.any(|word| word.eq_ignore_ascii_case(self.value))
        {
            self.akin.get_or_insert(offset);
        }
    }

    pub fn check(&self, sheet: &Sheet) -> Result<(), Error> {
        let name = &sheet.fields[self.place];
        match self.fault(name) {
            Some((offset, cause)) if !sheet.ignores(name) => {
                let cause = format!("{cause}, or give --ignore '{name}' if this is meant");
                Err(sheet.text.error(offset, cause))
            }
            _ => Ok(()),
        }
    }

    fn fault(&self, name: &str) -> Option<(usize, String)> {
        let value = self.value;
        let unknown = self.unknown.as_ref().map(|(_, offset)| *offset);
        if let Some(offset) = self.matched.filter(|_| self.surplus < 0 || self.sum < 0) {
            let cause = format!("the {value:?} rows are negative already; leave out --negate");
            return Some((offset, cause));
        }
        if let Some(offset) = self.other.filter(|_| self.others[1] > 2 * self.others[0]) {
            let cause = "the other side's rows are negative, so both would be; leave out --negate";
            return Some((offset, cause.into()));
        }
        if let Some(offset) = self.akin {
            let cause = format!("this row's side is not quite {value:?}; spell them alike");
            return Some((offset, cause));
        }
        // Some ledgers mark only one side. Otherwise a blank is a side that is missing.
        let marks_one_side = self.matched.is_some() && !self.has_opposite && unknown.is_none();
        if let Some(offset) = self.blank.filter(|_| !marks_one_side) {
            let cause = format!("the column {name:?} is blank, so the sign is unknown; fill it in");
            return Some((offset, cause));
        }
        let third = unknown.filter(|_| self.has_opposite).or(self.further);
        if self.matched.is_some() {
            let cause = format!(
                "the column {name:?} has a third value, so this row's sign is unknown; give it one \
                 of the two sides"
            );
            return third.map(|offset| (offset, cause));
        }
        // A book may have one side only, but then that is known to be the opposite of the one named.
        let cause = format!(
            "--negate matches no row of the column {name:?}; spell its value as the file does"
        );
        unknown.map(|offset| (offset, cause))
    }
}

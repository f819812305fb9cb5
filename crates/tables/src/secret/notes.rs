//! Tells a note outside a table of secret keys from a row that would be left out.
//!
//! `Entity,4711` could be a client's row, and nothing in the file can say that it is none. Only the sender can, by the
//! book's control totals, or once for all nights by its layout. See `journal/guards-for-secret-keys.md`.

use crate::{
    Error,
    entries::Read,
    keys::Keys,
    rows::{Fit, Rows},
    sheet::{
        Sheet, Text,
        outside::{amount_above, check_above, check_unread, is_set_apart},
    },
};
use std::{cell::RefCell, collections::BTreeSet};

const CURE: &str = ". If it is a note, give --expect-rows, or give its words in the layout, as in `note-line = Entity`";

/// The lines outside one table that have a number beside what could be a key.
pub(crate) struct Notes<'a, 'k> {
    sheet: &'a Sheet<'a>,
    keys: &'a Keys<'k>,
    read: &'a Read,
    /// The words of the notes that the layout knows.
    pinned: &'a BTreeSet<String>,
    /// Whether the sender has stated the whole book's count or net, which a missing row would upset.
    is_stated: bool,
    found: RefCell<BTreeSet<String>>,
}

impl<'a, 'k> Notes<'a, 'k> {
    pub fn new(
        (sheet, keys, read): (&'a Sheet<'a>, &'a Keys<'k>, &'a Read),
        pinned: &'a BTreeSet<String>,
        is_stated: bool,
    ) -> Self {
        Self { sheet, keys, read, pinned, is_stated, found: RefCell::default() }
    }

    /// The words of those that look like rows.
    pub fn into_found(self) -> BTreeSet<String> {
        self.found.into_inner()
    }

    /// Refuses such a line above the header that may be a row. The file's own net may vouch that it is none.
    pub fn check_titles(&self, is_vouched: bool) -> Result<(), Error> {
        let checked = check_above(self.sheet, |line| {
            let fit = match self.keys.fit_of_row(line) {
                Fit::Word if !is_set_apart(line) => Fit::Maybe,
                fit => fit,
            };
            amount_above(line).is_some() && self.is_row(line, fit) && !is_vouched
        });
        checked.map(drop).map_err(with_cure)
    }

    /// The same for the lines with an amount in a sheet that is not read.
    pub fn check_sheet(
        &self,
        other: &Text,
        has_amount: impl Fn(&Rows) -> bool,
    ) -> Result<(), Error> {
        let is_row =
            |line: &Rows| has_amount(line) && self.is_row(line, fit_of_line(line, self.keys));
        check_unread(self.sheet, other, is_row).map(drop).map_err(with_cure)
    }

    /// Whether a line whose key fits so well may be a row.
    fn is_row(&self, line: &Rows, fit: Fit) -> bool {
        if fit == Fit::No
            || self.read.is_counted_by(line)
            || (fit <= Fit::Word && !self.read.could_have(line))
        {
            return false;
        }
        let texts = (0..line.width()).filter(|at| !line.is_amount(*at));
        let words = Vec::from_iter(texts.flat_map(|at| line.at(at).split_whitespace())).join(" ");
        let is_known = !words.is_empty() && self.pinned.contains(&words);
        self.found.borrow_mut().extend(Some(words).filter(|it| !it.is_empty()));
        !self.is_stated && !is_known
    }
}

fn with_cure(error: Error) -> Error {
    Error { cause: error.cause + CURE, ..error }
}

/// How well the key of a line in another sheet fits, if that has a number too. They stand either in their places, or
/// among as many fields as the table has.
fn fit_of_line(rows: &Rows, keys: &Keys) -> Fit {
    let Some(column) = rows.sheet.secret else { return Fit::No };
    let filled = || (0..rows.width()).filter(|at| rows.has_value(*at));
    let is_in_place = rows.is_amount(rows.sheet.places[rows.sheet.places.len() - 1][0]);
    let in_place = if is_in_place { keys.fit_of_row(rows) } else { Fit::No };
    if filled().count() != rows.sheet.fields.iter().filter(|name| !name.is_empty()).count() {
        return in_place;
    }
    let is_joined = rows.sheet.places[column].len() > 1;
    let joined = (is_joined && filled().count() > rows.amounts().count()).then_some(Fit::Maybe);
    let beside = filled().filter(|at| rows.amounts().any(|other| other != *at));
    let fits = beside.map(|at| keys.fit(rows.at(at))).filter(|fit| !fit.is_label());
    fits.chain(joined).fold(in_place, Fit::max)
}

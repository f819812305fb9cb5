//! Reads a sheet's fields as numbers and as labels.

use crate::{
    DecimalMark, Error, Labels, MAX_ENTRIES,
    decimal::{self, Flaw},
    sheet::{Rows, Sheet},
};
use foldhash::HashMap;
use std::cell::{Cell, OnceCell};

/// The longest identifier, in bytes.
pub const MAX_LABEL_BYTES: usize = 256;

/// A column of numbers, all with one decimal mark.
pub(crate) struct Numbers<'a> {
    sheet: &'a Sheet<'a>,
    column: usize,
    name: &'a str,
    scale: u32,
    /// `None` if nothing shows the mark: a number must then read the same under both.
    mark: Option<DecimalMark>,
    /// The offset of the row that showed the mark.
    witness: Option<usize>,
}

impl<'a> Numbers<'a> {
    pub fn new(sheet: &'a Sheet, column: usize, name: &'a str, scale: u32) -> Self {
        let (mut mark, mut witness) = (sheet.text.source.decimal, None);
        let mut rows = sheet.rows();
        // A malformed row ends the search; the caller's own pass reports it.
        while mark.is_none() && rows.advance().unwrap_or(false) {
            mark = DecimalMark::shown_by(rows.field(column));
            witness = mark.map(|_| rows.offset);
        }
        // Where decimals take a comma, spreadsheets separate fields with something else.
        let mark = mark.or((sheet.separator == b',').then_some(DecimalMark::Point));
        Self { sheet, column, name, scale, mark, witness }
    }

    pub fn read(&self, rows: &Rows) -> Result<i128, Error> {
        let text = rows.field(self.column);
        if self.mark.is_none() && text.contains(['.', ',']) && self.is_number(text) {
            return Err(rows.error(format!(
                "the {} is ambiguous: its point or comma may mark decimals or thousands, and no \
                 other row shows which; give the decimal mark (--decimal point or comma)",
                self.name
            )));
        }
        decimal::parse(text, self.mark.unwrap_or(DecimalMark::Point), self.scale)
            .map_err(|flaw| rows.error(format!("the {} {}", self.name, self.explain(flaw, text))))
    }

    fn is_number(&self, text: &str) -> bool {
        let reading = decimal::parse(text, DecimalMark::Point, self.scale);
        !matches!(reading, Err(Flaw::Malformed | Flaw::Exponent))
    }

    fn explain(&self, flaw: Flaw, text: &str) -> String {
        match (flaw, DecimalMark::shown_by(text)) {
            (Flaw::Malformed, Some(mark)) => {
                let rival = match self.witness {
                    Some(offset) => format!("line {} has", self.sheet.text.line(offset)),
                    None => "the file was said to have".into(),
                };
                format!("has a decimal {mark}, but {rival} a decimal {}; use one", mark.other())
            }
            (Flaw::Malformed, None) => {
                "is not a number; write only digits, a sign and a decimal mark".into()
            }
            (Flaw::Blank, _) => "is blank; write 0 if it is zero".into(),
            (Flaw::Exponent, _) => {
                "has an exponent, so a spreadsheet may have rounded it; write it in full".into()
            }
            (Flaw::TooPrecise, _) if self.scale == 0 => "must be a whole number".into(),
            (Flaw::TooPrecise, _) => {
                format!("has more than {} decimal places; round it at its source", self.scale)
            }
            (Flaw::TooLarge, _) => "is too large".into(),
        }
    }
}

/// The current row's identifier in a column, which defines or repeats a label.
pub(crate) fn new_label<'a>(rows: &'a Rows, column: usize, axis: &str) -> Result<&'a str, Error> {
    let label = rows.field(column);
    if label.is_empty() {
        Err(rows.error(format!("the {axis} is blank; fill it in, or remove a row of totals")))
    } else if label.len() > MAX_LABEL_BYTES {
        Err(rows.error(format!("the {axis} is longer than {MAX_LABEL_BYTES} bytes")))
    } else if label.contains(char::is_control) {
        Err(rows.error(format!("the {axis} holds a line break or other control character")))
    } else {
        Ok(label)
    }
}

/// Neighbouring columns that name a position along each of some axes.
pub(crate) struct Keys<'a> {
    first_column: usize,
    axes: Vec<Axis<'a>>,
}

struct Axis<'a> {
    name: &'a str,
    positions: Positions<'a>,
}

enum Positions<'a> {
    /// An axis of fixed length, whose positions count from 0.
    Numbered(usize),
    Labelled(Index<'a>),
}

/// Finds labels. Most files follow the catalogue's order, and then it never builds its hash table,
/// in which nearly every lookup would miss the cache.
#[derive(Default)]
struct Index<'a> {
    labels: &'a [String],
    expected: Cell<usize>,
    places: OnceCell<HashMap<&'a str, u32>>,
}

impl Index<'_> {
    fn find(&self, label: &str) -> Option<usize> {
        let mut place = self.expected.get();
        if self.labels.get(place).is_none_or(|expected| expected != label) {
            let build = || self.labels.iter().map(String::as_str).zip(0..).collect();
            place = *self.places.get_or_init(build).get(label)? as usize;
        }
        self.expected.set(place + 1);
        Some(place)
    }
}

impl Axis<'_> {
    fn len(&self) -> usize {
        match &self.positions {
            Positions::Numbered(len) => *len,
            Positions::Labelled(index) => index.labels.len(),
        }
    }

    fn find(&self, label: &str) -> Option<usize> {
        match &self.positions {
            Positions::Numbered(len) => label.parse().ok().filter(|place| place < len),
            Positions::Labelled(index) => index.find(label),
        }
    }
}

impl<'a> Keys<'a> {
    pub fn new(
        axes: &'a [String],
        labels: &Labels<'a>,
        sheet: &Sheet,
        first_column: usize,
    ) -> Result<Self, Error> {
        let axis = |name: &'a String| {
            let positions = match labels.fixed_len(name) {
                Some(len) => Positions::Numbered(len),
                None => {
                    Positions::Labelled(Index { labels: labels.listed(name), ..Index::default() })
                }
            };
            Axis { name, positions }
        };
        let keys = Self { first_column, axes: axes.iter().map(axis).collect() };
        if keys.len() > MAX_ENTRIES {
            let cause =
                format!("an array over {axes:?} is past the limit of {MAX_ENTRIES} entries");
            return Err(sheet.text.source.error(cause));
        }
        Ok(keys)
    }

    /// The number of positions.
    pub fn len(&self) -> usize {
        self.axes.iter().fold(1, |len, axis| len.saturating_mul(axis.len()))
    }

    /// The current row's position, with the last axis running fastest.
    pub fn read(&self, rows: &Rows) -> Result<usize, Error> {
        self.axes.iter().zip(self.first_column..).try_fold(0, |position, (axis, column)| match axis
            .find(rows.field(column))
        {
            Some(place) => Ok(position * axis.len() + place),
            None => Err(rows.error(unknown(axis.name, new_label(rows, column, axis.name)?))),
        })
    }

    /// A position as the end of a sentence, such as ` of cell "a"`.
    pub fn describe(&self, mut position: usize) -> String {
        self.axes.iter().rev().fold(String::new(), |rest, axis| {
            let place = position % axis.len();
            position /= axis.len();
            match &axis.positions {
                Positions::Numbered(_) => format!(" of {} {place}{rest}", axis.name),
                Positions::Labelled(index) => {
                    format!(" of {} {:?}{rest}", axis.name, index.labels[place])
                }
            }
        })
    }
}

/// With columns out of place the label could be an amount, so only a plain word is quoted.
fn unknown(axis: &str, label: &str) -> String {
    let plain = label.starts_with(char::is_alphabetic)
        && label.chars().all(|c| c.is_alphanumeric() || "-_/:".contains(c));
    let quoted = if plain { format!(" {label:?}") } else { String::new() };
    format!("unknown {axis}{quoted}; spell it as the catalogue does, or remove the row")
}

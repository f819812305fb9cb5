//! Rows of typed fields, and their form as CSV.

use crate::decimal::write_decimal;
use std::borrow::Cow;

/// One value of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Field<'a> {
    /// An identifier or a word.
    Text(&'a str),
    /// A label on an axis that is only numbered. It is written as text.
    Position(usize),
    /// A count of 10^-scale, and that scale.
    Number(i128, u32),
    /// A value that is suppressed or unknown.
    Blank,
}

impl Field<'_> {
    /// The value as text, unless it is blank. `buffer` is for a number.
    pub fn spell<'a>(&'a self, buffer: &'a mut String) -> Option<&'a str> {
        match *self {
            Self::Text(text) => Some(text),
            Self::Number(value, scale) => Some(write_decimal(value, scale, buffer)),
            Self::Position(at) => Some(write_decimal(at as i128, 0, buffer)),
            Self::Blank => None,
        }
    }
}

/// Rows under a header, which are made as they are written.
pub trait Grid {
    /// What its file or sheet is called.
    fn name(&self) -> &str;
    /// The names of its columns.
    fn header(&self) -> Vec<&str>;
    /// Visits each row in order.
    fn each_row(&self, visit: &mut dyn FnMut(&[Field]));
}

/// A grid as a CSV file.
pub fn to_csv(grid: &dyn Grid) -> Vec<u8> {
    const FITS: &str = "rows of equal length can be written to memory";
    let mut writer = csv::Writer::from_writer(Vec::new());
    let mut buffer = String::new();
    writer.write_record(grid.header()).expect(FITS);
    grid.each_row(&mut |row| {
        for field in row {
            match field {
                Field::Text(label) => writer.write_field(as_text(label).as_bytes()),
                other => writer.write_field(other.spell(&mut buffer).unwrap_or("")),
            }
            .expect(FITS);
        }
        writer.write_record(None::<&str>).expect(FITS);
    });
    writer.into_inner().expect(FITS)
}

/// Puts an apostrophe before whatever a spreadsheet would run as a formula: the label, or a part of
/// it where the spreadsheet splits at semicolons, tabs or line breaks. Parts that already look guarded get one
/// more, so that no two labels are written alike.
pub(crate) fn as_text(label: &str) -> Cow<'_, str> {
    if !parts(label).any(runs) {
        return label.into();
    }
    parts(label)
        .flat_map(|part| [if runs(part) { "'" } else { "" }, part])
        .collect::<String>()
        .into()
}

/// The label that [`as_text`] has written so.
pub(crate) fn unguarded(text: &str) -> String {
    parts(text)
        .map(|part| part.strip_prefix('\'').filter(|rest| runs(rest)).unwrap_or(part))
        .collect()
}

fn parts(label: &str) -> impl Iterator<Item = &str> {
    label.split_inclusive([';', '\t', '\n', '\r'])
}

fn runs(part: &str) -> bool {
    let bare = part.trim_start_matches(|c: char| matches!(c, '\'' | '"') || c.is_whitespace());
    bare.starts_with(['=', '+', '-', '@'])
}

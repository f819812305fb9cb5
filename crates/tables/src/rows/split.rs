//! Refuses a public number that an unquoted comma has split into the optional column beside it.
//!
//! A row that leaves out its last field has room for the piece: under `limit,group_limit`, the
//! fields `1,000` are no limit of 1.

use super::Rows;
use crate::{DecimalMark, Error, decimal::has_mark, sheet::Sheet};

/// The table's last column has its numbers. `optional` are the places of numbers that may be blank.
pub(crate) fn check_split(sheet: &Sheet, optional: &[usize]) -> Result<(), Error> {
    let Some(&[place]) = sheet.places.last().map(Vec::as_slice) else { return Ok(()) };
    if sheet.separator != b',' || sheet.text.is_typed || !optional.contains(&(place + 1)) {
        return Ok(());
    }
    let (mut padded, mut with_cents, mut has_whole) = (None, None, false);
    let mut rows = sheet.rows();
    while rows.next_record()? {
        let (left, right) = (rows.at(place), rows.at(place + 1));
        let joined = format!("{left},{right}");
        if !has_mark(&joined, DecimalMark::Point) || !rows.has_unquoted(&joined) {
            has_whole |= !left.contains('.');
        } else if right.starts_with('0') {
            padded.get_or_insert(rows.offset);
        } else if right.contains('.') {
            with_cents.get_or_insert(rows.offset);
        }
    }
    let Some(offset) = padded.or(with_cents.filter(|_| !has_whole)) else { return Ok(()) };
    let cause = format!(
        "a comma may have split a value, and put a number into the column {:?}; put quotes around \
         the row's numbers",
        sheet.fields[place + 1]
    );
    Err(sheet.text.error(offset, cause))
}

impl Rows<'_> {
    /// Whether the row's line has these fields just so.
    fn has_unquoted(&self, fields: &str) -> bool {
        format!(",{},", self.line()).contains(&format!(",{fields},"))
    }
}

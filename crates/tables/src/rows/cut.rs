//! Refuses a file that ends within its last amount, where the other amounts show that.

use crate::{Error, decimal, numbers::Numbers, sheet::Sheet};

/// A writer that keeps the zero of `400.10` gives every amount the same places. A last one with
/// fewer, and no line end after it, has lost them.
pub(crate) fn check_cut(sheet: &Sheet) -> Result<(), Error> {
    let (column, place) = (sheet.places.len() - 1, sheet.fields.len() - 1);
    if sheet.text.is_whole || !sheet.places[column].contains(&place) {
        return Ok(());
    }
    let mark = Numbers::new(sheet, column, "", 0).mark();
    let (mut usual, mut keeps_zeros) = (None, false);
    let mut rows = sheet.rows();
    while rows.next_record()? {
        let amount = rows.number_at(place);
        if !decimal::is_number(&amount) {
            continue;
        }
        let places = decimal::places(&amount, mark);
        let is_last = rows.position() == sheet.text.content.len();
        match *usual.get_or_insert(places) {
            usual if usual == places => keeps_zeros |= amount.ends_with('0'),
            usual if places < usual && keeps_zeros && is_last && sheet.text.control.is_none() => {
                return Err(rows.error(
                    "the file ends within this row, whose amount has fewer places than all others, \
                     so it may be cut short; export it again, or end the line",
                ));
            }
            _ => break,
        }
    }
    Ok(())
}

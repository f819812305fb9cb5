//! Accounts for a book's figures in columns that are not read.
//!
//! A column is *spare* if no table reads it, and no option names it.

use crate::{
    Error,
    decimal::is_number,
    keys::Keys,
    sheet::{Sheet, fold},
};
use std::ptr;

/// Refuses a file that has only one of two inputs which another file has in one table, if it has
/// spare numbers under another name than that table's. `parts` has each input's tables.
pub(crate) fn check_misnamed(
    parts: &[Vec<Sheet>],
    headers: &[Vec<&str>],
    spare_places: impl Fn(&Sheet) -> Vec<usize>,
) -> Result<(), Error> {
    for (tables, header) in parts.iter().zip(headers) {
        let has_it = |sheet: &Sheet| tables.iter().any(|it| ptr::eq(it.text, sheet.text));
        let is_in_file =
            |sheet: &Sheet| tables.iter().any(|it| ptr::eq(it.text.source, sheet.text.source));
        for sheets in parts {
            let Some(whole) = sheets.iter().find(|sheet| has_it(sheet)) else { continue };
            let known: Vec<_> =
                spare_places(whole).iter().map(|at| fold(&whole.fields[*at])).collect();
            for sheet in sheets.iter().filter(|sheet| !is_in_file(sheet)) {
                let mut spare = spare_places(sheet);
                spare.retain(|place| !known.contains(&fold(&sheet.fields[*place])));
                let mut rows = sheet.rows();
                while !spare.is_empty() && rows.next_record()? {
                    let Some(place) = rows.amounts().find(|it| spare.contains(it)) else {
                        continue;
                    };
                    let cause = format!(
                        "this header lacks the columns `{}`, which {} has, and the numbers in its \
                         column {} would be left out; name the columns alike, or give --ignore for \
                         that one",
                        header.join(","),
                        whole.text.source.name,
                        place + 1
                    );
                    return Err(sheet.text.error(sheet.header.start, cause));
                }
            }
        }
    }
    Ok(())
}

/// Refuses a known label beside a number in spare columns, if a column without a name sets them
/// apart from the table, or they have its own names with a number.
pub(crate) fn check_second_table(sheet: &Sheet, keys: &Keys, spare: &[usize]) -> Result<(), Error> {
    let Some((amount, key)) = sheet.places.split_last() else { return Ok(()) };
    let stem = |place: usize| {
        fold(&sheet.fields[place]).trim_end_matches(|c: char| !c.is_alphabetic()).to_owned()
    };
    let repeats = |place, own: &[usize]| own.iter().any(|own| stem(*own) == stem(place));
    let is_apart = |place: usize| {
        let span = place.min(amount[0])..=place.max(amount[0]);
        sheet.fields[span].iter().any(|name| name.trim().is_empty())
    };
    let key = key.concat();
    let those = |holds: &dyn Fn(usize) -> bool| -> Vec<_> {
        spare.iter().copied().filter(|place| holds(*place)).collect()
    };
    let apart = those(&is_apart);
    let (labels, amounts) = (those(&|at| repeats(at, &key)), those(&|at| repeats(at, amount)));
    if key.is_empty() || (apart.len() < 2 && labels.is_empty()) {
        return Ok(());
    }
    let mut rows = sheet.rows();
    while rows.next_record()? {
        let is_label =
            |place: &&usize| !rows.at(**place).is_empty() && keys.has_label(rows.at(**place));
        let has_amount = |places: &[usize], label: usize| {
            rows.amounts().any(|place| place != label && places.contains(&place))
        };
        // A label that is a number could be any number, unless its column's name says so.
        let is_entry = |place: &&usize| {
            let is_named = labels.contains(place);
            (is_named && has_amount(&amounts, **place))
                || (apart.contains(place)
                    && (is_named || !is_number(rows.at(**place)))
                    && has_amount(&apart, **place))
        };
        if let Some(place) = labels.iter().chain(&apart).filter(is_label).find(is_entry) {
            return Err(rows.error(format!(
                "column {} looks like part of a second table beside the first, which would be left \
                 out; put all rows below one header, or else remove that column or give --ignore \
                 for it",
                place + 1
            )));
        }
    }
    Ok(())
}

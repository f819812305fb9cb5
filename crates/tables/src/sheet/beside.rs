//! Accounts for a book's figures in columns that are not read.
//!
//! A column is *spare* if no table reads it, and no option names it.

use crate::{
    Error,
    decimal::is_number,
    keys::Keys,
    rows::Rows,
    sheet::{Sheet, fold},
};
use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    ptr,
};

/// Refuses a file that lacks an input which could stand in its table, if it has spare numbers under
/// a name that none of that input's tables has. An input could stand beside another with the same
/// axes, or beside one that it stands beside elsewhere. `parts` has each input's tables.
pub(crate) fn check_misnamed(
    parts: &[Vec<Sheet>],
    headers: &[Vec<&str>],
    spare_places: impl Fn(&Sheet) -> Vec<usize>,
) -> Result<(), Error> {
    for (tables, header) in parts.iter().zip(headers) {
        let has_it = |sheet: &Sheet| tables.iter().any(|it| ptr::eq(it.text, sheet.text));
        let is_in_file =
            |sheet: &Sheet| tables.iter().any(|it| ptr::eq(it.text.source, sheet.text.source));
        let names = |it: &Sheet| -> Vec<_> {
            spare_places(it).into_iter().map(|at| fold(&it.fields[at])).collect()
        };
        let known: Vec<_> = tables.iter().flat_map(names).collect();
        for (sheets, other) in parts.iter().zip(headers) {
            if axes(header) != axes(other) && !sheets.iter().any(has_it) {
                continue;
            }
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
                         column {} would be left out; name the columns alike, or give --ignore '{}'",
                        header.join(","),
                        tables[0].text.source.name,
                        place + 1,
                        sheet.fields[place]
                    );
                    return Err(sheet.text.error(sheet.header.start, cause));
                }
            }
        }
    }
    Ok(())
}

fn axes<'a>(header: &[&'a str]) -> BTreeSet<&'a str> {
    header.iter().rev().skip(1).copied().collect()
}

/// The spare columns that have the name of one of these, but for a number at its end.
pub(crate) fn twins(sheet: &Sheet, own: &[usize], spare: &[usize]) -> Vec<usize> {
    let stem = |place: &usize| {
        fold(&sheet.fields[*place]).trim_end_matches(|c: char| !c.is_alphabetic()).to_owned()
    };
    let stems: Vec<_> = own.iter().map(stem).filter(|stem| !stem.is_empty()).collect();
    spare.iter().copied().filter(|place| stems.contains(&stem(place))).collect()
}

/// The places that no column without a name sets apart from a table's own. An index has no names
/// either, so before the first name such a column must be blank too.
pub(crate) fn joined_places(rows: &Rows, own: &[usize]) -> Range<usize> {
    let fields = &rows.sheet.fields;
    let is_unnamed = |at: &usize| fields[*at].trim().is_empty();
    let [first, last] = [own.iter().min(), own.iter().max()].map(|at| *at.unwrap_or(&0));
    let index = (0..first).take_while(is_unnamed).count();
    let gap = (0..first).rev().filter(is_unnamed).find(|at| *at > index || rows.at(*at).is_empty());
    gap.map_or(0, |gap| gap + 1)..(last..fields.len()).find(is_unnamed).unwrap_or(fields.len())
}

pub(crate) fn refusal(sheet: &Sheet, offset: usize, place: usize) -> Error {
    let cause = format!(
        "column {} looks like part of a second table beside the first, which would be left out; put \
         all rows below one header, or else remove that column or give --ignore '{}'",
        place + 1,
        sheet.fields[place]
    );
    sheet.text.error(offset, cause)
}

/// Refuses a known label beside a number in spare columns, if they have the table's own names with a
/// number, or are set apart from it, or name another entry than their row's.
pub(crate) fn check_second_table(sheet: &Sheet, keys: &Keys, spare: &[usize]) -> Result<(), Error> {
    let Some((amount, key)) = sheet.places.split_last() else { return Ok(()) };
    if key.is_empty() || spare.len() < 2 {
        return Ok(());
    }
    let own = sheet.places.concat();
    let (labels, amounts) = (twins(sheet, &key.concat(), spare), twins(sheet, amount, spare));
    // Those on the left of the table, within it, and on its right.
    let side = |at: &usize| [own.iter().all(|own| at < own), own.iter().all(|own| at > own)];
    let sides: Vec<_> = spare.chunk_by(|a, b| side(a) == side(b)).collect();
    let is_within = |at: usize| side(&at) == [false; 2];
    let is_unbroken =
        (0..sheet.fields.len()).all(|at| !is_within(at) || !sheet.fields[at].trim().is_empty());
    let mut adjoining = Adjoining::default();
    let mut rows = sheet.rows();
    while rows.next_record()? {
        let is_label = |at: usize| !rows.at(at).is_empty() && keys.has_label(rows.at(at));
        let has_amount = |places: &[usize], label: Option<usize>| {
            places.iter().any(|at| Some(*at) != label && rows.is_amount(*at))
        };
        let is_entry = |at: &&usize| is_label(**at) && has_amount(&amounts, Some(**at));
        if let Some(place) = labels.iter().find(is_entry) {
            return Err(refusal(sheet, rows.offset, *place));
        }
        let joined = joined_places(&rows, &own);
        for side in sides.iter().filter(|side| side.len() > 1 && has_amount(side, None)) {
            let apart: Vec<_> = side.iter().copied().filter(|at| !joined.contains(at)).collect();
            // A label that is a number could be any number, unless its column's name says so.
            let is_entry = |at: &&usize| {
                is_label(**at)
                    && (labels.contains(at) || !is_number(rows.at(**at)))
                    && has_amount(&apart, Some(**at))
            };
            if let Some(place) = apart.iter().find(is_entry) {
                return Err(refusal(sheet, rows.offset, *place));
            }
            // Within the table, only a gap or a number after its labels can have ended it.
            let may_start_table = |place: &usize| {
                let is_past_number = |key: &usize| {
                    let between = key.min(place)..key.max(place);
                    side.iter().any(|at| between.contains(&at) && rows.is_amount(*at))
                };
                !is_within(*place) || !is_unbroken || key.iter().flatten().any(is_past_number)
            };
            for place in other_labels(&rows, keys, side).into_iter().filter(may_start_table) {
                adjoining.found.entry(place).or_insert(rows.offset);
            }
        }
        if !rows.field(key.len()).is_empty() {
            adjoining.note(&rows);
        }
    }
    adjoining.first().map_or(Ok(()), |(offset, place)| Err(refusal(sheet, offset, place)))
}

/// If some columns have a label of each axis, the places of those that are not the row's own.
fn other_labels(rows: &Rows, keys: &Keys, side: &[usize]) -> Vec<usize> {
    let mut others = Vec::new();
    for (axis, parts) in rows.sheet.places[..rows.sheet.places.len() - 1].iter().enumerate() {
        let mut has_label = false;
        for places in side.windows(parts.len()) {
            let label: Cow<str> = match places {
                [place] => rows.at(*place).into(),
                _ => places.iter().map(|at| rows.at(*at)).collect::<Vec<_>>().join("/").into(),
            };
            if !label.is_empty() && keys.has_label_on(axis, &label) {
                has_label = true;
                others.extend(
                    places.iter().filter(|_| label != rows.field(axis) && !is_number(&label)),
                );
            }
        }
        if !has_label {
            return Vec::new();
        }
    }
    others
}

/// Columns that may be a table's labels. One that is alike in all of several rows is a detail of the
/// whole book, such as the bank's own name.
#[derive(Default)]
struct Adjoining {
    /// For each, the first row in which it has another entry's label.
    found: BTreeMap<usize, usize>,
    rows: u64,
    /// Each column's value, while it has had only one.
    only: Vec<Option<String>>,
}

impl Adjoining {
    fn note(&mut self, rows: &Rows) {
        if self.rows == 0 {
            self.only = (0..rows.sheet.fields.len()).map(|at| Some(rows.at(at).into())).collect();
        }
        self.rows += 1;
        for (at, only) in self.only.iter_mut().enumerate() {
            only.take_if(|only| only != rows.at(at));
        }
    }

    /// The first row and place of a second table.
    fn first(&self) -> Option<(usize, usize)> {
        let found = self.found.iter().filter(|(at, _)| self.rows < 2 || self.only[**at].is_none());
        found.map(|(place, offset)| (*offset, *place)).min()
    }
}

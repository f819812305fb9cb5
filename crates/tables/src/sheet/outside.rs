//! Accounts for what a file has outside its table: lines above the header, and further sheets.

use crate::{
    Error,
    days::Moment,
    decimal::is_number,
    job::{columns, map_columns},
    register,
    roles::{all_of, check_roles},
    rows::{Rows, check_split},
    sheet::{SEPARATORS, Sheet, Text, find},
};
use std::{borrow::Cow, ptr};
use tidewater_program::Declarations;

/// Refuses a row of data above the header, where sorting or joining files puts it. Anything else
/// there is a title or the details of an export. Gives the number of those lines.
pub(crate) fn check_above(sheet: &Sheet, is_data: impl Fn(&Rows) -> bool) -> Result<u64, Error> {
    let mut start = 0;
    let mut titles = 0;
    // Line by line, since a title may hold a lone quote.
    for line in sheet.text.content[..sheet.header.start].split_inclusive(['\n', '\r']) {
        let span = start..start + line.len();
        start = span.end;
        if is_blank(line) {
            continue;
        }
        titles += 1;
        for separator in SEPARATORS {
            let mut rows = Rows::new(sheet, span.clone(), separator);
            let has_row = rows.next_record()?;
            if has_row && is_data(&rows) {
                return Err(rows.error(format!(
                    "this looks like a row of data, but the header is on line {}; \
                     move the header above it, or remove it",
                    sheet.text.line(sheet.header.start)
                )));
            }
        }
    }
    Ok(titles)
}

/// The amount of a line above the header, if it has a row's fields and that number is no date.
pub(crate) fn amount_above<'a>(rows: &'a Rows) -> Option<Cow<'a, str>> {
    let amount = rows.number_at(rows.sheet.places.last()?[0]);
    let is_amount = is_number(&amount) && Moment::of(&amount, None).is_none();
    (rows.fills_the_header() && is_amount).then_some(amount)
}

/// Whether a blank line lies between the header and this row above it.
pub(crate) fn is_set_apart(rows: &Rows) -> bool {
    rows.sheet.text.content[rows.offset..rows.sheet.header.start].lines().any(is_blank)
}

fn is_blank(line: &str) -> bool {
    line.chars().all(|c| c.is_whitespace() || ",;|".contains(c))
}

/// Refuses a sheet or file that is not read, if the table may go on there. Says whether it has rows.
pub(crate) fn check_unread(
    sheet: &Sheet,
    other: &Text,
    is_data: impl Fn(&Rows) -> bool,
) -> Result<bool, Error> {
    let continued = sheet.continued_in(other);
    let mut rows = continued.rows();
    let mut has_rows = false;
    while rows.next_record()? {
        if is_data(&rows) {
            return Err(rows.error(match other.sheet {
                Some(_) => {
                    "this looks like a row of data, but its sheet has no header with the columns, \
                     so it would be left out; put all rows on one sheet, hide this sheet, or name \
                     the only one to be read with --sheet"
                }
                None => {
                    "this looks like a row of data, but its file has no header with the columns, \
                     so it would be left out; put all rows in one file"
                }
            }));
        }
        has_rows = true;
    }
    Ok(has_rows)
}

/// One of a job's public tables.
struct Public<'a> {
    sheet: Sheet<'a>,
    columns: Vec<&'a str>,
    /// Whether its last column holds numbers.
    has_numbers: bool,
    /// Whether that may be blank.
    is_optional: bool,
}

impl Public<'_> {
    /// What a row has in each column, if the table stands `shift` places further right.
    fn fields<'r>(
        &self,
        rows: &'r Rows,
        shift: isize,
    ) -> impl DoubleEndedIterator<Item = Option<&'r str>> + ExactSizeIterator {
        self.sheet.places.iter().map(move |places| {
            let places = places.iter().filter_map(|at| at.checked_add_signed(shift));
            places.map(|at| rows.at(at)).find(|field| !field.is_empty())
        })
    }

    /// Public tables make their own labels, so only its shape tells a row from a title.
    fn fits(&self, rows: &Rows, shift: isize) -> bool {
        let mut fields = self.fields(rows, shift);
        if !self.has_numbers {
            return fields.all(|field| field.is_some());
        }
        let has_number = fields.next_back().flatten().is_some_and(is_number);
        // A key of several parts may leave some blank.
        has_number && (fields.len() == 0 || fields.any(|field| field.is_some()))
    }
}

/// Refuses columns of a job's tables that have no role, and rows that lie above a header, or in a
/// sheet or file that is not read.
pub(crate) fn check_public(declared: &Declarations, texts: &[Text]) -> Result<(), Error> {
    let tables = public_tables(declared, texts);
    let inputs = || declared.inputs.iter().chain(&declared.filer_inputs);
    let is_input = |text: &Text| inputs().any(|input| text.has_table(&columns(&input.array)));
    let is_read = |text: &Text| tables.iter().any(|table| ptr::eq(table.sheet.text, text));
    let unread: Vec<_> = texts.iter().filter(|text| !is_read(text) && !is_input(text)).collect();
    all_of(tables.iter().map(|Public { sheet, .. }| {
        let own = tables.iter().filter(|table| ptr::eq(table.sheet.text, sheet.text));
        let mut read: Vec<_> = own.flat_map(|table| table.sheet.places.concat()).collect();
        read.extend(inputs().flat_map(|input| sheet.text.places_of(&columns(&input.array))));
        check_roles(sheet, &read, None)
    }))?;
    for text in texts {
        let own: Vec<_> = tables.iter().filter(|table| ptr::eq(table.sheet.text, text)).collect();
        let Some(Public { sheet, .. }) = own.first() else { continue };
        let is_required =
            |table: &&&Public| !table.is_optional || own.iter().all(|t| t.is_optional);
        let fits = |rows: &Rows, shift| {
            own.iter().filter(is_required).all(|table| table.fits(rows, shift))
        };
        let has_numbers = own.iter().any(|table| table.has_numbers);
        // Without numbers, a blank line must set a title apart from the header.
        check_above(sheet, |rows| fits(rows, 0) && (has_numbers || !is_set_apart(rows)))?;
        let places = |is_optional| -> Vec<_> {
            let tables = own.iter().filter(|table| table.is_optional == is_optional);
            tables.flat_map(|table| table.sheet.places.concat()).collect()
        };
        let (mut needed, optional) = (places(false), places(true));
        needed.extend(inputs().flat_map(|input| text.places_of(&columns(&input.array))));
        for table in own.iter().filter(|table| table.has_numbers) {
            check_split(&table.sheet, &needed, &optional, None)?;
        }
        for other in &unread {
            if let Some(table) = own.iter().find(|table| other.has_table(&table.columns)) {
                return Err(other.refusal(format!(
                    "would be left out, since {} has the columns `{}` too; put all rows in one file",
                    text.source.name,
                    table.columns.join(",")
                )));
            }
            // A list of an axis's labels is spare where a table over the axis gives them.
            let is_list = declared.axes.iter().any(|axis| other.is_list_of(&axis.name));
            if !is_list {
                let shift = other.margin() as isize - text.margin() as isize;
                check_unread(sheet, other, |rows| fits(rows, 0) || fits(rows, shift))?;
            }
        }
    }
    Ok(())
}

/// The tables that are read. One that is missing is refused where it is read.
fn public_tables<'a>(declared: &'a Declarations, texts: &'a [Text]) -> Vec<Public<'a>> {
    let table = |columns: Vec<&'a str>, has_numbers, is_optional| {
        Some(Public { sheet: find(texts, &columns).ok()?, columns, has_numbers, is_optional })
    };
    let maps =
        declared.maps.iter().map(|map| table(map_columns(map, declared).into(), false, false));
    let params = declared.params.iter().map(|param| {
        // A table of cells need not give their group's value in every row.
        let is_coarse = declared.maps.iter().any(|map| param.axes.contains(&map.to));
        table(columns(param), true, is_coarse)
    });
    let lists = declared.axes.iter().filter(|axis| axis.len.is_none() && axis.like.is_none());
    let lists = lists.map(|axis| axis.name.as_str()).map(|axis| {
        let is_mapped = declared.maps.iter().any(|map| map.from == axis || map.to == axis);
        let has_param = declared.params.iter().any(|own| own.axes.iter().any(|own| own == axis));
        match declared.is_register(axis) {
            true => table(register::COLUMNS.into(), false, false),
            false => table(vec![axis], false, false).filter(|_| !is_mapped && !has_param),
        }
    });
    maps.chain(params).chain(lists).flatten().collect()
}

//! Reads a bank's secret figures.

use crate::{
    Error, Labels, Source,
    column::{Keys, Numbers},
    format_decimal,
    job::columns,
    sheet::{Sheet, Text, find},
};
use serde::{Deserialize, Serialize};
use std::fmt;
use tidewater_program::{InputDeclaration, Plan};

/// A bank's input to a program, within all the program's bounds.
pub struct Book {
    /// Every input array, flat and in the order of the declarations.
    pub figures: Vec<i128>,
    /// The control totals of each input.
    pub totals: Vec<Totals>,
}

/// What a bank compares with its own ledger to see that a file was read as meant. They are secret.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// The input's name.
    pub input: String,
    /// The rows read, without blank ones.
    pub rows: u64,
    /// The entries that are not zero, once rows have been added up.
    pub entries: u64,
    /// The sum of the entries, as an exact decimal.
    pub net: String,
    /// The sum of their absolute values, as an exact decimal.
    pub gross: String,
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { input, rows, entries, net, gross } = self;
        write!(f, "{input}: {rows} rows, {entries} non-zero entries, net {net}, gross {gross}")
    }
}

impl fmt::Debug for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Totals").field("input", &self.input).finish_non_exhaustive()
    }
}

/// Reads and checks a bank's input. Rows for one entry add up, and a missing entry is zero.
///
/// Each input is found by its columns, in the first file that has them. `banks` are the members'
/// names, which label the axis `peer`.
pub fn read_book(plan: &Plan, banks: &[String], files: &[Source]) -> Result<Book, Error> {
    let texts = files.iter().map(Text::decode).collect::<Result<Vec<_>, _>>()?;
    let labels = Labels { job: plan.job(), declared: plan.declarations(), banks };
    let mut book = Book { figures: Vec::with_capacity(plan.input_len()), totals: Vec::new() };
    let mut unused: Vec<_> = files.iter().collect();
    for input in &labels.declared.inputs {
        let sheet = find(&texts, &columns(&input.array))?;
        unused.retain(|file| !std::ptr::eq(*file, sheet.text.source));
        let keys = Keys::new(&input.array.axes, &labels, &sheet, 0)?;
        let start = book.figures.len();
        book.figures.resize(start + keys.len(), 0);
        book.totals.push(read_input(input, &sheet, &keys, &mut book.figures[start..])?);
    }
    if let Some(file) = unused.first() {
        return Err(file.error("would be left out: each input is read from one file only"));
    }
    plan.check_figures(&book.figures).map_err(|error| {
        Error::in_all(&texts, format!("{} (line {} of the program)", error.cause, error.line))
    })?;
    Ok(book)
}

fn read_input(
    input: &InputDeclaration,
    sheet: &Sheet,
    keys: &Keys,
    entries: &mut [i128],
) -> Result<Totals, Error> {
    let (name, axes, scale) = (&input.array.name, input.array.axes.len(), input.array.scale);
    let numbers = Numbers::new(sheet, axes, name, scale);
    let bound = input.gross.unwrap_or(i128::MAX);
    let (mut rows, mut count, mut gross) = (sheet.rows(), 0, 0i128);
    // A later row may offset an earlier one, so bounds apply only at the end. The blame goes to an
    // entry's last row, and to the row since which the gross has stayed over its bound.
    let (mut last_rows, mut over_since) = (vec![0; entries.len()], None);
    while rows.advance()? {
        count += 1;
        if axes == 0 && count > 1 {
            return Err(rows.error(format!("the {name} is a single number; keep one row")));
        }
        let position = keys.read(&rows)?;
        let (old, amount) = (entries[position], numbers.read(&rows)?);
        let sums = old.checked_add(amount).and_then(|new| {
            (gross - old.abs()).checked_add(new.checked_abs()?).map(|gross| (new, gross))
        });
        (entries[position], gross) =
            sums.ok_or_else(|| rows.error(format!("the {name} is too large")))?;
        last_rows[position] = rows.offset;
        over_since = (gross > bound).then_some(over_since.unwrap_or(rows.offset));
    }
    let decimal = |value| format_decimal(value, scale);
    if let Some(offset) = over_since {
        let cause = format!(
            "from this row on the gross {name} is over the bound of {}; check the file's units",
            decimal(bound)
        );
        return Err(sheet.text.error(offset, cause));
    }
    if let Some(position) = entries.iter().position(|x| !(input.min..=input.max).contains(x)) {
        let range = format!("from {} to {}", decimal(input.min), decimal(input.max));
        return Err(match last_rows[position] {
            0 => sheet.text.source.error(format!(
                "no row gives the {name}{}, which must be {range}",
                keys.describe(position)
            )),
            offset => sheet.text.error(offset, format!("the {name} must be {range}")),
        });
    }
    Ok(Totals {
        input: name.clone(),
        rows: count,
        entries: entries.iter().filter(|entry| **entry != 0).count() as u64,
        net: decimal(entries.iter().sum()),
        gross: decimal(gross),
    })
}

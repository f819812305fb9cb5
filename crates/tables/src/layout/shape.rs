//! The shape of a layout's sample, which every later book must have.
//!
//! `layout new` finds it once, with a person at hand. A night's export that has changed is then
//! refused for that change, and nothing is worked out anew. A layout of version 0.5 pins none of it.

use crate::{
    DecimalMark, Error, Reading,
    sheet::{Sheet, fields_of, fold},
};
use std::{collections::BTreeSet, fmt};

/// How a layout spells that its sample had nothing of some kind.
const NONE: &str = "none";

/// What a layout pins. A part that is absent is not checked.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Shape {
    /// The columns of each of the sample's tables.
    headers: BTreeSet<Vec<String>>,
    /// The sheets that those were in.
    sheets: BTreeSet<String>,
    /// The decimal mark that its amounts showed.
    decimal: Option<DecimalMark>,
    /// What its number formats printed beside the amounts.
    marks: BTreeSet<String>,
    /// How many lines below each table had an amount.
    total_lines: Option<usize>,
    /// The width of the codes in the column after the amount, as of `001` and `120`.
    code_digits: Option<usize>,
}

/// What reading one table has shown, beside its header.
#[derive(Default)]
pub struct Seen {
    pub(crate) decimal: Option<DecimalMark>,
    pub(crate) marks: Vec<String>,
    pub(crate) names_currency: bool,
    pub(crate) total_lines: usize,
}

impl Seen {
    /// What its formats have printed, unless that is known for a currency.
    pub(crate) fn open_marks(&self) -> &[String] {
        if self.names_currency { &[] } else { &self.marks }
    }
}

impl Shape {
    /// The lines of a layout that may be repeated.
    pub const LISTS: [&str; 3] = ["header", "in-sheet", "format-mark"];

    /// The part of a sample's shape that its headers show.
    pub fn of_headers(sheets: &[&Sheet]) -> Self {
        let names: Vec<_> = sheets.iter().filter_map(|sheet| sheet.text.sheet.clone()).collect();
        // A sheet that is named after its day has another name each night.
        let is_lasting = |name: &String| {
            let stem = name.strip_suffix('1').unwrap_or(name);
            !stem.contains(char::is_numeric)
                && !name.contains(char::is_control)
                && name.trim() == name
        };
        Self {
            headers: sheets.iter().map(|sheet| header(sheet)).collect(),
            sheets: if names.iter().all(is_lasting) {
                names.into_iter().collect()
            } else {
                BTreeSet::new()
            },
            code_digits: alike(sheets.iter().map(|sheet| code_digits(sheet))).flatten(),
            ..Self::default()
        }
    }

    /// Adds what reading the sample's tables has shown.
    pub fn complete(&mut self, seen: &[Seen], options: &Reading) {
        let shown = seen.iter().filter_map(|own| own.decimal);
        self.decimal = alike(shown).filter(|_| options.decimal.is_none());
        self.marks = seen.iter().flat_map(|own| own.marks.iter().cloned()).collect();
        self.marks.extend(self.marks.is_empty().then(|| NONE.into()));
        let counts = seen.iter().map(|own| own.total_lines);
        self.total_lines = alike(counts).filter(|_| options.footer.is_some());
    }

    /// Takes in a layout's line, if it is one of these.
    pub fn set(&mut self, option: &str, value: &str) -> Option<Result<(), String>> {
        let count = || value.parse().map_err(|_| format!("`{option}` is a count"));
        Some(match option {
            "header" => {
                let names = fields_of(value, b',').into_iter().filter(|name| !name.is_empty());
                self.headers.insert(names.collect());
                Ok(())
            }
            "in-sheet" | "format-mark" => {
                let list = if option == "in-sheet" { &mut self.sheets } else { &mut self.marks };
                list.insert(value.into());
                Ok(())
            }
            "decimal-mark" => value.parse().map(|mark| self.decimal = Some(mark)),
            "total-lines" => count().map(|count| self.total_lines = Some(count)),
            "code-digits" => count().map(|count| self.code_digits = Some(count)),
            _ => return None,
        })
    }

    /// Whether `layout new` has pinned anything.
    pub fn is_pinned(&self) -> bool {
        !self.headers.is_empty()
    }

    /// Whether the count of total lines tells them from rows, so that their looks need not.
    pub fn counts_total_lines(&self) -> bool {
        self.total_lines.is_some()
    }

    pub fn code_digits(&self) -> Option<usize> {
        self.code_digits
    }

    /// Gives up what a command's own options say otherwise.
    pub fn yield_to(&mut self, own: &Reading) {
        if !own.columns.is_empty() && self.is_pinned() {
            self.headers = [Vec::new()].into();
        }
        self.sheets.retain(|_| own.sheet.is_none());
        self.decimal.take_if(|_| own.decimal.is_some());
        self.total_lines.take_if(|_| own.footer.is_some());
    }

    /// Refuses a table of another shape. Control totals that it has met vouch for its last lines.
    pub fn check(&self, sheet: &Sheet, seen: &Seen, is_vouched: bool) -> Result<(), Error> {
        let own: BTreeSet<_> = header(sheet).iter().map(|name| fold(name)).collect();
        let lacked = self
            .headers
            .iter()
            .map(|names| Vec::from_iter(names.iter().filter(|name| !own.contains(&fold(name)))));
        let is_new_sheet = |name: &&String| !self.sheets.is_empty() && !self.sheets.contains(*name);
        let is_new_mark = |mark: &&String| !self.marks.is_empty() && !self.marks.contains(*mark);
        let change = if let Some(name) =
            lacked.min_by_key(Vec::len).and_then(|names| names.first().copied())
        {
            format!("lacks the column {name:?}")
        } else if sheet.text.sheet.as_ref().filter(is_new_sheet).is_some() {
            "is in a sheet of another name".into()
        } else if let Some(mark) =
            seen.decimal.filter(|mark| self.decimal.is_some_and(|own| own != *mark))
        {
            format!("has amounts with a decimal {mark}")
        } else if let Some(mark) = seen.marks.iter().find(is_new_mark) {
            format!("has amounts whose format shows {mark:?}")
        } else if self.total_lines.is_some_and(|count| count != seen.total_lines) && !is_vouched {
            format!(
                "has {} lines with an amount below its rows, so it may be cut short, or have a row \
                 without its label. That is",
                seen.total_lines
            )
        } else {
            return Ok(());
        };
        Err(sheet.text.refusal(format!(
            "{change} unlike its layout's sample; export it as before, or if the export has changed \
             for good, run `tidewater layout new` on it"
        )))
    }
}

/// The names of a table's columns, as messages give them.
fn header(sheet: &Sheet) -> Vec<String> {
    let places = (0..sheet.fields.len()).filter(|place| !sheet.fields[*place].is_empty());
    places.map(|place| sheet.name_at(place).into_owned()).collect()
}

/// The width of the fields after the amount, if they are codes that a comma could join to it.
fn code_digits(sheet: &Sheet) -> Option<usize> {
    let next = sheet.places.last()?.iter().max()? + 1;
    let mut rows = sheet.rows();
    let widths = std::iter::from_fn(|| {
        let code = (rows.advance() == Ok(true)).then(|| rows.at(next))?;
        Some(Some(code.len()).filter(|_| code.bytes().all(|byte| byte.is_ascii_digit())))
    });
    alike(widths).flatten().filter(|width| (2..=3).contains(width))
}

/// The one value that all of these are.
fn alike<T: PartialEq>(mut values: impl Iterator<Item = T>) -> Option<T> {
    values.next().filter(|first| values.all(|value| value == *first))
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for names in &self.headers {
            let spell = |name: &String| match name.contains([',', '"']) {
                true => format!("\"{}\"", name.replace('"', "\"\"")),
                false => name.clone(),
            };
            writeln!(f, "header = {}", Vec::from_iter(names.iter().map(spell)).join(","))?;
        }
        self.sheets.iter().try_for_each(|name| writeln!(f, "in-sheet = {name}"))?;
        self.decimal.iter().try_for_each(|mark| writeln!(f, "decimal-mark = {mark}"))?;
        self.marks.iter().try_for_each(|mark| writeln!(f, "format-mark = {mark}"))?;
        self.total_lines.iter().try_for_each(|count| writeln!(f, "total-lines = {count}"))?;
        self.code_digits.iter().try_for_each(|count| writeln!(f, "code-digits = {count}"))
    }
}

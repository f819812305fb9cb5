//! The shape of a layout's sample, which every later book must have.
//!
//! `layout new` finds it once, with a person at hand. A night's export that has changed is then
//! refused for that change, and nothing is worked out anew. A layout of version 0.5 pins none of it.

use super::names::{self, DATE, NUMBER};
use crate::{
    DecimalMark, Error, Reading,
    secret::{DIVIDER, Digits},
    sheet::{Sheet, fields_of, fold},
};
use std::{collections::BTreeSet, fmt};

/// How a layout spells that its sample had nothing of some kind.
const NONE: &str = "none";
/// Stands for any sheet. No sheet's name can have this sign.
pub(super) const ANY: &str = "*";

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
    /// The words of its notes that looked like rows of secret keys.
    note_lines: BTreeSet<String>,
    /// For each part of the secret keys, the width that zeros in front made up, or 0.
    key_digits: Vec<usize>,
    /// Whether only the sample's amounts have said that the decimal mark is a comma.
    has_inferred_comma: bool,
}

/// What reading one table has shown, beside its header.
#[derive(Default)]
pub struct Seen {
    pub(crate) decimal: Option<DecimalMark>,
    pub(crate) marks: Vec<String>,
    pub(crate) names_currency: bool,
    pub(crate) total_lines: usize,
    /// Only a table of secret keys has these two.
    pub(crate) note_lines: BTreeSet<String>,
    pub(crate) key_digits: Vec<Digits>,
}

impl Seen {
    /// What its formats have printed, unless that is known for a currency.
    pub(crate) fn open_marks(&self) -> &[String] {
        if self.names_currency { &[] } else { &self.marks }
    }
}

impl Shape {
    /// The lines of a layout that may be repeated.
    pub const LISTS: [&str; 4] = ["header", "in-sheet", "format-mark", "note-line"];

    /// The part of a sample's shape that its headers show.
    pub fn of_headers(sheets: &[&Sheet]) -> Self {
        let header =
            |sheet: &&Sheet| pinned_places(sheet).map(|at| sheet.name_at(at).into()).collect();
        let names = BTreeSet::from_iter(sheets.iter().filter_map(|sheet| sheet.text.sheet.clone()));
        let are_lasting = names.iter().all(|name| names::of_sheet(name) == *name);
        Self {
            headers: sheets.iter().map(header).collect(),
            sheets: if are_lasting { names } else { BTreeSet::new() },
            code_digits: alike(sheets.iter().map(|sheet| code_digits(sheet))).flatten(),
            ..Self::default()
        }
    }

    /// Adds what reading the sample's tables has shown. `stated` is the decimal mark that a person gave.
    pub fn complete(&mut self, seen: &[Seen], options: &Reading, stated: Option<DecimalMark>) {
        let shown = seen.iter().filter_map(|own| own.decimal);
        // A comma that a person has stated is repeated here, which tells it from an inferred one.
        self.decimal = match stated {
            None => alike(shown),
            Some(mark) => Some(mark).filter(|mark| *mark == DecimalMark::Comma),
        };
        self.marks = seen.iter().flat_map(|own| own.marks.iter().cloned()).collect();
        self.marks.extend(self.marks.is_empty().then(|| NONE.into()));
        let counts = seen.iter().map(|own| own.total_lines);
        self.total_lines = alike(counts).filter(|_| options.footer.is_some());
        self.note_lines = seen.iter().flat_map(|own| own.note_lines.iter().cloned()).collect();
        let parts = seen.iter().map(|own| &own.key_digits).find(|parts| !parts.is_empty());
        let width = |part: &Digits| part.width.unwrap_or(0);
        self.key_digits = parts.into_iter().flatten().map(width).collect();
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
            "note-line" => {
                self.note_lines.insert(value.into());
                Ok(())
            }
            "key-digits" => {
                let widths = value.split(DIVIDER).map(|width| width.trim().parse().ok());
                let widths = widths.collect::<Option<_>>().map(|it| self.key_digits = it);
                widths.ok_or("`key-digits` has a count for each part of a key, as 0|8 has".into())
            }
            _ => return None,
        })
    }

    /// Takes another's headers and its sheets, where it has any.
    pub(super) fn take_names(&mut self, other: &Self) {
        if !other.headers.is_empty() {
            self.headers.clone_from(&other.headers);
        }
        if !other.sheets.is_empty() {
            self.sheets.clone_from(&other.sheets);
        }
    }

    /// Whether `layout new` has pinned anything.
    pub fn is_pinned(&self) -> bool {
        !self.headers.is_empty()
    }

    /// Whether the count of total lines tells them from rows, so that their looks need not.
    pub fn counts_total_lines(&self) -> bool {
        self.total_lines.is_some()
    }

    pub fn has_inferred_comma(&self) -> bool {
        self.has_inferred_comma
    }

    pub fn code_digits(&self) -> Option<usize> {
        self.code_digits
    }

    pub fn note_lines(&self) -> &BTreeSet<String> {
        &self.note_lines
    }

    /// Gives up what a command's own options say otherwise.
    pub fn yield_to(&mut self, own: &Reading, saved: &Reading) {
        self.has_inferred_comma = self.is_pinned()
            && saved.decimal == Some(DecimalMark::Comma)
            && own.decimal.or(self.decimal).is_none();
        if !own.columns.is_empty() && self.is_pinned() {
            self.headers = [Vec::new()].into();
        }
        self.sheets.retain(|_| own.sheet.is_none());
        self.decimal.take_if(|_| own.decimal.is_some());
        self.total_lines.take_if(|_| own.footer.is_some());
    }

    /// Refuses a table of another shape. Control totals that it has met vouch for its last lines.
    pub fn check(&self, sheet: &Sheet, seen: &Seen, is_vouched: bool) -> Result<(), Error> {
        let spellings =
            |at| [sheet.lasting_name(at), &sheet.fields[at], &sheet.name_at(at)].map(fold);
        let own: BTreeSet<_> = (0..sheet.fields.len()).flat_map(spellings).collect();
        let lacked = self
            .headers
            .iter()
            .map(|names| Vec::from_iter(names.iter().filter(|name| !own.contains(&fold(name)))));
        let is_new_sheet = |name: &&String| {
            let is_it = |own: &String| own == ANY || own == *name || *own == names::of_sheet(name);
            !self.sheets.is_empty() && !self.sheets.iter().any(is_it)
        };
        let is_new_mark = |mark: &&String| !self.marks.is_empty() && !self.marks.contains(*mark);
        let is_shorter =
            |(part, width): (&Digits, &usize)| part.fewest.is_some_and(|it| it < *width);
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
        } else if seen.key_digits.iter().zip(&self.key_digits).any(is_shorter) {
            "has keys with fewer digits, so it may have lost their zeros in front. That is".into()
        } else if self.total_lines.is_some_and(|count| count != seen.total_lines) && !is_vouched {
            format!(
                "has {} lines with an amount below its rows, so it may be cut short, or have a row \
                 without its label. That is",
                seen.total_lines
            )
        } else {
            return if is_vouched { Ok(()) } else { self.check_unnamed(sheet) };
        };
        Err(sheet.text.refusal(format!(
            "{change} unlike its layout's sample; export it as before, or if the export has changed \
             for good, run `tidewater layout new` on it"
        )))
    }

    /// Refuses a column or a sheet whose name the layout lacks, and which may so be another than the
    /// sample's. Only `layout new` can mend that, since the name is nowhere else.
    fn check_unnamed(&self, sheet: &Sheet) -> Result<(), Error> {
        let by_position = (0..sheet.fields.len()).find(|&place| {
            let position = sheet.name_at(place);
            position != sheet.fields[place]
                && self.headers.iter().flatten().any(|name| *name == position)
                && sheet.ignores(place)
                && !sheet.ignores_by_name(place)
                && sheet.used_places().all(|used| used != place)
                && !sheet.lasting_name(place).contains(NUMBER)
        });
        // A sample in a workbook left no `in-sheet` only if its sheet's name had a digit.
        let may_be_another = |name: &&String| {
            let name = names::of_sheet(name);
            // Programs call their first sheet `Sheet1`, `Sheet0` or `Page1_1`.
            let stem = name.strip_suffix("1_1").or(name.strip_suffix(['0', '1']));
            let is_first = stem.is_some_and(|it| it.chars().all(char::is_alphabetic));
            let was_text = self.decimal.or(sheet.reading().decimal).is_some();
            !is_first && (name.contains(char::is_numeric) || !(was_text || name.contains(DATE)))
        };
        let is_open = self.is_pinned() && self.sheets.is_empty() && sheet.reading().sheet.is_none();
        let (what, cure) = if let Some(place) = by_position {
            (format!("column {}", sheet.name_at(place)), "ignore that column by its name")
        } else if is_open && sheet.text.sheet.as_ref().filter(may_be_another).is_some() {
            ("sheet".into(), "give --sheet")
        } else {
            return Ok(());
        };
        Err(sheet.text.refusal(format!(
            "its layout does not have the name of the {what}, so that may be another than the \
             sample's; run `tidewater layout new` again on a book that is right, or {cure}"
        )))
    }
}

/// The columns that a layout pins. pandas saves a frame's index only if rows were left out of it.
pub(super) fn pinned_places(sheet: &Sheet) -> impl Iterator<Item = usize> {
    let is_pinned = |name: &String| !name.is_empty() && !name.starts_with("__index_level_");
    sheet.fields.iter().enumerate().filter(move |(_, name)| is_pinned(name)).map(|(at, _)| at)
}

pub(super) fn spell_header<'a>(names: impl Iterator<Item = &'a str>) -> String {
    let spell = |name: &str| match name.contains([',', '"']) {
        true => format!("\"{}\"", name.replace('"', "\"\"")),
        false => name.into(),
    };
    Vec::from_iter(names.map(spell)).join(",")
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
            writeln!(f, "header = {}", spell_header(names.iter().map(String::as_str)))?;
        }
        self.sheets.iter().try_for_each(|name| writeln!(f, "in-sheet = {name}"))?;
        self.decimal.iter().try_for_each(|mark| writeln!(f, "decimal-mark = {mark}"))?;
        self.marks.iter().try_for_each(|mark| writeln!(f, "format-mark = {mark}"))?;
        self.total_lines.iter().try_for_each(|count| writeln!(f, "total-lines = {count}"))?;
        self.note_lines.iter().try_for_each(|words| writeln!(f, "note-line = {words}"))?;
        if self.key_digits.iter().any(|width| *width > 0) {
            let widths = Vec::from_iter(self.key_digits.iter().map(usize::to_string));
            writeln!(f, "key-digits = {}", widths.join(&DIVIDER.to_string()))?;
        }
        self.code_digits.iter().try_for_each(|count| writeln!(f, "code-digits = {count}"))
    }
}

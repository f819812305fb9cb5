//! Every column that is not empty has a role: the program reads it, or an option names it.
//!
//! Only the sender knows whether `type` holds sides or products, so nothing is inferred from a
//! column's name or values.

use crate::{
    Error, MAX_ERRORS,
    days::{Moment, is_same_day},
    rows::{IsLabel, Rows},
    sheet::{Sheet, fold},
    words::is_same_word,
};
use jiff::civil::Date;

/// Refuses a table that has a value in a column without a role, and names every such column.
/// `read` are the places that any of the program's tables has in this text.
pub(crate) fn check_roles(sheet: &Sheet, read: &[usize], is_label: IsLabel) -> Result<(), Error> {
    let has_role = |at: usize| read.contains(&at) || sheet.used_places().any(|used| used == at);
    let open = sheet.unread().filter(|(at, _)| !has_role(*at) && !sheet.ignores(*at));
    let mut empty: Vec<_> = open.map(|(at, _)| at).collect();
    let mut filled = Vec::new();
    let mut rows = sheet.rows();
    // A faulty row is refused for that, when the table is read.
    while !empty.is_empty() && rows.next_record() == Ok(true) && rows.footer(is_label).is_none() {
        if rows.check_row().is_ok() {
            let reached = empty.partition_point(|at| *at < rows.width());
            filled.extend(empty.extract_if(..reached, |at| rows.has_value(*at)));
        }
    }
    filled.sort_unstable();
    let mut names = Vec::new();
    for name in filled.iter().map(|at| sheet.name_at(*at).into_owned()) {
        names.extend((!names.contains(&name)).then_some(name));
    }
    if names.is_empty() {
        return Ok(());
    }
    let advice = |name: &String| {
        let typed = name.replace('\'', r"'\''");
        let options = match is_label {
            Some(_) => format!(
                "--negate '{typed}=VALUE', --where '{typed}=VALUE', --constant '{typed}=VALUE'"
            ),
            None => format!("--where '{typed}=VALUE'"),
        };
        let shown = if name.is_empty() {
            "one without a name, unless you must put quotes around a value".into()
        } else {
            format!("{name:?}")
        };
        format!("\n  {shown}: {options} or --ignore '{typed}'")
    };
    let roles = match is_label {
        Some(_) => {
            "--negate reverses the sign of one side, --where keeps one date or kind of row, \
             --constant demands one currency or unit, and --ignore says that it has no bearing on \
             the sums. `tidewater layout new` saves the options"
        }
        None => "--where keeps some rows, and --ignore says that the column does not matter",
    };
    let cause = format!(
        "these columns have no role; give each one:{}\n{roles}",
        names.iter().map(advice).collect::<String>()
    );
    Err(sheet.text.error(sheet.header.start, cause))
}

/// Lists the faults of several tables at once.
pub(crate) fn all_of(checks: impl Iterator<Item = Result<(), Error>>) -> Result<(), Error> {
    let mut faults = Vec::new();
    for fault in checks.filter_map(Result::err) {
        faults.extend((faults.len() < MAX_ERRORS && !faults.contains(&fault)).then_some(fault));
    }
    Error::any(faults)
}

/// Holds an input's rows to the options `constant` and `date`.
#[derive(Default)]
pub(crate) struct Constants {
    /// The latest field that had the right date. Most rows repeat it.
    day: Option<String>,
}

impl Constants {
    /// No value is quoted: with columns out of place, it could be an amount.
    pub fn check(&mut self, rows: &Rows, night: Option<Date>) -> Result<(), Error> {
        let sheet = rows.sheet;
        for (place, wanted) in &sheet.constants {
            if !is_same_word(rows.at(*place), wanted) {
                let name = &sheet.fields[*place];
                return Err(rows.error(format!(
                    "the column {name:?} has another value than --constant gives"
                )));
            }
        }
        let Some(place) = sheet.dated else { return Ok(()) };
        let (name, field) = (&sheet.fields[place], rows.at(place));
        if self.day.as_deref() == Some(field) {
            return Ok(());
        }
        let fault = match (Moment::of(field), night, &self.day) {
            (None, ..) => "has no date here; write one like 2030-01-31".into(),
            (Some(moment), Some(night), _) if !moment.day.dates().any(|own| own == night) => {
                format!(
                    "has another date than {night}, so this may be an old export; if the book is rightly \
                 of another day, give that with --expect-date"
                )
            }
            (_, None, Some(day)) if !is_same_day(day, field) => {
                format!("has several dates; keep one with --where '{}=DATE'", fold(name))
            }
            _ => {
                self.day = Some(field.into());
                return Ok(());
            }
        };
        Err(rows.error(format!("the column {name:?} {fault}")))
    }
}

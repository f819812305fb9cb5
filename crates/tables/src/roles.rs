//! Every column that is not empty has a role: the program reads it, or an option names it.
//!
//! Only the sender knows whether `type` holds sides or products, so nothing is inferred from a
//! column's name or values.

use crate::{
    Error, MAX_ERRORS,
    days::{Day, Moment, has_clock, is_same_date, is_same_day},
    filter::GIVE_ORDER,
    rows::{Fits, Rows},
    sheet::{Sheet, fold, ignores},
    words::is_same_word,
};
use jiff::civil::Date;

/// Refuses a table that has a value in a column without a role, and names every such column.
/// `read` are the places that any of the program's tables has in this text.
pub(crate) fn check_roles(sheet: &Sheet, read: &[usize], fits: Fits) -> Result<(), Error> {
    let has_role = |at: usize| read.contains(&at) || sheet.used_places().any(|used| used == at);
    let open = sheet.unread().filter(|(at, _)| !has_role(*at) && !sheet.ignores(*at));
    let mut empty: Vec<_> = open.map(|(at, _)| at).collect();
    let mut filled = Vec::new();
    let mut dated = Vec::new();
    let mut rows = sheet.rows();
    // A faulty row is refused for that, when the table is read.
    while !empty.is_empty() && rows.next_record() == Ok(true) && rows.footer(fits).is_none() {
        if rows.check_row().is_ok() {
            let reached = empty.partition_point(|at| *at < rows.width());
            for at in empty.extract_if(..reached, |at| rows.has_value(*at)) {
                filled.push(at);
                let is_date = Moment::of(rows.at(at), None).is_some_and(|day| !day.may_be_code);
                dated.extend(is_date.then(|| sheet.name_at(at).into_owned()));
            }
        }
    }
    filled.sort_unstable();
    let mut names = Vec::new();
    for name in filled.iter().map(|at| sheet.name_at(*at).into_owned()) {
        names.extend((!names.contains(&name)).then_some(name));
    }
    let outer = sheet
        .text
        .outer_columns
        .iter()
        .filter(|name| fits.is_some() && !ignores(sheet.reading(), name));
    let outer: Vec<_> = outer.cloned().collect();
    names.extend_from_slice(&outer);
    if names.is_empty() {
        return Ok(());
    }
    let advice = |name: &String| {
        let typed = name.replace('\'', r"'\''");
        let options = match fits {
            Some(_) if dated.contains(name) => format!("--date '{typed}', --where '{typed}=VALUE'"),
            Some(_) => format!(
                "--negate '{typed}=VALUE', --where '{typed}=VALUE', --constant '{typed}=VALUE'"
            ),
            None => format!("--where '{typed}=VALUE'"),
        };
        let shown = if name.is_empty() {
            "one without a name, unless you must put quotes around a value".into()
        } else if outer.contains(name) {
            format!("{name:?}, which is read from a folder such as {name}=VALUE in the file's path")
        } else {
            format!("{name:?}")
        };
        format!("\n  {shown}: {options} or --ignore '{typed}'")
    };
    let roles = match fits {
        Some(_) => {
            "--negate reverses the sign of one side, --date demands the night's date in every row, \
             --where keeps one date or kind of row, \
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
pub(crate) struct Constants {
    /// Whether a date such as `01/02/2030` may be the night's in either order.
    takes_any_order: bool,
    /// The latest field that had the right date. Most rows repeat it.
    field: Option<String>,
    /// The date of that field, in the zone that it came from.
    day: Option<String>,
}

impl Constants {
    pub fn new(takes_any_order: bool) -> Self {
        Self { takes_any_order, field: None, day: None }
    }

    /// No value is quoted: with columns out of place, it could be an amount.
    pub fn check(&mut self, rows: &Rows, night: Option<Date>) -> Result<(), Error> {
        let sheet = rows.sheet;
        let order = sheet.reading().date_order;
        for (place, wanted) in &sheet.constants {
            let field = rows.at(*place);
            // A time in UTC may be the midnight of the zone that it came from.
            let local = || {
                let own = rows.in_own_zone(*place).filter(|it| *it == it.start_of_day())?;
                (!has_clock(wanted)).then(|| own.date().to_string())
            };
            if !is_same_word(field, wanted)
                && !is_same_date(wanted, local().as_deref().unwrap_or(field), order)
            {
                let name = &sheet.fields[*place];
                return Err(rows.error(format!(
                    "the column {name:?} has another value than --constant gives"
                )));
            }
        }
        let Some(place) = sheet.dated else { return Ok(()) };
        let (name, field) = (&sheet.fields[place], rows.at(place));
        if self.field.as_deref() == Some(field) {
            return Ok(());
        }
        let local = rows.day_in_own_zone(place);
        let day = local.as_deref().unwrap_or(field);
        let fault = match (Moment::of(day, order).map(|moment| moment.day), night) {
            (None, _) if Moment::of(day, None).is_some() => {
                "has a date in another order than --date-order gives".into()
            }
            (None, _) => "has no date here; write one like 2030-01-31".into(),
            (Some(own), Some(night)) if !own.dates().any(|own| own == night) => format!(
                "has another date than {night}, so this may be an old export; if the book is rightly \
                 of another day, give that with --expect-date"
            ),
            (Some(Day::Unordered(_)), Some(_)) if !self.takes_any_order => {
                format!("has a date that can be read in several orders; {GIVE_ORDER}")
            }
            (_, None) if self.day.as_ref().is_some_and(|it| !is_same_day(it, day, order)) => {
                format!("has several dates; keep one with --where '{}=DATE'", fold(name))
            }
            _ => {
                (self.field, self.day) = (Some(field.into()), Some(day.into()));
                return Ok(());
            }
        };
        Err(rows.error(format!("the column {name:?} {fault}")))
    }
}

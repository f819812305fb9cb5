//! Refuses amounts of several dates or in several currencies, which parse well and do not add up.

pub(crate) mod days;
pub(crate) mod names;

use crate::{
    Error,
    lookalikes::look,
    rows::Rows,
    sheet::{Sheet, fold},
};
use days::{Moment, is_same_day};
use names::{
    bases_in, currency_in, date_rank, is_currency, is_missing, is_motley, is_own_date,
    names_currencies, names_the_base, names_the_quote, unit,
};
use std::collections::{BTreeMap, BTreeSet};

/// How many other values are told apart in a column that may hold currencies.
const MAX_OTHERS: usize = 8;

/// What an input's files say of all its amounts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Traits {
    /// Their currency, in capitals. Where columns name several, all of those.
    pub currency: Option<String>,
    /// Their reporting date, from the column that most surely holds it.
    pub date: Option<String>,
    /// That column's name.
    date_column: String,
    /// The one value of each column of dates or currencies, by its name.
    columns: BTreeMap<String, (Role, String)>,
}

impl Traits {
    /// Takes in those of a further file, unless its amounts cannot be added to the earlier ones.
    pub(crate) fn join(&mut self, other: Self) -> Result<(), String> {
        let refusal = |what: &str| {
            format!(
                "has another {what} than an earlier file of the book; leave one out, or name that \
                 column with --ignore if they do add up"
            )
        };
        for (name, (role, value)) in &other.columns {
            if self.columns.get(name).is_some_and(|(_, own)| !is_same_day(own, value)) {
                let what = if *role == Role::Date { "date" } else { "currency" };
                return Err(refusal(&format!("{what} under {name:?}")));
            }
        }
        // One file may have more such columns than another, and so name more currencies.
        let lacks =
            |a: &str, b: &str| a.split('/').any(|code| !b.split('/').any(|own| own == code));
        let currencies = self.currency.as_ref().zip(other.currency.as_ref());
        if currencies.is_some_and(|(a, b)| lacks(a, b) && lacks(b, a)) {
            return Err(refusal("currency"));
        }
        // A file that has the other's best column, and a better one, was compared above.
        let shares_column = self.columns.contains_key(&other.date_column)
            || other.columns.contains_key(&self.date_column);
        let dates = self.date.as_ref().zip(other.date.as_ref());
        if !shares_column && dates.is_some_and(|(a, b)| !is_same_day(a, b)) {
            return Err(refusal("date"));
        }
        // Dates under names that are not known cannot be paired, but one of them must be common.
        let is_common = |day| other.days().any(|own| is_same_day(own, day));
        if self.days().next().and(other.days().next()).is_some() && !self.days().any(is_common) {
            return Err(refusal("date"));
        }
        let rank = |traits: &Self| date_rank(&traits.date_column).unwrap_or(usize::MAX);
        if rank(&other) < rank(self) {
            (self.date, self.date_column) = (other.date, other.date_column);
        }
        let named = [self.currency.take(), other.currency].into_iter().flatten();
        self.currency = named.max_by_key(String::len);
        self.columns.extend(other.columns);
        Ok(())
    }

    /// Without those that are named as times, which may be the export's own.
    fn days(&self) -> impl Iterator<Item = &str> {
        let dates = self.columns.iter().filter(|(_, (role, _))| *role == Role::Date);
        let dates = dates.filter(|(name, _)| !name.contains("time") || date_rank(name).is_some());
        dates.map(|(_, (_, day))| &**day)
    }

    /// Whether a book has an earlier one's reporting date, given the dates noted of each.
    ///
    /// A note of an earlier release lists every date of its book. The reporting date is the first
    /// of those days, since an export is run after it.
    pub fn repeats_date(new: &[String], old: &[String]) -> bool {
        let old = old.iter().min_by_key(|date| Moment::of(date).map(|moment| moment.day));
        new.first().zip(old).is_some_and(|(new, old)| is_same_day(new, old))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Role {
    Date,
    Currency,
}

/// A column that is not read.
#[derive(Default)]
struct Watched {
    place: usize,
    /// What its name says that it holds.
    named: Option<Role>,
    may_be_dates: bool,
    may_be_currencies: bool,
    /// Its values are named after all sorts of things, and currencies may be among those.
    is_motley: bool,
    /// The first value, and where its row is.
    first: Option<(String, usize)>,
    /// Where the first row with another value is.
    other: Option<usize>,
    /// The latest value, and what it could be.
    latest: (String, Option<Role>),
    /// The rows with a value, and those with a date and with a currency's code.
    filled: u64,
    dates: u64,
    coded: u64,
    codes: BTreeSet<String>,
    /// Some of the values that are no such code.
    others: BTreeSet<String>,
}

impl Watched {
    fn note(&mut self, value: &str, offset: usize) {
        if value != self.latest.0 {
            self.meet(value, offset);
        }
        self.filled += u64::from(!is_missing(value));
        self.dates += u64::from(self.latest.1 == Some(Role::Date));
        self.coded += u64::from(self.latest.1 == Some(Role::Currency));
    }

    /// Takes in a value that differs from the row above's.
    fn meet(&mut self, value: &str, offset: usize) {
        let (first, _) = self.first.get_or_insert_with(|| (value.to_owned(), offset));
        let looks_alike = || self.named == Some(Role::Currency) && look(first) == look(value);
        if self.other.is_none() && !is_same_day(first, value) && !looks_alike() {
            self.other = Some(offset);
        }
        value.clone_into(&mut self.latest.0);
        // `Ron` is a trader.
        let is_one_case = || value == value.to_uppercase() || value == value.to_lowercase();
        self.latest.1 = if self.may_be_currencies && is_currency(value) && is_one_case() {
            self.codes.insert(value.to_uppercase());
            Some(Role::Currency)
        } else {
            if self.others.len() < MAX_OTHERS && !is_missing(value) {
                self.others.insert(value.to_owned());
            }
            (self.may_be_dates && Moment::of(value).is_some()).then_some(Role::Date)
        };
    }

    /// What the column holds, by its name or else by most of its values.
    fn role(&self) -> Option<Role> {
        let is_half = |count: u64| count > 0 && 2 * count >= self.filled;
        let has_most_codes = self.codes.len() > self.others.len() && self.others.len() < MAX_OTHERS;
        let has_codes =
            (is_half(self.coded) || has_most_codes) && (!self.is_motley || self.others.is_empty());
        self.named
            .or(is_half(self.dates).then_some(Role::Date))
            .or(has_codes.then_some(Role::Currency))
    }
}

/// Watches the columns that are not read for amounts in several currencies or of several dates.
pub(crate) struct Mixture<'a> {
    sheet: &'a Sheet<'a>,
    columns: Vec<Watched>,
    /// The currency in the name of the amounts' column.
    unit: Option<String>,
}

impl<'a> Mixture<'a> {
    /// The amounts are in the sheet's last wanted column.
    pub fn new(sheet: &'a Sheet) -> Self {
        let amounts = || sheet.places.last().into_iter().flatten().map(|at| &sheet.fields[*at]);
        let unit = amounts().find_map(|name| currency_in(name));
        let is_converted = unit.is_some() || amounts().any(|name| names_the_base(name));
        // `base_ccy` is the first of a pair only beside the second.
        let is_paired = sheet.fields.iter().any(|name| names_the_quote(name))
            && !amounts().flat_map(|name| bases_in(name)).any(|base| base == "base");
        let is_target = |name| bases_in(name).any(|base| base != "base" || !is_paired);
        let columns = sheet.unread().filter_map(|(place, name)| {
            // Converted amounts still differ if the currency that they were converted to does.
            let is_converted = is_converted && (unit.is_some() || !is_target(name));
            let named = (date_rank(name).map(|_| Role::Date))
                .or((!is_converted && names_currencies(name)).then_some(Role::Currency));
            let may_be_dates = named.is_none() && !is_own_date(name);
            let may_be_currencies = named.is_none() && !is_converted;
            let watched = Watched {
                place,
                named,
                may_be_dates,
                may_be_currencies,
                is_motley: is_motley(name),
                ..Watched::default()
            };
            (named.is_some() || may_be_dates || may_be_currencies).then_some(watched)
        });
        Self { sheet, columns: columns.collect(), unit }
    }

    pub fn note(&mut self, rows: &Rows) -> Result<(), Error> {
        for column in &mut self.columns {
            if column.named.is_some() {
                rows.check_calculated(column.place)?;
            }
            let value = unit(rows.at(column.place));
            if !value.is_empty() {
                column.note(value, rows.offset);
            }
        }
        Ok(())
    }

    /// The values are not quoted: with columns out of place, they could be amounts.
    pub fn check(self, amount: &str) -> Result<Traits, Error> {
        let text = self.sheet.text;
        let faults = self.columns.iter().filter_map(|column| {
            let (role, other) = column.role().zip(column.other)?;
            let first = text.line(column.first.as_ref()?.1);
            let name = &self.sheet.fields[column.place];
            let (mixed, way_out) = match role {
                Role::Date => ("of several dates", format!("keep one with --where '{name}=DATE'")),
                Role::Currency => (
                    "in several currencies",
                    format!("take a converted column with --column {amount}=NAME"),
                ),
            };
            let cause = format!(
                "the column {name:?} differs from line {first}, so figures {mixed} would be \
                 added; {way_out}, or give --ignore '{name}' if they do add up"
            );
            Some(text.error(other, cause))
        });
        Error::any(faults.take(crate::MAX_ERRORS).collect())?;
        Ok(self.traits())
    }

    fn traits(&self) -> Traits {
        let mut traits = Traits::default();
        let mut best_date = usize::MAX;
        // The codes of the columns that are named as currencies, as the base one, and otherwise.
        let mut codes: [BTreeSet<String>; 3] = Default::default();
        for column in &self.columns {
            let Some((role, (value, _))) = column.role().zip(column.first.as_ref()) else {
                continue;
            };
            let name = &self.sheet.fields[column.place];
            let value = value.to_uppercase();
            if let Some(rank) = date_rank(name).filter(|rank| *rank < best_date) {
                best_date = rank;
                (traits.date, traits.date_column) = (Some(value.clone()), fold(name));
            }
            if role == Role::Currency {
                let kind = column.named.map_or(2, |_| usize::from(names_the_base(name)));
                codes[kind].insert(value.clone());
            }
            traits.columns.insert(fold(name), (role, value));
        }
        let surest = codes.into_iter().find(|codes| !codes.is_empty());
        traits.currency = self.unit.clone().or(surest.map(|codes| Vec::from_iter(codes).join("/")));
        traits
    }
}

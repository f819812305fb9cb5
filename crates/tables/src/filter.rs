//! The option `where`.

use crate::{
    DateOrder, Error, Source,
    days::{
        Moment, are_a_day_apart, has_clock, is_same_day, is_same_moment, is_that_day_elsewhere,
        may_be_that_day, without_time,
    },
    decimal::is_number,
    lookalikes::look,
    words::{is_currency, is_missing, is_respelled, is_same_text},
};
use jiff::civil::Date;
use std::collections::BTreeSet;

/// Stands for the night's date in a filter's value.
pub(crate) const NIGHT: &str = "{date}";

/// The way out of a date such as `01/02/2030`.
pub(crate) const GIVE_ORDER: &str =
    "give --date-order dmy, mdy or ymd, or a line such as `date-order = dmy` in the layout";

/// Settles the date of a book's file: the one that its options give, or else that in the session's
/// name. Its filters then have it in place of [`NIGHT`].
pub(crate) fn set_date(file: &mut Source, session: Option<&str>) -> Result<(), Error> {
    let date = match file.reading.expect_date.as_deref().map(str::parse::<Date>) {
        Some(given) => {
            Some(given.map_err(|_| file.error("--expect-date takes a day like 2030-01-31"))?)
        }
        None => session.and_then(date_in_name),
    };
    let date = date.map(|date| date.to_string());
    if date.is_none() && file.reading.filters.values().any(|value| value.contains(NIGHT)) {
        return Err(
            file.error("is filtered by the night's date, and none is known; give --expect-date")
        );
    }
    let values = file.reading.filters.values_mut();
    values.for_each(|value| *value = value.replace(NIGHT, date.as_deref().unwrap_or_default()));
    file.reading.expect_date = date;
    Ok(())
}

/// The one day that a session's name has, as `2030-01-31` or else as `20300131`.
fn date_in_name(name: &str) -> Option<Date> {
    let day = |text: &str| Moment::of(text, None)?.day.known();
    let pieces = (0..name.len()).filter_map(|at| name.get(at..at + 10));
    let dashed = pieces.filter_map(|it| day(it).filter(|date| date.to_string() == it));
    let mut dates: BTreeSet<_> = dashed.collect();
    if dates.is_empty() {
        dates.extend(name.split(|c: char| !c.is_ascii_digit()).filter_map(day));
    }
    dates.pop_first().filter(|_| dates.is_empty())
}

/// A value that a row must have to be kept.
pub(crate) struct Filter<'a> {
    pub place: usize,
    pub value: &'a str,
    order: Option<DateOrder>,
    kind: Kind<'a>,
    /// The value has a time of day.
    pub has_clock: bool,
    /// The options say that a row is no part of the table if the filter cannot tell.
    pub drops_doubts: bool,
}

enum Kind<'a> {
    /// The column holds identifiers, whose letter case matters. With how the value looks.
    Label(String),
    Day(Moment<'a>),
    /// With how the value looks.
    Word(String),
}

/// What a filter makes of a field.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Match {
    Keeps,
    Drops,
    /// The filter cannot tell. With what the field is, and how to mend it.
    Doubts(&'static str, &'static str),
}

const BLANK: Match = Match::Doubts("is blank", "fill it in");
const NO_VALUE: Match = Match::Doubts("has no value", "fill it in");
const MISSPELLED: Match = Match::Doubts("is spelled in another way", "spell it as the others");
/// `--ignore` does not drop such a row, since all of a day's rows may be like it.
pub(crate) const UNORDERED: Match =
    Match::Doubts("has a date that can be read in several orders", GIVE_ORDER);
/// The doubt about a row of the wanted day at another time. Such rows may be the rest of one
/// export, or a second snapshot of the same positions.
const OTHER_TIME: Match =
    Match::Doubts("has the wanted day at another time", "give the day alone to keep all its rows");
const OTHER_ZONE: Match =
    Match::Doubts("may have the wanted day in another zone", "write all times in one zone");

impl<'a> Filter<'a> {
    pub fn new(
        place: usize,
        value: &'a str,
        order: Option<DateOrder>,
        is_read: bool,
        drops_doubts: bool,
    ) -> Self {
        let kind = match Moment::of(value, order).filter(|day| !day.may_be_code) {
            _ if is_read => Kind::Label(look(value)),
            Some(moment) => Kind::Day(moment),
            None => Kind::Word(look(value)),
        };
        Self { place, value, order, kind, has_clock: has_clock(value), drops_doubts }
    }

    pub fn keeps(&self, field: &str) -> bool {
        self.judge(field) == Match::Keeps
    }

    pub fn is_on_labels(&self) -> bool {
        matches!(self.kind, Kind::Label(_))
    }

    /// As [`Filter::judge`]. A day alone names no zone, so it has that of a field that is `kept`.
    pub fn judge_beside(&self, field: &str, kept: &str) -> Match {
        let is_day = matches!(self.kind, Kind::Day(_)) && !self.has_clock && kept.contains(':');
        match self.judge(field) {
            Match::Drops if is_day && is_that_day_elsewhere(kept, field, self.order) => OTHER_ZONE,
            own => own,
        }
    }

    /// A row is dropped only if its value is surely another one.
    pub fn judge(&self, field: &str) -> Match {
        match &self.kind {
            _ if field == self.value => Match::Keeps,
            _ if field.is_empty() => BLANK,
            _ if is_missing(field) && !is_missing(self.value) => NO_VALUE,
            // Among words, these may be a region or a kind of netting.
            _ if ["NA", "None"].contains(&field) && is_number(self.value) => NO_VALUE,
            Kind::Label(wanted) if looks_like(field, wanted) => MISSPELLED,
            Kind::Label(_) if is_number(self.value) && is_respelled(self.value, field) => {
                MISSPELLED
            }
            Kind::Label(_) => Match::Drops,
            _ if is_same_text(field, self.value) => Match::Keeps,
            _ if self.has_clock && is_same_moment(self.value, field, self.order) => Match::Keeps,
            _ if self.has_clock
                && may_be_that_day(self.value, field, self.order)
                && !is_same_day(self.value, field, self.order) =>
            {
                OTHER_ZONE
            }
            _ if self.has_clock
                && are_a_day_apart(self.value, field, self.order)
                && !may_be_that_day(self.value, field, self.order) =>
            {
                Match::Drops
            }
            Kind::Day(wanted) => {
                let Some(found) = Moment::of(field, self.order) else { return MISSPELLED };
                match wanted.day.is(found.day) {
                    None => UNORDERED,
                    // `09-Jan-27` usually has its day first, whatever the order of the others.
                    Some(false) if found.names_month && is_same_day(field, self.value, None) => {
                        MISSPELLED
                    }
                    Some(false) => Match::Drops,
                    Some(true) if !wanted.covers(&found) => OTHER_TIME,
                    Some(true) => Match::Keeps,
                }
            }
            Kind::Word(_)
                if (field.contains(':') || is_day(field))
                    && self.value.contains(char::is_numeric)
                    && is_same_day(field, self.value, self.order) =>
            {
                if without_time(self.value) == self.value { Match::Keeps } else { OTHER_TIME }
            }
            Kind::Word(wanted) if self.may_be_meant(field, wanted) => MISSPELLED,
            // A value that is not understood may be any day.
            Kind::Word(_)
                if is_day(field)
                    && self.value.contains(char::is_numeric)
                    && Moment::of(self.value, self.order).is_none() =>
            {
                MISSPELLED
            }
            Kind::Word(_) => Match::Drops,
        }
    }

    /// Whether a field may be the value in another spelling. `wanted` is how the value looks.
    fn may_be_meant(&self, field: &str, wanted: &str) -> bool {
        let is_code = field.len() == 3 && field.bytes().all(|byte| byte.is_ascii_alphabetic());
        let is_day = || {
            Moment::of(field, self.order).is_some() || field.split('.').next() == Some(self.value)
        };
        let day = |text| Moment::of(text, self.order).map(|moment| moment.day);
        looks_like(field, wanted)
            || day(self.value)
                .is_some_and(|own| day(field).is_some_and(|day| own.is(day) != Some(false)))
            || is_respelled(self.value, field)
            || (is_currency(self.value) && !is_code)
            || (is_serial(self.value) && is_day())
    }
}

fn looks_like(field: &str, wanted: &str) -> bool {
    match field.bytes().all(|byte| byte.is_ascii_alphanumeric()) {
        true => field.eq_ignore_ascii_case(wanted),
        false => look(field) == wanted,
    }
}

/// A workbook's date without its format is a count of days.
fn is_serial(value: &str) -> bool {
    value.len() == 5 && value.bytes().all(|byte| byte.is_ascii_digit())
}

/// Whether a field is a date, and could be no code.
fn is_day(field: &str) -> bool {
    Moment::of(field, None).is_some_and(|moment| !moment.may_be_code)
}

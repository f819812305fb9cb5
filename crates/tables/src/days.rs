//! The day that a field names, however it is spelled and whatever time follows it.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

const MONTHS: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];
const WEEKDAYS: [&str; 7] =
    ["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"];
/// No date with its time and zone is longer.
const MAX_BYTES: usize = 64;

/// The order of the numbers in a date such as `01/02/30`. One that starts with a whole year needs none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum DateOrder {
    /// Day, month, year.
    Dmy,
    /// Month, day, year.
    Mdy,
    /// Year, month, day.
    Ymd,
}

impl DateOrder {
    pub(crate) const ALL: [Self; 3] = [Self::Dmy, Self::Mdy, Self::Ymd];

    fn read(self, [a, b, c]: [u32; 3]) -> Option<Date> {
        checked(match self {
            Self::Dmy => [c, b, a],
            Self::Mdy => [c, a, b],
            Self::Ymd => [a, b, c],
        })
    }
}

/// A year, a month and a day.
type Date = [u32; 3];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Day {
    Known(Date),
    /// The numbers of a date such as 01/02/2030, which can be read in several orders.
    Unordered([u32; 3]),
}

/// A field that names a day.
pub(crate) struct Moment<'a> {
    pub day: Day,
    /// The time of day as it is spelled, if there is one, with all that follows it.
    pub time: &'a str,
    /// Where the date ends within that, if the time came early: how many bytes are left at the start
    /// of its last unbroken parts, and after them.
    date_in_time: Option<[usize; 2]>,
    /// Three short numbers, as in `10.1.20`, may as well be a code, and so may a row of digits.
    pub may_be_code: bool,
    /// Whether the field's month is a word, so it needs no order unless its year comes first.
    pub names_month: bool,
}

#[derive(Clone, Copy)]
enum DatePart {
    Year(u32),
    Month(u32),
    /// One or two digits.
    Short(u32),
}

impl<'a> Moment<'a> {
    pub fn of(text: &'a str, order: Option<DateOrder>) -> Option<Self> {
        if !(6..=MAX_BYTES).contains(&text.len()) {
            return None;
        }
        let mut parts = [DatePart::Short(0); 3];
        let mut count = 0;
        let mut time = "";
        let mut date_in_time: Option<[usize; 2]> = None;
        let mut rest = text;
        while count < 3 {
            // In `17:00 Jan-31 2030` the dash goes on with the date, and is no sign.
            if !time.is_empty()
                && (date_in_time.is_none() || rest.starts_with(' '))
                && let Some(after) = after_offset(rest)
            {
                (rest, date_in_time) = (after, None);
            }
            let token = rest.trim_start_matches([' ', '-', '/', '.', ',', '\u{a0}']);
            let is_attached = count > 0 && token.len() == rest.len();
            let start = date_in_time.take().map_or(token.len(), |[start, _]| start);
            let is_number = token.as_bytes().first()?.is_ascii_digit();
            let is_alike = |c: char| if is_number { c.is_ascii_digit() } else { c.is_alphabetic() };
            let word;
            (word, rest) = token.split_at(token.find(|c| !is_alike(c)).unwrap_or(token.len()));
            parts[count] = match (is_number, word.len()) {
                (_, 0) => return None,
                (false, _) if let Some(month) = place_among(&MONTHS, word) => {
                    DatePart::Month(month + 1)
                }
                // The zone or half of the day, after a time that came early.
                (false, 1..=4) if !time.is_empty() => continue,
                (false, _) if count == 0 && place_among(&WEEKDAYS, word).is_some() => continue,
                (false, _) if is_attached && ["st", "nd", "rd", "th"].contains(&word) => continue,
                // In `31JAN30:17:00:00` the first number before a colon is the year.
                (true, 1 | 2) if rest.starts_with(':') && !is_attached => {
                    time = if time.is_empty() { token } else { time };
                    rest = &token[token.find(' ')?..];
                    continue;
                }
                (true, 1 | 2) => DatePart::Short(word.parse().ok()?),
                (true, 4) => DatePart::Year(word.parse().ok()?),
                (true, 8 | 12 | 14) if count == 0 => {
                    let [year, month, day] = [0..4, 4..6, 6..8].map(|at| word[at].parse().ok());
                    parts = [DatePart::Year(year?), DatePart::Short(month?), DatePart::Short(day?)];
                    rest = &token[8..];
                    break;
                }
                _ => return None,
            };
            count += 1;
            date_in_time = (!time.is_empty()).then_some([start, rest.len()]);
        }
        if !rest.is_empty() {
            let late = time_in(rest)?;
            time = if time.is_empty() { late } else { time };
        }
        let is_short =
            time.is_empty() && parts.iter().all(|part| matches!(part, DatePart::Short(_)));
        let may_be_code = is_short || text.bytes().all(|byte| byte.is_ascii_digit());
        let names_month = parts.iter().any(|part| matches!(part, DatePart::Month(_)));
        Some(Self { day: Day::of(parts, order)?, time, date_in_time, may_be_code, names_month })
    }

    /// Whether a moment of the same day is at this one's time, if this one gives any. Programs write
    /// midnight for a day that has no time.
    pub fn covers(&self, other: &Self) -> bool {
        let is_midnight_in = |zone| other.time.is_empty() || other.zone_at_midnight() == Some(zone);
        !self.time.contains(|c: char| c.is_ascii_digit())
            || self.time == other.time
            || self.clock().is_some_and(|own| other.clock() == Some(own))
            || self.zone_at_midnight().is_some_and(is_midnight_in)
    }

    /// The field's time of day, whether or not that is spelled to the second, and what follows it.
    fn clock(&self) -> Option<(jiff::civil::Time, &'a str)> {
        let rest = self.time.trim_start_matches(|c: char| c.is_ascii_digit() || ":.".contains(c));
        Some((self.time[..self.time.len() - rest.len()].parse().ok()?, rest))
    }

    /// Whether no part of the date comes after the time.
    pub fn ends_with_its_time(&self) -> bool {
        self.date_in_time.is_none()
    }

    /// What follows the clock, if that shows only zeros.
    pub fn zone_at_midnight(&self) -> Option<&'a str> {
        let rest = self.time.trim_start_matches(['0', ':', '.']);
        (!rest.starts_with(|c: char| c.is_ascii_digit())).then_some(rest)
    }
}

/// Which of these names a word is, in full or by three letters or more.
fn place_among(names: &[&str], word: &str) -> Option<u32> {
    let starts = |name: &&str| name.get(..word.len()).is_some_and(|s| s.eq_ignore_ascii_case(word));
    names.iter().position(starts).filter(|_| word.len() >= 3).map(|place| place as u32)
}

/// What follows an offset such as `-8`, `+0900` or `-03:30`, if the text starts with one and goes on.
fn after_offset(text: &str) -> Option<&str> {
    let offset = text.trim_start().strip_prefix(['+', '-'])?;
    let rest = offset.trim_start_matches(|c: char| c.is_ascii_digit() || c == ':');
    (rest.len() < offset.len() && rest.starts_with([' ', ','])).then_some(rest)
}

/// What follows a date, if it is a time of day or a zone.
fn time_in(rest: &str) -> Option<&str> {
    let time = rest.trim_start_matches([' ', ',', 'T', 't', ':', '-', '_', '+', '\u{a0}']);
    let after = time.trim_start_matches(|c: char| c.is_ascii_digit());
    let is_half = is_half_of_day(after.trim());
    let is_time = match time.len() - after.len() {
        0 => time == "Z",
        1 | 2 => is_half || after.starts_with([':', '.']),
        digits => digits == 4 || digits == 6,
    };
    is_time.then_some(time)
}

impl Day {
    fn of(parts: [DatePart; 3], order: Option<DateOrder>) -> Option<Self> {
        use DatePart::*;
        let date = match parts {
            [Short(year), Month(month), Short(day)] if order == Some(DateOrder::Ymd) => {
                checked([year, month, day])?
            }
            [Year(year), Short(month) | Month(month), Short(day)]
            | [Short(day), Month(month), Year(year) | Short(year)]
            | [Month(month), Short(day), Year(year) | Short(year)] => checked([year, month, day])?,
            [Short(a), Short(b), Year(c) | Short(c)] if let Some(order) = order => {
                order.read([a, b, c])?
            }
            [Short(a), Short(b), Year(c) | Short(c)] => {
                let mut readings = readings([a, b, c]);
                let first = readings.next()?;
                if readings.any(|other| other != first) {
                    return Some(Self::Unordered([a, b, c]));
                }
                first
            }
            _ => return None,
        };
        Some(Self::Known(date))
    }

    /// The day's date, if it can be only one.
    pub fn known(self) -> Option<jiff::civil::Date> {
        self.dates().next().filter(|_| matches!(self, Self::Known(_)))
    }

    /// Each date that it may be.
    pub fn dates(self) -> impl Iterator<Item = jiff::civil::Date> {
        let dates: Vec<_> = match self {
            Self::Known(date) => vec![date],
            Self::Unordered(numbers) => readings(numbers).collect(),
        };
        dates.into_iter().flat_map(|[y, m, d]| jiff::civil::Date::new(y as i16, m as i8, d as i8))
    }

    /// Whether two days are the same, if that can be told. One column has one order of its numbers.
    pub fn is(self, other: Self) -> Option<bool> {
        match (self, other) {
            (Self::Known(date), Self::Unordered(numbers))
            | (Self::Unordered(numbers), Self::Known(date)) => {
                readings(numbers).all(|reading| reading != date).then_some(false)
            }
            (Self::Unordered(own), Self::Unordered(numbers))
                if (own[2] < 100) != (numbers[2] < 100) =>
            {
                readings(own).all(|a| readings(numbers).all(|b| a != b)).then_some(false)
            }
            _ => Some(self == other),
        }
    }
}

fn readings(numbers: [u32; 3]) -> impl Iterator<Item = Date> {
    DateOrder::ALL.into_iter().filter_map(move |order| order.read(numbers))
}

fn checked([year, month, day]: Date) -> Option<Date> {
    let year = if year < 100 { 2000 + year } else { year };
    let is_valid =
        (1900..2200).contains(&year) && (1..=12).contains(&month) && (1..=31).contains(&day);
    // Ledgers write the last day of all for "never".
    (is_valid || [year, month, day] == [9999, 12, 31]).then_some([year, month, day])
}

/// Whether two fields of a column of dates surely name one day. Either may be no date.
pub(crate) fn is_same_day(a: &str, b: &str, order: Option<DateOrder>) -> bool {
    let (day, other) = (without_time(a), without_time(b));
    day.eq_ignore_ascii_case(other)
        || Moment::of(a, order)
            .zip(Moment::of(b, order))
            .is_some_and(|(a, b)| a.day.is(b.day) == Some(true))
        || is_same_moment(a, b, order)
}

/// Whether a field is the wanted day or time in another spelling. A day is also its midnight.
pub(crate) fn is_same_date(wanted: &str, field: &str, order: Option<DateOrder>) -> bool {
    let [own, found] = [wanted, field].map(|it| Moment::of(it, order).filter(|it| !it.may_be_code));
    let is_same =
        |(a, b): (Moment, Moment)| a.day.is(b.day) == Some(true) && a.covers(&b) && b.covers(&a);
    own.zip(found).is_some_and(is_same) || is_same_moment(wanted, field, order)
}

/// Whether two times with their offsets are one, although their clocks or days may differ.
pub(crate) fn is_same_moment(a: &str, b: &str, order: Option<DateOrder>) -> bool {
    instant(a, order).is_some_and(|own| instant(b, order) == Some(own))
}

/// Whether two times in different zones are a whole day apart, even the short one of a spring.
pub(crate) fn are_a_day_apart(a: &str, b: &str, order: Option<DateOrder>) -> bool {
    let zone = |text| Clock::of(text).map(|clock| clock.bare_zone);
    let is_far = |(a, b): (jiff::Timestamp, _)| a.duration_since(b).abs().as_hours() >= 23;
    zone(a) != zone(b) && instant(a, order).zip(instant(b, order)).is_some_and(is_far)
}

/// Whether a time in another zone may be on the wanted one's day, although it shows another.
pub(crate) fn may_be_that_day(wanted: &str, found: &str, order: Option<DateOrder>) -> bool {
    let Some((own, other)) = Clock::of(wanted).zip(Clock::of(found)) else { return false };
    if own.bare_zone == other.bare_zone {
        return false;
    }
    // The same clock on another day is that day's export, also once the clocks have changed, unless
    // the offsets are a day apart.
    if own.time == other.time {
        let by_offset =
            |text, clock: &Clock| at(text, clock.time, clock.zone.split(' ').next()?, order);
        return by_offset(wanted, &own).is_some_and(|it| by_offset(found, &other) == Some(it));
    }
    if let Some((midnight, found)) = at(wanted, "00:00", own.zone, order).zip(instant(found, order))
    {
        return (0..24 * 3600).contains(&(found.as_second() - midnight.as_second()));
    }
    let are_near = |(a, b): (Moment, Moment)| {
        a.day.dates().any(|a| b.day.dates().any(|b| (a - b).get_days().abs() <= 1))
    };
    Moment::of(wanted, order).zip(Moment::of(found, order)).is_none_or(are_near)
}

/// Whether a time is on the wanted one's day, in a zone that differs by more than summer time does.
pub(crate) fn is_that_day_elsewhere(wanted: &str, found: &str, order: Option<DateOrder>) -> bool {
    let midnight = |text| at(wanted, "00:00", Clock::of(text)?.zone, order);
    let is_far = |(a, b): (jiff::Timestamp, _)| a.duration_since(b).abs().as_mins() > 60;
    midnight(wanted).zip(midnight(found)).is_some_and(is_far)
        && may_be_that_day(wanted, found, order)
}

fn instant(text: &str, order: Option<DateOrder>) -> Option<jiff::Timestamp> {
    Clock::of(text).and_then(|Clock { time, zone, .. }| at(text, time, zone, order))
}

/// A time on a text's day, if its whole zone is `UTC` or an offset. Other names are ambiguous.
fn at(text: &str, time: &str, zone: &str, order: Option<DateOrder>) -> Option<jiff::Timestamp> {
    let offset = if zone == "UTC" { "Z" } else { Some(zone).filter(|own| !own.is_empty())? };
    format!("{}T{time}{offset}", Moment::of(text, order)?.day.known()?).parse().ok()
}

pub(crate) fn has_clock(text: &str) -> bool {
    Clock::of(text).is_some()
}

/// A time of day and its zone, as they are spelled.
struct Clock<'a> {
    /// With any half of the day.
    time: &'a str,
    /// All that follows the time.
    zone: &'a str,
    /// The same before and after a date or a count, which are no part of a zone.
    bare_zone: [&'a str; 2],
}

impl<'a> Clock<'a> {
    fn of(text: &'a str) -> Option<Self> {
        let is_digit = |c: char| c.is_ascii_digit();
        let moment = Moment::of(text, None);
        let tail = match &moment {
            Some(moment) => moment.time,
            None => {
                let (before, _) = text.split_once(':').filter(|it| it.1.starts_with(is_digit))?;
                &text[before.trim_end_matches(is_digit).len()..]
            }
        };
        let clock = tail.trim_start_matches(|c: char| is_digit(c) || ":.,".contains(c));
        let mut rest = clock.trim_start();
        if let Some((half, after)) = rest.split_at_checked(2)
            && is_half_of_day(half)
        {
            rest = after;
        }
        let time = tail[..tail.len() - rest.len()].trim_end();
        // A label such as `17:00 final` has no day.
        let has_day = text.matches(is_digit).count() > time.matches(is_digit).count();
        let words = rest.trim_end_matches(is_digit);
        let is_counted = tail == text && words.ends_with(' ') && !words.contains(is_digit);
        let bare_zone = match moment.and_then(|moment| moment.date_in_time) {
            Some([start, end]) => {
                [&rest[..rest.len().saturating_sub(start)], &text[text.len() - end..]]
            }
            None if is_counted => [words, ""],
            None => [rest, ""],
        };
        let clock = Self { time, zone: rest.trim(), bare_zone: bare_zone.map(str::trim) };
        (has_day && tail.starts_with(is_digit)).then_some(clock)
    }
}

fn is_half_of_day(word: &str) -> bool {
    ["am", "pm"].iter().any(|half| half.eq_ignore_ascii_case(word))
}

/// The text before the time of a date that is not understood, as in `31 janv. 2030 17:00`.
pub(crate) fn without_time(moment: &str) -> &str {
    let is_digits = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
    // A workbook's date without its format counts days.
    if let Some((days, part)) = moment.split_once('.')
        && days.len() == 5
        && is_digits(days)
        && is_digits(part)
    {
        return days;
    }
    let Some((before, after)) = moment.split_once(':') else { return moment };
    let Some((day, hour)) = before.rsplit_once([' ', 'T']) else { return moment };
    // In `31OKT2030:00:00` the year is no hour, and in `17:00 2030` it is yet to come.
    let has_year = after.split(' ').any(|word| word.len() == 4 && is_digits(word));
    if hour.len() <= 2 && is_digits(hour) && !has_year { day.trim_end() } else { moment }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_day_is_known_in_every_usual_spelling() {
        for text in [
            "2030-01-31",
            "2030-01-31 17:00:00.123",
            "2030-01-31T17:00:00+01:00",
            "2030-01-31-17.00.00.000000",
            "2030/1/31 5 PM",
            "20300131",
            "20300131T170000Z",
            "20300131170000",
            "31/01/2030, 17:00",
            "17:00 31.01.2030",
            "1/31/2030 5:00:00 PM",
            "Jan 31 2030  9:59PM",
            "January 31st, 2030",
            "31JAN2030:00:00:00",
            "31JAN30:17:00:00",
            "31-JAN-30 05.00.00.000000 PM",
            "Thu Jan 31 17:00:00 UTC 2030",
            "17:00 Jan-31 2030",
            "17:00 - 2030-01-31 +0100",
        ] {
            assert!(
                Moment::of(text, None).is_some_and(|m| m.day == Day::Known([2030, 1, 31])),
                "{text}"
            );
        }
        for text in ["47514", "2030-01", "2030-13-01", "2030-01-31 EOD", "12345678", "1,234.50"] {
            assert!(Moment::of(text, None).is_none(), "{text}");
        }
    }

    #[test]
    fn the_order_of_day_and_month_is_not_guessed() {
        let is = |a, b| Moment::of(a, None).unwrap().day.is(Moment::of(b, None).unwrap().day);
        assert_eq!(is("01/02/2030", "1/2/2030 17:00"), Some(true));
        assert_eq!(is("01/02/2030", "02/01/2030"), Some(false));
        assert_eq!(is("01/02/2030", "2030-02-01"), None);
        assert_eq!(is("01/02/2030", "01/02/30"), None);
        assert_eq!(is("01/02/2030", "2030-02-02"), Some(false));
    }
}

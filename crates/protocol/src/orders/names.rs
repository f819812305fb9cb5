//! The names that standing orders give their sessions, and which sessions belong together by them.

use jiff::{
    Timestamp,
    civil::{Date, Time},
    tz::Offset,
};

/// Where the digits of `YYYY-MM-DD` and of `-HHMMSS` or `-HHMM` are.
const DATE: &str = "0000-00-00";
const TIMES: [&str; 2] = ["-000000", "-0000"];

/// The name of an order's session. Only an order with several cut-offs a day gives the `time`.
pub fn session_name(prefix: &str, date: Date, time: Option<Time>) -> String {
    match time {
        None => format!("{prefix}-{date}"),
        Some(time) if time.second() == 0 => format!("{prefix}-{date}{}", time.strftime("-%H%M")),
        Some(time) => format!("{prefix}-{date}{}", time.strftime("-%H%M%S")),
    }
}

/// The date in a name that an order with this prefix could have given, or in that of a rerun.
pub fn date_in(name: &str, prefix: &str) -> Option<Date> {
    let rest = name.strip_prefix(prefix)?.strip_prefix('-')?;
    Date::strptime("%Y-%m-%d", rest.get(..DATE.len())?).ok()
}

/// Whether an order with this prefix could give a night this very name, under some timetable.
pub fn is_night_of(name: &str, prefix: &str) -> bool {
    night_in(name, prefix).is_some()
}

/// A day as names spell it.
pub fn utc_date(unix_s: u64) -> String {
    let time = i64::try_from(unix_s).ok().and_then(|it| Timestamp::from_second(it).ok());
    time.unwrap_or(Timestamp::MAX).strftime("%F").to_string()
}

/// Whether an order could have given it to a session with this cut-off. A time in its name must be that, in some time zone.
pub fn was_night_of(name: &str, prefix: &str, cutoff_unix_s: Option<u64>) -> bool {
    let Some((date, time)) = night_in(name, prefix) else { return false };
    let Some(time) = time else { return true };
    let local = Offset::UTC.to_timestamp(date.to_datetime(time)).ok();
    local.zip(cutoff_unix_s).is_some_and(|(local, cutoff_s)| {
        let offset_s = i128::from(local.as_second()) - i128::from(cutoff_s);
        offset_s % 900 == 0 && (-12 * 3600..=14 * 3600).contains(&offset_s)
    })
}

fn night_in(name: &str, prefix: &str) -> Option<(Date, Option<Time>)> {
    let date = date_in(name, prefix)?;
    let rest = &name[prefix.len() + 1 + DATE.len()..];
    let time = ["-%H%M%S", "-%H%M"].iter().find_map(|shape| Time::strptime(shape, rest).ok());
    (name == session_name(prefix, date, time)).then_some((date, time))
}

/// A name such as `nightly-2030-01-31-1700-rerun`, or `night-7`, taken apart. No order need have
/// given it, so the prefix is not known, and is guessed from the name's shape.
#[derive(Clone, Copy)]
pub struct NightName<'a> {
    /// What stands before the date, or else before a final number.
    pub prefix: &'a str,
    /// The date, as `YYYY-MM-DD`.
    pub date: Option<&'a str>,
    pub(super) time: Option<&'a str>,
    /// The name up to the end of its date or time. For a rerun, that is the name of its night.
    pub night: Option<&'a str>,
}

impl<'a> NightName<'a> {
    /// Takes a name apart.
    pub fn of(name: &'a str) -> Self {
        let dates = name.char_indices().filter_map(|(at, _)| Some((at, start(&name[at..], DATE)?)));
        // The end of a prefix such as `fy2030-01` makes one with the start of the year.
        let found = dates.min_by_key(|(at, _)| start(&name[at + DATE.len()..], "0").is_some());
        let Some((at, date)) = found else {
            let prefix = name.trim_end_matches(|c: char| c.is_ascii_digit());
            let prefix = prefix.trim_end_matches(|c: char| !c.is_alphanumeric());
            return Self { prefix, date: None, time: None, night: None };
        };
        let time = TIMES.iter().find_map(|shape| start(&name[at + date.len()..], shape));
        let night = Some(&name[..at + date.len() + time.map_or(0, str::len)]);
        Self { prefix: &name[..at], date: Some(date), time, night }
    }

    /// The prefix as an order has it.
    pub fn stem(self) -> &'a str {
        self.prefix.strip_suffix('-').unwrap_or(self.prefix)
    }

    /// Whether both are of one series.
    pub fn is_with(self, other: Self) -> bool {
        self.prefix == other.prefix && self.date.is_some() == other.date.is_some()
    }
}

/// The start of a text, if it has that shape.
fn start<'a>(text: &'a str, shape: &str) -> Option<&'a str> {
    let fits = |(own, wanted): (u8, u8)| own == wanted || (wanted == b'0' && own.is_ascii_digit());
    text.get(..shape.len()).filter(|start| start.bytes().zip(shape.bytes()).all(fits))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rerun_and_a_second_cutoff_keep_their_places() {
        let names = ["n2-2030-01-30-rerun", "n2-2030-01-31-0900", "n2-2030-01-31-1700-again"];
        let series = names.map(NightName::of);
        assert!(series.is_sorted_by(|a, b| a.is_with(*b)));
        assert!(NightName::cutoffs(series).is_sorted_by(|a, b| a < b));
        assert!(!series[0].is_with(NightName::of("n3-2030-01-30")));
        assert!(NightName::of("night-9").is_with(NightName::of("night-10")));
    }

    #[test]
    fn a_night_with_no_time_has_its_place_by_its_seal() {
        let names =
            ["-0900", "", "-1700", "-rerun", "-0900-rerun"].map(|it| format!("n-2030-01-31{it}"));
        let all = NightName::cutoffs(names.iter().map(|it| NightName::of(it)));
        assert!(all[0] < all[1] && all[1] < all[2] && all[3] == all[1] && all[4] == all[0]);
    }

    #[test]
    fn a_prefix_may_end_like_a_date() {
        let series = NightName::of("fy2030-01-2030-02-28-1700");
        assert_eq!((series.stem(), series.date), ("fy2030-01", Some("2030-02-28")));
    }

    #[test]
    fn only_an_orders_own_names_are_nights() {
        let is_night = |rest| is_night_of(&format!("n-2030-01-31{rest}"), "n");
        assert!(["", "-0000", "-1700", "-0905", "-170005"].into_iter().all(is_night));
        let others = ["-whatif", "-1700-rerun", "-2", "-9000", "-170000", "x", "é"];
        assert!(!others.into_iter().any(is_night) && !is_night_of("n2-2030-01-31", "n"));
    }

    #[test]
    fn only_the_final_number_may_differ() {
        let together = |one, other| NightName::of(one).is_with(NightName::of(other));
        assert!(together("tier1-1", "tier1-2") && together("night", "night-2"));
        assert!(!together("tier1-1", "tier2-1") && !together("ccp1-20300131", "ccp2-20300131"));
    }
}

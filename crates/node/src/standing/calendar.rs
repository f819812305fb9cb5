//! Reads a timetable as the API has it.

use crate::{api::Timetable, names::check_name};
use jiff::{
    civil::{Date, Time, Weekday},
    tz::TimeZoneDatabase,
};
use std::collections::BTreeSet;
use tidewater_protocol::orders::{Calendar, session_name};

const DAYS: [&str; 7] = ["mon", "tue", "wed", "thu", "fri", "sat", "sun"];
const DEFAULT_LEAD_MINUTES: u32 = 720;
const MAX_LEAD_MINUTES: u32 = 1440;
pub(super) const MAX_LEAD_S: u64 = 60 * MAX_LEAD_MINUTES as u64;
const MAX_CUTOFFS: usize = 24;
const MAX_HOLIDAYS: usize = 1000;

/// The calendar of a timetable, if that is valid.
pub(super) fn read(timetable: &Timetable) -> Result<Calendar, String> {
    let cutoff = timetable.cutoff.trim();
    let (times, zone) = cutoff.rsplit_once(' ').unwrap_or((cutoff, ""));
    let times = times_of_day(times)?;
    let first_time = (times.len() > 1).then_some(times[0]);
    check_name(&session_name(&timetable.prefix, Date::constant(2000, 1, 1), first_time))?;
    // Every bank must derive the same second, and their hosts' databases may differ. `EST` and
    // the like are refused, since they ignore summer time.
    let known = TimeZoneDatabase::bundled().get(zone.trim()).ok();
    let is_place_or_utc = zone.contains('/') || zone.trim().eq_ignore_ascii_case("UTC");
    let zone = known
        .filter(|_| is_place_or_utc)
        .ok_or("the cut-off needs a time zone, as in `17:00 America/New_York` or `22:00 UTC`")?;
    let weekday = |day: &String| {
        let mut week = DAYS.iter().zip(Weekday::Monday.cycle_forward());
        let found = week.find_map(|(name, weekday)| (name == day).then_some(weekday));
        found.ok_or_else(|| format!("{day:?} is no day; use {}", DAYS.join(", ")))
    };
    let days = timetable.days.iter().map(weekday).collect::<Result<_, _>>()?;
    if timetable.lead_minutes.is_some_and(|minutes| !(1..=MAX_LEAD_MINUTES).contains(&minutes)) {
        return Err(format!("lead_minutes must be 1 to {MAX_LEAD_MINUTES}"));
    }
    if timetable.holidays.len() > MAX_HOLIDAYS {
        return Err(format!("a schedule has at most {MAX_HOLIDAYS} holidays"));
    }
    let date = |text: &String| {
        let date = Date::strptime("%Y-%m-%d", text).ok().filter(|date| date.year() >= 1970);
        date.ok_or(format!("the holiday {text:?} is no date like 2030-12-25"))
    };
    let holidays = timetable.holidays.iter().map(date).collect::<Result<_, _>>()?;
    let lead_s = 60 * u64::from(timetable.lead_minutes.unwrap_or(DEFAULT_LEAD_MINUTES));
    Ok(Calendar { prefix: timetable.prefix.clone(), times, zone, days, holidays, lead_s })
}

/// Refuses a zone that is two hours or more from what most people mean by it. An order that was
/// stored with one goes on.
pub(super) fn check_zone(calendar: &Calendar) -> Result<(), String> {
    let name = calendar.zone.iana_name().unwrap_or_default();
    if name.starts_with("Etc/GMT+") || name.starts_with("Etc/GMT-") {
        return Err(format!(
            "the sign in {name} is the reverse of the usual one; name a place, as in \
                 `17:00 Europe/Paris`, or give the time in UTC"
        ));
    }
    Ok(())
}

/// Reads a list such as `10:00,14:00`.
fn times_of_day(list: &str) -> Result<Vec<Time>, String> {
    let mut times = BTreeSet::new();
    for text in list.split(',').map(str::trim) {
        let time = (["%H:%M", "%H:%M:%S"].into_iter())
            .find_map(|format| Time::strptime(format, text).ok())
            .ok_or(
                "a cut-off must be a time of day, such as 18:00, and several are as in 10:00,14:00",
            )?;
        let is_new = times.insert(time);
        if !is_new {
            return Err(format!("the cut-off {text} is given twice"));
        }
    }
    if times.len() > MAX_CUTOFFS {
        return Err(format!("an order has at most {MAX_CUTOFFS} cut-offs a day"));
    }
    Ok(times.into_iter().collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use jiff::Timestamp;
    use tidewater_protocol::orders::PlannedNight;

    fn timetable(cutoff: &str) -> Timetable {
        Timetable { prefix: "n".into(), cutoff: cutoff.into(), ..Timetable::default() }
    }

    fn nights(timetable: &Timetable, from: &str) -> Vec<String> {
        let from = from.parse::<Timestamp>().unwrap().as_second() as u64;
        let spell = |night: PlannedNight| {
            format!(
                "{} {}",
                night.name,
                Timestamp::from_second(night.cutoff_unix_s as i64).unwrap()
            )
        };
        read(timetable).unwrap().after(from).take(3).map(spell).collect()
    }

    #[test]
    fn cut_offs_follow_the_local_clock_and_skip_weekends_and_holidays() {
        let days = DAYS[..5].iter().map(|day| day.to_string()).collect();
        let holidays = vec!["2027-03-15".into()];
        let weekdays = Timetable { days, holidays, ..timetable("21:00 America/New_York") };
        assert_eq!(
            nights(&weekdays, "2027-03-13T01:59:59Z"),
            [
                "n-2027-03-12 2027-03-13T02:00:00Z",
                "n-2027-03-16 2027-03-17T01:00:00Z",
                "n-2027-03-17 2027-03-18T01:00:00Z"
            ]
        );
        assert!(nights(&weekdays, "2027-03-13T02:00:00Z")[0].starts_with("n-2027-03-16"));
        let skipped = nights(&timetable("02:30 Europe/Berlin"), "2027-03-28T00:00Z");
        assert_eq!(skipped[0], "n-2027-03-28 2027-03-28T01:30:00Z");
    }

    #[test]
    fn several_cut_offs_a_day_have_their_times_in_their_names() {
        let twice = timetable("14:00, 10:00 Europe/Berlin");
        assert_eq!(
            nights(&twice, "2027-03-27T09:00Z"),
            [
                "n-2027-03-27-1400 2027-03-27T13:00:00Z",
                "n-2027-03-28-1000 2027-03-28T08:00:00Z",
                "n-2027-03-28-1400 2027-03-28T12:00:00Z"
            ]
        );
        let calendar = read(&twice).unwrap();
        let named = |name| calendar.named(name);
        let [first, second] =
            ["n-2027-03-28-1000", "n-2027-03-28-1400"].map(|it| named(it).unwrap());
        assert_eq!(first.approval_unix_s, first.cutoff_unix_s - 12 * 3600);
        assert_eq!(second.approval_unix_s, first.cutoff_unix_s);
        for other in
            ["n-2027-03-28", "n-2027-03-28-1100", "n-9999-12-31-1400x", "n-0001-01-01-1400"]
        {
            assert_eq!(named(other), None);
        }
        let merged = nights(&timetable("02:30,03:30 Europe/Berlin"), "2027-03-28T00:00Z");
        assert_eq!(merged[0], "n-2027-03-28-0330 2027-03-28T01:30:00Z");
        assert!(merged[1].starts_with("n-2027-03-29-0230"));
        for bad in ["10:00,10:00 UTC", "10:00, UTC", "10:00 14:00 UTC"] {
            assert!(read(&timetable(bad)).is_err(), "{bad}");
        }
    }

    #[test]
    fn a_day_on_which_the_clocks_change_has_its_true_length() {
        let berlin = timetable("18:00 Europe/Berlin");
        let seconds = |time: &str| time.parse::<Timestamp>().unwrap().as_second() as u64;
        let starts = ["03-26T23", "03-27T23", "03-28T22", "03-29T22"];
        let starts = starts.map(|start| seconds(&format!("2027-{start}:00Z")));
        let days = read(&berlin).unwrap().days_around(starts[1]);
        assert_eq!(days, Vec::from_iter(starts.windows(2).map(|day| (day[0], day[1]))));
    }

    #[test]
    fn a_bad_timetable_is_refused() {
        assert!(read(&timetable("00:00:30 UTC")).is_ok());
        for cutoff in
            ["24:00 UTC", "6pm UTC", "18:00+01:00", "18:00", "18:00 EST", "18:00 Mars/Gale", ""]
        {
            assert!(read(&timetable(cutoff)).is_err(), "{cutoff}");
        }
        for bad in [
            Timetable { days: vec!["monday".into()], ..timetable("18:00 UTC") },
            Timetable { holidays: vec!["01/02/2030".into()], ..timetable("18:00 UTC") },
            Timetable { lead_minutes: Some(0), ..timetable("18:00 UTC") },
        ] {
            assert!(read(&bad).is_err(), "{bad:?}");
        }
    }
}

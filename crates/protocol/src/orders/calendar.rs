//! When an order's sessions are.

use super::names::{date_in, session_name};
use jiff::{
    Timestamp, ToSpan,
    civil::{Date, Time, Weekday},
    tz::TimeZone,
};
use std::collections::{BTreeMap, BTreeSet};

const DAY_S: u64 = 86_400;

/// A timetable that has been read and checked.
#[derive(Clone)]
pub struct Calendar {
    /// What its sessions' names start with.
    pub prefix: String,
    /// The cut-offs' times of day, in order. There is at least one.
    pub times: Vec<Time>,
    /// The zone of those times.
    pub zone: TimeZone,
    /// The days that have cut-offs. If it is empty, all have.
    pub days: Vec<Weekday>,
    /// The dates that have none.
    pub holidays: BTreeSet<Date>,
    /// How long before its cut-off a session is approved.
    pub lead_s: u64,
}

/// A session on a calendar.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PlannedNight {
    /// Its name.
    pub name: String,
    /// When it is due, in seconds since the Unix epoch.
    pub approval_unix_s: u64,
    /// Its cut-off, likewise.
    pub cutoff_unix_s: u64,
}

impl Calendar {
    /// The sessions whose cut-offs are after `unix_s`. Each is approved after the cut-off before it.
    pub fn after(&self, unix_s: u64) -> impl Iterator<Item = PlannedNight> {
        // From yesterday, whose last cut-off may bound the approval of today's first.
        let yesterday = Timestamp::from_second(unix_s as i64 - DAY_S as i64).unwrap_or_default();
        let dates = self.zone.to_datetime(yesterday).date().series(1.day());
        let cutoffs = dates.filter(|date| self.is_listed(*date)).flat_map(|date| self.on(date));
        let nights = cutoffs.scan(0, |previous_s, (cutoff_unix_s, name)| {
            let earliest_s = std::mem::replace(previous_s, cutoff_unix_s);
            let usual_s = cutoff_unix_s.saturating_sub(self.lead_s);
            Some(PlannedNight { name, approval_unix_s: usual_s.max(earliest_s), cutoff_unix_s })
        });
        nights.filter(move |night| night.cutoff_unix_s > unix_s)
    }

    /// The first of those that is wanted.
    pub fn first(&self, unix_s: u64, is_wanted: impl Fn(&str) -> bool) -> PlannedNight {
        let mut nights = self.after(unix_s);
        nights.find(|night| is_wanted(&night.name)).expect("its holidays come to an end")
    }

    /// The sessions whose cut-offs are after `from_s`, and that are due by `until_s`.
    pub fn due_between(&self, from_s: u64, until_s: u64) -> Vec<PlannedNight> {
        self.after(from_s).take_while(|night| night.approval_unix_s <= until_s).collect()
    }

    /// The session of this name, if it has one.
    pub fn named(&self, name: &str) -> Option<PlannedNight> {
        let date = date_in(name, &self.prefix)?;
        let (cutoff_s, _) = self.on(date).into_iter().find(|(_, own)| own == name)?;
        let first = self.after(cutoff_s.checked_sub(1)?).next();
        first.filter(|night| night.name == name)
    }

    /// The date of this moment in its zone, whether that day has sessions, and what they would be called.
    pub fn today(&self, unix_s: u64) -> (Date, bool, Vec<String>) {
        let now = Timestamp::from_second(unix_s as i64).unwrap_or_default();
        let date = self.zone.to_datetime(now).date();
        (date, self.is_listed(date), self.on(date).into_values().collect())
    }

    /// The first date whose last cut-off is after this moment, were that no holiday.
    pub(super) fn first_day_to_come(&self, unix_s: u64) -> Date {
        let (today, ..) = self.today(unix_s);
        let has_passed = self.on(today).keys().all(|cutoff_s| *cutoff_s <= unix_s);
        today.saturating_add(i32::from(has_passed).days())
    }

    /// The first second of the day before this moment's, of its own and of the next, each with that of the
    /// day after.
    pub fn days_around(&self, unix_s: u64) -> Vec<(u64, u64)> {
        let start = |date: Date| {
            let first = date.to_zoned(self.zone.clone()).ok()?.timestamp();
            u64::try_from(first.as_second()).ok()
        };
        let (today, ..) = self.today(unix_s);
        let dates = today.yesterday().unwrap_or(today).series(1.day()).take(3);
        dates.filter_map(|date| start(date).zip(start(date.tomorrow().ok()?))).collect()
    }

    /// Whether a session on this date would have this name, were that no holiday.
    pub fn has_time_of(&self, name: &str, date: Date) -> bool {
        self.on(date).values().any(|own| own == name)
    }

    fn is_listed(&self, date: Date) -> bool {
        !self.holidays.contains(&date)
            && (self.days.is_empty() || self.days.contains(&date.weekday()))
    }

    /// A day's cut-offs and their sessions' names, in order. A time that the clocks skip comes an hour
    /// later, unless another is there, and one that they repeat comes the first time.
    fn on(&self, date: Date) -> BTreeMap<u64, String> {
        let session = |time: &Time| {
            let cutoff = self.zone.to_timestamp(date.to_datetime(*time)).ok()?;
            let named_time = (self.times.len() > 1).then_some(*time);
            let name = session_name(&self.prefix, date, named_time);
            Some((u64::try_from(cutoff.as_second()).ok()?, name))
        };
        self.times.iter().filter_map(session).collect()
    }
}

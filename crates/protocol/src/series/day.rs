//! Dates, as publications list their holidays.

use jiff::{ToSpan, civil::Date};
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr, time::Duration};

/// A date, as the days since 1970 began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Day(pub u16);

const FIRST: Date = Date::constant(1970, 1, 1);

impl Day {
    /// The date in UTC at this time since the Unix epoch.
    pub fn at(unix: Duration) -> Self {
        Self((unix.as_secs() / 86_400) as u16)
    }

    /// The date in the name of a night of this prefix.
    pub(super) fn of_night(prefix: &str, name: &str) -> Option<Self> {
        name.strip_prefix(prefix)?.strip_prefix('-')?.get(.."2030-01-31".len())?.parse().ok()
    }

    /// What stands before the first date in a session's name, as the prefix of a series does.
    pub(crate) fn prefix_in(name: &str) -> Option<&str> {
        let mut starts = name.match_indices('-').map(|(end, _)| &name[..end]);
        starts.find(|prefix| Self::of_night(prefix, name).is_some())
    }

    /// How many days after the other it is.
    pub(super) fn since(self, other: Self) -> i32 {
        i32::from(self.0) - i32::from(other.0)
    }

    /// The same on a calendar.
    pub fn date(self) -> Date {
        FIRST.saturating_add(i32::from(self.0).days())
    }
}

impl FromStr for Day {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let date = Date::strptime("%Y-%m-%d", text).ok();
        let days = date.and_then(|date| u16::try_from((date - FIRST).get_days()).ok());
        days.map(Self).ok_or(format!("the holiday {text:?} is no date like 2030-12-25"))
    }
}

impl fmt::Display for Day {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.date().fmt(f)
    }
}

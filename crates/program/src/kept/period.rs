//! How long a night is kept.

use crate::limits::MAX_KEEP_DAYS;
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

const UNITS: [(&str, u64); 4] = [("day", 86_400), ("hour", 3600), ("minute", 60), ("second", 1)];

/// A time within the limit. It displays as `7 days`, and parses from that or from `7d`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Period(u64);

impl Period {
    /// So many seconds, if a night may be kept that long.
    pub fn new(seconds: u64) -> Option<Self> {
        (1..=MAX_KEEP_DAYS * UNITS[0].1).contains(&seconds).then_some(Self(seconds))
    }

    /// The period's length.
    pub fn seconds(self) -> u64 {
        self.0
    }
}

impl fmt::Display for Period {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, unit) =
            UNITS.into_iter().find(|it| self.0.is_multiple_of(it.1)).unwrap_or(UNITS[3]);
        write!(f, "{} {name}{}", self.0 / unit, if self.0 == unit { "" } else { "s" })
    }
}

impl FromStr for Period {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let word = text.trim_start_matches(|it: char| it.is_ascii_digit());
        let count = text[..text.len() - word.len()].parse::<u64>().ok();
        let word = word.trim_start();
        let names = |name: &str| [&name[..1], name, &format!("{name}s")].contains(&word);
        let unit = UNITS.into_iter().find(|(name, _)| names(name));
        let seconds = count.zip(unit).and_then(|(count, (_, unit))| count.checked_mul(unit));
        seconds.and_then(Self::new).ok_or_else(|| {
            format!(
                "a night is kept for a whole number of seconds, minutes, hours or days, from 1 \
                 second to {MAX_KEEP_DAYS} days"
            )
        })
    }
}

impl TryFrom<String> for Period {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Period> for String {
    fn from(period: Period) -> Self {
        period.to_string()
    }
}

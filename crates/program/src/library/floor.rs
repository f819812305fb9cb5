//! The floor under the clearing job's flag `concentrated`.

use super::{ClearingText, Disclosure, GROSS_BOUND};
use crate::{Job, syntax::Decimal};
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

/// What comes before the amount in a text that has a floor.
pub(super) const STATEMENT: &str = "\nlet notable_above = ";

/// Which groups get the flag `concentrated`.
///
/// A group with one to three holders is always concentrated, and an unheld one never is. So on sparse
/// books the flag without a floor shows who borrows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Floor {
    /// Every group does.
    #[default]
    None,
    /// Only a *notable* group does: some position in it is above so many cents in size, or, at the level
    /// `groups`, t+3 banks hold it.
    Above(i128),
}

impl Floor {
    /// The floor that a clearing job's text has.
    pub fn of(source: &str) -> Self {
        let amount = source.split_once(STATEMENT).and_then(|(_, rest)| rest.lines().next());
        amount.and_then(|amount| amount.parse().ok()).unwrap_or_default()
    }
}

/// The clearing job `job`, with this floor in place of its own. Without one, the job stays as it is.
pub fn with_floor(mut job: Job, floor: Option<Floor>) -> Result<Job, &'static str> {
    let Some(floor) = floor else { return Ok(job) };
    let text = ClearingText::of(&job).ok_or("only the clearing job takes --concentrated-above")?;
    if text.level == Disclosure::Cells {
        return Err("the level `cells` shows every group's totals; leave out --concentrated-above");
    }
    job.source = ClearingText { floor, ..text }.source_for(&job);
    Ok(job)
}

impl fmt::Display for Floor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::None => f.write_str("none"),
            Self::Above(units) => Decimal { units, scale: 2 }.fmt(f),
        }
    }
}

impl FromStr for Floor {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text == "none" {
            return Ok(Self::None);
        }
        let (whole, places) = text.split_once('.').unwrap_or((text, "0"));
        let is_digits =
            |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
        let is_plain = is_digits(whole) && is_digits(places) && places.len() <= 2;
        let cents = format!("{whole}{places:0<2}").parse().ok();
        cents.filter(|&cents| is_plain && cents <= GROSS_BOUND).map(Self::Above).ok_or_else(|| {
            let most = Self::Above(GROSS_BOUND);
            format!(
                "give `none`, or an amount from 0 to {most} in plain digits, such as 1000000.00"
            )
        })
    }
}

impl TryFrom<String> for Floor {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Floor> for String {
    fn from(floor: Floor) -> Self {
        floor.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_floor_is_a_plain_amount_or_none() {
        for (text, cents) in [("0", 0), ("1000000", 100_000_000), ("2.5", 250), ("0.07", 7)] {
            assert_eq!(text.parse(), Ok(Floor::Above(cents)));
            assert_eq!(Floor::Above(cents).to_string().parse(), Ok(Floor::Above(cents)));
        }
        assert_eq!("none".parse(), Ok(Floor::None));
        for text in ["", "-1", "+1", "1.", ".5", "1.000", "1,000", "1e6", "90000000000000.01"] {
            assert!(text.parse::<Floor>().is_err(), "{text}");
        }
    }
}

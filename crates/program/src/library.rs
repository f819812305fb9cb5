//! The programs that ship with Tidewater.

mod floor;
mod outsiders;
mod text;

pub use floor::{Floor, with_floor};
pub use outsiders::*;
pub use text::{ClearingText, LONG_GROUPS, without_options};

use crate::{FILER_AXIS, Filer, Job};
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

/// The bound on a book's gross in the clearing job, in cents.
pub const GROSS_BOUND: i128 = 9_000_000_000_000_000;

/// The same for a filer's book.
pub const FILER_GROSS_BOUND: i128 = 90_000_000_000_000;

const ALLOW_LOOKALIKES: &str = "allow lookalikes\n\n";

/// The example programs, by name.
pub const EXAMPLES: [(&str, &str); 15] = [
    ("auction", include_str!("../programs/auction.tw")),
    ("salaries", include_str!("../programs/salaries.tw")),
    ("netting", include_str!("../programs/netting.tw")),
    ("settle", include_str!("../programs/settle.tw")),
    ("herfindahl", include_str!("../programs/herfindahl.tw")),
    ("top-share", include_str!("../programs/top-share.tw")),
    ("median", include_str!("../programs/median.tw")),
    ("cover-two", include_str!("../programs/cover-two.tw")),
    ("currencies", include_str!("../programs/currencies.tw")),
    ("large-clients", include_str!("../programs/large-clients.tw")),
    ("invoices", include_str!("../programs/invoices.tw")),
    ("mules", include_str!("../programs/mules.tw")),
    ("gridlock", include_str!("../programs/gridlock.tw")),
    ("contagion", include_str!("../programs/contagion.tw")),
    ("reports", include_str!("../programs/reports.tw")),
];

/// The examples that read what the clearing job keeps.
pub const QUERIES: [(&str, &str); 2] = [
    ("stress", include_str!("../programs/stress.tw")),
    ("rolling", include_str!("../programs/rolling.tw")),
];

/// How much the clearing job reveals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Disclosure {
    /// Only the alerts.
    Alerts,
    /// Also the totals of groups that enough banks hold, and that none of them dominates.
    #[default]
    Groups,
    /// Every total, of cells and of groups.
    Cells,
}

impl Disclosure {
    /// Every level, from the least revealing.
    pub const ALL: [Self; 3] = [Self::Alerts, Self::Groups, Self::Cells];
}

impl fmt::Display for Disclosure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Alerts => "alerts",
            Self::Groups => "groups",
            Self::Cells => "cells",
        })
    }
}

impl FromStr for Disclosure {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        (Self::ALL.into_iter().find(|level| level.to_string() == text))
            .ok_or_else(|| format!("`{text}` is no disclosure level: use alerts, groups or cells"))
    }
}

/// The clearing job's text. A group's limit is the parameter `group_limit` if there is one, and
/// otherwise the sum of its cells' limits.
pub fn clearing_source(disclosure: Disclosure, has_group_limit: bool) -> String {
    ClearingText { level: disclosure, has_group_limit, ..ClearingText::default() }.source()
}

/// The same for a job with a register.
pub fn clearing_source_with_filers(disclosure: Disclosure, has_group_limit: bool) -> String {
    let level = disclosure;
    ClearingText { level, has_group_limit, has_filers: true, ..ClearingText::default() }.source()
}

/// The disclosure level of a job that has the shipped clearing program.
pub fn level(job: &Job) -> Option<Disclosure> {
    ClearingText::of(job).map(|text| text.level)
}

/// The clearing program that fits a job's tables.
pub fn source_at(level: Disclosure, job: &Job) -> String {
    ClearingText::fitting(level, job).source_for(job)
}

/// A clearing job's text that allows groups which only look alike, or else does not.
pub fn with_lookalikes(source: &str, allows: bool) -> String {
    let statement = if allows { ALLOW_LOOKALIKES } else { "" };
    with_currency(&format!("{statement}{}", without_heading(source)), split_currency(source).0)
}

/// A program's text without what [`with_currency`] and [`with_lookalikes`] put before it.
pub fn without_heading(source: &str) -> &str {
    let rest = split_currency(source).1;
    rest.strip_prefix(ALLOW_LOOKALIKES).unwrap_or(rest)
}

/// A program's text with this window, in place of any that this function gave it.
pub fn with_window(source: &str, mib: Option<u32>) -> String {
    let statement = mib.map(|mib| format!("\nwindow {mib}\n"));
    split_window(source).0.to_owned() + &statement.unwrap_or_default()
}

/// Undoes [`with_window`].
pub fn split_window(source: &str) -> (&str, Option<u32>) {
    let split = source.strip_suffix('\n').and_then(|rest| rest.rsplit_once("\nwindow "));
    split.and_then(|(rest, mib)| Some((rest, Some(mib.parse().ok()?)))).unwrap_or((source, None))
}

/// A program's text with this currency, in place of any that this function gave it.
pub fn with_currency(source: &str, currency: Option<&str>) -> String {
    let statement = currency.map(|code| format!("currency {code}\n\n"));
    statement.unwrap_or_default() + split_currency(source).1
}

/// Undoes [`with_currency`].
pub fn split_currency(source: &str) -> (Option<&str>, &str) {
    let split = source.strip_prefix("currency ").and_then(|rest| rest.split_once("\n\n"));
    let split = split.filter(|(code, _)| crate::is_currency_code(code));
    split.map_or((None, source), |(code, rest)| (Some(code), rest))
}

/// What an output means, if the source is the clearing job's and the name does not say.
pub(crate) fn meaning(source: &str, output: &str) -> Option<String> {
    let text = ClearingText::of_source(source)?;
    let is_plain_groups = text.level == Disclosure::Groups && !text.has_filers;
    Some(match output {
        "groups.concentrated" => concentrated_meaning(text),
        "groups.net" if is_plain_groups => {
            "Its condition is that at least t+3 banks hold the group, where t is the number of \
             faulty banks that the consortium bears, and that its Herfindahl index is at most a half."
                .into()
        }
        "groups.sum_squares" if is_plain_groups => {
            "Its condition is that the net is shown, and the group is not concentrated. It is \
             rounded down to two significant digits."
                .into()
        }
        _ => return None,
    })
}

fn concentrated_meaning(text: ClearingText) -> String {
    let holders = if text.has_filers { "banks' and filers'" } else { "banks'" };
    let floor = match (text.floor, text.level) {
        (_, Disclosure::Cells) => String::new(),
        (Floor::None, _) => {
            " A group with one to three holders always gets 1 and an unheld one gets \
                             0, so on sparse books it shows which groups are held. \
                             --concentrated-above limits that."
                .into()
        }
        (floor, Disclosure::Alerts) => {
            format!(
                " Its condition is that some position in the group is above {floor} in size. One holder can meet that."
            )
        }
        (floor, Disclosure::Groups) => format!(
            " Its condition is that some position in the group is above {floor} in size, or that t+3 \
             banks hold one. Nobody learns which, and one holder can meet the first."
        ),
    };
    format!(
        "It is 1 where the Herfindahl index of the {holders} positions is above a quarter: their sum \
         of squares exceeds a quarter of their gross squared.{floor}"
    )
}

/// The clearing job over a catalogue: each cell's group, and its limit in cents.
pub fn clearing(
    disclosure: Disclosure,
    cells: Vec<String>,
    groups: Vec<String>,
    group_of: Vec<u32>,
    limits: Vec<i128>,
) -> Job {
    let job = Job {
        source: String::new(),
        axes: [("cell".into(), cells), ("group".into(), groups)].into(),
        maps: [("group_of".into(), group_of)].into(),
        params: [("limit".into(), limits)].into(),
    };
    Job { source: source_at(disclosure, &job), ..job }
}

/// The clearing job `job`, which [`clearing`] made at this level, with a register.
pub fn with_filers(mut job: Job, disclosure: Disclosure, register: &[Filer]) -> Job {
    job.axes.insert(FILER_AXIS.into(), register.iter().map(Filer::to_string).collect());
    job.source = source_at(disclosure, &job);
    job
}

/// The example `stress`, with a shock for each scenario and group, in basis points. It has yet to name its night.
pub fn stress(scenarios: Vec<String>, groups: Vec<String>, shocks: Vec<i128>) -> Job {
    Job {
        source: QUERIES[0].1.into(),
        axes: [("scenario".into(), scenarios), ("group".into(), groups)].into(),
        params: [("shock".into(), shocks)].into(),
        ..Job::default()
    }
}

/// The yardstick circuit: `multiplications`, rounded up to a multiple of `layers`, in 2^61−1.
pub fn yardstick(banks: usize, multiplications: u64, layers: u64) -> Job {
    let lanes = multiplications.div_ceil(layers.max(1));
    let source = include_str!("../programs/yardstick.tw")
        .replace("LANES", &lanes.to_string())
        .replace("PARTS", &lanes.div_ceil(banks.max(1) as u64).to_string())
        .replace("LAYERS", &layers.to_string());
    Job { source, ..Job::default() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_is_a_last_line() {
        let source = "axis i = 1000000\ninput x[i]: field\nlet p = sum(x, bank)\n\
                      repeat 99 { p = p * (p + 1) }\noutput o: field = sum(p, i)\n";
        let plan = |source: String| crate::compile(Job { source, ..Job::default() }.into(), 4);
        let window = |mib| plan(with_window(source, mib)).map(|it| it.window_mib()).ok();
        assert_eq!(with_window(&with_window(source, Some(704)), None), source);
        let windows = [None, Some(704), Some(351), Some(65_537)].map(window);
        assert_eq!(windows, [Some(352), Some(704), None, None]);
        assert!(plan(format!("window 704\n{source}")).is_err());

        let source = with_window(&clearing_source(Disclosure::Cells, false), Some(704));
        assert_eq!(level(&Job { source, ..Job::default() }), Some(Disclosure::Cells));
    }
}

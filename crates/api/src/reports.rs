//! What a night means for this bank.

use super::{Contribution, ResultSummary, Warning};
use serde::{Deserialize, Serialize};
use tidewater_report::Line;
pub use tidewater_report::{Change, Hidden, Level};
use tidewater_tables::format_decimal;
use utoipa::{IntoParams, ToSchema};

/// The most nights of a trend.
pub const MAX_NIGHTS: usize = 400;

/// A member's report. The node works it out alone, and it is as secret as a book.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Report {
    /// Which result it is for.
    pub summary: ResultSummary,
    /// This bank.
    pub bank: String,
    /// The currency of its amounts, if the terms name one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub currency: Option<String>,
    /// What became of its book.
    pub contribution: Contribution,
    /// The night that it is compared with.
    pub previous: Option<String>,
    /// The banks that counted on that night, and do not count on this one.
    pub missing_since_previous: Vec<String>,
    /// The banks that count on this night, and did not on that one.
    pub joined_since_previous: Vec<String>,
    /// Why it may not show what the bank thinks it does.
    pub warnings: Vec<Warning>,
    /// The publication that the night ran on, if its series has a publisher.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub publication: Option<super::Edition>,
    /// What a reader must know, in words: the warnings, who was left out, and why values are blank.
    pub notes: Vec<String>,
    /// The whole night in numbers, whatever is asked for. It is null if this is no clearing job.
    pub tally: Option<Tally>,
    /// How many rows match what was asked for. In a trend, on any of its nights.
    pub matching: u64,
    /// Those of them from `offset` on.
    pub rows: Vec<ReportRow>,
    /// What else a search has found.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub elsewhere: Option<Elsewhere>,
    /// With `nights`, the nights before it, newest first. Their rows are for the same cells and groups.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(no_recursion)]
    pub earlier: Vec<Report>,
}

/// What has a search's text, and is not among the matching rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Elsewhere {
    /// Rows that `show` leaves out.
    pub other_rows: u64,
    /// Cells that are within their limits, and so have a row only under `all`.
    pub cells_within_limit: u64,
}

/// A night's breaches, counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Tally {
    /// Groups in breach.
    pub groups: u64,
    /// Cells in breach.
    pub cells: u64,
    /// Breaches in which this bank has a position. It is null if its positions are unknown.
    pub own: Option<u64>,
    /// Breaches that are new.
    pub new: u64,
    /// Breaches that have ended.
    pub cured: u64,
    /// Rows whose alerts are suppressed, and breaches that do not show while a bank or filer is missing.
    pub unconfirmed: u64,
    /// Breaches that do not show, under a higher limit.
    pub limit_raised: u64,
    /// Breaches that have left the catalogue.
    pub removed: u64,
    /// Breaches of groups that do not show, on other cells.
    pub regrouped: u64,
}

/// A group or a cell.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct ReportRow {
    /// Which of the two it is.
    pub level: Level,
    /// The group, or the cell's group.
    pub group: String,
    /// The cell.
    pub cell: Option<String>,
    /// Whether the size of the net is above the limit.
    pub breach: bool,
    /// How the breach has changed since the night before.
    pub change: Option<Change>,
    /// For a group, whether the Herfindahl index of the positions is above a quarter.
    pub concentrated: Option<bool>,
    /// The limit, unless the program compares the net with something else.
    pub limit: Option<String>,
    /// This bank's position. The notes say why, if it is unknown.
    pub own: Option<String>,
    /// Its size, in per cent of the limit.
    pub use_percent: Option<String>,
    /// The net of all counted banks, if it is published.
    pub net: Option<String>,
    /// This bank's position, in per cent of the net. It is negative if it offsets the others.
    pub share_percent: Option<String>,
    /// Why the net is blank.
    pub net_hidden: Option<Hidden>,
}

impl From<&Line> for ReportRow {
    fn from(line: &Line) -> Self {
        let money = |cents| format_decimal(cents, 2);
        let percent = |tenths| format_decimal(tenths, 1);
        Self {
            level: line.level(),
            group: line.group.clone(),
            cell: line.cell.clone(),
            breach: line.breach,
            change: line.change,
            concentrated: line.concentrated,
            limit: line.limit.map(money),
            own: line.own.map(money),
            use_percent: line.limit_use().map(percent),
            net: line.net.ok().map(money),
            share_percent: line.share().map(percent),
            net_hidden: line.net.err(),
        }
    }
}

/// Which of a report's rows are wanted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Show {
    /// The breaches, and those that have ended.
    #[default]
    Breaches,
    /// Only the rows that are in breach on this night.
    Current,
    /// The breaches, and those that have ended, in which this bank has a position.
    Own,
    /// The breaches that are new or have ended.
    Changes,
    /// Every group.
    Groups,
    /// Every row. A search then also finds the cells that are within their limits.
    All,
}

/// An order of a report's rows. Amounts go by their size, the largest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Sort {
    /// By group, and then by cell.
    Name,
    /// By the limit.
    Limit,
    /// By this bank's position.
    Own,
    /// By how much of the limit that position uses.
    Use,
    /// By the net.
    Net,
}

/// A part of a report.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Selection {
    /// Which rows: `breaches` by default, and `all` of a group.
    pub show: Option<Show>,
    /// Only the group of this name. It then has a row for every cell in which this bank has a position.
    pub group: Option<String>,
    /// A trend over so many nights, this one included. Whatever matches on one has a row on each.
    pub nights: Option<usize>,
    /// Only rows whose cell or group has this text, in any letter case, and with or without accents.
    pub search: Option<String>,
    /// Their order. By default breaches come first, and among them this bank's largest positions.
    pub sort: Option<Sort>,
    /// How many matching rows to skip.
    pub offset: Option<usize>,
    /// The most rows to give: all by default.
    pub limit: Option<usize>,
}

impl Selection {
    /// Which rows it asks for.
    pub fn shown(&self) -> Show {
        self.show.unwrap_or(if self.group.is_some() { Show::All } else { Show::Breaches })
    }
}

//! The bank's saved reports. The second and third releases wrote them in the same layout.

use serde::{Deserialize, Serialize};
use tidewater_base::Table;

/// By the result's index.
pub const REPORTS: Table<u64, Report> = Table::secret("report", 1);
/// What a report left out. It is only erased.
pub const GAPS: Table<u64, ()> = Table::public("report-gaps", 1);
/// Whether a program changed the amounts. It is only erased.
pub const CONVERTED: Table<u64, ()> = Table::public("report-converted", 1);

/// A night's report.
#[derive(Serialize, Deserialize)]
pub struct Report {
    /// The night that it was compared with.
    pub previous: Option<String>,
    missing: Vec<String>,
    /// Whether the node had the book that counted.
    pub has_positions: bool,
    /// Every group, and the cells that were in breach on that night or the one before.
    pub lines: Vec<Line>,
}

/// A group or a cell. Money is in cents.
#[derive(Serialize, Deserialize)]
pub struct Line {
    /// The group, or the cell's group.
    pub group: String,
    /// The cell.
    pub cell: Option<String>,
    breach: bool,
    concentrated: Option<bool>,
    change: Option<Change>,
    limit: i128,
    /// The bank's position.
    pub own: Option<i128>,
    net: Result<i128, Hidden>,
}

#[derive(Serialize, Deserialize)]
enum Change {
    New,
    Continuing,
    Cured,
    Unconfirmed,
    LimitRaised,
    Removed,
}

#[derive(Serialize, Deserialize)]
enum Hidden {
    NotDisclosed,
    FewHolders,
}

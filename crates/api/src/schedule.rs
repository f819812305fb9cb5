//! Standing orders.

use super::{Preview, Program, PublisherCard};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A standing order to approve a session for each cut-off. A bank has one for each prefix.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ScheduleRequest {
    /// When the sessions are.
    pub timetable: Timetable,
    /// What they compute.
    pub program: Program,
    /// Make stock only a bounded window ahead of evaluation. That bounds the disk, but each result
    /// comes later. Set it if a member's node refuses the job for lack of disk.
    // `SessionRequest::cold` has the figures, and `journal/cold-sessions.md` the decision.
    #[serde(default)]
    pub cold: bool,
    /// The order's holidays as they were read, for a request that only changes those. Only the dates
    /// that differ from these are then added or removed, so a change made meanwhile is kept.
    #[serde(default)]
    pub holidays_before: Option<Vec<String>>,
    /// The text of the layout of this bank's books, which no other member sees. Without it, the order
    /// keeps the one that it has. A new series of the clearing job needs one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub layout: Option<String>,
}

/// When scheduled sessions are, and who gives their tables. Banks with the same prefix and cut-off derive the same sessions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Timetable {
    /// Sessions are named `<prefix>-<YYYY-MM-DD>`, by the date of their cut-off in its time zone.
    /// With several cut-offs a day, `-<HHMM>` follows.
    pub prefix: String,
    /// The cut-off with its time zone, as in `17:00 America/New_York`, or several, as in
    /// `10:00,14:00 Europe/London`.
    pub cutoff: String,
    /// Dates without a session, as `YYYY-MM-DD`.
    #[serde(default)]
    pub holidays: Vec<String>,
    /// The days that have a cut-off, from `mon` to `sun`. An empty list means every day.
    #[serde(default)]
    pub days: Vec<String>,
    /// How many minutes before its cut-off a session is approved: 1 to 1440, and 720 by default.
    pub lead_minutes: Option<u32>,
    /// The member that publishes the tables. Any tables in the request are then this bank's review of
    /// them, and that member's publication.
    pub follow: Option<String>,
    /// The same for a publisher that is no member.
    pub publisher: Option<PublisherCard>,
    /// What the publisher may change with no review: any of `limits`, which is the default, `cells`,
    /// `filers` and `holidays`. For another program, `holidays` and the names of its tables.
    pub allow: Option<Vec<String>>,
    /// How many rows it may change, in per cent of last night's, and how many may be unreviewed: 10 by default.
    pub max_change_percent: Option<u32>,
    /// How many holidays it may give in 365 days: 15 by default.
    pub max_holidays: Option<u32>,
    /// Keep to the standing terms in force, if the bank's last order did, until a quorum has named these.
    #[serde(default)]
    pub until_agreed: bool,
}

/// The default of [`Timetable::max_holidays`].
pub const DEFAULT_MAX_HOLIDAYS: u32 = 15;

/// A standing order.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Schedule {
    /// When its sessions are.
    pub timetable: Timetable,
    /// Its revision, unless the ledger does not name it. An order from before 0.4.0 has 0.
    #[serde(default)]
    pub revision: Option<u64>,
    /// The next session that gets its terms.
    pub next: Preview,
    /// Whether it has a layout. If not, each book must come with one.
    #[serde(default)]
    pub has_layout: bool,
    /// That layout, to a token with the right `read`.
    #[serde(default)]
    pub layout: Option<String>,
    /// Whether it still waits for the ledger. Until then its prefix approves nothing.
    #[serde(default)]
    pub pending: bool,
    /// Why it approves nothing, as after a restore. If its job cannot run, as after a change of members,
    /// `next` has no explanation or cost.
    #[serde(default)]
    pub error: Option<String>,
    /// A session before that, which keeps the other terms that it already has.
    pub unchanged: Option<String>,
    /// Every coming session that keeps other terms, before `next` or after it.
    pub all_unchanged: Vec<String>,
}

/// The session of today's date, in an order's time zone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Tonight {
    /// Its name.
    pub name: String,
    /// The present time, on which t+1 members' clocks agree. A node of version 0.6.0 leaves it out.
    pub now_unix_s: Option<u64>,
    /// The night before, if this node has had a book for it before today.
    pub earlier: Option<EarlierBooks>,
}

/// The books of the night before a daily job's. They tell a retry from the next day's job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EarlierBooks {
    /// That night's name.
    pub name: String,
    /// When the first and the last of them came.
    pub came_unix_s: [u64; 2],
}

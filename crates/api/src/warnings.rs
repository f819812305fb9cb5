//! What a bank should know before it relies on a result or a report.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What banks and readers are told of a result that lacked a kept night.
pub const MISSING_NIGHT: &str = "A night that this session reads was missing, so all that depends on kept \
                                 arrays is blank. A blank alert was NOT checked.";

/// Why a result or a report may not show what the bank thinks it does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Warning {
    /// Its kind, for programs.
    pub kind: WarningKind,
    /// The same for people. It may quote the book's totals.
    pub text: String,
}

/// The kinds of warning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum WarningKind {
    /// No book of this bank's counts.
    NotCounted,
    /// An earlier book counts, as its correction came too late.
    LateCorrection,
    /// Rows of the book that counts were left out, as the catalogue lacks their cells.
    SetAside,
    /// Nothing that was published since an earlier night came into force.
    OlderTables,
    /// A kept night that the session reads was missing, so some outputs are blank.
    MissingNight,
    /// There was no room for what the session was to keep, so no query can read it.
    NotKept,
    /// This bank counted in a query's nights, but its node dealt no pads in time.
    NoPrivateRows,
    /// Changes were asked for, and there is no night before.
    NoEarlierNight,
    /// Rows were asked for by this bank's positions, which the node lacks.
    UnknownPositions,
    /// The disk damaged what other warnings rest on, so those may be missing.
    DamagedNotes,
}

//! What has become of the sessions that an upgrade interrupted.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::{Disk, Table};

pub(crate) const FATES: Table<(), Fates> = Table::public("interrupted", 1);

/// What has become of each session that was open at the upgrade, by name.
pub(crate) type Fates = BTreeMap<String, Fate>;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Fate {
    Waiting,
    /// The bank has approved it again under this name.
    Rerun(String),
    /// The session or its rerun has a result, or the bank has cancelled it. Its figures are erased.
    Settled,
}

pub(crate) fn fates(disk: &mut dyn Disk) -> Fates {
    FATES.get(disk, &()).unwrap_or_default()
}

#[cfg(test)]
tidewater_golden::pin!(table(FATES));

//! Brings the archive's tables from an earlier release's layouts to today's.
//!
//! Each migration runs once, on the copy that an upgrade makes. `upgrade --check` runs them too, on
//! a disk that keeps nothing.

use crate::{
    api::Term,
    archive::{APPROVED, TERMS},
};
use tidewater_base::{Disk, DiskError, Table};

/// Migrates the tables that release `from` wrote. The first release had none.
pub(super) fn apply(from: u32, disk: &mut dyn Disk) {
    if from <= 2 {
        name_the_releases_of_upgrades(disk);
        crate::standing::store::migrate(disk);
    }
}

fn name_the_releases_of_upgrades(disk: &mut dyn Disk) {
    const OLD_TERMS: Table<(), Vec<tidewater_upgrade::Term>> = Table::public("terms", 1);
    const OLD_APPROVED: Table<(), tidewater_upgrade::Term> = Table::public("approved", 1);
    let terms = OLD_TERMS.get(disk, &()).unwrap_or_default();
    let approved = OLD_APPROVED.get(disk, &());
    OLD_TERMS.remove(disk, &());
    OLD_APPROVED.remove(disk, &());
    keep_rosters(disk, terms, approved);
}

/// Saves the lineage, and the roster that the bank last approved, of either of the first two releases.
pub(super) fn keep_rosters(
    disk: &mut dyn Disk,
    terms: Vec<tidewater_upgrade::Term>,
    approved: Option<tidewater_upgrade::Term>,
) {
    let today = |old: tidewater_upgrade::Term| {
        Some(Term { roster: (&old.roster()?).into(), succession: old.succession })
    };
    match terms.into_iter().map(today).collect() {
        Some(terms) => TERMS.put(disk, &(), &terms),
        None => disk.fail(DiskError("a stored roster is invalid".into())),
    }
    if let Some(approved) = approved.and_then(today) {
        APPROVED.put(disk, &(), &approved);
    }
}

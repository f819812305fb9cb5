//! Brings the archive's tables from an earlier release's layouts to today's.
//!
//! Each migration runs once, on the copy that an upgrade makes. The probe runs them too, on a disk that keeps
//! nothing. So a migration changes no file, and reads old layouts only with frozen types.
//!
//! None may drop the table `comparison`. A saved report's changes cannot be worked out again once the night
//! before it is discarded.

use crate::{Error, Folder};
use std::ops::RangeInclusive;
use tidewater_base::{Disk, Table};

/// Each migration, with the releases whose folders need it. They run in this order, and before anything
/// reads the archive with today's types.
const MIGRATIONS: &[(RangeInclusive<u32>, Migration)] = &[(6..=6, forget_imports)];

/// A fault of the disk needs no `Err`: it fails the disk, and so the upgrade.
type Migration = fn(&Folder, &mut dyn Disk) -> Result<(), Error>;

/// Migrates the tables that `release` wrote.
pub(super) fn apply(folder: &Folder, release: u32, disk: &mut dyn Disk) -> Result<(), Error> {
    let mut due = MIGRATIONS.iter().filter(|(releases, _)| releases.contains(&release));
    due.try_for_each(|(_, migrate)| migrate(folder, disk))
}

/// Removes the lists of the orders and tokens that a flag day had found. The ledger has those that it took.
fn forget_imports(_: &Folder, disk: &mut dyn Disk) -> Result<(), Error> {
    for name in ["order-imports", "tokens-to-import"] {
        Table::<(), ()>::public(name, 1).remove(disk, &());
    }
    Ok(())
}

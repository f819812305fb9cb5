//! Takes the bank's positions out of earlier releases' reports.
//!
//! All else in a report follows from the results, and is made again when it is next read. That also
//! mends it, as those releases called some breaches cured that were not.

use crate::{
    Error,
    results::{CONFIRMED, Own, POSITIONS},
};
use tidewater_base::Disk;
use tidewater_protocol::archive::listing;
use tidewater_report::Level;
use tidewater_upgrade::fourth::reports::{CONVERTED, GAPS, REPORTS};

pub(super) fn migrate(disk: &mut dyn Disk) -> Result<(), Error> {
    for index in REPORTS.keys(disk) {
        let Some(report) = REPORTS.salvage(disk, &index) else { continue };
        let mut own = Own::default();
        for level in [Level::Group, Level::Cell] {
            let lines =
                report.lines.iter().filter(|it| it.cell.is_some() == (level == Level::Cell));
            let known =
                lines.filter_map(|it| Some((it.cell.as_ref().unwrap_or(&it.group), it.own?)));
            own.positions.extend(level, known.map(|(label, own)| (label.clone(), own)));
        }
        if report.has_positions {
            POSITIONS.put(disk, &index, &own);
        }
    }
    REPORTS.clear(disk);
    CONVERTED.clear(disk);
    GAPS.clear(disk);
    // Nothing more can be learnt of when an earlier release delivered its results.
    if !CONFIRMED.contains(disk, &()) {
        let delivered = listing(disk).len() as u64;
        CONFIRMED.put(disk, &(), &delivered);
    }
    Ok(())
}

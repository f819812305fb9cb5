//! Takes the bank's positions, and the name of the night before, out of earlier releases' reports.
//!
//! All else in a report follows from the results, and is made again when it is next read. That also
//! mends it, as those releases called some breaches cured that were not.

use crate::{
    Error,
    results::{COMPARED_WITH, CONFIRMED, Own, POSITIONS},
    series::Series,
};
use tidewater_base::Disk;
use tidewater_protocol::archive::listing;
use tidewater_report::Level;
use tidewater_upgrade::fourth::reports::{CONVERTED, GAPS, REPORTS};

pub(super) fn migrate(disk: &mut dyn Disk) -> Result<(), Error> {
    let results = listing(disk);
    for index in REPORTS.keys(disk) {
        let Some(report) = REPORTS.salvage(disk, &index) else { continue };
        let names = report.previous.as_ref().zip(results.get(index as usize));
        if !names.is_some_and(|(previous, own)| were_confused(previous, &own.name)) {
            COMPARED_WITH.put(disk, &index, &report.previous);
        }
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
        CONFIRMED.put(disk, &(), &(results.len() as u64));
    }
    Ok(())
}

/// Whether release 3 took two names for one series that are of two. It cut every digit off their ends.
fn were_confused(one: &str, other: &str) -> bool {
    let stem = |name: &str| name.trim_end_matches(|c: char| !c.is_alphabetic()).to_owned();
    let [own, others] = [one, other].map(Series::of);
    own.date.or(others.date).is_none() && !own.is_with(others) && stem(one) == stem(other)
}

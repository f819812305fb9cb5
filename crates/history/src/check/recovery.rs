//! A bank can prove the book that counted, and has its positions, on its first disk and after `recover`.

use super::{
    Records,
    nights::Night,
    report::{Promise::Recovery, Report},
};
use crate::event::Event;
use tidewater_oracle::decimal;

/// With more groups than this, a disk that is lost before the result has left no record of the positions in them.
const RECORDED_GROUPS: usize = 4096;

pub(super) fn check(records: &Records, bank: usize, report: &mut Report) {
    let mut has_order = false;
    for event in records.events(bank) {
        has_order |= matches!(event, Event::OrderReran { is_accepted: true, .. });
        if let Event::Recovered { refusal, .. } = event {
            // A disk that dies before an order is confirmed may leave its vote without its record.
            let is_unconfirmed =
                |text: &String| !has_order && text.contains("holds the order for side, so");
            report.expect(Recovery, refusal.as_ref().is_none_or(is_unconfirmed), || {
                format!("bank {bank}'s `recover` failed: {refusal:?}")
            });
        }
    }
}

impl Night<'_> {
    pub(super) fn check_own(&self, bank: usize, report: &mut Report) {
        let Some(&book) = self.marked[bank].first() else { return };
        let (name, cells) = (&self.name, &self.catalogue.cells);
        let figures = self.catalogue.book(bank, book);
        let sum = |row: &str| {
            let own = cells.iter().zip(&figures);
            let within =
                own.filter(|(it, _)| it.name == row || self.catalogue.groups[it.group] == row);
            decimal(within.map(|(_, figure)| figure).sum(), 2)
        };
        for event in self.events(bank) {
            let Event::Owned { disk, proven, positions, .. } = event else { continue };
            report.expect(Recovery, *proven == [book], || {
                format!(
                    "{name}: bank {bank}'s disk {disk} proves books {proven:?}, and {book} counts"
                )
            });
            // A disk that is lost before the result has left no record of the cells.
            let groups = &self.catalogue.groups;
            let is_due =
                |row| *disk == 0 || groups.len() <= RECORDED_GROUPS && groups.contains(row);
            let wrong = positions.iter().find(|(row, own)| match own {
                Some(own) => *own != sum(row).to_string(),
                None => is_due(row),
            });
            report.expect(Recovery, wrong.is_none(), || {
                format!("{name}: bank {bank}'s disk {disk} shows the position {wrong:?}")
            });
        }
    }
}

//! A bank can prove the book that counted, and has its positions, on its first disk and after `recover`.

use super::{
    Records,
    nights::Night,
    report::{Promise::Recovery, Report},
};
use crate::event::Event;
use tidewater_oracle::decimal;

pub(super) fn check(records: &Records, bank: usize, report: &mut Report) {
    for event in records.events(bank) {
        if let Event::Recovered { refusal, .. } = event {
            report.expect(Recovery, refusal.is_none(), || {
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
            let is_due = |row: &String| *disk == 0 || self.catalogue.groups.contains(row);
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

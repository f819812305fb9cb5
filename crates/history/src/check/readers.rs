//! The promises to those who get a result and run no node: readers, and filers with a report.

use super::{
    nights::Night,
    report::{Promise::*, Report},
    signatures::verdict_digest,
};
use crate::{
    bank_name,
    event::{Event, Reading, Tables},
    plan::READERS,
};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_oracle::decimal;

impl Night<'_> {
    /// A liar may give nothing. Whatever a reader takes, from anyone, is the banks' result and the exact nets.
    pub(super) fn check_readers(&self, report: &mut Report) {
        let (name, plan) = (&self.name, &self.records.plan);
        if !plan.calendar.has_readers(&plan.load, self.index) {
            return;
        }
        let exact = self.readers_tables();
        for bank in 0..plan.members(self.index) {
            let mut served = BTreeSet::new();
            for event in self.events(bank) {
                let Event::Read { reader, answer, .. } = event else { continue };
                match answer {
                    Ok(reading) => {
                        served.insert(reader);
                        report.expect(Readers, reading.tables == exact, || {
                            format!("{name}: reader {reader} has other tables from bank {bank}")
                        });
                        self.check_evidence(bank, reading, report);
                    }
                    Err(message) => report.expect(Readers, plan.is_liar(bank), || {
                        format!("{name}: reader {reader} fails at bank {bank}: {message}")
                    }),
                }
            }
            report.expect(Readers, served.len() == READERS.len() || plan.is_liar(bank), || {
                format!("{name}: bank {bank} served only the readers {served:?}")
            });
        }
    }

    fn check_evidence(&self, bank: usize, reading: &Reading, report: &mut Report) {
        let (name, Reading { certificate, accused, .. }) = (&self.name, reading);
        let (signers, said) = (self.records.signers(self.index), &certificate.statement);
        let holds = *said == self.result.certificate.statement
            && signers.vouch_for(certificate, &verdict_digest(said));
        report.expect(Readers, holds, || {
            format!("{name}: a reader's certificate from bank {bank} does not verify")
        });
        for member in accused {
            let is_liar = self.records.plan.liars().any(|liar| bank_name(liar) == *member);
            report.expect(Innocence, is_liar, || format!("{name}: a reader accuses {member}"));
        }
    }

    fn readers_tables(&self) -> Tables {
        let nets = self.counted_books().nets();
        let table = |axis, rows: Vec<(&String, i128)>| {
            let row = |(label, net)| format!("{label},{}\n", decimal(net, 2));
            format!("{axis},net\n{}", String::from_iter(rows.into_iter().map(row)))
        };
        let [cells, groups] = self.labelled(nets);
        let mut tables = self.result.tables.clone();
        tables.insert("nets".into(), table("cell", cells));
        tables.insert("group_nets".into(), table("group", groups));
        tables
    }

    /// Figures by cell, and their sums by group.
    fn labelled(&self, figures: Vec<i128>) -> [Vec<(&String, i128)>; 2] {
        let groups = self.catalogue.groups.iter().zip(self.catalogue.by_group(&figures));
        let cells = self.catalogue.cells.iter().map(|cell| &cell.name).zip(figures);
        [cells.collect(), groups.collect()]
    }

    pub(super) fn check_reports(&self, report: &mut Report) {
        let name = &self.name;
        for entry in self.records.about(self.index) {
            let Event::FilerReported { filer, book, answer, .. } = &entry.event else { continue };
            let counts = self.filers_marked.get(*filer).is_some_and(|it| it.contains(book));
            report.expect(Reports, answer.is_ok() == counts, || match answer {
                Ok(_) => format!("{name}: filer {filer} has a report on a book that did not count"),
                Err(message) => format!("{name}: filer {filer} gets no report: {message}"),
            });
            if let Ok(tables) = answer {
                report.expect(Reports, self.is_report(*filer, *book, tables), || {
                    format!("{name}: filer {filer}'s report is not the result beside its book")
                });
            }
        }
    }

    /// Whether these tables are the filer's report, which has the banks' outputs, no contributors,
    /// and a row for each own position and each breach.
    fn is_report(&self, filer: usize, book: usize, tables: &Tables) -> bool {
        let (mut given, mut public) = (tables.clone(), self.result.tables.clone());
        let own = given.remove("report").unwrap_or_default();
        public.retain(|name, _| ["cells", "groups"].contains(&name.as_str()));
        let alerts = public.values().flat_map(|csv| rows(csv)).filter(|it| it.get("alert") == "1");
        let breaches = BTreeSet::from_iter(alerts.map(|row| row.label()));
        let figures = self.catalogue.book(self.catalogue.as_bank(filer), book);
        let mut shown = BTreeMap::from_iter(rows(&own).map(|row| (row.label(), row)));
        let fits = self.labelled(figures).concat().into_iter().all(|(label, figure)| {
            let is_breach = breaches.contains(label.as_str());
            shown.remove(label.as_str()).map_or(figure == 0 && !is_breach, |row| {
                row.get("own") == decimal(figure, 2).to_string()
                    && row.get("breach") == u8::from(is_breach).to_string()
            })
        });
        given == public && fits && shown.is_empty()
    }
}

/// A row of a table without quotes, by its columns' names.
struct Row<'a>(BTreeMap<&'a str, &'a str>);

impl<'a> Row<'a> {
    fn get(&self, column: &str) -> &'a str {
        self.0.get(column).copied().unwrap_or_default()
    }

    fn label(&self) -> &'a str {
        if self.get("cell").is_empty() { self.get("group") } else { self.get("cell") }
    }
}

fn rows(csv: &str) -> impl Iterator<Item = Row<'_>> {
    let header = csv.lines().next().unwrap_or_default();
    csv.lines().skip(1).map(move |line| Row(header.split(',').zip(line.split(',')).collect()))
}

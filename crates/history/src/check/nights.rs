//! The promises about one night's result.

use super::{
    Records, columns,
    disclosure::{self, Books},
    kept, numbers, products,
    report::{Promise::*, Report},
    signatures::{STATUSES, is_abandoned, outcome_digest},
};
use crate::{
    bank_name,
    books::{Catalogue, MAX_BOOKS},
    event::{CONVICTION, Delivery, Event},
    night_name,
    plan::{Job, PRIVATE_TABLE},
};
use std::collections::BTreeSet;
use tidewater_oracle::{Clearing, Column, Level};

pub(super) const COUNTED: usize = 0;
pub(super) const ABSENT: usize = 2;

pub(super) struct Night<'a> {
    pub records: &'a Records,
    pub index: usize,
    pub name: String,
    pub catalogue: Catalogue,
    pub result: &'a Delivery,
    /// Each bank's place in [`STATUSES`].
    statuses: Vec<usize>,
    /// For each bank, the books whose marks the result shows.
    pub marked: Vec<Vec<usize>>,
    /// The same for each filer.
    pub filers_marked: Vec<Vec<usize>>,
}

pub(super) fn check(records: &Records, index: usize, report: &mut Report) {
    let name = night_name(index);
    let mut copies = records.honest().flat_map(|bank| {
        let own = records.deliveries(bank).filter(|result| result.session == name);
        own.map(move |result| (bank, result))
    });
    // A night that nobody delivered is reported for each bank, as incomplete.
    let Some((first, result)) = copies.next() else { return };
    for (bank, copy) in copies {
        let same = copy.public() == result.public();
        report.expect(Agreement, same, || format!("{name}: banks {first} and {bank} differ"));
    }
    if is_abandoned(&result.certificate.statement) {
        return;
    }
    if records.plan.calendar.is_query(index) {
        return kept::check_query(records, index, result, report);
    }
    let Some(night) = Night::read(records, index, result) else {
        return report.expect(Exactness, false, || format!("{name}: a table is malformed"));
    };
    night.check_contributors(report);
    night.check_arithmetic(report);
    night.check_convictions(report);
    night.check_filers(report);
    night.check_readers(report);
    night.check_reports(report);
    night.check_forbidden(report);
    records.plan.honest_in(index).for_each(|bank| night.check_filing(bank, report));
    records.plan.honest_in(index).for_each(|bank| night.check_own(bank, report));
}

impl<'a> Night<'a> {
    pub fn read(records: &'a Records, index: usize, result: &'a Delivery) -> Option<Self> {
        let name = night_name(index);
        let members = records.plan.members(index);
        let second_column = |table: &str| -> Option<Vec<&str>> {
            result.tables.get(table)?.lines().skip(1).map(|row| row.split(',').nth(1)).collect()
        };
        let words = second_column("contributors")?;
        let alerts = second_column("cells")?;
        let code = |word| STATUSES.iter().position(|status| *status == word);
        let statuses: Vec<_> = words.into_iter().map(code).collect::<Option<_>>()?;
        let catalogue = records.plan.catalogue(index);
        let sizes = [statuses.len(), result.certificate.statement.inputs.len(), alerts.len()];
        (sizes == [members, members, catalogue.cells.len()]).then_some(())?;
        let marks = |bank| {
            (0..MAX_BOOKS).filter(|book| alerts[catalogue.mark(bank, *book)] == "1").collect()
        };
        let marked = (0..members).map(marks).collect();
        let filers = records.plan.filers(index);
        let filers_marked = filers.map(|filer| marks(catalogue.as_bank(filer))).collect();
        Some(Self { records, index, name, catalogue, result, statuses, marked, filers_marked })
    }

    pub fn job(&self) -> Job {
        self.records.plan.calendar.job(self.index)
    }

    /// What a bank sent and heard about this night.
    pub fn events(&self, bank: usize) -> impl Iterator<Item = &Event> {
        self.records.of_night(bank, self.index).map(|entry| &entry.event)
    }

    fn check_contributors(&self, report: &mut Report) {
        let name = &self.name;
        let present = self.statuses.iter().filter(|status| **status != ABSENT).count();
        let enough = present >= self.records.plan.quorum(self.index);
        report.expect(Contributors, enough, || format!("{name} has {present} contributors"));
        for (bank, status) in self.statuses.iter().copied().enumerate() {
            let books = &self.marked[bank];
            let word = STATUSES[status];
            let certified = self.result.certificate.statement.inputs[bank].is_some();
            let as_published =
                certified == (status != ABSENT) && books.is_empty() != (status == COUNTED);
            report.expect(Contributors, as_published, || {
                format!("{name}: bank {bank} is {word}, with books {books:?} in the result")
            });
            report.expect(Once, books.len() <= 1, || {
                format!("{name}: books {books:?} of bank {bank} all count")
            });
            let just = status == COUNTED || status == ABSENT || self.records.plan.is_liar(bank);
            report.expect(Innocence, just, || format!("{name}: honest bank {bank} is {word}"));
        }
    }

    /// The tables and the certified digest are those of the marked books.
    fn check_arithmetic(&self, report: &mut Report) {
        let books = self.counted_books();
        let (mut columns, private) = match self.job().level() {
            Some(level) => (self.clearing_columns(&books, level, report), Vec::new()),
            None if self.job() == Job::Keys => {
                let values = books.nets().into_iter().map(Some).collect();
                let nets = Column { table: "cells", name: "net", places: 0, values };
                (vec![nets], self.check_keys(report))
            }
            None => {
                let (columns, totals) = products::evaluate(&books.banks);
                (columns, vec![self.check_private(&totals, report)])
            }
        };
        let mut tables = columns::tables(&self.catalogue, &columns);
        let rows = self.statuses.iter().enumerate();
        let rows =
            rows.map(|(bank, status)| format!("{},{}\n", bank_name(bank), STATUSES[*status]));
        tables.insert("contributors".into(), format!("bank,status\n{}", String::from_iter(rows)));
        tables.extend(self.filers_table().map(|table| ("filers".into(), table)));
        let name = &self.name;
        let mut given = self.result.tables.clone();
        if !private.is_empty() {
            given.remove(PRIVATE_TABLE);
            columns.extend(private);
        }
        report.expect(Exactness, tables == given, || {
            format!("{name}: the tables are not those of the counted books")
        });
        let certified = &self.result.certificate.statement.outcome;
        let seats = (!self.filers_marked.is_empty()).then(|| numbers(&self.result.seats));
        let exact =
            outcome_digest(&self.statuses, &columns, seats.as_ref(), self.job() == Job::Keys);
        report.expect(Certificates, exact == *certified, || {
            format!("{name}: the certificate is not for the exact result")
        });
    }

    /// The totals of the default level come from the checker's own rule.
    fn clearing_columns(&self, books: &Books, level: Level, report: &mut Report) -> Vec<Column> {
        let plan = &self.records.plan;
        let t = plan.t(self.index);
        let mut night = Clearing::new(self.catalogue.cells.iter().map(|it| (it.group, it.limit)));
        books.banks.iter().for_each(|book| night.count(book));
        books.filers.iter().for_each(|book| night.count_filer(book));
        let mut columns = night.columns(level, t);
        if let (Level::Groups, [.., concentrated, net, sum_squares]) = (level, &mut columns[..]) {
            let shown = disclosure::groups(&self.catalogue, books, t, self.job().floor());
            concentrated.values = shown.iter().map(|group| group.concentrated).collect();
            net.values = shown.iter().map(|group| group.net).collect();
            sum_squares.values = shown.iter().map(|group| group.sum_squares).collect();
            report.tally_groups(&self.name, &shown);
        }
        columns
    }

    /// Each author's figures, or zeros if it is not counted.
    pub fn counted_books(&self) -> Books {
        let figures = |marked: &[Vec<usize>], first_author: usize| {
            let book = |(author, books): (usize, &Vec<usize>)| match books.first() {
                Some(book) => self.catalogue.book(author, *book),
                None => vec![0; self.catalogue.cells.len()],
            };
            (first_author..).zip(marked).map(book).collect()
        };
        let filers = figures(&self.filers_marked, self.catalogue.as_bank(0));
        Books { banks: figures(&self.marked, 0), filers }
    }

    /// A bank gets its own total alone, and the evidence shows nobody's. Returns what it shows.
    fn check_private(&self, totals: &[i128], report: &mut Report) -> Column {
        let name = &self.name;
        let padded = numbers(&self.result.padded);
        for (bank, total) in totals.iter().enumerate() {
            let total = (self.statuses[bank] == COUNTED).then_some(*total);
            let hidden = padded.get(bank).is_some_and(|shown| match shown {
                Some(_) => total.is_some() && *shown != total,
                None => total.is_none(),
            });
            report.expect(Privacy, hidden, || {
                format!("{name}: the evidence does not hide bank {bank}'s private output")
            });
            if self.records.plan.is_liar(bank) {
                continue;
            }
            let row = total.map(|total| format!("{},{total}\n", bank_name(bank)));
            let table = format!("bank,total\n{}", row.unwrap_or_default());
            for copy in self.records.deliveries(bank).filter(|copy| copy.session == *name) {
                report.expect(Privacy, copy.tables.get(PRIVATE_TABLE) == Some(&table), || {
                    format!("{name}: bank {bank}'s private table is not its own row alone")
                });
            }
        }
        products::private_column(padded)
    }

    /// A conviction that preceded the seal is in the log of every bank that has the result.
    fn check_convictions(&self, report: &mut Report) {
        let name = &self.name;
        let records = self.records;
        let events = records.honest().flat_map(|bank| self.events(bank));
        let convicts = events.flat_map(|event| match event {
            Event::CuttingOff { convicts, .. } => &convicts[..],
            _ => &[],
        });
        for convict in BTreeSet::from_iter(convicts) {
            let mut statuses = self.statuses.iter().enumerate();
            let out =
                statuses.any(|(bank, status)| bank_name(bank) == *convict && *status == ABSENT);
            report.expect(Convictions, out, || format!("{name} has an input of convict {convict}"));
            // A conviction ends with its roster, and a bank that was away may never see it.
            let is_last = records.plan.calendar.era(self.index) + 1 == records.plan.rosters.len();
            for bank in records.plan.honest_in(self.index).filter(|_| is_last) {
                let reported = records.events(bank).any(|event| {
                    matches!(event, Event::Accused { bank, offence, .. } if bank == convict && offence == CONVICTION)
                });
                report.expect(Convictions, reported, || {
                    format!("bank {bank} never reports convict {convict}")
                });
            }
        }
    }
}

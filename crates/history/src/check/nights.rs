//! The promises about one night's result, and the inputs in it.

use super::{
    Records, clearing,
    report::{Promise::*, Report},
    signatures::{STATUSES, acceptance_digest, outcome_digest},
};
use crate::{
    bank_name,
    books::{Catalogue, MAX_BOOKS},
    event::{Acceptance, Delivery, Event, Fate, Signed},
    night_name,
    plan::Load,
};
use std::collections::{BTreeMap, BTreeSet};

const COUNTED: usize = 0;
const ABSENT: usize = 2;

struct Night<'a> {
    records: &'a Records,
    index: usize,
    name: String,
    catalogue: Catalogue,
    result: &'a Delivery,
    /// Each bank's place in [`STATUSES`].
    statuses: Vec<usize>,
    /// For each bank, the books whose marks the result shows.
    marked: Vec<Vec<usize>>,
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
        let same = (&copy.tables, &copy.certificate.statement, copy.index)
            == (&result.tables, &result.certificate.statement, result.index);
        report.expect(Agreement, same, || format!("{name}: banks {first} and {bank} differ"));
    }
    let Some(night) = Night::read(records, index, result) else {
        return report.expect(Exactness, false, || format!("{name}: a table is malformed"));
    };
    night.check_contributors(report);
    night.check_arithmetic(report);
    records.honest().for_each(|bank| night.check_filing(bank, report));
}

impl<'a> Night<'a> {
    fn read(records: &'a Records, index: usize, result: &'a Delivery) -> Option<Self> {
        let (load, name) = (records.plan.load, night_name(index));
        let second_column = |table: &str| -> Option<Vec<&str>> {
            result.tables.get(table)?.lines().skip(1).map(|row| row.split(',').nth(1)).collect()
        };
        let (words, alerts) = (second_column("contributors")?, second_column("cells")?);
        let code = |word| STATUSES.iter().position(|status| *status == word);
        let statuses: Vec<_> = words.into_iter().map(code).collect::<Option<_>>()?;
        let catalogue = Catalogue::new(load, index);
        let sizes = [statuses.len(), result.certificate.statement.inputs.len(), alerts.len()];
        (sizes == [load.banks, load.banks, catalogue.cells.len()]).then_some(())?;
        let marks = |bank| {
            (0..MAX_BOOKS).filter(|book| alerts[catalogue.mark(bank, *book)] == "1").collect()
        };
        let marked = (0..load.banks).map(marks).collect();
        Some(Self { records, index, name, catalogue, result, statuses, marked })
    }

    fn check_contributors(&self, report: &mut Report) {
        let name = &self.name;
        let present = self.statuses.iter().filter(|status| **status != ABSENT).count();
        let enough = present >= self.records.quorum();
        report.expect(Contributors, enough, || format!("{name} has {present} contributors"));
        for (bank, status) in self.statuses.iter().copied().enumerate() {
            let (books, word) = (&self.marked[bank], STATUSES[status]);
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
        let counted =
            (0..self.marked.len()).filter_map(|bank| Some((bank, *self.marked[bank].first()?)));
        let books = counted.map(|(bank, book)| self.catalogue.book(bank, book));
        let (level, t) = (Load::terms(self.index).0, self.records.plan.load.t());
        let columns = clearing::evaluate(&self.catalogue, books, level, t);
        let mut tables = clearing::tables(&self.catalogue, &columns);
        let rows = self.statuses.iter().enumerate();
        let rows =
            rows.map(|(bank, status)| format!("{},{}\n", bank_name(bank), STATUSES[*status]));
        tables.insert("contributors".into(), format!("bank,status\n{}", String::from_iter(rows)));
        let name = &self.name;
        report.expect(Exactness, tables == self.result.tables, || {
            format!("{name}: the tables are not those of the counted books")
        });
        let certified = &self.result.certificate.statement.outcome;
        report.expect(Certificates, outcome_digest(&self.statuses, &columns) == *certified, || {
            format!("{name}: the certificate is not for the exact result")
        });
    }

    fn check_filing(&self, bank: usize, report: &mut Report) {
        let (name, counted) = (&self.name, self.marked[bank].first().copied());
        let (mut keys, mut versions) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeMap::new());
        let (mut receipts, mut late) = (Vec::new(), BTreeSet::new());
        for event in self.records.events(bank) {
            match event {
                Event::Approved { night, proposal, .. } if *night == self.index => {
                    let same = *proposal == self.result.certificate.statement.proposal;
                    report.expect(Certificates, same, || {
                        format!("{name}: bank {bank} approved other terms than were certified")
                    });
                }
                Event::Sent { night, book, key, hash } if *night == self.index => {
                    keys.entry(*book).or_default().insert(key);
                    let planned = blake3::hash(self.catalogue.book_csv(bank, *book).as_bytes());
                    report.expect(Exactness, planned.to_string() == *hash, || {
                        format!("{name}: bank {bank} sent a book that is not the plan's")
                    });
                }
                Event::Saved { night, key, version, .. }
                | Event::Unheard { night, key, version }
                    if *night == self.index =>
                {
                    if let Some(before) = versions.insert(key, version) {
                        report.expect(Once, before == version, || {
                            format!("{name}: bank {bank}'s {key} is version {before} and {version}")
                        });
                    }
                }
                Event::Settled { night, book, key, fate } if *night == self.index => match fate {
                    Fate::Accepted(receipt) => receipts.push((*book, receipt)),
                    Fate::Late => _ = late.insert(key),
                    Fate::Replaced => {}
                },
                _ => {}
            }
        }
        let sent_as = counted.and_then(|book| keys.remove(&book)).unwrap_or_default();
        report.expect(Receipts, counted.is_none() || !sent_as.is_subset(&late), || {
            format!("{name}: a book of bank {bank} counts that was late or never sent")
        });
        for (book, receipt) in receipts {
            self.check_receipt(bank, book, receipt, sent_as.len(), report);
        }
    }

    /// A later book may count without a receipt, if the client died or lost it. An earlier may not.
    fn check_receipt(
        &self,
        bank: usize,
        book: usize,
        receipt: &Signed<Acceptance>,
        dealings: usize,
        report: &mut Report,
    ) {
        let (name, said, verdict) =
            (&self.name, &receipt.statement, &self.result.certificate.statement);
        let signed = self.records.signers.vouch_for(
            receipt,
            &acceptance_digest(said),
            self.records.quorum(),
        );
        let own = (&said.session, &said.proposal, said.bank) == (name, &verdict.proposal, bank);
        report.expect(Certificates, signed && own, || {
            format!("{name}: bank {bank}'s receipt for book {book} does not verify")
        });
        let counted = self.marked[bank].first().copied();
        let named = verdict.inputs[bank].as_ref() == Some(&said.input);
        // A book that was sent to two disks is dealt twice, and has a digest for each time.
        let kept = if counted == Some(book) {
            named || dealings > 1
        } else {
            counted > Some(book) && !named
        };
        report.expect(Receipts, kept, || {
            format!("{name}: bank {bank} has a receipt for book {book}, and {counted:?} counts")
        });
    }
}

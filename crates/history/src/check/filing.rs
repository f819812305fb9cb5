//! The promises about what one honest bank approved and filed in one night.

use super::{
    Records,
    endings::cut_off_time,
    nights::Night,
    report::{Promise::*, Report},
    signatures::{acceptance_digest, proposal_digest},
};
use crate::{
    event::{Acceptance, Event, Fate, Note, Signed},
    night_name,
    plan::{Job, QUERY},
};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_oracle::decimal;

/// The terms are those that were sent, and each receipt is a quorum's on them, also in a night without a result.
pub(super) fn check_signatures(records: &Records, night: usize, report: &mut Report) {
    let name = night_name(night);
    let approved = records.proposal(night);
    let certified = records.result(&name).map(|result| &result.certificate.statement.proposal);
    let cutoff_unix_s = cut_off_time(records, night);
    for bank in records.plan.honest_in(night) {
        for entry in records.of_night(bank, night) {
            match &entry.event {
                Event::Note(Note::Approved { proposal, source, .. }) => {
                    // A query's terms have digests that only the nodes know.
                    let as_sent = if records.plan.calendar.is_query(night) {
                        source == QUERY
                    } else {
                        records.plan.calendar.job(night).source().is_none_or(|text| source == text)
                            && *proposal
                                == proposal_digest(&records.plan, night, source, cutoff_unix_s)
                    };
                    report.expect(
                        Certificates,
                        as_sent && Some(proposal) == certified.or(approved),
                        || format!("{name}: bank {bank} approved other terms than were certified"),
                    );
                }
                Event::Note(Note::Settled { book, fate: Fate::Accepted(receipt), .. }) => {
                    let said = &receipt.statement;
                    let signed =
                        records.signers(night).vouch_for(receipt, &acceptance_digest(said));
                    let own = said.session == name
                        && Some(&said.proposal) == approved
                        && said.bank == bank
                        && said.revision == *book as u64 + 1;
                    report.expect(Certificates, signed && own, || {
                        format!("{name}: bank {bank}'s receipt for book {book} does not verify")
                    });
                }
                _ => {}
            }
        }
    }
}

impl Night<'_> {
    pub(super) fn check_filing(&self, bank: usize, report: &mut Report) {
        for event in self.events(bank) {
            match event {
                Event::Note(Note::Sent { book, hash, .. }) => {
                    report.expect(Exactness, self.catalogue.hash(bank, *book) == *hash, || {
                        format!("{}: bank {bank} sent a book that is not the plan's", self.name)
                    });
                }
                Event::Note(Note::Saved { book, totals, .. }) => {
                    report.expect(Exactness, *totals == self.control_totals(bank, *book), || {
                        format!("{}: bank {bank}'s node read book {book} as {totals}", self.name)
                    });
                }
                // A later disk may not know of the book that counts.
                Event::Standing { disk: 0, inputs, .. } => {
                    self.check_standing(bank, inputs, report)
                }
                _ => {}
            }
        }
        self.check_versions(bank, report);
        self.check_fates(bank, report);
    }

    fn control_totals(&self, bank: usize, book: usize) -> String {
        let totals = |input: &str, figures: Vec<i128>| {
            let rows = figures.iter().filter(|figure| **figure != 0).count();
            let sums = [figures.iter().sum(), figures.iter().map(|figure| figure.abs()).sum()];
            let [net, gross] = sums.map(|sum| decimal(sum, self.catalogue.places()));
            format!("{input}: {rows} rows, {rows} non-zero entries, net {net}, gross {gross}")
        };
        let mut text = totals("amount", self.catalogue.book(bank, book));
        if self.job() == Job::Keys {
            text += &totals("owed", self.catalogue.clients(bank, book).into_values().collect());
        }
        text
    }

    /// A key has one version, and a version has one receipted dealing, on whichever disk.
    fn check_versions(&self, bank: usize, report: &mut Report) {
        let name = &self.name;
        let mut versions = BTreeMap::new();
        let mut dealings = BTreeMap::new();
        for event in self.events(bank) {
            match event {
                Event::Note(Note::Saved { key, version, .. })
                | Event::Note(Note::Unheard { key, version, .. }) => {
                    if let Some(before) = versions.insert(key, version) {
                        report.expect(Once, before == version, || {
                            format!("{name}: bank {bank}'s {key} is version {before} and {version}")
                        });
                    }
                }
                Event::Note(Note::Settled { book, fate: Fate::Accepted(receipt), .. }) => {
                    let Acceptance { version, input, .. } = &receipt.statement;
                    let first = *dealings.entry(version).or_insert((book, input));
                    report.expect(Once, first == (book, input), || {
                        format!("{name}: bank {bank} has two receipts for version {version}")
                    });
                }
                _ => {}
            }
        }
    }

    /// The counted book was not late, and no receipt outranks it. A replaced one may count: its
    /// dealing can complete before the seal while its correction does not.
    fn check_fates(&self, bank: usize, report: &mut Report) {
        let counted = self.marked[bank].first().copied();
        let mut sent_as = BTreeSet::new();
        let mut late = BTreeSet::new();
        let mut receipts = Vec::new();
        for event in self.events(bank) {
            match event {
                Event::Note(Note::Sent { book, key, .. }) if Some(*book) == counted => {
                    _ = sent_as.insert(key)
                }
                Event::Note(Note::Settled { book, fate: Fate::Accepted(receipt), .. }) => {
                    receipts.push((*book, receipt))
                }
                Event::Note(Note::Settled { key, fate: Fate::Late, .. }) => _ = late.insert(key),
                _ => {}
            }
        }
        report.expect(Receipts, counted.is_none() || !sent_as.is_subset(&late), || {
            format!("{}: a book of bank {bank} counts that was late or never sent", self.name)
        });
        for (book, receipt) in receipts {
            self.check_receipt(bank, book, receipt, sent_as.len(), report);
        }
    }

    /// Once a book is late, the one that counts has a receipt, even if it had been replaced.
    fn check_standing(&self, bank: usize, receipted: &[String], report: &mut Report) {
        let counted = self.result.certificate.statement.inputs[bank].as_ref();
        report.expect(Receipts, counted.is_none_or(|input| receipted.contains(input)), || {
            format!("{}: bank {bank} was late, and cannot tell which book counts", self.name)
        });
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
        let name = &self.name;
        let said = &receipt.statement;
        let verdict = &self.result.certificate.statement;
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

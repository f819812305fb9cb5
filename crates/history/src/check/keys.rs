//! The promises about a night that matches secret keys.

use super::{
    nights::Night,
    numbers,
    products::private_column,
    report::{Promise::*, Report},
};
use crate::{bank_name, books::KEY_ROWS, event::Event, plan::PRIVATE_TABLE};
use std::collections::BTreeMap;
use tidewater_oracle::Column;

/// A key as the manual says that it is cleaned. These keys are ASCII.
fn cleaned(key: &str) -> String {
    key.chars().filter(char::is_ascii_alphanumeric).collect::<String>().to_uppercase()
}

/// A private table's labels and totals, if all its rows are this bank's.
fn rows<'a>(table: &'a str, bank: usize) -> Option<Vec<(&'a str, i128)>> {
    let start = bank_name(bank) + ",";
    let row = |line: &'a str| {
        let (label, total) = line.strip_prefix(&start)?.split_once(',')?;
        Some((label, total.parse().ok()?))
    };
    table.lines().skip(1).map(row).collect()
}

impl Night<'_> {
    /// Each bank gets the totals of its own keys, and the evidence shows none. Returns what that shows.
    pub(super) fn check_keys(&self, report: &mut Report) -> Vec<Column> {
        let name = &self.name;
        let counted = |(bank, marked): (usize, &Vec<usize>)| {
            marked.first().map(|book| self.catalogue.clients(bank, *book)).unwrap_or_default()
        };
        let books = Vec::from_iter(self.marked.iter().enumerate().map(counted));
        let mut totals = BTreeMap::<String, i128>::new();
        for (key, owed) in books.iter().flatten() {
            *totals.entry(cleaned(key)).or_default() += owed;
        }
        let mut padded = numbers(&self.result.padded);
        for (bank, book) in books.iter().enumerate() {
            let own = book.keys().map(|key| (cleaned(key), totals[&cleaned(key)]));
            let own = BTreeMap::from_iter(own);
            // A blank row's total is 0, so one in the open would show how many keys the bank has.
            let hides = |shown: &Option<i128>| match shown {
                Some(shown) => {
                    !own.is_empty() && *shown != 0 && !own.values().any(|total| total == shown)
                }
                None => own.is_empty(),
            };
            let shown = padded.get(bank * KEY_ROWS..(bank + 1) * KEY_ROWS);
            report.expect(Privacy, shown.is_some_and(|shown| shown.iter().all(hides)), || {
                format!("{name}: the evidence does not hide bank {bank}'s rows by key")
            });
            if !self.records.plan.is_liar(bank) {
                self.check_unlabelled(bank, &own, report);
                self.check_labelled(bank, &own, report);
            }
        }
        // A digest of each bank's keys follows the rows.
        let values = padded.split_off(padded.len().saturating_sub(books.len()));
        vec![
            private_column(padded),
            Column { table: "", name: "digest of keys", places: 0, values },
        ]
    }

    fn check_unlabelled(&self, bank: usize, own: &BTreeMap<String, i128>, report: &mut Report) {
        let mut exact = Vec::from_iter(own.values().copied());
        exact.sort_unstable();
        for copy in self.records.deliveries(bank).filter(|copy| copy.session == self.name) {
            let given = copy.tables.get(PRIVATE_TABLE).and_then(|table| rows(table, bank));
            let given = given.map(|rows| {
                let mut totals = Vec::from_iter(rows.into_iter().map(|(_, total)| total));
                totals.retain(|total| *total != 0);
                totals.sort_unstable();
                totals
            });
            report.expect(Keys, given.as_ref() == Some(&exact), || {
                format!("{}: bank {bank}'s private table is not the totals of its keys", self.name)
            });
        }
    }

    fn check_labelled(&self, bank: usize, own: &BTreeMap<String, i128>, report: &mut Report) {
        let name = &self.name;
        for event in self.events(bank) {
            let Event::Labelled { disk, answers, .. } = event else { continue };
            for (book, answer) in answers.iter().enumerate() {
                let given = answer.as_ref().ok().map(|table| rows(table, bank));
                if self.marked[bank].contains(&book) {
                    let given = given.flatten().unwrap_or_default().into_iter();
                    let mut given = Vec::from_iter(given.map(|(key, total)| (cleaned(key), total)));
                    given.sort_unstable();
                    report.expect(Keys, given == Vec::from_iter(own.clone()), || {
                        format!(
                            "{name}: bank {bank}'s disk {disk} does not give each key its total"
                        )
                    });
                } else {
                    report.expect(Keys, given.is_none_or(|rows| rows == Some(Vec::new())), || {
                        format!("{name}: bank {bank}'s disk {disk} labels rows by a book that did not count")
                    });
                }
            }
        }
    }
}

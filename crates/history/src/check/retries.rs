//! No retry files a book, and no version is answered with another book's receipt.

use super::{
    Records,
    report::{Promise::*, Report},
};
use crate::{
    event::{Event, Fate, Note},
    night_name,
};
use std::collections::BTreeMap;

pub(super) fn check(records: &Records, bank: usize, report: &mut Report) {
    let mut books = BTreeMap::new();
    for event in records.events(bank) {
        match event {
            Event::Note(Note::Settled { book, fate: Fate::Accepted(receipt), .. }) => {
                books.insert(&receipt.statement.input, book);
            }
            Event::Retried { night, book, how, version } => {
                report.expect(Reruns, version.is_none(), || {
                    let name = night_name(*night);
                    format!("{name}: bank {bank}'s rerun of book {book} ({how:?}) got {version:?}")
                });
            }
            Event::Polled { night, book, input } => {
                let receipted = input.as_ref().and_then(|input| books.get(input));
                report.expect(Identity, receipted.is_none_or(|other| *other == book), || {
                    let name = night_name(*night);
                    format!("{name}: bank {bank} waits for book {book}, and gets another's receipt")
                });
            }
            _ => {}
        }
    }
}

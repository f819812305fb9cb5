//! Reads the notes in which release 6 kept a book's record.
//!
//! It wrote up to three for a book, and left out those that said nothing new. Peers hold them under the bank's
//! recovery key, so they cannot be converted.

use super::note::Note;
use crate::books::{BookRecord, BookRecords, ReadWith};

/// The records in a session's notes, which come in the order of their serials.
pub(super) fn book_records<'a>(notes: impl Iterator<Item = &'a Note>) -> BookRecords {
    let mut records = BookRecords::default();
    for note in notes {
        let last_of = |revision| {
            let known = records.of_revision(revision).cloned();
            known.unwrap_or(BookRecord { revision, ..BookRecord::default() })
        };
        let record = match note.clone() {
            Note::Book(record) => record,
            Note::Filed { book, revision, set_aside } => {
                BookRecord { book, set_aside, ..last_of(revision) }
            }
            Note::Layout((terms, revision), text) => {
                BookRecord { terms, layout: ReadWith::Order(text), ..last_of(revision) }
            }
            // The digest names its book, so it may go with any record.
            Note::Keyed(key) => match records.0.last() {
                Some(last) => BookRecord { key: Some(key), ..last.clone() },
                None => continue,
            },
            Note::Refused(_) | Note::Edition(..) | Note::Unconfirmed(_) | Note::Delivered => {
                continue;
            }
        };
        records.0.push(record);
    }
    records
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::books::SetAside;
    use tidewater_base::{Digest, Revision};

    #[test]
    fn a_books_three_notes_are_one_record() {
        let (book, terms) = (Some("id".to_owned()), Digest::of("test", "terms"));
        let (revision, key) = (Revision::FIRST, Digest::of("test", "key"));
        let set_aside = vec![SetAside { rows: 2, gross: "5.00".into() }];
        let notes = [
            Note::Filed { book: book.clone(), revision, set_aside: set_aside.clone() },
            Note::Keyed(key),
            Note::Layout((terms, revision), "text".into()),
            Note::Filed { book: None, revision: Revision::SECOND, set_aside: Vec::new() },
        ];
        let records = book_records(notes.iter());
        let (key, layout) = (Some(key), ReadWith::Order("text".into()));
        let whole =
            BookRecord { book, revision, terms, key, layout, set_aside, ..Default::default() };
        assert!(records.of_revision(revision) == Some(&whole));
        assert!(records.of_revision(Revision::SECOND).unwrap().layout == ReadWith::Own);
    }
}

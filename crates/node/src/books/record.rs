//! The record of how a book was read.
//!
//! It is saved in the engine's commit of the book, so no crash leaves one without the other. It never changes, and
//! peers hold it for the bank. A repeat adds another only if it has set other rows aside.

use crate::api::{Edition, Submission};
use serde::{Deserialize, Serialize};
use tidewater_base::{Digest, Revision};
use tidewater_tables::Totals;

/// How one book was read. Peers keep these for years, so the layout stays.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct BookRecord {
    /// The book's [id](Submission::id).
    pub book: Option<String>,
    pub revision: Revision,
    /// The digest of the terms that it was read with.
    pub terms: Digest,
    /// The digest of its id and its sender's key. Its label shows the same, but only until the bank's own key is erased.
    pub key: Option<Digest>,
    /// The digest of that key and the request's body, by which a job that is started again is known.
    pub request: Option<Digest>,
    pub layout: ReadWith,
    /// For each of its tables.
    pub set_aside: Vec<SetAside>,
    /// The publication that its terms are built from.
    pub publication: Option<Edition>,
}

/// The layout that read a book.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum ReadWith {
    /// One that came with it.
    #[default]
    Own,
    /// None, as its session was of no series.
    Nothing,
    /// The order's, which had this text.
    Order(String),
}

/// The rows of a table that were not filed, since the catalogue lacks their cells.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SetAside {
    pub rows: u64,
    pub gross: String,
}

/// A record but for the book's id, which the engine gives.
pub(crate) struct BookReading {
    pub terms: Digest,
    pub key: Option<[u8; 16]>,
    pub request: Option<Digest>,
    pub layout: ReadWith,
    pub totals: Vec<Totals>,
    pub publication: Option<Edition>,
}

impl BookReading {
    /// What stands for a request's body. Without the key it shows nothing, and no other sender can match it.
    pub fn request(key: [u8; 16], body: &[u8]) -> Digest {
        let body = Digest::of_bytes("tidewater 1 book's body", body);
        Digest::of("tidewater 1 book's request", &(key, body))
    }

    pub(super) fn into_record(self, book: &Submission) -> BookRecord {
        let Self { terms, key, request, layout, totals, publication } = self;
        let set_aside = totals.into_iter().map(|totals| match totals.set_aside {
            Some(left) if left.rows > 0 => SetAside { rows: left.rows, gross: left.gross },
            _ => SetAside::default(),
        });
        BookRecord {
            book: book.id.clone(),
            revision: book.revision,
            terms,
            key: key.map(|key| keyed(book, key)),
            request,
            layout,
            set_aside: set_aside.collect(),
            publication,
        }
    }
}

fn keyed(book: &Submission, key: [u8; 16]) -> Digest {
    Digest::of("tidewater 1 noted key", &(&book.id, key))
}

/// The records of a session's books, oldest first.
#[derive(Default)]
pub(crate) struct BookRecords(pub Vec<BookRecord>);

impl BookRecords {
    /// The last with this revision.
    pub fn of_revision(&self, revision: Revision) -> Option<&BookRecord> {
        self.0.iter().rfind(|record| record.revision == revision)
    }

    pub fn highest_revision(&self) -> Option<Revision> {
        self.0.iter().map(|record| record.revision).max()
    }

    pub fn has(&self, book: &Option<String>) -> bool {
        self.0.iter().any(|record| record.book == *book)
    }

    /// Whether a book came with this key.
    pub fn came_with(&self, book: &Submission, key: [u8; 16]) -> bool {
        let key = Some(keyed(book, key));
        self.0.iter().any(|record| record.key == key)
    }

    /// The rows that were last set aside of a book. The same figures from a file without those rows take nothing
    /// back, since the bank still holds them.
    pub fn set_aside(&self, book: &Option<String>) -> &[SetAside] {
        let mut own = self.0.iter().filter(|record| record.book == *book);
        own.rfind(|record| record.has_set_rows_aside()).map_or(&[], |record| &record.set_aside)
    }

    /// Whether a record says more than these do. Most repeats' do not.
    pub fn lack(&self, new: &BookRecord) -> bool {
        self.of_revision(new.revision).is_none_or(|last| last.book != new.book)
            || new.has_set_rows_aside() && self.set_aside(&new.book) != new.set_aside
    }
}

impl BookRecord {
    fn has_set_rows_aside(&self) -> bool {
        self.set_aside.iter().any(|table| table.rows > 0)
    }
}

//! The kinds of note that a node makes of a night.

use crate::{
    api::Edition,
    books::{BookRecord, SetAside},
};
use serde::{Deserialize, Serialize};
use tidewater_base::{Digest, Revision};
use tidewater_report::Sighting;

/// Peers keep these for years, so variants are only ever added at the end.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) enum Note {
    /// Release 6's part of a book's record: its id, its revision and its rows that were set aside.
    Filed { book: Option<String>, revision: Revision, set_aside: Vec<SetAside> },
    /// This revision came when the session was closed.
    Refused(Revision),
    /// The terms with this digest are built from this publication.
    Edition(Digest, Edition),
    /// Release 6's part of a book's record: the digest of its id and its key.
    Keyed(Digest),
    /// The night before is discarded or soon will be, and this one's report leaves these breaches unconfirmed.
    Unconfirmed(Vec<Sighting>),
    /// Release 6's part of a book's record: its terms, its revision and the text of the order's layout.
    Layout((Digest, Revision), String),
    /// A book was filed.
    Book(BookRecord),
    /// The night has its result. The time of this note's record shows how old that is at least.
    Delivered,
}

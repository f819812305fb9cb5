//! What no result records of a night: how each book was read, a book that came too late, and the
//! publication behind its tables. The node notes those as they happen, for its [warnings](super::warnings).
//!
//! Each note is a record of its own, which never changes. So a node that has lost its disk, or has an
//! old one, replaces none by noting something else before it has recovered.

mod note;
mod released;

use self::note::Note;
use super::read::is_discarded;
use crate::{
    api::{Edition, Problem, ResultSummary},
    books::{BookRecord, BookRecords, ReadWith},
    hub::{Hub, unix_ms},
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Digest, Disk, Mendable, Revision, Table, codec};
use tidewater_protocol::{name_digest, records::DELIVERY_NOTE};
use tidewater_report::{Changes, Sighting};

/// By the digest of the session's name, and by serial. So none replaces one that cannot be read just now.
const NOTES: Table<(Digest, u64), Sealed, Mendable> = Table::secret("night-note", 1);
/// The same for the records of books, which the engine commits with the book. Their serials are apart from the others'.
const BOOK_NOTES: Table<(Digest, u64), Sealed, Mendable> = Table::secret("archive/book-record", 1);
const FIRST_BOOK_SERIAL: u64 = 1 << 63;
/// What goes with a [`Note::Unconfirmed`], by that note's key. In a record it follows the note, where 0.5.0 does not look.
const CHANGES: Table<(Digest, u64), Changes, Mendable> = Table::public("noted-changes", 1);
/// The notes of refused books that later ones have replaced, until their records are discarded.
const REPLACED_NOTES: Table<(Digest, u64), ()> = Table::public("replaced-notes", 1);
/// The notes that the disk has failed to give, until the bank's records give that night's back.
const DAMAGED_NOTES: Table<(Digest, u64), ()> = Table::public("damaged-notes", 1);

/// The most notes of refused books on one night. Any `file` token can send those, and each note is a record.
const MAX_REFUSED: usize = 3;

#[derive(Default)]
pub(super) struct Noted {
    /// Whether the disk has lost some of them.
    pub is_damaged: bool,
    pub books: BookRecords,
    /// By their serials, which are about the times at which they were made.
    notes: BTreeMap<u64, Note>,
    /// The serials of those that are replaced, and may still have records.
    replaced: Vec<u64>,
    /// The highest serial of all its notes but the books', also of those that cannot be read or are lost.
    last_serial: Option<u64>,
}

/// A note on the disk, or in a record.
#[derive(Serialize, Deserialize)]
struct Sealed {
    session: String,
    serial: u64,
    note: Note,
}

impl Sealed {
    /// In a length that shows nothing of the rows that were set aside, nor of a layout's range, which would give the size
    /// of the book away.
    fn padded(&self, changes: Option<Changes>) -> Vec<u8> {
        const PART_BYTES: usize = 128;
        const LAYOUT_BYTES: usize = 2 << 10;
        let layout = |text: &str| text.len().max(1).next_multiple_of(LAYOUT_BYTES);
        let (parts, layout) = match &self.note {
            Note::Book(BookRecord { set_aside, layout: read_with, .. }) => {
                let text = if let ReadWith::Order(text) = read_with { text } else { "" };
                (2 + set_aside.len(), layout(text))
            }
            Note::Filed { set_aside, .. } => (set_aside.len(), 0),
            Note::Layout(_, text) => (1, layout(text)),
            _ => (1, 0),
        };
        let mut encoded = codec::encode(&(self, changes));
        let len = self.session.len() + (1 + parts) * PART_BYTES + layout;
        encoded.resize(encoded.len().max(len), 0);
        encoded
    }
}

impl Noted {
    pub fn read(disk: &mut dyn Disk, session: &str) -> Self {
        let (night, mut notes) = (name_digest(session), BTreeMap::new());
        let serials = [NOTES, BOOK_NOTES].map(|table| table.keys_under(disk, &night)).concat();
        for &serial in &serials {
            notes.extend(read_note(disk, (night, serial)).map(|it| (serial, it.note)));
        }
        let damaged = DAMAGED_NOTES.keys_under(disk, &night);
        Self {
            is_damaged: damaged.iter().any(|it| !notes.contains_key(it)),
            last_serial: serials
                .into_iter()
                .chain(damaged)
                .filter(|it| *it < FIRST_BOOK_SERIAL)
                .max(),
            books: released::book_records(notes.values()),
            notes,
            replaced: REPLACED_NOTES.keys_under(disk, &night),
        }
    }

    pub fn has_serial(&self, serial: u64) -> bool {
        self.notes.contains_key(&serial) || self.replaced.contains(&serial)
    }

    /// The highest revision that came when the session was closed.
    pub fn refused(&self) -> Option<Revision> {
        let refused = |note: &Note| if let Note::Refused(it) = note { Some(*it) } else { None };
        self.notes.values().filter_map(refused).max()
    }

    /// The publication that these terms are built from.
    pub fn edition(&self, terms: Digest) -> Option<Edition> {
        self.notes.values().rev().find_map(|note| match note {
            Note::Edition(digest, edition) if *digest == terms => Some(*edition),
            Note::Book(record) if record.terms == terms => record.publication,
            _ => None,
        })
    }

    /// The unconfirmed breaches that no result shows any more, and the report's changes if they are noted too.
    pub fn comparison(
        &self,
        disk: &mut dyn Disk,
        session: &str,
    ) -> Option<(Vec<Sighting>, Option<Changes>)> {
        let night = name_digest(session);
        let all = self.notes.iter().rev().filter_map(|(serial, note)| match note {
            Note::Unconfirmed(breaches) => {
                Some((breaches.clone(), CHANGES.salvage(disk, &(night, *serial))))
            }
            _ => None,
        });
        all.max_by_key(|(_, changes)| changes.is_some())
    }

    /// A serial above those of all its notes but the books'.
    fn next_serial(&self) -> u64 {
        self.last_serial.map_or(0, |last| last + 1).max(unix_ms())
    }

    fn is_news(&self, note: &Note) -> bool {
        match note {
            Note::Refused(revision) => Some(*revision) > self.refused(),
            _ => self.notes.values().all(|known| known != note),
        }
    }
}

fn table_of(serial: u64) -> Table<(Digest, u64), Sealed, Mendable> {
    if serial < FIRST_BOOK_SERIAL { NOTES } else { BOOK_NOTES }
}

/// The keys of all notes.
fn all_keys(disk: &mut dyn Disk) -> Vec<(Digest, u64)> {
    [NOTES, BOOK_NOTES].map(|table| table.keys(disk)).concat()
}

fn read_note(disk: &mut dyn Disk, key: (Digest, u64)) -> Option<Sealed> {
    let note = table_of(key.1).salvage(disk, &key);
    if note.is_none() {
        DAMAGED_NOTES.put(disk, &key, &());
    }
    note
}

fn save(disk: &mut dyn Disk, session: &str, serial: u64, note: Note) {
    let sealed = Sealed { session: session.into(), serial, note };
    table_of(serial).put(disk, &(name_digest(session), serial), &sealed);
}

/// Adds a note if it is news. One refused book too many takes the place of the last.
fn add(disk: &mut dyn Disk, session: &str, note: Note) {
    let noted = Noted::read(disk, session);
    if !noted.is_news(&note) {
        return;
    }
    let is_refusal = |note: &Note| matches!(note, Note::Refused(_));
    let mut refusals = noted.notes.iter().filter(|(_, old)| is_refusal(old) && is_refusal(&note));
    if let Some((serial, _)) = refusals.nth(MAX_REFUSED - 1) {
        NOTES.remove(disk, &(name_digest(session), *serial));
        REPLACED_NOTES.put(disk, &(name_digest(session), *serial), &());
    }
    save(disk, session, noted.next_serial(), note);
}

fn note(hub: &Hub, session: &str, note: Note) -> Result<(), Problem> {
    hub.transact(|disk| add(disk, session, note))
}

/// The serials of a session's notes that are replaced, and may still have records.
pub(crate) fn replaced_notes(hub: &Hub, session: &str) -> Result<Vec<u64>, Problem> {
    hub.transact(|disk| REPLACED_NOTES.keys_under(disk, &name_digest(session)))
}

/// Takes note that these have no records any more.
pub(crate) fn forget_replaced(hub: &Hub, session: &str, serials: &[u64]) -> Result<(), Problem> {
    let night = name_digest(session);
    hub.transact(|disk| {
        serials.iter().for_each(|serial| REPLACED_NOTES.remove(disk, &(night, *serial)))
    })
}

/// Saves a book's record if it is news. It uses no table that the engine's disk lacks.
pub(crate) fn note_book(disk: &mut dyn Disk, session: &str, record: BookRecord) {
    let night = name_digest(session);
    let serials = BTreeSet::from_iter(BOOK_NOTES.keys_under(disk, &night));
    let saved = serials.iter().filter_map(|serial| BOOK_NOTES.salvage(disk, &(night, *serial)));
    let saved = Vec::from_iter(saved.map(|sealed| sealed.note));
    if released::book_records(saved.iter()).lack(&record) {
        let next = serials.last().map_or(0, |last| last.saturating_add(1));
        save(disk, session, next.max(FIRST_BOOK_SERIAL + unix_ms()), Note::Book(record));
    }
}

/// The records of a session's books.
pub(crate) fn book_records(hub: &Hub, session: &str) -> Result<BookRecords, Problem> {
    hub.transact(|disk| Noted::read(disk, session).books)
}

/// When this node got each of a session's books, in milliseconds since the Unix epoch.
pub(crate) fn book_times(hub: &Hub, session: &str) -> Result<Vec<u64>, Problem> {
    let notes = hub.transact(|disk| Noted::read(disk, session).notes)?;
    let time = |(serial, note)| match note {
        Note::Book(_) => u64::checked_sub(serial, FIRST_BOOK_SERIAL),
        Note::Refused(_) => Some(serial),
        _ => None,
    };
    Ok(notes.into_iter().filter_map(time).collect())
}

/// The serials of the records of the book with this id.
pub(crate) fn serials_of_book(
    hub: &Hub,
    session: &str,
    book: &Option<String>,
) -> Result<Vec<u64>, Problem> {
    let is_its = |note: &Note| matches!(note, Note::Book(record) if record.book == *book);
    let notes = hub.transact(|disk| Noted::read(disk, session).notes)?;
    Ok(notes.into_iter().filter(|(_, note)| is_its(note)).map(|(serial, _)| serial).collect())
}

/// Notes what a report leaves unconfirmed, and its changes if it has any. Says whether that was news.
pub(super) fn note_comparison(
    disk: &mut dyn Disk,
    session: &str,
    breaches: Vec<Sighting>,
    changes: Option<Changes>,
) -> bool {
    let noted = Noted::read(disk, session);
    let known = noted.comparison(disk, session);
    if known.is_some_and(|(_, known)| known.is_some() || changes.is_none()) {
        return false;
    }
    let serial = noted.next_serial();
    save(disk, session, serial, Note::Unconfirmed(breaches));
    changes.iter().for_each(|changes| CHANGES.put(disk, &(name_digest(session), serial), changes));
    true
}

/// Notes that a night has its result, unless the bank has discarded that.
pub(crate) fn note_delivery(hub: &Hub, result: &ResultSummary) -> Result<(), Problem> {
    let (key, is_kept) = ((name_digest(&result.name), DELIVERY_NOTE), !is_discarded(hub, result)?);
    hub.transact(|disk| {
        if is_kept && !NOTES.contains(disk, &key) {
            save(disk, &result.name, DELIVERY_NOTE, Note::Delivered);
        }
    })
}

/// Notes a book that came after the seal.
pub(crate) fn note_refused(hub: &Hub, session: &str, revision: Revision) -> Result<(), Problem> {
    note(hub, session, Note::Refused(revision))
}

/// Notes the publication that the session has if it runs on these terms.
pub(crate) fn note_edition(
    hub: &Hub,
    session: &str,
    terms: Digest,
    edition: Edition,
) -> Result<(), Problem> {
    note(hub, session, Note::Edition(terms, edition))
}

/// Reads that note. A bank whose order has not approved the night takes it from the ledger, which forgets it.
pub(super) fn edition(hub: &Hub, session: &str, terms: Digest) -> Result<Option<Edition>, Problem> {
    let noted = hub.transact(|disk| Noted::read(disk, session))?.edition(terms);
    match noted.is_none().then(|| fixed_edition(hub, session, terms)).flatten() {
        Some(edition) => {
            note_edition(hub, session, terms, edition)?;
            // The result's other records may have been made already.
            hub.recent.unsettled.mark(session);
            Ok(Some(edition))
        }
        None => Ok(noted),
    }
}

/// The same for a book, whose own record then has it.
pub(crate) fn known_edition(
    hub: &Hub,
    session: &str,
    terms: Digest,
) -> Result<Option<Edition>, Problem> {
    let noted = hub.transact(|disk| Noted::read(disk, session))?.edition(terms);
    Ok(noted.or_else(|| fixed_edition(hub, session, terms)))
}

fn fixed_edition(hub: &Hub, session: &str, terms: Digest) -> Option<Edition> {
    let view = hub.view();
    let mut fixed =
        view.engine.series.all.values().filter_map(|series| series.opened_night(session));
    fixed.find(|night| night.proposal == Some(terms)).map(Into::into)
}

/// What the records of a session's notes hold, each with its serial.
pub(crate) fn notes_to_seal(hub: &Hub, session: &str) -> Result<Vec<(u64, Vec<u8>)>, Problem> {
    hub.transact(|disk| {
        let notes = Noted::read(disk, session).notes.into_iter();
        let seal = |(serial, note)| {
            let changes = CHANGES.salvage(disk, &(name_digest(session), serial));
            (serial, Sealed { session: session.into(), serial, note }.padded(changes))
        };
        notes.map(seal).collect()
    })
}

/// Saves a note from a record. Gives its night, if it tells that night's report something new.
pub(super) fn take_back(disk: &mut dyn Disk, encoded: &[u8]) -> Result<Option<String>, Problem> {
    let refusal = || Problem::invalid("the record holds no note that this release reads");
    let (Sealed { session, serial, note }, rest) =
        codec::decode_prefix(encoded).ok_or_else(refusal)?;
    // Padding reads as none.
    let changes = codec::decode_prefix::<Option<Changes>>(rest).and_then(|(changes, _)| changes);
    let (night, is_comparison) = (name_digest(&session), matches!(note, Note::Unconfirmed(_)));
    let is_new = !NOTES.contains(disk, &(night, serial))
        || changes.is_some() && !CHANGES.contains(disk, &(night, serial));
    save(disk, &session, serial, note);
    changes.iter().for_each(|changes| CHANGES.put(disk, &(night, serial), changes));
    DAMAGED_NOTES.clear_under(disk, &night);
    Ok((is_comparison && is_new).then_some(session))
}

/// Marks the notes that a copy of the archive has left out, as they were damaged.
pub(crate) fn mark_lost_notes(original: &mut dyn Disk, copy: &mut dyn Disk) {
    let saved = |disk: &mut dyn Disk| BTreeSet::from_iter(all_keys(disk));
    for key in &saved(original) - &saved(copy) {
        DAMAGED_NOTES.put(copy, &key, &());
    }
}

/// Erases all that is noted on the session with this digest.
pub(super) fn forget(disk: &mut dyn Disk, night: &Digest) {
    NOTES.clear_under(disk, night);
    BOOK_NOTES.clear_under(disk, night);
    CHANGES.clear_under(disk, night);
    REPLACED_NOTES.clear_under(disk, night);
    DAMAGED_NOTES.clear_under(disk, night);
}

/// Erases the notes on sessions that have ended without a result.
pub(super) fn forget_ended(hub: &Hub) -> Result<(), Problem> {
    let view = hub.view();
    let has_notes = |disk: &mut dyn Disk, night: &Digest| {
        [NOTES, BOOK_NOTES].iter().any(|table| !table.keys_under(disk, night).is_empty())
    };
    hub.transact(|disk| {
        for (name, _) in view.engine.names.ended() {
            let night = name_digest(name);
            if has_notes(disk, &night) && view.ending(name).is_some() {
                forget(disk, &night);
            }
        }
    })
}

#[cfg(test)]
tidewater_golden::pin!(
    table(NOTES),
    table(BOOK_NOTES),
    table(CHANGES),
    table(REPLACED_NOTES),
    table(DAMAGED_NOTES),
    format::<Sealed>("record-note")
);

#[cfg(test)]
mod tests {
    use super::*;
    use crate::books::SetAside;

    fn len(note: Note) -> usize {
        Sealed { session: "night".into(), serial: u64::MAX, note }.padded(None).len()
    }

    fn layout(digits: usize) -> String {
        format!("{}gross = 1..{}\n", "ignore = desk\n".repeat(30), "9".repeat(digits))
    }

    #[test]
    fn a_records_length_shows_nothing_of_its_book() {
        let digest = Some(Digest::default());
        let least = BookRecord { set_aside: vec![SetAside::default(); 3], ..BookRecord::default() };
        let most = BookRecord {
            book: digest.map(|digest| digest.to_string()),
            revision: Revision::new(1 << 53).unwrap(),
            terms: Digest::default(),
            key: digest,
            request: digest,
            layout: ReadWith::Order(format!("{:2048}", layout(30))),
            set_aside: vec![SetAside { rows: u64::MAX, gross: "9".repeat(80) }; 3],
            publication: Some(Edition { revision: u64::MAX, age: u32::MAX, outdated: true }),
        };
        assert_eq!(len(Note::Book(least)), len(Note::Book(most)));
    }

    #[test]
    fn nor_do_those_of_an_earlier_releases_notes() {
        let filed = |table| Note::Filed {
            book: None,
            revision: Revision::FIRST,
            set_aside: vec![table; 3],
        };
        let most = SetAside { rows: u64::MAX, gross: "9".repeat(80) };
        assert_eq!(len(filed(SetAside::default())), len(filed(most)));
        let laid_out = |digits| Note::Layout((Digest::default(), Revision::FIRST), layout(digits));
        assert_eq!(len(laid_out(2)), len(laid_out(30)));
    }

    #[test]
    fn a_repeat_adds_a_record_only_for_other_rows_that_were_set_aside() {
        let disk = &mut tidewater_base::MemoryDisk::default();
        let mut file = |book: &str, rows| {
            let set_aside = vec![SetAside { rows, gross: "1.00".into() }];
            note_book(
                disk,
                "night",
                BookRecord { book: Some(book.into()), set_aside, ..BookRecord::default() },
            );
            Noted::read(disk, "night").books.0.len()
        };
        let counts = [("a", 0), ("a", 0), ("a", 2), ("a", 2), ("a", 0), ("b", 0), ("a", 0)];
        assert_eq!(counts.map(|(book, rows)| file(book, rows)), [1, 1, 2, 2, 2, 3, 4]);
        assert!(disk.keys("").iter().all(|key| tidewater_protocol::archive::holds(key)));
    }

    #[test]
    fn a_new_note_replaces_none_that_is_unreadable_although_the_clock_was_set_back() {
        const OF_NOTES: &str = "night-note";
        const GARBLED: Table<(Digest, u64), ()> = Table::secret(OF_NOTES, 1);
        // The second is what a copy of the archive keeps of a damaged note.
        for table in [GARBLED, DAMAGED_NOTES] {
            let (disk, ahead) = (&mut tidewater_base::MemoryDisk::default(), 2 * unix_ms());
            save(disk, "night", ahead, Note::Refused(Revision::FIRST));
            table.put(disk, &(name_digest("night"), ahead + 1), &());
            add(disk, "night", Note::Refused(Revision::SECOND));
            let noted = Noted::read(disk, "night");
            assert!(noted.is_damaged && noted.refused() == Some(Revision::SECOND));
        }
    }

    #[test]
    fn a_replaced_note_is_not_missed_after_a_crash() {
        let disk = &mut tidewater_base::MemoryDisk::default();
        let mut serials = BTreeSet::new();
        for revision in 1..=2 * MAX_REFUSED as u64 {
            add(disk, "night", Note::Refused(Revision::new(revision).unwrap()));
            serials.extend(Noted::read(disk, "night").notes.into_keys());
        }
        let noted = Noted::read(disk, "night");
        assert_eq!((serials.len(), noted.notes.len()), (2 * MAX_REFUSED, MAX_REFUSED));
        assert!(serials.into_iter().all(|serial| noted.has_serial(serial)));
    }
}

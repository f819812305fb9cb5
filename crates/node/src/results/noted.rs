//! What no result records of a night: rows that were never filed, a book that came too late, and the
//! publication behind its tables. The node notes those as they happen, for its [warnings](super::warnings).
//!
//! Each note is a record of its own, which never changes. So a node that has lost its disk, or has an
//! old one, replaces none by noting something else before it has recovered.

use crate::{
    api::{Edition, Problem, Submission},
    hub::{Hub, unix_ms},
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Digest, Disk, Revision, Table, codec};
use tidewater_protocol::name_digest;
use tidewater_report::{Changes, Sighting};
use tidewater_tables::Totals;

/// By the digest of the session's name, and by serial. So none replaces one that cannot be read just now.
const NOTES: Table<(Digest, u64), Sealed> = Table::secret("night-note", 1);
/// What goes with a [`Note::Unconfirmed`], by that note's key. In a record it follows the note, where 0.5.0 does not look.
const CHANGES: Table<(Digest, u64), Changes> = Table::public("noted-changes", 1);
/// The notes of refused books that later ones have replaced, until their records are discarded.
const REPLACED_NOTES: Table<(Digest, u64), ()> = Table::public("replaced-notes", 1);
/// Those that the disk has failed to give, until the bank's records give that night's back.
const DAMAGED_NOTES: Table<(Digest, u64), ()> = Table::public("damaged-notes", 1);
/// Release 5 kept each night's in one value.
const JOINED_NOTES: Table<Digest, (String, BTreeMap<u64, Note>)> = Table::secret("night-notes", 1);

/// The digest of a book's terms, and its revision.
type BookName = (Digest, Revision);

/// The most notes of refused books on one night. Any `file` token can send those, and each note is a record.
const MAX_REFUSED: usize = 3;

#[derive(Default)]
pub(super) struct Noted {
    /// Whether the disk has lost some of them.
    pub is_damaged: bool,
    /// By their serials, which are about the times at which they were made.
    notes: BTreeMap<u64, Note>,
    /// The serials of those that are replaced, and may still have records.
    replaced: Vec<u64>,
    /// The highest serial of all its notes, also of those that cannot be read or are lost.
    last_serial: Option<u64>,
}

/// Peers keep these for years, so variants are only ever added at the end.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Note {
    /// A book was filed. Each has a note, so that peers cannot tell which had rows set aside.
    Filed {
        /// Its [id](Submission::id).
        book: Option<String>,
        revision: Revision,
        /// For each of its tables.
        set_aside: Vec<SetAside>,
    },
    /// This revision came when the session was closed.
    Refused(Revision),
    /// The terms with this digest are built from this publication.
    Edition(Digest, Edition),
    /// The [digest](keyed) of a book's id and of the key that it came with.
    Keyed(Digest),
    /// The night before is discarded or soon will be, and this one's report leaves these breaches unconfirmed.
    Unconfirmed(Vec<Sighting>),
    /// The text of the order's layout that read this book.
    Layout(BookName, String),
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct SetAside {
    pub rows: u64,
    pub gross: String,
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
        let tables =
            if let Note::Filed { set_aside, .. } = &self.note { set_aside.len() } else { 1 };
        let mut encoded = codec::encode(&(self, changes));
        let layout = match &self.note {
            Note::Layout(_, text) => text.len().next_multiple_of(LAYOUT_BYTES),
            _ => 0,
        };
        let len = self.session.len() + (1 + tables) * PART_BYTES + layout;
        encoded.resize(encoded.len().max(len), 0);
        encoded
    }
}

impl Noted {
    pub fn read(disk: &mut dyn Disk, session: &str) -> Self {
        let (night, mut notes) = (name_digest(session), BTreeMap::new());
        let serials = NOTES.keys_under(disk, &night);
        for &serial in &serials {
            notes.extend(read_note(disk, (night, serial)).map(|it| (serial, it.note)));
        }
        let damaged = DAMAGED_NOTES.keys_under(disk, &night);
        let is_damaged = damaged.iter().any(|it| !notes.contains_key(it));
        let last_serial = serials.into_iter().chain(damaged).max();
        Self { is_damaged, notes, replaced: REPLACED_NOTES.keys_under(disk, &night), last_serial }
    }

    /// The rows that were last set aside of a book. The same figures from a file without those rows
    /// take nothing back, since the bank still holds them.
    pub fn set_aside(&self, id: &Option<String>) -> &[SetAside] {
        let mut all = self.notes.values().filter_map(|note| match note {
            Note::Filed { book, set_aside, .. } if book == id => Some(&set_aside[..]),
            _ => None,
        });
        all.rfind(|tables| has_rows(tables)).unwrap_or_default()
    }

    /// Whether the book with this id has its note.
    pub fn has_book(&self, id: &Option<String>) -> bool {
        self.notes.values().any(|note| matches!(note, Note::Filed { book, .. } if book == id))
    }

    pub fn has_serial(&self, serial: u64) -> bool {
        self.notes.contains_key(&serial) || self.replaced.contains(&serial)
    }

    /// The highest revision that was filed.
    pub fn filed(&self) -> Option<Revision> {
        let filed = |note: &Note| match note {
            Note::Filed { revision, .. } => Some(*revision),
            _ => None,
        };
        self.notes.values().filter_map(filed).max()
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

    /// A serial above those of all its notes.
    fn next_serial(&self) -> u64 {
        self.last_serial.map_or(0, |last| last.saturating_add(1)).max(unix_ms())
    }

    /// The layouts that have read books, oldest first.
    fn layouts(&self) -> impl DoubleEndedIterator<Item = (BookName, &str)> {
        self.notes.values().filter_map(|note| match note {
            Note::Layout(book, text) => Some((*book, &**text)),
            _ => None,
        })
    }

    fn has(&self, note: &Note) -> bool {
        self.notes.values().any(|known| known == note)
    }

    fn is_news(&self, note: &Note) -> bool {
        match note {
            Note::Filed { book, set_aside, .. } if has_rows(set_aside) => {
                self.set_aside(book) != set_aside
            }
            Note::Filed { book, .. } => !self.has(note) && self.set_aside(book).is_empty(),
            Note::Refused(revision) => Some(*revision) > self.refused(),
            Note::Edition(..) | Note::Keyed(_) | Note::Unconfirmed(_) => !self.has(note),
            Note::Layout(book, text) => {
                self.layouts().rfind(|(known, _)| known.1 == book.1) != Some((*book, text))
            }
        }
    }
}

fn has_rows(tables: &[SetAside]) -> bool {
    tables.iter().any(|table| table.rows > 0)
}

fn read_note(disk: &mut dyn Disk, key: (Digest, u64)) -> Option<Sealed> {
    let note = NOTES.salvage(disk, &key);
    if note.is_none() {
        DAMAGED_NOTES.put(disk, &key, &());
    }
    note
}

fn save(disk: &mut dyn Disk, session: &str, serial: u64, note: Note) {
    NOTES.put(
        disk,
        &(name_digest(session), serial),
        &Sealed { session: session.into(), serial, note },
    );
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

/// Notes a book, and those of its rows that were set aside.
pub(super) fn note_filed(disk: &mut dyn Disk, session: &str, book: &Submission, totals: &[Totals]) {
    let set_aside = totals.iter().map(|totals| match &totals.set_aside {
        Some(it) if it.rows > 0 => SetAside { rows: it.rows, gross: it.gross.clone() },
        _ => SetAside::default(),
    });
    let (book, revision) = (book.id.clone(), book.revision);
    add(disk, session, Note::Filed { book, revision, set_aside: set_aside.collect() });
}

/// Notes the layout that read a book, so that its job can run again whatever becomes of the order.
pub(super) fn note_layout(disk: &mut dyn Disk, session: &str, book: BookName, text: String) {
    add(disk, session, Note::Layout(book, text));
}

/// Reads those notes, oldest first.
pub(crate) fn noted_layouts(hub: &Hub, session: &str) -> Result<Vec<(BookName, String)>, Problem> {
    let noted = hub.transact(|disk| Noted::read(disk, session))?;
    Ok(noted.layouts().map(|(book, text)| (book, text.to_owned())).collect())
}

/// Whether a book of this revision or a higher one has its note.
pub(crate) fn has_noted_revision(
    hub: &Hub,
    session: &str,
    revision: Revision,
) -> Result<bool, Problem> {
    Ok(hub.transact(|disk| Noted::read(disk, session))?.filed() >= Some(revision))
}

fn keyed(book: &Submission, key: [u8; 16]) -> Note {
    Note::Keyed(Digest::of("tidewater 1 noted key", &(&book.id, key)))
}

/// Notes a book's key. Its label shows the same, but only until the bank's own key is erased.
pub(super) fn note_key(disk: &mut dyn Disk, session: &str, book: &Submission, key: [u8; 16]) {
    add(disk, session, keyed(book, key));
}

/// Whether a book came with this key, by that note.
pub(crate) fn came_with(
    hub: &Hub,
    session: &str,
    book: &Submission,
    key: [u8; 16],
) -> Result<bool, Problem> {
    let noted = hub.transact(|disk| Noted::read(disk, session))?;
    Ok(noted.has(&keyed(book, key)))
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
pub(crate) fn edition(hub: &Hub, session: &str, terms: Digest) -> Result<Option<Edition>, Problem> {
    let noted = hub.transact(|disk| Noted::read(disk, session))?;
    let noted = noted.edition(terms);
    let view = hub.view();
    let mut fixed = view.engine.series.all.values().filter_map(|series| series.night(session));
    match fixed.find(|night| noted.is_none() && night.proposal == Some(terms)) {
        Some(night) => note_edition(hub, session, terms, night.into()).map(|()| Some(night.into())),
        None => Ok(noted),
    }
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
pub(super) fn take_back(hub: &Hub, encoded: &[u8]) -> Result<Option<String>, Problem> {
    let refusal = || Problem::invalid("the record holds no note that this release reads");
    let (Sealed { session, serial, note }, rest) =
        codec::decode_prefix(encoded).ok_or_else(refusal)?;
    // Padding reads as none.
    let changes = codec::decode_prefix::<Option<Changes>>(rest).and_then(|(changes, _)| changes);
    let (night, is_comparison) = (name_digest(&session), matches!(note, Note::Unconfirmed(_)));
    let is_new = hub.transact(|disk| {
        let is_new = !NOTES.contains(disk, &(night, serial))
            || changes.is_some() && !CHANGES.contains(disk, &(night, serial));
        save(disk, &session, serial, note);
        changes.iter().for_each(|changes| CHANGES.put(disk, &(night, serial), changes));
        DAMAGED_NOTES.clear_under(disk, &night);
        is_new
    })?;
    Ok((is_comparison && is_new).then_some(session))
}

/// Marks the notes that a copy of the archive has left out, as they were damaged.
pub(crate) fn mark_lost_notes(original: &mut dyn Disk, copy: &mut dyn Disk) {
    let saved = |disk: &mut dyn Disk| {
        let joined = JOINED_NOTES.keys(disk).into_iter().map(|night| (night, 0));
        BTreeSet::from_iter(joined.chain(NOTES.keys(disk)))
    };
    for key in &saved(original) - &saved(copy) {
        DAMAGED_NOTES.put(copy, &key, &());
    }
}

/// Gives each of an earlier release's notes a key of its own.
pub(crate) fn split_notes(disk: &mut dyn Disk) {
    for night in JOINED_NOTES.keys(disk) {
        match JOINED_NOTES.salvage(disk, &night) {
            Some((session, notes)) => {
                notes.into_iter().for_each(|it| save(disk, &session, it.0, it.1))
            }
            None => DAMAGED_NOTES.put(disk, &(night, 0), &()),
        }
        JOINED_NOTES.remove(disk, &night);
    }
}

/// Erases all that is noted on the session with this digest.
pub(super) fn forget(disk: &mut dyn Disk, night: &Digest) {
    NOTES.clear_under(disk, night);
    CHANGES.clear_under(disk, night);
    REPLACED_NOTES.clear_under(disk, night);
    DAMAGED_NOTES.clear_under(disk, night);
}

/// Erases the notes on sessions that have ended without a result.
pub(super) fn forget_ended(hub: &Hub) -> Result<(), Problem> {
    let view = hub.view();
    let delivered = BTreeSet::from_iter(view.results.iter().map(|it| name_digest(&it.name)));
    hub.transact(|disk| {
        for key @ (night, _) in BTreeMap::from_iter(NOTES.keys(disk)) {
            if !delivered.contains(&night)
                && read_note(disk, key).is_some_and(|it| view.ending(&it.session).is_some())
            {
                forget(disk, &night);
            }
        }
    })
}

#[cfg(test)]
tidewater_golden::pin!(
    table(NOTES),
    table(CHANGES),
    table(JOINED_NOTES),
    table(REPLACED_NOTES),
    table(DAMAGED_NOTES),
    format::<Sealed>("record-note")
);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_notes_length_shows_nothing_of_the_rows_set_aside() {
        let most = SetAside { rows: u64::MAX, gross: "9".repeat(80) };
        let [none, most] = [SetAside::default(), most].map(|table| {
            let book = Some(Digest::default().to_string());
            let note = Note::Filed { book, revision: Revision::FIRST, set_aside: vec![table; 3] };
            Sealed { session: "night".into(), serial: u64::MAX, note }.padded(None).len()
        });
        assert_eq!(none, most);
    }

    #[test]
    fn a_notes_length_shows_nothing_of_a_layouts_range() {
        let [small, large] = [2, 30].map(|digits| {
            let text =
                format!("{}gross = 1..{}\n", "ignore = desk\n".repeat(30), "9".repeat(digits));
            let note = Note::Layout((Digest::default(), Revision::FIRST), text);
            Sealed { session: "night".into(), serial: u64::MAX, note }.padded(None).len()
        });
        assert_eq!(small, large);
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

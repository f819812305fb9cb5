//! What no result records of a night: rows that were never filed, a book that came too late, and terms
//! that were given up. The node notes those as they happen, for its [warnings](super::warnings).

use crate::{api::Problem, hub::Hub};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use tidewater_base::{Digest, Revision, Table};
use tidewater_protocol::name_digest;
use tidewater_tables::Totals;

/// By the digest of the session's name.
pub(super) const NOTED: Table<Digest, Noted> = Table::secret("night-notes", 1);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Noted {
    session: String,
    pub set_aside: Vec<SetAside>,
    /// The highest revision that came when the session was closed.
    pub refused: Option<Revision>,
    /// The digest of the terms with last night's tables, if this bank has seen cause to expect others.
    pub fallback: Option<Digest>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct SetAside {
    /// The [id](crate::api::Submission::id) of the book.
    pub book: Option<String>,
    pub rows: u64,
    pub gross: String,
}

fn note(hub: &Hub, session: &str, change: impl FnOnce(&mut Noted)) -> Result<(), Problem> {
    let key = name_digest(session);
    hub.transact(|disk| {
        let empty = || Noted { session: session.to_owned(), ..Noted::default() };
        let old = NOTED.salvage(disk, &key).unwrap_or_else(empty);
        let mut new = old.clone();
        change(&mut new);
        if new != old {
            NOTED.put(disk, &key, &new);
        }
    })
}

/// Notes the rows of a book that were set aside. The same figures from a file without those rows
/// take nothing back, since the bank still holds them.
pub(crate) fn note_set_aside(
    hub: &Hub,
    session: &str,
    book: &Option<String>,
    totals: &[Totals],
) -> Result<(), Problem> {
    let all = totals.iter().filter_map(|totals| totals.set_aside.as_ref()).filter(|it| it.rows > 0);
    let all = all.map(|it| SetAside { book: book.clone(), rows: it.rows, gross: it.gross.clone() });
    let all = Vec::from_iter(all);
    if all.is_empty() {
        return Ok(());
    }
    note(hub, session, |noted| {
        noted.set_aside.retain(|own| own.book != *book);
        noted.set_aside.extend(all);
    })
}

/// Notes a book that came after the seal.
pub(crate) fn note_refused(hub: &Hub, session: &str, revision: Revision) -> Result<(), Problem> {
    note(hub, session, |noted| noted.refused = noted.refused.max(Some(revision)))
}

/// Notes that the session has fallen back if it runs on these terms.
pub(crate) fn note_fallback(hub: &Hub, session: &str, terms: Digest) -> Result<(), Problem> {
    note(hub, session, |noted| noted.fallback = Some(terms))
}

/// Erases the notes on sessions that have ended without a result.
pub(super) fn forget_ended(hub: &Hub) -> Result<(), Problem> {
    let view = hub.view();
    let delivered = BTreeSet::from_iter(view.results.iter().map(|it| name_digest(&it.name)));
    hub.transact(|disk| {
        for key in NOTED.keys(disk).iter().filter(|key| !delivered.contains(key)) {
            if NOTED.salvage(disk, key).is_some_and(|it| view.ending(&it.session).is_some()) {
                NOTED.remove(disk, key);
            }
        }
    })
}

#[cfg(test)]
tidewater_golden::pin!(table(NOTED));

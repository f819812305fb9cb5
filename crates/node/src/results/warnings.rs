//! Why a result may not show what the bank thinks it does.
//!
//! A result says nothing of rows that were never filed, or of terms that were given up. So the node
//! notes those as they happen, and holds the notes against the result.

use super::read::certificate;
use crate::{
    api::{Contribution, Problem, ResultSummary, Submission, Warning, WarningKind},
    hub::Hub,
    loaded::Brief,
    own_books::OwnBooks,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};
use tidewater_base::{Digest, Revision, Table};
use tidewater_protocol::name_digest;
use tidewater_tables::Totals;
use tokio::runtime::Handle;

/// By the digest of the session's name.
pub(super) const NOTED: Table<Digest, Noted> = Table::secret("night-notes", 1);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Noted {
    session: String,
    set_aside: Vec<SetAside>,
    /// The highest revision that came when the session was closed.
    refused: Option<Revision>,
    /// The digest of the terms with last night's tables, if this bank has seen cause to expect others.
    fallback: Option<Digest>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct SetAside {
    /// The [`Submission::id`] of the book.
    book: Option<String>,
    rows: u64,
    gross: String,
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

/// The worst first. It must run off the runtime's threads.
pub(crate) fn warnings(
    hub: &Arc<Hub>,
    summary: &ResultSummary,
    brief: &Brief,
) -> Result<Vec<Warning>, Problem> {
    let view = hub.view();
    let (bank, name) = (view.service()?.bank(), &summary.name);
    let noted = hub.transact(|disk| NOTED.salvage(disk, &name_digest(name)))?.unwrap_or_default();
    let mut warnings = Vec::new();
    let mut warn = |kind, text| warnings.push(Warning { kind, text });
    let why_not = match brief.own {
        Contribution::Counted => None,
        Contribution::Absent => Some("it had no accepted book at the cut-off"),
        Contribution::OutOfRange => Some("its book failed the proof of its bounds"),
    };
    if let Some(why) = why_not {
        let text = format!("{bank} was NOT counted: {why}. No figure here includes its book.");
        warn(WarningKind::NotCounted, text);
    } else if view.result(name) == Some(summary) {
        let own = Handle::current().block_on(OwnBooks::of(hub, name))?.describe(&view, name)?;
        if let Some(late) = late_correction(&own.counted, own.later, noted.refused) {
            let text = format!(
                "{late} of {bank}'s book came too late. Every figure here is of an earlier book, \
                 without that correction."
            );
            warn(WarningKind::LateCorrection, text);
        }
        let counts = |it: &&SetAside| own.counted.as_ref().is_some_and(|own| own.id == it.book);
        for SetAside { rows, gross, .. } in noted.set_aside.iter().filter(counts) {
            let rows = if *rows == 1 { "1 row".into() } else { format!("{rows} rows") };
            let text = format!(
                "{bank} set aside {rows} of its book, with a gross of {gross}, for cells that the \
                 catalogue lacks. No figure or alert here includes them."
            );
            warn(WarningKind::SetAside, text);
        }
    }
    let terms = certificate(hub, summary)?.map(|it| it.statement.proposal);
    if noted.fallback.is_some() && noted.fallback == terms {
        let text = "This night fell back on an earlier night's tables, as no quorum approved its own. \
                    Any newer cells, groups and limits were not checked.";
        warn(WarningKind::OlderTables, text.into());
    }
    Ok(warnings)
}

/// The title of the newest book that was meant to replace the one that counts.
fn late_correction(
    counted: &Option<Submission>,
    later: Option<Submission>,
    refused: Option<Revision>,
) -> Option<String> {
    // A book that a lost disk filed is the first of its bank's, unless its receipt says otherwise.
    let standing = counted.as_ref().map_or(Revision::FIRST, |own| own.revision);
    let later = later.filter(|own| {
        counted.as_ref().map_or(own.revision > standing, |counted| {
            (own.revision, own.version) > (counted.revision, counted.version)
        })
    });
    let newest = later.as_ref().map_or(standing, |own| own.revision);
    match refused.filter(|refused| *refused > newest) {
        Some(refused) => Some(format!("Revision {refused}")),
        None => later.map(|own| own.title()),
    }
}

#[cfg(test)]
tidewater_golden::pin!(table(NOTED));

//! Why a result may not show what the bank thinks it does.

use super::{
    brief::READINGS,
    noted::{Noted, edition},
    read::certificate,
};
use crate::{
    api::{
        Contribution, Edition, OwnBook, Problem, ResultSummary, Submission, Warning, WarningKind,
    },
    books::{OwnBooks, SetAside},
    hub::Hub,
    loaded::{Brief, MISSED_ROWS},
};
use std::sync::Arc;
use tidewater_base::{Release, Revision};
use tidewater_protocol::records::{Bucket, Head, Kind};
use tokio::runtime::Handle;

/// The worst first. It must run off the runtime's threads.
pub(crate) fn warnings(
    hub: &Arc<Hub>,
    summary: &ResultSummary,
    brief: &Brief,
) -> Result<Vec<Warning>, Problem> {
    let view = hub.view();
    let (bank, name) = (view.service()?.bank(), &summary.name);
    // These come first, since a note is on the disk before it has a record.
    let recorded = Handle::current().block_on(recorded_notes(hub, summary))?;
    let noted = hub.transact(|disk| Noted::read(disk, name))?;
    let mut warnings = Vec::new();
    let mut warn = |kind, text| warnings.push(Warning { kind, text });
    let why_not = match brief.own {
        Contribution::Counted => None,
        Contribution::Absent => Some("it had no accepted book at the cut-off"),
        Contribution::OutOfRange => Some("its book failed the proof of its bounds"),
    };
    let reading = hub.transact(|disk| READINGS.salvage(disk, &summary.index))?.unwrap_or_default();
    if reading.lacks_a_night {
        warn(WarningKind::MissingNight, crate::api::MISSING_NIGHT.into());
    }
    let mut lacks_notes = noted.is_damaged;
    if reading.is_query {
        if why_not.is_some() && !reading.lacks_a_night {
            let text = format!("{bank} was NOT counted in every night that this query reads.");
            warn(WarningKind::NotCounted, text);
        }
        if certificate(hub, summary)?.is_some_and(|it| brief.missed_rows_of(bank, &it)) {
            warn(WarningKind::NoPrivateRows, format!("{bank} counted, but {MISSED_ROWS}."));
        }
    } else if let Some(why) = why_not {
        let text = format!("{bank} was NOT counted: {why}. No figure here includes its book.");
        warn(WarningKind::NotCounted, text);
    } else if view.result(name) == Some(summary) {
        let books = Handle::current().block_on(OwnBooks::of(hub, name))?;
        let own = OwnBook { counted: books.counting(), ..books.describe(&view, name)? };
        if let Some(late) = late_correction(&own.counted, own.later, &noted) {
            let text = format!(
                "{late} of {bank}'s book came too late. Every figure here is of an earlier book, \
                 without that correction."
            );
            warn(WarningKind::LateCorrection, text);
        }
        let counted = own.counted.as_ref().map_or(Revision::IMPORTED, |own| own.revision);
        let is_unnoted =
            own.counted.as_ref().is_some_and(|it| it.id.is_some() && !noted.books.has(&it.id));
        // Earlier releases did not note every book.
        lacks_notes |= (is_unnoted || noted.books.highest_revision() < Some(counted))
            && view.release_of(summary.roster) >= Some(Release::FIRST_TO_STAGE);
        lacks_notes |= !recorded.iter().all(|serial| noted.has_serial(*serial));
        let set_aside = own.counted.iter().flat_map(|own| noted.books.set_aside(&own.id));
        for SetAside { rows, gross } in set_aside.filter(|table| table.rows > 0) {
            let rows = if *rows == 1 { "1 row".into() } else { format!("{rows} rows") };
            let text = format!(
                "{bank} set aside {rows} of its book, with a gross of {gross}, for {}. No figure or \
                 alert here includes them.",
                match brief.is_clearing {
                    true => "cells that the catalogue lacks",
                    false => "keys that were blank, faulty or unknown",
                }
            );
            warn(WarningKind::SetAside, text);
        }
    }
    if lacks_notes {
        let text = "This node's disk lacks its notes on this night, or has damaged them, so warnings may be missing. \
                    `tidewater recover` brings them back.";
        warn(WarningKind::DamagedNotes, text.into());
    }
    if let Some(edition) = publication(hub, summary)?.filter(|it| it.age > 0 || it.outdated) {
        let text = format!(
            "This night ran on {edition}. Any newer cells, groups and limits were not checked."
        );
        warn(WarningKind::OlderTables, text);
    }
    if view.engine.unkept.contains(name) {
        let text = "This night kept NOTHING, so no query can read it. Keeping it would have passed the \
                    caps on kept nights, or left no disk for the next night.";
        warn(WarningKind::NotKept, text.into());
    }
    Ok(warnings)
}

/// The serials of the notes on a result that have a record, whichever disk made them.
async fn recorded_notes(hub: &Hub, result: &ResultSummary) -> Result<Vec<u64>, Problem> {
    let bucket = Bucket::of(result.roster, &result.name);
    let serial = move |head: Head| match head.name.kind {
        Kind::Note(serial) => Some(serial),
        _ => None,
    };
    let view = hub.view();
    let all = view.service()?.query(move |engine, _| engine.records().sealed_in(bucket)).await?;
    Ok(all.into_iter().filter_map(serial).collect())
}

/// The publication that a night ran on, if orders approved it on one.
pub(crate) fn publication(hub: &Hub, summary: &ResultSummary) -> Result<Option<Edition>, Problem> {
    let terms = certificate(hub, summary)?.map(|it| it.statement.proposal);
    terms.map_or(Ok(None), |terms| edition(hub, &summary.name, terms))
}

/// The title of the newest book that was meant to replace the one that counts.
fn late_correction(
    counted: &Option<Submission>,
    later: Option<Submission>,
    noted: &Noted,
) -> Option<String> {
    // A book that a lost disk filed is the first of its bank's, unless its receipt says otherwise.
    let standing = counted.as_ref().map_or(Revision::FIRST, |own| own.revision);
    let later = later.filter(|own| {
        counted.as_ref().map_or(own.revision > standing, |counted| {
            (own.revision, own.version) > (counted.revision, counted.version)
        })
    });
    // A draft's job that runs again after an upgrade has revision 1, and the book that counts has none.
    let newest = later.as_ref().map_or(standing, |own| own.revision).max(Revision::FIRST);
    // Only a note tells of a book that a lost disk was still dealing at the seal.
    let filed = noted.books.highest_revision().filter(|_| counted.is_some());
    match noted.refused().max(filed).filter(|late| *late > newest) {
        Some(late) => Some(format!("Revision {late}")),
        None => later.map(|own| own.title()),
    }
}

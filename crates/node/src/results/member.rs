//! The member's report.
//!
//! The engine erases a book when its session ends. So the node keeps a copy of each clearing book
//! until the result is here, takes from it the positions that the report shows, and erases it.

use super::{
    brief::{brief, previous_cutoff},
    counted::Counted,
    read::{has_expired, load, read},
};
use crate::{
    api::*,
    hub::Hub,
    loaded::{Brief, Loaded},
};
use serde::{Deserialize, Serialize};
use std::{collections::HashMap, sync::Arc};
use tidewater_base::{Digest, Table};
use tidewater_program::{Status, nets_plain_amounts};
use tidewater_protocol::name_digest;
use tidewater_report::{Line, sort_lines};

/// This bank's figures, by the digest of the session's name and a number for each submission.
const BOOKS: Table<(Digest, u64), Vec<i128>> = Table::secret("report-book", 1);
/// By the result's index. A damaged one is made again, without the bank's positions, and says so.
pub(super) const REPORTS: Table<u64, Kept> = Table::secret("report", 1);
/// By the result's index, whether its program changes the amounts before it nets them.
pub(super) const CONVERTED: Table<u64, bool> = Table::public("report-converted", 1);
/// By the result's index. A report without an entry here is from an earlier release.
pub(super) const GAPS: Table<u64, Gaps> = Table::public("report-gaps", 1);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Kept {
    pub previous: Option<String>,
    pub missing: Vec<String>,
    pub has_positions: bool,
    pub lines: Vec<Line>,
}

/// What a night leaves out besides banks.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Gaps {
    pub filers: u64,
    pub counted_filers: u64,
    /// The filers that counted on the night before and do not now, and the reverse.
    pub missing: Vec<String>,
    pub joined: Vec<String>,
    pub suppressed_groups: u64,
    pub suppressed_cells: u64,
    /// Whether the report takes the place of one that the disk has damaged.
    pub is_remade: bool,
}

/// A report, before a part of it is chosen.
pub(crate) struct WholeReport {
    pub summary: ResultSummary,
    pub bank: String,
    pub brief: Brief,
    pub kept: Kept,
    pub gaps: Gaps,
    /// The banks that count now, and did not on the night before.
    pub joined: Vec<String>,
    /// Whether positions are unknown because the program changes the amounts before it nets them.
    pub is_converted: bool,
}

/// Keeps a submitted book. A repeat has its copy already.
pub(crate) fn keep_book(
    hub: &Hub,
    session: &str,
    roster: Digest,
    version: u32,
    figures: &Vec<i128>,
) -> Result<(), Problem> {
    // Under earlier releases, versions started again with each roster.
    let Digest(submission) = Digest::of("tidewater 1 kept book", &(roster, version));
    let number = submission.first_chunk().expect("a digest is longer than a number");
    let key = (name_digest(session), u64::from_le_bytes(*number));
    hub.transact(|disk| {
        if !BOOKS.contains(disk, &key) {
            BOOKS.put(disk, &key, figures);
        }
    })
}

/// Erases the books of sessions that have ended, once any report is made or the node `has_given_up` on it.
pub(super) fn settle_books(hub: &Arc<Hub>, has_given_up: bool) -> Result<(), Problem> {
    // Listed first, so that the view knows every session that they are for.
    let books = hub.transact(|disk| BOOKS.keys(disk))?;
    let view = hub.view();
    let is_sure = view.engine.caught_up && view.engine.awaited.is_empty();
    for key @ (session, _) in books {
        let is_named = |name: &str| name_digest(name) == session;
        if view.engine.sessions.iter().any(|own| is_named(&own.name)) {
            continue;
        }
        match view.results.iter().rfind(|result| is_named(&result.name)) {
            Some(result) if has_expired(hub, result)? => {}
            Some(result) => drop(report(hub, result.clone())?),
            None if is_sure || has_given_up => {}
            None => continue,
        }
        hub.transact(|disk| BOOKS.remove(disk, &key))?;
    }
    Ok(())
}

pub(crate) fn report(hub: &Arc<Hub>, summary: ResultSummary) -> Result<WholeReport, Problem> {
    let brief = brief(hub, &summary)?;
    let bank = hub.view().service()?.bank().to_owned();
    let _alone = hub.recent.reporting.lock().expect("the lock is not poisoned");
    let index = &summary.index;
    let was_made =
        hub.transact(|disk| REPORTS.contains(disk, index) || GAPS.contains(disk, index))?;
    let saved = hub.transact(|disk| (REPORTS.salvage(disk, index), GAPS.salvage(disk, index)))?;
    let save = |(kept, gaps): (Kept, Gaps)| {
        hub.transact(|disk| {
            REPORTS.put(disk, index, &kept);
            GAPS.put(disk, index, &gaps);
            (kept, gaps)
        })
    };
    let (mut kept, gaps) = match saved {
        (Some(kept), Some(gaps)) => (kept, gaps),
        (Some(old), None) => match rework(hub, &summary, &old) {
            Ok(made) => save(made)?,
            // It stands as it was made while either night cannot be read.
            Err(_) => (old, Gaps::default()),
        },
        (None, _) if brief.is_clearing => {
            let (kept, gaps) = work_out(hub, &summary)?;
            save((kept, Gaps { is_remade: was_made, ..gaps }))?
        }
        (None, _) => Default::default(),
    };
    let joined = joined_since(hub, &brief, kept.previous.as_deref())?;
    let is_converted = brief.is_clearing && is_converted(hub, &summary)?;
    if is_converted {
        // Earlier releases kept positions for such programs too.
        kept.has_positions = false;
        kept.lines.iter_mut().for_each(|line| line.own = None);
    }
    Ok(WholeReport { summary, bank, brief, kept, gaps, joined, is_converted })
}

fn is_converted(hub: &Hub, summary: &ResultSummary) -> Result<bool, Problem> {
    if let Some(known) = hub.transact(|disk| CONVERTED.salvage(disk, &summary.index))? {
        return Ok(known);
    }
    let found = !nets_plain_amounts(&load(hub, summary)?.record.proposal.job.source);
    hub.transact(|disk| CONVERTED.put(disk, &summary.index, &found))?;
    Ok(found)
}

fn joined_since(
    hub: &Hub,
    tonight: &Brief,
    previous: Option<&str>,
) -> Result<Vec<String>, Problem> {
    let view = hub.view();
    let Some(previous) = previous.and_then(|name| view.result(name)) else { return Ok(Vec::new()) };
    if has_expired(hub, previous)? {
        return Ok(Vec::new());
    }
    let before = brief(hub, previous)?.banks_that_are(Status::Counted);
    let mut joined = tonight.banks_that_are(Status::Counted);
    joined.retain(|bank| !before.contains(bank));
    Ok(joined)
}

fn work_out(hub: &Arc<Hub>, summary: &ResultSummary) -> Result<(Kept, Gaps), Problem> {
    let previous = previous_cutoff(hub, &summary.name, |it| it.is_clearing)?;
    let loaded = load(hub, summary)?;
    let is_converted = is_converted(hub, summary)?;
    let book = if is_converted { None } else { counted_book(hub, summary, &loaded)? };
    compare(hub, &loaded, previous, book.as_deref())
}

/// Makes an earlier release's report again, with its positions and its night before. That release
/// could call a breach cured that was only hidden, or show limits that were never applied.
fn rework(hub: &Hub, summary: &ResultSummary, old: &Kept) -> Result<(Kept, Gaps), Problem> {
    let previous = match &old.previous {
        Some(name) if crate::series::were_confused(name, &summary.name) => {
            previous_cutoff(hub, &summary.name, |it| it.is_clearing)?
        }
        name => name.as_ref().map(|name| hub.view().delivered(name)).transpose()?,
    };
    let (mut kept, gaps) = compare(hub, &*load(hub, summary)?, previous, None)?;
    let place = |line: &Line| (line.level(), line.cell.as_ref().unwrap_or(&line.group).clone());
    let positions: HashMap<_, _> = old.lines.iter().map(|line| (place(line), line.own)).collect();
    kept.lines
        .iter_mut()
        .for_each(|line| line.own = positions.get(&place(line)).copied().flatten());
    sort_lines(&mut kept.lines);
    Ok((Kept { has_positions: old.has_positions, ..kept }, gaps))
}

fn compare(
    hub: &Hub,
    loaded: &Loaded,
    previous: Option<ResultSummary>,
    book: Option<&[i128]>,
) -> Result<(Kept, Gaps), Problem> {
    let earlier = previous.as_ref().map(|previous| read(hub, previous)).transpose()?;
    let Some(tonight) = loaded.night() else { return Ok(Default::default()) };
    let before = earlier.as_ref().and_then(Loaded::night);
    let before = before.as_ref();
    let kept = Kept {
        previous: previous.map(|previous| previous.name),
        missing: before.map(|before| tonight.missing_since(before)).unwrap_or_default(),
        has_positions: book.is_some(),
        lines: tonight.lines(book, before),
    };
    let gaps = Gaps {
        filers: tonight.filers() as u64,
        counted_filers: tonight.counted_filers().len() as u64,
        missing: before.map(|before| tonight.filers_missing_since(before)).unwrap_or_default(),
        joined: before.map(|before| before.filers_missing_since(&tonight)).unwrap_or_default(),
        suppressed_groups: tonight.suppressed(Level::Group).count() as u64,
        suppressed_cells: tonight.suppressed(Level::Cell).count() as u64,
        is_remade: false,
    };
    Ok((kept, gaps))
}

/// The copy that opens the commitment of the input that the certificate counts.
fn counted_book(
    hub: &Arc<Hub>,
    summary: &ResultSummary,
    loaded: &Loaded,
) -> Result<Option<Vec<i128>>, Problem> {
    let status = loaded.me.and_then(|me| loaded.record.outcome.statuses.get(me));
    let counted = Counted::in_result(hub, summary)?.filter(|_| status == Some(&Status::Counted));
    let Some(counted) = counted else { return Ok(None) };
    let name = name_digest(&summary.name);
    for number in hub.transact(|disk| BOOKS.keys_under(disk, &name))? {
        let copy = hub.transact(|disk| BOOKS.salvage(disk, &(name, number)))?;
        if let Some(copy) = copy.filter(|copy| counted.has(copy)) {
            return Ok(Some(copy));
        }
    }
    Ok(None)
}

#[cfg(test)]
tidewater_golden::pin!(table(BOOKS), table(REPORTS), table(CONVERTED), table(GAPS));

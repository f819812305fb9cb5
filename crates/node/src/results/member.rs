//! The member's report.
//!
//! The engine erases a book when its session ends. So the node keeps a copy of each clearing book
//! until the result is here, takes from it the positions that the report shows, and erases it.

use super::{
    brief::{brief, night_before},
    counted::Counted,
    read::{has_expired, load, read},
};
use crate::{
    api::*,
    hub::Hub,
    loaded::{Brief, Loaded},
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_base::{Committee, Digest, Table};
use tidewater_program::Status;
use tidewater_protocol::name_digest;
use tidewater_tables::{Line, Lines, Night, format_decimal};

/// This bank's figures, by the digest of the session's name and a number for each submission.
const BOOKS: Table<(Digest, u64), Vec<i128>> = Table::secret("report-book", 1);
/// By the result's index. A damaged one is made again, without the bank's positions.
pub(super) const REPORTS: Table<u64, Kept> = Table::secret("report", 1);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Kept {
    previous: Option<String>,
    missing: Vec<String>,
    has_positions: bool,
    lines: Vec<Line>,
}

/// A report, before a part of it is chosen.
pub(crate) struct Whole {
    summary: ResultSummary,
    bank: String,
    brief: Brief,
    kept: Kept,
}

/// Keeps a submitted book. A repeated key may come with other figures, so the first copy stands.
pub(crate) fn keep_book(
    hub: &Hub,
    session: &str,
    roster: Digest,
    version: u32,
    figures: &Vec<i128>,
) -> Result<(), Problem> {
    // Versions start again under each roster.
    let Digest(submission) = Digest::of("tidewater 1 kept book", &(roster, version));
    let number = submission.first_chunk().expect("a digest is longer than a number");
    let key = (name_digest(session), u64::from_le_bytes(*number));
    hub.transact(|disk| {
        if !BOOKS.contains(disk, &key) {
            BOOKS.put(disk, &key, figures);
        }
    })
}

/// Erases the books of sessions that have ended, once any report is made.
pub(super) fn settle_books(hub: &Arc<Hub>) -> Result<(), Problem> {
    // Listed first, so that the view knows every session that they are for.
    let (books, view) = (hub.transact(|disk| BOOKS.keys(disk))?, hub.view());
    let is_sure = view.engine.caught_up && view.engine.awaited.is_empty();
    for key @ (session, _) in books {
        let is_named = |name: &str| name_digest(name) == session;
        if view.engine.sessions.iter().any(|own| is_named(&own.name)) {
            continue;
        }
        match view.results.iter().rfind(|result| is_named(&result.name)) {
            Some(result) if has_expired(hub, result)? => {}
            Some(result) => drop(report(hub, result.clone())?),
            None if is_sure => {}
            None => continue,
        }
        hub.transact(|disk| BOOKS.remove(disk, &key))?;
    }
    Ok(())
}

pub(crate) fn report(hub: &Arc<Hub>, summary: ResultSummary) -> Result<Whole, Problem> {
    let (brief, bank) = (brief(hub, &summary)?, hub.view().service()?.bank().to_owned());
    let _alone = hub.recent.reporting.lock().expect("the lock is not poisoned");
    let kept = match hub.transact(|disk| REPORTS.salvage(disk, &summary.index))? {
        Some(kept) => kept,
        None if brief.is_clearing => {
            let kept = work_out(hub, &summary)?;
            hub.transact(|disk| REPORTS.put(disk, &summary.index, &kept))?;
            kept
        }
        None => Kept::default(),
    };
    Ok(Whole { summary, bank, brief, kept })
}

fn work_out(hub: &Arc<Hub>, summary: &ResultSummary) -> Result<Kept, Problem> {
    fn night(loaded: &Loaded) -> Option<Night<'_>> {
        Night::new(&loaded.record.proposal.job, &loaded.record.outcome, &loaded.banks)
    }
    let previous = night_before(hub, &summary.name, summary.index as usize, |it| it.is_clearing)?;
    let loaded = load(hub, summary)?;
    let book = counted_book(hub, summary, &loaded)?;
    let earlier = previous.as_ref().map(|previous| read(hub, previous)).transpose()?;
    let (Some(tonight), before) = (night(&loaded), earlier.as_ref().and_then(night)) else {
        return Ok(Kept::default());
    };
    Ok(Kept {
        previous: previous.map(|previous| previous.name),
        missing: before.as_ref().map(|before| tonight.missing_since(before)).unwrap_or_default(),
        has_positions: book.is_some(),
        lines: tonight.lines(book.as_deref(), before.as_ref()),
    })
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

impl Whole {
    /// The lines that match, and those of them that are asked for.
    pub fn select(&self, wanted: &Selection) -> (usize, Lines<'_>) {
        let search = wanted.search.as_deref().unwrap_or_default().trim().to_lowercase();
        let found = |label: &String| search.is_empty() || label.to_lowercase().contains(&search);
        let shown = |line: &&Line| match wanted.show.unwrap_or_default() {
            Show::Breaches => line.breach || line.change.is_some(),
            Show::Own => (line.breach || line.change.is_some()) && is_own(line),
            Show::Changes => line.change.is_some_and(|change| change != Change::Continuing),
            Show::Groups => line.level() == Level::Group,
            Show::All => true,
        };
        let lines = self.kept.lines.iter().filter(shown);
        let lines: Vec<_> =
            lines.filter(|line| line.cell.iter().chain([&line.group]).any(found)).collect();
        let part =
            lines.iter().skip(wanted.offset.unwrap_or(0)).take(wanted.limit.unwrap_or(usize::MAX));
        (lines.len(), Lines(part.copied().collect()))
    }

    pub fn part(&self, wanted: &Selection) -> Report {
        let (matching, Lines(lines)) = self.select(wanted);
        let count =
            |is: &dyn Fn(&Line) -> bool| self.kept.lines.iter().filter(|l| is(l)).count() as u64;
        let changed = |change| count(&|line| line.change == Some(change));
        Report {
            summary: self.summary.clone(),
            bank: self.bank.clone(),
            contribution: self.brief.own,
            previous: self.kept.previous.clone(),
            missing_since_previous: self.kept.missing.clone(),
            notes: self.notes(),
            tally: Tally {
                groups: count(&|line| line.breach && line.level() == Level::Group),
                cells: count(&|line| line.breach && line.level() == Level::Cell),
                own: count(&|line| line.breach && is_own(line)),
                new: changed(Change::New),
                cured: changed(Change::Cured),
                unconfirmed: changed(Change::Unconfirmed),
            },
            matching: matching as u64,
            rows: lines.into_iter().map(row).collect(),
        }
    }

    pub fn notes(&self) -> Vec<String> {
        let Self { summary, bank, brief, kept } = self;
        if summary.abandoned {
            return vec!["A quorum abandoned this session, so it has no result.".into()];
        }
        let mut notes = Vec::new();
        let left_out =
            |why| format!("{bank} was NOT counted: {why}. No figure here includes its book.");
        match brief.own {
            Contribution::Counted => {}
            Contribution::Absent => notes.push(left_out("it had no accepted book at the cut-off")),
            Contribution::OutOfRange => {
                notes.push(left_out("its book failed the proof of its bounds"))
            }
        }
        let mut others =
            [Status::Absent, Status::OutOfRange].map(|s| brief.banks_that_are(s)).concat();
        others.retain(|other| other != bank);
        if !others.is_empty() {
            notes.push(format!("These banks were not counted: {}.", others.join(", ")));
        }
        if !brief.is_clearing {
            notes.push("This is not the clearing job, so its tables are the whole result.".into());
            return notes;
        }
        if let Some(previous) = kept.previous.as_ref().filter(|_| !kept.missing.is_empty()) {
            notes.push(format!(
                "{} counted in {previous} and not here, so a breach that no longer shows is \
                 unconfirmed, not cured.",
                kept.missing.join(", ")
            ));
        }
        if brief.own == Contribution::Counted && !kept.has_positions {
            notes.push(
                "Own positions are blank: this node has no copy of the book, as after a lost disk \
                 or with keep_positions = false."
                    .into(),
            );
        }
        notes.extend(self.blank_nets());
        notes.push(
            "A group is concentrated if the Herfindahl index of the banks' positions in it is \
             above 1/4, as it always is with one to three holders."
                .into(),
        );
        notes
    }

    fn blank_nets(&self) -> Vec<String> {
        let hidden = |level, why| {
            let present = self.kept.lines.iter().filter(|l| l.change != Some(Change::Removed));
            present.filter(|line| line.level() == level && line.net == Err(why)).count()
        };
        let mut notes = Vec::new();
        if let few @ 1.. = hidden(Level::Group, Hidden::FewHolders) {
            let holders = Committee { n: self.brief.members() }.t() + 3;
            notes.push(format!(
                "A group's net is published only if enough banks hold it, {holders} in the standard \
                 job, and none of them dominates it. So it is blank for {few} of the groups."
            ));
        }
        for (level, what) in [(Level::Group, "group"), (Level::Cell, "cell")] {
            if hidden(level, Hidden::NotDisclosed) > 0 {
                notes.push(format!("This session's disclosure level publishes no {what}'s net."));
            }
        }
        notes
    }
}

fn is_own(line: &Line) -> bool {
    line.own.is_some_and(|own| own != 0)
}

fn row(line: &Line) -> ReportRow {
    let (money, percent) = (|cents| format_decimal(cents, 2), |tenths| format_decimal(tenths, 1));
    ReportRow {
        level: line.level(),
        group: line.group.clone(),
        cell: line.cell.clone(),
        breach: line.breach,
        change: line.change,
        concentrated: line.concentrated,
        limit: money(line.limit),
        own: line.own.map(money),
        use_percent: line.limit_use().map(percent),
        net: line.net.ok().map(money),
        share_percent: line.share().map(percent),
        net_hidden: line.net.err(),
    }
}

#[cfg(test)]
tidewater_golden::pin!(table(BOOKS), table(REPORTS));

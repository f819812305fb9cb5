//! A result in brief. It is saved, so that a summary never waits for a large result to be read.

use super::read::{has_expired, load};
use crate::{
    api::{Alerts, Contribution, Problem, ResultSummary},
    hub::{Hub, NodeView},
    loaded::Brief,
};
use tidewater_program::{Status, declarations, kept};
use tidewater_protocol::orders::NightName;
use tidewater_tables::{Field, Grid, Table};

/// By the result's index. A damaged one is made again.
pub(super) const BRIEFS: tidewater_base::Table<u64, Brief, tidewater_base::Mendable> =
    tidewater_base::Table::public("result-brief", 1);

/// Likewise, for a session that read kept nights.
pub(super) const READINGS: tidewater_base::Table<u64, Reading, tidewater_base::Mendable> =
    tidewater_base::Table::public("result-reading", 1);

#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub(super) struct Reading {
    pub is_query: bool,
    pub lacks_a_night: bool,
}

/// The names of the columns that count as alerts.
const ALERTS: [&str; 2] = ["alert", "concentrated"];
const LISTED_ALERTS: usize = 50;
/// How many earlier results are looked at for the night before.
const LOOK_BACK: usize = 32;

pub(crate) fn brief(hub: &Hub, summary: &ResultSummary) -> Result<Brief, Problem> {
    if let Some(brief) = hub.transact(|disk| BRIEFS.salvage(disk, &summary.index))? {
        return Ok(brief);
    }
    let loaded = load(hub, summary)?;
    let tables = loaded.tables();
    let outcome = &loaded.record.outcome;
    let (needs_key, in_doubt) = (loaded.record.needs_key, loaded.record.is_in_doubt);
    let is_blank = needs_key || in_doubt;
    let lacks_rows = is_blank || loaded.missed_own_rows();
    let brief = Brief {
        tables: tables.iter().map(|table| (table.name.clone(), table.private)).collect(),
        banks: loaded.banks.iter().cloned().zip(outcome.statuses.iter().copied()).collect(),
        own: match loaded.me.and_then(|me| outcome.statuses.get(me)) {
            Some(Status::Counted) => Contribution::Counted,
            Some(Status::OutOfRange) => Contribution::OutOfRange,
            _ => Contribution::Absent,
        },
        alerts: tables.iter().filter(|it| !(it.private && lacks_rows)).flat_map(alerts).collect(),
        needs_key,
        in_doubt,
        is_clearing: loaded.night().is_some(),
    };
    if let Some(statuses) = kept::contributors(outcome) {
        let is_query =
            declarations(&loaded.record.proposal.job.source).is_ok_and(|it| it.is_query());
        let reading = Reading { is_query, lacks_a_night: statuses.contains(&None) };
        hub.transact(|disk| READINGS.put(disk, &summary.index, &reading))?;
    }
    // A saved brief does not say that they are blank, and the key may yet be put back.
    if !is_blank {
        hub.transact(|disk| BRIEFS.put(disk, &summary.index, &brief))?;
    }
    Ok(brief)
}

/// The newest result that is no query's, in brief.
pub(super) fn last_with_books(hub: &Hub, view: &NodeView) -> Result<Option<Brief>, Problem> {
    for result in view.in_seal_order().into_iter().rev() {
        if result.abandoned || has_expired(hub, result)? {
            break;
        }
        let brief = brief(hub, result)?;
        let reading = hub.transact(|disk| READINGS.salvage(disk, &result.index))?;
        if !reading.is_some_and(|it| it.is_query) {
            return Ok(Some(brief));
        }
    }
    Ok(None)
}

fn alerts<'a>(table: &'a Table) -> impl Iterator<Item = Alerts> + 'a {
    let columns = table.header().into_iter().enumerate().skip(table.label_columns());
    columns.filter(|(_, name)| ALERTS.contains(name)).map(move |(column, name)| {
        let is_raised = |at: &_| matches!(table.field(*at, column), Field::Number(n, _) if n != 0);
        let raised = || table.positions().filter(is_raised);
        let label = |at| table.field(at, 0).spell(&mut String::new()).map(Into::into);
        let is_blank = |at: &_| table.field(*at, column) == Field::Blank;
        let blanks = table.positions().filter(is_blank).count() as u64;
        Alerts {
            output: format!("{}.{name}", table.name),
            checked: table.positions().count() as u64 - blanks,
            unknown: blanks,
            raised: raised().count() as u64,
            first: raised().take(LISTED_ALERTS).filter_map(label).collect(),
        }
    })
}

/// The result of the last cut-off before this session's, among those with its prefix. Where the
/// names have no dates, the seals give the order. `fits` looks at a result in brief, unless it is gone.
pub(super) fn previous_cutoff(
    hub: &Hub,
    name: &str,
    fits: impl Fn(Option<&Brief>) -> bool,
) -> Result<Option<ResultSummary>, Problem> {
    let view = hub.view();
    let (mut results, own) = (view.in_seal_order(), NightName::of(name));
    // One that was sealed later must not count, or a report would depend on when it is made.
    results.truncate(results.iter().rposition(|it| it.name == name).unwrap_or(usize::MAX));
    results.retain(|it| own.is_with(NightName::of(&it.name)));
    let cutoffs = NightName::cutoffs(results.iter().map(|it| NightName::of(&it.name)).chain([own]));
    // A rerun stands for its night, and so has the same night before.
    let (tonight, is_rerun) =
        (cutoffs[results.len()], was_held(&view, own, results.iter().copied()));
    let mut earlier = Vec::from_iter(cutoffs.into_iter().zip(results));
    earlier.retain(|(cutoff, _)| *cutoff < tonight || *cutoff == tonight && !is_rerun);
    // Among equal cut-offs, such as none at all, the seals decide.
    earlier.sort_by_key(|(cutoff, _)| *cutoff);
    last_fitting(hub, &Vec::from_iter(earlier.into_iter().map(|it| it.1)), fits)
}

/// The results of all cut-offs before this one's, newest first, whenever they were sealed. A rerun stands for its night.
pub(super) fn earlier_cutoffs(view: &NodeView, last: &ResultSummary) -> Vec<ResultSummary> {
    let (mut results, own) = (view.in_seal_order(), NightName::of(&last.name));
    results.retain(|it| own.is_with(NightName::of(&it.name)));
    let cutoffs = NightName::cutoffs(results.iter().map(|it| NightName::of(&it.name)));
    let mut ranked = Vec::from_iter(cutoffs.into_iter().zip(results));
    // Among equal cut-offs, such as none at all, the seals decide.
    ranked.sort_by_key(|(cutoff, _)| *cutoff);
    let is_rerun = |at: usize| {
        let ((cutoff, result), before) = (ranked[at], &ranked[..at]);
        let alike = before.iter().rev().take_while(|(other, _)| *other == cutoff);
        was_held(view, NightName::of(&result.name), alike.map(|(_, other)| *other))
    };
    let mut all = Vec::new();
    let mut next = ranked.iter().position(|(_, it)| it.index == last.index);
    while let Some(at) = next {
        let is_before = |other: &usize| {
            !ranked[*other].1.abandoned && (ranked[*other].0 < ranked[at].0 || !is_rerun(at))
        };
        next = (0..at).rev().find(is_before);
        all.extend(next.map(|at| ranked[at].1.clone()));
    }
    all
}

/// Whether a session's night has ended, or is among these earlier results, so that the session is its rerun.
fn was_held<'a>(
    view: &NodeView,
    session: NightName,
    mut earlier: impl Iterator<Item = &'a ResultSummary>,
) -> bool {
    session.night.is_some_and(|night| {
        let has_ended = view.ending(night).is_some() || view.interruption(night).is_some();
        has_ended || earlier.any(|result| result.name == night)
    })
}

/// The newest result that has a report. One that is abandoned or gone may have been that, so none before it is.
pub(super) fn last_with_report(hub: &Hub) -> Result<Option<ResultSummary>, Problem> {
    for result in hub.view().in_seal_order().into_iter().rev().take(LOOK_BACK) {
        if result.abandoned || has_expired(hub, result)? || brief(hub, result)?.is_clearing {
            return Ok(Some(result.clone()));
        }
    }
    Ok(None)
}

/// [`previous_cutoff`], or else the last result of all. `before` is an index.
pub(crate) fn night_before(
    hub: &Hub,
    name: &str,
    before: usize,
    fits: impl Fn(&Brief) -> bool,
) -> Result<Option<ResultSummary>, Problem> {
    let fits = |brief: Option<&Brief>| brief.is_some_and(&fits);
    if let Some(previous) = previous_cutoff(hub, name, fits)? {
        return Ok(Some(previous));
    }
    let view = hub.view();
    let mut earlier = view.in_seal_order();
    earlier.retain(|result| (result.index as usize) < before);
    last_fitting(hub, &earlier, fits)
}

fn last_fitting(
    hub: &Hub,
    results: &[&ResultSummary],
    fits: impl Fn(Option<&Brief>) -> bool,
) -> Result<Option<ResultSummary>, Problem> {
    for &result in results.iter().rev().filter(|result| !result.abandoned).take(LOOK_BACK) {
        let own = (!has_expired(hub, result)?).then(|| brief(hub, result)).transpose()?;
        if fits(own.as_ref()) {
            return Ok(Some(result.clone()));
        }
    }
    Ok(None)
}

#[cfg(test)]
tidewater_golden::pin!(table(BRIEFS), table(READINGS));

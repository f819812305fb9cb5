//! Each night's comparison with the night before. It follows from the results alone, and is saved so that each night
//! is compared only once.

use super::{
    brief::{brief, previous_cutoff},
    noted::{Noted, note_comparison, take_back},
    read::{has_expired, is_discarded, load, read},
};
use crate::{api::*, hub::Hub, loaded::Loaded};
use serde::{Deserialize, Serialize};
use tidewater_base::{Mendable, Table};
use tidewater_program::nets_plain_amounts;
use tidewater_protocol::orders::NightName;
use tidewater_report::{Before, Comparison, Night, Recollection};

/// By the result's index. A damaged one is made again.
pub(super) const REPORTS: Table<u64, KeptReport, Mendable> = Table::public("comparison", 2);
/// The night that each was compared with, so that one which is made again says the same.
pub(crate) const COMPARED_WITH: Table<u64, Option<String>, Mendable> =
    Table::public("compared-with", 1);
/// The reports that were made while no member served their night before, each with that night's index.
const AWAITED: Table<u64, u64, Mendable> = Table::public("awaited-night", 1);
/// What each report that an upgrade has dropped knew of earlier nights, which may be discarded.
pub(crate) const INHERITED: Table<u64, Recollection, Mendable> =
    Table::public("inherited-breaches", 1);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct KeptReport {
    pub previous: Option<String>,
    pub comparison: Comparison,
    pub filers: u64,
    pub counted_filers: u64,
    pub suppressed_groups: u64,
    pub suppressed_cells: u64,
    /// Whether the program changes the amounts before it nets them, so that it has no positions.
    pub is_converted: bool,
}

/// A night passes its unconfirmed breaches on to the next. So any earlier reports that this one rests
/// on are made first, back to one that is saved or whose night has none to pass on.
pub(super) fn kept(hub: &Hub, summary: &ResultSummary) -> Result<KeptReport, Problem> {
    follow_awaited(hub)?;
    let saved = |it: &ResultSummary| {
        let trimmed =
            |kept: KeptReport| KeptReport { comparison: kept.comparison.trimmed(), ..kept };
        hub.transact(|disk| REPORTS.salvage(disk, &it.index)).map(|kept| kept.map(trimmed))
    };
    if let Some(kept) = saved(summary)? {
        return Ok(kept);
    }
    let _alone = hub.recent.reporting.lock().expect("the lock is not poisoned");
    if let Some(kept) = saved(summary)? {
        return Ok(kept);
    }
    let lost = hub.view().engine.lost_rosters.clone();
    let mut due = Vec::new();
    let mut night = summary.clone();
    let mut last = loop {
        let previous = match cutoff_before(hub, &night)? {
            Some(absent) if has_expired(hub, &absent)? => {
                if !is_discarded(hub, &absent)? {
                    hub.transact(|disk| AWAITED.put(disk, &night.index, &absent.index))?;
                }
                None
            }
            previous => previous,
        };
        // Two rosters may have used one name, and the first must not come before itself.
        let is_due = |it: &ResultSummary| *it == night || due.iter().any(|(own, _)| own == it);
        let previous = previous.filter(|previous| !is_due(previous));
        due.push((night, previous.clone()));
        let Some(previous) = previous else { break KeptReport::default() };
        if let Some(kept) = saved(&previous)? {
            break kept;
        }
        if read(hub, &previous)?.night().is_none_or(|night| night.is_complete()) {
            break KeptReport::default();
        }
        night = previous;
    };
    // `recover` or a backup may yet bring the night before.
    let is_provisional = !lost.is_empty()
        && due.last().is_some_and(|(night, previous)| {
            previous.as_ref().is_none_or(|it| it.roster != night.roster)
        });
    for (night, previous) in due.into_iter().rev() {
        last = compare(hub, &night, previous, &last)?;
        if is_provisional {
            continue;
        }
        hub.transact(|disk| {
            REPORTS.put(disk, &night.index, &last);
            COMPARED_WITH.put(disk, &night.index, &last.previous);
        })?;
    }
    Ok(last)
}

/// Makes the reports that are compared with these nights, while those are still here. A node that was away has made
/// only that of its newest result.
pub(super) fn compare_with_expiring(
    hub: &Hub,
    expiring: &[ResultSummary],
    rest: &[ResultSummary],
) -> Result<(), Problem> {
    for night in rest.iter().filter(|night| !night.abandoned) {
        let series = NightName::of(&night.name);
        if expiring.iter().any(|old| series.is_with(NightName::of(&old.name)))
            && !hub.transact(|disk| COMPARED_WITH.contains(disk, &night.index))?
            && !has_expired(hub, night)?
            && brief(hub, night)?.is_clearing
            && cutoff_before(hub, night)?.is_some_and(|before| expiring.contains(&before))
        {
            kept(hub, night)?;
        }
    }
    Ok(())
}

/// Notes the changes and the unconfirmed breaches of each night that follows a discarded one, so that they outlast
/// this disk. It names those nights.
pub(super) fn note_orphans(
    hub: &Hub,
    discarded: &[ResultSummary],
    rest: &[ResultSummary],
) -> Result<Vec<String>, Problem> {
    let mut orphans = Vec::new();
    for night in rest {
        let before = hub.transact(|disk| COMPARED_WITH.salvage(disk, &night.index))?.flatten();
        if discarded.iter().any(|old| Some(&old.name) == before.as_ref())
            && !has_expired(hub, night)?
        {
            let KeptReport { previous, comparison, .. } = kept(hub, night)?;
            let changes = previous.map(|previous| comparison.changes(previous));
            let breaches = comparison.unconfirmed;
            if changes.is_some() || !breaches.is_empty() {
                let is_new =
                    hub.transact(|disk| note_comparison(disk, &night.name, breaches, changes))?;
                if is_new {
                    hub.recent.unsettled.mark(&night.name);
                }
                orphans.push(night.name.clone());
            }
        }
    }
    Ok(orphans)
}

/// Takes back notes from their records, and has the reports that lacked them made again.
pub(crate) fn recover_notes(hub: &Hub, notes: &[bytes::Bytes]) -> Result<(), Problem> {
    let nights = hub.transact(|disk| Vec::from_iter(notes.iter().map(|it| take_back(disk, it))))?;
    let view = hub.view();
    for night in nights.iter().flatten().flatten().filter_map(|name| view.result(name)) {
        forget_since(hub, night)?;
    }
    nights.into_iter().try_for_each(|night| night.map(drop))
}

/// Has the reports of a series made again from this night on, as more is known of its night before.
fn forget_since(hub: &Hub, night: &ResultSummary) -> Result<(), Problem> {
    let _alone = hub.recent.reporting.lock().expect("the lock is not poisoned");
    let (view, series) = (hub.view(), NightName::of(&night.name));
    let later = view.results.iter().filter(|result| result.index >= night.index);
    // Another series' rest on none of these, and their own nights before may be gone.
    let later = later.filter(|result| series.is_with(NightName::of(&result.name)));
    hub.transact(|disk| {
        later.for_each(|result| REPORTS.remove(disk, &result.index));
        if AWAITED.contains(disk, &night.index) {
            COMPARED_WITH.remove(disk, &night.index);
            AWAITED.remove(disk, &night.index);
        }
    })
}

/// Does that for each night whose report lacked a night before that is now back.
fn follow_awaited(hub: &Hub) -> Result<(), Problem> {
    for first in hub.transact(|disk| AWAITED.keys(disk))? {
        let before = hub.transact(|disk| AWAITED.salvage(disk, &first))?;
        let view = hub.view();
        let at = |index| view.results.iter().find(|result| result.index == index);
        let Some((night, before)) = at(first).zip(before.and_then(at)) else { continue };
        if is_discarded(hub, night)? || is_discarded(hub, before)? {
            hub.transact(|disk| AWAITED.remove(disk, &first))?;
        } else if !has_expired(hub, before)? {
            forget_since(hub, night)?;
        }
    }
    Ok(())
}

/// The night before, whether or not its result is here.
fn cutoff_before(hub: &Hub, night: &ResultSummary) -> Result<Option<ResultSummary>, Problem> {
    match hub.transact(|disk| COMPARED_WITH.salvage(disk, &night.index))? {
        Some(name) => Ok(name.and_then(|name| hub.view().result(&name).cloned())),
        // A backup may have older nights than one that is gone, and none of those stands in for it.
        None => previous_cutoff(hub, &night.name, |it| it.is_none_or(|it| it.is_clearing)),
    }
}

pub(super) fn night_before(
    hub: &Hub,
    night: &ResultSummary,
) -> Result<Option<ResultSummary>, Problem> {
    match cutoff_before(hub, night)? {
        Some(previous) if !has_expired(hub, &previous)? => Ok(Some(previous)),
        _ => Ok(None),
    }
}

fn compare(
    hub: &Hub,
    night: &ResultSummary,
    previous: Option<ResultSummary>,
    last: &KeptReport,
) -> Result<KeptReport, Problem> {
    let loaded = load(hub, night)?;
    let Some(tonight) = loaded.night() else { return Ok(KeptReport::default()) };
    let earlier = previous.as_ref().map(|previous| read(hub, previous)).transpose()?;
    let earlier = earlier.as_ref().and_then(Loaded::night);
    let unconfirmed = &last.comparison.unconfirmed;
    let before = previous.as_ref().zip(earlier.as_ref());
    let before =
        before.map(|(previous, night)| Before { name: &previous.name, night, unconfirmed });
    let (previous, comparison) = match before {
        Some(before) => (Some(before.name.to_owned()), tonight.compare(Some(&before))),
        None => {
            let (known, comparison) = recollect(hub, night, &tonight)?;
            (previous.map(|previous| previous.name).or(known), comparison)
        }
    };
    Ok(KeptReport {
        comparison,
        previous,
        filers: tonight.invited().filers.len() as u64,
        counted_filers: tonight.counted().filers.len() as u64,
        suppressed_groups: tonight.suppressed(Level::Group).count() as u64,
        suppressed_cells: tonight.suppressed(Level::Cell).count() as u64,
        is_converted: !nets_plain_amounts(&loaded.record.proposal.job.source),
    })
}

/// The comparison of a night whose night before is gone, from what was noted of it. Names that night too.
fn recollect(
    hub: &Hub,
    night: &ResultSummary,
    tonight: &Night,
) -> Result<(Option<String>, Comparison), Problem> {
    let (noted, inherited) = hub.transact(|disk| {
        let noted = Noted::read(disk, &night.name).comparison(disk, &night.name);
        (noted, INHERITED.salvage(disk, &night.index))
    })?;
    let mut known = inherited.unwrap_or_default();
    match noted {
        Some((unconfirmed, Some(changes))) => {
            let previous = changes.previous().to_owned();
            return Ok((Some(previous), tonight.restore(changes, unconfirmed)));
        }
        Some((unconfirmed, None)) => known.unconfirmed = unconfirmed,
        None => {}
    }
    Ok((known.previous.clone(), tonight.recall(known)))
}

#[cfg(test)]
tidewater_golden::pin!(table(REPORTS), table(COMPARED_WITH), table(AWAITED), table(INHERITED));

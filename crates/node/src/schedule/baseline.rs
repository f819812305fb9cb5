//! Last night's job, which an order compares with and falls back on.
//!
//! Only a name that the order could have given counts. Nothing tells a rerun's name from that of a what-if.

use super::changes::with_tables;
use crate::{
    api::{Code, Problem, ResultSummary},
    hub::{Hub, View, unix_ms},
    proposals::{cutoff_unix_s, stored},
    results,
    series::{is_night_of, was_night_of},
    standing::Standing,
    stored_jobs::revived,
};
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, sync::Arc};
use tidewater_base::{Digest, Table};
use tidewater_program::Job;
use tidewater_protocol::{Phase, Refusal, SessionStatus, name_digest};

/// The newest night of each prefix, by its digest. It outlasts a result that is discarded.
const LAST_NIGHTS: Table<Digest, Baseline> = Table::public("last-night", 1);

/// How many results of other programs are passed over.
const LOOK_BACK: usize = 64;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Baseline {
    pub name: String,
    pub cutoff_unix_s: u64,
    pub job: Arc<Job>,
}

impl Standing {
    /// The results of this order's series whose names, and so whose dates, come before `name`.
    pub(super) fn results_before<'a>(
        &self,
        view: &'a View,
        name: &str,
    ) -> impl Iterator<Item = &'a ResultSummary> {
        view.results.iter().filter(move |it| *it.name < *name && self.is_of_series(&it.name))
    }

    /// The nights before `name` that a quorum has opened, and that have no result yet. With several
    /// cut-offs a day there usually is one. Were it passed over, one member could go back to the
    /// catalogue before it.
    pub(super) fn running_before<'a>(
        &self,
        view: &'a View,
        name: &str,
    ) -> impl Iterator<Item = &'a SessionStatus> {
        let opened = view.engine.sessions.iter().filter(|it| it.phase != Phase::Approving);
        opened
            .filter(move |it| *it.name < *name && self.is_night(&it.name, cutoff_unix_s(it.cutoff)))
    }
}

/// The last night before the session `name` whose tables fit the order's program, with that program.
/// The answer is `unavailable` while a later session's terms or result are being fetched.
pub(super) fn before(hub: &Hub, order: &Standing, name: &str) -> Result<Option<Baseline>, Problem> {
    let view = hub.view();
    let mut sessions = Vec::from_iter(order.running_before(&view, name));
    sessions.sort_by_key(|session| Reverse(&session.name));
    let delivered = delivered_before(hub, order, name)?;
    let since = delivered.as_ref().map(|last| &last.name);
    for session in sessions.into_iter().filter(|session| Some(&session.name) > since) {
        if let Some(last) = fitted(hub, Some(running(hub, session)?), order)? {
            return Ok(Some(last));
        }
    }
    Ok(delivered)
}

fn running(hub: &Hub, session: &SessionStatus) -> Result<Baseline, Problem> {
    let proposal = stored(hub, session.proposal)?
        .ok_or_else(|| Problem::new(Code::Unavailable, "last night's terms have yet to arrive"))?;
    Ok(Baseline {
        name: proposal.name,
        cutoff_unix_s: cutoff_unix_s(proposal.cutoff).unwrap_or_else(|| unix_ms() / 1000),
        job: proposal.job,
    })
}

/// The same, among the nights that have a result. This also saves it.
pub(super) fn delivered_before(
    hub: &Hub,
    order: &Standing,
    name: &str,
) -> Result<Option<Baseline>, Problem> {
    let key = name_digest(&order.timetable.prefix);
    let saved = hub.transact(|disk| LAST_NIGHTS.salvage(disk, &key))?;
    // An earlier release saved other sessions of the series too.
    let saved =
        saved.filter(|it| *it.name < *name && order.is_night(&it.name, Some(it.cutoff_unix_s)));
    let saved = fitted(hub, saved, order)?;
    let view = hub.view();
    let since = saved.as_ref().map(|saved| &saved.name);
    let later = order.results_before(&view, name).filter(|it| Some(&it.name) > since);
    let mut later =
        Vec::from_iter(later.filter(|it| !it.abandoned && order.may_be_night(&it.name)));
    later.sort_by_key(|result| Reverse(&result.name));
    for result in later.into_iter().take(LOOK_BACK) {
        let is_night = |cutoff_s| order.is_night(&result.name, cutoff_s);
        let Some(night) = read(hub, result, is_night)? else { continue };
        if let Some(last) = fitted(hub, Some(night.clone()), order)? {
            hub.transact(|disk| LAST_NIGHTS.put(disk, &key, &night))?;
            return Ok(Some(last));
        }
    }
    Ok(saved)
}

/// The newest result of any name, with the order's program, if its tables fit that.
pub(super) fn latest(hub: &Hub, order: &Standing) -> Result<Option<Baseline>, Problem> {
    let view = hub.view();
    let last = view.results.iter().rfind(|result| !result.abandoned);
    let last = last.map_or(Ok(None), |last| read(hub, last, |_| true))?;
    fitted(hub, last, order)
}

/// The job of a prefix's order, or else that of its last night.
pub(crate) fn job_of(hub: &Hub, prefix: &str) -> Result<Arc<Job>, Problem> {
    let view = hub.view();
    // Until then the disk may be a backup, or have fetched only the oldest nights.
    if let Some(order) = view.newest_order(prefix).filter(|_| view.engine.active) {
        return Ok(order.job.clone());
    }
    if !view.knows_the_latest() {
        return Err(Refusal::CatchingUp.into());
    }
    let nights = view.results.iter().filter(|it| !it.abandoned && is_night_of(&it.name, prefix));
    let mut nights = Vec::from_iter(nights);
    nights.sort_by_key(|night| Reverse(&night.name));
    let last = nights.into_iter().take(LOOK_BACK).find_map(|night| {
        read(hub, night, |cutoff_s| was_night_of(&night.name, prefix, cutoff_s)).transpose()
    });
    let last = last.transpose()?.ok_or_else(|| {
        let cause = format!(
            "this bank has no standing order for {prefix:?}, and no result of such a night to take \
             the job from; give a catalogue or a program"
        );
        Problem::new(Code::NotFound, cause)
    })?;
    hub.transact(|disk| revived(disk, last.job))
}

fn fitted(
    hub: &Hub,
    last: Option<Baseline>,
    order: &Standing,
) -> Result<Option<Baseline>, Problem> {
    let Some(last) = last else { return Ok(None) };
    let job = hub.transact(|disk| revived(disk, last.job))?;
    Ok(with_tables(&order.job, &job).map(|job| Baseline { job, ..last }))
}

/// Gives nothing for a result that has been discarded, or whose cut-off is not wanted.
fn read(
    hub: &Hub,
    summary: &ResultSummary,
    is_wanted: impl Fn(Option<u64>) -> bool,
) -> Result<Option<Baseline>, Problem> {
    let loaded = match results::load(hub, summary) {
        Err(problem) if problem.code == Code::NotFound => return Ok(None),
        loaded => loaded?,
    };
    let proposal = &loaded.record.proposal;
    let cutoff_s = cutoff_unix_s(proposal.cutoff);
    Ok(is_wanted(cutoff_s).then(|| Baseline {
        name: summary.name.clone(),
        cutoff_unix_s: cutoff_s.unwrap_or(summary.delivered_unix_ms / 1000),
        job: proposal.job.clone(),
    }))
}

#[cfg(test)]
tidewater_golden::pin!(table(LAST_NIGHTS));

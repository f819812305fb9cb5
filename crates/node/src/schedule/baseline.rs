//! Last night's job, which an order compares with and falls back on.

use super::changes::with_tables;
use crate::{
    api::{Code, Problem, ResultSummary},
    hub::{Hub, View, unix_ms},
    proposals::{cutoff_unix_s, stored},
    results,
    series::is_of_series,
    standing::Standing,
    stored_jobs::revived,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_base::{Digest, Table};
use tidewater_program::Job;
use tidewater_protocol::{Phase, SessionStatus, name_digest};

/// The newest night of each prefix, by its digest. It outlasts a result that is discarded.
const LAST_NIGHTS: Table<Digest, Baseline> = Table::public("last-night", 1);

#[derive(Serialize, Deserialize)]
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

    /// The last of those that ran.
    pub(super) fn night_before<'a>(&self, view: &'a View, name: &str) -> Option<&'a ResultSummary> {
        let ran = self.results_before(view, name).filter(|result| !result.abandoned);
        ran.max_by_key(|result| &result.name)
    }

    /// The last session before `name` that a quorum has opened, if it has no result yet. With several
    /// cut-offs a day that is the usual case. Were it passed over, one member could go back to the
    /// catalogue before it.
    pub(super) fn running_before<'a>(
        &self,
        view: &'a View,
        name: &str,
    ) -> Option<&'a SessionStatus> {
        let opened = view.engine.sessions.iter().filter(|it| it.phase != Phase::Approving);
        let earlier = opened.filter(|it| *it.name < *name && self.is_of_series(&it.name));
        let delivered = self.night_before(view, name).map(|last| &last.name);
        earlier.filter(|it| Some(&it.name) > delivered).max_by_key(|it| &it.name)
    }
}

/// The night before the session `name`, with the order's program, if its tables fit that. The answer
/// is `unavailable` while that night's terms or result are being fetched.
pub(super) fn before(hub: &Hub, order: &Standing, name: &str) -> Result<Option<Baseline>, Problem> {
    let last = match order.running_before(&hub.view(), name) {
        Some(session) => Some(running(hub, session)?),
        None => delivered_before(hub, order, name)?,
    };
    fitted(hub, last, order)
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

/// The last night before `name` that has a result. This also saves it.
pub(super) fn delivered_before(
    hub: &Hub,
    order: &Standing,
    name: &str,
) -> Result<Option<Baseline>, Problem> {
    let key = name_digest(&order.timetable.prefix);
    let saved = hub.transact(|disk| LAST_NIGHTS.salvage(disk, &key))?;
    let view = hub.view();
    let is_saved = |last: &&ResultSummary| saved.as_ref().is_some_and(|it| it.name == last.name);
    let unsaved = order.night_before(&view, name).filter(|last| !is_saved(last));
    let fresh = unsaved.map_or(Ok(None), |last| read(hub, last))?;
    if let Some(fresh) = &fresh {
        hub.transact(|disk| LAST_NIGHTS.put(disk, &key, fresh))?;
    }
    Ok(fresh.or(saved.filter(|saved| *saved.name < *name)))
}

/// The newest result of any name, with the order's program, if its tables fit that.
pub(super) fn latest(hub: &Hub, order: &Standing) -> Result<Option<Baseline>, Problem> {
    let view = hub.view();
    let last = view.results.iter().rfind(|result| !result.abandoned);
    let last = last.map_or(Ok(None), |last| read(hub, last))?;
    fitted(hub, last, order)
}

/// The job of a prefix's order, or else that of its last night.
pub(crate) fn job_of(hub: &Hub, prefix: &str) -> Result<Arc<Job>, Problem> {
    let view = hub.view();
    if let Some(order) = view.orders.all.get(prefix) {
        return Ok(order.job.clone());
    }
    let nights = view.results.iter().filter(|it| !it.abandoned && is_of_series(&it.name, prefix));
    let last = nights.max_by_key(|night| &night.name);
    let last = last.map_or(Ok(None), |last| read(hub, last))?.ok_or_else(|| {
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

/// Gives nothing for a result that has been discarded.
fn read(hub: &Hub, summary: &ResultSummary) -> Result<Option<Baseline>, Problem> {
    let loaded = match results::load(hub, summary) {
        Err(problem) if problem.code == Code::NotFound => return Ok(None),
        loaded => loaded?,
    };
    let proposal = &loaded.record.proposal;
    Ok(Some(Baseline {
        name: summary.name.clone(),
        cutoff_unix_s: cutoff_unix_s(proposal.cutoff).unwrap_or(summary.delivered_unix_ms / 1000),
        job: proposal.job.clone(),
    }))
}

#[cfg(test)]
tidewater_golden::pin!(table(LAST_NIGHTS));

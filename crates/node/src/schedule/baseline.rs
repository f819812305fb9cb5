//! Last night's job, which an order compares with and falls back on.

use super::changes::with_tables;
use crate::{
    api::{Code, Problem, ResultSummary},
    hub::{Hub, View},
    proposals::cutoff_unix_s,
    results,
    standing::Standing,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_base::{Digest, Table};
use tidewater_program::Job;
use tidewater_protocol::name_digest;
use tidewater_upgrade::renewed;

/// The newest night of each prefix, by its digest. It outlasts a result that is discarded.
const LAST_NIGHTS: Table<Digest, Baseline> = Table::public("last-night", 1);

#[derive(Serialize, Deserialize)]
pub(super) struct Baseline {
    name: String,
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
}

/// The night before the session `name`, with the order's program, if its tables fit that. The answer
/// is `unavailable` while that night's result is being fetched again.
pub(super) fn before(hub: &Hub, order: &Standing, name: &str) -> Result<Option<Baseline>, Problem> {
    let key = name_digest(&order.timetable.prefix);
    let saved = hub.transact(|disk| LAST_NIGHTS.salvage(disk, &key))?;
    let view = hub.view();
    let is_saved = |last: &&ResultSummary| saved.as_ref().is_some_and(|it| it.name == last.name);
    let unsaved = order.night_before(&view, name).filter(|last| !is_saved(last));
    let fresh = unsaved.map_or(Ok(None), |last| read(hub, last))?;
    if let Some(fresh) = &fresh {
        hub.transact(|disk| LAST_NIGHTS.put(disk, &key, fresh))?;
    }
    let last = fresh.or(saved.filter(|saved| *saved.name < *name));
    Ok(last.and_then(|last| fitted(last, order)))
}

/// The newest result of any name, with the order's program, if its tables fit that.
pub(super) fn latest(hub: &Hub, order: &Standing) -> Result<Option<Baseline>, Problem> {
    let view = hub.view();
    let last = view.results.iter().rfind(|result| !result.abandoned);
    let last = last.map_or(Ok(None), |last| read(hub, last))?;
    Ok(last.and_then(|last| fitted(last, order)))
}

fn fitted(last: Baseline, order: &Standing) -> Option<Baseline> {
    let job = renewed(&last.job).unwrap_or(last.job);
    Some(Baseline { job: with_tables(&order.job, &job)?, ..last })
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

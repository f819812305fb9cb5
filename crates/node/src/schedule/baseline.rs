//! Last night's job, which an order compares with and falls back on.
//!
//! Only a name that the order could have given counts. Nothing tells a rerun's name from that of a what-if.

use super::changes::with_tables;
use crate::{
    api::{Code, Problem, ResultSummary, Term, cutoff_unix_s},
    hub::{Hub, View, unix_ms},
    proposals::stored,
    results,
    series::{date_in, is_night_of, may_precede, session_name, was_night_of},
    standing::Standing,
    stored_jobs::revived,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};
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
    /// The results that may be this order's nights before `name`.
    pub(super) fn results_before<'a>(
        &self,
        view: &'a View,
        name: &str,
    ) -> impl Iterator<Item = &'a ResultSummary> {
        view.results
            .iter()
            .filter(move |it| may_precede(&it.name, name) && self.may_be_night(&it.name))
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
        opened.filter(move |it| {
            may_precede(&it.name, name) && self.is_night(&it.name, cutoff_unix_s(it.cutoff))
        })
    }
}

/// Where a night's terms are.
enum Source<'a> {
    Saved(Baseline),
    Delivered(&'a ResultSummary),
    Running(&'a SessionStatus),
}

/// Nights by their names.
type Nights<'a> = BTreeMap<String, Source<'a>>;

/// The last night before the session `name` whose tables fit the order's program, with that program.
/// The answer is `unavailable` while a later session's terms or result are being fetched.
pub(super) fn before(hub: &Hub, order: &Standing, name: &str) -> Result<Option<Baseline>, Problem> {
    let view = hub.view();
    let delivered =
        delivered_before(hub, order, name)?.map(|it| (it.name.clone(), Source::Saved(it)));
    newest_of(hub, order, opened(&view, order, name).into_iter().chain(delivered).collect())
}

fn opened<'a>(view: &'a View, order: &Standing, name: &str) -> Nights<'a> {
    order.running_before(view, name).map(|it| (it.name.clone(), Source::Running(it))).collect()
}

fn renewed(hub: &Hub, night: Baseline) -> Result<Baseline, Problem> {
    Ok(Baseline { job: hub.transact(|disk| revived(disk, night.job))?, ..night })
}

/// The newest of these that is the order's night, with its program.
fn newest_of(hub: &Hub, order: &Standing, nights: Nights) -> Result<Option<Baseline>, Problem> {
    let is_night = |name: &str, cutoff_s| order.is_night(name, cutoff_s);
    newest(hub, &order.timetable.prefix, &nights, is_night, |night| fitted(hub, Some(night), order))
}

/// The newest of these that is a night, as `fit` gives it.
fn newest(
    hub: &Hub,
    prefix: &str,
    nights: &Nights,
    is_night: impl Fn(&str, Option<u64>) -> bool,
    fit: impl Fn(Baseline) -> Result<Option<Baseline>, Problem>,
) -> Result<Option<Baseline>, Problem> {
    let load = |name: &str, is_wanted: &dyn Fn(Option<u64>) -> bool| {
        let is_wanted = |cutoff_s| is_night(name, cutoff_s) && is_wanted(cutoff_s);
        let night = match nights.get(name) {
            Some(Source::Saved(it)) if is_wanted(Some(it.cutoff_unix_s)) => Some(it.clone()),
            Some(Source::Running(it)) if is_wanted(cutoff_unix_s(it.cutoff)) => {
                Some(running(hub, it)?)
            }
            Some(Source::Delivered(it)) => read(hub, it, is_wanted)?,
            _ => None,
        };
        night.map_or(Ok(None), &fit)
    };
    let last = nights.keys().rev().find_map(|name| load(name, &|_| true).transpose());
    let Some(last) = last.transpose()? else { return Ok(None) };
    // If that day's cut-offs became one, the name without a time is the later night's.
    let Some(day) = date_in(&last.name, prefix)
        .map(|date| session_name(prefix, date, None))
        .filter(|day| *day != last.name)
    else {
        return Ok(Some(last));
    };
    Ok(load(&day, &|cutoff_s| cutoff_s > Some(last.cutoff_unix_s))?.or(Some(last)))
}

/// The newest of these results, but for those that were abandoned or are `outlived`.
fn delivered<'a>(
    results: impl Iterator<Item = &'a ResultSummary>,
    outlived: &[Digest],
) -> Nights<'a> {
    let results = results.filter(|it| !it.abandoned && !outlived.contains(&it.roster));
    let all = Nights::from_iter(results.map(|it| (it.name.clone(), Source::Delivered(it))));
    all.into_iter().rev().take(LOOK_BACK).collect()
}

/// The rosters from before this bank was last out of the consortium. Their nights are not the last.
pub(super) fn outlived(hub: &Hub, view: &View) -> Result<Vec<Digest>, Problem> {
    let bank = view.service()?.bank();
    let terms = hub.archive.terms().map_err(|cause| hub.disk_failed(cause))?;
    let is_member = |term: &Term| term.roster.names().iter().any(|name| name == bank);
    let ended = terms.iter().rev().skip_while(|term| is_member(term));
    Ok(ended.filter_map(|term| Some(term.succession.as_ref()?.roster)).collect())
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
    let view = hub.view();
    let outlived = outlived(hub, &view)?;
    let saved = saved.filter(|saved| {
        let is_outlived = view.result(&saved.name).is_some_and(|it| outlived.contains(&it.roster));
        may_precede(&saved.name, name) && !is_outlived
    });
    let saved_name = saved.as_ref().map(|saved| saved.name.clone());
    let mut nights = delivered(order.results_before(&view, name), &outlived);
    nights.extend(saved.map(|saved| (saved.name.clone(), Source::Saved(saved))));
    let last = newest_of(hub, order, nights)?;
    if let Some(last) = last.as_ref().filter(|last| Some(&last.name) != saved_name.as_ref()) {
        hub.transact(|disk| LAST_NIGHTS.put(disk, &key, last))?;
    }
    Ok(last)
}

/// The newest result of any name, with the order's program, if its tables fit that.
pub(super) fn latest(hub: &Hub, order: &Standing) -> Result<Option<Baseline>, Problem> {
    let view = hub.view();
    let outlived = outlived(hub, &view)?;
    let last = view.results.iter().rfind(|it| !it.abandoned && !outlived.contains(&it.roster));
    let last = last.map_or(Ok(None), |last| read(hub, last, |_| true))?;
    fitted(hub, last, order)
}

/// The job of a prefix's order, or else that of its last night, with that night's name.
pub(crate) fn job_of(hub: &Hub, prefix: &str) -> Result<(Arc<Job>, Option<String>), Problem> {
    let view = hub.view();
    // Until then the disk may be a backup, or have fetched only the oldest nights.
    if let Some(order) = view.newest_order(prefix).filter(|_| view.engine.active) {
        return Ok((order.job.clone(), None));
    }
    if !view.knows_the_latest() {
        return Err(Refusal::CatchingUp.into());
    }
    let results = view.results.iter().filter(|it| is_night_of(&it.name, prefix));
    let nights = delivered(results, &outlived(hub, &view)?);
    let is_night = |name: &str, cutoff_s| was_night_of(name, prefix, cutoff_s);
    let last = newest(hub, prefix, &nights, is_night, |night| Ok(Some(night)))?.ok_or_else(|| {
        let cause = format!(
            "this bank has no standing order for {prefix:?}, and no result of such a night to take \
             the job from; give a catalogue or a program"
        );
        Problem::new(Code::NotFound, cause)
    })?;
    renewed(hub, last).map(|last| (last.job, Some(last.name)))
}

fn fitted(
    hub: &Hub,
    last: Option<Baseline>,
    order: &Standing,
) -> Result<Option<Baseline>, Problem> {
    let Some(last) = last else { return Ok(None) };
    let last = renewed(hub, last)?;
    Ok(with_tables(&order.job, &last.job).map(|job| Baseline { job, ..last }))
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

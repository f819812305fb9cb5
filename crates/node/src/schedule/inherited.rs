//! Orders that an earlier release saved.
//!
//! Those releases logged no orders, so only the nights can show that one is a backup's. An order that
//! follows nobody has its program and tables run on each night after it was set. If last night ran on
//! others, the bank may have replaced it. A follower's old file vouches for nothing as it is.

use super::{
    baseline::{self, Baseline},
    changes::is_same_program,
    record,
};
use crate::{
    api::{Code, Problem, Scheduled},
    hub::{Hub, blocking, unix_ms},
    results,
    standing::{Remark, Standing},
};
use std::{collections::BTreeMap, sync::Arc};
use tidewater_program::Job;

/// Refuses an inherited order that last night has left behind, or of which that is not known yet.
pub(crate) fn check(hub: &Hub, order: &Standing) -> Result<(), Problem> {
    if !order.is_inherited || order.timetable.follow.is_some() {
        return Ok(());
    }
    let view = hub.view();
    if !view.knows_the_latest() {
        let cause = "this order is from before the upgrade, and waits until the node has caught up";
        return Err(Problem::new(Code::Unavailable, cause));
    }
    let next = order.upcoming(&view, unix_ms() / 1000);
    let is_later = |last: &Baseline| {
        let own = order.on_calendar(&last.name).filter(|it| it.cutoff_unix_s == last.cutoff_unix_s);
        order.set_unix_ms / 1000 < own.map_or(last.cutoff_unix_s, |night| night.approval_unix_s)
    };
    let known = baseline::before(hub, order, &next.name)?;
    // A disk that saw the last night has saved its tables, which outlast the result.
    let unseen = order.results_before(&view, &next.name).filter(|it| {
        let is_due = |night: Scheduled| order.set_unix_ms / 1000 < night.approval_unix_s;
        !it.abandoned
            && known.as_ref().is_none_or(|known| known.name < it.name)
            && order.on_calendar(&it.name).is_some_and(is_due)
    });
    if let Some(last) = unseen.max_by_key(|it| &it.name)
        && results::load(hub, last).is_err_and(|problem| problem.code == Code::NotFound)
    {
        return Err(doubted(&last.name, "since it was set, on terms that are no longer kept"));
    }
    let other_tables = known.filter(|last| {
        Job { source: order.job.source.clone(), ..Job::clone(&last.job) } != *order.job
    });
    let other_program = baseline::as_run(hub, order, &next.name)?
        .filter(|last| !is_same_program(&order.job, &last.job));
    let Some(last) = other_program.into_iter().chain(other_tables).find(is_later) else {
        return Ok(());
    };
    Err(doubted(&last.name, "on other terms since it was set"))
}

fn doubted(night: &str, how: &str) -> Problem {
    let cause = format!(
        "this order is from before the upgrade, and {night} has run {how}. It may be a backup's and \
         approves nothing, so set it again with today's file"
    );
    Problem::new(Code::Conflict, cause)
}

/// The orders that [`check`] has refused, by prefix, with the number of results at the time.
#[derive(Default)]
pub(super) struct Doubts(BTreeMap<String, (usize, Remark)>);

impl Doubts {
    /// Why an order must not act, if so. One that has passed on all the results is not checked again.
    pub async fn of(&mut self, hub: &Arc<Hub>, order: &Arc<Standing>) -> Option<Remark> {
        if !order.is_inherited {
            return None;
        }
        let (view, prefix) = (hub.view(), &order.timetable.prefix);
        if let Some((_, remark)) = self.0.get(prefix).filter(|it| it.0 == view.results.len()) {
            return Some(remark.clone());
        }
        let (shared, own) = (hub.clone(), order.clone());
        match blocking(move || check(&shared, &own)).await {
            Ok(()) if view.knows_the_latest() && view.engine.awaited.is_empty() => {
                // A failed disk has stopped the node.
                drop(record::adopt(hub, order.clone()).await);
                None
            }
            Ok(()) => None,
            Err(problem) if problem.code == Code::Unavailable => {
                Some(Remark::note(problem.message))
            }
            Err(problem) => {
                let remark = Remark::error(problem.message);
                self.0.insert(prefix.clone(), (view.results.len(), remark.clone()));
                Some(remark)
            }
        }
    }
}

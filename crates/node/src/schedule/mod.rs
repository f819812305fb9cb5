//! What approves each session of the standing orders.
//!
//! `night` attends to one session, and `sources` gives it the job. `orders` says which orders stand.

mod clocks;
mod copies;
mod endings;
pub(crate) mod floor;
mod keeping;
mod lookalikes;
mod night;
mod orders;
mod request;
mod sources;
mod status;
mod summary;

pub(crate) use clocks::agreed_unix_ms;
pub(crate) use copies::check_copies;
pub(crate) use lookalikes::check_groups;
pub(crate) use orders::{save, set};
pub(crate) use request::{JobSource, counts_its_tables, read_order};
pub(crate) use sources::{build, job_of, standing_terms, tables};
pub(crate) use summary::{check_consent, explain, likely_job, preview, reviewed_job};

use crate::{
    api::Scheduled,
    hub::{Hub, NodeView, blocking, unix_ms},
    proposals,
    standing::{LATEST_JOIN_S, Remark, Standing},
    terms,
};
use clocks::{TOLERATED_SKEW_MS, is_within};
use night::{DueSession, is_owed};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tidewater_base::Digest;
use tidewater_protocol::{
    Phase,
    series::{Command, Document},
};

const PAUSE: Duration = Duration::from_secs(1);

/// Approves each session when it is due, for as long as the node runs.
pub(crate) async fn keep(hub: Arc<Hub>) {
    let mut nights = BTreeMap::<String, DueSession>::new();
    let mut faults = BTreeMap::new();
    let mut versions = BTreeMap::new();
    let mut is_first = true;
    loop {
        // A failed disk has stopped the node.
        drop(orders::erase_spent(&hub).await);
        let view = hub.view();
        drop(endings::save(&hub, &view, std::mem::take(&mut is_first)).await);
        let now_s = unix_ms() / 1000;
        let mut earlier = std::mem::take(&mut nights);
        let mut remarks = BTreeMap::new();
        for order in view.given_orders().values() {
            supply(&view, order).await;
            let next = order.upcoming(&view, now_s);
            if !view.is_in_force(order) {
                remarks
                    .extend(view.objection(order).map(|cause| (next.name, Remark::error(cause))));
                continue;
            }
            for due in due_sessions(&view, order, now_s) {
                let name = due.name.clone();
                let known = earlier.remove(&name).filter(|night| night.is_of(order));
                let mut night = known.unwrap_or_else(|| DueSession::new(order.clone(), due));
                remarks.insert(name.clone(), night.attend(&hub, now_s).await);
                nights.insert(name, night);
            }
            let fault = fault_of(&view, order, &next, &mut faults).await;
            remarks.extend(fault.map(|remark| (next.name, remark)));
        }
        publish(&hub, &view, remarks);
        log_versions(&view, &mut versions);
        let offers =
            |view: &NodeView| Vec::from_iter(view.engine.approvals.iter().map(|it| it.proposal));
        let has_news = |new: &NodeView| {
            !Arc::ptr_eq(&new.orders.documents, &view.orders.documents)
                || new.engine.last_ended != view.engine.last_ended
                || new.engine.decisions != view.engine.decisions
                || new.engine.active != view.engine.active
                || new.engine.series.all != view.engine.series.all
                || new.engine.series.missing != view.engine.series.missing
                || offers(new) != offers(&view)
        };
        hub.view_when(PAUSE, has_news).await;
    }
}

/// The revisions in force and reviewed, and whether a later one needs reviews.
type Progress = (Option<[u64; 2]>, bool);

/// Logs each change of that.
fn log_versions(view: &NodeView, logged: &mut BTreeMap<String, Progress>) {
    for (prefix, series) in view.engine.series.all.iter().filter(|_| view.engine.active) {
        let version = series.in_force();
        let revisions =
            version.map(|it| [&it.publication, &it.reviewed].map(|it| it.revision.get()));
        let now @ (_, needs_reviews) =
            (revisions, view.engine.series.objections.contains_key(prefix));
        if logged.insert(prefix.clone(), now) != Some(now)
            && let Some([in_force, reviewed]) = revisions
        {
            tracing::info!(prefix, in_force, reviewed, needs_reviews, "the tables of a series");
        }
    }
}

/// Gives the engine those of an order's documents that it lacks. No peer may have them.
async fn supply(view: &NodeView, order: &Arc<Standing>) {
    let missing = &view.engine.series.missing;
    let lacks_terms = missing.contains(&order.named.terms.digest);
    let lacks_tables = order.named.tables.is_some_and(|it| missing.contains(&it));
    let Some(service) = view.service.as_ref().filter(|_| lacks_terms || lacks_tables) else {
        return;
    };
    let order = order.clone();
    let documents = blocking(move || {
        let terms = lacks_terms.then(|| Document::of(&order.terms()));
        Ok([terms, order.tables().filter(|_| lacks_tables)])
    });
    for document in documents.await.into_iter().flatten().flatten() {
        // The status shows it as missing until this succeeds.
        drop(service.command(Command::Keep(document).into()).await);
    }
}

/// An order's digest, and a roster's fingerprint.
type Case = (Digest, Digest);

/// Why an order's job cannot run under the roster in service, if it cannot. `known` has the answer for
/// each prefix, with the order and the roster that it is for.
async fn fault_of(
    view: &NodeView,
    order: &Standing,
    night: &Scheduled,
    known: &mut BTreeMap<String, (Case, Option<Remark>)>,
) -> Option<Remark> {
    // A publisher's tables are checked by all.
    let service = view.service.as_ref().filter(|_| order.named.terms.publisher.is_none())?;
    let prefix = &order.timetable.prefix;
    let case = (order.digest, service.identity.roster.id());
    if known.get(prefix).is_none_or(|(checked, _)| *checked != case) {
        let (proposal, banks) = (order.proposal(night), service.banks());
        let refusal = blocking(move || proposals::preview(&proposal, &banks)).await.err();
        known.insert(prefix.clone(), (case, refusal.as_ref().map(Remark::refusal)));
    }
    known[prefix].1.clone()
}

/// An order's sessions that may need this bank's word: the next one once it is due, and those whose
/// cut-offs have passed and that others still wait with, or that it owes.
fn due_sessions(view: &NodeView, order: &Standing, now_s: u64) -> Vec<Scheduled> {
    // Until then the view may lack a cancellation.
    if !view.engine.active {
        return Vec::new();
    }
    let unopened = view.engine.approvals.iter();
    let open = view.engine.sessions.iter().filter(|session| session.phase == Phase::Open);
    let mut waiting: Vec<_> =
        unopened.map(|other| &other.name).chain(open.map(|session| &session.name)).collect();
    let due = order.due_between(now_s.saturating_sub(LATEST_JOIN_S), now_s);
    let due = due.iter().map(|night| &night.name);
    if let Some(series) = view.followed(order).filter(|it| it.terms.publisher.is_some()) {
        let is_called =
            |name: &&String| view.engine.series.decisions.callers(name, series.terms) > 0;
        waiting.extend(due.clone().filter(is_called));
    }
    // Those that it owes take turns behind the next, which would take their disk. Each try compiles the job.
    let next = order.upcoming(view, now_s);
    if now_s < next.approval_unix_s || view.has_run(&next.name) {
        let owed = due.filter(|name| is_owed(view, order, name) && !view.has_run(name));
        waiting.extend(owed.take(1));
    }
    // After a switch, nobody may have offered the terms of its own approval yet.
    let own = Vec::from_iter(view.engine.decisions.approvals().map(|it| it.0.to_owned()));
    waiting.extend(&own);
    waiting.sort();
    waiting.dedup();
    // A publisher's night that was open may have to be built again after a switch, however late it is.
    let has_publisher = view.followed(order).is_some_and(|it| it.terms.publisher.is_some());
    let quorum = view.service.as_ref().map_or(usize::MAX, |it| it.identity.committee().quorum());
    let has_quorum = |name: &String| {
        view.has_opened(name)
            || has_publisher
                && own.contains(name)
                && view.engine.series.decisions.approvers(name) >= quorum
    };
    let is_awaited = |night: &Scheduled| {
        let late_s = now_s.checked_sub(night.cutoff_unix_s);
        late_s.is_some_and(|late_s| late_s <= LATEST_JOIN_S || has_quorum(&night.name))
    };
    let grace_s = match waiting.contains(&&next.name) {
        true if view.has_opened(&next.name) => u64::MAX,
        true => LATEST_JOIN_S,
        false => TOLERATED_SKEW_MS / 1000,
    };
    let span = next.approval_unix_s..next.cutoff_unix_s.saturating_add(grace_s);
    let next = is_within(view, span, now_s).then_some(next);
    let past = waiting.into_iter().filter_map(|name| order.named(name));
    let past = past.filter(is_awaited);
    let is_settled = |name: &str| {
        let is_joined = view.has_approved(name) && terms::opened(view, name).is_some();
        is_joined
            || view.has_cancelled(name)
            || view.result(name).is_some()
            || view.ran_earlier(name)
    };
    past.chain(next).filter(|night| !is_settled(&night.name)).collect()
}

/// Shows the remarks on the orders of `seen`, and logs each new error.
fn publish(hub: &Hub, seen: &NodeView, mut remarks: BTreeMap<String, Remark>) {
    remarks.retain(|_, remark| *remark != Remark::default());
    let old = &seen.orders;
    for (session, remark) in &remarks {
        if let Some(cause) =
            remark.error.as_ref().filter(|_| old.remarks.get(session) != Some(remark))
        {
            tracing::warn!(session, cause, "the standing order cannot approve its session");
        }
    }
    let in_force = old.documents.values().filter(|order| seen.is_in_force(order));
    let attended = Vec::from_iter(in_force.map(|order| order.digest));
    if remarks != *old.remarks || attended != old.attended {
        hub.update(|view| {
            view.orders.attended = attended;
            view.orders.remarks = Arc::new(remarks);
        });
    }
}

//! Endpoints that set, show and end standing orders.

use super::wire::{ConsentQuery, LedgerWait, Meant, Numbered, parse_job};
use crate::{
    api::*,
    authorization,
    hub::{Hub, NodeView, blocking, parsing, unix_ms},
    layouts, proposals,
    schedule::{self, explain, likely_job, read_order},
    standing::Standing,
    terms,
};
use axum::{
    Json,
    extract::{Query, State},
    http::StatusCode,
};
use bytes::Bytes;
use serde::Deserialize;
use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, Instant},
};
use tidewater_base::Digest;
use tidewater_protocol::{
    Proposal,
    decisions::{Command, Subject},
};
use utoipa::IntoParams;

/// How long setting an order waits for it to approve a session that is due.
const ATTENDANCE: Duration = Duration::from_secs(20);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct WhichOrder {
    /// The order's prefix. A bank with one order may leave it out.
    prefix: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Replaced {
    /// The lowest revision that had not been cleared when the sender began. If it has been since, or a later
    /// one, the request is a `conflict`. By default, as this node knows it when the request arrives.
    replaces: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Shown {
    /// Set nothing unless the request still comes to the order that a preview has shown under this digest.
    #[param(value_type = Option<String>)]
    order: Option<Digest>,
}

impl WhichOrder {
    fn find(&self, view: &NodeView) -> Result<Option<Arc<Standing>>, Problem> {
        let all = view.given_orders();
        match &self.prefix {
            Some(prefix) => Ok(all.get(prefix).cloned()),
            None if all.len() <= 1 => Ok(all.into_values().next()),
            None => {
                Err(Problem::invalid(format_args!("name a prefix; {}", listed(all.into_keys()))))
            }
        }
    }
}

/// Refuses to say that the bank has no order for this prefix, or no others, if this disk may only lack them.
fn check_none_is_missing(view: &NodeView, prefix: Option<&str>) -> Result<(), Problem> {
    let is_meant = |own: &str| prefix.is_none_or(|prefix| prefix == own);
    let given = view.given_orders();
    let mut lost = view.lost_orders();
    lost.retain(|own| is_meant(own) && !given.contains_key(own));
    if !lost.is_empty() {
        let cause = format!(
            "this disk lacks the order for {}; run `tidewater recover`, or set it again",
            lost.join(", ")
        );
        return Err(Problem::new(Code::NotYet, cause));
    }
    let is_cleared = view.engine.decisions.all().any(|(subject, decision)| {
        matches!(subject, Subject::Order(own) if is_meant(own) && decision.ended)
    });
    let has_answer = is_cleared || given.keys().any(|own| is_meant(own));
    match has_answer || view.engine.active || view.has_left() {
        true => Ok(()),
        false => Err(tidewater_protocol::Refusal::CatchingUp.into()),
    }
}

fn listed(prefixes: impl IntoIterator<Item = String>) -> String {
    format!("this bank has standing orders for {}", Vec::from_iter(prefixes).join(", "))
}

/// List the standing orders, each with its next session.
#[utoipa::path(get, path = "/v1/schedules",
    responses((status = OK, body = Vec<Schedule>, description = "In the order of their prefixes.")))]
pub(super) async fn schedules(State(hub): State<Arc<Hub>>) -> Result<Json<Vec<Schedule>>, Problem> {
    let view = hub.view();
    check_none_is_missing(&view, None)?;
    let may_read = authorization::has_any(&[Right::Read]);
    let all = parsing(move || {
        view.given_orders().values().map(|own| describe(&hub, own, &view, may_read)).collect()
    });
    all.await.map(Json)
}

/// Show a standing order and its next session.
#[utoipa::path(get, path = "/v1/schedule", params(WhichOrder),
    responses((status = OK, body = Option<Schedule>, description = "The order, or null.")))]
pub(super) async fn schedule(
    State(hub): State<Arc<Hub>>,
    Query(which): Query<WhichOrder>,
) -> Result<Json<Option<Schedule>>, Problem> {
    let view = hub.view();
    check_none_is_missing(&view, which.prefix.as_deref())?;
    let order = which.find(&view)?;
    let may_read = authorization::has_any(&[Right::Read]);
    parsing(move || order.map(|own| describe(&hub, &own, &view, may_read)).transpose())
        .await
        .map(Json)
}

/// Set the standing order of a prefix. It applies to sessions that this bank has not yet approved.
#[utoipa::path(put, path = "/v1/schedule", params(Shown, ConsentQuery, Numbered, Replaced, LedgerWait), request_body = ScheduleRequest,
    responses((status = OK, body = Schedule, description = "The ledger has the order.")))]
pub(super) async fn set_schedule(
    State(hub): State<Arc<Hub>>,
    Query(Shown { order: shown }): Query<Shown>,
    Query(consent): Query<ConsentQuery>,
    Query(numbered): Query<Numbered>,
    Query(Replaced { replaces }): Query<Replaced>,
    Query(wait): Query<LedgerWait>,
    body: Bytes,
) -> Result<Json<Schedule>, Problem> {
    let (revision, wait) = (numbered.revision()?, wait.duration()?);
    hub.view().check_membership()?;
    let (own, at_first) = (hub.clone(), hub.view().engine.decisions.clone());
    let read = move || read_order(&own, parse_order(&own, &body)?, consent.allow_unaggregated);
    let (asked, began) = (Arc::new(parsing(read).await?), Instant::now());
    let prefix = &asked.order.timetable.prefix;
    crate::control::policy::check(&hub.config.policy, prefix, &asked.order.job)?;
    let age = layouts::age(&hub, prefix.clone(), wait).await?;
    let (own, request) = (hub.clone(), asked.clone());
    let order = parsing(move || {
        let view = own.view();
        let resolved = request.resolve(revision, age, &view)?;
        let is_as_shown = shown.is_none_or(|shown| shown == resolved.as_shown());
        let order = request.outcome(resolved, revision, &view);
        if !is_as_shown && shown != Some(order.as_shown()) {
            return Err(schedule::changed());
        }
        if !request.source.changes_only_holidays() {
            schedule::check_consent(&own, &order, &view)?;
        }
        Ok(order)
    })
    .await?;
    crate::control::changes::order(&hub, &order, &asked.source, revision).await?;
    let earlier = hub.view().newest_order(&order.timetable.prefix).cloned();
    authorization::describe(format_args!(
        "the order for {}, revision {revision}",
        order.timetable.prefix
    ));
    crate::records::regain_tables(&hub, &order).await;
    crate::records::admit_order(&hub, &order).await?;
    let subject = order.subject();
    let known = at_first.latest(&subject).and_then(|it| super::decisions::listed((&subject, it)));
    let replaces = replaces.or(known.map(|it| it.first_unended())).unwrap_or(0);
    let (is_owner, judged) = (authorization::is_owner(), order.as_judged());
    let make = move |view: &NodeView, now_ms| {
        let ending = view.decision_on(&order.timetable.prefix).filter(|it| it.ended);
        if ending.is_some_and(|it| (replaces..revision.get()).contains(&it.revision.get())) {
            let cause = "since this command began, the node has learnt that the order is cleared; run it \
                         again if it is still meant";
            return Err(Problem::new(Code::Conflict, cause));
        }
        asked.decide(judged, (revision, is_owner, age), view, now_ms)
    };
    let order = schedule::set(&hub, wait.saturating_sub(began.elapsed()), make).await?;
    if let Some(earlier) = earlier {
        replace_early_approvals(&hub, earlier, order.clone()).await?;
    }
    // During the wait the order may approve tonight, which the answer must still name as its first.
    let view = hub.view();
    crate::records::secure_order(&hub, &order, wait).await?;
    let (own, new) = (hub.clone(), view.with_holidays(&order));
    let may_read = authorization::has_any(&[Right::Read]);
    let schedule = blocking(move || describe(&own, &new, &view, may_read)).await?;
    // If a session is already due, the client may file to it straight after this answer.
    let is_attended = |view: &NodeView| {
        view.engine.orders.attended.contains(&order.digest) || !view.is_in_force(&order)
    };
    hub.view_when(ATTENDANCE, is_attended).await;
    let Preview { name, proposal, .. } = &schedule.next;
    authorization::describe(format_args!("from {name}, on the terms {proposal}"));
    Ok(Json(schedule))
}

/// Say what an order's nights would reveal and cost, and what its publisher could do, without setting it.
#[utoipa::path(post, path = "/v1/schedule/preview", request_body = ScheduleRequest,
    responses((status = OK, body = Preview, description = "Its next night.")))]
pub(super) async fn preview_schedule(
    State(hub): State<Arc<Hub>>,
    body: Bytes,
) -> Result<Json<Preview>, Problem> {
    let preview = parsing(move || {
        let (asked, view) = (read_order(&hub, parse_order(&hub, &body)?, false)?, hub.view());
        let order = asked.foresee(&view);
        let mut preview = schedule::preview(&hub, &order, &view)?;
        preview.order = Some(order.as_shown());
        preview.warnings.extend(asked.warning);
        if order.gives_tables {
            preview.explanation += "\nThese are the tables that this bank reviews. Nights have them once more \
                                    banks than can be faulty have done so, and the publisher has published \
                                    them or they come with new terms.\n";
        } else if asked.order.gives_tables {
            preview.explanation += "\nThe order has had these tables before, so they review nothing, and the \
                                    sizes above are those in force.\n";
        }
        Ok(preview)
    });
    preview.await.map(Json)
}

fn parse_order(hub: &Hub, body: &Bytes) -> Result<ScheduleRequest, Problem> {
    parse_job(hub, body).map_err(|problem| {
        match problem.message.contains("unknown field `cutoff_utc`") {
            true => Problem::invalid(r#"`cutoff_utc` is gone; give `"cutoff": "HH:MM UTC"`"#),
            false => problem,
        }
    })
}

/// Gives the new terms to unopened sessions that the earlier order approved, and that are not due.
/// A clock that was wrong for a while leaves such approvals.
async fn replace_early_approvals(
    hub: &Arc<Hub>,
    earlier: Arc<Standing>,
    order: Arc<Standing>,
) -> Result<(), Problem> {
    let view = hub.view();
    let now_s = unix_ms() / 1000;
    let replacements = blocking(move || {
        let replacement = |session: &tidewater_protocol::SessionStatus| {
            let then = earlier.named(&session.name).filter(|it| now_s < it.approval_unix_s)?;
            let night =
                order.named(&session.name).filter(|_| order.named.terms.publisher.is_none())?;
            let is_unopened = terms::opened(&view, &session.name).is_none();
            let is_by_order = session.proposal == earlier.proposal(&then).digest();
            let standing = view.engine.decisions.latest(&Subject::Approval(session.name.clone()));
            (is_unopened && is_by_order).then(|| (order.proposal(&night), standing))
        };
        Ok(view.engine.sessions.iter().filter_map(replacement).collect::<Vec<_>>())
    });
    for (proposal, standing) in replacements.await? {
        // If the session has opened meanwhile, the answer names it as unchanged.
        drop(proposals::approve_by_order(hub, proposal, standing).await);
    }
    Ok(())
}

/// End a standing order. Sessions that it has approved go on.
#[utoipa::path(delete, path = "/v1/schedule", params(WhichOrder, Meant, LedgerWait),
    responses((status = NO_CONTENT, description = "The ledger has the ending.")))]
pub(super) async fn clear_schedule(
    State(hub): State<Arc<Hub>>,
    Query(which): Query<WhichOrder>,
    Query(meant): Query<Meant>,
    Query(wait): Query<LedgerWait>,
) -> Result<StatusCode, Problem> {
    let view = hub.view();
    view.check_membership()?;
    let mut known = BTreeSet::from_iter(view.given_orders().into_keys().chain(view.lost_orders()));
    let mut orders = known.clone();
    // A repeat waits for the ending that the first request posted.
    known.extend(view.engine.decisions.all().filter_map(|(subject, _)| match subject {
        Subject::Order(prefix) if view.engine.decisions.pending(subject).is_some() => {
            Some(prefix.clone())
        }
        _ => None,
    }));
    // A job that runs again may mean an order that has ended, and not a later one with another prefix.
    known.extend(view.engine.decisions.all().filter_map(|(subject, decision)| match subject {
        Subject::Order(prefix) if decision.has_stood() => Some(prefix.clone()),
        _ => None,
    }));
    let prefix = match (which.prefix, known.first()) {
        (Some(prefix), _) => prefix,
        (None, Some(_)) if known.len() > 1 => {
            let known = Vec::from_iter(known).join(", ");
            let cause = format!("name a prefix; this bank has had standing orders for {known}");
            return Err(Problem::invalid(cause));
        }
        (None, Some(only)) if view.engine.active => only.clone(),
        (None, None) if view.engine.active => {
            authorization::describe("there was no order");
            return Ok(StatusCode::NO_CONTENT);
        }
        (None, _) => {
            let cause = "this node is still catching up, so it cannot tell whether its disk has \
                         lost an order; name the prefix, or try again shortly";
            return Err(Problem::new(Code::Unavailable, cause));
        }
    };
    authorization::describe(format_args!("the order for {prefix}"));
    schedule::tell_of_missed(&hub, &prefix).await;
    // An order may be on its way to this node, so even a prefix that has none is ended.
    hub.decide(Command::end(Subject::Order(prefix.clone()), meant.revision()?), wait.duration()?)
        .await?;
    // A mistyped prefix must not pass for an order that has ended.
    let view = hub.view();
    orders.extend(view.given_orders().into_keys().chain(view.lost_orders()));
    let has_stood = view.decision_on(&prefix).is_some_and(|it| it.has_stood());
    if !orders.is_empty() && !orders.contains(&prefix) && !has_stood {
        let cause = format!("there is no order for {prefix:?}; {}", listed(orders));
        return Err(Problem::new(Code::NotFound, cause));
    }
    Ok(StatusCode::NO_CONTENT)
}

/// A layout shows the size of the bank's books, so it takes the right `read`.
fn describe(
    hub: &Hub,
    order: &Standing,
    view: &NodeView,
    may_read: bool,
) -> Result<Schedule, Problem> {
    let (now_s, job) = (unix_ms() / 1000, likely_job(hub, order, view));
    let bank = view.service()?.bank();
    let publishes = order.named.tables.filter(|_| order.timetable.follow.as_deref() == Some(bank));
    let mut fixed = Vec::new();
    for (name, terms) in view.own_approvals() {
        let night = order.named(name).filter(|night| night.cutoff_unix_s > now_s);
        let is_published = order.named.terms.publisher.is_some();
        let is_followed = is_published && view.session(name).is_some_and(|it| !it.approved);
        let fixed_tables =
            view.followed(order).and_then(|it| it.night(name)).map(|it| it.tables[0]);
        let is_too_late = publishes.zip(fixed_tables).is_some_and(|(new, old)| new != old);
        let is_other = |night: &Scheduled| {
            let own = Proposal { job: job.clone(), ..order.proposal(night) };
            is_too_late
                || !crate::queries::resolved(hub, view, own).is_ok_and(|it| it.digest() == terms)
        };
        fixed.extend(night.filter(|night| !is_followed && is_other(night)).map(|night| night.name));
    }
    let is_open_to_change = |name: &str| !fixed.iter().any(|other| other == name);
    let night = order.first(now_s, |name| is_open_to_change(name) && !view.is_passed_over(name));
    let proposal = Proposal { job, ..order.proposal(&night) };
    let (next, error) = match explain(hub, order, &proposal, view) {
        Ok(preview) if preview.unaggregated.is_empty() => (preview, None),
        Ok(preview) => (preview, (!order.consent().own).then(|| order.lack_of_consent())),
        Err(problem) => (proposals::outline(&proposal), Some(problem.message)),
    };
    let unchanged = fixed.first().filter(|first| **first < night.name).cloned();
    Ok(Schedule {
        timetable: order.timetable.clone(),
        has_layout: order.layout.is_some(),
        layout: order.layouts().next().filter(|_| may_read).map(Into::into),
        revision: view
            .decision_on(&order.timetable.prefix)
            .filter(|it| it.in_force() == Some(order.digest))
            .map(|it| it.revision.get()),
        next,
        pending: view.is_pending(order),
        error: view.objection(order).or(error),
        unchanged,
        all_unchanged: fixed,
    })
}

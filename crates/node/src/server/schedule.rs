//! Endpoints that set, show and end standing orders.

use super::{
    access::{Detail, detail},
    turns::{Subject, Turn, word_of},
    wire::parse,
};
use crate::{
    api::*,
    hub::{Hub, View, blocking, parsing, unix_ms},
    proposals,
    schedule::{self, OUTDATED, job_of},
    standing::Standing,
    terms,
};
use axum::{
    Extension, Json,
    extract::{Query, State},
    http::StatusCode,
};
use bytes::Bytes;
use serde::Deserialize;
use std::{sync::Arc, time::Duration};
use tidewater_base::Digest;
use tidewater_protocol::MAX_ORDERS;
use utoipa::IntoParams;

/// How long setting an order waits for it to approve a session that is due.
const ATTENDANCE: Duration = Duration::from_secs(20);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct WhichOrder {
    /// The order's prefix. A bank with one order may leave it out.
    prefix: Option<String>,
}

impl WhichOrder {
    fn find(&self, view: &View) -> Result<Option<Arc<Standing>>, Problem> {
        let all = view.given_orders();
        match &self.prefix {
            Some(prefix) => Ok(all.get(prefix).cloned()),
            None if all.len() <= 1 => Ok(all.into_values().next()),
            None => Err(Problem::invalid(format_args!("name a prefix; {}", prefixes(view)))),
        }
    }
}

fn prefixes(view: &View) -> String {
    let all = Vec::from_iter(view.given_orders().into_keys());
    if all.is_empty() {
        return "this bank has no standing order".into();
    }
    format!("this bank has standing orders for {}", all.join(", "))
}

/// List the standing orders, each with its next session.
#[utoipa::path(get, path = "/v1/schedules",
    responses((status = OK, body = Vec<Schedule>, description = "In the order of their prefixes.")))]
pub(super) async fn schedules(State(hub): State<Arc<Hub>>) -> Result<Json<Vec<Schedule>>, Problem> {
    let view = hub.view();
    let all =
        blocking(move || view.given_orders().values().map(|own| describe(own, &view)).collect());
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
    let order = which.find(&view)?;
    blocking(move || order.map(|own| describe(&own, &view)).transpose()).await.map(Json)
}

/// Set the standing order of a prefix. It applies to sessions that this bank has not yet approved.
#[utoipa::path(put, path = "/v1/schedule", request_body = ScheduleRequest,
    responses((status = OK, body = Schedule, description = "The order is in the log, and on disk.")))]
pub(super) async fn set_schedule(
    State(hub): State<Arc<Hub>>,
    Extension(turn): Extension<Turn>,
    body: Bytes,
) -> Result<(Extension<Detail>, Json<Schedule>), Problem> {
    hub.view().service.as_ref().map_or(Ok(()), |service| service.check_membership())?;
    let own = hub.clone();
    let read =
        move || Ok((read_order(&own, &body)?, Digest::of_bytes("tidewater 1 request", &body)));
    let ((order, source), word) = parsing(read).await?;
    let turn = turn.since_first_try(word);
    let prefix = order.timetable.prefix.clone();
    let holidays = match &source {
        JobSource::Holidays(before) => Some((before.clone(), order.timetable.holidays.clone())),
        JobSource::Request | JobSource::Kept => None,
    };
    let is_holidays = holidays.is_some();
    // Each date that it changes, and whether it adds that.
    let changed = Vec::from_iter(holidays.iter().flat_map(|(before, after)| {
        let dates =
            before.iter().chain(after).filter(|it| before.contains(it) != after.contains(it));
        dates.map(|date| (date.clone(), after.contains(date)))
    }));
    let keeps = |later: &Standing| {
        let own = &later.timetable.holidays;
        is_holidays && changed.iter().all(|(date, is_added)| own.contains(date) == *is_added)
    };
    let turns = async {
        let any = turn.heed(Subject::Order(None)).await?;
        let whole = Subject::Order(Some(prefix.clone()));
        let holidays = Subject::Holidays(prefix.clone());
        if is_holidays {
            let own = turn.heed(whole).await?;
            let subject =
                |date: &String, is_added| Subject::Holiday(prefix.clone(), date.clone(), is_added);
            for (date, is_added) in &changed {
                turn.heed(subject(date, !is_added)).await?;
            }
            for (date, is_added) in &changed {
                turn.join(subject(date, *is_added)).await;
            }
            turn.join(holidays).await;
            return Ok((any, own));
        }
        turn.heed(holidays).await?;
        Ok((any, turn.take(whole).await?))
    };
    let earlier = hub.view().orders.all.get(&prefix).cloned();
    let make = move |view: &View, now_ms| source.apply(&order, view, now_ms);
    let order = schedule::set(&hub, prefix.clone(), turns, make, keeps).await?;
    if let Some(earlier) = earlier {
        replace_early_approvals(&hub, earlier, order.clone()).await?;
    }
    let view = hub.view();
    let new = order.clone();
    let schedule = blocking(move || describe(&new, &view)).await?;
    // If a session is already due, the client may file to it straight after this answer.
    let is_attended = |view: &View| Arc::ptr_eq(&view.orders.attended, &view.orders.all);
    hub.view_when(ATTENDANCE, is_attended).await;
    let Preview { name, proposal, .. } = &schedule.next;
    Ok((detail(format_args!("from {name}, on the terms {proposal}")), Json(schedule)))
}

/// Where a new order's job comes from.
enum JobSource {
    Request,
    /// The order that it replaces, or else the last night.
    Kept,
    /// The order that it replaces, in which only holidays change from these.
    Holidays(Vec<String>),
}

impl JobSource {
    /// The order as it is to stand, in place of any other of its prefix.
    fn apply(&self, order: &Standing, view: &View, now_ms: u64) -> Result<Standing, Problem> {
        let conflict = |cause: String| Err(Problem::new(Code::Conflict, cause));
        let given = view.given_orders();
        let earlier = given.get(&order.timetable.prefix);
        if earlier.is_none() && given.len() >= MAX_ORDERS {
            return conflict(format!("a bank has at most {MAX_ORDERS} standing orders; clear one"));
        }
        let current = view.newest_order(&order.timetable.prefix).map(Arc::as_ref);
        let set = |order: &Standing| order.clone().set_at(now_ms, current);
        match self {
            Self::Request => Ok(set(order)),
            Self::Holidays(before) => match (earlier, current) {
                (None, _) => Err(Problem::new(Code::NotFound, "the order was cleared meanwhile")),
                (_, None) => conflict(OUTDATED.into()),
                (_, Some(present)) => {
                    let new = present.with_holidays(before, &order.timetable.holidays);
                    Ok(set(&new.map_err(Problem::invalid)?).without_own_job(current))
                }
            },
            Self::Kept if current.is_some_and(|current| current.job != order.job) => {
                conflict("the order got another job meanwhile; try again".into())
            }
            Self::Kept
                if earlier.is_some() && current.is_none() && order.timetable.follow.is_none() =>
            {
                conflict(OUTDATED.into())
            }
            Self::Kept => Ok(set(order).without_own_job(current)),
        }
    }
}

fn read_order(hub: &Hub, body: &Bytes) -> Result<(Standing, JobSource), Problem> {
    let ScheduleRequest { timetable, program, cold, holidays_before } = parse(body)?;
    let view = hub.view();
    let service = view.service()?;
    let banks = service.banks();
    let is_stranger = |other: &String| other == service.bank() || !banks.contains(other);
    let earlier = view.given_orders().remove(&timetable.prefix);
    let is_own_job = !matches!(program, Program::Order(_));
    // An order goes on by falling back after that member has left, so its timetable may be amended.
    let is_amended =
        !is_own_job && earlier.is_some_and(|it| it.timetable.follow == timetable.follow);
    if !is_amended && timetable.follow.as_ref().is_some_and(is_stranger) {
        return Err(Problem::invalid("`follow` must name another member"));
    }
    if let Some(kept) = view.newest_order(&timetable.prefix).filter(|_| !is_own_job) {
        schedule::check_inherited(hub, kept)?;
    }
    let blame = proposals::blame(&program);
    let (job, taken_from) = match program {
        Program::Order(prefix) if prefix == timetable.prefix => job_of(hub, &prefix)?,
        program => (proposals::job(program, &banks).map_err(&blame)?, None),
    };
    let order = Standing::new(timetable, job, cold).map_err(Problem::invalid)?;
    if let Some(name) = taken_from.filter(|name| !order.is_night(name, None)) {
        let cause = format!(
            "{name} has a time that this timetable lacks, so it may be a side run, and the order \
             does not take its job; give a catalogue or a program"
        );
        return Err(Problem::new(Code::Conflict, cause));
    }
    let night = order.proposal(&order.next(unix_ms() / 1000));
    let means = hub.means(&service.identity.roster);
    proposals::check_means(&night, &banks, &means).map_err(blame)?;
    let source = match (is_own_job, holidays_before) {
        (true, None) => JobSource::Request,
        (true, Some(_)) => return Err(Problem::invalid("`holidays_before` keeps the order's job")),
        (false, before) => before.map_or(JobSource::Kept, JobSource::Holidays),
    };
    Ok((order, source))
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
            let night = order.named(&session.name).filter(|_| order.timetable.follow.is_none())?;
            let is_unopened = terms::opened(&view, &session.name).is_none();
            let is_by_order = session.proposal == earlier.proposal(&then).digest();
            (is_unopened && is_by_order).then(|| order.proposal(&night))
        };
        Ok(view.engine.sessions.iter().filter_map(replacement).collect::<Vec<_>>())
    });
    for proposal in replacements.await? {
        // If the session has opened meanwhile, the answer names it as unchanged.
        drop(proposals::approve(hub, proposal).await);
    }
    Ok(())
}

/// End a standing order. Sessions that it has approved go on.
#[utoipa::path(delete, path = "/v1/schedule", params(WhichOrder),
    responses((status = NO_CONTENT, description = "There is no such order now.")))]
pub(super) async fn clear_schedule(
    State(hub): State<Arc<Hub>>,
    Extension(turn): Extension<Turn>,
    Query(which): Query<WhichOrder>,
) -> Result<(Extension<Detail>, StatusCode), Problem> {
    let turn = turn.since_first_try(word_of(&"clear"));
    let _turn = turn.take(Subject::Order(which.prefix.clone())).await?;
    let is_unnamed = which.prefix.is_none();
    let view = hub.view();
    let is_empty = view.given_orders().is_empty();
    let prefix = match (which.find(&view)?, which.prefix) {
        (Some(order), _) => order.timetable.prefix.clone(),
        // A backup may have the order that this disk has lost.
        (None, Some(prefix)) if view.may_list(&prefix) && (is_empty || view.engine.active) => {
            prefix
        }
        // A mistyped prefix must not pass for an order that has ended.
        (None, Some(prefix)) if !is_empty => {
            let cause = format!("there is no order for {prefix:?}; {}", prefixes(&view));
            return Err(Problem::new(Code::NotFound, cause));
        }
        (None, None) if !view.engine.active => {
            let cause = "this node is still catching up, so it cannot tell whether its disk has \
                         lost an order; name the prefix, or try again shortly";
            return Err(Problem::new(Code::Unavailable, cause));
        }
        (None, None) if view.has_lost_an_order() => {
            return Err(Problem::invalid(
                "name a prefix; the bank has an order that this disk has lost",
            ));
        }
        (None, _) => return Ok((detail("there was no order"), StatusCode::NO_CONTENT)),
    };
    let _own = match is_unnamed {
        true => Some(turn.take(Subject::Order(Some(prefix.clone()))).await?),
        false => None,
    };
    schedule::clear(&hub, prefix.clone()).await?;
    Ok((detail(format_args!("the order for {prefix}")), StatusCode::NO_CONTENT))
}

fn describe(order: &Standing, view: &View) -> Result<Schedule, Problem> {
    let now_s = unix_ms() / 1000;
    let mut fixed = Vec::new();
    for (name, terms) in view.own_approvals() {
        let night = order.named(name).filter(|night| night.cutoff_unix_s > now_s);
        let is_followed =
            order.timetable.follow.is_some() && view.session(name).is_some_and(|it| !it.approved);
        let is_other = |night: &Scheduled| terms != order.proposal(night).digest();
        fixed.extend(night.filter(|night| !is_followed && is_other(night)).map(|night| night.name));
    }
    let is_open_to_change = |name: &str| !fixed.iter().any(|other| other == name);
    let night = order.first(now_s, |name| is_open_to_change(name) && !view.is_passed_over(name));
    let proposal = order.proposal(&night);
    let (next, error) = match proposals::preview(&proposal, &view.service()?.banks()) {
        Ok(preview) => (preview, None),
        Err(problem) => (proposals::outline(&proposal), Some(problem.message)),
    };
    let unchanged = fixed.first().filter(|first| **first < night.name).cloned();
    Ok(Schedule {
        timetable: order.timetable.clone(),
        next,
        pending: view.is_pending(order),
        error: view.objection(order).or(error),
        unchanged,
        all_unchanged: fixed,
    })
}

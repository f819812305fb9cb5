//! Endpoints that approve, follow and close sessions.

use super::{
    access::{Detail, detail},
    turns::{Subject, Turn, word_of},
    wire::{Wait, parse},
};
use crate::{
    api::*,
    hub::{Hub, View, parsing, unix_ms},
    proposals, report,
    schedule::{job_of, skip},
    series::was_night_of,
    terms,
    upgrade::interrupted,
};
use axum::{
    Extension, Json,
    extract::{Path, Query, State},
    http::StatusCode,
};
use bytes::Bytes;
use serde::Deserialize;
use std::{sync::Arc, time::Duration};
use tidewater_protocol::{Command, Cutoff, Proposal, Refusal};
use utoipa::IntoParams;

/// A later cut-off is almost surely in milliseconds by mistake.
const FARTHEST_CUTOFF_S: u64 = 366 * 86_400;
/// How long a request that takes a vote back waits for the log.
const TAKING_BACK: Duration = Duration::from_secs(10);

/// Say what a session would reveal and cost, without approving it.
#[utoipa::path(post, path = "/v1/preview", request_body = SessionRequest,
    responses((status = OK, body = Preview, description = "What it reveals and costs.")))]
pub(super) async fn preview(
    State(hub): State<Arc<Hub>>,
    body: Bytes,
) -> Result<Json<Preview>, Problem> {
    Ok(Json(propose(&hub, body).await?.preview))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Caution {
    /// Approve nothing if the answer has warnings.
    unless_warned: Option<bool>,
}

/// Approve a session. This replaces the bank's approval of an unopened one of the same name.
#[utoipa::path(post, path = "/v1/sessions", params(Caution), request_body = SessionRequest,
    responses((status = OK, body = Preview, description = "The approval is on disk, and in the log if it takes a `cancel` back.")))]
pub(super) async fn approve(
    State(hub): State<Arc<Hub>>,
    Extension(turn): Extension<Turn>,
    Query(caution): Query<Caution>,
    body: Bytes,
) -> Result<(Extension<Detail>, Json<Preview>), Problem> {
    let Previewed { proposal, preview, rerun_of, doubted } = propose(&hub, body).await?;
    if let Some(name) = doubted {
        let cause = format!(
            "this bank has no standing order by which to tell {name} from a side run, so it does \
             not take that job; give a catalogue or a program"
        );
        return Err(Problem::new(Code::Conflict, cause));
    }
    if caution.unless_warned == Some(true) && !preview.warnings.is_empty() {
        return Ok((detail("nothing, as there were warnings"), Json(preview)));
    }
    let name = &preview.name;
    let turn = turn.since_first_try(preview.proposal);
    let guard = turn.take(Subject::Session(name.clone())).await?;
    let view = hub.view();
    let was_declined = view.declined.contains(name);
    if view.engine.active && view.session(name).is_none_or(|it| it.proposal != preview.proposal) {
        turn.join(Subject::Terms(name.clone())).await;
    }
    proposals::approve(&hub, proposal).await?;
    if let Some(old) = rerun_of {
        interrupted::note_rerun(&hub, old, name.clone()).await?;
    }
    drop(guard);
    if was_declined || hub.view().taking_back.contains(name) {
        let view = await_taking_back(&hub, name, "cancel").await?;
        if let Some(ending) = view.ending(name) {
            return Err(Refusal::Ended(name.clone(), ending).into());
        }
    }
    Ok((detail(format_args!("{name} on the terms {}", preview.proposal)), Json(preview)))
}

/// Waits until the log has it that the bank takes its vote back, or the session is over. Until then the
/// vote may count, even if no peer has it yet, and would outlast this disk.
async fn await_taking_back(hub: &Hub, name: &str, vote: &str) -> Result<View, Problem> {
    let is_logged = |view: &View| view.engine.active && !view.taking_back.contains(name);
    let view = hub.view_when(TAKING_BACK, is_logged).await;
    if is_logged(&view) {
        return Ok(view);
    }
    let cause = format!(
        "this is saved, but the bank's vote to {vote} may count until the members' log has it. That \
         needs a quorum, and may wait for a change of roster; try again shortly"
    );
    Err(Problem::new(Code::Unavailable, cause))
}

/// What a request proposes.
struct Previewed {
    proposal: Proposal,
    preview: Preview,
    /// The name of the interrupted session that it runs again, if any.
    rerun_of: Option<String>,
    /// The session whose job it takes, if only a timetable could show that to be a night.
    doubted: Option<String>,
}

async fn propose(hub: &Arc<Hub>, body: Bytes) -> Result<Previewed, Problem> {
    let view = hub.view();
    let hub = hub.clone();
    let SessionRequest { name, program, cutoff_unix_s, cold } =
        parsing(move || parse(&body)).await?;
    if let Program::Proposed(digest) = program {
        let proposal = terms::fetch_patiently(&hub, &name, digest).await?;
        if cutoff_unix_s.is_some_and(|at| Cutoff::At(at) != proposal.cutoff)
            || (cold && !proposal.cold)
        {
            return Err(Problem::invalid("those terms have another cut-off, or are not cold"));
        }
        let banks = view.service()?.banks();
        return parsing(move || {
            let preview = proposals::preview(&proposal, &banks)?;
            Ok(Previewed { proposal, preview, rerun_of: None, doubted: None })
        })
        .await;
    }
    let blame = proposals::blame(&program);
    parsing(move || {
        // A session that exists may be approved late, and a lost answer asked for again.
        let known = view.session(&name).is_some()
            || view.result(&name).is_some()
            || view.opened.contains(&name)
            || view.ending(&name).is_some()
            || view.ran_earlier(&name)
            || view.engine.approvals.iter().any(|other| other.name == name);
        let has_passed = |cutoff: u64| cutoff <= unix_ms() / 1000;
        if let Some(cutoff) = cutoff_unix_s.filter(|cutoff| !(known && has_passed(*cutoff))) {
            // A node that is catching up may yet learn of a session whose cut-off has passed.
            if !view.engine.caught_up && has_passed(cutoff) {
                let message = "that cut-off has passed, and this node is still catching up, so it \
                               cannot tell whether the session exists; try again shortly";
                return Err(Problem::new(Code::Unavailable, message));
            }
            check_cutoff(cutoff)?;
        }
        let banks = view.service()?.banks();
        let cutoff = cutoff_unix_s.map_or(Cutoff::Manual, Cutoff::At);
        let mut doubted = None;
        let (job, cold, rerun_of) = match program {
            Program::Interrupted(old) => {
                let terms = interrupted::terms(&hub, &old, &name)?;
                (terms.job, terms.cold || cold, Some(old))
            }
            Program::Order(prefix) => {
                let (job, taken_from) = job_of(&hub, &prefix)?;
                doubted = taken_from.filter(|name| !was_night_of(name, &prefix, None));
                (job, cold, None)
            }
            program => (proposals::job(program, &banks)?, cold, None),
        };
        let proposal = Proposal { name, job, cutoff, cold };
        let mut preview = proposals::preview(&proposal, &banks)?;
        if rerun_of.is_some() {
            preview.warnings.push(interrupted::WARNING.into());
        }
        Ok(Previewed { proposal, preview, rerun_of, doubted })
    })
    .await
    .map_err(blame)
}

fn check_cutoff(unix_s: u64) -> Result<(), Problem> {
    let now = unix_ms() / 1000;
    if unix_s <= now || unix_s - now > FARTHEST_CUTOFF_S {
        return Err(Problem::invalid(format_args!(
            "the cut-off must be within the next year, in seconds since 1970; it is now {now}"
        )));
    }
    Ok(())
}

/// Fetch the terms that members have approved for a session, and say how they differ from others.
#[utoipa::path(post, path = "/v1/sessions/{name}/terms", params(("name" = String, Path)),
    request_body = TermsRequest,
    responses((status = OK, body = Terms, description = "Nothing is approved.")))]
pub(super) async fn terms(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
    body: Bytes,
) -> Result<Json<Terms>, Problem> {
    let request =
        parsing(move || if body.is_empty() { Ok(TermsRequest::default()) } else { parse(&body) });
    terms::show(&hub, &name, request.await?).await.map(Json)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct UntilMilestone {
    /// The milestone to wait for. Without one, the wait is for the session to exist.
    until: Option<Milestone>,
}

/// Say where a session stands, once it has reached a milestone or the wait is over.
#[utoipa::path(get, path = "/v1/sessions/{name}", params(("name" = String, Path), UntilMilestone, Wait),
    responses((status = OK, body = Progress, description = "Where it stands.")))]
pub(super) async fn progress(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
    Query(UntilMilestone { until }): Query<UntilMilestone>,
    Query(wait): Query<Wait>,
) -> Result<Json<Progress>, Problem> {
    let find = |view: &View| match view.result_or_latest(&name) {
        Some(summary) => Some(Progress::Delivered(summary.clone())),
        None => {
            Some(Progress::Running(report::session(view.service.as_ref()?, view.session(&name)?)))
        }
    };
    let mut seen = false;
    let ready = |view: &View| match find(view) {
        Some(progress) => {
            seen = true;
            until.is_none_or(|milestone| progress.has_reached(milestone))
        }
        // An opened session also vanishes between its certification and this node's fetching of
        // the result, and the wait must outlast that. One that never opened was withdrawn.
        None => {
            view.ending(&name).is_some()
                || view.interruption(&name).is_some_and(|it| it.code == Code::Closed)
                || (seen && !view.opened.contains(&name))
        }
    };
    let view = hub.view_when(wait.duration()?, ready).await;
    find(&view).map(Json).ok_or_else(|| view.no_result(&name))
}

/// Refuses a session that has its verdict. The engine knows only those of its own roster.
fn unfinished(view: &View, name: &str) -> Result<(), Problem> {
    match view.result(name) {
        Some(_) if view.session(name).is_none() => Err(Refusal::Closed(name.to_owned()).into()),
        Some(_) | None => Ok(()),
    }
}

/// Give this bank's word that a manual cut-off has come, or that a late session has waited enough.
#[utoipa::path(post, path = "/v1/sessions/{name}/cutoff", params(("name" = String, Path)),
    responses((status = NO_CONTENT, description = "The word is on disk.")))]
pub(super) async fn cut_off(
    State(hub): State<Arc<Hub>>,
    Extension(turn): Extension<Turn>,
    Path(name): Path<String>,
) -> Result<StatusCode, Problem> {
    let turn = turn.since_first_try(word_of(&"cutoff"));
    let _turn = turn.heed_known(Subject::Terms(name.clone())).await?;
    let view = hub.view();
    // The others' word may have been enough, also for a handover that waited for the session.
    if unfinished(&view, &name).is_ok() {
        view.service()?.command(Command::CutOff(name)).await?;
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Vote to move a session's timed cut-off. Its terms do not change, so its receipts stand.
#[utoipa::path(post, path = "/v1/sessions/{name}/extend", params(("name" = String, Path)),
    request_body = ExtendRequest,
    responses((status = NO_CONTENT, description = "The vote is on disk.")))]
pub(super) async fn extend(
    State(hub): State<Arc<Hub>>,
    Extension(turn): Extension<Turn>,
    Path(session): Path<String>,
    body: Bytes,
) -> Result<(Extension<Detail>, StatusCode), Problem> {
    let ExtendRequest { cutoff_unix_s: until } = parsing(move || parse(&body)).await?;
    let turn = turn.since_first_try(word_of(&"extend"));
    let _turn = turn.heed_known(Subject::Terms(session.clone())).await?;
    let view = hub.view();
    // A session that has closed is refused for that, whatever the time.
    if view.session(&session).is_some_and(|open| open.phase <= tidewater_protocol::Phase::Open) {
        check_cutoff(until)?;
    } else if view.result(&session).is_some() {
        return Err(Refusal::Closed(session).into());
    } else if view.session(&session).is_none() {
        return Err(view.missing(&session));
    }
    view.service()?.command(Command::Extend { session, until }).await?;
    Ok((detail(format_args!("to {until}")), StatusCode::NO_CONTENT))
}

/// Vote to cancel a session that is not sealed.
#[utoipa::path(post, path = "/v1/sessions/{name}/cancel", params(("name" = String, Path)),
    responses((status = NO_CONTENT, description = "The vote is on disk.")))]
pub(super) async fn cancel(
    State(hub): State<Arc<Hub>>,
    Extension(turn): Extension<Turn>,
    Path(name): Path<String>,
) -> Result<StatusCode, Problem> {
    let turn = turn.since_first_try(word_of(&"cancel"));
    let _turn = turn.take(Subject::Session(name.clone())).await?;
    turn.join(Subject::Terms(name.clone())).await;
    let was_interrupted = interrupted::discard(&hub, name.clone()).await?;
    if was_interrupted {
        return Ok(StatusCode::NO_CONTENT);
    }
    let view = hub.view();
    unfinished(&view, &name)?;
    // First, or the schedule could approve the session again in between.
    if view.session(&name).is_some() {
        skip(&hub, name.clone()).await?;
    }
    view.service()?.command(Command::Cancel(name)).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Vote to abandon a sealed session that cannot finish. Work on it ends once a quorum has voted.
#[utoipa::path(post, path = "/v1/sessions/{name}/abandon", params(("name" = String, Path)),
    responses((status = NO_CONTENT, description = "The vote is on disk.")))]
pub(super) async fn abandon(
    State(hub): State<Arc<Hub>>,
    Extension(turn): Extension<Turn>,
    Path(session): Path<String>,
) -> Result<StatusCode, Problem> {
    vote_on_abandoning(&hub, turn, session, false).await
}

/// Withdraw this bank's vote to abandon a session, unless a quorum has abandoned it.
#[utoipa::path(delete, path = "/v1/sessions/{name}/abandon", params(("name" = String, Path)),
    responses((status = NO_CONTENT, description = "The withdrawal is in the log.")))]
pub(super) async fn resume(
    State(hub): State<Arc<Hub>>,
    Extension(turn): Extension<Turn>,
    Path(session): Path<String>,
) -> Result<StatusCode, Problem> {
    vote_on_abandoning(&hub, turn, session, true).await
}

async fn vote_on_abandoning(
    hub: &Hub,
    turn: Turn,
    session: String,
    withdraw: bool,
) -> Result<StatusCode, Problem> {
    let turn = turn.since_first_try(word_of(&withdraw));
    let turn = turn.take(Subject::Abandonment(session.clone())).await?;
    let view = hub.view();
    unfinished(&view, &session)?;
    view.service()?.command(Command::Abandon { session: session.clone(), withdraw }).await?;
    drop(turn);
    if withdraw {
        let view = await_taking_back(hub, &session, "abandon").await?;
        match view.result(&session) {
            Some(result) if result.abandoned => {
                let cause = format!("session {session:?} has been abandoned by a quorum already");
                return Err(Problem::new(Code::Conflict, cause));
            }
            // It has a verdict that this node has yet to fetch.
            None if view.session(&session).is_none() => return Err(Refusal::CatchingUp.into()),
            Some(_) | None => {}
        }
    }
    Ok(StatusCode::NO_CONTENT)
}

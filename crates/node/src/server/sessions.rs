//! Endpoints that approve, follow and close sessions.

use super::wire::{ConsentQuery, LedgerWait, Meant, Numbered, Wait, parse, parse_job};
use crate::{
    api::*,
    authorization,
    handover::upgrade::interrupted,
    hub::{Hub, NodeView, parsing, unix_ms},
    proposals, queries,
    schedule::{floor, job_of, next_night},
    terms,
};
use axum::{
    Json,
    extract::{Path, Query, State},
    http::StatusCode,
};
use bytes::Bytes;
use serde::Deserialize;
use std::{sync::Arc, time::Duration};
use tidewater_program::{
    Job, declarations,
    kept::{Last, unbound},
};
use tidewater_protocol::{
    Command, Cutoff, Proposal, Refusal,
    decisions::{self, Subject},
    orders::{NightName, is_night_of},
};
use utoipa::IntoParams;

/// A later cut-off is almost surely in milliseconds by mistake.
const FARTHEST_CUTOFF_S: u64 = 366 * 86_400;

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
    /// Approve nothing unless the terms have this digest, as a preview gave it. A query's changes when another opens on its nights.
    proposal: Option<String>,
}

/// Approve a session. A higher revision replaces the bank's approval of an unopened one, or takes its `cancel` back.
#[utoipa::path(post, path = "/v1/sessions", params(Caution, ConsentQuery, Numbered, LedgerWait), request_body = SessionRequest,
    responses((status = OK, body = Preview, description = "The ledger has the approval, or it is a query that has run on these terms.")))]
pub(super) async fn approve(
    State(hub): State<Arc<Hub>>,
    Query(caution): Query<Caution>,
    Query(consent): Query<ConsentQuery>,
    Query(numbered): Query<Numbered>,
    Query(wait): Query<LedgerWait>,
    body: Bytes,
) -> Result<Json<Preview>, Problem> {
    let (revision, wait) = (numbered.revision()?, wait.duration()?);
    let Previewed { proposal, preview, rerun_of } = propose(&hub, body).await?;
    if caution.proposal.is_some_and(|seen| seen != preview.proposal.to_string()) {
        let cause = "the terms have changed since they were shown, so nothing was approved; read them again";
        return Err(Problem::new(Code::Conflict, cause));
    }
    crate::control::policy::check(&hub.config.policy, &proposal.name, &proposal.job)?;
    preview.check_aggregated(consent.allow_unaggregated)?;
    if caution.unless_warned == Some(true) && !preview.warnings.is_empty() {
        authorization::describe("nothing, as there were warnings");
        return Ok(Json(preview));
    }
    crate::control::changes::approval(&hub, &preview, revision).await?;
    let name = &preview.name;
    let job = proposal.job.clone();
    authorization::describe(format_args!(
        "{name} on the terms {}, revision {revision}",
        preview.proposal
    ));
    let began = std::time::Instant::now();
    let approved = match proposals::approve(&hub, proposal, revision, wait).await {
        Err(problem)
            if problem.code == Code::Closed
                && has_run_as_query(&hub, &preview, job, wait).await? =>
        {
            Ok(())
        }
        answer => answer,
    };
    // One that is still on its way may land too.
    if let Some(old) = rerun_of.filter(|_| hub.view().has_approved(name)) {
        interrupted::note_rerun(&hub, old, name.clone()).await?;
    }
    approved?;
    crate::records::secure_terms(&hub, preview.proposal, wait.saturating_sub(began.elapsed()))
        .await?;
    Ok(Json(preview))
}

/// Whether a closed session is a query on just these terms. It seals as soon as a quorum has approved, so the
/// last approvals come too late, and even that quorum's answers may.
async fn has_run_as_query(
    hub: &Arc<Hub>,
    Preview { name, proposal, .. }: &Preview,
    job: Arc<Job>,
    wait: Duration,
) -> Result<bool, Problem> {
    if !parsing(move || Ok(declarations(&job.source).is_ok_and(|it| it.is_query()))).await? {
        return Ok(false);
    }
    // This node may have yet to fetch the result.
    let is_known = |view: &NodeView| {
        terms::opened(view, name).is_some()
            || view.result(name).is_some()
            || view.ending(name).is_some()
    };
    let view = hub.view_when(wait, is_known).await;
    Ok(view.ending(name).is_none() && terms::settled(hub, &view, name).await? == Some(*proposal))
}

/// What a request proposes.
struct Previewed {
    proposal: Proposal,
    preview: Preview,
    /// The name of the interrupted session that it runs again, if any.
    rerun_of: Option<String>,
}

async fn propose(hub: &Arc<Hub>, body: Bytes) -> Result<Previewed, Problem> {
    let view = hub.view();
    let (hub, own) = (hub.clone(), hub.clone());
    let SessionRequest { name, mut program, cutoff_unix_s, cold } =
        parsing(move || parse_job(&own, &body)).await?;
    queries::name_series(&mut program, NightName::of(&name).stem());
    if let Program::Proposed(digest) = program {
        let proposal = terms::fetch_patiently(&hub, &name, digest).await?;
        if cutoff_unix_s.is_some_and(|at| Cutoff::At(at) != proposal.cutoff)
            || (cold && !proposal.cold)
        {
            return Err(Problem::invalid("those terms have another cut-off, or are not cold"));
        }
        let banks = view.service()?.banks();
        return parsing(move || {
            let mut preview = proposals::preview(&proposal, &banks)?;
            queries::check(&hub, &view, &proposal, is_by_order(&hub, &view, &proposal))?;
            queries::inform(&hub, &proposal, &mut preview)?;
            Ok(Previewed { proposal, preview, rerun_of: None })
        })
        .await;
    }
    let blame = proposals::blame(&program);
    parsing(move || {
        // A session that exists may be approved late, and a lost answer asked for again.
        let known = view.session(&name).is_some()
            || view.result(&name).is_some()
            || view.has_opened(&name)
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
        crate::schedule::as_night(&hub, &name, &mut program)?;
        let is_own_job = !matches!(program, Program::Interrupted(_) | Program::Order(_));
        let is_clearing = matches!(program, Program::Clearing { .. });
        let is_unstated = is_clearing && floor::is_unstated(&program);
        let (job, cold, rerun_of) = match program {
            Program::Interrupted(old) => {
                let terms = interrupted::terms(&hub, &old, &name)?;
                (terms.job, terms.cold || cold, Some(old))
            }
            Program::Order(prefix) => {
                let prefix = if prefix.is_empty() { series_of(&name)?.into() } else { prefix };
                let (job, is_cold) = next_night(&hub, &prefix)?;
                (job, cold || is_cold, None)
            }
            program => (proposals::job(&hub, program, &banks)?, cold, None),
        };
        let in_force = is_clearing
            .then(|| floor::as_in_force(&hub, NightName::of(&name).stem(), &job))
            .flatten();
        let is_unstated = is_unstated && in_force.is_none();
        let proposal = Proposal { name, job: in_force.unwrap_or(job), cutoff, cold };
        let is_by_order = is_by_order(&hub, &view, &proposal);
        let proposal = queries::resolved_by_hand(&hub, &view, proposal, is_by_order)?;
        let mut preview = proposals::preview(&proposal, &banks)?;
        let has_opened = terms::opened(&view, &proposal.name) == Some(preview.proposal);
        if is_unstated && !has_opened {
            floor::require(&proposal.job, false)?;
        }
        // A late bank must be able to match terms that others have approved.
        let is_approved = has_opened
            || view.engine.approvals.iter().any(|other| other.proposal == preview.proposal);
        if is_own_job && !is_approved {
            let (prefix, job) = (NightName::of(&proposal.name).stem(), &proposal.job);
            crate::schedule::check_groups(&hub, prefix, &job.source, job)?;
        }
        queries::inform(&hub, &proposal, &mut preview)?;
        if rerun_of.is_some() {
            preview.warnings.push(interrupted::WARNING.into());
        }
        Ok(Previewed { proposal, preview, rerun_of })
    })
    .await
    .map_err(blame)
}

/// The prefix in the name of a night, or of its rerun.
fn series_of(name: &str) -> Result<&str, Problem> {
    let name = NightName::of(name);
    let cause =
        "give a catalogue or a program, as only a series' night can take its job from the series";
    name.date.map(|_| name.stem()).ok_or_else(|| Problem::invalid(cause))
}

/// Whether a session that reads is a night of a standing order. Nothing else may pass the counts by.
fn is_by_order(hub: &Hub, view: &NodeView, proposal: &Proposal) -> bool {
    let Proposal { name, job, cutoff, .. } = proposal;
    let is_on_timetable = view.given_orders().values().any(|order| {
        let cutoff_s = order.named(name).map(|night| night.cutoff_unix_s);
        cutoff_s.is_some_and(|it| Cutoff::At(it) == *cutoff && order.since_unix_ms / 1000 < it)
    });
    // The ledger has no timetable, so a bank without the order needs an honest approver's word.
    let is_vouched_for = |digest| {
        let t = view.service().map_or(usize::MAX, |it| it.identity.committee().t());
        terms::opened(view, name) == Some(digest)
            || view.engine.kept.iter().any(|night| night.reads.iter().any(|it| it.1 == digest))
            || view.engine.approvals.iter().any(|it| it.proposal == digest && it.by.len() > t)
    };
    let as_night = || queries::resolved(hub, view, proposal.clone()).map(|it| it.digest());
    let prefix = NightName::of(name).stem();
    let bare = |job: &Job| unbound(job.clone());
    Last::of(job).is_some()
        && is_night_of(name, prefix)
        && job_of(hub, prefix).is_ok_and(|ordered| bare(&ordered) == bare(job))
        && (is_on_timetable || as_night().is_ok_and(is_vouched_for))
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
    let own = hub.clone();
    let request =
        parsing(
            move || {
                if body.is_empty() { Ok(TermsRequest::default()) } else { parse_job(&own, &body) }
            },
        );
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
    let find = |view: &NodeView| match view.result_or_latest(&name).ok()? {
        Some(summary) => Some(Progress::Delivered(summary.clone())),
        None => Some(Progress::Running(crate::status::session(
            view.service.as_ref()?,
            view.session(&name)?,
        ))),
    };
    let mut seen = false;
    let ready = |view: &NodeView| match find(view) {
        Some(progress) => {
            seen = true;
            until.is_none_or(|milestone| progress.has_reached(milestone))
        }
        // An opened session also vanishes between its certification and this node's fetching of
        // the result, and the wait must outlast that. One that never opened was withdrawn.
        None => {
            view.ending(&name).is_some()
                || view.interruption(&name).is_some_and(|it| it.code == Code::Closed)
                || (seen && !view.has_opened(&name))
                || view.named_result(&name).is_err()
        }
    };
    let view = hub.view_when(wait.duration()?, ready).await;
    view.named_result(&name)?;
    find(&view).map(Json).ok_or_else(|| view.no_result(&name))
}

/// Refuses a session that has its verdict. The engine knows only those of its own roster.
fn unfinished(view: &NodeView, name: &str) -> Result<(), Problem> {
    match view.result(name) {
        Some(_) if view.session(name).is_none() => Err(Refusal::Closed(name.to_owned()).into()),
        Some(_) | None => Ok(()),
    }
}

/// Give this bank's word that a manual cut-off has come, or that a late session has waited enough.
#[utoipa::path(post, path = "/v1/sessions/{name}/cutoff", params(("name" = String, Path), Meant, LedgerWait),
    responses((status = NO_CONTENT, description = "The ledger has the word, or the session has closed.")))]
pub(super) async fn cut_off(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
    Query(meant): Query<Meant>,
    Query(wait): Query<LedgerWait>,
) -> Result<StatusCode, Problem> {
    let wait = wait.duration()?;
    // The others' word may have been enough, also for a handover that waited for the session.
    if unfinished(&hub.view(), &name).is_ok() {
        let given = hub.decide(Command::CutOff(name.clone(), meant.revision()?), wait).await;
        // The engine knows only the approvals whose terms are on this disk.
        given.map_err(|refusal| match refusal.code {
            Code::NotFound => hub.view().missing(&name),
            _ => refusal,
        })?;
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Vote to move a session's timed cut-off. Its terms do not change, so its receipts stand. The time is the vote's revision.
#[utoipa::path(post, path = "/v1/sessions/{name}/extend", params(("name" = String, Path), LedgerWait),
    request_body = ExtendRequest,
    responses((status = NO_CONTENT, description = "The ledger has the vote.")))]
pub(super) async fn extend(
    State(hub): State<Arc<Hub>>,
    Path(session): Path<String>,
    Query(wait): Query<LedgerWait>,
    body: Bytes,
) -> Result<StatusCode, Problem> {
    let ExtendRequest { cutoff_unix_s: until } = parsing(move || parse(&body)).await?;
    let view = hub.view();
    // A session that has closed is refused for that, whatever the time.
    if view.session(&session).is_some_and(|open| open.phase <= tidewater_protocol::Phase::Open) {
        check_cutoff(until)?;
    } else if view.result(&session).is_some() {
        return Err(Refusal::Closed(session).into());
    } else if view.session(&session).is_none() {
        return Err(view.missing(&session));
    }
    authorization::describe(format_args!("to {until}"));
    hub.decide(Command::Extend { session, until }, wait.duration()?).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// End this bank's approval of a session that is not sealed. If it has opened, that is a vote to cancel it.
#[utoipa::path(post, path = "/v1/sessions/{name}/cancel", params(("name" = String, Path), Meant, LedgerWait),
    responses((status = NO_CONTENT, description = "The ledger has the ending, or a quorum has cancelled the session.")))]
pub(super) async fn cancel(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
    Query(meant): Query<Meant>,
    Query(wait): Query<LedgerWait>,
) -> Result<StatusCode, Problem> {
    let (meant, wait) = (meant.revision()?, wait.duration()?);
    if interrupted::discard(&hub, name.clone(), meant, wait).await? {
        return Ok(StatusCode::NO_CONTENT);
    }
    let view = hub.view();
    unfinished(&view, &name)?;
    // An approval may be on its way to this node, so even a name that nobody knows is ended.
    hub.decide(decisions::Command::end(Subject::Approval(name.clone()), meant), wait).await?;
    if !is_known(&view, &name) && !is_known(&hub.view(), &name) {
        let cause = format!(
            "nobody has proposed a session named {name:?}, so check the name. This bank's first \
             revision of it is ended all the same, in case an approval is on its way"
        );
        return Err(Problem::new(Code::NotFound, cause));
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Whether a name means anything here. A mistyped one must not pass for a night that is cancelled.
fn is_known(view: &NodeView, name: &str) -> bool {
    view.engine
        .decisions
        .latest(&Subject::Approval(name.to_owned()))
        .is_some_and(|it| it.has_stood())
        || view.engine.approvals.iter().any(|other| other.name == name)
        || view.has_run(name)
        || view.ending(name).is_some()
        || view.given_orders().values().any(|order| order.named(name).is_some())
}

/// Vote to abandon a sealed session that cannot finish. Work on it ends once a quorum has voted.
#[utoipa::path(post, path = "/v1/sessions/{name}/abandon", params(("name" = String, Path), Numbered, LedgerWait),
    responses((status = NO_CONTENT, description = "The ledger has the vote, or a quorum has abandoned the session.")))]
pub(super) async fn abandon(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
    Query(numbered): Query<Numbered>,
    Query(wait): Query<LedgerWait>,
) -> Result<StatusCode, Problem> {
    let command = Command::abandon(name.clone(), numbered.revision()?);
    match hub.decide(command, wait.duration()?).await {
        // It has its verdict, which this node may have yet to fetch.
        Err(problem) if problem.code == Code::Closed && hub.view().ending(&name).is_none() => {
            let is_here = |view: &NodeView| view.result(&name).is_some() || view.engine.caught_up;
            match hub.view_when(wait.duration()?, is_here).await.result(&name) {
                Some(result) if result.abandoned => Ok(StatusCode::NO_CONTENT),
                Some(_) | None => Err(problem),
            }
        }
        answer => answer.map(|()| StatusCode::NO_CONTENT),
    }
}

/// Withdraw this bank's vote to abandon a session, unless a quorum has abandoned it.
#[utoipa::path(delete, path = "/v1/sessions/{name}/abandon", params(("name" = String, Path), Meant, LedgerWait),
    responses((status = NO_CONTENT, description = "The ledger has the withdrawal.")))]
pub(super) async fn resume(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
    Query(meant): Query<Meant>,
    Query(wait): Query<LedgerWait>,
) -> Result<StatusCode, Problem> {
    unfinished(&hub.view(), &name)?;
    hub.decide(
        decisions::Command::end(Subject::Abandonment(name), meant.revision()?),
        wait.duration()?,
    )
    .await?;
    Ok(StatusCode::NO_CONTENT)
}

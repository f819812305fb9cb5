//! Endpoints that set, show and end standing orders.

use super::{
    access::{Detail, detail},
    wire::parse,
};
use crate::{
    api::*,
    hub::{Hub, View, blocking, parsing, unix_ms},
    proposals,
    schedule::{attend, change},
    standing::Standing,
};
use axum::{Extension, Json, extract::State, http::StatusCode};
use bytes::Bytes;
use std::sync::Arc;

/// Show the standing schedule and its next session.
#[utoipa::path(get, path = "/v1/schedule",
    responses((status = OK, body = Option<Schedule>, description = "The schedule, or null.")))]
pub(super) async fn schedule(
    State(hub): State<Arc<Hub>>,
) -> Result<Json<Option<Schedule>>, Problem> {
    let view = hub.view();
    blocking(move || view.schedule.as_ref().map(|own| describe(own, &view)).transpose().map(Json))
        .await
}

/// Set the standing schedule. It applies to sessions that this bank has not yet approved.
#[utoipa::path(put, path = "/v1/schedule", request_body = ScheduleRequest,
    responses((status = OK, body = Schedule, description = "The schedule is on disk.")))]
pub(super) async fn set_schedule(
    State(hub): State<Arc<Hub>>,
    body: Bytes,
) -> Result<(Extension<Detail>, Json<Schedule>), Problem> {
    let view = hub.view();
    let means = hub.means(view.service()?.identity.roster.id());
    let (standing, schedule) = parsing(move || {
        let ScheduleRequest { timetable, program, cold } = parse(&body)?;
        let (banks, own, blame) =
            (view.service()?.banks(), view.service()?.bank(), proposals::blame(&program));
        if timetable.follow.as_ref().is_some_and(|other| other == own || !banks.contains(other)) {
            return Err(Problem::invalid("`follow` must name another member"));
        }
        let job = proposals::job(program, &banks).map_err(&blame)?;
        let standing =
            Standing::new(timetable, job, cold).map_err(Problem::invalid)?.set_at(unix_ms());
        let night = standing.proposal(&standing.next(unix_ms() / 1000));
        proposals::check_means(&night, banks.len(), &means).map_err(&blame)?;
        describe(&standing, &view).map(|schedule| (standing, schedule)).map_err(blame)
    })
    .await?;
    change(&hub, |_| Some(Some(standing))).await?;
    // If a session is already due, the client may file to it straight after this answer.
    attend(&hub).await;
    let Preview { name, proposal, .. } = &schedule.next;
    Ok((detail(format_args!("from {name}, on the terms {proposal}")), Json(schedule)))
}

/// End the standing schedule. Sessions that it has approved go on.
#[utoipa::path(delete, path = "/v1/schedule",
    responses((status = NO_CONTENT, description = "There is no schedule now.")))]
pub(super) async fn clear_schedule(State(hub): State<Arc<Hub>>) -> Result<StatusCode, Problem> {
    change(&hub, |_| Some(None)).await?;
    Ok(StatusCode::NO_CONTENT)
}

fn describe(standing: &Standing, view: &View) -> Result<Schedule, Problem> {
    let mut night = standing.upcoming(view, unix_ms() / 1000);
    let has_other_terms = view.session(&night.name).is_some_and(|session| {
        let is_followed = standing.timetable.follow.is_some() && !session.approved;
        !is_followed && session.proposal != standing.proposal(&night).digest()
    });
    let unchanged = has_other_terms.then(|| night.name.clone());
    if has_other_terms {
        night = standing.upcoming(view, night.cutoff_unix_s);
    }
    let next = proposals::preview(&standing.proposal(&night), view.service()?.banks().len())?;
    Ok(Schedule { timetable: standing.timetable.clone(), next, unchanged })
}

//! Endpoints about the node and its rosters.

use super::wire::{LedgerWait, Meant, Numbered, Under, Wait, parse};
use crate::{
    api::*,
    authorization, handover,
    hub::{Hub, NodeView, blocking},
};
use axum::{
    Json,
    extract::{Path, Query, State},
    http::StatusCode,
};
use bytes::Bytes;
use serde::Deserialize;
use std::sync::Arc;
use utoipa::IntoParams;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct UntilReady {
    /// The readiness to wait for.
    until: Option<Readiness>,
}

/// Show the node's view of the consortium, once it is ready enough or the wait is over.
#[utoipa::path(get, path = "/v1/status", params(UntilReady, Wait),
    responses((status = OK, body = Status, description = "The status.")))]
pub(super) async fn status(
    State(hub): State<Arc<Hub>>,
    Query(UntilReady { until }): Query<UntilReady>,
    Query(wait): Query<Wait>,
) -> Result<Json<Status>, Problem> {
    let ready = |view: &NodeView| {
        view.service.as_ref().is_some_and(|service| {
            service.has_left || Some(crate::status::readiness(service, view)) >= until
        })
    };
    crate::status::status(&hub, &hub.view_when(wait.duration()?, ready).await).map(Json)
}

/// List the terms, rosters and upgrades that others have approved and this bank has not, with what each changes.
#[utoipa::path(get, path = "/v1/proposals",
    responses((status = OK, body = Proposals, description = "Nothing is approved.")))]
pub(super) async fn proposals(State(hub): State<Arc<Hub>>) -> Result<Json<Proposals>, Problem> {
    crate::control::awaiting::proposals(&hub).await.map(Json)
}

/// Give the file of a roster that some member approves, which `POST /v1/rosters` takes as `roster`.
#[utoipa::path(get, path = "/v1/proposals/rosters/{fingerprint}", params(("fingerprint" = String, Path)),
    responses((status = OK, body = RosterFile, description = "With the time that most approvals name.")))]
pub(super) async fn proposed_roster(
    State(hub): State<Arc<Hub>>,
    Path(fingerprint): Path<tidewater_base::Digest>,
) -> Result<Json<RosterFile>, Problem> {
    crate::control::awaiting::roster_file(&hub.view(), fingerprint).map(Json)
}

/// List the consortium's rosters, oldest first.
#[utoipa::path(get, path = "/v1/rosters",
    responses((status = OK, body = Vec<Epoch>, description = "The last is in service.")))]
pub(super) async fn rosters(State(hub): State<Arc<Hub>>) -> Result<Json<Vec<Epoch>>, Problem> {
    Ok(Json(hub.with_archive(|hub| hub.archive.epochs()).await?))
}

/// What a bank agrees to beside a roster.
#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Force {
    /// Take a time that is near a cut-off of one of this bank's series.
    #[serde(default)]
    force: bool,
    /// Agree that a change of members ends every kept night, also those that are kept until then.
    #[serde(default)]
    forget_kept: bool,
}

/// Approve the next roster. With its succession, a node that missed the handover follows it.
#[utoipa::path(post, path = "/v1/rosters", request_body = Epoch, params(Numbered, LedgerWait, Force),
    responses((status = OK, body = RosterChange, description = "The ledger has the approval.")))]
pub(super) async fn hand_over(
    State(hub): State<Arc<Hub>>,
    Query(numbered): Query<Numbered>,
    Query(wait): Query<LedgerWait>,
    Query(Force { force, forget_kept }): Query<Force>,
    body: Bytes,
) -> Result<Json<RosterChange>, Problem> {
    let next: Epoch = blocking(move || parse(&body)).await?;
    let how = handover::Approving {
        revision: numbered.revision()?,
        wait: wait.duration()?,
        force,
        forget_kept,
    };
    crate::control::changes::roster(&hub, &next, &how).await?;
    authorization::exercise().await?;
    let change = handover::approve(&hub, next, how).await?;
    Ok(Json(change))
}

/// Withdraw this bank's approval of the next roster. A later approval needs a higher revision.
#[utoipa::path(delete, path = "/v1/rosters/next", params(Meant, Under, LedgerWait),
    responses((status = NO_CONTENT, description = "The ledger has the withdrawal.")))]
pub(super) async fn withdraw(
    State(hub): State<Arc<Hub>>,
    Query(meant): Query<Meant>,
    Query(Under { under }): Query<Under>,
    Query(wait): Query<LedgerWait>,
) -> Result<StatusCode, Problem> {
    handover::withdraw(&hub, under, meant.revision()?, wait.duration()?)
        .await
        .map(|()| StatusCode::NO_CONTENT)
}

/// Answers a probe that has no token.
pub(super) async fn ready(State(hub): State<Arc<Hub>>) -> Result<&'static str, Problem> {
    let not_yet = || Problem::new(Code::Unavailable, "the node does not take commands yet");
    let view = hub.view();
    if let Some(stall) = crate::status::engine_stall(&view) {
        return Err(Problem::new(Code::Unavailable, stall.reason));
    }
    view.engine.active.then_some("ok\n").ok_or_else(not_yet)
}

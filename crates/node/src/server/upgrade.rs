//! Endpoints about the next release. The status says how things stand with it.

use super::wire::{LedgerWait, Meant, Numbered, Under, parse};
use crate::{
    api::*,
    authorization, handover,
    handover::staging,
    hub::{Hub, blocking},
};
use axum::{
    Json,
    extract::{Query, State},
    http::StatusCode,
};
use bytes::Bytes;
use std::sync::Arc;
use tidewater_base::Manifest;
use tidewater_protocol::{decisions::Subject, membership::Change};

/// Check an installed release, and let this node switch to it.
#[utoipa::path(put, path = "/v1/upgrade/staging", request_body = StagingRequest, params(LedgerWait),
    responses((status = OK, body = ManifestForm, description = "The ledger has the staging.")))]
pub(super) async fn stage(
    State(hub): State<Arc<Hub>>,
    Query(wait): Query<LedgerWait>,
    body: Bytes,
) -> Result<Json<Manifest>, Problem> {
    let StagingRequest { release } = blocking(move || parse(&body)).await?;
    crate::control::changes::staging(&hub, release).await?;
    authorization::describe(format_args!("release {release}"));
    authorization::exercise().await?;
    let staged = staging::stage(&hub, release, wait.duration()?).await?;
    authorization::describe(format_args!("release {release}, rulebook {}", staged.rulebook));
    Ok(Json(staged))
}

/// End the staging. The node runs no other binary from now on, even if the answer is `pending`.
#[utoipa::path(delete, path = "/v1/upgrade/staging", params(LedgerWait),
    responses((status = NO_CONTENT, description = "The ledger has the ending.")))]
pub(super) async fn unstage(
    State(hub): State<Arc<Hub>>,
    Query(wait): Query<LedgerWait>,
) -> Result<StatusCode, Problem> {
    handover::staging::unstage(&hub, wait.duration()?).await.map(|()| StatusCode::NO_CONTENT)
}

/// Approve a time for the staged release. It takes the place of any approval of a roster.
#[utoipa::path(put, path = "/v1/upgrade/approval", request_body = UpgradeRequest, params(Numbered, LedgerWait),
    responses((status = OK, body = ManifestForm, description = "The ledger has the approval.")))]
pub(super) async fn approve_upgrade(
    State(hub): State<Arc<Hub>>,
    Query(numbered): Query<Numbered>,
    Query(wait): Query<LedgerWait>,
    body: Bytes,
) -> Result<Json<Manifest>, Problem> {
    let request: UpgradeRequest = blocking(move || parse(&body)).await?;
    crate::control::changes::upgrade(&hub, &request, numbered.revision()?).await?;
    authorization::describe(format_args!("release {} at {}", request.release, request.at_unix_s));
    let approved = staging::approve(&hub, request, numbered.revision()?, wait.duration()?).await?;
    Ok(Json(approved))
}

/// Withdraw that approval. A later one needs a higher revision.
#[utoipa::path(delete, path = "/v1/upgrade/approval", params(Meant, Under, LedgerWait),
    responses((status = NO_CONTENT, description = "The ledger has the withdrawal.")))]
pub(super) async fn withdraw_upgrade(
    State(hub): State<Arc<Hub>>,
    Query(meant): Query<Meant>,
    Query(Under { under }): Query<Under>,
    Query(wait): Query<LedgerWait>,
) -> Result<StatusCode, Problem> {
    let view = hub.view();
    let standing = view.engine.decisions.latest(&Subject::Roster).and_then(Change::of);
    if standing.is_some_and(|change| change.upgrade.is_none()) {
        let cause =
            "this bank approves a roster, and no upgrade; `tidewater roster withdraw` ends that";
        return Err(Problem::new(Code::Conflict, cause));
    }
    if let Some(needed) = view.release.needed {
        let cause = format!("a quorum has already switched to release {}", needed.release);
        return Err(Problem::new(Code::Conflict, cause));
    }
    handover::withdraw(&hub, under, meant.revision()?, wait.duration()?)
        .await
        .map(|()| StatusCode::NO_CONTENT)
}

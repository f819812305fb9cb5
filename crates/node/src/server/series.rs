//! Endpoints that show a series, publish its tables and review them.

use super::wire::{LedgerWait, Numbered, parse_job};
use crate::{
    api::*,
    authorization,
    hub::{Hub, parsing},
    proposals,
    publications::{self, WhichNight},
};
use axum::{
    Json,
    extract::{Path, Query, State},
    http::StatusCode,
};
use bytes::Bytes;
use serde::Deserialize;
use std::{sync::Arc, time::Duration};
use tidewater_base::{Digest, Revision};
use tidewater_protocol::series::Publication;
use tidewater_tables::check_program_currency;
use tokio::time::Instant;
use utoipa::IntoParams;

/// Show a series: its orders, its publications with their reviews, and one night.
#[utoipa::path(get, path = "/v1/series/{prefix}", params(("prefix" = String, Path), WhichNight),
    responses((status = OK, body = SeriesState, description = "What the ledger has.")))]
pub(super) async fn series(
    State(hub): State<Arc<Hub>>,
    Path(prefix): Path<String>,
    Query(which): Query<WhichNight>,
) -> Result<Json<SeriesState>, Problem> {
    publications::state(&hub, &prefix, which).await.map(Json)
}

/// Publish tables for a series whose publisher is this member.
#[utoipa::path(post, path = "/v1/series/{prefix}/publications",
    params(("prefix" = String, Path), Numbered, LedgerWait), request_body = PublishRequest,
    responses((status = OK, body = SeriesState, description = "They are in force. If they need reviews, the code is `conflict`.")))]
pub(super) async fn publish(
    State(hub): State<Arc<Hub>>,
    Path(prefix): Path<String>,
    Query(numbered): Query<Numbered>,
    Query(wait): Query<LedgerWait>,
    body: Bytes,
) -> Result<Json<SeriesState>, Problem> {
    let (revision, wait, banks) =
        (numbered.revision()?, wait.duration()?, hub.view().service()?.banks());
    let began = Instant::now();
    let currency = publications::await_currency(&hub, &prefix, wait).await?;
    let wait = wait.saturating_sub(began.elapsed());
    let own = hub.clone();
    let made = parsing(move || {
        let PublishRequest { program, holidays } = parse_job(&own, &body)?;
        let job = proposals::job_in(&own, currency.as_deref(), program, &banks)?;
        check_program_currency(&job.source, currency.as_deref()).map_err(Problem::invalid)?;
        Ok((Publication::of(revision, &job, &holidays).map_err(Problem::invalid)?, job))
    });
    let (made, job) = made.await?;
    crate::control::changes::publication(&hub, &prefix, job, &made).await?;
    authorization::describe(format_args!("revision {revision} of {prefix}"));
    publications::publish(&hub, &prefix, made, wait).await?;
    let state = hub.view().series_state(&prefix)?;
    Ok(Json(state))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct WithFiles {
    /// Also give its tables and holidays.
    files: Option<bool>,
}

/// Say how a publication differs from the last reviewed tables.
#[utoipa::path(get, path = "/v1/series/{prefix}/publications/{revision}",
    params(("prefix" = String, Path), ("revision" = u64, Path), WithFiles),
    responses((status = OK, body = Review, description = "The differences.")))]
pub(super) async fn publication(
    State(hub): State<Arc<Hub>>,
    Path((prefix, revision)): Path<(String, u64)>,
    Query(with): Query<WithFiles>,
) -> Result<Json<Review>, Problem> {
    let revision = Revision::new(revision).map_err(Problem::invalid)?;
    publications::read(&hub, &prefix, revision, with.files == Some(true), Duration::MAX)
        .await
        .map(Json)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct AsRead {
    /// Review it only if it has this digest, which it had when it was read.
    #[param(value_type = Option<String>)]
    digest: Option<Digest>,
    /// The same for the standing terms that it was read under.
    #[param(value_type = Option<String>)]
    terms: Option<Digest>,
}

/// Review a publication. Once t+1 banks have, its groups show their totals.
#[utoipa::path(post, path = "/v1/series/{prefix}/publications/{revision}/review",
    params(("prefix" = String, Path), ("revision" = u64, Path), AsRead, LedgerWait),
    responses((status = NO_CONTENT, description = "The ledger has the review.")))]
pub(super) async fn review(
    State(hub): State<Arc<Hub>>,
    Path((prefix, revision)): Path<(String, u64)>,
    Query(read): Query<AsRead>,
    Query(wait): Query<LedgerWait>,
) -> Result<StatusCode, Problem> {
    let (revision, wait) = (Revision::new(revision).map_err(Problem::invalid)?, wait.duration()?);
    let now = publications::read(&hub, &prefix, revision, false, wait).await?;
    let (terms, digest) = (read.terms.unwrap_or(now.terms), now.publication.digest);
    if read.digest.is_some_and(|it| it != digest) {
        return Err(Problem::new(
            Code::Taken,
            "another publication has this revision; read it again",
        ));
    }
    crate::control::changes::review(&hub, &prefix, terms, &now).await?;
    authorization::describe(format_args!("revision {revision} of {prefix}, with digest {digest}"));
    publications::review(&hub, &prefix, [terms, digest], wait).await?;
    Ok(StatusCode::NO_CONTENT)
}

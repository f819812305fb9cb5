//! The kept nights, and the vote to erase one or to give up a session's outputs for readers.

use super::wire::{LedgerWait, Meant, Numbered};
use crate::{
    api::{Code, KeptNight, Problem},
    authorization,
    hub::{Hub, blocking},
    queries, results,
};
use axum::{
    Json,
    extract::{Path, Query, State},
    http::StatusCode,
};
use std::sync::Arc;
use tidewater_base::Disk;
use tidewater_program::declarations;
use tidewater_protocol::{
    Command,
    archive::{self, LISTING},
    decisions::{self, Subject},
};

/// List the nights that keep arrays on shares.
#[utoipa::path(get, path = "/v1/kept",
    responses((status = OK, body = Vec<KeptNight>, description = "In the order of their opening.")))]
pub(super) async fn kept(State(hub): State<Arc<Hub>>) -> Result<Json<Vec<KeptNight>>, Problem> {
    blocking(move || queries::list(&hub)).await.map(Json)
}

/// Vote to erase what a sealed session keeps, and to give up any outputs for readers that are not opened yet. Its result stays.
#[utoipa::path(post, path = "/v1/sessions/{name}/forget", params(("name" = String, Path), Numbered, LedgerWait),
    responses((status = NO_CONTENT, description = "The ledger has the vote, or a quorum has forgotten it.")))]
pub(super) async fn forget(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
    Query(numbered): Query<Numbered>,
    Query(wait): Query<LedgerWait>,
) -> Result<StatusCode, Problem> {
    let revision = numbered.revision()?;
    let was_kept = hub.view().kept(&name).is_some();
    authorization::describe(format_args!("revision {revision}"));
    hub.decide(Command::forget(name.clone(), revision), wait.duration()?).await?;
    let (service, own) = (hub.view().service()?.clone(), name.clone());
    let has_left = service.query(move |engine, _| engine.ledger().session_named(&own).is_none());
    if has_left.await? && !was_kept {
        check_forgotten(&hub, &name).await?;
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Of a session that has left the ledger, only its result can tell.
async fn check_forgotten(hub: &Arc<Hub>, name: &str) -> Result<(), Problem> {
    results::with(hub, name, |hub, summary| {
        let source = &results::load(hub, &summary)?.record.proposal.job.source;
        let declared = declarations(source).unwrap_or_default();
        let has_parts = !declared.reader_outputs.is_empty();
        let read = |disk: &mut dyn Disk| {
            let place = LISTING.get(disk, &summary.index)?.place;
            archive::annex(disk, place)
        };
        match hub.transact(read)? {
            _ if declared.keep_seconds.is_some() => Ok(()),
            Some(annex) if annex.statement.parts.is_empty() => Ok(()),
            None if has_parts => Err(hub.view().behind()),
            _ => Err(Problem::new(
                Code::Conflict,
                format_args!(
                    "session {:?} keeps nothing, and waits for no reader's part",
                    summary.name
                ),
            )),
        }
    })
    .await
}

/// Withdraw this bank's vote to forget a session.
#[utoipa::path(delete, path = "/v1/sessions/{name}/forget", params(("name" = String, Path), Meant, LedgerWait),
    responses((status = NO_CONTENT, description = "The ledger has the withdrawal.")))]
pub(super) async fn withdraw_forgetting(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
    Query(meant): Query<Meant>,
    Query(wait): Query<LedgerWait>,
) -> Result<StatusCode, Problem> {
    hub.decide(decisions::Command::end(Subject::Forget(name), meant.revision()?), wait.duration()?)
        .await?;
    Ok(StatusCode::NO_CONTENT)
}

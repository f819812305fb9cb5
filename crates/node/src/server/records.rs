//! Endpoints by which the owner brings the bank's records back.

use super::{description::FileBytes, wire::LedgerWait};
use crate::{
    api::{Code, Problem, RecordKind, SealedRecord},
    authorization,
    hub::{Hub, NodeView, blocking},
    records,
    results::sealed_books,
};
use axum::{
    Json,
    extract::{Path, Query, State},
    http::{StatusCode, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};
use tidewater_base::{Digest, codec};
use tidewater_protocol::{
    Input,
    records::{Bucket, Content, Head, Kind},
};

/// Far longer than the status takes to follow the engine.
const STATUS_LAG: Duration = Duration::from_secs(10);

fn not_yet() -> Problem {
    let message = "this node has yet to hear a quorum on the bank's records; `tidewater status` \
                   says whom it waits for";
    Problem::new(Code::Unavailable, message)
}

/// List the records that peers hold for this bank, in the order in which they are put back.
///
/// Until it has heard a quorum, a bank that has left lists only the books that its own disk has sealed. Ask again once those are back.
#[utoipa::path(get, path = "/v1/records",
    responses((status = OK, body = Vec<SealedRecord>, description = "Those that need a recovery key.")))]
pub(super) async fn records(
    State(hub): State<Arc<Hub>>,
) -> Result<Json<Vec<SealedRecord>>, Problem> {
    let service = hub.view().service()?.clone();
    let heads = service.query(|engine, disk| {
        let records = engine.records();
        let heads = records.sealed().into_iter().map(|head| {
            (head, (records.has_other_key(&head), records.was_sealed_here(disk, &head)))
        });
        engine.can_recover().then(|| {
            (
                Vec::from_iter(heads),
                (records.doubts_key(), engine.decisions()),
                (engine.lost_rosters(), engine.lost_results()),
            )
        })
    });
    let own = hub.clone();
    let books =
        blocking(move || sealed_books::list(&own)).await?.into_iter().map(|(id, session)| {
            SealedRecord {
                id: id.to_string(),
                kind: RecordKind::Positions,
                session,
                has_other_key: false,
                is_from_this_disk: false,
                session_id: None,
            }
        });
    let Some((mut heads, (doubts, decisions), lost)) = heads.await? else {
        let of_use = Vec::from_iter(books.filter(|book| book.session.is_some()));
        return if of_use.is_empty() { Err(not_yet()) } else { Ok(Json(of_use)) };
    };
    // The status lags behind the engine, and one that is read after this answer must agree with it.
    let agrees = |view: &NodeView| {
        view.engine.doubts_recovery_key == doubts
            && (&view.engine.lost_rosters, &view.engine.lost_results) == (&lost.0, &lost.1)
    };
    let view = hub.view_when(STATUS_LAG, agrees).await;
    if !agrees(&view) {
        return Err(Problem::interrupted());
    }
    records::sort_for_restoring(&view, &decisions, &mut heads);
    let open = view.engine.sessions.iter().map(|it| (service.identity.roster.id(), &it.name));
    let all = view.results.iter().map(|result| (result.roster, &result.name)).chain(open);
    let names = BTreeMap::from_iter(all.map(|(roster, name)| (Bucket::of(roster, name), name)));
    let shown = |(head, (has_other_key, is_from_this_disk)): (Head, _)| {
        let kind = match head.name.kind {
            Kind::Order(_) => RecordKind::Order,
            Kind::Opening(_) | Kind::Receipt(_) => RecordKind::Proof,
            Kind::Groups(_) | Kind::Cells(_) | Kind::LastCells(_) => RecordKind::Positions,
            Kind::Note(_) => RecordKind::Notes,
            Kind::LinkKey(_) => RecordKind::LinkKey,
            Kind::Terms(_) => RecordKind::Terms,
            Kind::Rows => RecordKind::PrivateOutputs,
            Kind::Result(_) | Kind::Copy(_) | Kind::Reader(_) | Kind::Discard => RecordKind::Result,
        };
        let session = names.get(&head.name.bucket).map(|name| (*name).clone());
        let night = Some(head.name.bucket).filter(|bucket| *bucket != Bucket::ORDERS);
        let session_id = night.map(|it| Digest::of("tidewater 1 listed night", &it).to_string());
        SealedRecord {
            id: head.name.id().to_string(),
            kind,
            session,
            has_other_key,
            is_from_this_disk,
            session_id,
        }
    };
    Ok(Json(books.chain(heads.into_iter().map(shown)).collect()))
}

/// Give one record, as an age file.
///
/// The code is `conflict` if the disk was lost before any member had all of it.
#[utoipa::path(get, path = "/v1/records/{id}", params(("id" = String, Path)),
    responses((status = OK, body = FileBytes, content_type = "application/octet-stream",
        description = "Only a recovery key opens it.")))]
pub(super) async fn record(
    State(hub): State<Arc<Hub>>,
    Path(id): Path<Digest>,
) -> Result<Response, Problem> {
    let service = hub.view().service()?.clone();
    let read = service.query(move |engine, disk| match engine.records().torn(id) {
        // Such a record belongs to a command that never ended. The status names an order that is lost.
        Some(Kind::Terms(_) | Kind::Order(_)) => Ok(None),
        Some(_) => Err(Problem::new(Code::Conflict, "no member has all of that record")),
        None => Ok(engine.records().read(disk, id)),
    });
    let read = read.await??;
    let read = match read {
        None => blocking(move || sealed_books::read(&hub, id)).await?.map(Some),
        read => read,
    };
    let sealed =
        read.ok_or_else(|| Problem::new(Code::NotFound, "this bank has no such record"))?;
    let partial = "part of that record is still being fetched from the other members";
    let sealed = sealed.ok_or_else(|| {
        service.tell(Input::DamagedRecord);
        Problem::new(Code::Unavailable, partial)
    })?;
    Ok(([(CONTENT_TYPE, "application/octet-stream")], sealed).into_response())
}

/// Put back what an opened record holds. A repeat changes nothing.
///
/// The body may have several, one after another, and the node stops at the first that it refuses.
/// The code is `closed` if the bank has discarded or replaced that, and `conflict` if it cannot be put back.
#[utoipa::path(post, path = "/v1/records",
    request_body(content = FileBytes, content_type = "application/octet-stream"),
    responses((status = NO_CONTENT, description = "It is on this node's disk.")))]
pub(super) async fn restore(
    State(hub): State<Arc<Hub>>,
    body: Bytes,
) -> Result<StatusCode, Problem> {
    let refusal = || Problem::invalid("the body is no opened record of this release");
    let contents = blocking(move || {
        let (mut contents, mut rest) = (Vec::new(), &body[..]);
        while contents.is_empty() || !rest.is_empty() {
            let content;
            (content, rest) = codec::decode_prefix(rest).ok_or_else(refusal)?;
            contents.push(content);
        }
        Ok(contents)
    });
    let contents = contents.await?;
    let service = hub.view().service()?.clone();
    if !contents.iter().all(|it| matches!(it, Content::Book(..)))
        && !service.query(|engine, _| engine.can_recover()).await?
    {
        return Err(not_yet());
    }
    authorization::exercise().await?;
    records::restore(&hub, &service, contents).await?;
    Ok(StatusCode::NO_CONTENT)
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Rest {
    /// Then discards for good those that are still sealed to other keys.
    give_up: Option<bool>,
}

/// Seal every record whose contents the node has to its present recovery keys.
#[utoipa::path(post, path = "/v1/records/reseal", params(Rest, LedgerWait),
    responses((status = NO_CONTENT, description = "A quorum has stored them. The list shows any that are left.")))]
pub(super) async fn reseal(
    State(hub): State<Arc<Hub>>,
    Query(Rest { give_up }): Query<Rest>,
    Query(wait): Query<LedgerWait>,
) -> Result<StatusCode, Problem> {
    let wait = wait.duration()?;
    let service = hub.view().service()?.clone();
    service.check_membership()?;
    if !service.query(|engine, _| engine.can_recover()).await? {
        return Err(not_yet());
    }
    authorization::exercise().await?;
    let began = Instant::now();
    records::reseal(&hub, &service, wait).await?;
    if give_up == Some(true) {
        authorization::describe("giving up the records under other keys");
        authorization::exercise().await?;
        records::give_up(&service, wait.saturating_sub(began.elapsed())).await?;
    }
    Ok(StatusCode::NO_CONTENT)
}

//! Gives a reader the copies that banks have left of a result. This member may be unable to open them.

use super::{
    download::Download,
    rations::{Costly, UNKNOWN_TERMS},
    reception::Guest,
};
use crate::api::{Code, Problem};
use axum::{Extension, Json, body::Body, extract::Path};
use tidewater_protocol::{
    MAX_DOCUMENT,
    records::{Bucket, Head, MAX_COPY, read_whole},
};

/// Each download has its own buffer. A longer one goes alone.
const ROOM: u64 = 2 * MAX_DOCUMENT as u64;

pub(super) async fn count(
    Extension(guest): Extension<Guest>,
    Path(name): Path<String>,
) -> Result<Json<usize>, Problem> {
    Ok(Json(heads(&guest, name).await?.len()))
}

pub(super) async fn give(
    Extension(guest): Extension<Guest>,
    Path((name, nth)): Path<(String, usize)>,
) -> Result<Body, Problem> {
    let gone = || Problem::new(Code::Unavailable, "this member has no such copy just now");
    let head = *heads(&guest, name).await?.get(nth).ok_or_else(gone)?;
    let hub = &guest.desk.hub;
    let piece = hub.view().service()?.query(|it, _| it.limits().tuning.piece_bytes).await?;
    let len = MAX_COPY.min(head.count as usize * piece) as u64;
    let place = guest.place(UNKNOWN_TERMS, Costly::Copy(head.name.id()), len, ROOM.max(len))?;
    let read = hub.with_archive(move |hub| hub.archive.transact(|disk| read_whole(disk, &head)));
    Ok(Body::new(Download { unsent: read.await?.ok_or_else(gone)?, place }))
}

/// The heads of a night's copies. Those of the newest roster come first.
async fn heads(guest: &Guest, name: String) -> Result<Vec<Head>, Problem> {
    if !guest.desk.nights.borrow().has_former_reader(guest.key) {
        return Ok(Vec::new());
    }
    let view = guest.desk.hub.view();
    let nights = Vec::from_iter(view.rosters.iter().rev().map(|it| Bucket::of(*it, &name)));
    let heads = view.service()?.query(move |engine, _| {
        nights.into_iter().flat_map(|night| engine.records().copies(night)).collect()
    });
    heads.await
}

//! What a publisher may ask of the listener: the state of its own series, and to carry a publication.

use super::reception::Guest;
use crate::{
    api::{Code, Problem, SeriesState},
    publications::{self, WhichNight},
};
use axum::{
    Extension, Json,
    body::{Body, to_bytes},
    extract::{Path, Query},
    http::StatusCode,
};
use std::time::Duration;
use tidewater_base::codec;
use tidewater_protocol::{
    MAX_TABLES,
    series::{Document, Signed},
};
use tokio::task::AbortHandle;

/// Room for a publication's signature and holidays.
const HEAD_BYTES: usize = 4 << 10;
/// The largest tables take this long at 1 Mbit/s.
const PATIENCE: Duration = Duration::from_secs(600);

impl Guest {
    fn check_series(&self, prefix: &str) -> Result<(), Problem> {
        let is_own = self.desk.hub.view().published_by(self.key).any(|own| own == prefix);
        let cause = format!("this member knows of no series {prefix:.128?} with this publisher");
        if is_own { Ok(()) } else { Err(Problem::new(Code::Forbidden, cause)) }
    }
}

pub(super) async fn state(
    Extension(guest): Extension<Guest>,
    Path(prefix): Path<String>,
    Query(which): Query<WhichNight>,
) -> Result<Json<SeriesState>, Problem> {
    guest.check_series(&prefix)?;
    let is_stale = |echo: &AbortHandle| !echo.is_finished();
    if which.asks_for_outcome()
        && guest.desk.echoes.lock().expect("not poisoned").get(&guest.key).is_some_and(is_stale)
    {
        return Err(Problem::new(Code::Unavailable, publications::NO_QUORUM));
    }
    publications::state(&guest.desk.hub, &prefix, which).await.map(Json)
}

pub(super) async fn currency(
    Extension(guest): Extension<Guest>,
    Path(prefix): Path<String>,
) -> Result<Json<Option<String>>, Problem> {
    guest.check_series(&prefix)?;
    publications::currency(&guest.desk.hub, &prefix).await.map(Json)
}

/// The body is an encoded [`Signed`], and then the tables.
pub(super) async fn take(
    Extension(guest): Extension<Guest>,
    Path(prefix): Path<String>,
    body: Body,
) -> Result<StatusCode, Problem> {
    guest.check_series(&prefix)?;
    let turn =
        guest.desk.publishers.lock().expect("not poisoned").entry(guest.key).or_default().clone();
    let busy = |_| Problem::new(Code::Unavailable, "this publisher is sending another publication");
    let _turn = turn.try_lock().map_err(busy)?;
    guest.caller.allow(PATIENCE);
    let most = MAX_TABLES.min(guest.desk.hub.headroom().longest_document());
    let broken = |_| {
        let cause = format!("it broke off, or has over {} MiB", most >> 20);
        match most {
            MAX_TABLES => Problem::invalid(cause),
            _ => Problem::new(
                Code::Unavailable,
                cause + ", which is all that this member has the memory for",
            ),
        }
    };
    let body = to_bytes(body, HEAD_BYTES + most).await.map_err(broken)?;
    let (signed, tables) = codec::decode_prefix::<Signed>(&body)
        .ok_or_else(|| Problem::invalid("this is no publication"))?;
    publications::carry(&guest.desk.hub, &prefix, signed, Document(body.slice_ref(tables))).await?;
    // Its sender goes by what this member says next.
    let hub = guest.desk.hub.clone();
    let echo =
        tokio::spawn(async move { publications::refresh(&hub, &prefix).await }).abort_handle();
    let earlier = guest.desk.echoes.lock().expect("not poisoned").insert(guest.key, echo);
    earlier.inspect(AbortHandle::abort);
    Ok(StatusCode::ACCEPTED)
}

//! The listener's gate, and its answers to all but uploads.

use super::{
    desk::{Desk, Guest},
    nights::Night,
    rations::Costly,
    upload,
};
use crate::{
    accept::Caller,
    api::{Code, Problem},
    filing::{Offer, Offered, Pass, Standing, time_for},
};
use axum::{
    Extension, Json, Router,
    extract::{Path, Query, Request, State},
    http::header::AUTHORIZATION,
    middleware::{Next, from_fn_with_state},
    response::Response,
    routing::{get, put},
};
use bytes::Bytes;
use serde::Deserialize;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tidewater_base::{Digest, Disk, PublicKey};
use tidewater_protocol::{
    Engine, Input,
    filers::{Barred, Entry},
};

/// How long a request waits for its receipt's signatures.
const GATHERING: Duration = Duration::from_secs(2);

pub(super) fn router(desk: Arc<Desk>) -> Router {
    Router::new()
        .route("/v1/nights", get(offer))
        .route("/v1/nights/{proposal}", get(proposal))
        .route("/v1/nights/{proposal}/books/{book}", put(upload::take))
        .route("/v1/nights/{proposal}/seat", get(standing))
        .layer(from_fn_with_state(desk, gate))
}

/// All strangers get one answer.
async fn gate(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    if desk.nights.borrow().terms.is_empty() {
        return Err(Problem::interrupted());
    }
    let Some(key) = registered_caller(&desk, &request) else {
        let message = "this member has no night with that key in its register, or the address or \
                       this machine's clock is wrong";
        return Err(Problem::new(Code::Unauthorized, message));
    };
    desk.rations.request(key, Instant::now())?;
    caller.trust();
    caller.allow(time_for(0));
    request.extensions_mut().insert(Guest { desk, key, caller });
    Ok(next.run(request).await)
}

fn registered_caller(desk: &Desk, request: &Request) -> Option<PublicKey> {
    let pass = Pass::parse(request.headers().get(AUTHORIZATION)?.to_str().ok()?)?;
    let asked =
        (&*desk.address, request.method().as_str(), request.uri().path_and_query()?.as_str());
    let is_known = desk.nights.borrow().knows(&pass.key);
    (is_known && pass.is_for(asked, tidewater_clock::unix().as_secs())).then_some(pass.key)
}

async fn offer(Extension(guest): Extension<Guest>) -> Json<Offer> {
    let nights = guest.desk.nights.borrow().clone();
    let offered = |night: &Night| {
        let (_, counter) = night.unfinished.as_ref()?;
        night.seats.contains_key(&guest.key).then(|| Offered {
            opened: counter.opened.clone(),
            hint: counter.hint.iter().collect(),
            cutoff_unix_s: night.cutoff_unix_s,
            is_open: counter.is_open,
        })
    };
    let offered = nights.all.values().filter_map(offered).collect();
    Json(Offer { terms: nights.terms.to_vec(), nights: offered })
}

async fn proposal(
    Extension(guest): Extension<Guest>,
    Path(proposal): Path<Digest>,
) -> Result<Bytes, Problem> {
    let (encoded, _) = guest.night(proposal)?.0.for_filing()?;
    guest.desk.rations.spend(proposal, guest.key, Costly::Proposal)?;
    guest.caller.allow(time_for(encoded.len() as u64));
    Ok(encoded)
}

#[derive(Deserialize)]
struct About {
    book: Option<Digest>,
}

async fn standing(
    Extension(guest): Extension<Guest>,
    Path(proposal): Path<Digest>,
    Query(About { book }): Query<About>,
) -> Result<Json<Standing>, Problem> {
    let (key, (_, position)) = (guest.key, guest.night(proposal)?);
    let service = guest.desk.hub.view().service()?.clone();
    // A packet goes only after its fold, so if it is gone here, the seat below shows that.
    let is_held = book.is_some_and(|book| service.spool.holds(book));
    let read = move |engine: &Engine, _: &mut dyn Disk| {
        let session = engine.ledger().sessions.values().find(|it| it.terms.proposal == proposal)?;
        let seat = session.filers.seats.get(&position).copied();
        let next = Entry { seat: position, key, replaces: seat.map(|seat| seat.book) };
        Some((seat, engine.admits(session.id, &next).err()))
    };
    let seek = || service.tell(Input::SeekReceipt { proposal, seat: position });
    let kept = |count, wait| service.receipts.wait((proposal, position), count, wait);
    let (receipt, barred) = match service.query(read).await? {
        Some((None, barred)) => (None, barred),
        Some((Some(seat), barred)) => {
            if kept(seat.count, Duration::ZERO).await.is_none() {
                seek();
            }
            let late = || Problem::new(Code::Unavailable, "the receipt is still being signed");
            (Some(kept(seat.count, GATHERING).await.ok_or_else(late)?), barred)
        }
        None => {
            guest.desk.rations.spend(proposal, key, Costly::LateReceipt).inspect(|()| seek()).ok();
            // One that is kept may be from before a correction.
            tokio::time::sleep(GATHERING).await;
            (kept(0, Duration::ZERO).await, Some(Barred::Closed))
        }
    };
    Ok(Json(Standing { receipt, barred: barred.map(|cause| cause.to_string()), is_held }))
}

//! The listener's routes, their gate, and its offer of nights.

use super::{
    copies, download,
    nights::Night,
    reading,
    reception::{Guest, Reception},
    seats, series, upload,
};
use crate::{
    accept::Caller,
    api::{Code, Notice, Problem},
    filing::{Asked, Offer, Offered, Pass, SignedBulletin},
};
use axum::{
    Extension, Json, Router,
    extract::{Query, Request, State},
    http::header::{AUTHORIZATION, CONNECTION, HeaderValue},
    middleware::{Next, from_fn_with_state, map_response},
    response::Response,
    routing::{get, put},
};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tidewater_base::{Digest, PublicKey};

/// How long a filer has for a request that takes no place.
const PATIENCE: Duration = Duration::from_secs(10);
/// How long a stranger waits while a new result's readers are looked up.
const LEARNING: Duration = Duration::from_secs(1);

pub(super) fn router(desk: Arc<Reception>) -> Router {
    Router::new()
        .route("/v1/notice", get(notice))
        .route("/v1/bulletins", get(bulletins))
        .route("/v1/nights", get(offer))
        .route("/v1/nights/{proposal}", get(download::give))
        .route("/v1/nights/{proposal}/books/{book}", put(upload::take))
        .route("/v1/seats/{name}", get(seats::seat))
        .route("/v1/seats/{name}/terms", get(download::give_ended))
        .route("/v1/seats/{name}/report", get(download::give_report))
        .route("/v1/results/{name}", get(reading::signed))
        .route("/v1/results/{name}/{document}", get(reading::give))
        .route("/v1/copies/{name}", get(copies::count))
        .route("/v1/copies/{name}/{nth}", get(copies::give))
        .route("/v1/series/{prefix}", get(series::state))
        .route("/v1/series/{prefix}/currency", get(series::currency))
        .route("/v1/series/{prefix}/publication", put(series::take))
        .fallback(async || {
            Problem::new(
                Code::NotFound,
                "a filer must run the members' release, and name its night with --session",
            )
        })
        .layer(from_fn_with_state(desk, gate))
        .layer(map_response(close_after_refusal))
}

/// A filer keeps its connection, since a new one costs two round trips. But every request that is
/// refused must cost its sender a connection.
async fn close_after_refusal(mut response: Response) -> Response {
    if !response.status().is_success() {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

async fn gate(
    State(desk): State<Arc<Reception>>,
    Extension(caller): Extension<Caller>,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let key = caller_of(&desk, &request)?;
    let admitted = admit(&desk, key).await;
    let is_in_doubt = admitted.as_ref().is_err_and(|it| it.code != Code::Unauthorized);
    if is_in_doubt || !desk.nights.borrow().has_former_reader(key) {
        admitted.clone()?;
    }
    desk.rations.request(key, Instant::now())?;
    // Otherwise only a liar may have named it, so its connection stays a stranger's.
    if admitted.is_ok() {
        caller.trust();
    }
    caller.allow(PATIENCE);
    request.extensions_mut().insert(Guest { desk, key, caller });
    Ok(next.run(request).await)
}

fn caller_of(desk: &Reception, request: &Request) -> Result<PublicKey, Problem> {
    let header = request.headers().get(AUTHORIZATION).and_then(|it| it.to_str().ok());
    let unsigned = || {
        Problem::new(
            Code::Unauthorized,
            "this listener answers only filers, readers and publishers",
        )
    };
    let pass = header.and_then(Pass::parse).ok_or_else(unsigned)?;
    let path = request.uri().path_and_query().map_or("", |path| path.as_str());
    let asked = Asked { address: &desk.address, method: request.method().as_str(), path };
    let now = tidewater_clock::unix().as_secs();
    if !pass.is_timely(now) {
        return Err(Problem::invalid(
            "this machine's clock is over five minutes from the listener's",
        ));
    }
    if !pass.is_for(asked, now) {
        let address = &desk.address;
        return Err(Problem::invalid(format_args!("--via must name this listener as {address}")));
    }
    Ok(pass.key)
}

/// The pass is checked first, so only the holder of a key learns whether that is known.
async fn admit(desk: &Reception, key: PublicKey) -> Result<(), Problem> {
    if desk.admits(&key) {
        return Ok(());
    }
    // A reader may come the moment after its first result.
    let (results, mut readers) = (desk.hub.view().results.len() as u64, desk.readers.subscribe());
    let learnt = readers.wait_for(|known| known.results >= results);
    if tokio::time::timeout(LEARNING, learnt).await.is_err() {
        return Err(Problem::new(Code::Unavailable, "this member is catching up"));
    }
    // Read first, as the keys may be renewed meanwhile.
    let doubt = desk.nights.borrow().doubt();
    if desk.admits(&key) {
        return Ok(());
    }
    if desk.nights.borrow().unreviewed.has(&key) {
        let message = "this filer's key is published, but awaits the banks' reviews, and no night takes \
                       its books until then; ask the secretariat to have the register reviewed";
        return Err(Problem::new(Code::Unauthorized, message));
    }
    let message = "this member knows of no night with this key: none has opened yet, or for a reader \
                   none has a result. It may also lack those from before it joined or lost its disk. \
                   A publisher's key must be in the banks' orders";
    Err(doubt.unwrap_or_else(|| Problem::new(Code::Unauthorized, message)))
}

#[derive(serde::Deserialize)]
struct SinceDigest {
    since: Digest,
}

/// Clients of every release call this, so neither it nor its pass ever changes.
async fn notice(
    Extension(guest): Extension<Guest>,
    Query(SinceDigest { since }): Query<SinceDigest>,
) -> Json<Notice> {
    let view = guest.desk.hub.view();
    Json(Notice::since(since, &view.epochs, crate::handover::staging::planned(&view)))
}

async fn bulletins(
    Extension(guest): Extension<Guest>,
) -> Result<Json<Vec<SignedBulletin>>, Problem> {
    let hub = &guest.desk.hub;
    Ok(Json(hub.bulletins.of(&hub.view().service()?.identity.roster)))
}

async fn offer(Extension(guest): Extension<Guest>) -> Json<Offer> {
    let nights = guest.desk.nights.borrow().clone();
    let offered = |night: &Night| {
        let counter = &night.unfinished.as_ref()?.counter;
        night.seats.contains_key(&guest.key).then(|| Offered {
            opened: counter.opened.clone(),
            cutoff_unix_s: night.cutoff_unix_s,
            is_open: counter.is_open,
        })
    };
    // A node that has found no quorum since its start still serves its readers.
    let epochs =
        if nights.epochs.is_empty() { guest.desk.hub.view().epochs } else { nights.epochs.clone() };
    let offered = Vec::from_iter(nights.all.values().filter_map(offered));
    let invitations = seats::invitations(&guest, &offered).await.unwrap_or_default();
    Json(Offer { epochs: epochs.to_vec(), nights: offered, invitations })
}

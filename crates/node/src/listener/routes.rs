//! The listener's routes, their gate, and its offer of nights.

use super::{
    desk::{Desk, Guest},
    download,
    nights::Night,
    standing, upload,
};
use crate::{
    accept::Caller,
    api::{Code, Problem},
    filing::{Asked, Offer, Offered, Pass},
};
use axum::{
    Extension, Json, Router,
    extract::{Request, State},
    http::header::AUTHORIZATION,
    middleware::{Next, from_fn_with_state},
    response::Response,
    routing::{get, put},
};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tidewater_base::PublicKey;

/// How long a filer has for a request that takes no place.
const PATIENCE: Duration = Duration::from_secs(10);

pub(super) fn router(desk: Arc<Desk>) -> Router {
    Router::new()
        .route("/v1/nights", get(offer))
        .route("/v1/agendas/{challenge}", get(standing::agenda))
        .route("/v1/nights/{proposal}", get(download::give))
        .route("/v1/nights/{proposal}/books/{book}", put(upload::take))
        .route("/v1/nights/{proposal}/seat", get(standing::seat))
        .route("/v1/nights/{proposal}/confirmations/{challenge}", get(standing::confirmation))
        .layer(from_fn_with_state(desk, gate))
}

/// All strangers get one answer.
async fn gate(
    State(desk): State<Arc<Desk>>,
    Extension(caller): Extension<Caller>,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let Some(key) = registered_caller(&desk, &request) else {
        let message = "this member has no night with that key in its register, or the address or \
                       this machine's clock is wrong";
        let doubt = desk.nights.borrow().doubt();
        return Err(doubt.unwrap_or_else(|| Problem::new(Code::Unauthorized, message)));
    };
    desk.rations.request(key, Instant::now())?;
    caller.trust();
    caller.allow(PATIENCE);
    request.extensions_mut().insert(Guest { desk, key, caller });
    Ok(next.run(request).await)
}

fn registered_caller(desk: &Desk, request: &Request) -> Option<PublicKey> {
    let pass = Pass::parse(request.headers().get(AUTHORIZATION)?.to_str().ok()?)?;
    let path = request.uri().path_and_query()?.as_str();
    let asked = Asked { address: &desk.address, method: request.method().as_str(), path };
    let is_known = desk.nights.borrow().knows(&pass.key);
    (is_known && pass.is_for(asked, tidewater_clock::unix().as_secs())).then_some(pass.key)
}

async fn offer(Extension(guest): Extension<Guest>) -> Json<Offer> {
    let nights = guest.desk.nights.borrow().clone();
    let offered = |night: &Night| {
        let counter = &night.unfinished.as_ref()?.counter;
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

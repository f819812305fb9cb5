//! Endpoints by which a second person reads a change, and confirms or rejects it.

use super::wire::LedgerWait;
use crate::{
    api::{Confirmation, Problem},
    authorization,
    control::{gate::SavedRequest, persons},
    hub::Hub,
};
use axum::{
    Extension, Json, Router,
    body::{Body, to_bytes},
    extract::{Path, Query, Request, State},
    http::StatusCode,
    middleware::Next,
    response::Response,
};
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use std::sync::Arc;
use tidewater_base::Digest;

/// Keeps a request that may have to wait for a second person. Its body has been received by now.
pub(super) async fn keep_request(request: Request, next: Next) -> Result<Response, Problem> {
    let Some((gate, _)) = authorization::gate() else { return Ok(next.run(request).await) };
    let (head, body) = request.into_parts();
    let body = to_bytes(body, usize::MAX).await.map_err(Problem::invalid)?;
    let query = head.uri.query().unwrap_or_default().split('&');
    // Whoever confirms it says how long to wait.
    let query = Vec::from_iter(query.filter(|pair| !pair.starts_with("wait_s="))).join("&");
    let target = format!("{}?{query}", head.uri.path());
    gate.keep(SavedRequest { method: head.method.to_string(), target, body: body.clone() });
    Ok(next.run(Request::from_parts(head, body.into())).await)
}

/// The API's handlers with no guard before them, through which a confirmed request runs again.
#[derive(Clone)]
pub(super) struct Handlers(pub Router);

/// List the changes that wait for a second person of this bank.
#[utoipa::path(get, path = "/v1/confirmations",
    responses((status = OK, body = Vec<Confirmation>, description = "Oldest first.")))]
pub(super) async fn confirmations(
    State(hub): State<Arc<Hub>>,
) -> Result<Json<Vec<Confirmation>>, Problem> {
    persons::list(&hub).await.map(Json)
}

/// Show one such change.
#[utoipa::path(get, path = "/v1/confirmations/{digest}", params(("digest" = String, Path)),
    responses((status = OK, body = Confirmation, description = "It may be done by now.")))]
pub(super) async fn confirmation(
    State(hub): State<Arc<Hub>>,
    Path(digest): Path<Digest>,
) -> Result<Json<Confirmation>, Problem> {
    persons::show(&hub, digest).await.map(Json)
}

/// Confirm a change that another person has asked for. The last confirmation carries it out.
#[utoipa::path(post, path = "/v1/confirmations/{digest}", params(("digest" = String, Path), LedgerWait),
    responses((status = OK, body = Confirmation, description = "It is done. If it needs more persons, the code is `unconfirmed`.")))]
pub(super) async fn confirm(
    State(hub): State<Arc<Hub>>,
    Extension(Handlers(handlers)): Extension<Handlers>,
    Path(digest): Path<Digest>,
    Query(wait): Query<LedgerWait>,
) -> Result<Json<Confirmation>, Problem> {
    let wait_s = wait.duration()?.as_secs_f64();
    let run = async move |SavedRequest { method, target, body }| {
        let request = Request::builder().method(&*method).uri(format!("{target}&wait_s={wait_s}"));
        let request = request.body(Body::from(body)).map_err(Problem::invalid)?;
        let Ok(response) = TowerToHyperService::new(handlers).call(request).await;
        if response.status().is_success() {
            return Ok(());
        }
        let body = to_bytes(response.into_body(), usize::MAX).await.unwrap_or_default();
        let unreadable = |_| Problem::invalid(String::from_utf8_lossy(&body));
        Err(serde_json::from_slice(&body).unwrap_or_else(unreadable))
    };
    persons::confirm(&hub, digest, run).await.map(Json)
}

/// End a change that waits, so that nobody can confirm it.
#[utoipa::path(delete, path = "/v1/confirmations/{digest}", params(("digest" = String, Path)),
    responses((status = NO_CONTENT, description = "It is erased.")))]
pub(super) async fn reject(
    State(hub): State<Arc<Hub>>,
    Path(digest): Path<Digest>,
) -> Result<StatusCode, Problem> {
    persons::reject(&hub, digest).await.map(|()| StatusCode::NO_CONTENT)
}

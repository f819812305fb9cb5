//! Tells a job that files a book why the bank's policy, or its order's lack of consent, forbids its night.

use crate::{
    api::{Code, Doubt, Problem},
    control::policy::check,
    hub::{Hub, NodeView, blocking},
    proposals, schedule, terms,
};
use axum::{
    body::to_bytes,
    extract::{MatchedPath, RawPathParams, Request, State, rejection::RawPathParamsRejection},
    http::Method,
    middleware::Next,
    response::{IntoResponse, Response},
};
use std::sync::Arc;
use tidewater_protocol::Phase;

/// The routes that take a book, or wait for its receipt.
fn is_about_a_book(method: &Method, route: &str) -> bool {
    match route.strip_prefix("/v1/sessions/{name}/") {
        Some("submissions" | "check") => method == Method::POST,
        Some("submissions/{version}") => true,
        _ => false,
    }
}

/// Refuses a book for such a night.
pub(super) async fn hold_books_back(
    State(hub): State<Arc<Hub>>,
    parameters: Result<RawPathParams, RawPathParamsRejection>,
    request: Request,
    next: Next,
) -> Response {
    let route = request.extensions().get().map_or("", MatchedPath::as_str);
    let applies = is_about_a_book(request.method(), route);
    let name = parameters.iter().flatten().next().map(|(_, name)| name.to_owned());
    let Some(name) = name.filter(|_| applies) else { return next.run(request).await };
    let view = hub.view();
    let Err(mut forbidden) = check_session(&hub, &view, &name).await else {
        return next.run(request).await;
    };
    let session = view.session(&name);
    if session.map_or(view.result(&name).is_some(), |session| session.phase > Phase::Open) {
        return explain(next.run(request).await, forbidden).await;
    }
    let me = view.service.as_ref().map(|service| service.identity.me);
    if session.zip(me).is_some_and(|(session, me)| session.filed.contains(&me)) {
        if request.method() != Method::POST {
            return next.run(request).await;
        }
        forbidden.message += ". A book that was filed before this rule still counts";
        forbidden.may_count = Some(Doubt::Lasting);
    }
    forbidden.into_response()
}

/// Refuses a session whose terms the policy forbids. Those are the terms that it has opened on, or else the
/// bank's own, or else those of the bank's standing order.
async fn check_session(hub: &Arc<Hub>, view: &NodeView, name: &str) -> Result<(), Problem> {
    schedule::check_book(view, name)?;
    let policy = &hub.config.policy;
    if !policy.limits_jobs() {
        return Ok(());
    }
    let settled = terms::settled(hub, view, name).await.ok().flatten();
    let job = match (settled, view.plans.get(name)) {
        (settled, Some((own, plan))) if settled.is_none_or(|digest| digest == *own) => {
            Some(plan.job().clone())
        }
        (Some(digest), _) => {
            let hub = hub.clone();
            blocking(move || proposals::stored(&hub, digest)).await?.map(|terms| terms.job)
        }
        (None, _) => {
            let mut orders = view.given_orders().into_values();
            orders.find(|order| order.named(name).is_some()).map(|order| order.job.clone())
        }
    };
    job.map_or(Ok(()), |job| check(policy, name, &job))
}

/// Gives the policy as the cause, if a sealed night has refused a book. A book that counts is answered as ever.
async fn explain(response: Response, forbidden: Problem) -> Response {
    if !response.status().is_client_error() {
        return response;
    }
    let (head, body) = response.into_parts();
    let body = to_bytes(body, usize::MAX).await.unwrap_or_default();
    match serde_json::from_slice(&body) {
        Ok(Problem { code: Code::Closed | Code::NotFound, may_count: None, .. }) => {
            forbidden.into_response()
        }
        _ => Response::from_parts(head, body.into()),
    }
}

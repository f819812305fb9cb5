//! Tells a job that files a book why the bank's policy, or its order's lack of consent, forbids its night.

use super::{current::doubted, wire::amend_refusal};
use crate::{
    api::{Code, Doubt, Problem},
    books::OwnBooks,
    control::policy::check,
    hub::{Hub, NodeView, blocking},
    proposals, schedule, terms,
};
use axum::{
    extract::{MatchedPath, RawPathParams, Request, State, rejection::RawPathParamsRejection},
    http::Method,
    middleware::Next,
    response::{IntoResponse, Response},
};
use std::sync::Arc;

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
    // An old view may lack a book that counts.
    if let Err(doubt) = view.current() {
        return doubted(doubt, &forbidden).into_response();
    }
    let is_over = view.session(&name).is_none() && (view.has_run(&name) || view.ran_earlier(&name));
    if is_over || view.is_sealed(&name) {
        // A book that counts is answered as ever.
        let explain = |refusal: Problem| {
            let is_final = matches!(refusal.code, Code::Closed | Code::NotFound);
            (is_final && refusal.may_count.is_none()).then_some(forbidden)
        };
        return amend_refusal(next.run(request).await, explain).await;
    }
    let books = match OwnBooks::of(&hub, &name).await {
        Ok(books) => books,
        Err(problem) => return problem.into_response(),
    };
    if books.has_receipt() || books.is_in_flight() {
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

/// The refusal for a job whose book is not dealt, if that is why. Its verdict would only say that the book is awaited,
/// and then that it was late.
pub(super) async fn holds_back(hub: &Arc<Hub>, name: &str) -> Option<Problem> {
    let view = hub.view();
    view.current().ok()?;
    let refusal = check_session(hub, &view, name).await.err();
    let mut refusal = refusal.filter(|it| it.code == Code::Policy)?;
    if !view.is_sealed(name) {
        refusal.message += ". The node keeps the book, and sends it only if that changes in time";
    }
    Some(refusal)
}

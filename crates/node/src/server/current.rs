//! Keeps a node that is catching up from refusing for good.
//!
//! Its ledger may lack the very session, approval or roster that a request is about. So no handler has to ask whether
//! its view is current: such a refusal of any route becomes `unavailable` here.

use super::wire::amend_refusal;
use crate::{
    api::{Code, Problem},
    hub::Hub,
};
use axum::{
    body::to_bytes,
    extract::{MatchedPath, Request, State},
    middleware::Next,
    response::Response,
};
use std::sync::Arc;

/// Whether a route's refusals rest on the ledger. A route that is not named here does.
fn goes_by_ledger(route: &str) -> bool {
    let parts = Vec::from_iter(route.split('/').skip(2));
    !matches!(
        parts[..],
        // A result is certified, and the look-up of its name has a doubt of its own.
        [] | ["results" | "audit" | "confirmations" | "records", ..]
            | ["upgrade", "staging"]
            | ["sessions", _, "saved"]
    )
}

/// Has a request tried again if it was refused on a view that was not current.
pub(super) async fn doubt_refusals(
    State(hub): State<Arc<Hub>>,
    request: Request,
    next: Next,
) -> Response {
    let route = request.extensions().get().map_or("", MatchedPath::as_str);
    let Some(doubt) = hub.view().current().err().filter(|_| goes_by_ledger(route)) else {
        return next.run(request).await;
    };
    // The body is in memory already.
    let (head, body) = request.into_parts();
    let body = to_bytes(body, usize::MAX).await.unwrap_or_default();
    let ask = || next.clone().run(Request::from_parts(head.clone(), body.clone().into()));
    let mut is_doubted = false;
    // What is closed or taken stays so, however old the view is.
    let amend = |refusal: Problem| {
        is_doubted =
            matches!(refusal.code, Code::NotFound | Code::Conflict) && refusal.may_count.is_none();
        is_doubted.then(|| doubted(doubt, &refusal))
    };
    let response = amend_refusal(ask().await, amend).await;
    // The request may have waited for the ledger, and any request is safe to repeat.
    if is_doubted && hub.view().current().is_ok() { ask().await } else { response }
}

/// The answer in place of a refusal that may be false.
pub(crate) fn doubted(doubt: Problem, refusal: &Problem) -> Problem {
    let message = format!("{}. (As far as it knows, {})", doubt.message, refusal.message);
    Problem { message, ..doubt }
}

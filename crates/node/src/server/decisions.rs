//! The revisions at which this bank's decisions stand.

use crate::{
    api::{DecisionKind, ListedDecision, Problem},
    authorization,
    hub::Hub,
};
use axum::{
    Json,
    extract::{Query, State},
};
use std::sync::Arc;
use tidewater_protocol::{
    Refusal,
    decisions::{Decision, Subject},
};

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Freshness {
    /// Lets a node that is catching up answer too. The bank may have decided more since.
    stale: Option<bool>,
}

/// List this bank's decisions that can be ended, so that an ending can name its revision.
#[utoipa::path(get, path = "/v1/decisions", params(Freshness),
    responses((status = OK, body = Vec<ListedDecision>, description = "Only the owner gets those on tokens.")))]
pub(super) async fn decisions(
    State(hub): State<Arc<Hub>>,
    Query(Freshness { stale }): Query<Freshness>,
) -> Result<Json<Vec<ListedDecision>>, Problem> {
    let view = hub.view();
    if !view.engine.active && stale != Some(true) {
        return Err(Refusal::CatchingUp.into());
    }
    Ok(Json(view.engine.decisions.all().filter_map(listed).collect()))
}

pub(super) fn listed((subject, decision): (&Subject, Decision)) -> Option<ListedDecision> {
    let (kind, name) = match subject {
        Subject::Approval(name) => (DecisionKind::Approval, &**name),
        Subject::Abandonment(name) => (DecisionKind::Abandon, &**name),
        Subject::Forget(name) => (DecisionKind::Forget, &**name),
        Subject::Order(name) => (DecisionKind::Order, &**name),
        Subject::Token(name) if authorization::is_owner() => (DecisionKind::Token, &**name),
        Subject::Roster => (DecisionKind::Roster, ""),
        _ => return None,
    };
    let (revision, ended) = (decision.revision.get(), decision.ended);
    Some(ListedDecision { kind, name: name.into(), revision, ended })
}

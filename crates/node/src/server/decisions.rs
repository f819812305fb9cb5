//! The revisions at which this bank's decisions stand.

use crate::{
    api::{DecisionKind, ListedDecision, Problem},
    authorization,
    hub::Hub,
};
use axum::{Json, extract::State};
use std::sync::Arc;
use tidewater_protocol::{
    Refusal,
    decisions::{Decision, Subject},
};

/// List this bank's decisions that can be ended, so that an ending can name its revision.
#[utoipa::path(get, path = "/v1/decisions",
    responses((status = OK, body = Vec<ListedDecision>, description = "Only the owner gets those on tokens.")))]
pub(super) async fn decisions(
    State(hub): State<Arc<Hub>>,
) -> Result<Json<Vec<ListedDecision>>, Problem> {
    let view = hub.view();
    if !view.engine.active {
        return Err(Refusal::CatchingUp.into());
    }
    Ok(Json(view.engine.decisions.all().filter_map(listed).collect()))
}

fn listed((subject, decision): (&Subject, Decision)) -> Option<ListedDecision> {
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

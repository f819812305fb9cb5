//! The endpoint that tells a daily job its session.

use crate::{
    api::{Code, Problem, Tonight},
    hub::{Hub, unix_ms},
};
use axum::{
    Json,
    extract::{Path, State},
};
use std::sync::Arc;
use tidewater_protocol::Refusal;

/// Name the session of today's date in an order's time zone, even if it is sealed.
#[utoipa::path(get, path = "/v1/tonight/{prefix}", params(("prefix" = String, Path)),
    responses((status = OK, body = Tonight, description = "It may be yet to open.")))]
pub(super) async fn tonight(
    State(hub): State<Arc<Hub>>,
    Path(prefix): Path<String>,
) -> Result<Json<Tonight>, Problem> {
    let view = hub.view();
    // Until then the order may be a backup's.
    if !view.engine.active && !view.has_left() {
        return Err(Refusal::CatchingUp.into());
    }
    let order = view.newest_order(&prefix).ok_or_else(|| {
        let cause = format!(
            "this node has no standing order for {prefix:?}; see `tidewater schedule list`, or name \
             the session"
        );
        Problem::new(Code::NotFound, cause)
    })?;
    let (date, is_listed, mut names) = order.today(unix_ms() / 1000);
    // A day may have become a holiday after its night opened.
    names.retain(|name| is_listed || view.session(name).is_some() || view.has_run(name));
    match &names[..] {
        [name] => Ok(Json(Tonight { name: name.clone() })),
        [] => Err(Problem::new(
            Code::NotFound,
            format_args!("the order {prefix:?} has no night on {date}, a holiday or a day off"),
        )),
        several => Err(Problem::invalid(format_args!(
            "the order {prefix:?} has several sessions today, so name one: {}",
            several.join(", ")
        ))),
    }
}

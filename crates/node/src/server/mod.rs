//! The HTTP server. The router and the OpenAPI description are built from the same list.

mod access;
mod bodies;
mod books;
mod confirmations;
mod connections;
mod current;
mod decisions;
mod description;
mod forgetting;
mod labelled;
mod layouts;
#[cfg(test)]
mod manual;
mod metrics;
mod policy;
mod readers;
mod records;
mod reports;
mod results;
mod schedule;
mod series;
mod sessions;
mod status;
mod tonight;
mod upgrade;
mod wire;

pub(crate) use self::{
    access::is_for_tokens,
    connections::{BOUNDS, Listeners},
    current::doubted,
    wire::finish,
};

use crate::{
    api::{Code, Problem},
    hub::Hub,
};
use axum::{
    Extension, Json, Router,
    extract::DefaultBodyLimit,
    middleware::{from_fn, from_fn_with_state, map_response},
    routing::get,
};
use std::sync::Arc;
use utoipa::OpenApi;
use utoipa_axum::{router::OpenApiRouter, routes};

/// Serves the API for as long as the runtime lives.
pub(crate) async fn serve(listeners: Listeners, hub: Arc<Hub>) {
    let (guarded, description) = endpoints();
    let guarded = guarded
        .layer(DefaultBodyLimit::disable())
        .layer(from_fn_with_state(hub.clone(), current::doubt_refusals));
    let handlers = confirmations::Handlers(guarded.clone().with_state(hub.clone()));
    let app = guarded
        .layer(Extension(handlers))
        .layer(from_fn(confirmations::keep_request))
        .layer(from_fn_with_state(readers::ResultReaders::new(hub.clone()), readers::ration))
        .layer(from_fn_with_state(hub.clone(), policy::hold_books_back))
        .layer(from_fn(access::confirm))
        .layer(from_fn_with_state(hub.clone(), bodies::receive))
        .layer(from_fn_with_state(hub.clone(), access::guard))
        // These hold nothing about the consortium, so they need no token.
        .route("/", get(no_page))
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(status::ready))
        .route("/v1/openapi.json", get(Json(Arc::new(description))))
        .layer(map_response(wire::finish))
        .with_state(hub.clone());
    listeners.serve(app, &hub).await;
}

async fn no_page() -> Problem {
    Problem::new(Code::NotFound, "for the status page, run `tidewater page`")
}

fn endpoints() -> (Router<Arc<Hub>>, serde_json::Value) {
    let (router, description) = OpenApiRouter::with_openapi(description::Description::openapi())
        .routes(routes!(status::status))
        .routes(routes!(status::proposals))
        .routes(routes!(status::proposed_roster))
        .routes(routes!(metrics::metrics))
        .routes(routes!(sessions::preview))
        .routes(routes!(sessions::approve))
        .routes(routes!(sessions::progress))
        .routes(routes!(sessions::terms))
        .routes(routes!(sessions::cut_off))
        .routes(routes!(sessions::extend))
        .routes(routes!(sessions::cancel))
        .routes(routes!(sessions::abandon, sessions::resume))
        .routes(routes!(forgetting::forget, forgetting::withdraw_forgetting))
        .routes(routes!(schedule::schedule, schedule::set_schedule, schedule::clear_schedule))
        .routes(routes!(forgetting::kept))
        .routes(routes!(schedule::schedules))
        .routes(routes!(schedule::preview_schedule))
        .routes(routes!(series::series))
        .routes(routes!(series::publish))
        .routes(routes!(series::publication))
        .routes(routes!(series::review))
        .routes(routes!(tonight::tonight))
        .routes(routes!(layouts::new_layout))
        .routes(routes!(books::filing::check))
        .routes(routes!(books::filing::submit, books::receipts::submissions))
        .routes(routes!(books::receipts::submission))
        .routes(routes!(books::receipts::verdict))
        .routes(routes!(books::receipts::own_book))
        .routes(routes!(books::filing::order))
        .routes(routes!(books::receipts::proof))
        .routes(routes!(books::receipts::saved))
        .routes(routes!(results::results))
        .routes(routes!(results::overview))
        .routes(routes!(results::tables, labelled::labelled_tables))
        .routes(routes!(results::table, labelled::labelled_table))
        .routes(routes!(results::columns, labelled::labelled_columns))
        .routes(routes!(reports::report))
        .routes(routes!(reports::report_csv))
        .routes(routes!(reports::workbook))
        .routes(routes!(results::outcome))
        .routes(routes!(results::certificate))
        .routes(routes!(results::evidence))
        .routes(routes!(results::private, labelled::labelled_private))
        .routes(routes!(records::records, records::restore))
        .routes(routes!(records::record))
        .routes(routes!(records::reseal))
        .routes(routes!(status::rosters, status::hand_over))
        .routes(routes!(access::tokens, access::new_token))
        .routes(routes!(access::revoke_token))
        .routes(routes!(access::audit))
        .routes(routes!(access::verify_audit))
        .routes(routes!(confirmations::confirmations))
        .routes(routes!(confirmations::confirmation, confirmations::confirm, confirmations::reject))
        .routes(routes!(decisions::decisions))
        .routes(routes!(status::withdraw))
        .routes(routes!(upgrade::stage, upgrade::unstage))
        .routes(routes!(upgrade::approve_upgrade, upgrade::withdraw_upgrade))
        .split_for_parts();
    (router, description::finish(description))
}

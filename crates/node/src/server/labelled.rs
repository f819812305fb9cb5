//! Endpoints that give a result's tables with the secret keys of the bank's book.
//!
//! The node keeps no key, so each request brings the book. It is read as it was for its filing, and is not saved.

use super::{
    books::{
        options::{FileOptions, OptionsHeader, Pairs},
        reading::{read, terms_of_result},
    },
    description::FileBytes,
    results::{JSON, require_own_rows, sign_private, table_as_csv},
};
use crate::{
    api::*,
    books::{OwnBooks, Purpose},
    hub::Hub,
    loaded::Loaded,
    results,
};
use axum::{
    extract::{Path, Query, State},
    http::HeaderMap,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use std::sync::Arc;
use tidewater_tables::{Table, label_by_books, to_json, to_json_columns};

/// A book as a request has it.
type Sent = (Pairs, HeaderMap, Bytes);

/// Loads a result, labels its rows by key with the book, and renders it.
async fn render(
    hub: &Arc<Hub>,
    name: &str,
    (options, headers, body): Sent,
    render: impl FnOnce(&Hub, &Loaded, &[Table]) -> Result<Response, Problem> + Send + 'static,
) -> Result<Response, Problem> {
    let (summary, terms) = terms_of_result(hub, name).await?;
    let no_rows = || Problem::invalid("this result has no rows by secret key, so it takes no book");
    if !terms.plan.declarations().has_rows_by_key() {
        return Err(no_rows());
    }
    let counted = OwnBooks::of(hub, &summary.name).await.ok().and_then(|it| it.counted_revision());
    let occasion = (&*summary.name, counted.map_or(Purpose::Check, Purpose::Compare), None);
    let list = read(hub, occasion, terms, options, &headers, body).await?.book.keys;
    let list = list.ok_or_else(no_rows)?;
    // `latest` may have moved on, so the result is the one that the book was read for.
    results::with(hub, name, move |hub, _| {
        let loaded = results::load(hub, &summary)?;
        require_own_rows(&loaded)?;
        let mut tables = loaded.tables();
        let own = loaded.me.map(|me| (me, &list));
        label_by_books(&mut tables, &loaded.record.outcome, own.as_slice())
            .map_err(Problem::invalid)?;
        render(hub, &loaded, &tables)
    })
    .await
}

/// Give all tables of a result, with the keys of the book that this bank filed.
#[utoipa::path(post, path = "/v1/results/{name}/tables", params(("name" = String, Path), FileOptions, OptionsHeader),
    request_body(content((inline(FileBytes) = "application/octet-stream"), (Book = "application/json"))),
    responses((status = OK, body = BTreeMap<String, RowTable>, description = "As without a book.")))]
pub(super) async fn labelled_tables(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
    Query(options): Query<Pairs>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Response, Problem> {
    let as_rows = |_: &Hub, _: &Loaded, all: &[Table]| Ok((JSON, to_json(all)).into_response());
    render(&hub, &name, (options, headers, body), as_rows).await
}

/// Give all tables of a result as lists of columns, with the keys of the book that this bank filed.
#[utoipa::path(post, path = "/v1/results/{name}/columns", params(("name" = String, Path), FileOptions, OptionsHeader),
    request_body(content((inline(FileBytes) = "application/octet-stream"), (Book = "application/json"))),
    responses((status = OK, body = BTreeMap<String, Vec<Column>>, description = "As without a book.")))]
pub(super) async fn labelled_columns(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
    Query(options): Query<Pairs>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Response, Problem> {
    let as_columns =
        |_: &Hub, _: &Loaded, all: &[Table]| Ok((JSON, to_json_columns(all)).into_response());
    render(&hub, &name, (options, headers, body), as_columns).await
}

/// Give one table of a result as CSV, with the keys of the book that this bank filed.
#[utoipa::path(post, path = "/v1/results/{name}/tables/{table}",
    params(("name" = String, Path), ("table" = String, Path), FileOptions, OptionsHeader),
    request_body(content((inline(FileBytes) = "application/octet-stream"), (Book = "application/json"))),
    responses((status = OK, body = String, content_type = "text/csv", description = "The table.")))]
pub(super) async fn labelled_table(
    State(hub): State<Arc<Hub>>,
    Path((name, wanted)): Path<(String, String)>,
    Query(options): Query<Pairs>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Response, Problem> {
    let as_csv = move |_: &Hub, loaded: &Loaded, all: &[Table]| table_as_csv(loaded, all, &wanted);
    render(&hub, &name, (options, headers, body), as_csv).await
}

/// Give this node's signature on the bank's private tables, with the keys of the book that it filed.
#[utoipa::path(post, path = "/v1/results/{name}/private", params(("name" = String, Path), FileOptions, OptionsHeader),
    request_body(content((inline(FileBytes) = "application/octet-stream"), (Book = "application/json"))),
    responses((status = OK, body = PrivateProof, description = "It is as secret as the tables.")))]
pub(super) async fn labelled_private(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
    Query(options): Query<Pairs>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Response, Problem> {
    render(&hub, &name, (options, headers, body), sign_private).await
}

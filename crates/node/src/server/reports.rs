//! Endpoints that give the member's report.

use super::{description::FileBytes, wire::json};
use crate::{api::*, authorization, hub::Hub, records, results};
use axum::{
    extract::{Path, Query, State},
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use std::sync::Arc;
use tidewater_tables::{Field, Grid, to_csv, to_xlsx};

const XLSX: &str = "application/vnd.openxmlformats-officedocument.spreadsheetml.sheet";

pub(super) fn may_read_books(hub: &Hub) -> bool {
    authorization::is_owner() || hub.config.tokens_read_books
}

/// Give this bank's report: the breaches, its own position in each, and what has changed.
#[utoipa::path(get, path = "/v1/results/{name}/report", params(("name" = String, Path), Selection),
    responses((status = OK, body = Report, description = "It is as secret as a book.")))]
pub(super) async fn report(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
    Query(wanted): Query<Selection>,
) -> Result<Response, Problem> {
    let name = results::reported(&hub, name).await?;
    records::secure_positions(&hub, &name).await;
    let shows_book = may_read_books(&hub);
    results::with(&hub, &name, move |hub, summary| {
        Ok(json(&results::choose(hub, summary, &wanted, shows_book)?.into_report()))
    })
    .await
}

/// Give the report's rows as CSV. Its warnings come first, as rows of the level `warning`.
#[utoipa::path(get, path = "/v1/results/{name}/report.csv",
    params(("name" = String, Path), Selection),
    responses((status = OK, body = String, content_type = "text/csv", description = "The rows.")))]
pub(super) async fn report_csv(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
    Query(wanted): Query<Selection>,
) -> Result<Response, Problem> {
    let name = results::reported(&hub, name).await?;
    records::secure_positions(&hub, &name).await;
    let shows_book = may_read_books(&hub);
    results::with(&hub, &name, move |hub, summary| {
        let chosen = results::choose(hub, summary, &wanted, shows_book)?;
        // A bare header would pass for a night without breaches.
        if chosen.newest().tally.is_none() {
            return Err(results::no_report(&chosen.newest().summary.name));
        }
        let csv = to_csv(&chosen);
        Ok(([(CONTENT_TYPE, "text/csv; charset=utf-8")], csv).into_response())
    })
    .await
}

struct Notes(Vec<String>);

impl Grid for Notes {
    fn name(&self) -> &str {
        "notes"
    }

    fn header(&self) -> Vec<&str> {
        vec!["note"]
    }

    fn each_row(&self, visit: &mut dyn FnMut(&[Field])) {
        self.0.iter().for_each(|note| visit(&[Field::Text(note)]));
    }
}

/// Give a workbook with the notes, the report's rows and every table, in typed columns.
#[utoipa::path(get, path = "/v1/results/{name}/report.xlsx",
    params(("name" = String, Path), Selection),
    responses((status = OK, body = inline(FileBytes), content_type = "application/octet-stream",
        description = "An xlsx file. It has all of the report's rows by default.")))]
pub(super) async fn workbook(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
    Query(wanted): Query<Selection>,
) -> Result<Response, Problem> {
    let name = results::reported(&hub, name).await?;
    records::secure_positions(&hub, &name).await;
    let shows_book = may_read_books(&hub);
    results::with(&hub, &name, move |hub, summary| {
        let wanted = Selection { show: wanted.show.or(Some(Show::All)), ..wanted };
        let chosen = results::choose(hub, summary.clone(), &wanted, shows_book)?;
        let loaded = results::load(hub, &summary)?;
        super::results::require_own_rows(&loaded)?;
        let title = format!("The report of {} for {}.", hub.view().service()?.bank(), summary.name);
        let notes = Notes([title].into_iter().chain(chosen.newest().notes.clone()).collect());
        let tables = loaded.tables();
        let mut sheets: Vec<&dyn Grid> = vec![&notes, &chosen];
        sheets.extend(tables.iter().map(|table| table as &dyn Grid));
        let workbook = to_xlsx(&sheets).map_err(|cause| {
            Problem::new(Code::Conflict, format_args!("the workbook cannot be made: {cause}"))
        })?;
        Ok(([(CONTENT_TYPE, XLSX)], workbook).into_response())
    })
    .await
}

//! The endpoint that makes a layout from a sample.

use super::{
    books::{FileOptions, Pairs, upload},
    description::FileBytes,
};
use crate::{
    api::{NewLayout, Problem},
    hub::parsing,
};
use axum::{Json, extract::Query};
use bytes::Bytes;
use serde::Deserialize;
use tidewater_tables::{Draft, Layout, draft_layout, plan_of_sample};
use utoipa::IntoParams;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Declared {
    /// The book's currency, such as `USD`.
    currency: String,
    /// The range of a usual book's gross, as in `2000000..80000000`.
    gross: String,
    /// How control totals must come: `last-line`, `options` or `none`. By default as the sample shows.
    totals: Option<String>,
}

/// Make a layout from a usual book of the clearing job, and try it on that. Nothing is saved or shared.
#[utoipa::path(post, path = "/v1/layout", params(Declared, FileOptions),
    request_body(content((inline(FileBytes) = "application/octet-stream"))),
    responses((status = OK, body = NewLayout, description = "The layout reads the sample.")))]
pub(super) async fn new_layout(
    Query(declared): Query<Declared>,
    Query(mut options): Query<Pairs>,
    body: Bytes,
) -> Result<Json<NewLayout>, Problem> {
    options.retain(|(option, _)| !matches!(&**option, "currency" | "gross" | "totals"));
    let mut layout = Layout::default();
    layout.set("currency", &declared.currency).map_err(Problem::invalid)?;
    layout.set("gross", &declared.gross).map_err(Problem::invalid)?;
    let totals = declared.totals.map(|way| way.parse()).transpose().map_err(Problem::invalid)?;
    parsing(move || {
        let files = vec![upload(options, body)?];
        let Draft { text, doubts, sample } =
            draft_layout(&plan_of_sample(&files)?, &[], files, layout, totals)?;
        Ok(Json(NewLayout { layout: text, notes: doubts, totals: sample?.totals }))
    })
    .await
}

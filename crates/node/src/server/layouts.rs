//! The endpoint that makes a layout from a sample.

use super::{
    books::options::{FileOptions, OptionsHeader, Pairs, upload, with_header},
    description::FileBytes,
};
use crate::{
    api::{NewLayout, Problem},
    hub::parsing,
};
use axum::{Json, extract::Query, http::HeaderMap};
use bytes::Bytes;
use tidewater_tables::{Draft, Layout, draft_layout, plan_of_sample};
use utoipa::IntoParams;

#[derive(IntoParams)]
#[expect(dead_code, reason = "it only describes the pairs that `new_layout` takes")]
#[into_params(parameter_in = Query)]
pub(super) struct Declared {
    /// The book's currency, such as `USD`.
    currency: String,
    /// The range of a usual book's gross, as in `2000000..80000000`. It is needed, here or better in the header.
    gross: Option<String>,
    /// How control totals must come: `last-line`, `options` or `none`. By default as the sample shows.
    totals: Option<String>,
    /// `true` confirms that the amounts are in that currency. It is needed if the sample may say otherwise.
    confirmed: Option<bool>,
}

/// Make a layout from a usual book of the clearing job, and try it on that. Nothing is saved or shared.
#[utoipa::path(post, path = "/v1/layout", params(Declared, FileOptions, OptionsHeader),
    request_body(content((inline(FileBytes) = "application/octet-stream"))),
    responses((status = OK, body = NewLayout, description = "The layout reads the sample.")))]
pub(super) async fn new_layout(
    Query(options): Query<Pairs>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Json<NewLayout>, Problem> {
    let mut options = with_header(options, &headers)?;
    let mut take = |name: &str| options.extract_if(.., |it| it.0 == name).last().map(|it| it.1);
    let mut layout = Layout::default();
    for name in ["currency", "gross"] {
        let value = take(name).ok_or_else(|| format!("a layout needs `{name}`"));
        value.and_then(|value| layout.set(name, &value)).map_err(Problem::invalid)?;
    }
    let totals = take("totals").map(|way| way.parse()).transpose().map_err(Problem::invalid)?;
    let is_confirmed = take("confirmed").is_some_and(|answer| answer == "true");
    parsing(move || {
        let files = vec![upload(options, body)?];
        let Draft { text, doubts, question, sample } =
            draft_layout(&plan_of_sample(&files)?, &[], files, layout, totals)?;
        let totals = sample?.totals;
        if let Some(doubt) = question.and_then(|question| question.doubt).filter(|_| !is_confirmed)
        {
            return Err(Problem::invalid(format_args!("{doubt}; give `confirmed` if they are")));
        }
        Ok(Json(NewLayout { layout: text, notes: doubts, totals }))
    })
    .await
}

//! Endpoints that give results and their certificates.

use super::wire::{Wait, json};
use crate::{
    api::*,
    hub::{Hub, blocking},
    loaded::{Loaded, MISSED_ROWS},
    results,
};
use axum::{
    extract::{Path, Query, State},
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use serde::Deserialize;
use std::sync::Arc;
use tidewater_base::Identity;
use tidewater_protocol::archive::OPENINGS;
use tidewater_tables::{Table, to_json, to_json_columns};
use utoipa::IntoParams;

pub(super) const JSON: [(axum::http::HeaderName, &str); 1] = [(CONTENT_TYPE, "application/json")];

/// Loads a result with its private outputs and renders it, off the runtime's threads.
async fn render(
    hub: &Arc<Hub>,
    name: &str,
    render: impl FnOnce(&Loaded) -> Result<Response, Problem> + Send + 'static,
) -> Result<Response, Problem> {
    results::with(hub, name, |hub, summary| {
        let loaded = results::load(hub, &summary)?;
        require_own_rows(&loaded)?;
        render(&loaded)
    })
    .await
}

/// Refuses to go on if the bank's private outputs are blank only because they are still padded, or had no pads.
pub(super) fn require_own_rows(loaded: &Loaded) -> Result<(), Problem> {
    if loaded.missed_own_rows() {
        return Err(Problem::new(Code::Conflict, MISSED_ROWS));
    }
    if loaded.record.is_in_doubt {
        let cause = "this result's private tables are withheld: an earlier release made it, and the \
            bank's values can be read in more than one way. No key helps; run the job again";
        return Err(Problem::new(Code::Conflict, cause));
    }
    if !loaded.record.needs_key {
        return Ok(());
    }
    let cause = "this result's private tables need the key that the bank had on that day. Run \
        `tidewater recover`, or put that key back in keys/ and restart the node";
    Err(Problem::new(Code::Conflict, cause))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Since {
    /// The index of the first result to list: 0 by default.
    from: Option<usize>,
}

/// List results in delivery order, once there is one to list or the wait is over.
#[utoipa::path(get, path = "/v1/results", params(Since, Wait),
    responses((status = OK, body = Vec<ListedResult>, description = "Oldest first.")))]
pub(super) async fn results(
    State(hub): State<Arc<Hub>>,
    Query(since): Query<Since>,
    Query(wait): Query<Wait>,
) -> Result<Response, Problem> {
    let from = since.from.unwrap_or_default();
    let wait = wait.duration()?;
    let view = hub.view_when(wait, |view| view.results.len() > from).await;
    // A wait that runs out says only that none has come yet.
    if wait.is_zero() && view.results.is_empty() && !view.knows_the_latest() {
        return Err(view.behind());
    }
    blocking(move || {
        let listed = |summary: &ResultSummary| {
            let cutoff_unix_s = results::cutoff(&hub, summary)?;
            Ok(ListedResult { summary: summary.clone(), cutoff_unix_s })
        };
        let all = view.results.get(from..).unwrap_or_default().iter().map(listed);
        Ok(json(&all.collect::<Result<Vec<_>, Problem>>()?))
    })
    .await
}

/// Show a result in brief: its contributors, its alerts and the names of its tables.
#[utoipa::path(get, path = "/v1/results/{name}", params(("name" = String, Path)),
    responses((status = OK, body = Overview, description = "The result in brief.")))]
pub(super) async fn overview(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
) -> Result<Response, Problem> {
    results::with(&hub, &name, |hub, summary| {
        let brief = results::brief(hub, &summary)?;
        let warnings = results::warnings(hub, &summary, &brief)?;
        let publication = results::publication(hub, &summary)?;
        Ok(json(&Overview { publication, ..brief.overview(summary, warnings) }))
    })
    .await
}

/// Give all tables of a result, by name. Each has `labels`, its columns of text, and `rows`.
#[utoipa::path(get, path = "/v1/results/{name}/tables", params(("name" = String, Path)),
    responses((status = OK, body = BTreeMap<String, RowTable>,
        description = "Decimals are strings; null is suppressed.")))]
pub(super) async fn tables(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
) -> Result<Response, Problem> {
    render(&hub, &name, |loaded| Ok((JSON, to_json(&loaded.tables())).into_response())).await
}

/// Give all tables of a result, by name, as lists of columns. They are quicker to read than rows.
#[utoipa::path(get, path = "/v1/results/{name}/columns", params(("name" = String, Path)),
    responses((status = OK, body = BTreeMap<String, Vec<Column>>, description = "The tables.")))]
pub(super) async fn columns(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
) -> Result<Response, Problem> {
    render(&hub, &name, |loaded| Ok((JSON, to_json_columns(&loaded.tables())).into_response()))
        .await
}

/// Give one table of a result as CSV.
#[utoipa::path(get, path = "/v1/results/{name}/tables/{table}",
    params(("name" = String, Path), ("table" = String, Path)),
    responses((status = OK, body = String, content_type = "text/csv", description = "The table.")))]
pub(super) async fn table(
    State(hub): State<Arc<Hub>>,
    Path((name, wanted)): Path<(String, String)>,
) -> Result<Response, Problem> {
    results::with(&hub, &name, move |hub, summary| {
        let loaded = results::load(hub, &summary)?;
        table_as_csv(&loaded, &loaded.tables(), &wanted)
    })
    .await
}

/// The one of a result's tables that has this name.
pub(super) fn table_as_csv(
    loaded: &Loaded,
    all: &[Table],
    wanted: &str,
) -> Result<Response, Problem> {
    let wanted = wanted.strip_suffix(".csv").unwrap_or(wanted);
    let table = all.iter().find(|table| table.name == wanted).ok_or_else(|| {
        let names: Vec<_> = all.iter().map(|table| table.name.as_str()).collect();
        Problem::new(Code::NotFound, format_args!("its tables are {}", names.join(", ")))
    })?;
    if table.private {
        require_own_rows(loaded)?;
    }
    Ok(([(CONTENT_TYPE, "text/csv; charset=utf-8")], table.to_csv()).into_response())
}

/// Give a result as scaled 128-bit integers, with this bank's private outputs in clear.
#[utoipa::path(get, path = "/v1/results/{name}/outcome", params(("name" = String, Path)),
    responses((status = OK, body = BareOutcome, description = "The outcome.")))]
pub(super) async fn outcome(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
) -> Result<Response, Problem> {
    render(&hub, &name, |loaded| Ok(json(&loaded.record.outcome))).await
}

/// Give a result's certificate.
#[utoipa::path(get, path = "/v1/results/{name}/certificate", params(("name" = String, Path)),
    responses((status = OK, body = CertificateForm, description = "A quorum's signatures on the verdict.")))]
pub(super) async fn certificate(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
) -> Result<Response, Problem> {
    let summary = hub.view().delivered(&name)?;
    blocking(move || {
        Ok(json(&results::certificate(&hub, &summary)?.ok_or_else(Problem::interrupted)?))
    })
    .await
}

/// Give a result with everything needed to verify it offline.
#[utoipa::path(get, path = "/v1/results/{name}/evidence", params(("name" = String, Path)),
    responses((status = OK, body = Evidence, description = "It holds no private output in clear.")))]
pub(super) async fn evidence(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
) -> Result<Response, Problem> {
    results::with_verdict(&hub, &name, |hub, summary| {
        let Loaded { roster, record, .. } = &*results::load(hub, &summary)?;
        Ok(json(&Evidence {
            format: FORMAT,
            roster: roster.clone(),
            certificate: record.certificate.clone(),
            proposal: record.proposal.clone(),
            outcome: record.certified.clone(),
        }))
    })
    .await
}

/// Give this node's signature on the bank's private tables, for `tidewater verify`.
#[utoipa::path(get, path = "/v1/results/{name}/private", params(("name" = String, Path)),
    responses((status = OK, body = PrivateProof, description = "It is as secret as the tables.")))]
pub(super) async fn private(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
) -> Result<Response, Problem> {
    results::with(&hub, &name, |hub, summary| {
        let loaded = results::load(hub, &summary)?;
        require_own_rows(&loaded)?;
        sign_private(hub, &loaded, &loaded.tables())
    })
    .await
}

/// Signs those of a result's tables that are private.
pub(super) fn sign_private(hub: &Hub, loaded: &Loaded, all: &[Table]) -> Result<Response, Problem> {
    let private = all.iter().filter(|table| table.private);
    let digests =
        private.map(|table| (table.name.clone(), PrivateProof::digest_of(&table.to_csv())));
    let verdict = &loaded.record.certificate.statement;
    let input = loaded.me.and_then(|me| *verdict.inputs.get(me)?);
    let opening = hub.transact(|disk| OPENINGS.salvage(disk, &input?))?;
    let view = hub.view();
    let present = &view.service()?.identity;
    // Under the result's own roster if the key is still that, so that it alone verifies both.
    let roster = loaded.roster.roster().ok().map(Arc::new);
    let then = roster.and_then(|roster| Identity::new(roster, present.secrets.clone()));
    let signer = then.as_ref().unwrap_or(present);
    Ok(json(&PrivateProof::sign(signer, verdict, digests.collect(), opening)))
}

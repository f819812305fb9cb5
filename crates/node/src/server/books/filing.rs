//! Endpoints that check and submit books.

use super::{
    options::{FileOptions, OptionsHeader, Pairs},
    reading::{Read, ReadingTerms, read, reading_terms},
};
use crate::{
    api::*,
    authorization,
    books::{self, Evidence},
    hub::{Hub, blocking},
    layouts, results,
    server::{description::FileBytes, wire::Numbered},
};
use axum::{
    Json,
    extract::{Path, Query, State},
    http::HeaderMap,
};
use bytes::Bytes;
use std::sync::Arc;
use tidewater_base::Digest;
use tidewater_protocol::{Offer, Refusal, Sender};
use utoipa::IntoParams;

/// Check a book against a session that this bank approved. Nothing is saved or shared.
#[utoipa::path(post, path = "/v1/sessions/{name}/check", params(("name" = String, Path), FileOptions, OptionsHeader),
    request_body(content((inline(FileBytes) = "application/octet-stream"), (Book = "application/json"))),
    responses((status = OK, body = BookCheck, description = "The book is good.")))]
pub(crate) async fn check(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
    Query(options): Query<Pairs>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Json<BookCheck>, Problem> {
    let terms = reading_terms(&hub, &name).await?;
    let Read { book, .. } =
        read(&hub, (&name, layouts::Earlier::default()), terms, options, &headers, body).await?;
    Ok(Json(BookCheck::of(&book)))
}

/// What a submission is meant for, if it says.
#[derive(serde::Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct MeantFor {
    /// The digest of the terms that the book is for. Bare figures need it.
    #[param(value_type = Option<String>)]
    proposal: Option<Digest>,
    /// The fingerprint of the roster that it is for. Bare figures need it if an input goes by member.
    #[param(value_type = Option<String>)]
    roster: Option<Digest>,
}

/// Submit or correct this bank's book. A bad one is refused before anything is shared.
#[utoipa::path(post, path = "/v1/sessions/{name}/submissions",
    params(("name" = String, Path), Numbered, MeantFor, FileOptions, OptionsHeader, ("Idempotency-Key" = Option<String>, Header,
        description = "A random UUID. With it a token that lacks the right `read` can repeat its book."),
        ("Tidewater-Resent" = Option<String>, Header,
        description = "`true` if a job sends again by itself a book that the node had taken. It keeps its layout.")),
    request_body(content((inline(FileBytes) = "application/octet-stream"), (Book = "application/json"))),
    responses((status = OK, body = Submitted, description = "It is on disk. Its receipt comes later.")))]
pub(crate) async fn submit(
    State(hub): State<Arc<Hub>>,
    Path(session): Path<String>,
    Query(numbered): Query<Numbered>,
    Query(meant): Query<MeantFor>,
    Query(mut options): Query<Pairs>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Json<Submitted>, Problem> {
    options.retain(|(option, _)| !matches!(&**option, "revision" | "proposal" | "roster"));
    let revision = numbered.revision()?;
    let key = headers.get("idempotency-key").and_then(|key| parse_key(key.to_str().ok()?));
    let evidence = Evidence::of(&hub, &session, revision).await?;
    let terms = match reading_terms(&hub, &session).await {
        Ok(terms) => terms,
        Err(refusal) => return Err(evidence.weigh(&hub, refusal, false).await),
    };
    let ReadingTerms { roster, proposal, .. } = terms;
    let named = [(meant.roster, roster), (meant.proposal, proposal)];
    if named.iter().any(|(named, present)| named.is_some_and(|named| named != *present)) {
        return Err(Refusal::OtherTerms(session).into());
    }
    let needs_roster = terms.plan.declarations().has_input_by_member();
    let is_resent = headers.get("tidewater-resent").is_some_and(|it| it == "true");
    let earlier = evidence.earlier(is_resent);
    let read = read(&hub, (&session, earlier), terms, options, &headers, body).await;
    let Read { book, is_bare, layout } = read.map_err(|refusal| evidence.weigh_unread(refusal))?;
    // They go by position, and only their sender knows for which terms it put them in order.
    if is_bare && (meant.proposal.is_none() || needs_roster && meant.roster.is_none()) {
        let roster = if needs_roster { "&roster=FINGERPRINT" } else { "" };
        return Err(Problem::invalid(format_args!(
            "since version 0.4.0 bare figures must name the terms that they are in the order of; \
             add `proposal=DIGEST{roster}` to the query, or send a file"
        )));
    }
    let found = BookCheck::of(&book);
    let sender = match authorization::has_any(&[Right::Read]) {
        _ if authorization::is_owner() => Sender::Owner,
        true => Sender::Reader,
        false => Sender::Blind,
    };
    let offer = Offer { revision, key, sender, figures: book.figures, roster, proposal };
    // A file that names no terms is simply read again, with the new ones.
    let may_repeat = named.iter().all(|(named, _)| named.is_none());
    let outdated = Problem::from(Refusal::OtherTerms(session.clone()));
    authorization::describe(format_args!("revision {revision}"));
    let enclosures = results::Enclosures::of(&hub, &session, &offer, found.totals.clone(), layout);
    let filed = books::submit(&hub, &session, offer, enclosures).await.map_err(|problem| {
        let code = if may_repeat && problem == outdated { Code::NotYet } else { problem.code };
        Problem { code, ..problem }
    });
    if filed.as_ref().is_err_and(|problem| problem.code == Code::Closed) {
        crate::records::secure_notes(&hub, &session).await;
    }
    let Submission { revision, version, id, .. } = match filed {
        Ok(filed) => filed,
        Err(refusal) => {
            let refusal = evidence.weigh(&hub, refusal, true).await;
            return Err(match sender {
                Sender::Blind => evidence.weigh_blind(&hub, refusal, key).await?,
                _ => refusal,
            });
        }
    };
    let (own, name) = (hub.clone(), session.clone());
    let publication = blocking(move || results::edition(&own, &name, proposal)).await?;
    // The book is filed whatever comes of this, and the node tries again.
    drop(crate::records::seal_notes(&hub, &session).await);
    let submitted = Submitted { revision, version, id, book: found, publication };
    Ok(Json(submitted))
}

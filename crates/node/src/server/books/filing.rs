//! Endpoints that check and submit books.

use super::{
    options::{FileOptions, OptionsHeader, Pairs},
    reading::{Read, ReadingTerms, read, reading_terms},
};
use crate::{
    api::*,
    authorization,
    books::{self, BookReading, OwnBooks, Purpose},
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
use tidewater_base::{Digest, Revision};
use tidewater_protocol::{Compared, Offer, Refusal, Sender};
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
        read(&hub, (&name, Purpose::Check, None), terms, options, &headers, body).await?;
    Ok(Json(BookCheck::of(&book)))
}

/// Give the revision of the standing order whose layout would read a book now. A job notes it before it sends one.
#[utoipa::path(get, path = "/v1/sessions/{name}/book/order", params(("name" = String, Path)),
    responses((status = OK, body = BookOrder, description = "The session may be yet to open.")))]
pub(crate) async fn order(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
) -> Result<Json<BookOrder>, Problem> {
    let view = hub.view();
    if !view.has_left() {
        layouts::check_orders_are_known(&view, &name)?;
    }
    Ok(Json(BookOrder { revision: layouts::order_revision(&view, &name).map(Revision::get) }))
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
        description = "`true` if a job sends again by itself a book that the node had taken. It keeps its layout. \
            `restarted` if the node may have taken this revision from an earlier try of the job, or `restarted; order=N` \
            with the revision that the order had then."),
        ("Tidewater-Order" = Option<u64>, Header, description = "That revision, beside `Tidewater-Resent: true`.")),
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
    let before = OwnBooks::of(&hub, &session).await?;
    hub.view().note_waiting_book(&session);
    let terms = match reading_terms(&hub, &session).await {
        Ok(terms) => terms,
        Err(refusal) => {
            return Err(weigh(&hub, (&session, revision), before, refusal, Compared::Unread).await?);
        }
    };
    let ReadingTerms { roster, proposal, .. } = terms;
    let named = [(meant.roster, roster), (meant.proposal, proposal)];
    if named.iter().any(|(named, present)| named.is_some_and(|named| named != *present)) {
        return Err(Refusal::OtherTerms(session).into());
    }
    let needs_roster = terms.plan.declarations().has_input_by_member();
    let resent = Resent::of(|name| headers.get(name)?.to_str().ok());
    // New terms withdraw a book, so this is asked after the terms are known.
    let purpose = Purpose::of(&hub, &session, revision, resent).await?;
    let read = read(&hub, (&session, purpose, key), terms, options, &headers, body).await;
    let Read { book, is_bare, layout, request } =
        read.map_err(|refusal| before.weigh_unread(&hub.view(), revision, refusal))?;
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
    let (own, name) = (hub.clone(), session.clone());
    let publication = blocking(move || results::known_edition(&own, &name, proposal)).await?;
    let totals = found.totals.clone();
    let reading = BookReading { terms: proposal, key, request, layout, totals, publication };
    let filed = books::submit(&hub, &session, offer, reading).await.map_err(|problem| {
        let code = if may_repeat && problem == outdated { Code::NotYet } else { problem.code };
        Problem { code, ..problem }
    });
    if filed.as_ref().is_err_and(|problem| problem.code == Code::Closed) {
        crate::records::secure_notes(&hub, &session).await;
    }
    let Submission { revision, version, id, .. } = match filed {
        Ok(filed) => filed,
        Err(refusal) => {
            let compared = match sender {
                _ if refusal.code == Code::NotFound => Compared::Unread,
                Sender::Blind if !has_its_key(&hub, &session, revision, key).await? => {
                    Compared::Withheld
                }
                _ => Compared::IfPossible,
            };
            return Err(weigh(&hub, (&session, revision), before, refusal, compared).await?);
        }
    };
    // The book is filed whatever comes of this, and the node tries again.
    drop(crate::records::seal_notes(&hub, &session).await);
    let submitted = Submitted { revision, version, id, book: found, publication };
    Ok(Json(submitted))
}

/// Whether the session's last book of this revision came with this key.
async fn has_its_key(
    hub: &Arc<Hub>,
    session: &str,
    revision: Revision,
    key: Option<[u8; 16]>,
) -> Result<bool, Problem> {
    let book = OwnBooks::of(hub, session).await?.of_revision(revision).cloned();
    let Some((book, key)) = book.zip(key) else { return Ok(false) };
    let (hub, session) = (hub.clone(), session.to_owned());
    Ok(blocking(move || results::book_records(&hub, &session)).await?.came_with(&book, key))
}

/// Adds any doubt to a book's refusal. The book's layout was chosen `before`, and `recover` may have ended since. So
/// the refusal is final only if the verdict says so both then and now.
async fn weigh(
    hub: &Hub,
    (session, revision): (&str, Revision),
    before: OwnBooks,
    mut refusal: Problem,
    compared: Compared,
) -> Result<Problem, Problem> {
    if matches!(refusal.code, Code::Taken | Code::Closed | Code::Conflict | Code::NotFound) {
        let (now, view) = (OwnBooks::of(hub, session).await?, hub.view());
        let doubt = |books: &OwnBooks| books.doubt_about(&view, revision, &refusal, compared);
        if let Some((doubt, cause)) = doubt(&now).or_else(|| doubt(&before)) {
            refusal.message = format!("this book may count, as {cause}. ({})", refusal.message);
            refusal.may_count = Some(doubt);
        }
    }
    Ok(refusal)
}

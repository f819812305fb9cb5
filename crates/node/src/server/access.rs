//! Admits requests by their tokens, audits them, and manages the tokens.

use super::{
    turns::{Subject, Turn, word_of},
    wire::parse,
};
use crate::{
    accept::Caller,
    api::MIN_TOKEN,
    api::*,
    hub::{Hub, blocking, parsing},
    mandate::{self, Mandate, TokenHolder},
    names::is_plain_name,
    stamps,
    tokens::{OWNER, RESERVED, Tokens},
};
use axum::{
    Extension, Json,
    extract::{MatchedPath, Path, Query, Request, State},
    http::{HeaderValue, Method, StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use serde::Deserialize;
use std::sync::Arc;
use utoipa::IntoParams;

const AS_OWNER: &str =
    "run the command as the node's user with no --url or --token-file, or use admin.sock";

/// What a request did, for the audit log. It never holds a figure.
#[derive(Clone)]
pub(super) struct Detail(String);

pub(super) fn detail(text: impl ToString) -> Extension<Detail> {
    Extension(Detail(text.to_string()))
}

/// Any one of these rights admits a request; with none listed, only the owner is admitted. `None`
/// admits every token. A route that is not named here needs `approve` to change anything.
fn needs(method: &Method, route: &str) -> Option<&'static [Right]> {
    use Right::{Approve, File, Read};
    let reads = matches!(*method, Method::GET | Method::HEAD);
    let parts = route.split('/').skip(1).collect::<Vec<_>>();
    Some(match parts[..] {
        [] | ["metrics"] | ["v1", "status"] => return None,
        ["v1", "sessions", _] if reads => return None,
        ["v1", "tokens", ..] => &[],
        // A proof has the terms, and tells whether a guess at the book is right.
        ["v1", "sessions", _, "proof"] => &[Read],
        // Not even a report shows a `read` token every figure of every kind of book.
        ["v1", "sessions", _, "saved"] => &[],
        ["v1", "sessions", _, "submissions" | "book", ..] if reads => &[Read, File],
        ["v1", "sessions", _, "submissions" | "check"] => &[File],
        ["v1", "results" | "audit", ..] => &[Read],
        ["v1", "preview"] | ["v1", "sessions", _, "terms"] => &[Read, Approve],
        _ if reads => &[Read, Approve],
        _ => &[Approve],
    })
}

/// Whether some token may `GET` this path, and not the owner alone.
pub(crate) fn is_for_tokens(path: &str) -> bool {
    needs(&Method::GET, path).is_none_or(|rights| !rights.is_empty())
}

fn admit(holder: &TokenHolder, method: &Method, route: &str) -> Result<(), Problem> {
    let (TokenHolder::Named(grant) | TokenHolder::Unconfirmed(grant)) = holder else {
        return Ok(());
    };
    let Some(rights) = needs(method, route) else { return Ok(()) };
    if rights.iter().any(|right| grant.rights.contains(right)) {
        if matches!(holder, TokenHolder::Unconfirmed(_)) {
            let message = "until this node has caught up, it cannot tell whether a named token was \
                           ended; try again shortly, or ask as the owner";
            return Err(Problem::new(Code::Unavailable, message));
        }
        return Ok(());
    }
    let advice = match rights.first() {
        Some(right) => format!("use a token with the right `{}`", word(right)),
        None => format!("only the owner may, so {AS_OWNER}"),
    };
    let message = format!("the token {:?} may not do this; {advice}", grant.name);
    Err(Problem::new(Code::Forbidden, message))
}

/// A request that has a token is that token's, also on the owner's socket.
fn identify(
    hub: &Hub,
    is_owner: bool,
    offered: Option<&HeaderValue>,
) -> Result<TokenHolder, Problem> {
    if is_owner && offered.is_none() {
        return Ok(TokenHolder::Owner);
    }
    let offered = offered.and_then(|value| value.to_str().ok()?.split_once(' '));
    let offered = offered.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
    let holder = offered.map_or(Ok(None), |(_, token)| Tokens::of(hub).holder(token.trim_start()));
    let holder = holder.map_err(|cause| {
        tracing::warn!(%cause, "a token cannot be checked");
        // Not `unavailable`: a draft that is sent again would be dated by that later try.
        Problem::new(Code::Unauthorized, "this node cannot check tokens now, and its log says why")
    })?;
    holder.ok_or_else(|| {
        let message =
            "send `Authorization: Bearer <token>`, with a token that `tidewater token list` shows";
        Problem::new(Code::Unauthorized, message)
    })
}

/// Refuses a stranger before the body is read, and notes what others do.
pub(super) async fn guard(State(hub): State<Arc<Hub>>, request: Request, next: Next) -> Response {
    let method = request.method().clone();
    let caller = request.extensions().get::<Caller>();
    let route = request.extensions().get().map_or("", MatchedPath::as_str).to_owned();
    let offered = request.headers().get(header::AUTHORIZATION).cloned();
    let is_owner = caller.is_some_and(|caller| caller.is_owner);
    let holder = identify(&hub, is_owner, offered.as_ref());
    // A stranger's path could be anything, even its token.
    let path = if holder.is_ok() && !route.is_empty() { request.uri().path() } else { &route };
    // Clients escape more or less of a name, and a search for it must find them all.
    let path = percent_encoding::percent_decode_str(path).decode_utf8_lossy();
    let path = path.replace(char::is_control, "\u{fffd}");
    let mut entry = AuditEntry {
        who: holder.as_ref().ok().map(|holder| match holder {
            TokenHolder::Owner => OWNER.into(),
            TokenHolder::Named(grant) | TokenHolder::Unconfirmed(grant) => grant.name.clone(),
        }),
        from: caller.map(|caller| caller.address.clone()),
        request: format!("{method:.16} {path:.256}"),
        ..AuditEntry::default()
    };
    if let Some(caller) = caller
        && holder.is_ok()
    {
        caller.trust();
    }
    let admitted = holder.clone().and_then(|holder| admit(&holder, &method, &route));
    // A book keeps its place in time even so. `confirm` refuses it once that is noted.
    let is_book = method == Method::POST && route.ends_with("/submissions");
    let admitted = admitted
        .or_else(|it| if is_book && it.code == Code::Unavailable { Ok(()) } else { Err(it) });
    let is_secret =
        route.starts_with("/v1/results/") || route.ends_with("/proof") || route.ends_with("/saved");
    let is_audited = admitted.is_err() || method != Method::GET || is_secret;
    let own = hub.clone();
    let mandate = Mandate::new(hub.changes.clone(), entry.clone(), holder.ok(), move || {
        admit(&identify(&own, is_owner, offered.as_ref())?, &method, &route)
    });
    let answer = async move {
        let response = match admitted {
            Ok(()) => mandate.cover(next.run(request)).await.into_response(),
            Err(problem) => problem.into_response(),
        };
        let status = response.status();
        let effect = mandate.effect();
        let is_refused = matches!(status, StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN);
        let is_void = status == StatusCode::SERVICE_UNAVAILABLE && effect.is_none();
        if (is_audited || is_refused) && !is_void {
            let detail = response.extensions().get().map(|Detail(text)| text.clone());
            entry.status = status.as_u16();
            entry.detail = detail.or(effect.filter(|_| !status.is_success()));
            hub.audit.note(entry).await;
        }
        mandate.close().await;
        response
    };
    if !is_audited {
        return answer.await;
    }
    // In a task of its own, so that a client cannot escape the log by leaving early.
    let answered = tokio::spawn(answer);
    answered.await.unwrap_or_else(|_| Problem::interrupted().into_response())
}

/// Checks the token again once the body is in, which its sender can put off.
pub(super) async fn confirm(request: Request, next: Next) -> Result<Response, Problem> {
    if request.method() != Method::GET {
        mandate::check()?;
    }
    Ok(next.run(request).await)
}

fn unusable(cause: impl ToString) -> Problem {
    Problem::new(Code::Conflict, cause)
}

/// List the named tokens.
#[utoipa::path(get, path = "/v1/tokens",
    responses((status = OK, body = Vec<Grant>, description = "Without their secrets.")))]
pub(super) async fn tokens(State(hub): State<Arc<Hub>>) -> Result<Json<Vec<Grant>>, Problem> {
    Tokens::of(&hub).grants().map(Json).map_err(unusable)
}

/// Make a token, in place of any with that name.
#[utoipa::path(post, path = "/v1/tokens", request_body = TokenRequest,
    responses((status = OK, body = NewToken, description = "Its secret is shown only this once.")))]
pub(super) async fn new_token(
    State(hub): State<Arc<Hub>>,
    Extension(turn): Extension<Turn>,
    body: Bytes,
) -> Result<(Extension<Detail>, Json<NewToken>), Problem> {
    let turn = turn.since_first_try(word_of(&&body[..]));
    let TokenRequest { name, rights, token } = blocking(move || parse(&body)).await?;
    let grant = Grant { name, rights };
    if token
        .as_ref()
        .is_some_and(|it| it.len() < MIN_TOKEN || !it.bytes().all(|b| b.is_ascii_graphic()))
    {
        let cause = format!("a token is at least {MIN_TOKEN} ASCII characters, without spaces");
        return Err(Problem::invalid(cause));
    }
    if !is_plain_name(&grant.name) || RESERVED.contains(&&*grant.name) {
        return Err(Problem::invalid(
            "a token's name is 1 to 64 letters, digits, dots, dashes and underscores, \
             and not `owner`, `schedule` or `keep_results`",
        ));
    }
    let rights: Vec<_> = grant.rights.iter().map(word).collect();
    let note = detail(format_args!("{} may [{}]", grant.name, rights.join(", ")));
    let name = grant.name.clone();
    let new = NewToken { grant, token: token.unwrap_or_else(crate::api::new_token) };
    let own = new.clone();
    // This does not wait for the log, as the client has only a dead token until it has the answer.
    end_token(&hub, turn, &name, move |hub| Tokens::of(hub).grant(&own).map_err(unusable)).await?;
    Ok((note, Json(new)))
}

/// Makes a change after which no token that had this name has any effect.
async fn end_token<T: Send + 'static>(
    hub: &Arc<Hub>,
    turn: Turn,
    name: &str,
    change: impl FnOnce(&Hub) -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    let turn = turn.take(Subject::Token(name.to_owned())).await?;
    mandate::exercise().await?;
    let own = hub.clone();
    let changed = blocking(move || {
        let _writing = own.writing();
        change(&own)
    });
    let changed = changed.await?;
    drop(turn);
    hub.changes.ended(Some(name)).await;
    Ok(changed)
}

/// End a named token.
#[utoipa::path(delete, path = "/v1/tokens/{name}", params(("name" = String, Path)),
    responses((status = NO_CONTENT, description = "It is refused from now on.")))]
pub(super) async fn revoke_token(
    State(hub): State<Arc<Hub>>,
    Extension(turn): Extension<Turn>,
    Path(name): Path<String>,
) -> Result<StatusCode, Problem> {
    let turn = turn.since_first_try(word_of(&"revoke"));
    let missing = Problem::new(Code::NotFound, format_args!("no token is named {name:?}"));
    let revoked = name.clone();
    let revoke = move |hub: &Hub| match Tokens::of(hub).revoke(&revoked).map_err(unusable)? {
        true => Ok(StatusCode::NO_CONTENT),
        false => Err(missing),
    };
    let status = end_token(&hub, turn, &name, revoke).await?;
    stamps::await_tokens(&hub).await;
    Ok(status)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Last {
    /// How many lines to give: 100 by default.
    last: Option<usize>,
}

/// Give the newest lines of the audit log.
#[utoipa::path(get, path = "/v1/audit", params(Last),
    responses((status = OK, body = Vec<AuditEntry>, description = "Oldest first.")))]
pub(super) async fn audit(
    State(hub): State<Arc<Hub>>,
    Query(Last { last }): Query<Last>,
) -> Result<Json<Vec<AuditEntry>>, Problem> {
    parsing(move || hub.audit.last(last.unwrap_or(100)).map(Json).map_err(unusable)).await
}

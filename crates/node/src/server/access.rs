//! Admits requests by their tokens, audits them, and manages the tokens.

use super::wire::{LedgerWait, Meant, Numbered, parse};
use crate::{
    accept::{Caller, Shown},
    api::MIN_TOKEN,
    api::*,
    authorization::{self, Authorization, TokenHolder},
    control::{changes, expiry},
    hub::{Hub, blocking, parsing, unix_ms},
    names::is_plain_name,
    tokens::{self, OWNER, RESERVED, TokenNews},
};
use axum::{
    Json,
    extract::{MatchedPath, Path, Query, Request, State},
    http::{HeaderValue, Method, StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use serde::Deserialize;
use std::sync::Arc;
use tidewater_base::Digest;
use utoipa::IntoParams;

/// The longest that a token with an expiry may last.
const MAX_LIFETIME_S: u64 = 3660 * 86_400;
const AS_OWNER: &str =
    "run the command as the node's user with no --url or --token-file, or use admin.sock";

/// Whether a request changes nothing. A result's tables are also fetched by `POST`, with the book that labels them.
fn only_reads(method: &Method, route: &str) -> bool {
    let parts = route.split('/').skip(2).collect::<Vec<_>>();
    matches!(*method, Method::GET | Method::HEAD)
        || matches!(parts[..], ["results", _, "tables" | "columns" | "private", ..])
}

/// Any one of these rights admits a request; with none listed, only the owner is admitted. `None`
/// admits every token. A route that is not named here needs `approve` to change anything.
pub(super) fn needs(method: &Method, route: &str) -> Option<&'static [Right]> {
    use Right::{Approve, File, Read};
    let reads = only_reads(method, route);
    let parts = route.split('/').skip(1).collect::<Vec<_>>();
    Some(match parts[..] {
        [] | ["metrics"] | ["v1", "status"] => return None,
        ["v1", "sessions" | "tonight", _] if reads => return None,
        ["v1", "tokens" | "records", ..] | ["v1", "upgrade", "staging"] => &[],
        // A proof has the terms, and tells whether a guess at the book is right.
        ["v1", "sessions", _, "proof"] => &[Read],
        // Not even a report shows a `read` token every figure of every kind of book.
        ["v1", "sessions", _, "saved"] => &[],
        ["v1", "sessions", _, "submissions" | "book", ..] if reads => &[Read, File],
        ["v1", "sessions", _, "submissions" | "check"] => &[File],
        ["v1", "layout"] => &[File, Approve],
        ["v1", "results" | "audit", ..] if reads => &[Read],
        ["v1", "preview"] | ["v1", "schedule", "preview"] | ["v1", "sessions", _, "terms"] => {
            &[Read, Approve]
        }
        _ if reads => &[Read, Approve],
        _ => &[Approve],
    })
}

/// Whether a request needs as many persons as the policy says. A route that is not named here does.
///
/// One person may read, file a book, time or end a session, end any decision, and bring back the bank's records.
/// None of these gives the bank's vote to anything new that discloses a figure or changes the members.
fn needs_persons(method: &Method, route: &str) -> bool {
    let parts = route.split('/').skip(2).collect::<Vec<_>>();
    let is_for_one = matches!(
        parts[..],
        ["preview" | "layout"]
            | ["schedule", "preview"]
            | ["sessions", _, "terms" | "check" | "submissions"]
            | ["sessions", _, "cutoff" | "extend" | "cancel" | "abandon" | "forget"]
            | ["records"]
            | ["records", "reseal"]
    );
    !is_for_one && !only_reads(method, route) && method != Method::DELETE
}

/// Whether some token may `GET` this path, and not the owner alone.
pub(crate) fn is_for_tokens(path: &str) -> bool {
    needs(&Method::GET, path).is_none_or(|rights| !rights.is_empty())
}

fn admit(hub: &Hub, holder: &TokenHolder, method: &Method, route: &str) -> Result<(), Problem> {
    let (TokenHolder::Named(grant) | TokenHolder::Unconfirmed(grant)) = holder else {
        return Ok(());
    };
    if matches!(holder, TokenHolder::Unconfirmed(_)) && hub.view().has_left() {
        let cause = "this bank has left the roster, so no ledger lists its tokens;";
        return Err(Problem::new(Code::Forbidden, format_args!("{cause} {AS_OWNER}")));
    }
    let Some(rights) = needs(method, route) else { return Ok(()) };
    if rights.iter().any(|right| grant.rights.contains(right)) {
        let TokenHolder::Unconfirmed(_) = holder else { return Ok(()) };
        // Its disk may be a backup from before a revocation that only the new release's ledger has.
        let view = hub.view();
        let may_follow = view.release.expects_verdict() || view.release.staged.is_some();
        let release = view.release.needed.filter(|_| !may_follow).map(|it| it.release);
        view.check_release().map_err(|outdated| Problem { release, ..outdated })?;
        let cause = "this node has yet to see this token in the ledger; try again shortly, or";
        return Err(Problem::new(Code::Unavailable, format_args!("{cause} {AS_OWNER}")));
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
    certificate: Option<&Shown>,
) -> Result<TokenHolder, Problem> {
    if is_owner && offered.is_none() {
        return Ok(TokenHolder::Owner);
    }
    let offered = offered.and_then(|value| value.to_str().ok()?.split_once(' '));
    let offered = offered.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
    // A connection, or a TLS session that is resumed, can outlast its certificate.
    let valid = certificate.filter(|shown| unix_ms() / 1000 <= shown.expires_unix_s);
    tokens::holder(
        hub,
        offered.map(|(_, token)| token.trim_start()),
        valid.map(|shown| &*shown.subject),
    )
}

/// Refuses a stranger before the body is read, and notes what others do.
pub(super) async fn guard(State(hub): State<Arc<Hub>>, request: Request, next: Next) -> Response {
    let method = request.method().clone();
    let caller = request.extensions().get::<Caller>();
    let route = request.extensions().get().map_or("", MatchedPath::as_str).to_owned();
    let offered = request.headers().get(header::AUTHORIZATION).cloned();
    let is_owner = caller.is_some_and(|caller| caller.is_owner);
    let shown = caller.and_then(|caller| caller.certificate.clone());
    let mut holder = identify(&hub, is_owner, offered.as_ref(), shown.as_ref());
    if matches!(holder, Ok(TokenHolder::Unconfirmed(_))) && needs(&method, &route).is_some() {
        tokens::await_first(&hub).await;
        tokens::await_witnesses(&hub).await;
        holder = identify(&hub, is_owner, offered.as_ref(), shown.as_ref());
    }
    if holder.is_err() {
        expiry::save_seen(&hub).await;
    }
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
        person: match &holder {
            Ok(TokenHolder::Named(held) | TokenHolder::Unconfirmed(held)) => held.person.clone(),
            Ok(TokenHolder::Owner) | Err(_) => None,
        },
        from: caller.map(|caller| caller.address.clone()),
        request: format!("{method:.16} {path:.256}"),
        ..AuditEntry::default()
    };
    match (caller, &holder) {
        (Some(caller), Ok(TokenHolder::Owner)) => caller.trust(),
        (Some(caller), Ok(TokenHolder::Named(grant) | TokenHolder::Unconfirmed(grant))) => {
            caller.show(&grant.name)
        }
        _ => {}
    }
    let admitted = holder.clone().and_then(|holder| admit(&hub, &holder, &method, &route));
    // Reads and endings work at a node that the others have left behind.
    let is_read = only_reads(&method, &route);
    let admitted = match is_read || method == Method::DELETE || route == "/v1/upgrade/staging" {
        true => admitted,
        false => admitted.and_then(|()| hub.view().check_release()),
    };
    let is_secret =
        route.starts_with("/v1/results/") || route.ends_with("/proof") || route.ends_with("/saved");
    let is_audited = admitted.is_err() || method != Method::GET || is_secret;
    // A wrong token leaves its line even while none can be checked.
    let is_known = holder.is_ok();
    let (own, news) = (hub.clone(), TokenNews::of(&hub, entry.who.clone().unwrap_or_default()));
    let is_gated = hub.config.policy.persons_needed() > 1 && needs_persons(&method, &route);
    let authorization =
        Authorization::new(hub.changes.clone(), entry.clone(), holder.ok(), is_gated, move || {
            admit(
                &own,
                &identify(&own, is_owner, offered.as_ref(), shown.as_ref())?,
                &method,
                &route,
            )
        });
    let answer = async move {
        let response = match admitted {
            Ok(()) => authorization.cover(next.run(request), news).await.into_response(),
            Err(problem) => problem.into_response(),
        };
        let status = response.status();
        let effect = authorization.effect();
        let is_refused = matches!(status, StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN);
        let is_void = status == StatusCode::SERVICE_UNAVAILABLE && effect.is_none() && is_known;
        if (is_audited || is_refused || effect.is_some()) && !is_void {
            entry.status = status.as_u16();
            entry.detail = if status.is_success() { authorization.subject() } else { effect };
            // A change keeps its note on the disk until it has a line. Anything else is not answered without one.
            let needs_line = status.is_success() && !authorization.is_exercised();
            if !hub.audit.note_if(entry, !needs_line).await {
                let cause = "this node cannot write its audit log, and its own log says why";
                return match needs_line {
                    true => Problem::new(Code::Unavailable, cause).into_response(),
                    false => response,
                };
            }
        }
        authorization.close().await;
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
        authorization::check()?;
    }
    Ok(next.run(request).await)
}

/// List the tokens that have not ended.
#[utoipa::path(get, path = "/v1/tokens",
    responses((status = OK, body = Vec<ListedToken>, description = "Without their secrets.")))]
pub(super) async fn tokens(State(hub): State<Arc<Hub>>) -> Result<Json<Vec<ListedToken>>, Problem> {
    tokens::await_first(&hub).await;
    tokens::list(&hub).map(Json)
}

/// Make a token, in place of one with that name and a lower revision.
#[utoipa::path(post, path = "/v1/tokens", request_body = TokenRequest, params(Numbered, LedgerWait),
    responses((status = OK, body = NewToken, description = "The ledger lists it. The node keeps no secret.")))]
pub(super) async fn new_token(
    State(hub): State<Arc<Hub>>,
    Query(numbered): Query<Numbered>,
    Query(wait): Query<LedgerWait>,
    body: Bytes,
) -> Result<Json<NewToken>, Problem> {
    let mut request: TokenRequest = blocking(move || parse(&body)).await?;
    check_name(&request.name)?;
    check_holding(&hub, &request)?;
    let (secret, digest) = match (request.token.clone(), request.digest) {
        (Some(_), Some(_)) => return Err(Problem::invalid("give `token` or `digest`, not both")),
        (None, Some(digest)) => (String::new(), digest),
        (secret, None) => {
            let secret = secret.unwrap_or_else(crate::api::new_token);
            if secret.len() < MIN_TOKEN || !secret.bytes().all(|b| b.is_ascii_graphic()) {
                let cause =
                    format!("a token is at least {MIN_TOKEN} ASCII characters, without spaces");
                return Err(Problem::invalid(cause));
            }
            let digest = token_digest(&secret);
            (secret, digest)
        }
    };
    if request.name == FOLDER_TOKEN {
        if (1..Right::ALL.len()).contains(&request.rights.len()) {
            return Err(Problem::invalid("the token `token` has every right; choose another name"));
        }
        request.rights = Right::ALL.into();
    }
    let revision = numbered.revision()?;
    changes::token(&hub, &request, digest, revision).await?;
    let grant = Grant { name: request.name.clone(), rights: request.rights.clone() };
    let words = Vec::from_iter(grant.rights.iter().map(word)).join(", ");
    let whose = request.person.as_ref().map(|person| format!(", for {person}")).unwrap_or_default();
    authorization::describe(format_args!(
        "{} may [{words}], revision {revision}{whose}",
        grant.name
    ));
    request.token = Some(secret.clone());
    tokens::grant(&hub, request, digest, revision, wait.duration()?).await?;
    Ok(Json(NewToken { grant, token: secret }))
}

/// Checks a new token's person, lifetime and certificate.
fn check_holding(hub: &Hub, request: &TokenRequest) -> Result<(), Problem> {
    let TokenRequest { name, digest, person, expires_in_s, subject, .. } = request;
    let is_bound =
        digest.is_some() || person.is_some() || expires_in_s.is_some() || subject.is_some();
    let is_a_person = |person: &str| {
        is_plain_name(&person.replace('@', "."))
            && !RESERVED.contains(&&*person.to_ascii_lowercase())
    };
    let cause = if name == FOLDER_TOKEN && is_bound {
        "the token `token` is just a secret in the folder, with no person, expiry or certificate; choose another name"
    } else if person.as_deref().is_some_and(|person| !is_a_person(person)) {
        "a person's name is 1 to 64 letters, digits, dots, dashes, underscores and `@`, and not `owner`, \
         `schedule` or `keep_results`"
    } else if expires_in_s.is_some_and(|seconds| !(1..=MAX_LIFETIME_S).contains(&seconds)) {
        "a token lasts from a second to 3,660 days"
    } else if subject.is_some() && hub.config.policy.client_ca.is_none() {
        "a token can need a certificate only once [policy] in node.toml has `client_ca`"
    } else if subject.as_ref().is_some_and(|subject| {
        subject.len() > 1024
            || subject.contains(char::is_control)
            || !crate::ciphers::is_same_subject(subject, subject)
    }) {
        "give the certificate's subject as `openssl x509 -noout -subject -nameopt RFC2253,-esc_msb` prints it, as in CN=Anna,O=Alder"
    } else {
        return Ok(());
    };
    Err(Problem::invalid(cause))
}

fn check_name(name: &str) -> Result<(), Problem> {
    let rule = "a token's name is 1 to 64 letters, digits, dots, dashes and underscores, \
                and not `owner`, `schedule` or `keep_results`";
    let is_free = is_plain_name(name) && !RESERVED.contains(&name);
    is_free.then_some(()).ok_or_else(|| Problem::invalid(rule))
}

/// End a token. It is refused from now on, even if the answer is `pending`.
#[utoipa::path(delete, path = "/v1/tokens/{name}", params(("name" = String, Path), Meant, LedgerWait),
    responses((status = NO_CONTENT, description = "The ledger has the ending, so no restore undoes it.")))]
pub(super) async fn revoke_token(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
    Query(meant): Query<Meant>,
    Query(wait): Query<LedgerWait>,
) -> Result<StatusCode, Problem> {
    tokens::revoke(&hub, &name, meant.revision()?, wait.duration()?)
        .await
        .map(|()| StatusCode::NO_CONTENT)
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
    let unusable = |cause| Problem::new(Code::Conflict, cause);
    parsing(move || hub.audit.last(last.unwrap_or(100)).map(Json).map_err(unusable)).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Extent {
    /// The number of the first entry that the folder should still have: 1 by default.
    from: Option<u64>,
    /// The digest of a line that the log must have.
    #[param(value_type = Option<String>)]
    expect: Option<Digest>,
}

/// Check that no line of the audit log was changed or removed, also in its rotated files.
#[utoipa::path(get, path = "/v1/audit/verify", params(Extent),
    responses((status = OK, body = AuditCheck, description = "The log is sound if this lists no faults.")))]
pub(super) async fn verify_audit(
    State(hub): State<Arc<Hub>>,
    Query(Extent { from, expect }): Query<Extent>,
) -> Result<Json<AuditCheck>, Problem> {
    let check = move || crate::verify_audit_log(&hub.folder, from.unwrap_or(1), expect);
    parsing(move || check().map(Json).map_err(|cause| Problem::new(Code::Conflict, cause))).await
}

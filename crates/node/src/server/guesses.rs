//! Keeps a token that may not read the bank's book from finding it by guesses.
//!
//! A repeat of the book succeeds where other figures are refused: after the cut-off, under a used key,
//! behind a later request, or once the session takes no more versions. So such a token gets few of those
//! refusals in one session, and after the cut-off it is heard only if it sent a book before.

use crate::{
    api::{Code, Problem, Right, Term},
    hub::Hub,
    mandate,
};
use axum::{
    RequestExt,
    extract::{MatchedPath, Path, Request, State},
    http::{Method, StatusCode},
    middleware::Next,
    response::Response,
};
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, OnceLock},
};
use tidewater_base::{Digest, Table};
use tidewater_protocol::{Phase, name_digest};
use tokio::sync::Mutex as Gate;

/// By the digests of a session's name and a token's, once that has sent a book in time: how many of its
/// books were refused as conflicting, late or too many, or have no answer yet.
const MISSES: Table<(Digest, Digest), u32> = Table::public("missed-books", 1);
const MAX_MISSES: u32 = 16;
/// The last release that did not note which tokens sent books.
const LAST_UNNOTED_RELEASE: u32 = 3;

/// By the name of a token, what lets its books through one at a time.
pub(super) type Gates = Arc<Mutex<BTreeMap<String, Arc<Gate<()>>>>>;

/// Goes with a book's request, to hear whether its refusal may tell that the figures are not the bank's.
#[derive(Clone, Default)]
pub(super) struct Guess(Arc<OnceLock<()>>);

impl Guess {
    /// Notes a refusal of figures that were read, and so may have been compared.
    pub fn note(&self, refusal: &Problem) {
        // A client repeats its book for as long as the node is unavailable.
        if refusal.code != Code::Unavailable {
            self.0.get_or_init(|| ());
        }
    }

    fn has_missed(&self) -> bool {
        self.0.get().is_some()
    }
}

/// Whether this roster served under a release that noted no tokens, so that any may have sent a book.
fn is_unnoted(terms: &[Term], roster: Digest) -> bool {
    let mut later = terms.iter().skip_while(|term| term.roster.predecessor != Some(roster));
    later.any(|term| term.roster.step().is_some_and(|step| step.from <= LAST_UNNOTED_RELEASE))
}

pub(super) async fn ration(
    State((hub, gates)): State<(Arc<Hub>, Gates)>,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let guess = Guess::default();
    request.extensions_mut().insert(guess.clone());
    let route = request.extensions().get().map_or("", MatchedPath::as_str);
    let is_book = request.method() == Method::POST && route == "/v1/sessions/{name}/submissions";
    let Some(token) = mandate::token().filter(|_| is_book && !mandate::has_any(&[Right::Read]))
    else {
        return Ok(next.run(request).await);
    };
    let Path(name): Path<String> = request.extract_parts().await.map_err(Problem::invalid)?;
    let gate =
        gates.lock().expect("the lock is not poisoned").entry(token.clone()).or_default().clone();
    let _turn = gate.lock().await;
    let view = hub.view();
    let is_closed = match (view.result(&name), view.session(&name)) {
        (Some(_), _) => true,
        (None, Some(session)) => session.phase > Phase::Open,
        (None, None) => return Err(view.missing(&name)),
    };
    let roster = view.result(&name).map(|result| result.roster);
    let key = (name_digest(&name), name_digest(&token));
    // Each counts as a miss until it is answered, so that no crash loses one.
    let charge = hub.with_archive(move |hub| {
        let is_heard = match roster {
            Some(roster) => is_unnoted(&hub.archive.terms()?, roster),
            None => !is_closed,
        };
        hub.archive.transact(|disk| {
            let misses = MISSES.salvage(disk, &key).or(is_heard.then_some(0))?;
            MISSES.put(disk, &key, &MAX_MISSES.min(misses + 1));
            Some(misses)
        })
    });
    match charge.await? {
        None => {
            let cause = format!(
                "session {name:?} takes no more books, and no token of this name sent one in \
                 time; `tidewater receipt` says which book counts"
            );
            return Err(Problem::new(Code::Closed, cause));
        }
        Some(MAX_MISSES..) => {
            let cause = format!(
                "{MAX_MISSES} of this token's books for {name:?} were refused, and more could find \
                 the bank's by guessing; use another token for this session"
            );
            return Err(Problem::new(
                if is_closed { Code::Closed } else { Code::Forbidden },
                cause,
            ));
        }
        Some(_) => {}
    }
    let response = next.run(request).await;
    if response.status() != StatusCode::CONFLICT && !guess.has_missed() {
        let refund = hub.with_archive(move |hub| {
            hub.archive.transact(|disk| {
                let misses = MISSES.salvage(disk, &key).unwrap_or_default();
                MISSES.put(disk, &key, &misses.saturating_sub(1));
            })
        });
        // A failed disk has stopped the node.
        drop(refund.await);
    }
    Ok(response)
}

#[cfg(test)]
tidewater_golden::pin!(table(MISSES));

//! Notes when each book's request first came, and under which terms, before its body is read.
//!
//! Books take different times to arrive and to be read, and a request that fails is sent again. Of
//! two books, the one that was first sent later must win all the same.

use crate::{
    api::{AGE_HEADER, Problem},
    hub::Hub,
};
use axum::{
    RequestExt,
    extract::{MatchedPath, Path, Request, State},
    http::{HeaderMap, Method},
    middleware::Next,
    response::Response,
};
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};
use tidewater_base::Digest;
use tidewater_protocol::{Arrival, Origin, Refusal};

const MAX_KEY: usize = 128;
/// Past this many keys of requests that were never filed, the oldest is forgotten.
const MAX_UNFILED: usize = 4096;

/// What a node's requests with books share.
pub(super) struct Arrivals {
    hub: Arc<Hub>,
    /// When the node started, by both clocks.
    started: (Duration, Instant),
    /// When each key first came, by its digest with the session's name, until the engine has it.
    unfiled: Mutex<BTreeMap<Digest, Duration>>,
}

/// What is known of a book before its body is read.
#[derive(Clone)]
pub(super) struct Arrived {
    arrivals: Arc<Arrivals>,
    session: String,
    pub key: Option<String>,
    at: Duration,
    /// The roster in service then, and the proposal that the bank had approved, if it had.
    terms: Option<(Digest, Digest)>,
}

impl Arrivals {
    pub fn new(hub: Arc<Hub>) -> Arc<Self> {
        let started = (tidewater_clock::unix(), Instant::now());
        Arc::new(Self { hub, started, unfiled: Mutex::default() })
    }

    fn unfiled(&self) -> MutexGuard<'_, BTreeMap<Digest, Duration>> {
        self.unfiled.lock().expect("the lock is not poisoned")
    }

    fn note(self: Arc<Self>, session: String, headers: &HeaderMap) -> Result<Arrived, Problem> {
        let key = idempotency_key(headers)?;
        let mut at = (self.started.0 + self.started.1.elapsed()).saturating_sub(age(headers)?);
        if let Some(key) = &key {
            let mut unfiled = self.unfiled();
            let first = unfiled.entry(digest_of(&session, key)).or_insert(at);
            at = at.min(*first);
            *first = at;
            if unfiled.len() > MAX_UNFILED
                && let Some((&oldest, _)) = unfiled.iter().min_by_key(|(_, at)| **at)
            {
                unfiled.remove(&oldest);
            }
        }
        let view = self.hub.view();
        let roster = view.service.as_ref().map(|service| service.identity.roster.id());
        let terms = roster.zip(view.plans.get(&session).map(|(proposal, _)| *proposal));
        Ok(Arrived { arrivals: self, session, key, at, terms })
    }
}

impl Arrived {
    /// The origin of its figures, if they are read with these terms. Bare figures were put in order
    /// before they were sent, so the terms must not have changed since.
    pub fn origin(&self, roster: Digest, proposal: Digest) -> Result<Origin, Problem> {
        if self.terms.is_some_and(|terms| terms != (roster, proposal)) {
            return Err(Refusal::OtherTerms(self.session.clone()).into());
        }
        let arrival = Arrival { started: self.arrivals.started.0, at: self.at };
        Ok(Origin { roster, proposal, arrival, is_bare: false })
    }

    /// Forgets when its key came: the engine has the key, or what came with it was no book.
    pub fn forget(&self) {
        if let Some(key) = &self.key {
            self.arrivals.unfiled().remove(&digest_of(&self.session, key));
        }
    }
}

fn digest_of(session: &str, key: &str) -> Digest {
    Digest::of("tidewater 1 unfiled key", &(session, key))
}

/// Gives a request with a book its [`Arrived`].
pub(super) async fn note(
    State(arrivals): State<Arc<Arrivals>>,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let route = request.extensions().get().map_or("", MatchedPath::as_str);
    if request.method() == Method::POST && route == "/v1/sessions/{name}/submissions" {
        let Path(session) = request.extract_parts().await.map_err(Problem::invalid)?;
        let arrived = arrivals.note(session, request.headers())?;
        request.extensions_mut().insert(arrived);
    }
    Ok(next.run(request).await)
}

fn idempotency_key(headers: &HeaderMap) -> Result<Option<String>, Problem> {
    let Some(key) = headers.get("idempotency-key") else { return Ok(None) };
    match key.to_str() {
        Ok(key) if (1..=MAX_KEY).contains(&key.len()) => Ok(Some(key.to_owned())),
        _ => Err(Problem::invalid(format_args!("a key is 1 to {MAX_KEY} ASCII characters"))),
    }
}

fn age(headers: &HeaderMap) -> Result<Duration, Problem> {
    let Some(age) = headers.get(AGE_HEADER) else { return Ok(Duration::ZERO) };
    let age = age.to_str().ok().and_then(|ms| ms.parse().ok()).map(Duration::from_millis);
    age.ok_or_else(|| Problem::invalid(format_args!("{AGE_HEADER} is a whole number")))
}

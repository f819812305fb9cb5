//! Notes when each book's request first came, and under which terms, before its body is read.
//!
//! Books take different times to arrive and to be read, and a request that fails is sent again. Of
//! two books, the one that was first sent later must win all the same, also if the node restarts.

use super::pauses::{Pauses, Waited};
use crate::{
    api::{AGE_HEADER, Problem},
    hub::{Hub, blocking},
    own_books::origin_of,
};
use axum::{
    RequestExt,
    extract::{MatchedPath, Path, Request, State},
    http::{HeaderMap, Method},
    middleware::Next,
    response::Response,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tidewater_base::{Digest, Disk, Table};
use tidewater_protocol::{Arrival, MADE_UP_KEY, Origin, Refusal, key_digest, name_digest};

const MAX_KEY: usize = 128;
/// Past this many keys of requests that were never filed, the oldest is forgotten.
const MAX_UNFILED: usize = 4096;
/// How much longer one try may take to arrive than another.
const TRANSIT: Duration = Duration::from_millis(500);
/// By the digests of the session's name and of the key, until a book with that key is filed. A try
/// that was refused as no book moves to its [key and bytes](Origin::keyed_bytes).
const UNFILED: Table<(Digest, Digest), FirstTry> = Table::public("unfiled-keys", 1);

/// What a node's requests with books share.
pub(super) struct Arrivals {
    hub: Arc<Hub>,
    /// When the node started, by both clocks.
    started: (Duration, Instant),
    pub pauses: Pauses,
}

/// When a key first came.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct FirstTry {
    /// At the latest.
    at: Duration,
    /// How much earlier it may have come, while the node was paused.
    leeway: Duration,
    /// The [order](Origin::order) that figures had then.
    order: Option<Digest>,
}

impl FirstTry {
    /// Takes in a further try. One whose client dates it to the pause, or before, says when the first came.
    fn and(self, next: Self) -> Self {
        let order = self.order.or(next.order);
        if next.leeway.is_zero() && next.at <= self.at + TRANSIT {
            return Self { at: self.at.min(next.at), order, ..next };
        }
        if self.leeway.is_zero() && self.at <= next.at {
            return Self { order, ..self };
        }
        let earliest = |it: Self| it.at.saturating_sub(it.leeway);
        let at = self.at.min(next.at);
        Self { at, leeway: at - earliest(self).min(earliest(next)), order }
    }
}

/// What is known of a book before its body is read.
#[derive(Clone)]
pub(super) struct Arrived {
    arrivals: Arc<Arrivals>,
    session: String,
    pub key: Option<String>,
    first: FirstTry,
    keyed_bytes: Option<Digest>,
    /// The roster in service then, and the proposal that the bank had approved, if it had.
    terms: Option<(Digest, Digest)>,
}

impl Arrivals {
    pub fn new(hub: Arc<Hub>) -> Arc<Self> {
        let started = (tidewater_clock::unix(), Instant::now());
        Arc::new(Self { hub, started, pauses: Pauses::new(started.1) })
    }

    async fn note(
        self: Arc<Self>,
        session: String,
        headers: &HeaderMap,
        now: Instant,
        leeway: Duration,
    ) -> Result<Arrived, Problem> {
        let key = idempotency_key(headers)?;
        let at = (self.started.0 + (now - self.started.1)).saturating_sub(age(headers)?);
        let view = self.hub.view();
        let present = view.service.as_ref().zip(view.plans.get(&session));
        let present = present.map(|(service, (proposal, plan))| {
            origin_of(
                service.identity.roster.id(),
                *proposal,
                plan.declarations(),
                &service.banks(),
            )
        });
        let mut first = FirstTry { at, leeway, order: present.map(|origin| origin.order()) };
        if let Some(key) = &key {
            let key = digest_of(&session, key);
            let save = move |disk: &mut dyn Disk| first_try(disk, key, first);
            first = self.hub.with_archive(move |hub| hub.archive.transact(save)).await?;
        }
        let terms = present.map(|origin| (origin.roster, origin.proposal));
        Ok(Arrived { arrivals: self, session, key, first, keyed_bytes: None, terms })
    }
}

/// Saves a try with a key, and returns the first.
fn first_try(disk: &mut dyn Disk, key: (Digest, Digest), new: FirstTry) -> FirstTry {
    let known = UNFILED.get(disk, &key);
    let first = known.map_or(new, |known| known.and(new));
    if known != Some(first) {
        UNFILED.put(disk, &key, &first);
    }
    let keys = UNFILED.keys(disk);
    if keys.len() > MAX_UNFILED
        && let Some(oldest) = keys.iter().min_by_key(|key| UNFILED.get(disk, key).map(|it| it.at))
    {
        UNFILED.remove(disk, oldest);
    }
    first
}

impl Arrived {
    /// Takes in its body. If the key brought the same bytes before, it is as old as that try.
    pub async fn with_body(self, body: Bytes) -> Result<Self, Problem> {
        // No later run has a made-up key, and a run says how old its own retries are.
        let Some(key) = self.key.clone().filter(|key| !key.starts_with(MADE_UP_KEY)) else {
            return Ok(self);
        };
        blocking(move || {
            let bytes = Digest::of_bytes("tidewater 1 book as sent", &body);
            let keyed_bytes = Digest::of("tidewater 1 key and bytes", &(key, bytes));
            let place = (name_digest(&self.session), keyed_bytes);
            let refused = self.arrivals.hub.transact(|disk| UNFILED.get(disk, &place))?;
            let first = refused.map_or(self.first, |refused| refused.and(self.first));
            Ok(Self { first, keyed_bytes: Some(keyed_bytes), ..self })
        })
        .await
    }

    /// Dates the origin of its figures, unless the terms have changed since it came.
    pub fn date(&self, origin: Origin) -> Result<Origin, Problem> {
        if self.terms.is_some_and(|terms| terms != (origin.roster, origin.proposal)) {
            return Err(Refusal::OtherTerms(self.session.clone()).into());
        }
        let arrival = Arrival { started: self.arrivals.started.0, at: self.first.at };
        Ok(Origin { arrival, leeway: self.first.leeway, keyed_bytes: self.keyed_bytes, ..origin })
    }

    /// Bare figures were put in order before their first try, so that order must still hold.
    pub fn check_order(&self, origin: &Origin) -> Result<(), Problem> {
        let has_moved = origin.is_bare && self.first.order.is_some_and(|it| it != origin.order());
        if has_moved { Err(Refusal::other_order().into()) } else { Ok(()) }
    }

    /// The digests of the session's keys that came before it, and were never filed.
    pub async fn overtakes(&self) -> Result<Vec<Digest>, Problem> {
        let (session, own_at) = (name_digest(&self.session), self.first.at);
        let list = move |disk: &mut dyn Disk| {
            let own = UNFILED.keys(disk).into_iter().filter(|(name, _)| *name == session);
            let is_earlier = |first: FirstTry| first.at < own_at;
            own.filter(|key| UNFILED.get(disk, key).is_some_and(is_earlier))
                .map(|(_, key)| key)
                .collect()
        };
        self.arrivals.hub.with_archive(move |hub| hub.archive.transact(list)).await
    }

    /// Forgets when its key came, as the engine has the key.
    pub async fn forget(&self) -> Result<(), Problem> {
        self.release_key(None).await
    }

    /// What came was no book. The key may bring a mended file, which is a new request. These bytes
    /// keep their place in time, as they may pass later: under other terms, or beside another book.
    pub async fn refuse(&self) -> Result<(), Problem> {
        self.release_key(Some(self.first)).await
    }

    async fn release_key(&self, refused: Option<FirstTry>) -> Result<(), Problem> {
        let Some(key) = &self.key else { return Ok(()) };
        let key = digest_of(&self.session, key);
        let place = self.keyed_bytes.map(|keyed_bytes| (key.0, keyed_bytes));
        let release = move |disk: &mut dyn Disk| {
            UNFILED.remove(disk, &key);
            match (place, refused) {
                (Some(place), Some(first)) => UNFILED.put(disk, &place, &first),
                (Some(place), None) => UNFILED.remove(disk, &place),
                (None, _) => {}
            }
        };
        self.arrivals.hub.with_archive(move |hub| hub.archive.transact(release)).await
    }
}

fn digest_of(session: &str, key: &str) -> (Digest, Digest) {
    (name_digest(session), key_digest(key))
}

/// Gives a request with a book its [`Arrived`], and marks any change that has [`Waited`].
pub(super) async fn note(
    State(arrivals): State<Arc<Arrivals>>,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let route = request.extensions().get().map_or("", MatchedPath::as_str);
    let now = Instant::now();
    let leeway = arrivals.pauses.wait_of(now);
    if request.method() == Method::POST && route == "/v1/sessions/{name}/submissions" {
        let Path(session) = request.extract_parts().await.map_err(Problem::invalid)?;
        let arrived = arrivals.note(session, request.headers(), now, leeway).await?;
        request.extensions_mut().insert(arrived);
    }
    if !leeway.is_zero() && !request.method().is_safe() {
        request.extensions_mut().insert(Waited);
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

pub(super) fn age(headers: &HeaderMap) -> Result<Duration, Problem> {
    let Some(age) = headers.get(AGE_HEADER) else { return Ok(Duration::ZERO) };
    let age = age.to_str().ok().and_then(|ms| ms.parse().ok()).map(Duration::from_millis);
    age.ok_or_else(|| Problem::invalid(format_args!("{AGE_HEADER} is a whole number")))
}

#[cfg(test)]
tidewater_golden::pin!(table(UNFILED));

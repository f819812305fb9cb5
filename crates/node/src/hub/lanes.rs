//! Requests take turns at what takes much memory or time. Each kind has turns of its own, so that
//! one which any reader may send keeps no book or approval waiting.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

/// How many tokens may hold a large body of one lane at once. With two, no single token keeps another waiting.
const TOKENS_AT_ONCE: usize = 2;

/// The turns of one kind of request. They are for the whole process, as its memory is.
pub(crate) struct Lane {
    /// Each caller's one turn for holding a large body, by its token's name. The owner has no name.
    callers: Mutex<BTreeMap<Option<String>, Arc<Semaphore>>>,
    /// What a token needs beside its own turn.
    tokens: Semaphore,
    pub(super) parsers: Semaphore,
}

/// The right to hold a large body.
#[derive(Debug)]
pub(crate) struct Turn<'a> {
    _own: Option<OwnedSemaphorePermit>,
    _shared: Option<SemaphorePermit<'a>>,
}

/// Checking and submitting books.
pub(crate) static BOOKS: Lane = Lane::new(2);
/// Approvals, orders and rosters, and the previews of a token that may approve.
pub(crate) static CHANGES: Lane = Lane::new(1);
/// Other previews, and whatever else changes nothing.
pub(crate) static LOOKS: Lane = Lane::new(1);

tokio::task_local!(static LANE: &'static Lane);

impl Lane {
    const fn new(parsers: usize) -> Self {
        Self {
            callers: Mutex::new(BTreeMap::new()),
            tokens: Semaphore::const_new(TOKENS_AT_ONCE),
            parsers: Semaphore::const_new(parsers),
        }
    }

    /// Waits until this token, or else the owner, may hold a large body.
    pub async fn turn(&self, token: Option<String>) -> Turn<'_> {
        let is_token = token.is_some();
        let own = {
            let mut callers = self.callers.lock().expect("the lock is not poisoned");
            callers.retain(|_, turn| Arc::strong_count(turn) > 1);
            callers.entry(token).or_insert_with(|| Arc::new(Semaphore::new(1))).clone()
        };
        let _own = own.acquire_owned().await.ok();
        let _shared = if is_token { self.tokens.acquire().await.ok() } else { None };
        Turn { _own, _shared }
    }

    /// Answers a request with this lane's turns.
    pub async fn run<T>(&'static self, request: impl Future<Output = T>) -> T {
        LANE.scope(self, request).await
    }

    /// The lane of the request in hand.
    pub(super) fn current() -> &'static Self {
        LANE.try_with(|lane| *lane).unwrap_or(&CHANGES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hub::parsing;
    use std::time::Duration;

    #[tokio::test]
    async fn looks_that_never_end_keep_no_book_or_change_waiting() {
        let _all = LOOKS.parsers.acquire_many(LOOKS.parsers.available_permits() as u32).await;
        let within = |ms, lane: &'static Lane| {
            tokio::time::timeout(Duration::from_millis(ms), lane.run(parsing(|| Ok(()))))
        };
        assert!(within(50, &LOOKS).await.is_err());
        assert!(within(60_000, &BOOKS).await.is_ok() && within(60_000, &CHANGES).await.is_ok());
    }
}

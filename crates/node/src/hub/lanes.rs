//! Requests take turns at what takes much memory or time. Each kind has turns of its own, so that
//! one which any reader may send keeps no book or approval waiting.

use tokio::sync::Semaphore;

/// The turns of one kind of request. They are for the whole process, as its memory is.
pub(crate) struct Lane {
    /// For holding a large body.
    pub large_bodies: Semaphore,
    pub(super) parsers: Semaphore,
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
        Self { large_bodies: Semaphore::const_new(1), parsers: Semaphore::const_new(parsers) }
    }

    /// Answers a request with this lane's turns.
    pub async fn run<T>(&'static self, request: impl Future<Output = T>) -> T {
        LANE.scope(self, request).await
    }

    /// That of the request in hand.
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

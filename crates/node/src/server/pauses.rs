//! Notices that the node was paused, as by a signal, a snapshot or swapping.
//!
//! Requests that came meanwhile are read together afterwards, in any order. So none of them changes
//! anything. Its client sends it again, and can then say how old it is.

use crate::api::Problem;
use axum::{extract::Request, middleware::Next, response::Response};
use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

const BEAT: Duration = Duration::from_millis(250);
/// Two requests within a shorter gap count as sent at once.
const PAUSE: Duration = Duration::from_secs(1);
/// How long the node takes after a pause to read the heads of the requests that waited.
const BACKLOG: Duration = Duration::from_secs(1);

pub(super) struct Pauses(Mutex<Beats>);

struct Beats {
    last: Instant,
    /// When the last pause began, and until when its requests come.
    pause: Option<(Instant, Instant)>,
}

/// Marks a request that may have waited through a pause.
#[derive(Clone, Copy)]
pub(super) struct Waited;

impl Pauses {
    pub fn new(now: Instant) -> Self {
        Self(Mutex::new(Beats { last: now, pause: None }))
    }

    /// How long a request that is read now may have waited unseen.
    pub fn wait_of(&self, now: Instant) -> Duration {
        let mut beats = self.0.lock().expect("the lock is not poisoned");
        let Beats { last, pause } = &mut *beats;
        if now.saturating_duration_since(*last) > PAUSE {
            let unfinished = pause.filter(|(_, until)| *last < *until);
            *pause = Some((unfinished.map_or(*last, |(began, _)| began), now + BACKLOG));
        }
        *last = now.max(*last);
        let began = pause.filter(|(_, until)| now < *until).map_or(now, |(began, _)| began);
        now.saturating_duration_since(began)
    }

    /// Run this on the API's own runtime.
    pub async fn watch(&self) {
        loop {
            self.wait_of(Instant::now());
            tokio::time::sleep(BEAT).await;
        }
    }
}

/// Refuses a request that has [`Waited`], once its body is in.
pub(super) async fn refuse(request: Request, next: Next) -> Result<Response, Problem> {
    if request.extensions().get::<Waited>().is_some() {
        return Err(Problem::paused());
    }
    Ok(next.run(request).await)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_may_have_waited_since_the_first_pause_whose_backlog_is_not_read() {
        let start = Instant::now();
        let pauses = Pauses::new(start);
        let wait_ms = |ms| pauses.wait_of(start + Duration::from_millis(ms)).as_millis();
        let waits = [500, 1000, 5000, 5500, 9000, 9900, 10_100].map(wait_ms);
        assert_eq!(waits, [0, 0, 4000, 4500, 8000, 8900, 0]);
    }
}

//! Keeps a bank's words on one thing in the order in which their requests came.
//!
//! A request with a large job takes long to read, and runs on when its client has gone. A client also
//! tries again while the node is unavailable. Neither must undo the `cancel` that followed it. The
//! order is kept in memory, so the retry of a request from before the node started is refused.

use crate::api::{AGE_HEADER, Code, Problem};
use axum::{
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use serde::Serialize;
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};
use tidewater_base::Digest;
use tokio::sync::{Mutex as Gate, OwnedMutexGuard};

/// Past this many subjects, the one that was spoken on longest ago is forgotten.
const MAX_SUBJECTS: usize = 1024;

/// What a word is on.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Subject {
    Session(String),
    /// A session's `cancel`, or its approval on new terms. An earlier vote on its cut-off must not come after.
    Terms(String),
    /// The bank's vote to abandon a session.
    Abandonment(String),
    /// The standing order of a prefix, or without one the bank's only order.
    Order(Option<String>),
    /// The holidays of a prefix's order. Changes of those merge, unless they differ on a date.
    Holidays(String),
    /// That a date is, or is not, among the holidays of a prefix's order.
    Holiday(String, String, bool),
}

/// The last request that has spoken on a subject.
#[derive(Clone, Copy, Default)]
pub(super) struct Last {
    at: Option<Instant>,
    /// What it said, if its own retries can be told by that.
    word: Option<Digest>,
}

#[derive(Default)]
pub(super) struct Turns {
    last: BTreeMap<Subject, Arc<Gate<Last>>>,
    /// When a forgotten subject was last spoken on. Any other may have been then.
    forgotten: Option<Instant>,
    /// Nothing is known of the words before this.
    started: Option<Instant>,
}

impl Turns {
    pub fn since(started: Instant) -> Arc<Mutex<Self>> {
        Arc::new(Self { started: Some(started), ..Self::default() }.into())
    }

    fn gate(&mut self, subject: Subject) -> Arc<Gate<Last>> {
        let first = Last { at: self.forgotten, word: None };
        let gate = self.last.entry(subject).or_insert_with(|| Arc::new(first.into())).clone();
        while self.last.len() > MAX_SUBJECTS {
            let idle = self.last.iter().filter(|(_, gate)| Arc::strong_count(gate) == 1);
            let idle = idle.filter_map(|(subject, gate)| Some((gate.try_lock().ok()?.at, subject)));
            let Some((at, oldest)) = idle.min() else { break };
            self.forgotten = self.forgotten.max(at);
            self.last.remove(&oldest.clone());
        }
        gate
    }
}

/// A request's place in the order of arrival.
#[derive(Clone)]
pub(super) struct Turn {
    turns: Arc<Mutex<Turns>>,
    own: Last,
    /// How long before that its client first tried it.
    age: Duration,
}

impl Turn {
    /// The place of this request's first try. A client's clock tells that only roughly, so no request
    /// overrules another with the same `word`.
    pub fn since_first_try(self, word: Digest) -> Self {
        let at = self.own.at.and_then(|at| at.checked_sub(self.age));
        Self { own: Last { at, word: Some(word) }, age: Duration::ZERO, ..self }
    }

    async fn wait_for(&self, subject: Subject) -> OwnedMutexGuard<Last> {
        let gate = self.turns.lock().expect("the lock is not poisoned").gate(subject);
        gate.lock_owned().await
    }

    fn speak(&self, last: &mut Last) {
        if last.at <= self.own.at {
            *last = self.own;
        }
    }

    /// Notes that this request speaks on the subject, whichever others have.
    pub async fn join(&self, subject: Subject) {
        self.speak(&mut *self.wait_for(subject).await);
    }

    /// Refuses this request if a later one has spoken on the subject. Others wait until the guard goes.
    pub async fn heed(&self, subject: Subject) -> Result<OwnedMutexGuard<Last>, Problem> {
        if self.own.at < self.turns.lock().expect("the lock is not poisoned").started {
            let cause = "this request was first tried before the node started, and a later one may \
                         have overruled it; if it still holds, send it as a new request";
            return Err(Problem::new(Code::Conflict, cause));
        }
        self.heed_known(subject).await
    }

    /// The same, but only for what this node has heard since it started.
    pub async fn heed_known(&self, subject: Subject) -> Result<OwnedMutexGuard<Last>, Problem> {
        let last = self.wait_for(subject).await;
        let is_same = last.word.is_some() && last.word == self.own.word;
        if last.at > self.own.at && !is_same {
            let cause =
                "a request that came after this one has overruled it, so it was not carried out";
            return Err(Problem::new(Code::Conflict, cause));
        }
        Ok(last)
    }

    /// The same, for a request that speaks on the subject itself.
    pub async fn take(&self, subject: Subject) -> Result<OwnedMutexGuard<Last>, Problem> {
        let mut last = self.heed(subject).await?;
        self.speak(&mut last);
        Ok(last)
    }
}

/// What tells a request from others, but not from its own retries.
pub(super) fn word_of(request: &impl Serialize) -> Digest {
    Digest::of("tidewater 1 request", request)
}

/// Gives a request its [`Turn`], before its body is read.
pub(super) async fn number(
    State(turns): State<Arc<Mutex<Turns>>>,
    mut request: Request,
    next: Next,
) -> Response {
    let own = Last { at: Some(Instant::now()), word: None };
    let age = request.headers().get(AGE_HEADER).and_then(|ms| ms.to_str().ok()?.parse().ok());
    let age = age.map(Duration::from_millis).unwrap_or_default();
    request.extensions_mut().insert(Turn { turns, own, age });
    next.run(request).await
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives the turns of requests by their seconds of arrival and their ages.
    fn desk() -> impl Fn(u64, u64) -> Turn {
        let (turns, start) = (Arc::<Mutex<Turns>>::default(), Instant::now());
        move |at_s, age_s| Turn {
            turns: turns.clone(),
            own: Last { at: Some(start + Duration::from_secs(at_s)), word: None },
            age: Duration::from_secs(age_s),
        }
    }

    #[tokio::test]
    async fn a_retry_gives_way_to_a_later_request_but_not_to_its_own_first_try() {
        let turn = desk();
        let word = Digest::default();
        assert!(turn(10, 0).since_first_try(word).take(Subject::Order(None)).await.is_ok());
        assert!(turn(12, 3).since_first_try(word).take(Subject::Order(None)).await.is_ok());
        assert!(turn(13, 0).take(Subject::Order(None)).await.is_ok());
        assert!(turn(14, 4).since_first_try(word).take(Subject::Order(None)).await.is_err());
    }

    #[tokio::test]
    async fn old_subjects_are_forgotten_and_still_overrule_what_came_before() {
        let turn = desk();
        let session = |number: u64| Subject::Session(number.to_string());
        for number in 1..=2 * MAX_SUBJECTS as u64 {
            assert!(turn(number, 0).take(session(number)).await.is_ok());
        }
        assert_eq!(turn(0, 0).turns.lock().unwrap().last.len(), MAX_SUBJECTS);
        assert!(turn(0, 0).take(session(1)).await.is_err());
        assert!(turn(9000, 0).take(session(1)).await.is_ok());
    }
}

//! Keeps a bank's words on one thing in the order in which their requests came.
//!
//! A request with a large job takes long to read, and runs on when its client has gone. It must not
//! then undo the `cancel` that followed it. No request outlives the process, so memory is enough.

use crate::api::{Code, Problem};
use axum::{
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
};
use tokio::sync::{Mutex as Gate, OwnedMutexGuard};

/// What a word is on.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Subject {
    Session(String),
    /// The standing order of a prefix, or without one the bank's only order.
    Order(Option<String>),
    Roster,
}

#[derive(Default)]
pub(super) struct Turns {
    next: AtomicU64,
    /// The number of the last request that has spoken on each subject.
    last: Mutex<BTreeMap<Subject, Arc<Gate<u64>>>>,
}

/// A request's place in the order of arrival.
#[derive(Clone)]
pub(super) struct Turn(Arc<Turns>, u64);

impl Turn {
    /// Refuses this request if a later one has spoken on the subject. Others wait until the guard goes.
    pub async fn heed(&self, subject: Subject) -> Result<OwnedMutexGuard<u64>, Problem> {
        let gate = {
            let mut gates = self.0.last.lock().expect("the lock is not poisoned");
            gates.entry(subject).or_default().clone()
        };
        let last = gate.lock_owned().await;
        let cause =
            "a request that came after this one has overruled it, so it was not carried out";
        if *last > self.1 { Err(Problem::new(Code::Conflict, cause)) } else { Ok(last) }
    }

    /// The same, for a request that speaks on the subject itself.
    pub async fn take(&self, subject: Subject) -> Result<OwnedMutexGuard<u64>, Problem> {
        let mut last = self.heed(subject).await?;
        *last = self.1;
        Ok(last)
    }
}

/// Gives a request its [`Turn`], before its body is read.
pub(super) async fn number(
    State(turns): State<Arc<Turns>>,
    mut request: Request,
    next: Next,
) -> Response {
    let number = turns.next.fetch_add(1, Ordering::Relaxed);
    request.extensions_mut().insert(Turn(turns, number));
    next.run(request).await
}

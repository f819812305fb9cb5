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
    /// The holidays of a prefix's order. Changes of those merge, so none overrules another.
    Holidays(String),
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
    async fn wait_for(&self, subject: Subject) -> OwnedMutexGuard<u64> {
        let gate = {
            let mut gates = self.0.last.lock().expect("the lock is not poisoned");
            gates.entry(subject).or_default().clone()
        };
        gate.lock_owned().await
    }

    /// Notes that this request speaks on the subject, whichever others have.
    pub async fn join(&self, subject: Subject) {
        let mut last = self.wait_for(subject).await;
        *last = self.1.max(*last);
    }

    /// Refuses this request if a later one has spoken on the subject. Others wait until the guard goes.
    pub async fn heed(&self, subject: Subject) -> Result<OwnedMutexGuard<u64>, Problem> {
        let last = self.wait_for(subject).await;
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

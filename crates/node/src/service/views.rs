//! What the threads show of themselves.

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tidewater_base::{DiskError, PartySet, Roster};
use tidewater_log::Status;

/// The log's status after its last turn.
#[derive(Clone, Default)]
pub(crate) struct LogView {
    pub status: Status,
    /// Since when it has been waiting for peers without reaching a new round.
    pub waiting_since: Option<Instant>,
}

impl LogView {
    pub fn advance(&mut self, status: Status) {
        let moved = (status.founded, status.round) != (self.status.founded, self.status.round);
        let since = self.waiting_since.filter(|_| !moved).unwrap_or_else(Instant::now);
        self.waiting_since = (!status.waiting_for.is_empty()).then_some(since);
        self.status = status;
    }
}

/// What operators see of a candidate.
pub(crate) struct CandidateView {
    pub roster: Arc<Roster>,
    pub waiting_for: Mutex<PartySet>,
}

impl CandidateView {
    /// The members of the new roster that its founding has not heard enough from.
    pub fn waiting_for(&self) -> PartySet {
        *self.waiting_for.lock().expect("the view's lock is not poisoned")
    }
}

/// Where a loop's time goes.
#[derive(Default)]
pub(crate) struct Meter {
    turns: AtomicU64,
    compute_us: AtomicU64,
    commit_us: AtomicU64,
}

impl Meter {
    /// Commits a turn whose first input came at `began`.
    pub fn commit(
        &self,
        began: Instant,
        commit: impl FnOnce() -> Result<(), DiskError>,
    ) -> Result<(), DiskError> {
        let computed = Instant::now();
        commit()?;
        self.turns.fetch_add(1, Relaxed);
        self.compute_us.fetch_add((computed - began).as_micros() as u64, Relaxed);
        self.commit_us.fetch_add(computed.elapsed().as_micros() as u64, Relaxed);
        Ok(())
    }

    pub fn turns(&self) -> u64 {
        self.turns.load(Relaxed)
    }

    pub fn computing(&self) -> Duration {
        Duration::from_micros(self.compute_us.load(Relaxed))
    }

    pub fn committing(&self) -> Duration {
        Duration::from_micros(self.commit_us.load(Relaxed))
    }
}

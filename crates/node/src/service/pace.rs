//! Batching and timing, the same for both driver loops.

use std::{
    sync::{
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::Receiver,
    },
    time::{Duration, Instant},
};
use tidewater_base::{Disk, DiskError};

/// The most inputs between two turns, so that a flood cannot put a turn off for ever.
const MAX_BATCH: usize = 4096;

/// Waits up to `patience` for a first input, then yields it and those that are queued behind it.
pub(super) fn batch<T>(inbox: &Receiver<T>, patience: Duration) -> impl Iterator<Item = T> {
    inbox.recv_timeout(patience).ok().into_iter().chain(inbox.try_iter()).take(MAX_BATCH)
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
    pub(super) fn commit(&self, began: Instant, disk: &mut dyn Disk) -> Result<(), DiskError> {
        let computed = Instant::now();
        disk.commit()?;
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

//! Waiting for space on a full disk.
//!
//! A write that finds no space has changed nothing that a commit names, so it can be tried again. Until it succeeds
//! its commit is not durable, and so nothing that rests on it is released. A failed sync is never tried again.

use std::{
    io::{self, ErrorKind},
    sync::{
        Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

const PAUSE: Duration = Duration::from_millis(100);

static IS_PATIENT: AtomicBool = AtomicBool::new(false);
/// When each write that is waiting began to.
static WAITING: Mutex<Vec<Instant>> = Mutex::new(Vec::new());

/// Says whether this process's stores wait on a full disk. Otherwise they fail, as do the writes that are waiting.
pub fn wait_for_space(is_patient: bool) {
    IS_PATIENT.store(is_patient, Relaxed);
}

/// For how long some write of this process has waited for space, if one does.
pub fn full_for() -> Option<Duration> {
    waiting().iter().map(Instant::elapsed).max()
}

fn waiting() -> MutexGuard<'static, Vec<Instant>> {
    WAITING.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Runs a write, and again for as long as it should wait for space.
pub(crate) fn patiently<T>(mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let must_wait = |outcome: &io::Result<T>| {
        let kind = outcome.as_ref().err().map(io::Error::kind);
        matches!(kind, Some(ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
            && IS_PATIENT.load(Relaxed)
    };
    let mut outcome = write();
    if must_wait(&outcome) {
        tracing::error!("the disk is full, so this node waits; free some space");
        let since = Instant::now();
        waiting().push(since);
        while must_wait(&outcome) {
            thread::sleep(PAUSE);
            outcome = write();
        }
        let mut all = waiting();
        all.iter().position(|other| *other == since).map(|own| all.swap_remove(own));
    }
    outcome
}

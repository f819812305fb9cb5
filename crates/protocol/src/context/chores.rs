//! Computations that would hold a turn up for seconds, and that the driver does beside the engine.

use std::sync::{Arc, Weak, mpsc};

/// A long computation. It reads and writes nothing but what it holds.
pub struct Chore {
    /// Which threads it is for.
    pub kind: ChoreKind,
    work: Box<dyn FnOnce() + Send>,
}

/// The chores of one kind share their threads, and never wait for those of another.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ChoreKind {
    /// This bank's book, or another piece of its own work.
    Own,
    /// The check of a bank's long book. A hundred may be due at once.
    Check,
}

impl Chore {
    pub(super) fn new<T: Send + 'static>(
        kind: ChoreKind,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> (Self, ChoreResult<T>) {
        let ((done, result), running) = (mpsc::channel(), Arc::new(()));
        let awaited = ChoreResult { result, running: Arc::downgrade(&running) };
        (Self { kind, work: Box::new(move || drop((done.send(work()), running))) }, awaited)
    }

    /// Does it, on any thread. The engine finds the result in its next turn.
    pub fn run(self) {
        (self.work)()
    }
}

/// The result of a chore, once that is done.
pub(crate) struct ChoreResult<T> {
    result: mpsc::Receiver<T>,
    running: Weak<()>,
}

impl<T> ChoreResult<T> {
    pub fn take(&self) -> Option<T> {
        self.result.try_recv().ok()
    }

    pub fn is_running(&self) -> bool {
        self.running.strong_count() > 0
    }
}

//! The handle by which a test starts a lie, and learns that it was told.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};

/// Starts a party's lies. Clones share their state, so give one to its engine and one to its log.
#[derive(Clone, Debug, Default)]
pub struct Switch {
    on: Arc<AtomicBool>,
    fired: Arc<AtomicBool>,
}

impl Switch {
    /// The party is honest until this is called.
    pub fn turn_on(&self) {
        self.on.store(true, SeqCst);
    }

    /// Whether a false message or vote was handed to the driver, or a due one was withheld.
    pub fn fired(&self) -> bool {
        self.fired.load(SeqCst)
    }

    pub(crate) fn is_on(&self) -> bool {
        self.on.load(SeqCst)
    }

    pub(crate) fn fire(&self) {
        self.fired.store(true, SeqCst);
    }
}

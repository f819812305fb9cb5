//! Counts the bytes of messages for as long as they are alive.

use mio::Waker;
use std::{
    fmt,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

/// Added to each message's length, so that a flood of empty ones is bounded too.
const BOOKKEEPING: usize = 128;

/// A count of bytes with a cap.
pub(crate) struct Meter {
    bytes: AtomicUsize,
    cap: usize,
    /// Woken when the count falls below the cap.
    waker: Arc<Waker>,
}

impl Meter {
    pub fn new(cap: usize, waker: &Arc<Waker>) -> Arc<Self> {
        Arc::new(Self { bytes: AtomicUsize::new(0), cap, waker: waker.clone() })
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(Ordering::Acquire)
    }

    pub fn is_full(&self) -> bool {
        self.bytes() >= self.cap
    }

    pub fn charge(self: &Arc<Self>, len: usize) -> Permit {
        let bytes = len + BOOKKEEPING;
        self.bytes.fetch_add(bytes, Ordering::AcqRel);
        Permit { meter: self.clone(), bytes }
    }
}

/// Counts a message against its sender's allowance until dropped. While a peer has used up its
/// allowance in a lane, no more is read from it in that lane.
pub struct Permit {
    meter: Arc<Meter>,
    bytes: usize,
}

impl Drop for Permit {
    fn drop(&mut self) {
        let before = self.meter.bytes.fetch_sub(self.bytes, Ordering::AcqRel);
        if before >= self.meter.cap && before - self.bytes < self.meter.cap {
            // A failed wake-up only delays the driver until its next tick.
            let _ = self.meter.waker.wake();
        }
    }
}

impl fmt::Debug for Permit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Permit({})", self.bytes)
    }
}

//! Spaces out the turns that look over the whole ledger, in proportion to its size. Their share of
//! the time then does not grow with a session's volume.

use crate::{Ledger, Limits};
use std::time::Duration;

/// Each time this many dealings and blobs more are in the ledger, the gap grows by a step.
const ENTRIES_PER_STEP: usize = 128;
const STEPS_PER_GRACE: u32 = 128;

#[derive(Default)]
pub(crate) struct Review {
    owed: bool,
    allowed: Duration,
}

impl Review {
    /// Whether this turn is a review.
    pub fn begins(
        &mut self,
        now: Duration,
        changed: bool,
        ledger: &Ledger,
        limits: &Limits,
    ) -> bool {
        self.owed |= changed;
        let begins = self.owed && now >= self.allowed;
        if begins {
            let sessions = ledger.sessions.values();
            let entries: usize = sessions.map(|s| s.dealings.len() + s.blobs.len()).sum();
            let gap = limits.grace / STEPS_PER_GRACE * (entries / ENTRIES_PER_STEP) as u32;
            (self.owed, self.allowed) = (false, now + gap);
        }
        begins
    }

    /// When the review that is owed may begin.
    pub fn wake(&self) -> Option<Duration> {
        self.owed.then_some(self.allowed)
    }
}

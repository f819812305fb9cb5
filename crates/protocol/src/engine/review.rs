//! Spaces out the turns that look over the whole ledger, in proportion to its size. Their share of
//! the time then does not grow with a session's volume.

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
        entries: usize,
        grace: Duration,
    ) -> bool {
        self.owed |= changed;
        let begins = self.owed && now >= self.allowed;
        if begins {
            let gap = grace / STEPS_PER_GRACE * (entries / ENTRIES_PER_STEP) as u32;
            self.owed = false;
            self.allowed = now + gap;
        }
        begins
    }

    /// Asks for one, although the ledger has not changed.
    pub fn owe(&mut self) {
        self.owed = true;
    }

    /// When the review that is owed may begin.
    pub fn wake(&self) -> Option<Duration> {
        self.owed.then_some(self.allowed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_change_is_reviewed_once_the_gap_has_passed() {
        let mut review = Review::default();
        let grace = Duration::from_secs(1);
        let mut turn = |ms, changed, entries| {
            let begins = review.begins(Duration::from_millis(ms), changed, entries, grace);
            (begins, review.wake().map(|at| at.as_millis()))
        };
        assert_eq!([turn(0, true, 127), turn(0, true, 8192)], [(true, None); 2]);
        assert_eq!([turn(1, true, 8192), turn(499, false, 8192)], [(false, Some(500)); 2]);
        assert_eq!(turn(500, false, 8192), (true, None));
        assert_eq!(turn(9000, false, 8192), (false, None));
    }
}

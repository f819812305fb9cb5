//! Sounds the uplink once the links are up, with a little padding at the full rate.
//!
//! Otherwise a narrow uplink is learnt from the first transfer, which for a whole round trip is sent
//! up to a hundred times too fast, and must be sent again. A queue lets more through than the
//! uplink carries, so each sounding gives too high a rate. It is repeated while the budget falls.

use std::time::{Duration, Instant};

/// The frames of one sounding, which must be several times what a narrow uplink's queue holds.
const FRAMES: usize = 256;
/// Each link gets at least this many, or its loss could be chance.
const LEAST_FRAMES: usize = 24;
const MAX_SOUNDINGS: u32 = 8;
/// The reports on a sounding are mostly in by this time.
const VERDICT: Duration = Duration::from_secs(2);
/// A fall this long after a sounding is not its doing.
const ECHO: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Sounding {
    count: u32,
    /// When the last was, unless the budget has fallen since.
    last: Option<Instant>,
}

impl Sounding {
    /// Heavy loss that led to no fall is also worth another look: its witnesses may have been busy.
    pub fn is_due(&self, now: Instant, has_lost_much: bool) -> bool {
        let is_doubtful = |last| has_lost_much && (VERDICT..ECHO).contains(&(now - last));
        self.last.is_none_or(is_doubtful) && self.count < MAX_SOUNDINGS
    }

    /// Begins one, and says how many frames each of this many links is to send.
    pub fn begin(&mut self, now: Instant, links: usize) -> usize {
        self.count += 1;
        self.last = Some(now);
        (FRAMES / links).max(LEAST_FRAMES)
    }

    /// Notes that the budget fell.
    pub fn fell(&mut self, now: Instant) {
        self.last.take_if(|last| now - *last < ECHO);
    }

    /// A real transfer teaches more.
    pub fn end(&mut self) {
        self.count = MAX_SOUNDINGS;
    }
}

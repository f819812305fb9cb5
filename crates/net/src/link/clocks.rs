//! What each end of a link says of its clock. Clocks drift, so the greeting's word does not last.
//!
//! Each link also reports its round trip, its resends, its allowed rate in each direction, how long
//! it has been silent, and the peer's release and clock skew. The skew is measured when the link
//! comes up and every 10 s after that, and is good to half a round trip.

use crate::greeting::unix_ms;
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// How often the time is told.
const REPEAT: Duration = Duration::from_secs(10);
/// A reading that was held up shows too early a time. So the latest time of this many counts.
const READINGS: usize = 3;

pub(super) struct Clocks {
    told: Instant,
    is_owed: bool,
    /// When each of the peer's last readings came, and its milliseconds since the Unix epoch.
    heard: VecDeque<(Instant, i64)>,
}

impl Clocks {
    pub fn new(now: Instant) -> Self {
        Self { told: now, is_owed: false, heard: VecDeque::new() }
    }

    pub fn is_due(&self, now: Instant) -> bool {
        now - self.told >= REPEAT
    }

    pub fn tell(&mut self, now: Instant) {
        self.told = now;
        self.is_owed = true;
    }

    /// What the next report carries.
    pub fn take(&mut self) -> Option<i64> {
        std::mem::take(&mut self.is_owed).then(unix_ms)
    }

    pub fn hear(&mut self, now: Instant, theirs: i64) {
        self.heard.truncate(READINGS - 1);
        self.heard.push_front((now, theirs));
    }

    /// What the peer's clock shows now.
    pub fn unix_ms(&self, now: Instant, round_trip: Duration) -> Option<i64> {
        // Its clock has run on since, and for about half a round trip while the reading travelled.
        let by_now = |(at, shown): &(Instant, i64)| {
            shown.saturating_add((now - *at + round_trip / 2).as_millis() as i64)
        };
        self.heard.iter().map(by_now).max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The skew in whole minutes after each reading of a clock that is this many minutes ahead.
    fn skews<const N: usize>(minutes: [i64; N]) -> [i64; N] {
        let now = Instant::now();
        let mut clocks = Clocks::new(now);
        minutes.map(|ahead| {
            clocks.hear(now, unix_ms() + ahead * 60_000);
            (clocks.unix_ms(now, Duration::ZERO).unwrap() - unix_ms() + 30_000).div_euclid(60_000)
        })
    }

    #[test]
    fn the_skew_follows_a_drift_either_way_and_not_one_late_reading() {
        assert_eq!(skews([0, 1, 2]), [0, 1, 2]);
        assert_eq!(skews([0, -1, -2, -3, -4]), [0, 0, 0, -1, -2]);
        assert_eq!(skews([0, -5, 0]), [0, 0, 0]);
    }
}

//! Rate limits. A peer over its limit is delayed, never convicted.

use std::time::Duration;

/// What one signature check, or one message of any kind, costs in bytes.
pub const CHECK_COST: usize = 16 << 10;

/// A leaky bucket of bytes. It may go into debt, so that any single item passes in the end.
#[derive(Clone)]
pub struct Bucket {
    bytes_per_second: u64,
    burst: Duration,
    empty_at: Duration,
}

impl Bucket {
    /// Limits all the work that one of `n` peers causes.
    pub fn for_messages(n: usize) -> Self {
        Self::new((128 << 20) / n, Duration::from_secs(8))
    }

    /// Limits the forks that one of `n` peers may add to our memory and disk.
    pub fn for_forks(n: usize) -> Self {
        Self::new((2 << 20) / n, Duration::from_secs(8))
    }

    fn new(bytes_per_second: usize, burst: Duration) -> Self {
        Self { bytes_per_second: bytes_per_second as u64, burst, empty_at: Duration::ZERO }
    }

    pub fn has_room(&self, now: Duration) -> bool {
        self.empty_at <= now + self.burst
    }

    /// When there will be room for a useful amount again.
    pub fn recovers_at(&self) -> Duration {
        self.empty_at.saturating_sub(self.burst * 7 / 8)
    }

    pub fn charge(&mut self, now: Duration, bytes: usize) {
        let drain = Duration::from_micros(bytes as u64 * 1_000_000 / self.bytes_per_second);
        self.empty_at = self.empty_at.max(now) + drain;
    }
}

/// Collects the earliest time at which a turn is needed.
pub struct Alarm {
    pub now: Duration,
    pub wake: Option<Duration>,
}

impl Alarm {
    /// Whether `time` has come. If not, there will be a turn when it does.
    pub fn is_due(&mut self, time: Duration) -> bool {
        if time > self.now {
            self.wake = Some(self.wake.map_or(time, |wake| wake.min(time)));
        }
        time <= self.now
    }
}

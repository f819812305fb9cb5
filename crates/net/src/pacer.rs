//! Spaces out bytes in time.

use std::time::{Duration, Instant};

/// What a UDP payload costs on the wire beyond its length, with IPv6's larger header.
pub(crate) const PACKET_OVERHEAD: usize = 48;

/// Unused time that may be made up for, so that a late wake-up loses no rate.
const CATCH_UP: Duration = Duration::from_millis(8);

/// Converts Mbit/s to bytes a second.
pub(crate) fn bytes_per_second(mbit_s: u32) -> f64 {
    f64::from(mbit_s) * 125_000.0
}

/// Converts bytes a second to Mbit/s.
pub(crate) fn mbit_s(rate: f64) -> f64 {
    rate / bytes_per_second(1)
}

/// All that a pacer has let go, and the time that took while there was something to send.
#[derive(Clone, Copy, Default)]
pub(crate) struct Spent {
    bytes: f64,
    pub seconds: f64,
}

impl Spent {
    /// The same, had it taken so many seconds more.
    pub fn slowed_by(self, seconds: f64) -> Self {
        Self { seconds: self.seconds + seconds, ..self }
    }

    /// The bytes a second from an earlier reading to this one.
    pub fn pace_since(self, earlier: Self) -> f64 {
        (self.bytes - earlier.bytes) / (self.seconds - earlier.seconds).max(1e-9)
    }
}

/// Lets a sender go first and pay afterwards, since a burst's size is known only once it is built.
pub(crate) struct Pacer {
    /// Bytes a second.
    pub rate: f64,
    /// When everything sent so far is paid for.
    pub free_at: Instant,
    pub spent: Spent,
    /// More is waiting, so the time until it goes counts as spent.
    pub backlog: bool,
    /// Since when it has let no time go unused.
    busy_since: Instant,
}

impl Pacer {
    pub fn new(now: Instant, rate: f64) -> Self {
        Self { rate, free_at: now, spent: Spent::default(), backlog: false, busy_since: now }
    }

    /// For how long its whole rate has been in use, once all is paid for.
    pub fn spell(&self) -> Duration {
        self.free_at - self.busy_since
    }

    /// Lets nothing go before this time.
    pub fn pause(&mut self, until: Instant) {
        self.free_at = self.free_at.max(until);
        self.busy_since = self.free_at;
    }

    pub fn pay(&mut self, now: Instant, bytes: usize) {
        // The bytes start where the last ones ended, unless that was too long ago to make up for.
        let start = self.free_at.max(now.checked_sub(CATCH_UP).unwrap_or(now));
        let waited = start - self.free_at;
        if !waited.is_zero() {
            self.busy_since = start;
        }
        let cost = bytes as f64 / self.rate;
        self.spent.bytes += bytes as f64;
        self.spent.seconds += cost + if self.backlog { waited.as_secs_f64() } else { 0.0 };
        self.free_at = start + Duration::from_secs_f64(cost);
    }
}

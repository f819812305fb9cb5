//! What a receiver tells the sender about its frames, and when.

use super::serial::after;
use crate::parity::{Reception, Sightings};
use serde::{Deserialize, Serialize};
use std::time::{Duration, Instant};
use tidewater_base::PartySet;

/// Fewer sources than this draw no report, so small messages cost none.
pub(super) const WORTH_REPORTING: u32 = 16;
/// A report waits this long for more to tell.
const DELAY: Duration = Duration::from_millis(40);
/// A frame that waited this long in the socket is a lag, which reports mention for that long.
const LAG: Duration = Duration::from_millis(8);
const LAG_MEMORY: Duration = Duration::from_millis(500);
/// The peer is told our rate again once it has changed by this factor.
const NEW_RATE: f64 = 1.25;

/// A receiver's report on a sender's frames. It travels in a QUIC datagram, so it is the peer's
/// word. Each replaces all before it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    /// The sources that were let go or given up, and those of them that came by themselves.
    pub passed: u32,
    pub arrived: u32,
    /// The sources up to the furthest, and those up to the end of the last gap.
    pub seen: Sightings,
    pub seen_to_gap: Sightings,
    /// The sources that were lost in runs, the serial number after the last run, and the longest
    /// run of late.
    pub lost_in_runs: u32,
    pub run_end: u32,
    pub longest_run: u8,
    /// The furthest source that came, and when, in microseconds on the receiver's clock.
    pub newest: Option<(u32, u64)>,
    /// Likewise the last source before the first run of missing ones since the last report.
    pub before_gap: Option<(u32, u64)>,
    /// The microseconds by which frames have lately overtaken each other.
    pub disorder: u32,
    pub longest_probe: u16,
    /// The bytes a second at which the reporter may send on this link.
    pub rate: u64,
    /// The most bytes a second that it has taken in from all its peers.
    pub intake: u64,
    /// Whether the receiver has lately been slow to read its socket, which may have overflowed.
    pub lagged: bool,
    /// Whether the receiver wants a report in return.
    pub asks: bool,
    /// Now and then, the parties that the reporter cannot reach.
    pub unreached: Option<PartySet>,
    /// Now and then, its clock, in milliseconds since the Unix epoch.
    pub unix_ms: Option<i64>,
}

pub(crate) struct Reporter {
    origin: Instant,
    last: Report,
    due: Option<Instant>,
    asks: bool,
    lagged_at: Option<Instant>,
}

impl Reporter {
    pub fn new(now: Instant) -> Self {
        Self { origin: now, last: Report::default(), due: None, asks: false, lagged_at: None }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.due
    }

    pub fn is_due(&self, now: Instant) -> bool {
        self.due.is_some_and(|due| due <= now)
    }

    /// Notes that the socket is read at `now`, and that a frame had come at `at`.
    pub fn read(&mut self, now: Instant, at: Instant) {
        if now > at + LAG {
            self.lagged_at = Some(now);
        }
    }

    /// Plans a report.
    pub fn owe(&mut self, now: Instant) {
        self.due.get_or_insert(now + DELAY);
    }

    /// Plans one if enough has come since the last.
    pub fn see(&mut self, now: Instant, progress: Reception) {
        let is_news = |now: u32, then: u32| after(now, then) >= WORTH_REPORTING;
        let told = self.last.newest.map_or(0, |(serial, _)| serial);
        if is_news(progress.passed, self.last.passed)
            || progress.newest.is_some_and(|(serial, _)| is_news(serial, told))
            || progress.longest_probe > 0
        {
            self.owe(now);
        }
    }

    /// Whether the peer has yet to hear of this rate.
    pub fn is_new(&self, rate: f64) -> bool {
        !(rate / NEW_RATE..rate * NEW_RATE).contains(&(self.last.rate as f64))
    }

    /// Makes the next report due now, and has it ask for one.
    pub fn ask(&mut self, now: Instant) {
        self.due = Some(now);
        self.asks = true;
    }

    pub fn report(&mut self, now: Instant, progress: Reception, rate: f64) -> Report {
        let micros = |at: Instant| at.saturating_duration_since(self.origin).as_micros() as u64;
        self.last = Report {
            passed: progress.passed,
            arrived: progress.arrived,
            seen: progress.seen,
            seen_to_gap: progress.seen_to_gap,
            lost_in_runs: progress.lost_in_runs,
            run_end: progress.run_end,
            longest_run: progress.longest_run,
            newest: progress.newest.map(|(serial, at)| (serial, micros(at))),
            before_gap: progress.before_gap.map(|(serial, at)| (serial, micros(at))),
            disorder: progress.disorder.as_micros() as u32,
            longest_probe: progress.longest_probe as u16,
            rate: rate as u64,
            intake: 0,
            lagged: self.lagged_at.is_some_and(|at| now - at < LAG_MEMORY),
            asks: self.asks,
            unreached: None,
            unix_ms: None,
        };
        self.due = None;
        self.asks = false;
        self.last
    }
}

#[cfg(test)]
tidewater_golden::pin!(format::<Report>("link-report"));

//! How the network's thread waits. Being woken costs more than a small packet does.

use std::{
    thread,
    time::{Duration, Instant},
};

/// A nap must be too short to matter beside the nearest peer's round trip.
const NAPS_PER_ROUND_TRIP: u32 = 32;
const MAX_NAP: Duration = Duration::from_millis(3);
/// While only the log runs, naps are this many times as long. They stay under the lag that a
/// receiver reports, and a command or a timer ends them.
const CALM_NAPS: f64 = 2.4;
/// The time without other traffic after which only the log is held to run.
const CALM: Duration = Duration::from_millis(200);
const NAPS_PER_GRID_STEP: u32 = 8;
/// A wait that ends within this found its work ready.
const AT_ONCE: Duration = Duration::from_micros(200);
/// A nap that gathers nothing costs a second wake-up. For work that comes at random, naps pay once
/// this share of them would gather some: 1 − 1/e, at which a nap gathers one piece on average.
const BREAK_EVEN: f64 = 0.63;
/// The share of naps that would gather some work is averaged over about this many waits.
const MEMORY: f64 = 8.0;

#[derive(Default)]
pub(crate) struct Rest {
    nap: Duration,
    /// The share of recent waits that were no longer than a nap.
    short: f64,
    /// When there was last more traffic than the log makes.
    stirred: Option<Instant>,
}

impl Rest {
    pub fn fit(&mut self, nearest_round_trip: Duration) {
        self.nap = (nearest_round_trip / NAPS_PER_ROUND_TRIP).min(MAX_NAP);
    }

    pub fn stir(&mut self, now: Instant) {
        self.stirred = Some(now);
    }

    /// Puts a timer that is not urgent off to a time that others share. `later` is such a time.
    pub fn align(&self, due: Instant, later: Instant) -> Instant {
        let step = (self.nap * NAPS_PER_GRID_STEP).as_nanos().max(1);
        // The shared times lie whole steps before `later`. This is the first from `due` on.
        due + Duration::from_nanos(((later - due).as_nanos() % step) as u64)
    }

    /// Waits by `poll` until `wake` at most. A busy thread first takes a nap that nothing interrupts,
    /// and then deals with all that has gathered. Its turn began at `began`.
    pub fn wait(&mut self, began: Instant, wake: Instant, poll: impl FnOnce(Duration)) {
        if wake <= began {
            return poll(Duration::ZERO);
        }
        let is_calm = self.stirred.is_none_or(|at| began - at > CALM);
        let nap = if is_calm { self.nap.mul_f64(CALM_NAPS) } else { self.nap };
        if self.short > BREAK_EVEN && is_calm {
            thread::park_timeout(wake.min(began + nap) - Instant::now());
        } else if self.short > BREAK_EVEN {
            thread::sleep(nap.saturating_sub(began.elapsed()));
        }
        let start = Instant::now();
        poll(wake - start);
        let is_short = Instant::now() <= start.max(began + nap) + AT_ONCE;
        self.short += (f64::from(u8::from(is_short)) - self.short) / MEMORY;
    }
}

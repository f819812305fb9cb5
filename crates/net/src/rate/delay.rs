//! Reads the queue on a path from its one-way delays.

use super::{least::Least, tally::SOME_QUEUE};
use std::time::{Duration, Instant};

/// The delay is read at least this often, since the two ends' clocks drift apart.
const FRESH: Duration = Duration::from_secs(30);
/// Readings this close together are averaged, over about so many, since jitter scatters them.
const CLOSE: Duration = Duration::from_millis(400);
const MEMORY: u32 = 3;

#[derive(Default)]
pub(super) struct Delay {
    least: Least<i64>,
    /// The last reading's time, and how far it was above the least.
    last: Option<(Instant, Duration)>,
    pub queue: Duration,
    /// Two readings in a row and the average show no sign of a queue, so none can have caused a loss.
    pub calm: bool,
}

impl Delay {
    /// Notes that the least delay is at most this, in microseconds from any origin. Says whether it
    /// had been much too high.
    pub fn bound(&mut self, now: Instant, delay: i64) -> bool {
        let before = self.least.get();
        let least = self.least.add(now, delay);
        before.is_some_and(|before| before - least > SOME_QUEUE.as_micros() as i64 / 2)
    }

    /// The least that a delay would be on a path without this much jitter.
    pub fn without_jitter(&self, delay: i64, jitter: Duration) -> i64 {
        (delay - jitter.as_micros() as i64).max(self.least.get().unwrap_or(delay))
    }

    /// How far a delay is above the least.
    pub fn above_least(&self, delay: i64) -> Duration {
        Duration::from_micros((delay - self.least.get().unwrap_or(delay)) as u64)
    }

    /// Takes a delay that the path alone caused.
    pub fn read(&mut self, now: Instant, delay: i64) {
        self.least.add(now, delay);
        let above = self.above_least(delay);
        let last = self.last.filter(|(at, _)| now - *at < CLOSE);
        self.last = Some((now, above));
        self.queue = last.map_or(above, |_| (self.queue * (MEMORY - 1) + above) / MEMORY);
        // A report's losses may be from before its reading, when a queue that has just drained stood.
        self.calm = above.max(self.queue).max(last.map_or(above, |(_, last)| last)) <= SOME_QUEUE;
    }

    /// Takes no lasting delay for a new route just now.
    pub fn keep_least(&mut self, now: Instant) {
        self.least.keep(now);
    }

    pub fn least(&self) -> Option<i64> {
        self.least.get()
    }

    pub fn has_reading(&self) -> bool {
        self.least.get().is_some()
    }

    /// A queue shows only beside a recent reading with none.
    pub fn is_stale(&self, now: Instant) -> bool {
        self.last.is_none_or(|(at, _)| now - at > FRESH)
    }
}

#[cfg(test)]
mod tests {
    use super::{super::tally::STANDING_QUEUE, *};
    use rand::{Rng, SeedableRng, rngs::StdRng};

    /// How many of 200 readings show a standing queue, after one with none.
    fn queued(mut above_ms: impl FnMut() -> i64) -> usize {
        let start = Instant::now();
        let mut delay = Delay::default();
        delay.read(start, 0);
        let shows = |step: &u64| {
            delay.read(start + Duration::from_millis(45 * step), 1000 * above_ms());
            delay.queue > STANDING_QUEUE
        };
        (1..=200).filter(shows).count()
    }

    #[test]
    fn losses_are_no_chance_while_a_queue_has_only_just_drained() {
        let start = Instant::now();
        let mut delay = Delay::default();
        let calm = [0, 50, 50, 50, 50, 3, 3, 3, 3, 3].map(|above_ms: i64| {
            delay.read(start, 1000 * above_ms);
            delay.calm
        });
        assert!(calm[0] && !calm[6] && calm[9], "{calm:?}");
    }

    #[test]
    fn jitter_is_no_queue_and_a_restless_queue_is_one() {
        let mut rng = StdRng::seed_from_u64(1);
        assert!(queued(|| rng.random_range(0..30)) < 4);
        assert!(queued(|| rng.random_range(20..50)) > 190);
    }
}

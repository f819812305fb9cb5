//! The least of some recent readings.

use std::time::{Duration, Instant};

/// A reading is forgotten after one or two of these, in case the route has changed.
const PERIOD: Duration = Duration::from_secs(10);

/// The least readings of this period and of the last one that had any, and when this one began.
pub(crate) struct Least<T>(Option<([T; 2], Instant)>);

impl<T> Default for Least<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T: Copy + Ord> Least<T> {
    /// Adds a reading, and returns the least.
    pub fn add(&mut self, now: Instant, reading: T) -> T {
        let ([this, last], began) = self.0.get_or_insert(([reading; 2], now));
        if now - *began > PERIOD {
            *last = *this;
            *this = reading;
            *began = now;
        }
        *this = reading.min(*this);
        (*this).min(*last)
    }

    /// Forgets nothing for another period.
    pub fn keep(&mut self, now: Instant) {
        self.0.iter_mut().for_each(|(_, began)| *began = now);
    }

    pub fn get(&self) -> Option<T> {
        self.0.map(|([this, last], _)| this.min(last))
    }
}

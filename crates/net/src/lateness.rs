//! Remembers when the thread was late with packets, whose delays then say nothing about the path.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

pub(crate) const LATE: Duration = Duration::from_millis(12);
const REMEMBERED: usize = 64;

/// Spans of the times at which such packets were made.
#[derive(Default)]
pub(crate) struct Lateness {
    spans: VecDeque<(Instant, Instant)>,
    /// When the last span's packets left.
    left: Option<Instant>,
}

impl Lateness {
    /// Notes that packets which were made at `made`, and due at `due`, have left by `now`.
    pub fn note(&mut self, made: Instant, due: Instant, now: Instant) {
        if now - due <= LATE {
            return;
        }
        match self.spans.front_mut().filter(|_| self.left == Some(now)) {
            Some((from, to)) => {
                *from = made.min(*from);
                *to = made.max(*to);
            }
            None => {
                self.spans.truncate(REMEMBERED - 1);
                self.spans.push_front((made, made));
            }
        }
        self.left = Some(now);
    }

    /// Notes that the packets made from one time to another were late. A span that starts alike is replaced.
    pub fn note_span(&mut self, from: Instant, to: Instant) {
        self.spans.pop_front_if(|(start, _)| *start == from);
        self.spans.truncate(REMEMBERED - 1);
        self.spans.push_front((from, to));
    }

    pub fn covers(&self, made: Instant) -> bool {
        self.spans.iter().any(|&(from, to)| (from..=to).contains(&made))
    }
}

//! The engine's one way to wait while answers keep coming, but not for ever.
//!
//! While more than t answers are missing, an honest one is among them, so each answer starts the wait
//! anew. The last t could be liars' that come one by one, so they also share one longer wait.

use super::cx::{Cx, Timer};
use std::time::Duration;

/// As a rule, the last t answers get this many waits between them.
const WAITS: u32 = 3;

/// How long to wait.
#[derive(Clone, Copy)]
pub(crate) struct Patience {
    /// For one more answer.
    pub each: Duration,
    /// For all of the last t.
    pub last: Duration,
}

impl Patience {
    /// The usual patience with this wait for each answer.
    pub fn of(each: Duration) -> Self {
        Self { each, last: each * WAITS }
    }
}

#[derive(Default)]
pub(crate) struct Lull {
    /// The answers at the last look.
    heard: usize,
    next: Timer,
    last: Timer,
}

impl Lull {
    /// Whether to stop waiting for the `missing` answers, now that these many are `heard`. Each of
    /// its waits keeps the length that it began with.
    pub fn is_over(
        &mut self,
        cx: &mut Cx,
        heard: usize,
        missing: usize,
        patience: Patience,
    ) -> bool {
        if heard != self.heard {
            self.heard = heard;
            self.next = Timer::default();
        }
        let are_last = missing <= cx.committee.t();
        cx.after(&mut self.next, patience.each)
            || are_last && cx.after(&mut self.last, patience.last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::{Bench, Station};

    /// The second at which a party of 100 stops waiting, if an answer comes every 0.9 s from when
    /// these many are missing.
    fn stops_at(missing: usize) -> u64 {
        let bench = Bench::among(100, crate::Limits::tiny(), Default::default());
        let mut station = Station::new(&bench, 0);
        let mut lull = Lull::default();
        let patience = Patience::of(Duration::from_secs(1));
        loop {
            let heard = station.now.as_millis() as usize / 900;
            if station.turn(&bench, |cx, _| lull.is_over(cx, heard, missing - heard, patience)) {
                return station.now.as_secs();
            }
            station.now += Duration::from_millis(100);
        }
    }

    #[test]
    fn only_the_last_t_answers_cannot_draw_the_wait_out() {
        assert_eq!([33, 43].map(stops_at), [3, 12]);
    }
}

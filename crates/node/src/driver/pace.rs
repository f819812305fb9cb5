//! Batching and timing of the driver's loops.

use std::{
    sync::mpsc::Receiver,
    time::{Duration, Instant},
};

/// The longest that inputs are taken in before a turn, so that a flood cannot put it off.
const MAX_BATCH: Duration = Duration::from_millis(50);

/// How long it is until `wake`, on a clock that began at `start`. Without one it is for ever.
pub(super) fn time_until(start: Instant, wake: Option<Duration>) -> Duration {
    wake.map_or(Duration::MAX, |at| at.saturating_sub(start.elapsed()))
}

/// Waits up to `patience` for a first input, then yields it and those that are queued behind it.
pub(super) fn batch<T>(inbox: &Receiver<T>, patience: Duration) -> impl Iterator<Item = T> {
    let first = inbox.recv_timeout(patience).ok();
    let began = Instant::now();
    let next = move || if began.elapsed() < MAX_BATCH { inbox.try_recv().ok() } else { None };
    first.into_iter().chain(std::iter::from_fn(next))
}

/// Waits up to `patience` for a first input, and takes all that is queued then, however long it takes to handle.
///
/// With a bound on that time, an engine whose turns are longer would work on an ever older ledger.
pub(super) fn backlog<T>(inbox: &Receiver<T>, patience: Duration) -> Vec<T> {
    inbox.recv_timeout(patience).into_iter().chain(inbox.try_iter()).collect()
}

/// Spaces turns out, so that a steady trickle of inputs is taken in batches.
///
/// A turn looks at all that is pending, however little has come. The cheapest of the recent turns
/// shows what that costs, and the gap keeps it to a small part of a core.
#[derive(Default)]
pub(super) struct Spacing {
    recent: [Duration; 16],
    ended: Option<Instant>,
}

impl Spacing {
    const TIMES_THE_COST: u32 = 32;
    const MAX_GAP: Duration = Duration::from_millis(5);

    /// Notes a turn that has just ended.
    pub(super) fn note(&mut self, cost: Duration) {
        self.recent.rotate_right(1);
        self.recent[0] = cost;
        self.ended = Some(Instant::now());
    }

    fn gap(&self) -> Duration {
        let cheapest = self.recent.into_iter().min().unwrap_or_default();
        Self::MAX_GAP.min(cheapest * Self::TIMES_THE_COST)
    }

    /// Sleeps out the gap after the last turn, or `patience` if that is shorter.
    pub(super) fn wait(&self, patience: Duration) {
        let left = self.ended.map(|ended| self.gap().saturating_sub(ended.elapsed()));
        std::thread::sleep(left.unwrap_or_default().min(patience));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_has_all_that_waited_and_nothing_that_came_while_it_was_handled() {
        let (sender, inbox) = std::sync::mpsc::channel();
        (0..3).for_each(|input| sender.send(input).unwrap());
        let handle = |input| {
            std::thread::sleep(MAX_BATCH);
            sender.send(9).map(|()| input).unwrap()
        };
        assert_eq!(
            Vec::from_iter(backlog(&inbox, Duration::ZERO).into_iter().map(handle)),
            [0, 1, 2]
        );
    }

    #[test]
    fn the_gap_follows_the_cheapest_recent_turn_and_is_capped() {
        let mut spacing = Spacing::default();
        let mut gap_after = |micros, turns| {
            (0..turns).for_each(|_| spacing.note(Duration::from_micros(micros)));
            spacing.gap().as_micros()
        };
        assert_eq!(gap_after(10, 16), 320);
        assert_eq!(gap_after(900_000, 15), 320);
        assert_eq!(gap_after(900_000, 1), 5000);
        assert_eq!(gap_after(10, 1), 320);
    }
}

//! What a party does about authors that sign two blocks in one round.

use crate::quota::{Alarm, Bucket};
use std::time::Duration;
use tidewater_base::{Party, PartySet};

/// How long the first fork is held against its author. It may have been restored from a backup.
const FIRST_PERIOD: Duration = Duration::from_secs(2);
/// Forks that may pile up before an idle party runs rounds just to prune them.
const LITTER_BYTES: usize = 8 << 20;

pub struct Forks {
    /// For each author, how many periods it has been ignored, and when the last one ends.
    periods: Vec<(u32, Duration)>,
    /// What each peer may still pass on. An honest peer may have to pass on anyone's forks.
    allowances: Vec<Bucket>,
    litter: usize,
    authors: PartySet,
}

impl Forks {
    pub fn new(n: usize) -> Self {
        Self {
            periods: vec![Default::default(); n],
            allowances: vec![Bucket::for_forks(n); n],
            litter: 0,
            authors: PartySet::default(),
        }
    }

    /// Every author seen to fork.
    pub fn authors(&self) -> PartySet {
        self.authors
    }

    /// Notes a fork that was found on our own disk.
    pub fn recall(&mut self, author: Party) {
        self.authors.insert(author);
    }

    /// When `from` may next pass on a fork, if not now.
    pub fn blocked_until(&self, now: Duration, from: Party) -> Option<Duration> {
        let allowance = &self.allowances[from];
        (!allowance.has_room(now)).then(|| allowance.recovers_at())
    }

    /// Accounts for a second block in a slot, which `from` passed on.
    pub fn record(&mut self, now: Duration, from: Party, author: Party, size: usize) {
        self.allowances[from].charge(now, size);
        self.litter += size;
        self.authors.insert(author);
        let (count, end) = &mut self.periods[author];
        if now >= *end {
            *end = now + FIRST_PERIOD * (1 << (*count).min(20));
            *count += 1;
        }
    }

    /// Whether enough forks have come since the last yes to be worth pruning.
    pub fn take_litter(&mut self) -> bool {
        let much = self.litter >= LITTER_BYTES;
        if much {
            self.litter = 0;
        }
        much
    }

    /// The authors not to point at.
    pub fn ignored(&self, now: Duration) -> PartySet {
        self.authors.iter().filter(|author| self.periods[*author].1 > now).collect()
    }

    /// Asks for a turn when the next period ends.
    pub fn wake_on_pardon(&self, alarm: &mut Alarm) {
        for author in self.authors.iter() {
            alarm.is_due(self.periods[author].1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_period_doubles_with_each_new_offence() {
        let (mut forks, mut now) = (Forks::new(4), Duration::ZERO);
        for factor in [1, 2, 4, 8] {
            forks.record(now, 0, 2, 1000);
            forks.record(now + FIRST_PERIOD / 2, 1, 2, 1000);
            now += FIRST_PERIOD * factor;
            assert_eq!(forks.ignored(now - Duration::from_millis(1)), PartySet::from_iter([2]));
            assert!(forks.ignored(now).is_empty());
        }
    }
}

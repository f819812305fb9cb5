//! What a party does about authors that sign two blocks in one round.

use crate::Config;
use crate::quota::{Alarm, Bucket, CHECK_COST};
use std::time::Duration;
use tidewater_base::{Committee, Party, PartySet};

/// How long a party puts up with a stalled round rather than point at a forker. It must not grow
/// with the offences: an honest party may have skipped the round, and then the wait is in vain.
const PATIENCE: Duration = Duration::from_secs(2);
/// How long a forker that no round needs is ignored, at first. It may only have been restored from
/// a backup. Each new offence doubles that, up to the longest.
const FIRST_SENTENCE: Duration = Duration::from_secs(128);
const LONGEST_SENTENCE: Duration = Duration::from_secs(8192);

/// What is held against one author.
#[derive(Clone, Default)]
struct Grudge {
    /// Zero before the first offence.
    sentence: Duration,
    until: Duration,
}

pub struct Forks {
    grudges: Vec<Grudge>,
    /// What each peer may still pass on. An honest peer may have to pass on anyone's forks.
    allowances: Vec<Bucket>,
    litter: usize,
    authors: PartySet,
}

impl Forks {
    pub fn new(committee: Committee, config: &Config) -> Self {
        Self {
            grudges: vec![Grudge::default(); committee.n],
            allowances: vec![Bucket::for_forks(committee, config); committee.n],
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
    pub fn record(&mut self, now: Duration, from: Party, author: Party) {
        self.allowances[from].charge(now, CHECK_COST);
        self.litter += 1;
        self.authors.insert(author);
        let grudge = &mut self.grudges[author];
        if now >= grudge.until {
            grudge.sentence = (2 * grudge.sentence).clamp(FIRST_SENTENCE, LONGEST_SENTENCE);
            grudge.until = now + grudge.sentence;
        }
    }

    /// Whether enough forks have come since the last yes to be worth pruning.
    pub fn take_litter(&mut self, config: &Config) -> bool {
        let much = self.litter >= config.littered_forks;
        if much {
            self.litter = 0;
        }
        much
    }

    /// The authors not to point at.
    pub fn ignored(&self, now: Duration) -> PartySet {
        self.authors.iter().filter(|author| self.grudges[*author].until > now).collect()
    }

    /// The ignored authors for whose sake a round that stalled at `since` has waited long enough.
    /// There will be a turn when there are more.
    pub fn pardonable(&self, alarm: &mut Alarm, since: Duration) -> PartySet {
        let ignored = self.ignored(alarm.now);
        let is_due =
            |author: &Party| alarm.is_due(self.grudges[*author].until.min(since + PATIENCE));
        ignored.iter().filter(is_due).collect()
    }

    /// Stops ignoring these authors, until they fork again.
    pub fn pardon(&mut self, authors: PartySet) {
        authors.iter().for_each(|author| self.grudges[author].until = Duration::ZERO);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(1);

    #[test]
    fn the_sentence_doubles_with_each_new_offence_up_to_the_longest() {
        let mut forks = Forks::new(Committee { n: 4 }, &Config::default());
        let mut now = Duration::ZERO;
        for factor in [1, 2, 4, 8, 16, 32, 64, 64] {
            forks.record(now, 0, 2);
            forks.record(now + PATIENCE / 2, 1, 2);
            now += FIRST_SENTENCE * factor;
            assert_eq!(forks.ignored(now - TICK), PartySet::from_iter([2]));
            assert!(forks.ignored(now).is_empty());
        }
    }

    #[test]
    fn a_stalled_round_pardons_after_the_same_wait_every_time() {
        let mut forks = Forks::new(Committee { n: 4 }, &Config::default());
        let mut now = Duration::ZERO;
        for _ in 0..4 {
            forks.record(now, 0, 2);
            let stalled = now + PATIENCE;
            now = stalled + PATIENCE;
            let mut early = Alarm { now: now - TICK, wake: None };
            assert!(forks.pardonable(&mut early, stalled).is_empty());
            assert_eq!(early.wake, Some(now));
            forks.pardon(forks.pardonable(&mut Alarm { now, wake: None }, stalled));
            assert!(forks.ignored(now).is_empty());
        }
    }
}

//! Draws restores that no answer to a hello gives away.

use super::{Draw, plots::Steps};
use crate::{Loss, Milestone, Step, Traffic, ms, set};
use rand::Rng;
use tidewater_base::{Party, PartySet};

impl Draw {
    /// One of the `living` is slow, and has a vote to cast. Enough others to complete its quorum meet
    /// it in turn. Each then loses what it signed there, and catches up with the rest.
    pub(super) fn forgotten_blocks(&mut self, living: PartySet) -> Steps {
        let all = self.committee.all();
        let slow = self.some_of(living, 1);
        let restored = self.some_of(living - slow, self.committee.quorum() - 1);
        let restored: Vec<Party> = restored.iter().collect();

        // An idle log leaves the rest no blocks by which to tell.
        let mut steps = vec![Step::Until(0, Milestone::Opened), Step::Wait(ms(45_000))];
        steps.extend(restored.iter().map(|party| Step::Backup(*party)));
        // It must see the night open to vote, and is cut off before that vote leaves.
        steps.extend(slow.iter().map(|party| Step::Cancel(0, party)));
        steps.push(Step::Starve(slow, Traffic::All));
        for party in restored.repeat(self.dice.random_range(1..=4)) {
            let own = set([party]);
            let outsiders = all - slow - own;
            let loss = if self.one_in(10) { Loss::Empty } else { Loss::Old };
            steps.extend([Step::Starve(outsiders, Traffic::All), Step::Feed(slow)]);
            steps.extend([Step::Wait(ms(5000)), Step::Crash(own), Step::Lose(party, loss)]);
            steps.extend([Step::Starve(slow, Traffic::All), Step::Feed(outsiders)]);
            // It may need the slow party to catch up, so the network relents after a while.
            steps.extend([Step::Restart(own), Step::Recovery(party), Step::Feed(slow)]);
            steps.extend([Step::CaughtUp(party), Step::Starve(slow, Traffic::All)]);
        }
        steps.extend([Step::Until(0, Milestone::Sealed), Step::Feed(slow)]);
        steps
    }
}

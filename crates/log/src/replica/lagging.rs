//! A party that is far behind asks the others to put off their next snapshot. Otherwise each new
//! one could take away what it is fetching.

use crate::wire::{Message, Outbox};
use std::time::Duration;
use tidewater_base::PartySet;

/// How often a laggard repeats its plea, and how long one is heeded.
const REPEAT: Duration = Duration::from_secs(2);
const HEEDED: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Pleas {
    next_own: Duration,
    heeded_until: Duration,
}

impl Pleas {
    /// Asks the peers to put off their next snapshot, unless it has just done so. It sets no timer:
    /// while the log runs there are turns, and an idle one makes no snapshots.
    pub fn plead(&mut self, now: Duration, peers: PartySet, out: &mut Outbox) {
        if self.next_own <= now {
            self.next_own = now + REPEAT;
            out.multicast(peers, &Message::Behind);
        }
    }

    pub fn hear(&mut self, now: Duration) {
        self.heeded_until = now + HEEDED;
    }

    pub fn is_heeding(&self, now: Duration) -> bool {
        now < self.heeded_until
    }
}

//! What each end of a link says of its other links. It is for operators, and decides nothing.

use std::time::{Duration, Instant};
use tidewater_base::PartySet;

/// Reports can be lost, so an outage is told this often, and forgotten a few tellings after the last.
const REPEAT: Duration = Duration::from_secs(2);
const MEMORY: Duration = Duration::from_secs(7);

#[derive(Default)]
pub(super) struct Outages {
    told: Option<(Instant, PartySet)>,
    to_tell: Option<PartySet>,
    heard: Option<(Instant, PartySet)>,
}

impl Outages {
    /// Whether the peer should now be told that we cannot reach these parties.
    pub fn is_due(&self, now: Instant, ours: PartySet) -> bool {
        match self.told {
            None => !ours.is_empty(),
            // The end of an outage is news too, once.
            Some((at, told)) => now - at >= REPEAT && !(told | ours).is_empty(),
        }
    }

    pub fn tell(&mut self, now: Instant, ours: PartySet) {
        self.told = Some((now, ours));
        self.to_tell = Some(ours);
    }

    /// What the next report carries.
    pub fn take(&mut self) -> Option<PartySet> {
        self.to_tell.take()
    }

    pub fn hear(&mut self, now: Instant, theirs: Option<PartySet>) {
        self.heard = theirs.map(|theirs| (now, theirs)).or(self.heard);
    }

    /// The parties whom the peer has lately said that it cannot reach.
    pub fn theirs(&self, now: Instant) -> PartySet {
        self.heard.filter(|(at, _)| now - *at < MEMORY).map(|(_, set)| set).unwrap_or_default()
    }
}

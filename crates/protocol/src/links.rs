//! What the driver tells the engine about the network and the disk on each turn.

use serde::{Deserialize, Serialize};
use std::{ops::RangeInclusive, time::Duration};
use tidewater_base::{Committee, Party, PartySet};

/// Wall clocks that differ by no more than this agree.
pub const TOLERATED_SKEW_MS: u64 = 60_000;

/// How soon an answer should leave. An earlier class goes before a later one, across all peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    /// A round of the protocol waits for it.
    Prompt,
    /// The answer is part of this bank's own book, which nobody else can file.
    Filing,
    /// Anything else that is large.
    Bulk,
    /// The answer is part of a lot's dealing. That starts new work, so it yields to what ends older
    /// lots.
    Dealing,
    /// The answer is part of a filer's book. However many there are, they take at most a fifth of
    /// the link from the stock.
    Carried,
}

impl Urgency {
    /// Every class, most urgent first.
    pub const ALL: [Self; 5] =
        [Self::Prompt, Self::Filing, Self::Bulk, Self::Dealing, Self::Carried];
}

/// The bytes that the engine may still write. By default there is no limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Vacancy {
    /// Before the disk is full, but for a floor that the log and small entries need.
    pub free: u64,
    /// Before it has used all that the bank allows it.
    pub offered: u64,
}

impl Default for Vacancy {
    fn default() -> Self {
        Self { free: u64::MAX, offered: u64::MAX }
    }
}

impl Vacancy {
    /// What is left once so many bytes are written.
    pub fn without(self, bytes: u64) -> Self {
        Self { free: self.free.saturating_sub(bytes), offered: self.offered.saturating_sub(bytes) }
    }
}

/// The state of this party's links and disk. The default has room for everything.
#[derive(Clone, Debug, Default)]
pub struct Links {
    /// The rate at which this party can send to all peers together, if it is known.
    pub uplink_mbit_s: Option<f64>,
    /// Each party's link, in roster order. Missing ones are idle.
    pub peers: Vec<Link>,
    /// The parties whose blocks the log has not seen lately. Their votes will come late.
    pub behind_in_log: PartySet,
    /// Whether at most t peers' wall clocks agree with this party's.
    pub is_clock_doubted: bool,
    /// How far each linked peer's wall clock is ahead of this party's, as far as that is known.
    pub clock_skews_ms: Vec<i64>,
    /// The space on its disk.
    pub vacancy: Vacancy,
}

/// The state of the link to one peer.
#[derive(Clone, Copy, Debug, Default)]
pub struct Link {
    /// The bytes of each [`Urgency`] that are still queued for it.
    pub queued: [usize; Urgency::ALL.len()],
    /// The rate at which it says it can send to this party. A liar may say anything.
    pub incoming_mbit_s: Option<f64>,
    /// The round trip, once it is measured.
    pub rtt: Option<Duration>,
    /// How long ago the last packet came from it.
    pub silent: Duration,
}

impl Links {
    /// The link to `peer`.
    pub fn to(&self, peer: Party) -> Link {
        self.peers.get(peer).copied().unwrap_or_default()
    }

    /// The peers that have been silent for `margin` longer than a quorum has. They may have just
    /// died, although their links are still up.
    pub fn silent(&self, committee: Committee, me: Party, margin: Duration) -> PartySet {
        let others = (0..committee.n).filter(|peer| *peer != me);
        let mut silences: Vec<_> = others.clone().map(|peer| self.to(peer).silent).collect();
        // A quorum has this party and quorum - 1 others, and ranks count from 0.
        let usual = *silences.select_nth_unstable(committee.quorum() - 2).1;
        others.filter(|peer| self.to(*peer).silent > usual + margin).collect()
    }

    /// How long the uplink takes for this many bytes.
    pub fn time_for(&self, bytes: usize) -> Duration {
        let seconds = self.uplink_mbit_s.map_or(0.0, |mbit_s| bytes as f64 * 8e-6 / mbit_s);
        Duration::try_from_secs_f64(seconds).unwrap_or_default()
    }

    /// How long the uplink needs for what is queued of these classes. The t longest queues count only
    /// as much as the next, because peers that do not read say nothing about the uplink.
    pub fn backlog(&self, committee: Committee, classes: RangeInclusive<Urgency>) -> Duration {
        let classes = *classes.start() as usize..=*classes.end() as usize;
        let mut queues: Vec<usize> =
            self.peers.iter().map(|link| link.queued[classes.clone()].iter().sum()).collect();
        queues.sort_unstable();
        let longest = queues.iter().rev().nth(committee.t()).copied().unwrap_or(0);
        self.time_for(queues.iter().map(|bytes| longest.min(*bytes)).sum())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn t_peers_that_do_not_read_make_no_backlog() {
        let backlog = |megabytes: [usize; 4]| {
            let link = |count| Link { queued: [count * 1_000_000; _], ..Link::default() };
            let peers = megabytes.map(link).into();
            let links = Links { uplink_mbit_s: Some(8.0), peers, ..Links::default() };
            links.backlog(Committee { n: 4 }, Urgency::Bulk..=Urgency::Bulk).as_secs_f64().round()
        };
        assert_eq!([backlog([0, 0, 0, 50]), backlog([0, 1, 2, 50])], [0.0, 5.0]);
    }
}

//! The engine's one way to choose among peers: whom to ask, and whom not to count on.
//!
//! Nothing rests on an order. A wrong one costs only time, as every task turns to others in the end.

use super::{cx::Cx, waits::Wait};
use tidewater_base::{Committee, Party, PartySet};

/// A few peers are always slow, so a task asks one more than it needs for each this many of t.
const SPARE_EVERY: usize = 11;

/// How many peers to ask for data beyond those that are needed.
pub(crate) fn spare_peers(committee: Committee) -> usize {
    committee.t().div_ceil(SPARE_EVERY)
}

/// What decides between peers of whom the same is known.
pub(crate) enum Ties {
    /// The tickets of [`Cx::lottery`], which liars cannot foresee.
    Lottery(Vec<u8>),
    /// The parties that follow this party in the roster come first, so that different parties
    /// favour different peers.
    After(Party),
    /// The shortest round trip comes first.
    Nearest,
}

impl Cx<'_> {
    /// The parties that have no link, or have fallen silent on it.
    pub fn gone(&self) -> PartySet {
        let silent = self.links.silent(self.committee, self.me, self.wait(Wait::Death));
        (self.others() - self.io.reachable) | silent
    }

    /// The peers that have been silent for much longer than a quorum. They may have just died.
    pub fn silent(&self) -> PartySet {
        self.links.silent(self.committee, self.me, self.wait(Wait::Silence))
    }

    /// The [restless](super::restless) peers, whose links keep being made anew.
    pub fn restless(&self) -> PartySet {
        let (span, starts) = (self.wait(Wait::Restless), &self.io.reputation.link_starts);
        self.others().iter().filter(|peer| starts[*peer].are_within(span, self.now())).collect()
    }

    /// Whether this party keeps starting again.
    pub fn is_restless(&self) -> bool {
        self.io.reputation.own_starts().are_within(self.wait(Wait::Restless), self.clock.unix)
    }

    /// This party's own suspects, and those whom the ledger has found to lie.
    pub fn suspects(&self) -> PartySet {
        let record = &self.ledger.record;
        let culprits = record.convicts.keys().chain(record.false_complainers.keys());
        self.io.reputation.suspects() | culprits.copied().collect()
    }

    /// The parties to ask for data last: suspects, the restless, and parties that did not get their
    /// own dealing out.
    pub fn doubtful(&self) -> PartySet {
        self.suspects() | self.restless() | self.ledger.record.late_dealers
    }

    /// These parties, from the most to the least likely to answer well and soon.
    ///
    /// The gone come last. Next counts what the caller holds `against` each, where less is better, and
    /// then whether it is doubtful.
    pub fn ranked<K: Ord>(
        &self,
        parties: PartySet,
        against: impl Fn(Party) -> K,
        ties: Ties,
    ) -> Vec<Party> {
        let gone = self.gone();
        let doubtful = self.doubtful();
        let n = self.committee.n;
        let tie = |party: Party| match &ties {
            Ties::Lottery(tickets) => usize::from(tickets[party]),
            // The distance round the circle: 0 for the next party, and n-1 for `first` itself.
            Ties::After(first) => (party + n - 1 - first) % n,
            Ties::Nearest => self.links.to(party).rtt.unwrap_or_default().as_millis() as usize,
        };
        let mut ranked: Vec<_> = parties.iter().collect();
        ranked.sort_by_cached_key(|&party| {
            (gone.contains(party), against(party), doubtful.contains(party), tie(party))
        });
        ranked
    }
}

//! Results that banks no longer keep, or never had.
//!
//! A bank may discard an old result's documents, and keeps its certificate. A party that restores its
//! disk must then not wait for ever for what nobody has. It passes over a result only if no other
//! member serves it, and either all of them or more than t say that they have discarded it.

use crate::{
    runtime::{
        context::{Cx, Timer},
        waits::Wait,
    },
    session::{Request, archive::Place},
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::{Party, PartySet, codec};

/// Room for an encoded [`Horizon`].
const HORIZON_BYTES: usize = 32;

/// What a peer says that it has of one roster's results.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Horizon {
    /// It has discarded no result from this place on.
    pub kept_from: u64,
    /// It has no certificate from this place on.
    pub count: u64,
}

/// What peers keep of one roster's results.
#[derive(Default)]
pub(super) struct Horizons {
    /// For each peer that has answered, the place below which it may have discarded results.
    said: BTreeMap<Party, u64>,
    /// The peers that have said that they lack the next certificate too.
    pub lacking: PartySet,
    /// Below this, those who claimed to have results have had their chance.
    given_up: u64,
    patience: Timer,
}

impl Horizons {
    /// Asks what these peers have. One that has answered is asked again, as that may change.
    pub fn ask(&mut self, cx: &mut Cx, place: Place, peers: PartySet) {
        let request = Request::Horizon(place).into();
        let answers = cx.io.asking.take(&request);
        cx.io.asking.want(request, peers, HORIZON_BYTES);
        for (peer, bytes) in answers {
            let Some(Horizon { kept_from, count }) = codec::decode(&bytes) else { continue };
            self.said.insert(peer, kept_from);
            if count <= place.sequence {
                self.lacking.insert(peer);
            }
        }
    }

    /// Those of these peers that may still have a result, unless it is to be passed over.
    pub fn holders(&mut self, cx: &mut Cx, place: Place, peers: PartySet) -> Option<PartySet> {
        if !self.is_lost(place, peers) {
            self.ask(cx, place, peers);
        }
        let discarders = self.discarders(place);
        let holders = peers - discarders;
        let t = cx.committee.t();
        // Each possible holder gets its turn as a source.
        let patience = cx.wait(Wait::Discarded) + cx.wait(Wait::Source) * holders.len() as u32;
        if discarders.len() > t && cx.after(&mut self.patience, patience) {
            // At most t lie, so an honest peer's horizon is at least the (t+1)th highest.
            let mut horizons: Vec<_> = self.said.values().copied().collect();
            horizons.sort_unstable();
            self.given_up = horizons[horizons.len() - 1 - t];
        }
        (!self.is_lost(place, peers)).then_some(holders)
    }

    /// A result has arrived, or has been passed over.
    pub fn move_on(&mut self) {
        self.patience = Timer::default();
        self.lacking = PartySet::default();
    }

    /// The peers that say that they may have discarded this result.
    pub fn discarders(&self, place: Place) -> PartySet {
        let discarders = self.said.iter().filter(|(_, kept_from)| **kept_from > place.sequence);
        discarders.map(|(peer, _)| *peer).collect()
    }

    fn is_lost(&self, place: Place, peers: PartySet) -> bool {
        place.sequence < self.given_up || peers.is_subset(self.discarders(place))
    }
}

#[cfg(test)]
tidewater_golden::pin!(format::<Horizon>("engine-horizon"));

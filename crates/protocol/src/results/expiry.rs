//! Which peers may still serve a result.
//!
//! A bank may discard an old result's documents, and keeps its certificate. A party that restores its
//! disk must then not wait for ever for what nobody has. So it asks what each peer keeps, and stops
//! counting on those that claim a result and send none of it.

use super::headway::{Headway, Vigil};
use crate::{
    context::{
        cx::{Cx, Timer},
        waits::Wait,
    },
    results::archive::Place,
    session::Request,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::{Party, PartySet, codec};

/// Room for an encoded [`Horizon`].
const HORIZON_BYTES: usize = 32;

/// What a peer says that it has of one roster's results.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Horizon {
    /// From the place that was asked about up to this one, it has only certificates.
    pub kept_from: u64,
    /// The peer has no certificate from this place on.
    pub count: u64,
    /// The asker's bank has joined again, so no member serves its old key any result.
    pub is_refusal: bool,
}

/// What peers keep of one roster's results, which are sought in rising order.
#[derive(Default)]
pub(super) struct Horizons {
    /// For each peer that has answered, the first place that it may keep.
    said: BTreeMap<Party, u64>,
    /// The peers that have said that they lack the present result's certificate too.
    pub lacking: PartySet,
    /// The peers in `lacking` that have said that no member serves this party.
    refusing: PartySet,
    /// The peers that may have had a result, and sent none of it in time.
    pub silent: PartySet,
    /// The peers that have more of the present result than this party can hold. They are as good as without it.
    pub too_long: PartySet,
    /// The peers that have answered since all were last asked.
    heard: PartySet,
    pause: Timer,
    vigil: Vigil,
}

impl Horizons {
    /// Asks what these peers have. One that may have the result is asked again, as that may change.
    pub fn ask(&mut self, cx: &mut Cx, place: Place, peers: PartySet) {
        let request = Request::Horizon(place).into();
        for (peer, bytes) in cx.io.asking.take(&request) {
            self.heard.insert(peer);
            let Some(Horizon { kept_from, count, is_refusal }) = codec::decode(&bytes) else {
                continue;
            };
            self.said.insert(peer, kept_from);
            if count <= place.sequence {
                self.lacking.insert(peer);
            }
            if is_refusal {
                self.refusing.insert(peer);
            }
        }
        if self.is_refused(cx) {
            self.lacking = cx.others();
        }
        if !self.heard.is_empty() && cx.after(&mut self.pause, cx.wait(Wait::Source)) {
            (self.heard, self.pause) = Default::default();
        }
        let unheard = peers - self.heard - self.discarders(place);
        if !unheard.is_empty() {
            cx.io.asking.want(request, unheard, HORIZON_BYTES);
        }
    }

    /// Whether no member serves this party. One of those that say so is honest, so the others would say the same.
    pub fn is_refused(&self, cx: &Cx) -> bool {
        self.refusing.len() > cx.committee.t()
    }

    /// The peers, among these, that may still serve a result, whose fetching has come this far.
    pub fn holders(
        &mut self,
        cx: &mut Cx,
        place: Place,
        peers: PartySet,
        headway: Headway,
    ) -> PartySet {
        self.ask(cx, place, peers - self.silent);
        let holders = peers - self.silent - self.discarders(place);
        // Each gets its turn as a source.
        let patience = cx.wait(Wait::Discarded) + cx.wait(Wait::Source) * holders.len() as u32;
        if !holders.is_empty() && self.vigil.has_lapsed(cx, headway, patience) {
            self.silent = self.silent | holders;
            self.vigil = Vigil::default();
        }
        holders - self.silent
    }

    /// Whether a result that has no holder is gone, and not just out of this party's reach: an honest
    /// peer has discarded it, or all of these have but for some that may be dead.
    pub fn is_gone(&self, cx: &Cx, place: Place, peers: PartySet) -> bool {
        let (discarders, t) = (self.discarders(place), cx.committee.t());
        let may_be_dead = if discarders.is_empty() { 0 } else { t };
        discarders.len() > t || (peers - discarders).len() <= may_be_dead
    }

    /// A result has arrived, or has been passed over.
    pub fn move_on(&mut self) {
        *self =
            Self { said: std::mem::take(&mut self.said), silent: self.silent, ..Self::default() };
    }

    /// The peers that say that they have only this result's certificate, or too much.
    pub fn discarders(&self, place: Place) -> PartySet {
        let discarders = self.said.iter().filter(|(_, kept_from)| **kept_from > place.sequence);
        discarders.map(|(peer, _)| *peer).collect::<PartySet>() | self.too_long
    }
}

#[cfg(test)]
tidewater_golden::pin!(format::<Horizon>("engine-horizon"));

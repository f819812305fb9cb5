//! Holding fragments of the Δ that dealers disperse.
//!
//! One request to a dealer brings this party's fragments of all that it has dispersed for a dealing,
//! and one vote vouches for them. Dealers share no window, so one that serves nothing holds up only
//! its own dealings.
//!
//! A long book's fragments are large, and its dealer has only a few of its blobs at a time. So each of
//! those fragments is asked for alone, once the log has named its blob.

use super::{Fragments, Motion, Slot, Topic, Whole, seeding::Holdouts};
use crate::{
    BlobId, DealingId, Offence, Request,
    context::cx::{Cx, one},
    dispersal::blobs::Blobs,
    ledger::{Dealing, Session},
    member::portion::LotRoom,
};
use bytes::Bytes;
use std::collections::BTreeMap;
use tidewater_base::{Party, PartySet, codec};
use tidewater_sharing::blob;

/// Room for the numbers and lengths around each fragment.
const FRAMING: usize = 32;

#[derive(Default)]
pub(crate) struct Holder {
    /// For each dealing that is not complete.
    consignments: BTreeMap<DealingId, Consignment>,
    /// The dealers that are asked, and the longest answer, by slot and by what this party has.
    asks: BTreeMap<(Slot, PartySet), (PartySet, usize)>,
    /// For each long book, the parties of whose Δ a fragment is asked for.
    long_asks: BTreeMap<DealingId, PartySet>,
    /// The losses that the ledger had logged at the last look.
    losses: usize,
    /// The lots that it keeps fragments of.
    pub room: LotRoom,
    /// Whether it takes no books, as its disk is below the budget and full.
    pub lacks_disk: bool,
}

#[derive(Default)]
struct Consignment {
    /// The parties of whose Δ a fragment has come, whether or not it was good.
    has: PartySet,
    /// Fragments that wait, unread, for the roots that they are checked against.
    parked: BTreeMap<Party, Bytes>,
    /// The parties in this party's latest vote.
    vouched: PartySet,
    /// The newest blob at that time.
    newest: BlobId,
    /// The dealer gave an answer that no honest one gives, and is not asked again.
    is_shunned: bool,
}

impl Holder {
    pub fn advance(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        blobs: &mut Blobs,
        holdouts: Holdouts,
    ) {
        let request = |(slot, has)| Request::In(session.id, Topic::Fragments(slot, has).into());
        let long_request = |id, party: Party| {
            Request::In(session.id, Topic::Piece(Whole::Fragments(id), party as u32).into())
        };
        let mut due = Vec::new();
        for (&(slot, has), (dealers, max_len)) in &mut self.asks {
            for (dealer, bytes) in cx.io.asking.take(&request((slot, has))) {
                dealers.remove(dealer);
                let Some(dealing) = session.dealing_in(slot, dealer) else { continue };
                let Some(consignment) = self.consignments.get_mut(&dealing.id) else { continue };
                let has_news = consignment.take(cx, dealing, &bytes, *max_len);
                if has_news {
                    due.push(dealing);
                }
            }
        }
        for (id, parties) in &mut self.long_asks {
            let known = session.avss.dealings.get(id).zip(self.consignments.get_mut(id));
            let Some((dealing, consignment)) = known else { continue };
            for party in parties.iter() {
                let Some((_, fragment)) = cx.io.asking.take(&long_request(*id, party)).pop() else {
                    continue;
                };
                parties.remove(party);
                consignment.has.insert(party);
                consignment.parked.insert(party, fragment);
                due.push(dealing);
            }
        }
        if cx.changed {
            let fits = |dealing: &&Dealing| match dealing.slot() {
                Slot::Lot(lot) => self.room.takes(&session.preprocessing.lots[&lot]),
                Slot::Input(_) | Slot::Book(_) => !self.lacks_disk,
            };
            due = session.recent_dealings().filter(|it| !it.complete).filter(fits).collect();
            let mut before = std::mem::take(&mut self.consignments);
            // A logged loss takes acks of books back, so fragments that were passed over matter again.
            let losses = session.filers.losses_in_all();
            if self.losses != losses {
                self.losses = losses;
                for book in session.filers.dealings() {
                    before.remove(&book);
                }
            }
            self.consignments
                .extend(due.iter().map(|d| (d.id, before.remove(&d.id).unwrap_or_default())));
            self.asks.clear();
            self.long_asks.clear();
        }
        let gone = if due.is_empty() { PartySet::default() } else { cx.gone() };
        for dealing in due {
            let Some(consignment) = self.consignments.get_mut(&dealing.id) else { continue };
            let lacking = consignment.settle(cx, session, dealing, blobs);
            if session.is_long(dealing.slot()) {
                self.long_asks.insert(dealing.id, lacking - consignment.has);
                continue;
            }
            // What the log is likely to name is fetched while it does.
            let is_winding_up = dealing.is_winding_up(cx.committee);
            let unlikely_to_ack = if is_winding_up { gone | holdouts.all() } else { gone };
            let likely = dealing.unacked(cx.committee) & unlikely_to_ack;
            if !consignment.is_shunned && !((lacking | likely) - consignment.has).is_empty() {
                let (dealers, _) =
                    self.asks.entry((dealing.slot(), consignment.has)).or_insert_with(|| {
                        let delta_len = session.shape_of(dealing).delta_len(cx.committee);
                        let each = blob::fragment_len(cx.committee, delta_len as u64) + FRAMING;
                        // A dealer disperses for at most t parties before its quorum of acks, and
                        // for t after it.
                        (PartySet::default(), each * 2 * cx.committee.t())
                    });
                dealers.insert(dealing.dealer);
            }
        }
        for (key, (dealers, max_len)) in &self.asks {
            cx.io.asking.want(request(*key), *dealers, *max_len);
        }
        for (id, parties) in &self.long_asks {
            let dealing = &session.avss.dealings[id];
            for party in parties.iter() {
                let len = session.blobs[&dealing.dispersed[&party]].root.len;
                let max_len = blob::fragment_len(cx.committee, len);
                cx.io.asking.want(long_request(*id, party), one(dealing.dealer), max_len);
            }
        }
    }
}

impl Consignment {
    /// Parks the fragments in a dealer's answer, and says whether any was new.
    fn take(&mut self, cx: &Cx, dealing: &Dealing, answer: &[u8], max_len: usize) -> bool {
        let answer = codec::decode::<Fragments>(answer);
        if answer.as_ref().is_some_and(|answer| answer.dealing != dealing.id) {
            return false;
        }
        let before = self.has;
        let unacked = dealing.unacked(cx.committee);
        for (party, fragment) in answer.into_iter().flat_map(|answer| answer.fragments) {
            if party >= cx.committee.n || self.has.contains(party) {
                continue;
            }
            self.has.insert(party);
            if unacked.contains(party) {
                self.parked.insert(party, fragment);
            }
        }
        let parked: usize = self.parked.values().map(Bytes::len).sum();
        self.is_shunned |= self.has == before || parked > max_len;
        !self.is_shunned
    }

    /// Saves and vouches for the fragments that the log has named, and returns the parties of whose
    /// named blobs this party still lacks one.
    fn settle(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        dealing: &Dealing,
        blobs: &mut Blobs,
    ) -> PartySet {
        let mut held = PartySet::default();
        let mut lacking = PartySet::default();
        for (&party, &id) in &dealing.dispersed {
            let blob = &session.blobs[&id];
            if let Some(fragment) = self.parked.remove(&party) {
                if blob::verify(cx.committee, &blob.root, cx.me, &fragment) {
                    blobs.fragments.put(cx.disk, id, fragment);
                } else {
                    let evidence = format_args!(
                        "it dispersed a fragment that is not under {}",
                        blob.root.digest
                    );
                    cx.accuse(dealing.dealer, Offence::WrongData, evidence);
                }
            }
            if blob.is_available(cx.committee) {
                continue;
            }
            if !blobs.fragments.has(id) {
                lacking.insert(party);
            } else if !blob.holders.contains(cx.me) {
                held.insert(party);
            }
        }
        if !held.is_subset(self.vouched) {
            self.vouched = held;
            self.newest = dealing.dispersed.values().copied().max().unwrap_or_default();
        }
        if !held.is_empty() {
            cx.motion_on(session, dealing, Motion::Hold(dealing.id, self.vouched, self.newest));
        }
        lacking
    }
}

#[cfg(test)]
tidewater_golden::pin!(format::<Fragments>("engine-fragments"));

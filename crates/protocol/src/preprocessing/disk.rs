//! What a session's stock takes of a member's disk, counted from what the ledger has named.
//!
//! A member can always free a lot's Δ and products, by finishing that lot, so it [takes](crate::member::portion) only
//! as many unfinished lots as it has space for. It cannot free the rest, which the ledger therefore keeps within the
//! session's [reserve](super::reserve).
//!
//! A lot opens only if it fits at its worst. If none does, the session is *cramped*. It then makes only what its
//! evaluation needs, and deals one lot at a time, for which the reserve has a margin.
//!
//! Faults add mainly the fragments of dispersed Δ, which stay for as long as their owner gives no ack. So each dealer
//! must seed the t parties that have its oldest blobs, and a cramped session opens a lot only once no dealer has blobs
//! for more. An honest party acks in the end, so that wait ends. One that never acks is then seeded for good, so all
//! those lots together leave at most the fragments of one.

use super::{Cut, Lot, LotPhase, LotState, LotUse};
use crate::{
    LotId, Purpose,
    ledger::{Blob, BlobKind, Dealing, Env, Session},
};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_algebra::ring::{Demand, Item};
use tidewater_base::{Committee, Digest, Party, PartySet};
use tidewater_sharing::{
    blob::fragment_len,
    dealing::Shape,
    reduction::{Dealt, Layout, Odds, Stage},
};

/// The most bytes that a member saves of one lot's dealings.
pub(super) struct DealingBytes {
    /// Its own Δ, which go when it finishes the lot.
    pub deltas: u64,
    /// Its fragments of t parties' Δ of each dealing.
    pub fragments: u64,
    pub headers: u64,
}

impl DealingBytes {
    pub fn of(committee: Committee, dealt: &Dealt) -> Self {
        let plain = Shape::plain(Digest::default(), 0, dealt.randoms.clone());
        let shape = Shape { random: true, zeros: dealt.zeros.clone(), ..plain };
        let (n, t, delta) = (committee.n as u64, committee.t() as u64, shape.delta_len(committee));
        Self {
            deltas: n * delta as u64,
            fragments: n * t * fragment_len(committee, delta as u64) as u64,
            headers: n * shape.header_len(committee) as u64,
        }
    }
}

/// What the kings publish of these candidates.
pub(super) fn product_bytes(candidates: &Demand) -> u64 {
    let whole = |(item, count): (Item, u64)| (item, count.next_multiple_of(item.unit() as u64));
    let whole = Demand::from_iter(candidates.iter().map(whole));
    if whole.is_empty() { 0 } else { Layout::new(&whole).answer_bytes(Stage::Product) as u64 }
}

/// What stays of these candidates: their items, a fragment of each king's products, and the member's own.
pub(super) fn finished_bytes(committee: Committee, candidates: &Demand) -> u64 {
    let (t, quorum) = (committee.t() as u64, committee.quorum() as u64);
    let items = candidates.iter().map(|(item, count)| Odds::of(item).kept(count) * item.bytes());
    let products = product_bytes(candidates);
    items.fold(products.div_ceil(t + 1) + products.div_ceil(quorum), u64::saturating_add)
}

fn fragment_of(committee: Committee, blob: &Blob) -> u64 {
    fragment_len(committee, blob.root.len) as u64
}

impl Lot {
    /// The most that it adds to [`Session::stock_disk`] at a member that has not finished it.
    pub fn disk_until_finished(&self, committee: Committee) -> u64 {
        let products = |cut: &Cut| (cut.kings.len() + 1) * cut.length(Stage::Product);
        DealingBytes::of(committee, &self.dealt).deltas + self.cut().map_or(0, products) as u64
    }
}

impl Session {
    /// The most that its stock and its checkpoints take of a member that has finished every lot, and has erased nothing
    /// that can still be replayed.
    pub fn stock_disk(&self, committee: Committee) -> u64 {
        let opened = self.blobs.range(self.online.attempt.replayable_blobs());
        let opened: u64 = opened.map(|(_, blob)| fragment_of(committee, blob)).sum();
        opened + self.disk_after(committee, &self.online.attempt.beyond_replay())
    }

    /// What its lots take, or would if nobody could replay the use of this stock. Dispersed Δ count in any case, as the
    /// room for replay has none.
    fn disk_after(&self, committee: Committee, used: &Demand) -> u64 {
        let (lots, tape) = (&self.preprocessing.lots, &self.online.attempt.tape);
        let (mut items, mut begun) = (0, BTreeSet::new());
        for entry in tape.iter().filter(|entry| lots.contains_key(&entry.lot)) {
            let left = entry.spans.iter().filter(|(item, span)| span.end > used.get(**item));
            items += left.map(|(item, span)| (span.end - span.start) * item.bytes()).sum::<u64>();
            begun.extend(entry.is_begun(used).then_some(entry.lot));
        }
        let refilled = self.preprocessing.refill.iter().flat_map(|refill| refill.made.values());
        let is_whole = |lot: &Lot| !lot.is_masks() && !begun.contains(&lot.id);
        let of_lots = lots.values().filter(|lot| is_whole(lot)).map(|lot| {
            let product = lot.cut().map_or(0, |cut| cut.length(Stage::Product)) as u64;
            let fragments = lot.live_kings().len() * fragment_len(committee, product);
            DealingBytes::of(committee, &lot.dealt).headers + product + fragments as u64
        });
        let dispersed = self.dispersed_stock().map(|(.., blob)| fragment_of(committee, blob));
        items + refilled.map(Demand::bytes).chain(of_lots).chain(dispersed).sum::<u64>()
    }

    /// The most that the lots in flight, and a new one, can add to that. A room that holds the whole stock must also
    /// keep that for the rest.
    fn disk_to_come(&self, committee: Committee, new: Option<(&Demand, &Dealt)>) -> u64 {
        let (mut bytes, mut unsealed, mut sealed) = (0, Demand::default(), Demand::default());
        for lot in self.lots_in_flight() {
            if let Some(cut) = lot.cut() {
                sealed.add_all(&cut.candidates, lot.live_kings().len() as u64);
            } else if let LotUse::Stock(candidates) = &lot.usage {
                bytes += DealingBytes::of(committee, &lot.dealt).fragments;
                unsealed.add_all(candidates, 1);
            }
        }
        if let Some((candidates, dealt)) = new {
            let DealingBytes { fragments, headers, .. } = DealingBytes::of(committee, dealt);
            bytes += fragments + headers;
            unsealed.add_all(candidates, 1);
        }
        let made = self.made();
        for (item, demand) in self.terms.demand.iter().filter(|_| self.preprocessing.room.holds_all)
        {
            let lacking = Odds::of(item).candidates(demand.saturating_sub(made.get(item)));
            unsealed.add(item, lacking.saturating_sub(sealed.get(item) + unsealed.get(item)));
        }
        let items = sealed.iter().map(|(item, count)| Odds::of(item).kept(count) * item.bytes());
        bytes + items.sum::<u64>() + finished_bytes(committee, &unsealed)
    }

    /// The bytes for its lots, beside those for the least replay.
    fn room_for_lots(&self, committee: Committee) -> u64 {
        let own = self.preprocessing.room.for_lots.saturating_sub(self.given_back(committee));
        own.saturating_mul(self.stocks())
    }

    /// Whether the stock that is yet to be used fits at its worst, with that of a new lot.
    pub(super) fn fits_disk(&self, committee: Committee, new: Option<(&Demand, &Dealt)>) -> bool {
        let attempt = &self.online.attempt;
        let newest = attempt.checkpoints.last().filter(|_| !self.preprocessing.room.holds_all);
        let used = newest.map_or_else(|| attempt.beyond_replay(), |newest| newest.used.clone());
        self.disk_after(committee, &used) + self.disk_to_come(committee, new)
            <= self.room_for_lots(committee)
    }

    /// Whether all that can be replayed fits beside that.
    pub(crate) fn has_disk_for_replay(&self, committee: Committee) -> bool {
        self.stock_disk(committee) + self.disk_to_come(committee, None)
            <= self.room_for_lots(committee).saturating_add(self.preprocessing.room.for_replay)
    }

    /// The dispersed Δ of its stock, oldest first, each with its lot, its dealing and its owner.
    pub(super) fn dispersed_stock(&self) -> impl Iterator<Item = (&Lot, &Dealing, Party, &Blob)> {
        self.blobs.values().filter_map(|blob| {
            let BlobKind::Delta(id, owner) = blob.kind else { return None };
            let dealing = &self.avss.dealings[&id];
            let Purpose::Lot { lot, .. } = dealing.purpose else { return None };
            let lot = &self.preprocessing.lots[&lot];
            (!lot.is_masks()).then_some((lot, dealing, owner, blob))
        })
    }

    /// For each dealer, the owners of its oldest blobs, up to `most` of them.
    pub(super) fn owners_of_blobs(&self, most: usize) -> BTreeMap<Party, PartySet> {
        let mut owners = BTreeMap::<Party, PartySet>::new();
        for (_, dealing, owner, _) in self.dispersed_stock() {
            let own = owners.entry(dealing.dealer).or_default();
            if own.len() < most {
                own.insert(owner);
            }
        }
        owners
    }

    /// Whether a cramped session may open a lot that its evaluation needs.
    pub(super) fn may_use_margin(&self, env: &Env) -> bool {
        let can_seed_all = |(dealer, owners): (&Party, &PartySet)| {
            owners.len() <= env.committee.t() || env.record.convicts.contains_key(dealer)
        };
        self.lots_in_flight().all(|lot| lot.phase() != LotPhase::Dealing)
            && self.owners_of_blobs(env.committee.n).iter().all(can_seed_all)
    }

    /// Drops the blobs of a lot that nobody needs shares of, with the complaints that would be heard on them.
    pub(super) fn drop_blobs(&mut self, lot: LotId) {
        for id in self.preprocessing.lots[&lot].dealings.values() {
            let Some(dealing) = self.avss.dealings.get_mut(id) else { continue };
            for blob in std::mem::take(&mut dealing.dispersed).values() {
                self.blobs.remove(blob);
            }
            self.avss.complaints.retain(|(_, about), _| about != id);
        }
    }

    /// Forgets what a decided lot was made from.
    pub(super) fn strip_lot(&mut self, id: LotId) {
        let Some(lot) = self.preprocessing.lots.get_mut(&id) else { return };
        let LotState::Decided { good, .. } = &mut lot.state else { return };
        for product in good.values_mut().filter_map(Option::take) {
            self.blobs.remove(&product);
        }
        std::mem::take(&mut lot.dealings).into_values().for_each(|id| self.remove_dealing(id));
    }
}

//! The stockroom: shares extracted from sealed lots.
//!
//! A lot is on disk either as its dealings or as its extracted slices. The first lots stay in the
//! first form, with their slices in memory, which halves what a small or cold session writes.

use super::Vault;
use crate::{
    Id,
    context::Cx,
    ledger::{Lot, LotPhase, LotUse, Session, SliceState},
    storage::{SECRET, Shelf},
};
use bytes::Bytes;
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_algebra::{Field, extract, into_bytes};
use tidewater_base::{Disk, MAX_PARTIES, Party};
use tidewater_sharing::dealing::Key;

pub(super) struct Stockroom {
    /// This party's shares of the slices of lots whose Δ it still has, by lot and king.
    resident: BTreeMap<Id, BTreeMap<Party, Bytes>>,
    /// Its shares of each other slice that it still needs.
    slices: Shelf,
    /// Likewise its shares of the masks, until the answers are no longer needed.
    resident_zeros: BTreeMap<Id, BTreeMap<Party, Bytes>>,
    zeros: Shelf,
    /// A mark for each lot whose slices it has saved.
    extracted: Shelf,
}

fn place(lot: Id, king: Party) -> u64 {
    lot * MAX_PARTIES as u64 + king as u64
}

/// Whether a slice may yet be checked, used or audited.
fn is_needed(lot: &Lot, king: Party) -> bool {
    lot.slices.get(&king).is_none_or(|slice| slice.state != SliceState::Abandoned)
}

/// Whether a slice's masks may yet be used or audited. A debt to an audit lasts for the attempt.
fn needs_zeros(lot: &Lot, king: Party) -> bool {
    lot.phase != LotPhase::Decided || lot.failed.contains(king)
}

impl Stockroom {
    pub fn open(disk: &mut dyn Disk, session: Id) -> Self {
        Self {
            resident: BTreeMap::new(),
            resident_zeros: BTreeMap::new(),
            zeros: Shelf::open(disk, SECRET, session, "zeros"),
            slices: Shelf::open(disk, SECRET, session, "slice"),
            extracted: Shelf::open(disk, SECRET, session, "extracted"),
        }
    }

    pub fn tidy(&mut self, cx: &mut Cx, session: &Session) {
        let next_id = cx.ledger.record.next_id;
        self.resident.retain(|lot, _| session.lots.contains_key(lot));
        self.extracted.retain(cx.disk, |lot| lot >= next_id || session.lots.contains_key(&lot));
        self.resident_zeros.retain(|id, zeros| {
            zeros.retain(|king, _| session.lots.get(id).is_some_and(|lot| needs_zeros(lot, *king)));
            !zeros.is_empty()
        });
        let needs: [fn(&Lot, Party) -> bool; 2] = [is_needed, needs_zeros];
        for (shelf, needs) in [&mut self.slices, &mut self.zeros].into_iter().zip(needs) {
            shelf.retain(cx.disk, |place| {
                let (lot, king) = (place / MAX_PARTIES as u64, place as usize % MAX_PARTIES);
                lot >= next_id || session.lots.get(&lot).is_some_and(|lot| needs(lot, king))
            });
        }
    }

    pub fn is_extracted(&self, lot: Id) -> bool {
        self.resident.contains_key(&lot) || self.extracted.has(lot)
    }

    /// This party's shares of a slice's random sharings, encoded.
    pub fn slice(&self, cx: &mut Cx, lot: Id, king: Party) -> Option<Bytes> {
        match self.resident.get(&lot) {
            Some(slices) => slices.get(&king).cloned(),
            None => self.slices.get(cx.disk, place(lot, king)),
        }
    }

    /// This party's shares of a slice's masks, encoded.
    pub fn zeros(&self, cx: &mut Cx, lot: Id, king: Party) -> Option<Bytes> {
        match self.resident_zeros.get(&lot) {
            Some(zeros) => zeros.get(&king).cloned(),
            None => self.zeros.get(cx.disk, place(lot, king)),
        }
    }

    pub fn erase_slice(&mut self, cx: &mut Cx, lot: Id, king: Party) {
        self.slices.remove(cx.disk, place(lot, king));
    }

    /// This party's shares of a repair lot, which is kept as one slice.
    pub fn masks<F: Field>(&self, cx: &mut Cx, lot: Id) -> Option<Vec<F>> {
        self.slices.elements(cx.disk, place(lot, 0))
    }
}

impl Vault {
    /// Whether this party has its shares of a lot. If not, it seeks the dealings and extracts them.
    pub fn obtain_lot<F: Field>(&mut self, cx: &mut Cx, session: &Session, lot: &Lot) -> bool {
        if self.stock.is_extracted(lot.id) {
            return true;
        }
        let dealings = lot.dealings.values().map(|id| &session.dealings[id]);
        let missing = dealings
            .filter(|dealing| !self.holdings.obtain::<F>(cx, session, &mut self.blobs, dealing))
            .count();
        missing == 0
            && lot.phase != LotPhase::Dealing
            && self.extract::<F>(cx, session, lot).is_some()
    }

    fn extract<F: Field>(&mut self, cx: &mut Cx, session: &Session, lot: &Lot) -> Option<()> {
        let (identity, committee) = (cx.identity, cx.committee);
        let deltas = lot
            .dealings
            .values()
            .map(|id| Some((&session.dealings[id], self.holdings.delta(cx, *id)?)))
            .collect::<Option<Vec<_>>>()?;
        let dealt: Vec<Vec<F>> = deltas
            .into_par_iter()
            .map(|(dealing, delta)| {
                let shape = session.shape_of(dealing);
                Key::own(identity, &shape, &dealing.header).shares(committee, &shape, &delta)
            })
            .collect();
        let (randoms, zeros): (Vec<_>, Vec<_>) =
            dealt.iter().map(|row| row.split_at(lot.length)).unzip();
        let [randoms, zeros] =
            [randoms, zeros].map(|rows| into_bytes(extract(&rows, committee.t())));
        if matches!(lot.usage, LotUse::Repair(..)) {
            self.shelve(cx, lot, [(0, randoms)]);
            return Some(());
        }
        let needed = lot.slices.iter().filter(|(king, _)| is_needed(lot, **king));
        let slices = needed.map(|(king, slice)| {
            let (start, end) = (slice.offset, slice.offset + slice.layout.randoms());
            (*king, randoms.slice(start * F::BYTES..end * F::BYTES))
        });
        let masked = lot.slices.iter().filter(|(king, _)| needs_zeros(lot, **king));
        let masks = masked.map(|(king, slice)| {
            let (start, end) = (slice.mask_offset, slice.mask_offset + slice.layout.masks());
            (*king, zeros.slice(start * F::BYTES..end * F::BYTES))
        });
        self.stock.resident_zeros.insert(lot.id, masks.collect());
        let resident: usize =
            self.stock.resident.values().flat_map(BTreeMap::values).map(Bytes::len).sum();
        if (resident + randoms.len()) as u64 <= cx.limits.window_bytes + cx.limits.lot_bytes {
            self.stock.resident.insert(lot.id, slices.collect());
        } else {
            self.shelve(cx, lot, slices);
        }
        Some(())
    }

    /// Saves these slices and the masks still needed, in place of the lot's dealings.
    fn shelve(&mut self, cx: &mut Cx, lot: &Lot, slices: impl IntoIterator<Item = (Party, Bytes)>) {
        for (king, shares) in slices {
            self.stock.slices.put(cx.disk, place(lot.id, king), shares);
        }
        for (king, shares) in self.stock.resident_zeros.remove(&lot.id).unwrap_or_default() {
            self.stock.zeros.put(cx.disk, place(lot.id, king), shares);
        }
        self.stock.extracted.put(cx.disk, lot.id, Bytes::new());
        self.release_dealings(cx, lot);
    }

    /// An audit may open the dealings of any lot that is wrecked, or may yet be.
    fn release_dealings(&mut self, cx: &mut Cx, lot: &Lot) {
        let sound = lot.phase == LotPhase::Decided && !lot.is_wrecked(cx.committee);
        if sound || matches!(lot.usage, LotUse::Repair(..)) {
            lot.dealings.values().for_each(|dealing| self.holdings.release(cx, *dealing));
        }
    }

    /// Drops the dealings of lots with nothing left on a tape, and keeps only what audits need.
    pub fn clear_spent_lots(&mut self, cx: &mut Cx, session: &Session) {
        let unspent = session
            .attempt
            .tapes
            .iter()
            .zip(self.cursors.erased)
            .flat_map(|(tape, erased)| &tape[erased..]);
        let unspent: BTreeSet<Id> = unspent.map(|entry| entry.lot).collect();
        for lot in session.lots.values().filter(|lot| lot.phase == LotPhase::Decided) {
            if self.stock.extracted.has(lot.id) {
                self.release_dealings(cx, lot);
                continue;
            }
            if unspent.contains(&lot.id) {
                continue;
            }
            let audited = |king: &Party| lot.failed.contains(*king);
            match self.stock.resident.remove(&lot.id) {
                Some(slices) => {
                    self.shelve(cx, lot, slices.into_iter().filter(|(king, _)| audited(king)))
                }
                None if !lot.slices.keys().any(audited) => self.shelve(cx, lot, []),
                None => {}
            }
        }
    }
}

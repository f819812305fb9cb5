//! The stockroom: shares extracted from sealed lots, and the reading of the tape.

use super::{Vault, blobs::Whole};
use crate::{
    Id,
    context::Cx,
    ledger::{Lot, LotPhase, LotUse, Session, SliceState, TapeEntry},
    storage::{SECRET, Shelf},
};
use bytes::Bytes;
use rayon::prelude::*;
use tidewater_algebra::{Field, extract, from_bytes, into_bytes};
use tidewater_base::{Disk, MAX_PARTIES, Party};
use tidewater_program::{Demand, Item, Stock};
use tidewater_sharing::{dealing::Key, reduction};

/// The decided lots that a laggard fetches at once, for each item.
const LOTS_AT_ONCE: usize = 3;

pub(super) struct Stockroom {
    /// This party's shares of each slice that it still needs.
    slices: Shelf,
    /// A mark for each lot that it has extracted, and whose Δ it has dropped.
    extracted: Shelf,
    /// The attempt that the cursors below belong to.
    attempt: Id,
    /// For each tape, the entries that are here or used up.
    ready: [usize; 3],
    /// For each tape, the entries that are used up and erased.
    erased: [usize; 3],
}

fn place(lot: Id, king: Party) -> u64 {
    lot * MAX_PARTIES as u64 + king as u64
}

/// Whether a slice may yet be checked, used or audited.
fn is_needed(session: &Session, lot: &Lot, king: Party) -> bool {
    lot.slices.get(&king).is_none_or(|slice| match slice.state {
        SliceState::Open | SliceState::Good => true,
        SliceState::Failed => session.attempt.audits.get(&king) == Some(&lot.id),
        SliceState::Abandoned => false,
    })
}

impl Stockroom {
    pub fn open(disk: &mut dyn Disk, session: Id) -> Self {
        let (slices, extracted) = (
            Shelf::open(disk, SECRET, session, "slice"),
            Shelf::open(disk, SECRET, session, "extracted"),
        );
        Self { slices, extracted, attempt: 0, ready: [0; 3], erased: [0; 3] }
    }

    pub fn tidy(&mut self, cx: &mut Cx, session: &Session) {
        let next_id = cx.ledger.record.next_id;
        self.extracted.retain(cx.disk, |lot| lot >= next_id || session.lots.contains_key(&lot));
        self.slices.retain(cx.disk, |place| {
            let (lot, king) = (place / MAX_PARTIES as u64, place as usize % MAX_PARTIES);
            lot >= next_id
                || session.lots.get(&lot).is_some_and(|lot| is_needed(session, lot, king))
        });
    }

    pub fn is_extracted(&self, lot: Id) -> bool {
        self.extracted.has(lot)
    }

    /// This party's shares of a slice's random sharings, encoded.
    pub fn slice(&self, cx: &mut Cx, lot: Id, king: Party) -> Option<Bytes> {
        self.slices.get(cx.disk, place(lot, king))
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
        let randoms = into_bytes(extract(
            &dealt.iter().map(Vec::as_slice).collect::<Vec<_>>(),
            committee.t(),
        ));
        if matches!(lot.usage, LotUse::Repair(..)) {
            self.stock.slices.put(cx.disk, place(lot.id, 0), randoms.clone());
        }
        for (king, slice) in lot.slices.iter().filter(|(king, _)| is_needed(session, lot, **king)) {
            let own = randoms
                .slice(slice.offset * F::BYTES..(slice.offset + slice.layout.randoms()) * F::BYTES);
            self.stock.slices.put(cx.disk, place(lot.id, *king), own);
        }
        self.stock.extracted.put(cx.disk, lot.id, Bytes::new());
        lot.dealings.values().for_each(|dealing| self.holdings.release(cx, *dealing));
        Some(())
    }

    /// Erases the slices that were used up before `floor`, and seeks those that come after `used`.
    pub fn stock_up<F: Field>(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        floor: Demand,
        used: Demand,
    ) {
        if std::mem::replace(&mut self.stock.attempt, session.attempt.id) != session.attempt.id {
            (self.stock.ready, self.stock.erased) = Default::default();
        }
        for item in Item::ALL {
            let (index, tape) = (item as usize, &session.attempt.tapes[item as usize]);
            while let Some(entry) =
                tape.get(self.stock.erased[index]).filter(|entry| entry.span.end <= floor[index])
            {
                self.stock.slices.remove(cx.disk, place(entry.lot, entry.king));
                self.blobs.wholes.remove(cx.disk, product(session, entry));
                self.stock.erased[index] += 1;
            }
            let window = if session.terms.cold {
                session.items_in(item, cx.limits.window_bytes)
            } else {
                u64::MAX
            };
            let mut position = self.stock.ready[index].max(self.stock.erased[index]);
            self.stock.ready[index] = position;
            for entries in tape[position..].chunk_by(|a, b| a.lot == b.lot).take(LOTS_AT_ONCE) {
                if position > self.stock.ready[index]
                    && entries[0].span.start >= used[index].saturating_add(window)
                {
                    break;
                }
                let extracted = self.obtain_lot::<F>(cx, session, &session.lots[&entries[0].lot]);
                for entry in entries {
                    let here =
                        self.blobs.obtain(cx, session, product(session, entry)) == Whole::Here;
                    if here && extracted && self.stock.ready[index] == position {
                        self.stock.ready[index] += 1;
                        cx.again();
                    }
                    position += 1;
                }
            }
        }
    }

    /// This party's shares of the `count` items that follow the first `used` on each tape.
    pub fn take<F: Field>(
        &self,
        cx: &mut Cx,
        session: &Session,
        used: Demand,
        count: Demand,
    ) -> Option<Stock<F>> {
        let tapes = &session.attempt.tapes;
        let here = |index: usize| {
            tapes[index][..self.stock.ready[index]].last().map_or(0, |entry| entry.span.end)
        };
        (0..3)
            .all(|index| count[index] == 0 || used[index] + count[index] <= here(index))
            .then_some(())?;
        let mut stock = Stock::default();
        let columns =
            [&mut stock.triples[..], &mut stock.squares[..], std::slice::from_mut(&mut stock.bits)];
        for (index, columns) in
            columns.into_iter().enumerate().filter(|(index, _)| count[*index] > 0)
        {
            let (start, end) = (used[index], used[index] + count[index]);
            let entries =
                &tapes[index][tapes[index].partition_point(|entry| entry.span.end <= start)..];
            let load = |entry: &TapeEntry| {
                Some((
                    entry.clone(),
                    self.stock.slice(cx, entry.lot, entry.king)?,
                    self.blobs.wholes.get(cx.disk, product(session, entry))?,
                ))
            };
            let loaded = entries
                .iter()
                .take_while(|entry| entry.span.start < end)
                .map(load)
                .collect::<Option<Vec<_>>>()?;
            let pieces = loaded.into_par_iter().map(|(entry, randoms, z)| {
                let range = start.saturating_sub(entry.span.start) as usize
                    ..(end.min(entry.span.end) - entry.span.start) as usize;
                let layout = &session.lots[&entry.lot].slices[&entry.king].layout;
                Some(reduction::items::<F>(layout, &from_bytes(&randoms)?, &from_bytes(&z)?, range))
            });
            let pieces = pieces.collect::<Option<Vec<_>>>()?;
            columns.par_iter_mut().enumerate().for_each(|(k, column)| {
                *column = pieces.iter().map(|piece| &piece[k][..]).collect::<Vec<_>>().concat()
            });
        }
        Some(stock)
    }
}

fn product(session: &Session, entry: &TapeEntry) -> Id {
    session.lots[&entry.lot].slices[&entry.king].product.expect("a good slice has a product")
}

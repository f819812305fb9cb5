//! The tape: keeping the decided lots ahead of the evaluation at hand, and reading items off them.

use super::stock::{Ingredients, Stockroom};
use crate::{
    AttemptId,
    context::cx::Cx,
    ledger::{Session, TapeEntry},
    require,
};
use rayon::prelude::*;
use std::ops::Range;
use tidewater_algebra::ring::{Column, Demand, Item, Stock};

/// The decided lots that a laggard fetches at once.
const LOTS_AT_ONCE: usize = 3;

/// How far this party has come along the tape.
#[derive(Default)]
struct Cursors {
    attempt: AttemptId,
    /// The entries that it has looked at.
    seen: usize,
    /// The entries seen that are not used up, and those of these that it lacks.
    unspent: Vec<usize>,
    lacking: Vec<usize>,
    /// The stock spent and the stock used at the last look.
    spent: Demand,
    used: Demand,
    /// Where the items end that the evaluation last waited for.
    awaited: Demand,
}

/// This party's stock, and its place in it.
pub(crate) struct Tape {
    pub stock: Stockroom,
    cursors: Cursors,
}

impl Tape {
    pub fn new(stock: Stockroom) -> Self {
        Self { stock, cursors: Cursors::default() }
    }

    /// Erases the items that were used up before `spent`, and seeks those that come after `used`.
    pub fn stock_up(
        &mut self,
        cx: &mut Cx,
        from: &mut Ingredients,
        session: &Session,
        spent: &Demand,
        used: &Demand,
    ) {
        let tape = &session.online.attempt.tape;
        let mut cursors = std::mem::take(&mut self.cursors);
        if cursors.attempt != session.online.attempt.id {
            cursors = Cursors { attempt: session.online.attempt.id, ..Cursors::default() };
        }
        if cursors.seen < tape.len() || cursors.spent != *spent || cursors.used != *used {
            cursors.unspent.extend(cursors.seen..tape.len());
            cursors.lacking.extend(cursors.seen..tape.len());
            cursors.seen = tape.len();
            cursors.spent = spent.clone();
            cursors.used = used.clone();
            cursors
                .unspent
                .retain(|index| self.clear(cx, from, session, &tape[*index], spent, used));
            cursors.lacking.retain(|index| cursors.unspent.binary_search(index).is_ok());
        }
        self.cursors = cursors;
        self.seek_lacking(cx, from, session);
    }

    /// Gets the items of a refill's decided lots, so that they are here when their attempt begins.
    pub fn refill(&mut self, cx: &mut Cx, from: &mut Ingredients, session: &Session) {
        let Some(refill) = session.refill_under_way() else { return };
        let lacking = session.refilled_lots(refill).filter(|lot| !self.stock.is_finished(lot.id));
        for lot in Vec::from_iter(lacking.take(LOTS_AT_ONCE)) {
            self.stock.obtain_items(cx, from, session, lot);
        }
    }

    /// Finishes the lots whose shares are at hand, and seeks the first few others.
    fn seek_lacking(&mut self, cx: &mut Cx, from: &mut Ingredients, session: &Session) {
        let Cursors { lacking, awaited, used, .. } = &mut self.cursors;
        let window_bytes = session.window_bytes(cx.limits);
        // A cold session's laggard keeps to a window of its own, unless its next step needs more.
        let is_near = |item: Item, span: &Range<u64>| {
            let window_end = used.get(item) + window_bytes / item.bytes() + 1;
            span.start < window_end.max(awaited.get(item))
        };
        let mut sought = 0;
        for index in std::mem::take(lacking) {
            let entry = &session.online.attempt.tape[index];
            let Some(lot) = session.preprocessing.lots.get(&entry.lot) else { continue };
            let is_wanted =
                !session.terms.cold || entry.spans.iter().any(|(item, span)| is_near(*item, span));
            let is_due = is_wanted && sought < LOTS_AT_ONCE;
            let is_at_hand = self.stock.is_finished(lot.id) || self.stock.shares(lot.id).is_some();
            let is_here = if is_due || is_at_hand {
                self.stock.obtain_items(cx, from, session, lot)
            } else {
                false
            };
            if !is_here {
                lacking.push(index);
                sought += usize::from(is_due);
            }
        }
    }

    /// Frees and erases what is used up of an entry, and says whether anything is left of it.
    fn clear(
        &mut self,
        cx: &mut Cx,
        from: &mut Ingredients,
        session: &Session,
        entry: &TapeEntry,
        spent: &Demand,
        used: &Demand,
    ) -> bool {
        let Some(lot) = session.preprocessing.lots.get(&entry.lot) else { return false };
        let mut is_left = false;
        for (&item, span) in &entry.spans {
            let end = session.useful_end(item, span);
            if end <= used.get(item) {
                self.stock.unload(lot.id, item);
            }
            if end <= spent.get(item) {
                self.stock.erase(cx, lot, item);
            }
            is_left |= end > spent.get(item);
        }

        if !is_left {
            self.stock.shelve(cx, from, lot, cx.committee.all());
        }
        is_left
    }

    /// Reads the next items that are only on disk into memory, one kind of one lot, if there is room.
    pub fn load_ahead(&mut self, cx: &mut Cx, session: &Session, used: &Demand) -> Option<()> {
        let entries = self.cursors.unspent.iter().map(|index| &session.online.attempt.tape[*index]);
        let (lot, item, span) = entries
            .flat_map(|entry| entry.spans.iter().map(|(item, span)| (entry.lot, *item, span)))
            .filter(|(_, item, span)| span.start >= used.get(*item))
            .filter(|(_, item, span)| span.start < session.terms.demand.get(*item))
            .find(|(lot, item, _)| {
                session
                    .preprocessing
                    .lots
                    .get(lot)
                    .is_some_and(|lot| self.stock.is_only_on_disk(lot, *item))
            })?;
        let count = span.end - span.start;
        require(self.stock.has_room(cx.limits, (count * item.bytes()) as usize))?;
        self.stock.load(cx, &session.preprocessing.lots[&lot], item, count)
    }

    /// This party's shares of the `count` items that follow the first `used` of each kind.
    pub fn take(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        used: &Demand,
        count: &Demand,
    ) -> Option<Stock> {
        let total: Demand = used.iter().chain(count.iter()).collect();
        self.cursors.awaited = total.clone();
        let mut pieces = Vec::new();
        for entry in self.cursors.unspent.iter().map(|index| &session.online.attempt.tape[*index]) {
            for (&item, span) in &entry.spans {
                let start = span.start.max(used.get(item));
                let end = span.end.min(total.get(item));
                if start < end {
                    require(self.stock.is_finished(entry.lot))?;
                    // A lot's columns start at its span, and not at the start of the tape.
                    let within = (start - span.start) as usize..(end - span.start) as usize;
                    pieces.push((item, entry, within));
                }
            }
        }
        let found: Demand =
            pieces.iter().map(|(item, _, range)| (*item, range.len() as u64)).collect();
        require(found == *count)?;
        for (item, entry, _) in &pieces {
            let span = &entry.spans[item];
            let lot = session.preprocessing.lots.get(&entry.lot)?;
            self.stock.load(cx, lot, *item, span.end - span.start)?;
        }
        let mut stock = Stock::default();
        for (item, _) in count.iter() {
            let own = pieces.iter().filter(|(kind, ..)| *kind == item);
            let own: Vec<_> =
                own.map(|(_, entry, range)| (self.stock.loaded(entry.lot, item), range)).collect();
            let columns = item.columns().into_par_iter().enumerate().map(|(at, modulus)| {
                Column::concat(
                    modulus,
                    own.iter().map(|(all, range)| all[at].part((*range).clone())),
                )
            });
            stock.put(item, columns.collect());
        }
        Some(stock)
    }
}

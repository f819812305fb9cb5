//! The tape: keeping the decided lots ahead of the evaluation at hand, and reading items off them.

use super::stock::{Ingredients, Stockroom};
use crate::{
    AttemptId, Limits,
    context::cx::Cx,
    ledger::{Lot, Session, TapeEntry},
    member::portion::LotRoom,
    require,
};
use rayon::prelude::*;
use std::ops::Range;
use tidewater_algebra::ring::{Column, Demand, Item, Stock};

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
    /// How many lots kings have made without this party, of those that it needs soon.
    missed: usize,
}

/// This party's stock, and its place in it.
pub(crate) struct Tape {
    pub stock: Stockroom,
    /// The lots that it may finish.
    pub room: LotRoom,
    cursors: Cursors,
}

impl Cursors {
    /// Sorts an entry by when the evaluation will need it. It uses all kinds side by side, while lots make one
    /// kind after another. What only a screen may call for comes last.
    fn rank(&self, session: &Session, entry: &TapeEntry) -> Option<(bool, u64)> {
        let unused = entry.spans.iter().filter(|(item, span)| span.end > self.used.get(**item));
        let ranks = unused.map(|(&item, span)| {
            let sure =
                session.terms.demand.get(item).saturating_sub(session.terms.screened.get(item));
            let share = span.start.saturating_mul(1 << 16).checked_div(sure);
            (span.start >= self.awaited.get(item), share.unwrap_or(u64::MAX))
        });
        ranks.min()
    }

    /// Whether an entry's items are needed soon. A cold session's laggard keeps to a window of its own, unless its next
    /// step needs more.
    fn is_near(&self, limits: &Limits, session: &Session, entry: &TapeEntry) -> bool {
        let is_near = |(item, span): (&Item, &Range<u64>)| {
            let window_end = self.used.get(*item) + session.window_bytes(limits) / item.bytes() + 1;
            span.start < window_end.max(self.awaited.get(*item))
        };
        // A cramped ledger may wait for its acks of any lot.
        let newest = session.online.attempt.checkpoints.last();
        let is_prompt = newest.is_none_or(|newest| newest.used.bytes() <= self.used.bytes());
        !session.terms.cold
            || session.preprocessing.is_cramped && is_prompt
            || entry.spans.iter().any(is_near)
    }
}

impl Tape {
    pub fn new(stock: Stockroom) -> Self {
        Self { stock, room: LotRoom::default(), cursors: Cursors::default() }
    }

    /// The decided lots that this party has yet to finish, and would now if it had the disk.
    pub fn wanted<'s>(&self, limits: &Limits, session: &'s Session) -> Vec<&'s Lot> {
        let (cursors, attempt) = (&self.cursors, &session.online.attempt);
        let (lacking, seen) = match cursors.attempt == attempt.id {
            true => (&cursors.lacking[..], cursors.seen),
            false => (&[][..], 0),
        };
        let entries = lacking.iter().copied().chain(seen..attempt.tape.len());
        let entries = entries.map(|index| &attempt.tape[index]).filter(|entry| {
            self.stock.shares(entry.lot).is_some() || cursors.is_near(limits, session, entry)
        });
        let lots = entries.filter_map(|entry| session.preprocessing.lots.get(&entry.lot));
        lots.filter(|lot| !self.stock.is_finished(lot.id)).collect()
    }

    /// The same for a refill's lots.
    pub fn wanted_of_refill<'s>(&self, session: &'s Session) -> Vec<&'s Lot> {
        let lots = session.refill_under_way().into_iter().flat_map(|it| session.refilled_lots(it));
        lots.filter(|lot| !self.stock.is_finished(lot.id)).collect()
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
        let mut lacking = self.wanted_of_refill(session);
        lacking.retain(|lot| self.room.has_disk_for(lot));
        for lot in lacking.into_iter().take(cx.limits.lots_at_once) {
            self.stock.obtain_items(cx, from, session, lot);
        }
    }

    /// How many decided lots it needs soon and has no shares of, although their kings have had time to finish.
    pub fn missed(&self) -> usize {
        self.cursors.missed
    }

    /// Finishes the lots whose shares are at hand, and seeks the few others that are needed next.
    fn seek_lacking(&mut self, cx: &mut Cx, from: &mut Ingredients, session: &Session) {
        let tape = &session.online.attempt.tape;
        let (mut sought, mut lacking) = (0, std::mem::take(&mut self.cursors.lacking));
        lacking.sort_by_cached_key(|index| (self.cursors.rank(session, &tape[*index]), *index));
        self.cursors.missed = 0;
        for index in lacking {
            let entry = &tape[index];
            let Some(lot) = session.preprocessing.lots.get(&entry.lot) else { continue };
            let fits = self.room.has_disk_for(lot);
            let is_wanted = fits && self.cursors.is_near(cx.limits, session, entry);
            let is_due = is_wanted && sought < cx.limits.lots_at_once;
            let is_at_hand =
                self.stock.is_finished(lot.id) || fits && self.stock.shares(lot.id).is_some();
            let is_here = (is_due || is_at_hand) && self.stock.obtain_items(cx, from, session, lot);
            if !is_here {
                self.cursors.lacking.push(index);
                sought += usize::from(is_due);
                let had_kings = lot.products().next().is_some();
                self.cursors.missed += usize::from(is_wanted && !is_at_hand && had_kings);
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LotId, bench::Bench};
    use tidewater_algebra::{Pattern, ring::Modulus};

    #[test]
    fn a_laggard_seeks_what_is_awaited_and_then_each_kinds_next_and_last_what_is_behind_a_screen() {
        let kind =
            |digits| Item::Products { modulus: Modulus::ring(digits), pattern: Pattern::TRIPLE };
        let [screened, long, short] = [3, 2, 1].map(kind);
        let mut session = Bench::open(0).session().clone();
        session.terms.demand = [(screened, 900), (long, 400), (short, 20)].into_iter().collect();
        session.terms.screened = [(screened, 900)].into_iter().collect();
        let spans =
            [(screened, 0..50), (long, 0..100), (long, 100..400), (short, 0..10), (short, 10..20)];
        let tape = spans.map(|span| TapeEntry { lot: LotId(0), spans: [span].into() });
        let order = |awaited: &[(Item, u64)]| {
            let cursors =
                Cursors { awaited: awaited.iter().copied().collect(), ..Cursors::default() };
            let mut order = [0, 1, 2, 3, 4];
            order.sort_by_key(|index| cursors.rank(&session, &tape[*index]));
            order
        };
        assert_eq!(order(&[]), [1, 3, 2, 4, 0]);
        assert_eq!(order(&[(screened, 1), (short, 11)]), [3, 4, 0, 1, 2]);
    }
}

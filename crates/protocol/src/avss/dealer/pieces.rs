//! The pieces of this bank's long book that parties have asked for, until they leave.
//!
//! They are computed as [chores](crate::Chore), so the book's pace does not hang on the length of a turn.
//! One piece for many parties costs far less than each alone, as they share t pads. So the askers are brought
//! abreast: the lowest numbers go first, and a piece that few have ordered waits for those just behind them.
//! The book is complete only with its last asker, and that one never waits.
//!
//! A party may have only a window of pieces on order, and may order each only once. So it can take neither
//! the dealer's memory nor its time.

use crate::avss::download::window;
use crate::context::{
    chores::ChoreResult,
    cx::{Cx, Timer},
    waits::Wait,
};
use bytes::Bytes;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tidewater_base::{Party, PartySet};
use tidewater_sharing::dealing::{PieceMaker, is_listed};

/// One chore takes no further number once it has this many pieces, so that the first leave early.
const PIECES_IN_A_CHORE: usize = 16;

/// A piece's number, and the party whose Δ it is of.
type PieceOrder = (usize, Party);

#[derive(Default)]
pub(super) struct PieceOrders {
    /// Every order that was ever taken.
    taken: BTreeSet<PieceOrder>,
    /// The numbers of each party's pieces that have not left.
    open: BTreeMap<Party, BTreeSet<usize>>,
    /// The orders that no chore has yet, by number.
    waiting: BTreeMap<usize, Vec<Party>>,
    /// The waits of some of those numbers for further orders.
    holds: BTreeMap<usize, Timer>,
    /// The highest number that each party has ordered.
    newest: BTreeMap<Party, usize>,
    /// The chores that are under way, oldest first.
    making: Vec<Making>,
    ready: BTreeMap<PieceOrder, Bytes>,
    /// Whether a piece has come out otherwise than it is listed.
    pub is_unsound: bool,
}

struct Making {
    since: Duration,
    count: usize,
    /// The pieces that are being made. The result is nothing if a piece is not in its list.
    pieces: ChoreResult<Option<Vec<(PieceOrder, Bytes)>>>,
}

/// What an asker gets.
pub(super) enum PieceDelivery {
    Ready(Bytes),
    Ordered,
    /// Nothing, since the asker has had that piece, or has too many on order.
    Refused,
}

impl PieceOrders {
    /// Hands a piece over if it is ready, and otherwise orders it if the asker has under `window` on order.
    pub fn ask(&mut self, (index, asker): PieceOrder, window: usize) -> PieceDelivery {
        self.collect();
        let open = self.open.entry(asker).or_default();
        if let Some(piece) = self.ready.remove(&(index, asker)) {
            open.remove(&index);
            return PieceDelivery::Ready(piece);
        }
        if open.len() < window && self.taken.insert((index, asker)) {
            open.insert(index);
            self.newest.entry(asker).and_modify(|it| *it = index.max(*it)).or_insert(index);
            self.waiting.entry(index).or_default().push(asker);
        }
        if open.contains(&index) { PieceDelivery::Ordered } else { PieceDelivery::Refused }
    }

    /// The parties that wait for this dealer to make a piece.
    pub fn kept_waiting(&self) -> PartySet {
        let waits = |(party, open): &(&Party, &BTreeSet<usize>)| {
            open.iter().any(|index| !self.ready.contains_key(&(*index, **party)))
        };
        self.open.iter().filter(waits).map(|(party, _)| *party).collect()
    }

    /// The numbers that wait no longer for further orders, lowest first.
    fn due(&mut self, cx: &mut Cx) -> Vec<usize> {
        let (window, mut due) = (window(cx.limits, cx.committee), Vec::new());
        for (&index, parties) in &self.waiting {
            let just_behind = index.saturating_sub(window)..index;
            let is_held = parties.len() < cx.committee.t() / 2
                && self.newest.values().any(|newest| just_behind.contains(newest))
                && !cx.after(self.holds.entry(index).or_default(), cx.wait(Wait::Abreast));
            due.extend((!is_held).then_some(index));
        }
        due
    }

    fn collect(&mut self) {
        self.making.retain(|making| {
            let Some(pieces) = making.pieces.take() else { return true };
            self.is_unsound |= pieces.is_none();
            self.ready.extend(pieces.into_iter().flatten());
            false
        });
    }

    /// Starts chores for what waits, and returns when the oldest that is under way began.
    pub fn advance(
        &mut self,
        cx: &mut Cx,
        maker: &Arc<PieceMaker>,
        lists: &BTreeMap<Party, Bytes>,
    ) -> Option<Duration> {
        self.collect();
        // The other half of what is asked for at once is then on the links.
        let most = (cx.limits.tuning.pieces_in_flight / 2).max(1);
        let mut due = self.due(cx).into_iter().peekable();
        while due.peek().is_some()
            && self.making.iter().map(|making| making.count).sum::<usize>() < most
        {
            let (mut numbers, mut count) = (Vec::new(), 0);
            while count < PIECES_IN_A_CHORE
                && let Some((index, parties)) =
                    due.next().and_then(|it| self.waiting.remove_entry(&it))
            {
                self.holds.remove(&index);
                count += parties.len();
                numbers.push((index, parties));
            }
            let (maker, lists) = (maker.clone(), lists.clone());
            let pieces = cx.chore(move || compute(&maker, &lists, numbers));
            self.making.push(Making { since: cx.now(), count, pieces });
        }
        self.making.first().map(|making| making.since)
    }
}

/// The pieces of these numbers for these parties, if each is in its party's list.
pub(super) fn compute(
    maker: &PieceMaker,
    lists: &BTreeMap<Party, Bytes>,
    numbers: Vec<(usize, Vec<Party>)>,
) -> Option<Vec<(PieceOrder, Bytes)>> {
    let mut pieces = Vec::new();
    for (index, parties) in numbers {
        for (party, piece) in parties.iter().zip(maker.piece_of_each(&parties, index)?) {
            crate::require(is_listed(lists.get(party)?, index, &piece))?;
            pieces.push(((index, *party), piece));
        }
    }
    Some(pieces)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::{Bench, Station, set};

    #[test]
    fn a_piece_that_few_have_ordered_waits_a_moment_for_those_just_behind() {
        let mut bench = Bench::among(19, crate::Limits::default(), Default::default());
        bench.limits.tuning.pieces_in_flight = 0;
        let (mut station, mut orders) = (Station::new(&bench, 0), PieceOrders::default());
        let mut due_at = |second, asks: &[PieceOrder]| {
            asks.iter().for_each(|order| drop(orders.ask(*order, 4)));
            station.now = Duration::from_secs(second);
            station.turn(&bench, |cx, _| orders.due(cx))
        };
        assert_eq!(due_at(0, &[(0, 1), (4, 2), (5, 3), (20, 4)]), [0, 20]);
        assert_eq!(due_at(1, &[(5, 5), (5, 6)]), [0, 5, 20]);
        assert_eq!(due_at(2, &[]), [0, 4, 5, 20]);
        assert_eq!(orders.kept_waiting(), set(1..7));
    }

    #[test]
    fn a_party_that_takes_no_piece_can_order_only_a_window_of_them() {
        let mut orders = PieceOrders::default();
        let asks = [(0, 1), (5, 1), (0, 1), (6, 1), (6, 2)];
        let are_ordered = asks.map(|order| matches!(orders.ask(order, 2), PieceDelivery::Ordered));
        assert_eq!(are_ordered, [true, true, true, false, true]);
        assert_eq!(orders.waiting, [(0, vec![1]), (5, vec![1]), (6, vec![2])].into());
    }
}

//! The disk that a session reserves for its stock and its evaluation, from the shapes that its lots can have.
//!
//! The ledger [counts](super::disk) what the session takes, so the room for its lots sets only the speed. It holds a
//! warm session's stock or a cold one's window, with the lots that are dealt at once. The room for replay and the
//! margin are bounds. They hold what the ledger cannot refuse or drop, and the one lot that a member is finishing.

use super::{
    StockRoom,
    disk::{DealingBytes, finished_bytes, product_bytes},
    sizing::{Outlook, bytes},
};
use crate::{Limits, Terms};
use std::cmp::Reverse;
use tidewater_algebra::ring::{Demand, Item};
use tidewater_base::Committee;
use tidewater_program::{Footprint, Pace, Run};
use tidewater_sharing::{
    blob::fragment_len,
    reduction::{Odds, footprint},
};

/// The room has a spare for so many items, and for so many within the first lot.
const SPARE_ONE_IN: u64 = 4;
const FIRST_SPARE_ONE_IN: u64 = 2;
/// The kinds that have a whole stretch beside their shares of a window, as a rule.
const KINDS_IN_USE: u64 = 3;
/// So many units of an item show what each takes, whatever is rounded.
const SAMPLE: u64 = 1 << 10;

/// The reserve of one session.
#[derive(Clone, Copy)]
pub struct Reserve<'a> {
    /// The members.
    pub committee: Committee,
    /// The ledger's sizes.
    pub limits: &'a Limits,
    /// The most stock that the program can take.
    pub demand: &'a Demand,
    /// The most bytes that it opens.
    pub opened: u64,
    /// The MiB of stock that it makes ahead, if it is cold.
    pub window_mib: Option<u32>,
}

impl<'a> Reserve<'a> {
    /// That of a session on these terms.
    pub fn of(committee: Committee, limits: &'a Limits, terms: &'a Terms) -> Self {
        let window_mib = terms.cold.then_some(terms.window_mib);
        Self { committee, limits, demand: &terms.demand, opened: terms.disk.opened, window_mib }
    }

    /// All that it takes of a disk.
    pub fn run(self) -> Run {
        let (room, margin) = self.parts();
        let bytes = Footprint::stored(room.bytes().saturating_add(margin));
        Run { bytes, spare: if room.holds_all { 0 } else { room.for_lots } }
    }

    /// The part of that within which the ledger keeps its count.
    pub(crate) fn room(self) -> StockRoom {
        self.parts().0
    }

    /// That room, and the margin. A cold session whose stock is short has the room for all of it.
    fn parts(self) -> (StockRoom, u64) {
        let whole = self.for_all();
        let bytes = |(room, margin): &(StockRoom, u64)| room.bytes().saturating_add(*margin);
        let window = self.window_mib.map(|mib| self.for_window(mib));
        window.filter(|window| bytes(window) < bytes(&whole)).unwrap_or(whole)
    }

    fn for_all(self) -> (StockRoom, u64) {
        // A burn is followed by several small lots at once.
        let after_a_burn = self.limits.sizing.burnt_split * 2 * self.for_each_lot();
        let for_lots = match self.limits.is_frugal {
            true => self.in_lots(&candidates_for(self.demand)),
            false => self
                .in_lots(&self.with_spares())
                .saturating_add(self.for_fragments() + after_a_burn),
        };
        let room =
            StockRoom { for_lots, for_replay: self.for_checkpoints(self.opened), holds_all: true };
        // The count has no headers for lots that are yet to open.
        let headers = self.lots_for(&self.with_spares()).saturating_mul(self.for_each_lot());
        (room, self.for_last_lots().saturating_add(headers))
    }

    fn for_window(self, mib: u32) -> (StockRoom, u64) {
        let (limits, stretch) = (self.limits, self.stretch());
        let replayed = limits.least_replayed(mib) + stretch;
        // A member erases a stretch's items only once it has passed the next.
        let for_replay = self.in_lots(&self.heaviest_stock(replayed))
            + self.for_checkpoints(self.opened.min(replayed + stretch))
            + stretch;
        let kinds = self.demand.iter().count() as u64;
        let shares = limits.windows.min(kinds) * (limits.window_bytes_for(mib) + self.lot_bytes());
        let ahead = shares + KINDS_IN_USE.min(kinds) * stretch;
        let ahead = self.in_lots(&part(&candidates_for(self.demand), ahead, self.demand.bytes()));
        let further = self.for_fragments() + limits.replayed_bytes.saturating_sub(for_replay);
        let for_lots = if limits.is_frugal { ahead / 2 } else { ahead + further };
        // A step may need a stretch and the steps in flight, and what is made for it ends within a lot of each kind.
        let in_a_lot =
            |(item, all): (Item, u64)| (item, all.min(self.lot_bytes() / footprint(item)));
        let begun = Demand::from_iter(self.demand.iter().map(in_a_lot));
        let needed = self.in_lots(&self.heaviest_stock(2 * stretch)) + self.in_lots(&begun);
        (StockRoom { for_lots, for_replay, holds_all: false }, self.for_last_lots() + needed)
    }

    /// The fragments that a cramped session can add, the burnt lots, and what a member needs to finish one lot.
    fn for_last_lots(self) -> u64 {
        if self.demand.is_empty() {
            return 0;
        }
        let lot = self.heaviest_lot(1);
        let DealingBytes { deltas, fragments, .. } = self.at_worst(&lot);
        // With few kings, those that are not counted on make half as much again.
        let making = deltas + 2 * product_bytes(&lot) + finished_bytes(self.committee, &lot);
        // Each burn names a liar, as a rule, and so may a trial.
        let burnt = (self.committee.t() as u64 + 1) * self.for_each_lot();
        making + 2 * fragments + burnt
    }

    /// The fragments of all the lots that are dealt at once, and of a warm session's first round if no member is
    /// known to fail.
    fn for_fragments(self) -> u64 {
        if self.demand.is_empty() {
            return 0;
        }
        let Limits { lots_at_once, sizing, .. } = self.limits;
        let lots = bytes(&self.with_spares()).div_ceil(self.lot_bytes());
        let lot = self.heaviest_lot(lots);
        let at_once = *lots_at_once as u64 * self.limits.lot_bytes / self.lot_bytes();
        let first_round = (sizing.first_round_per_dealt * lots_at_once) as u64;
        let first_round = if self.window_mib.is_none() { first_round } else { 0 };
        let healthy = Outlook::new(self.committee, self.limits, self.committee.n, 0).dealt(&lot);
        let healthy = DealingBytes::of(self.committee, &healthy).fragments;
        (lots.min(at_once) * self.at_worst(&lot).fragments).max(lots.min(first_round) * healthy)
    }

    fn for_checkpoints(self, opened: u64) -> u64 {
        // A cold session has a checkpoint for as much stock, too.
        let stock = if self.window_mib.is_some() { self.demand.bytes() } else { 0 };
        let count = opened.saturating_add(stock) / self.limits.checkpoint_bytes;
        let paths = count * fragment_len(self.committee, 0) as u64;
        (fragment_len(self.committee, opened) as u64).saturating_add(paths)
    }

    fn lot_bytes(self) -> u64 {
        self.limits.lot_bytes_if(self.window_mib.is_some())
    }

    /// The most stock that is used between two checkpoints.
    fn stretch(self) -> u64 {
        self.limits.checkpoint_bytes + (Pace::STOCK_PER_WEIGHT * self.limits.step_bytes) as u64
    }

    /// The candidates for the whole demand, and for its spares.
    fn with_spares(self) -> Demand {
        let first = part(self.demand, self.limits.lot_bytes, bytes(self.demand));
        let with_spares = |(item, count): (Item, u64)| {
            let odds = Odds::of(item);
            let spares = count / SPARE_ONE_IN + first.get(item) / FIRST_SPARE_ONE_IN;
            (item, odds.candidates(count.saturating_add(spares + odds.margin(count))))
        };
        self.demand.iter().map(with_spares).collect()
    }

    /// What the finished lots of these candidates take.
    fn in_lots(self, candidates: &Demand) -> u64 {
        let of_lots = self.lots_for(candidates).saturating_mul(self.for_each_lot());
        finished_bytes(self.committee, candidates).saturating_add(of_lots)
    }

    fn lots_for(self, candidates: &Demand) -> u64 {
        bytes(candidates).div_ceil(self.lot_bytes())
    }

    /// What a lot takes however little it makes: its headers, and for each king a path and a unit of every kind.
    fn for_each_lot(self) -> u64 {
        if self.demand.is_empty() {
            return 0;
        }
        let least = Demand::from_iter(self.demand.iter().map(|(it, _)| (it, it.unit() as u64)));
        let slice = finished_bytes(self.committee, &least) + fragment_len(self.committee, 0) as u64;
        self.at_worst(&least).headers + self.committee.n as u64 * slice
    }

    /// The candidates that take the most disk among those for so many bytes of items.
    fn heaviest_stock(self, room: u64) -> Demand {
        let for_each_lot = self.for_each_lot();
        let weight = |sample: Demand| {
            let candidates = candidates_for(&sample);
            let of_lots = for_each_lot * bytes(&candidates) / self.lot_bytes();
            (finished_bytes(self.committee, &candidates) + of_lots) * SAMPLE / sample.bytes()
        };
        candidates_for(&heaviest(self.demand, room, Item::bytes, weight))
    }

    /// The candidates with the longest dealings that one of at least so many even lots can have.
    fn heaviest_lot(self, lots: u64) -> Demand {
        let all = self.with_spares();
        let room = self.lot_bytes().min(bytes(&all).div_ceil(lots));
        let weight = |sample: Demand| product_bytes(&sample) * SAMPLE / bytes(&sample);
        let mut lot = heaviest(&all, room, footprint, weight);
        all.iter().for_each(|(item, _)| lot.add(item, 1));
        lot
    }

    /// A lot's dealings if it is planned for a quorum, whichever kings are bad.
    fn at_worst(self, lot: &Demand) -> DealingBytes {
        let Self { committee, limits, .. } = self;
        let dealt = |bad| Outlook::new(committee, limits, committee.quorum(), bad).dealt(lot);
        DealingBytes::of(committee, &dealt(0).max(&dealt(committee.n)))
    }
}

/// The candidates that give these items on average.
fn candidates_for(items: &Demand) -> Demand {
    items.iter().map(|(item, count)| (item, Odds::of(item).candidates(count))).collect()
}

/// `some` in `all` of each kind, or else the whole.
fn part(whole: &Demand, some: u64, all: u64) -> Demand {
    let of =
        |count| (u128::from(count) * u128::from(some.min(all)) / u128::from(all.max(1))) as u64;
    whole.iter().map(|(item, count)| (item, of(count))).collect()
}

/// As much of `all` as `room` holds if one of a kind takes `size`, beginning with the kinds whose samples weigh the most.
fn heaviest(
    all: &Demand,
    mut room: u64,
    size: impl Fn(Item) -> u64,
    weight: impl Fn(Demand) -> u64,
) -> Demand {
    let mut kinds = Vec::from_iter(all.iter());
    kinds.sort_by_cached_key(|&(item, _)| {
        Reverse(weight(Demand::from_iter([(item, SAMPLE * item.unit() as u64)])))
    });
    let taken = kinds.into_iter().map(|(item, count)| {
        let taken = count.min(room.div_ceil(size(item)));
        room = room.saturating_sub(taken * size(item));
        (item, taken)
    });
    taken.collect()
}

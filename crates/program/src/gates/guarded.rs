//! A comparison and a secret flag g, joined by *and* in the comparison's last round.
//!
//! That round finds [x ≥ T] = s − Σ [z = 0], for an s that is known by then and some small numbers z
//! that are never negative. So
//!
//! ```text
//! g·[x ≥ T] = g·s − Σ [z + 1 − g = 0]
//! ```
//!
//! Each test takes one more power of its mask, and g·s takes a triple.

use super::compare::Compare;
use super::forest::not;
use super::multiply::finish_product;
use super::zero::is_zero;
use super::{GateTurn, Price, Rounds};
use crate::circuit::NodeId;
use tidewater_algebra::Pattern;
use tidewater_algebra::ring::{Column, ColumnView, Item, Modulus};

pub(super) struct Guarded {
    /// The comparison, which has one test, of a threshold.
    compare: Compare,
    guard: NodeId,
    /// Whether it gives g·[x < T] instead.
    is_negated: bool,
    base: Modulus,
}

impl Guarded {
    pub fn new(compare: Compare, guard: NodeId, is_negated: bool, base: Modulus) -> Self {
        Self { compare, guard, is_negated, base }
    }

    /// Whether this comparison has a round to join a flag in, and the prime has room for the longer tests.
    pub fn can_join(compare: &Compare, base: Modulus) -> bool {
        compare.forest.depth() > 0 && (compare.forest.last_runs() as u128) + 1 < base.prime()
    }

    fn is_last(&self, turn: &GateTurn) -> bool {
        turn.round == self.compare.forest.depth()
    }

    /// The tests, by the greatest value of their numbers z.
    fn tests(&self) -> impl Iterator<Item = (usize, Item)> {
        let item = |most: usize| Item::Powers { modulus: self.base, degree: most as u8 + 1 };
        (2..=self.compare.forest.last_runs()).map(move |most| (most, item(most)))
    }

    fn triple(&self) -> Item {
        Item::Products { modulus: self.base, pattern: Pattern::TRIPLE }
    }
}

impl Rounds for Guarded {
    fn prices(&self) -> Vec<Price> {
        let product = Price::default().taking(self.triple()).opening(self.base, 2);
        let last =
            self.tests().fold(product, |all, (_, item)| all.taking(item).opening(self.base, 1));
        let mut prices = self.compare.prices();
        prices[self.compare.forest.depth()] = last;
        prices
    }

    fn send(&self, turn: &mut GateTurn, held: &[Column]) -> Vec<Column> {
        if !self.is_last(turn) {
            return self.compare.send(turn, held);
        }
        let forest = &self.compare.forest;
        let triple = turn.take(self.triple());
        let mut guard = turn.shares(self.guard, self.base);
        let fails = not(guard.clone());
        guard.sub(triple[0]);
        // The highest run's number is 0 or 1, so its test is a part of s.
        let mut known = held.last().expect("the threshold's sum comes last").clone();
        forest.add_last_number(1, held, &mut known);
        known.add_scalar(self.base.scalar(-1));
        known.sub(triple[1]);
        let mut masked = vec![guard, known];
        for (most, item) in self.tests() {
            let mut number = turn.take(item)[0].to_column();
            number.add(&fails);
            forest.add_last_number(most, held, &mut number);
            masked.push(number);
        }
        masked
    }

    fn receive(
        &self,
        turn: &mut GateTurn,
        held: Vec<Column>,
        opened: &[ColumnView],
    ) -> Vec<Column> {
        if !self.is_last(turn) {
            return self.compare.receive(turn, held, opened);
        }
        let triple = turn.take(self.triple());
        let mut both = triple[2].to_column();
        finish_product(both.view_mut(), [triple[0], triple[1]], [opened[0], opened[1]]);
        for ((_, item), &masked) in self.tests().zip(&opened[2..]) {
            both.sub(&is_zero(masked, &turn.take(item)));
        }
        if self.is_negated {
            // g·[x < T] is g − g·[x ≥ T].
            both.negate();
            both.add(&turn.shares(self.guard, self.base));
        }
        vec![both]
    }
}

//! Compares a shared x with public values, exactly and all under one mask.
//!
//! We open c = x + r, for an r that is uniform modulo p^m. Then x = T exactly when r = c − T, and x
//! lies in T..=top exactly when r lies from c − top to c − T, counted round the ring. The far end of
//! that interval stands for values that x never has. So it can move down to where the top leaf
//! changes, which is a look-up, and only the near end takes a tree:
//!
//! ```text
//! [x ≥ T] = [r ≥ far] − [r > near] + [far > near]
//! ```
//!
//! **Source.** Open the value under a mask, and compare the result with the mask's bits by a carry
//! tree, as in MP-SPDZ.
//!
//! **Departures.** The mask is uniform in the ring, so it needs no spare bits. Its digits come with
//! tables, a tree joins many leaves at once, and all of that runs modulo 65521.

use super::forest::{Fact, Forest, Run, not};
use super::mask::{Mask, top_leaf_step};
use super::{GateTurn, Price, Rounds};
use crate::build::Interval;
use crate::circuit::{Node, NodeId, Op};
use crate::precision::digits_under_top;
use tidewater_algebra::ring::{Column, ColumnView, Leaves, Modulus};

/// The digits of a mask for this range. They leave room for one step of the top leaf. A value that wraps has one
/// digit, and needs no such room, since it is only tested for equality.
pub(crate) fn digits(base: Modulus, range: Option<Interval>) -> usize {
    digits_with(base, range, Leaves::Wide)
}

/// The same if the top digit has these leaves.
fn digits_with(base: Modulus, range: Option<Interval>, top: Leaves) -> usize {
    range.map_or(1, |range| digits_under_top(base, range, base.prime() - top_leaf_step(base, top)))
}

pub(super) struct Compare {
    source: NodeId,
    range: Interval,
    /// Each test's public operand, and what its tree finds: *differs* for an equality.
    tests: Vec<(NodeId, Fact)>,
    mask: Mask,
    pub forest: Forest,
}

impl Compare {
    /// The source is in `all` tests, here and elsewhere. They all take as many rounds.
    pub fn new(nodes: &[Node], source: NodeId, tests: &[NodeId], all: usize) -> Self {
        let base = nodes[source].modulus.base();
        let digits = digits(base, nodes[source].range);
        // A narrow top leaf takes a longer step, for which the range may leave no room.
        let lacks_room = digits_with(base, nodes[source].range, Leaves::Narrow) > digits;
        let narrow = if nodes[source].is_thrifty { digits - usize::from(lacks_room) } else { 0 };
        // One that wraps may have any residue.
        let range =
            nodes[source].range.unwrap_or(Interval { low: 0, high: base.prime() as i128 - 1 });
        let mask = Mask { modulus: base.with_digits(digits), digits, narrow };
        let test = |&id: &NodeId| {
            let (Op::Reaches(_, public)
            | Op::Equals(_, public)
            | Op::Guarded { threshold: public, .. }) = nodes[id].op
            else {
                unreachable!("only comparisons share a mask")
            };
            (public, if let Op::Equals(..) = nodes[id].op { Fact::Differs } else { Fact::Greater })
        };
        let tests: Vec<_> = tests.iter().map(test).collect();
        let whole = |(tree, &(_, fact))| Run { tree, last: mask.last_leaf(), fact };
        // One that wraps has only tests for equality, whose joins cost so little that one level serves.
        let fact = if nodes[source].range.is_some() { Fact::Greater } else { Fact::Differs };
        let dearest = Run { tree: 0, last: mask.last_leaf(), fact };
        let shape = Forest::shape(base, &[dearest], all * nodes[source].len);
        let forest = Forest::new(base, tests.iter().enumerate().map(whole).collect(), shape);
        Self { source, range, tests, mask, forest }
    }

    /// The facts about each leaf, and then [r ≥ far] + [far > near] for each threshold.
    fn look_up(&self, turn: &mut GateTurn, opened: ColumnView) -> Vec<Column> {
        let masks = self.mask.draw(turn);
        let modulus = self.mask.modulus;
        let top_leaf = self.mask.last_leaf();
        // A public value out of range becomes one that x just fails to reach. So no interval is
        // empty, which round the ring would look full.
        let Interval { low, high } = self.range;
        let near = |&(public, fact): &(NodeId, Fact)| {
            let below = if fact == Fact::Greater { low } else { high + 1 };
            let clamped = |value: i128| if value < low { below } else { value.min(high + 1) };
            let mut near = turn.mapped(public, modulus, |value| -clamped(value));
            near.add(opened);
            near
        };
        let nears: Vec<Column> = self.tests.iter().map(near).collect();
        let views: Vec<ColumnView> = nears.iter().map(Column::view).collect();
        let mut held = masks.look_up(&self.forest.leaves, &views);

        // c − high − 1 is the mask that a value just above the range would have. Only its top leaf
        // is used, which moves it down to where that leaf changes.
        let mut far = opened.to_column();
        far.add_scalar(modulus.scalar(-high - 1));
        let far = masks.leaf_of(far.view(), top_leaf);
        let [reaches_far, _] = Column::steps(masks.table(top_leaf), &far);
        for (&near, _) in views.iter().zip(&self.tests).filter(|(_, test)| test.1 == Fact::Greater)
        {
            let near = masks.leaf_of(near, top_leaf);
            // The mask's spare room keeps the ends of an interval that wraps in different top
            // leaves.
            let wraps: Vec<u8> =
                far.iter().zip(near).map(|(&far, near)| (far > near).into()).collect();
            let mut sum = Column::from_small(modulus.base(), &wraps);
            sum.add(&reaches_far);
            held.push(sum);
        }
        held
    }

    fn results(&self, mut held: Vec<Column>) -> Vec<Column> {
        let mut sums = held.split_off(self.tests.len()).into_iter();
        let result = |(found, &(_, fact)): (Column, &(NodeId, Fact))| match fact {
            Fact::Differs => not(found),
            Fact::Greater => {
                let mut sum = sums.next().expect("each threshold has one");
                sum.sub(&found);
                sum
            }
        };
        held.into_iter().zip(&self.tests).map(result).collect()
    }
}

impl Rounds for Compare {
    fn prices(&self) -> Vec<Price> {
        let first = self.mask.price().opening(self.mask.modulus, 1);
        [first].into_iter().chain(self.forest.prices()).collect()
    }

    fn send(&self, turn: &mut GateTurn, held: &[Column]) -> Vec<Column> {
        if let Some(level) = turn.round.checked_sub(1) {
            return self.forest.send(level, turn, held);
        }
        let mut masked = turn.shares(self.source, self.mask.modulus);
        self.mask.draw(turn).add_to(&mut masked);
        vec![masked]
    }

    fn receive(
        &self,
        turn: &mut GateTurn,
        held: Vec<Column>,
        opened: &[ColumnView],
    ) -> Vec<Column> {
        let held = match turn.round.checked_sub(1) {
            Some(level) => self.forest.receive(level, turn, held, opened),
            None => self.look_up(turn, opened[0]),
        };
        if turn.round == self.forest.depth() { self.results(held) } else { held }
    }
}

//! Comparisons and what is made of them, all in terms of [`Op::Floor`].

use super::range::Overflow;
use super::{Builder, Built, Range};
use crate::circuit::{Class, NodeId, Op};

/// The widest value that can be compared in secret: masking needs the field's top bits free.
pub(super) const MAX_MASKED_BITS: u32 = 124;

impl Builder {
    /// ⌊(source + offset) / 2^shift⌋ for a public offset. A shared source needs an even shift.
    pub(super) fn floor(&mut self, source: NodeId, offset: NodeId, shift: u32) -> Built {
        let sum = self.fit(self.range(source)?.plus(self.range(offset)?))?;
        if sum.bits() > MAX_MASKED_BITS {
            let overflow = Overflow(sum.low as f64, sum.high as f64);
            return Err(self.overflow(overflow, 2f64.powi(MAX_MASKED_BITS as i32)));
        }
        let len = self.len(source).max(self.len(offset));
        let source = self.expand(source, len)?;
        let range = Range { low: sum.low >> shift, high: sum.high >> shift };
        if self.class(source) == Class::Local {
            let sum = self.add(source, offset)?;
            let floor = self.supplied_floor(sum, shift)?;
            return Ok(self.narrow(floor, range));
        }
        let floor = self.node(Op::Floor { source, offset, shift }, len, Some(range))?;
        let spare = if self.is_secret(source) { 2 } else { 1 };
        self.circuit.nodes[floor].width = sum.bits().max(shift) + spare;
        Ok(floor)
    }

    /// 1 where a ≥ b.
    pub fn at_least(&mut self, a: NodeId, b: NodeId) -> Built {
        match (self.is_secret(a), self.is_secret(b)) {
            (true, true) => {
                let (difference, zero) = (self.subtract(a, b)?, self.constant(0)?);
                self.at_least(difference, zero)
            }
            (false, true) => {
                let next = self.plus(a, 1)?;
                self.less(b, next)
            }
            (_, false) => match self.facts[a].magnitude_of {
                Some(signed) if self.class(a) == Class::Shared => self.outside(signed, b),
                _ => self.reaches(a, b),
            },
        }
    }

    /// 1 where a < b.
    pub fn less(&mut self, a: NodeId, b: NodeId) -> Built {
        let at_least = self.at_least(a, b)?;
        self.reflect(at_least, 1)
    }

    /// 1 where a value reaches a public threshold.
    fn reaches(&mut self, value: NodeId, threshold: NodeId) -> Built {
        let gap = self.fit(self.range(value)?.minus(self.range(threshold)?))?;
        let offset = self.reflect(threshold, 0)?;
        let sign = self.floor(value, offset, gap.bits().max(1).next_multiple_of(2))?;
        let reached = self.plus(sign, 1)?;
        Ok(self.narrow(reached, Range::BIT))
    }

    /// 1 where abs(value) reaches a public threshold. Its two comparisons share a mask and their
    /// openings, while taking the absolute value first would double the depth.
    fn outside(&mut self, value: NodeId, threshold: NodeId) -> Built {
        let zero = self.constant(0)?;
        let upper = self.max(threshold, zero)?;
        let mirrored = self.reflect(upper, 1)?;
        let lower = self.min(mirrored, upper)?;
        let inside = self.between(value, lower, upper)?;
        self.reflect(inside, 1)
    }

    /// 1 where lower ≤ value < upper, for public ends that are in order.
    fn between(&mut self, value: NodeId, lower: NodeId, upper: NodeId) -> Built {
        let (entered, left) = (self.reaches(value, lower)?, self.reaches(value, upper)?);
        let inside = self.subtract(entered, left)?;
        Ok(self.narrow(inside, Range::BIT))
    }

    /// 1 where a = b.
    pub fn equal(&mut self, a: NodeId, b: NodeId) -> Built {
        let difference = self.subtract(a, b)?;
        self.range(difference)?;
        if self.class(difference) == Class::Local {
            let nonzero = self.supplied_nonzero(difference)?;
            return self.reflect(nonzero, 1);
        }
        let (zero, one) = (self.constant(0)?, self.constant(1)?);
        self.between(difference, zero, one)
    }

    /// 1 where a ≠ b.
    pub fn unequal(&mut self, a: NodeId, b: NodeId) -> Built {
        let equal = self.equal(a, b)?;
        self.reflect(equal, 1)
    }

    /// 1 where either condition is.
    pub fn either(&mut self, a: NodeId, b: NodeId) -> Built {
        let one = self.constant(1)?;
        self.select(a, one, b)
    }

    /// `yes` where the condition is 1, and `no` where it is 0.
    pub fn select(&mut self, condition: NodeId, yes: NodeId, no: NodeId) -> Built {
        let difference = self.subtract(yes, no)?;
        let change = self.multiply(condition, difference)?;
        let chosen = self.add(change, no)?;
        Ok(match self.facts[yes].range.zip(self.facts[no].range) {
            Some((yes, no)) => self.narrow(chosen, yes.hull(no)),
            None => chosen,
        })
    }

    pub fn max(&mut self, a: NodeId, b: NodeId) -> Built {
        self.pick([a, b], [a, b], i128::max)
    }

    pub fn min(&mut self, a: NodeId, b: NodeId) -> Built {
        self.pick([a, b], [b, a], i128::min)
    }

    fn pick(
        &mut self,
        [a, b]: [NodeId; 2],
        [yes, no]: [NodeId; 2],
        end: fn(i128, i128) -> i128,
    ) -> Built {
        let (x, y) = (self.range(a)?, self.range(b)?);
        let condition = self.at_least(a, b)?;
        let chosen = self.select(condition, yes, no)?;
        Ok(self.narrow(chosen, Range { low: end(x.low, y.low), high: end(x.high, y.high) }))
    }

    pub fn abs(&mut self, value: NodeId) -> Built {
        let range = self.range(value)?;
        if range.low >= 0 {
            return Ok(value);
        }
        if self.class(value) == Class::Local {
            return self.supplied_abs(value);
        }
        let zero = self.constant(0)?;
        let positive = self.reaches(value, zero)?;
        let doubled = self.times(positive, 2)?;
        let sign = self.plus(doubled, -1)?;
        let magnitude = self.multiply(sign, value)?;
        self.facts[magnitude].magnitude_of = Some(value);
        Ok(self.narrow(magnitude, Range { low: 0, high: range.magnitude() }))
    }

    /// Reduces an axis of `len` positions, each `inner` entries wide, by a knockout of `pick`.
    pub fn knockout(
        &mut self,
        mut node: NodeId,
        [mut len, inner]: [usize; 2],
        pick: fn(&mut Self, NodeId, NodeId) -> Built,
    ) -> Built {
        let outer = self.len(node) / (len * inner);
        while len > 1 {
            // The halves of an odd axis overlap, which a minimum or maximum does not mind.
            let half = len.div_ceil(2);
            let dimensions = vec![(outer, len * inner), (half * inner, 1)];
            let front = self.view(node, 0, dimensions.clone())?;
            let back = self.view(node, (len - half) * inner, dimensions)?;
            (node, len) = (pick(self, front, back)?, half);
        }
        Ok(node)
    }
}

//! Comparisons and what is made of them, all in terms of [`Op::Reaches`] and [`Op::Equals`].

use super::{Builder, Built, Interval, Outside};
use crate::circuit::{Class, NodeId, Op};

impl Builder {
    pub(super) fn is_flag(&self, node: NodeId) -> bool {
        self.facts[node].range.is_some_and(|range| range.is_within(Interval::BIT))
    }

    /// Records that a node is 0 or 1. If it comes from comparisons, it is worked out on one digit,
    /// and widened only if a use needs more.
    pub(super) fn flag(&mut self, node: NodeId) -> Built {
        self.narrow(node, Interval::BIT);
        if self.facts[node].compared { self.widened(node) } else { Ok(node) }
    }

    /// 1 where a ≥ b.
    pub fn at_least(&mut self, a: NodeId, b: NodeId) -> Built {
        match (self.is_secret(a), self.is_secret(b)) {
            (true, true) => {
                let difference = self.subtract(a, b)?;
                let zero = self.constant(0)?;
                self.at_least(difference, zero)
            }
            (false, true) => {
                // A threshold must be public, and between integers a ≥ b is b < a + 1.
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
        let a = self.range(value)?;
        let b = self.range(threshold)?;
        let flag = match self.class(value) {
            Class::Local => self.supplied_reaches(value, threshold)?,
            Class::Static | Class::Public | Class::Shared => {
                self.test(Op::Reaches, value, threshold)?
            }
        };
        let must = a.low >= b.high;
        let can = a.high >= b.low;
        Ok(self.narrow(flag, Interval { low: must.into(), high: can.into() }))
    }

    fn test(&mut self, op: fn(NodeId, NodeId) -> Op, value: NodeId, public: NodeId) -> Built {
        self.range(value).and(self.range(public))?;
        let len = self.len(value).max(self.len(public));
        let value = self.expand(value, len)?;
        let test = op(value, public);
        let cheaper = self.by_polynomial(&test);
        let flag = cheaper.unwrap_or_else(|| self.node(test, len, Some(Interval::BIT)))?;
        self.flag(flag)
    }

    /// 1 where abs(value) reaches a public threshold. Its two comparisons share a mask and their
    /// openings, while taking the absolute value first would double the depth.
    pub(super) fn outside(&mut self, value: NodeId, threshold: NodeId) -> Built {
        // abs(value) < T where the value reaches 1 − T but not T.
        let mut upper = threshold;
        let mut lower = self.reflect(threshold, 1)?;
        if self.range(threshold)?.low < 1 {
            // For T < 1 those ends are the wrong way round. Both become 0, so nothing is inside.
            let zero = self.constant(0)?;
            upper = self.max(upper, zero)?;
            lower = self.min(lower, upper)?;
        }
        let entered = self.reaches(value, lower)?;
        let left = self.reaches(value, upper)?;
        let inside = self.subtract(entered, left)?;
        let inside = self.flag(inside)?;
        let outside = self.reflect(inside, 1)?;
        self.facts[outside].outside = Some(Outside { value, threshold, is_negated: false });
        Ok(outside)
    }

    /// 1 where a = b.
    pub fn equal(&mut self, a: NodeId, b: NodeId) -> Built {
        let [a, b] = if self.class(a) < self.class(b) { [b, a] } else { [a, b] };
        if self.class(a) != Class::Local && !self.is_secret(b) {
            let x = self.range(a)?;
            let y = self.range(b)?;
            let flag = self.test(Op::Equals, a, b)?;
            let can = x.low <= y.high && y.low <= x.high;
            let must = x == y && x.low == x.high;
            return Ok(self.narrow(flag, Interval { low: must.into(), high: can.into() }));
        }
        let difference = self.subtract(a, b)?;
        let zero = self.constant(0)?;
        self.range(difference)?;
        if self.class(difference) == Class::Shared {
            return self.test(Op::Equals, difference, zero);
        }
        let nonzero = self.supplied_nonzero(difference)?;
        self.reflect(nonzero, 1)
    }

    /// 1 where a ≠ b.
    pub fn unequal(&mut self, a: NodeId, b: NodeId) -> Built {
        let equal = self.equal(a, b)?;
        self.reflect(equal, 1)
    }

    /// 1 where either condition is.
    pub fn either(&mut self, a: NodeId, b: NodeId) -> Built {
        let one = self.constant(1)?;
        let either = self.select(a, one, b)?;
        self.flag(either)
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
        self.pick(a, b, a, b, i128::max)
    }

    pub fn min(&mut self, a: NodeId, b: NodeId) -> Built {
        self.pick(a, b, b, a, i128::min)
    }

    /// `yes` where a ≥ b, and otherwise `no`. `end` gives each end of the range from theirs.
    fn pick(
        &mut self,
        a: NodeId,
        b: NodeId,
        yes: NodeId,
        no: NodeId,
        end: fn(i128, i128) -> i128,
    ) -> Built {
        let x = self.range(a)?;
        let y = self.range(b)?;
        let condition = self.at_least(a, b)?;
        let chosen = self.select(condition, yes, no)?;
        Ok(self.narrow(chosen, Interval { low: end(x.low, y.low), high: end(x.high, y.high) }))
    }

    pub fn abs(&mut self, value: NodeId) -> Built {
        let range = self.range(value)?;
        if range.low >= 0 {
            return Ok(value);
        }
        if self.class(value) == Class::Local {
            let magnitude = self.supplied_abs(value)?;
            self.facts[magnitude].magnitude_of = Some(value);
            return Ok(magnitude);
        }
        let zero = self.constant(0)?;
        let positive = self.reaches(value, zero)?;
        // 2·flag − 1 is the sign.
        let doubled = self.times(positive, 2)?;
        let sign = self.plus(doubled, -1)?;
        let magnitude = self.multiply(sign, value)?;
        self.facts[magnitude].magnitude_of = Some(value);
        Ok(self.narrow(magnitude, Interval { low: 0, high: range.magnitude() }))
    }
}

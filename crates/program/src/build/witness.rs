//! What a bank works out alone and proves: its bounds, and non-linear functions of its own input.
//!
//! Each function has the bank supply some arrays, and adds claims that leave it one choice of result.

use super::{Builder, Built, Range};
use crate::Error;
use crate::circuit::{COMBINATIONS, Claim, NodeId, Op, weights};

impl Builder {
    /// Requires the claim if `user` is used.
    fn claim(&mut self, user: NodeId, claim: Claim) {
        self.circuit.claims.push((user, claim));
    }

    fn supply(&mut self, node: NodeId) -> NodeId {
        self.circuit.nodes[node].supplied = true;
        node
    }

    pub(super) fn supply_product(&mut self, nodes @ [_, _, product]: [NodeId; 3]) {
        self.supply(product);
        self.claim(product, Claim::Product(nodes));
    }

    /// Has the bank supply digits for `source`, and proves that each is 0 or 1.
    fn bits(&mut self, source: NodeId, max: u128) -> Built {
        let len = self.size([self.len(source), weights(max).len()])?;
        let bits = self.node(Op::Bits { source, max }, len, Some(Range::BIT))?;
        self.supply_product([bits; 3]);
        Ok(bits)
    }

    fn compose(&mut self, bits: NodeId, max: u128, shift: u32) -> Built {
        let range = self.fit(Range::new(0, (max >> shift) as i128))?;
        self.node(
            Op::Compose { bits, max, shift },
            self.len(bits) / weights(max).len(),
            Some(range),
        )
    }

    /// The digits of `node` − `range.low`, with the proof that they are.
    fn decompose(&mut self, node: NodeId, range: Range) -> Built {
        let max = range.high.abs_diff(range.low);
        let low = self.constant(range.low)?;
        let raised = self.node(Op::Subtract(node, low), self.len(node), None)?;
        let bits = self.bits(raised, max)?;
        let composed = self.compose(bits, max, 0)?;
        self.claim(bits, Claim::Equal([composed, raised]));
        Ok(bits)
    }

    /// Proves that the entries of `tested` lie in `range`, whenever `user` is used.
    fn prove_range(&mut self, user: NodeId, tested: NodeId, range: Range) -> Result<(), Error> {
        let bits = self.decompose(tested, range)?;
        self.claim(user, Claim::Product([bits; 3]));
        Ok(())
    }

    /// Proves an exact bound on each entry. An absent bank's zeros widen the range all the same.
    pub fn prove_each(&mut self, node: NodeId, low: i128, high: i128) -> Result<(), Error> {
        let range = self.fit(Range::new(low, high))?;
        self.prove_range(node, node, range)?;
        self.narrow(node, range.with_zero());
        Ok(())
    }

    /// Proves that no entry exceeds twice the bound on an honest bank's gross.
    ///
    /// Any subset of an honest bank's entries sums to within ±gross. Two subsets that differ only
    /// in an entry past twice that cannot both do so, whatever the other entries are.
    pub fn prove_gross(&mut self, node: NodeId, gross: i128) -> Result<(), Error> {
        self.facts[node].gross =
            Some(self.facts[node].gross.map_or(gross, |known| known.min(gross)));
        let honest = self.fit(Range::new(-gross, gross))?;
        let proven = self.fit(honest.plus(honest))?;
        if self.facts[node].range.is_some_and(|range| range.is_within(proven)) {
            return Ok(());
        }
        if self.len(node) <= COMBINATIONS {
            return self.prove_each(node, -gross, gross);
        }
        let combinations = self.node(Op::Combine(node), COMBINATIONS, None)?;
        self.prove_range(node, combinations, honest)?;
        self.narrow(node, proven);
        Ok(())
    }

    /// The absolute value is the number with digits whose square is the same.
    pub(super) fn supplied_abs(&mut self, value: NodeId) -> Built {
        let widest = self.range(value)?.magnitude();
        let max = self.facts[value].gross.map_or(widest, |gross| gross.min(widest)) as u128;
        let len = self.len(value);
        let hint = self.node(Op::Magnitude(value), len, None)?;
        let bits = self.bits(hint, max)?;
        let magnitude = self.compose(bits, max, 0)?;
        let sum = self.node(Op::Add(value, magnitude), len, None)?;
        let difference = self.node(Op::Subtract(value, magnitude), len, None)?;
        let zero = self.constant(0)?;
        let zeros = self.expand(zero, len)?;
        self.claim(bits, Claim::Product([sum, difference, zeros]));
        self.facts[magnitude].gross = self.facts[value].gross;
        Ok(magnitude)
    }

    /// value·inverse = flag forces the flag to 0 at zero, and value·flag = value to 1 elsewhere.
    pub(super) fn supplied_nonzero(&mut self, value: NodeId) -> Built {
        let inverse = self.node(Op::Inverse(value), self.len(value), None)?;
        self.supply(inverse);
        let flag = self.multiply(value, inverse)?;
        self.claim(flag, Claim::Product([value, flag, value]));
        Ok(self.narrow(flag, Range::BIT))
    }

    /// ⌊value / 2^shift⌋ is what the value's upper binary digits stand for.
    pub(super) fn supplied_floor(&mut self, value: NodeId, shift: u32) -> Built {
        let range = self.range(value)?;
        let low = range.low >> shift << shift;
        let max = ((range.high - low) as u128 | 1 << shift).ilog2() + 1;
        let max = (1 << max) - 1;
        let bits = self.decompose(value, Range { low, high: low + max as i128 })?;
        let upper = self.compose(bits, max, shift)?;
        self.plus(upper, low >> shift)
    }
}

//! The total of a row that filers encrypt.
//!
//! An entry of the cipher has four digits. A total whose uses need more must leave half of those free, or
//! else its row is cut into *limbs*, whose totals are joined once they are decrypted. What the uses need
//! is known only once the whole program is built, so it is then built again with those limbs.

use super::bounds::{DEVIATIONS, Known, digits_above};
use super::{Builder, Built, Interval};
use crate::Error;
use crate::circuit::{Circuit, Node, NodeId, Op};
use crate::gates::truncate;

/// No honest limb is larger in size than 2 to this power.
const LIMB_BITS: u32 = 31;
/// The entries of a limb that one window bounds. A window grows with their number, and with this many
/// the total of a full register still has room.
const PART: usize = 32_768;

impl Circuit {
    /// The places among its sums over filers of those that need limbs, once they have their precisions.
    pub fn too_wide(&self) -> Vec<usize> {
        let lacks_room = |total: &Node| !truncate::can_round(total.bounds(), total.modulus);
        let is_wide =
            |nth: &usize| self.decrypted[*nth].is_some_and(|id| lacks_room(&self.nodes[id]));
        (0..self.decrypted.len()).filter(is_wide).collect()
    }
}

impl Builder {
    /// The total, in `range`, of up to so many filers' copies of a row.
    pub(super) fn decrypted(&mut self, row: NodeId, seats: usize, range: Interval) -> Built {
        let nth = self.circuit.decrypted.len();
        if !self.limbed.contains(&nth) {
            let total = self.unlocked(row, seats)?;
            self.circuit.decrypted.push(Some(total));
            return Ok(total);
        }
        self.circuit.decrypted.push(None);
        let radix = self.constant(1 << LIMB_BITS)?;
        let mut limbs = self.limbs(row)?;
        let mut total = self.unlocked(limbs.pop().expect("there is a limb"), seats)?;
        // The ranges of these steps may be too wide to write down, but their result is the row's total.
        for limb in limbs.into_iter().rev() {
            let shifted = self.unproven(Op::Multiply, total, radix)?;
            let lower = self.unlocked(limb, seats)?;
            total = self.unproven(Op::Add, shifted, lower)?;
        }
        Ok(self.narrow(total, range))
    }

    /// The total of a row that needs no limbs, or of a limb.
    fn unlocked(&mut self, row: NodeId, seats: usize) -> Built {
        let (len, range) = (self.len(row), self.summed(row, seats)?);
        let noisy = self.node(Op::Pool(row), len, range)?;
        self.node(Op::Round(noisy), len, range)
    }

    /// A row's limbs, from the lowest. The filer supplies the row's quotients by powers of the radix, and
    /// a limb is one of those less the radix times the next. So the limbs add up to the row whatever the
    /// filer supplies, and need only a loose bound.
    fn limbs(&mut self, row: NodeId) -> Result<Vec<NodeId>, Error> {
        let len = self.len(row);
        let count = self.range(row)?.magnitude().ilog2() / LIMB_BITS + 1;
        let radix = self.constant(1 << LIMB_BITS)?;
        let (mut limbs, mut rest) = (Vec::new(), row);
        for _ in 1..count {
            let above = self.supply(Op::Quotient(rest, radix), len, None)?;
            let shifted = self.unproven(Op::Multiply, above, radix)?;
            limbs.push(self.unproven(Op::Subtract, rest, shifted)?);
            rest = above;
        }
        limbs.push(rest);

        let window = (DEVIATIONS << LIMB_BITS) * (len.min(PART).isqrt() as i128 + 1);
        // Bounded limbs make a number that differs from the row by less than 2 to this power. So the
        // two are equal, and do not merely have one residue.
        let bits = LIMB_BITS * (count - 1) + (2 * window).ilog2() + 2;
        let digits = digits_above(self.base, bits);
        for &limb in &limbs {
            for start in (0..len).step_by(PART) {
                let part = match len <= PART {
                    true => limb,
                    false => self.view(limb, start, vec![(PART.min(len - start), 1)])?,
                };
                self.prove_small(limb, &[part], window, Known { pins: vec![limb], digits })?;
            }
            self.narrow(limb, Interval { low: -2 * window, high: 2 * window });
        }
        Ok(limbs)
    }
}

//! Exact division by a public value.

use super::compare::MAX_MASKED_BITS;
use super::{Builder, Built, Range};
use crate::circuit::{NodeId, Op};

/// Where a quotient goes when it is not whole.
#[derive(Clone, Copy)]
pub(crate) enum Rounding {
    Floor,
    Ceiling,
    /// To the nearest, and a tie to the greater.
    HalfUp,
    /// To the nearest, and a tie to the even one.
    HalfEven,
}

impl Builder {
    /// a / b, rounded, and 0 where b is 0.
    pub fn divide(&mut self, a: NodeId, b: NodeId, rounding: Rounding) -> Built {
        let least = self.range(b)?.low;
        if self.is_secret(b) {
            return Err(
                self.error("the divisor must be public: a constant, a parameter or an output")
            );
        }
        if least < 0 {
            return Err(self.error("the divisor could be negative"));
        }
        if least > 0 {
            return self.rounded(a, b, rounding);
        }
        let one = self.constant(1)?;
        let (safe, defined) = (self.max(b, one)?, self.at_least(b, one)?);
        let quotient = self.rounded(a, safe, rounding)?;
        self.multiply(quotient, defined)
    }

    fn rounded(&mut self, a: NodeId, b: NodeId, rounding: Rounding) -> Built {
        match rounding {
            Rounding::Floor => self.quotient(a, b),
            Rounding::Ceiling => {
                let slack = self.plus(b, -1)?;
                let raised = self.add(a, slack)?;
                self.quotient(raised, b)
            }
            Rounding::HalfUp => {
                let two = self.constant(2)?;
                let half = self.quotient(b, two)?;
                let raised = self.add(a, half)?;
                self.quotient(raised, b)
            }
            Rounding::HalfEven => {
                // A tie went up to an odd number exactly when 2a = (4k + 1)·b for a whole k.
                let nearest = self.rounded(a, b, Rounding::HalfUp)?;
                let (doubled, period) = (self.times(a, 2)?, self.times(b, 4)?);
                let (_, remainder) = self.with_remainder(doubled, period)?;
                let odd_tie = self.equal(remainder, b)?;
                self.subtract(nearest, odd_tie)
            }
        }
    }

    fn with_remainder(&mut self, a: NodeId, b: NodeId) -> Result<(NodeId, NodeId), crate::Error> {
        let quotient = self.quotient(a, b)?;
        let whole = self.multiply(quotient, b)?;
        let remainder = self.subtract(a, whole)?;
        Ok((quotient, self.narrow(remainder, Range { low: 0, high: self.range(b)?.high - 1 })))
    }

    /// ⌊a / b⌋ for a public b ≥ 1.
    fn quotient(&mut self, a: NodeId, b: NodeId) -> Built {
        let (dividend, divisor) = (self.range(a)?, self.range(b)?);
        let range = dividend.over(divisor);
        let quotient = if !self.is_secret(a) {
            self.node(Op::Quotient(a, b), self.len(a).max(self.len(b)), Some(range))?
        } else if dividend.low < 0 {
            // ⌊a / b⌋ is unchanged by a multiple of b that goes in and comes out again.
            let depth = self.constant(-dividend.low)?;
            let steps = self.rounded(depth, b, Rounding::Ceiling)?;
            let lift = self.multiply(steps, b)?;
            let lifted = self.add(a, lift)?;
            let high = (dividend.high - dividend.low).saturating_add(divisor.high);
            self.narrow(lifted, Range { low: 0, high });
            let quotient = self.quotient(lifted, b)?;
            self.subtract(quotient, steps)?
        } else {
            self.secret_quotient(a, b)?
        };
        Ok(self.narrow(quotient, range))
    }

    /// ⌊a / b⌋ for a ≥ 0, as ⌊a·⌈2^s / b⌉ / 2^s⌋, which is exact when a·b < 2^s.
    fn secret_quotient(&mut self, a: NodeId, b: NodeId) -> Built {
        let (a_bits, divisor) = (self.range(a)?.bits(), self.range(b)?);
        let shift = (a_bits + divisor.bits()).next_multiple_of(2);
        let fits = shift.max(a_bits + shift - divisor.low.ilog2()) < MAX_MASKED_BITS;
        let zero = self.constant(0)?;
        if fits {
            let power = self.constant(1 << shift)?;
            let reciprocal = self.rounded(power, b, Rounding::Ceiling)?;
            let scaled = self.multiply(a, reciprocal)?;
            return self.floor(scaled, zero, shift);
        }
        // Long division in two parts, each narrower than the dividend.
        let split = (a_bits.saturating_sub(divisor.bits()) / 2) & !1;
        if split == 0 {
            return Err(self.error(format!(
                "this could overflow: a secret of {a_bits} bits cannot be divided by a value of \
                 up to {} bits",
                divisor.bits()
            )));
        }
        let top = self.floor(a, zero, split)?;
        let (top_quotient, _) = self.with_remainder(top, b)?;
        let high = self.times(top_quotient, 1 << split)?;
        let whole = self.multiply(high, b)?;
        let rest = self.subtract(a, whole)?;
        self.narrow(rest, Range { low: 0, high: (divisor.high << split) - 1 });
        let low = self.quotient(rest, b)?;
        self.add(high, low)
    }
}

//! Tests of a small count, such as of a key's holders, modulo 2^61−1.
//!
//! A comparison there masks all 61 bits, which costs as much as seventy products. On d + 1 values, any test is a
//! polynomial of degree d, which takes about 2·√d products.

use super::{Builder, Built, Interval};
use crate::circuit::{Class, NodeId, Op};
use tidewater_algebra::ring::{Modulus, Scalar};
use tidewater_base::MAX_PARTIES;

/// The highest degree, which serves a count of all banks. It takes eight layers, where a comparison takes three.
const MOST_DEGREE: i128 = MAX_PARTIES as i128;

impl Builder {
    /// The flags of a test of shares against a constant, if a polynomial gives them for less. Only a program with
    /// secret keys takes it, since an existing circuit must open what it always has.
    pub(super) fn by_polynomial(&mut self, test: &Op) -> Option<Built> {
        let (Op::Reaches(value, public) | Op::Equals(value, public)) = *test else { return None };
        let (range, fixed) = self.facts[value].range.zip(self.facts[public].range)?;
        let is_small = (1..=MOST_DEGREE).contains(&(range.high - range.low));
        let applies =
            self.has_keys && self.class(value) == Class::Shared && fixed.low == fixed.high;
        let holds = |at| at == fixed.low || (at > fixed.low && matches!(test, Op::Reaches(..)));
        (applies && is_small).then(|| self.tabulated(value, range, holds))
    }

    /// The flags of a test that `holds` of some values in a range.
    fn tabulated(&mut self, value: NodeId, range: Interval, holds: impl Fn(i128) -> bool) -> Built {
        self.exert((range.size() as usize).pow(2))?;
        let coefficients = coefficients(range, holds);
        let short = 1 << coefficients.len().ilog2().div_ceil(2);
        let value = self.cast(value, None)?;
        let flags = self.polynomial(value, &coefficients, short)?;
        self.cast(flags, Some(Interval::BIT))
    }

    /// A polynomial, by Paterson and Stockmeyer's method. Pieces of `short` terms are linear in the same few powers,
    /// and one product joins two pieces. It takes no more layers than the highest power does.
    fn polynomial(&mut self, x: NodeId, coefficients: &[i128], short: usize) -> Built {
        if coefficients.len() > short {
            let (low, high) = coefficients.split_at(coefficients.len().next_power_of_two() / 2);
            let (step, high) = (self.raised(x, low.len())?, self.polynomial(x, high, short)?);
            let (low, high) = (self.polynomial(x, low, short)?, self.multiply(step, high)?);
            return self.add(high, low);
        }
        let mut sum = self.constant(coefficients[0])?;
        for (exponent, &coefficient) in coefficients.iter().enumerate().skip(1) {
            let power = self.raised(x, exponent)?;
            let term = self.times(power, coefficient)?;
            sum = self.add(term, sum)?;
        }
        Ok(sum)
    }

    /// A power from the first on. Repeats are merged, so each takes one product.
    fn raised(&mut self, x: NodeId, exponent: usize) -> Built {
        if exponent == 1 {
            return Ok(x);
        }
        let half = self.raised(x, exponent / 2)?;
        let rest = if exponent % 2 == 1 { self.raised(x, exponent / 2 + 1)? } else { half };
        self.multiply(half, rest)
    }
}

/// The polynomial that is 1 where a test holds in a range, and 0 on the rest of it, from its lowest term.
fn coefficients(range: Interval, holds: impl Fn(i128) -> bool) -> Vec<i128> {
    let number = |value| Modulus::F61.scalar(value);
    let mut terms = Vec::from_iter((range.low..=range.high).map(|at| number(holds(at).into())));
    let len = terms.len();
    // Newton's divided differences. Term k then multiplies x − point for each of the first k points.
    for k in 1..len {
        let over = number(k as i128).inverse().expect("the points differ");
        (k..len).rev().for_each(|at| terms[at] = (terms[at] - terms[at - 1]) * over);
    }
    // Horner's rule multiplies those factors out.
    for k in (0..len - 1).rev() {
        let point = number(range.low + k as i128);
        (k..len - 1).for_each(|at| terms[at] = terms[at] - point * terms[at + 1]);
    }
    terms.into_iter().map(Scalar::to_i128).map(|it| it.expect("it has one digit")).collect()
}

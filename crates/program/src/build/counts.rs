//! Tests of a small count, such as of a key's holders, modulo 2^61−1.
//!
//! A comparison there masks all 61 bits, which costs as much as ninety products. On a few values, any test is a
//! polynomial of low degree.

use super::{Builder, Built, Interval};
use crate::circuit::{Class, NodeId, Op};
use tidewater_algebra::ring::{Modulus, Scalar};

/// The highest degree. Its powers take five layers, which is two more than a comparison does.
const MOST_DEGREE: i128 = 32;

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
        (applies && is_small).then(|| self.evaluate(value, &coefficients(range, holds)))
    }

    /// A polynomial whose values are flags.
    fn evaluate(&mut self, value: NodeId, coefficients: &[i128]) -> Built {
        let mut powers = vec![self.constant(1)?, self.cast(value, None)?];
        for k in 2..coefficients.len() {
            powers.push(self.multiply(powers[k / 2], powers[k - k / 2])?);
        }
        let mut sum = self.constant(coefficients[0])?;
        for (&power, &coefficient) in powers.iter().zip(coefficients).skip(1) {
            let term = self.times(power, coefficient)?;
            sum = self.add(term, sum)?;
        }
        self.cast(sum, Some(Interval::BIT))
    }
}

/// The polynomial that is 1 where a test holds in a range, and 0 on the rest of it, from its lowest term.
fn coefficients(range: Interval, holds: impl Fn(i128) -> bool) -> Vec<i128> {
    let number = |value| Modulus::F61.scalar(value);
    let mut sum = vec![number(0); range.size() as usize];
    for point in (range.low..=range.high).filter(|&point| holds(point)) {
        // Lagrange's product of all (x − other) / (point − other).
        let mut terms = vec![number(1)];
        for other in (range.low..=range.high).filter(|&other| other != point) {
            let scale = number(point - other).inverse().expect("the points differ");
            let raised = [number(0)].into_iter().chain(terms.clone());
            terms.push(number(0));
            terms = raised.zip(terms).map(|(up, own)| (up - own * number(other)) * scale).collect();
        }
        sum.iter_mut().zip(terms).for_each(|(sum, term)| *sum += term);
    }
    sum.into_iter().map(Scalar::to_i128).map(|it| it.expect("it has one digit")).collect()
}

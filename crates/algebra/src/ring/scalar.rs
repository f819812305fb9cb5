//! Single elements. They are slow beside a [`Column`](super::Column)'s operations.

use super::modulus::Prime;
use super::{MAX_DIGITS, Modulus};
use crate::mersenne::F61;
use std::fmt;
use std::ops::{Add, AddAssign, Mul, MulAssign, Neg, Sub, SubAssign};

/// An element. An operation on two has the precision of the narrower.
///
/// `Debug` hides the value, which may be a share.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Scalar {
    modulus: Modulus,
    /// The digits from the lowest, or the words of one wide digit. The rest are zero.
    pub(super) words: [u16; MAX_DIGITS],
}

impl Modulus {
    /// The residue of `value`.
    #[inline]
    pub fn scalar(self, value: i128) -> Scalar {
        let magnitude = self.unsigned(value.unsigned_abs());
        if value < 0 { -magnitude } else { magnitude }
    }

    /// The residue of `value`.
    #[inline]
    pub fn unsigned(self, mut value: u128) -> Scalar {
        match self.prime {
            Prime::Small(prime) => {
                let mut scalar = self.zero();
                for digit in &mut scalar.words[..self.digits()] {
                    (value, *digit) = match u64::try_from(value) {
                        Ok(0) => break,
                        Ok(short) => {
                            let (quotient, digit) = divide(short, prime);
                            (quotient.into(), digit)
                        }
                        Err(_) => (value / u128::from(prime), (value % u128::from(prime)) as u16),
                    };
                }
                scalar
            }
            Prime::Mersenne61 => Scalar::of_field(self, F61::from_u128(value)),
        }
    }

    /// The element 0.
    pub const fn zero(self) -> Scalar {
        Scalar { modulus: self, words: [0; MAX_DIGITS] }
    }

    /// The element 1.
    pub const fn one(self) -> Scalar {
        let mut one = self.zero();
        one.words[0] = 1;
        one
    }
}

/// The compiler turns a division by a constant into a product.
#[inline]
fn divide(value: u64, prime: u16) -> (u64, u16) {
    const USUAL: u64 = Modulus::ring(1).prime() as u64;
    let quotient = if u64::from(prime) == USUAL { value / USUAL } else { value / u64::from(prime) };
    (quotient, (value - quotient * u64::from(prime)) as u16)
}

impl Scalar {
    /// The ring that it lies in.
    pub fn modulus(self) -> Modulus {
        self.modulus
    }

    /// Whether it is 0.
    pub fn is_zero(self) -> bool {
        self.words == [0; MAX_DIGITS]
    }

    /// The element's digit of weight p^`index`.
    pub fn digit(self, index: usize) -> u128 {
        assert!(index < self.modulus.digits(), "no such digit");
        match self.modulus.prime {
            Prime::Small(_) => self.words[index].into(),
            Prime::Mersenne61 => self.field().to_u128(),
        }
    }

    /// The element's remainder modulo a lower power.
    #[track_caller]
    pub fn cut(self, modulus: Modulus) -> Self {
        assert!(self.modulus.covers(modulus), "a value cannot be cut to more digits");
        let mut cut = Self { modulus, ..self };
        cut.words[modulus.bytes() / 2..].fill(0);
        cut
    }

    /// The element's product with the power of p that gives it this higher precision.
    #[track_caller]
    pub fn raise(self, modulus: Modulus) -> Self {
        let mut raised = self.widen(modulus);
        // The words above its own digits are zero, and those come in at the bottom.
        raised.words.rotate_right(modulus.digits() - self.modulus.digits());
        raised
    }

    /// The same digits at a higher precision. A share that is widened is no share any more.
    #[track_caller]
    pub fn widen(self, modulus: Modulus) -> Self {
        assert!(modulus.covers(self.modulus), "a value cannot be widened to fewer digits");
        Self { modulus, ..self }
    }

    /// The representative from 0 up, if it fits.
    pub fn to_u128(self) -> Option<u128> {
        match self.modulus.prime {
            Prime::Small(prime) => {
                let mut digits = self.words[..self.modulus.digits()].iter().rev();
                digits.try_fold(0u128, |value, &digit| {
                    value.checked_mul(prime.into())?.checked_add(digit.into())
                })
            }
            Prime::Mersenne61 => Some(self.field().to_u128()),
        }
    }

    /// The representative nearest to zero, if it fits.
    pub fn to_i128(self) -> Option<i128> {
        // Every digit of (modulus - 1) / 2 is (p - 1) / 2. So the highest digit that differs from
        // that says which half the value is in.
        let half = self.modulus.prime() / 2;
        let mut digits = (0..self.modulus.digits()).rev().map(|index| self.digit(index));
        let deciding = digits.find(|&digit| digit != half);
        if deciding.is_some_and(|digit| digit > half) {
            0i128.checked_sub_unsigned((-self).to_u128()?)
        } else {
            self.to_u128()?.try_into().ok()
        }
    }

    /// `self` to the power `exponent`. The time taken depends on the exponent.
    pub fn pow(self, exponent: u128) -> Self {
        (0..u128::BITS - exponent.leading_zeros()).rev().fold(self.modulus.one(), |power, bit| {
            if exponent >> bit & 1 == 1 { power * power * self } else { power * power }
        })
    }

    /// The inverse, unless p divides `self`.
    pub fn inverse(self) -> Option<Self> {
        let lowest = self.cut(self.modulus.base());
        if lowest.is_zero() {
            return None;
        }
        // Fermat gives the lowest digit. If x*y = 1 + e, then x*y*(2 - x*y) = 1 - e², so each of
        // Newton's steps doubles the digits that are right.
        let mut inverse = lowest.pow(self.modulus.prime() - 2).widen(self.modulus);
        for _ in 0..self.modulus.digits().next_power_of_two().ilog2() {
            inverse *= self.modulus.scalar(2) - self * inverse;
        }
        Some(inverse)
    }

    /// The sum of `sums[i]` times p^i, for a small prime.
    #[inline]
    pub(super) fn carried(modulus: Modulus, sums: &[u64]) -> Self {
        let mut scalar = modulus.zero();
        let mut carry = 0;
        for (digit, sum) in scalar.words[..modulus.digits()].iter_mut().zip(sums) {
            (carry, *digit) = divide(sum + carry, modulus.prime() as u16);
        }
        scalar
    }

    /// Adds the digits' products to `sums`, with no carry, for a small prime.
    #[inline]
    pub(super) fn add_product(sums: &mut [u64], left: &Self, right: &Self, factor: u64) {
        for (at, &digit) in left.words[..sums.len()].iter().enumerate().filter(|(_, d)| **d != 0) {
            let digit = u64::from(digit) * factor;
            for (sum, &other) in sums[at..].iter_mut().zip(&right.words) {
                *sum = sum.wrapping_add(digit.wrapping_mul(other.into()));
            }
        }
    }

    pub(super) fn field(self) -> F61 {
        bytemuck::pod_read_unaligned(bytemuck::cast_slice(&self.words[..4]))
    }

    pub(super) fn of_field(modulus: Modulus, value: F61) -> Self {
        let mut scalar = modulus.zero();
        scalar.words[..4].copy_from_slice(bytemuck::cast_slice(&[value]));
        scalar
    }

    #[track_caller]
    fn narrower(self, other: Self) -> Modulus {
        assert!(self.modulus.prime == other.modulus.prime, "the primes differ");
        self.modulus.min(other.modulus)
    }
}

impl Add for Scalar {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        let modulus = self.narrower(other);
        match modulus.prime {
            Prime::Small(prime) => {
                let mut sum = modulus.zero();
                let mut carry = false;
                for at in 0..modulus.digits() {
                    let whole =
                        u32::from(self.words[at]) + u32::from(other.words[at]) + carry as u32;
                    carry = whole >= prime.into();
                    sum.words[at] = (whole - u32::from(prime) * carry as u32) as u16;
                }
                sum
            }
            Prime::Mersenne61 => Self::of_field(modulus, self.field() + other.field()),
        }
    }
}

impl Neg for Scalar {
    type Output = Self;
    fn neg(mut self) -> Self {
        match self.modulus.prime {
            Prime::Small(prime) => {
                let mut borrow = 0;
                for digit in &mut self.words[..self.modulus.digits()] {
                    let taken = *digit + borrow;
                    borrow = u16::from(taken != 0);
                    *digit = prime * borrow - taken;
                }
                self
            }
            Prime::Mersenne61 => Self::of_field(self.modulus, -self.field()),
        }
    }
}

impl Mul for Scalar {
    type Output = Self;
    fn mul(self, other: Self) -> Self {
        let modulus = self.narrower(other);
        match modulus.prime {
            Prime::Small(_) => {
                let sums = &mut [0; MAX_DIGITS][..modulus.digits()];
                Self::add_product(sums, &other, &self, 1);
                Self::carried(modulus, sums)
            }
            Prime::Mersenne61 => Self::of_field(modulus, self.field() * other.field()),
        }
    }
}

/// Derives `-`, `+=`, `-=` and `*=`.
macro_rules! derived_operators {
    ($ring:ident) => {
        impl Sub for $ring {
            type Output = Self;
            fn sub(self, other: Self) -> Self {
                self + -other
            }
        }
        derived_operators!($ring, AddAssign, add_assign, +);
        derived_operators!($ring, SubAssign, sub_assign, -);
        derived_operators!($ring, MulAssign, mul_assign, *);
    };
    ($ring:ident, $operator:ident, $method:ident, $sign:tt) => {
        impl $operator for $ring {
            fn $method(&mut self, other: Self) {
                *self = *self $sign other;
            }
        }
    };
}
pub(super) use derived_operators;
derived_operators!(Scalar);

impl fmt::Debug for Scalar {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Scalar(.. mod {})", self.modulus)
    }
}

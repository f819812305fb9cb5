//! Fields large enough for challenges that an adversary may grind.

use crate::field::derive_operators;
use crate::{F61, F127, Field};
use std::fmt::Debug;
use std::iter::Sum;
use std::ops::{Add, AddAssign, Mul, MulAssign, Neg, Sub, SubAssign};

/// A field that contains `F`, seen as a vector space over it.
pub trait Extension<F>:
    Copy
    + Default
    + Eq
    + Debug
    + Send
    + Sync
    + 'static
    + Add<Output = Self>
    + Sub<Output = Self>
    + Mul<Output = Self>
    + Mul<F, Output = Self>
    + Neg<Output = Self>
    + AddAssign
    + SubAssign
    + MulAssign
    + Sum
{
    /// The number of coefficients.
    const DEGREE: usize;
    /// The additive identity.
    const ZERO: Self;
    /// The multiplicative identity.
    const ONE: Self;

    /// The same value in the larger field.
    fn from_base(value: F) -> Self;
    /// The element with the first `DEGREE` of these coefficients. Panics if there are fewer.
    fn from_coefficients(coefficients: &[F]) -> Self;
    /// The coefficient at `index`, which is below `DEGREE`.
    fn coefficient(self, index: usize) -> F;
    /// The inverse, unless `self` is zero.
    fn inverse(self) -> Option<Self>;
}

impl Extension<F127> for F127 {
    const DEGREE: usize = 1;
    const ZERO: Self = Field::ZERO;
    const ONE: Self = Field::ONE;

    #[inline]
    fn from_base(value: F127) -> Self {
        value
    }

    #[inline]
    fn from_coefficients(coefficients: &[F127]) -> Self {
        coefficients[0]
    }

    #[inline]
    fn coefficient(self, index: usize) -> F127 {
        [self][index]
    }

    fn inverse(self) -> Option<Self> {
        Field::inverse(self)
    }
}

/// [`F61`] with a square root of -1 adjoined: a field of about 122 bits.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Quadratic(F61, F61);

impl Extension<F61> for Quadratic {
    const DEGREE: usize = 2;
    const ZERO: Self = Self(F61::ZERO, F61::ZERO);
    const ONE: Self = Self(F61::ONE, F61::ZERO);

    #[inline]
    fn from_base(value: F61) -> Self {
        Self(value, F61::ZERO)
    }

    #[inline]
    fn from_coefficients(coefficients: &[F61]) -> Self {
        Self(coefficients[0], coefficients[1])
    }

    #[inline]
    fn coefficient(self, index: usize) -> F61 {
        [self.0, self.1][index]
    }

    fn inverse(self) -> Option<Self> {
        let norm = self.0 * self.0 + self.1 * self.1;
        Some(Self(self.0, -self.1) * norm.inverse()?)
    }
}

impl Add for Quadratic {
    type Output = Self;
    #[inline]
    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0, self.1 + other.1)
    }
}

impl Sub for Quadratic {
    type Output = Self;
    #[inline]
    fn sub(self, other: Self) -> Self {
        Self(self.0 - other.0, self.1 - other.1)
    }
}

impl Mul for Quadratic {
    type Output = Self;
    #[inline]
    fn mul(self, other: Self) -> Self {
        let [a, b, c, d] = [self.0, self.1, other.0, other.1].map(F61::to_u128);
        Self(F61::from_u128(a * c + (-self.1).to_u128() * d), F61::from_u128(a * d + b * c))
    }
}

impl Mul<F61> for Quadratic {
    type Output = Self;
    #[inline]
    fn mul(self, factor: F61) -> Self {
        Self(self.0 * factor, self.1 * factor)
    }
}

derive_operators!(Quadratic);

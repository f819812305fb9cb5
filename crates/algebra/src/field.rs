//! What the two Mersenne prime fields have in common.

use crate::Extension;
use crate::kernel::Kernel;
use serde::{Deserialize, Serialize};
use std::fmt::Debug;
use std::iter::Sum;
use std::ops::{Add, AddAssign, Mul, MulAssign, Neg, Sub, SubAssign};

/// Names a field at run time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum FieldKind {
    /// The integers modulo 2^61 - 1.
    F61,
    /// The integers modulo 2^127 - 1.
    F127,
}

impl FieldKind {
    /// The bytes that an element takes.
    pub const fn bytes(self) -> usize {
        self.bits().div_ceil(8) as usize
    }

    /// The bits of the modulus.
    pub const fn bits(self) -> u32 {
        match self {
            Self::F61 => 61,
            Self::F127 => 127,
        }
    }
}

/// The integers modulo the prime 2^`BITS` - 1. Elements are always canonical in memory.
///
/// `Debug` hides the value, which may be a share.
pub trait Field:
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
    + Neg<Output = Self>
    + AddAssign
    + SubAssign
    + MulAssign
    + Sum
    + bytemuck::Pod
    + Kernel
{
    /// The additive identity.
    const ZERO: Self;
    /// The multiplicative identity.
    const ONE: Self;
    /// The field's name.
    const KIND: FieldKind;
    /// The bits of the modulus.
    const BITS: u32 = Self::KIND.bits();
    /// The bytes that an element takes.
    const BYTES: usize = Self::KIND.bytes();
    /// The prime.
    const MODULUS: u128 = (1 << Self::BITS) - 1;

    /// A field of at least 120 bits that contains this one, for challenges.
    type Check: Extension<Self>;

    /// The residue of `value`.
    fn from_u128(value: u128) -> Self;

    /// The representative in `0..MODULUS`.
    fn to_u128(self) -> u128;

    /// The residue of `value`.
    #[inline]
    fn from_u64(value: u64) -> Self {
        Self::from_u128(value.into())
    }

    /// The residue of `value`.
    #[inline]
    fn from_i128(value: i128) -> Self {
        let magnitude = Self::from_u128(value.unsigned_abs());
        if value < 0 { -magnitude } else { magnitude }
    }

    /// The representative nearest to zero.
    #[inline]
    fn to_i128(self) -> i128 {
        let value = self.to_u128();
        value as i128 - if value > Self::MODULUS / 2 { Self::MODULUS as i128 } else { 0 }
    }

    /// `self` to the power `exponent`. The time taken depends on the exponent.
    fn pow(self, exponent: u128) -> Self {
        // From the low bit up, so that the squarings need not wait for the multiplications.
        let (mut result, mut power) = (Self::ONE, self);
        for bit in 0..u128::BITS - exponent.leading_zeros() {
            if exponent >> bit & 1 == 1 {
                result *= power;
            }
            power *= power;
        }
        result
    }

    /// The inverse, unless `self` is zero.
    fn inverse(self) -> Option<Self> {
        (self != Self::ZERO).then(|| self.pow(Self::MODULUS - 2))
    }

    /// The square root that is itself a square, if `self` has roots.
    fn sqrt(self) -> Option<Self> {
        // The modulus is 3 modulo 4, and (p + 1) / 4 is a power of two.
        let root = (0..Self::BITS - 2).fold(self, |power, _| power * power);
        (root * root == self).then_some(root)
    }
}

/// Derives the remaining operators of a ring from `+`, `-`, `*` and a zero `Default`.
macro_rules! derive_operators {
    ($ring:ident) => {
        $crate::field::derive_operators!($ring, AddAssign, add_assign, +);
        $crate::field::derive_operators!($ring, SubAssign, sub_assign, -);
        $crate::field::derive_operators!($ring, MulAssign, mul_assign, *);

        impl std::ops::Neg for $ring {
            type Output = Self;
            #[inline]
            fn neg(self) -> Self {
                Self::default() - self
            }
        }

        impl std::iter::Sum for $ring {
            fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
                terms.fold(Self::default(), |sum, term| sum + term)
            }
        }

        impl std::fmt::Debug for $ring {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str(concat!(stringify!($ring), "(..)"))
            }
        }
    };
    ($ring:ident, $operator:ident, $method:ident, $sign:tt) => {
        impl std::ops::$operator for $ring {
            #[inline]
            fn $method(&mut self, other: Self) {
                *self = *self $sign other;
            }
        }
    };
}
pub(crate) use derive_operators;

//! The field of 2^127 - 1 elements.

use crate::field::derive_operators;
use crate::{Field, FieldKind};
use bytemuck::{Pod, Zeroable};
use std::ops::{Add, Mul, Sub};

const P: u128 = (1 << 127) - 1;

/// An integer modulo 2^127 - 1.
#[derive(Clone, Copy, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub struct F127(pub(crate) u128);

impl F127 {
    /// The lower and the upper 64 bits, widened so that they can be multiplied.
    #[inline]
    pub(crate) fn halves(self) -> (u128, u128) {
        (u128::from(self.0 as u64), self.0 >> 64)
    }

    /// The residue of a value below twice the modulus, without a branch.
    #[inline]
    fn from_below_2p(value: u128) -> Self {
        Self(value.wrapping_add(value.wrapping_add(1) >> 127) & P)
    }
}

impl Field for F127 {
    const ZERO: Self = Self(0);
    const ONE: Self = Self(1);
    const KIND: FieldKind = FieldKind::F127;
    type Check = Self;

    #[inline]
    fn from_u128(value: u128) -> Self {
        Self::from_below_2p((value & P) + (value >> 127))
    }

    #[inline]
    fn to_u128(self) -> u128 {
        self.0
    }
}

impl Add for F127 {
    type Output = Self;
    #[inline]
    fn add(self, other: Self) -> Self {
        Self::from_below_2p(self.0.wrapping_add(other.0))
    }
}

impl Sub for F127 {
    type Output = Self;
    #[inline]
    fn sub(self, other: Self) -> Self {
        let difference = self.0.wrapping_sub(other.0);
        Self(difference.wrapping_sub(difference >> 127) & P)
    }
}

impl Mul for F127 {
    type Output = Self;
    #[inline]
    fn mul(self, other: Self) -> Self {
        let ((a0, a1), (b0, b1)) = (self.halves(), other.halves());
        // The upper halves have 63 bits, so the middle terms and a carry fit together.
        let (low, carry) = Self(a0 * b0).halves();
        let (middle, carry) = Self((a0 * b1).wrapping_add(a1 * b0).wrapping_add(carry)).halves();
        let (low, high) = (low | middle << 64, (a1 * b1).wrapping_add(carry));
        Self::from_below_2p((low & P).wrapping_add(high << 1 | low >> 127))
    }
}

derive_operators!(F127);

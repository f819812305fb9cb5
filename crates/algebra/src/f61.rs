//! The field of 2^61 - 1 elements.

use crate::field::derive_operators;
use crate::{Field, FieldKind, Quadratic};
use bytemuck::{Pod, Zeroable};
use std::ops::{Add, Mul, Sub};

const P: u64 = (1 << 61) - 1;

/// An integer modulo 2^61 - 1.
#[derive(Clone, Copy, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub struct F61(pub(crate) u64);

impl F61 {
    /// The residue of a value below twice the modulus.
    #[inline]
    fn from_below_2p(value: u64) -> Self {
        Self(value.min(value.wrapping_sub(P)))
    }
}

impl Field for F61 {
    const ZERO: Self = Self(0);
    const ONE: Self = Self(1);
    const KIND: FieldKind = FieldKind::F61;
    type Check = Quadratic;

    #[inline]
    fn from_u64(value: u64) -> Self {
        Self::from_below_2p((value & P) + (value >> 61))
    }

    #[inline]
    fn from_u128(value: u128) -> Self {
        Self::from_u64((value as u64 & P) + ((value >> 61) as u64 & P) + (value >> 122) as u64)
    }

    #[inline]
    fn to_u128(self) -> u128 {
        self.0.into()
    }
}

impl Add for F61 {
    type Output = Self;
    #[inline]
    fn add(self, other: Self) -> Self {
        Self::from_below_2p(self.0.wrapping_add(other.0))
    }
}

impl Sub for F61 {
    type Output = Self;
    #[inline]
    fn sub(self, other: Self) -> Self {
        let difference = self.0.wrapping_sub(other.0);
        Self(difference.min(difference.wrapping_add(P)))
    }
}

impl Mul for F61 {
    type Output = Self;
    #[inline]
    fn mul(self, other: Self) -> Self {
        let product = u128::from(self.0) * u128::from(other.0);
        Self::from_below_2p((product as u64 & P).wrapping_add((product >> 61) as u64))
    }
}

derive_operators!(F61);

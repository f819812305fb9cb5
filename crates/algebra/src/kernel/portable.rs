//! One lane, in ordinary integers.

use super::Lanes;
use crate::{F61, F127, Field};

/// The part of [`Lanes`] that a lone element gets from its field.
macro_rules! one_lane {
    () => {
        type F = Self;
        type Coefficient = Self;
        type Left = Self;
        type Right = Self;
        const WIDTH: usize = 1;

        fn load(values: &[Self]) -> Self {
            values[0]
        }
        fn store(self, values: &mut [Self]) {
            values[0] = self;
        }
        fn add(self, other: Self) -> Self {
            self + other
        }
        fn sub(self, other: Self) -> Self {
            self - other
        }
        fn coefficient(value: Self) -> Self {
            value
        }
        fn broadcast(coefficient: &Self) -> Self {
            *coefficient
        }
        fn left(self) -> Self {
            self
        }
        fn right(self) -> Self {
            self
        }
        fn empty_sum() -> Self::Sum {
            Default::default()
        }
        fn times(self, left: Self) -> Self {
            self * left
        }
    };
}

impl Lanes for F61 {
    one_lane!();
    type Sum = u128;
    const TERMS: usize = 64;
    const SUMS: usize = 2;

    fn reduce(self) -> Self {
        Self::from_u64(self.0)
    }

    #[inline(always)]
    fn accumulate(sum: u128, left: Self, right: Self) -> u128 {
        sum + left.to_u128() * right.to_u128()
    }

    #[inline(always)]
    fn finish(sum: u128) -> Self {
        Self::from_u128(sum)
    }
}

impl Lanes for F127 {
    one_lane!();
    /// Sums of weight 1 and 2^64, each with its number of overflows.
    type Sum = [(u128, u64); 2];
    const TERMS: usize = 1 << 16;
    const SUMS: usize = 1;

    fn reduce(self) -> Self {
        Self::from_u128(self.0)
    }

    #[inline(always)]
    fn accumulate([low, middle]: Self::Sum, left: Self, right: Self) -> Self::Sum {
        let add = |(sum, overflows): (u128, u64), term| {
            let (sum, overflow) = sum.overflowing_add(term);
            (sum, overflows + u64::from(overflow))
        };
        let ((a0, a1), (b0, b1)) = (left.halves(), right.halves());
        // The upper halves' product has weight 2^128, which is 2.
        let doubled = u128::from(2 * a1 as u64) * b1;
        [add(add(low, a0 * b0), doubled), add(middle, a0 * b1 + a1 * b0)]
    }

    #[inline(always)]
    fn finish([(low, low_overflows), (middle, middle_overflows)]: Self::Sum) -> Self {
        let wrapped =
            u128::from(low_overflows) + (middle >> 64) + (u128::from(middle_overflows) << 64);
        Self::from_u128(low) + Self::from_u128(middle << 64) + Self(2 * wrapped)
    }
}

//! Eight elements modulo 2^127 - 1, with twelve instructions a product.
//!
//! A factor is three limbs of 43 bits and their three pairwise sums. Karatsuba's identity then
//! needs six partial products rather than nine, and its subtractions wait until the sum is finished.

use super::words::{Words, mask};
use crate::F127;
use crate::kernel::Lanes;

/// The lower and the upper words of the elements.
#[derive(Clone, Copy)]
pub struct Eight {
    low: Words,
    high: Words,
}

/// The limbs of one element or of eight.
macro_rules! limbs {
    ($low:expr, $high:expr) => {{
        let (a, b, c) = ($low & mask(43), ($low >> 43 | $high << 21) & mask(43), $high >> 22);
        [a, b, c, a + b, a + c, b + c]
    }};
}

/// Turns the six partial products into the five coefficients of the product, which may be negative
/// because the lower and upper halves go through this separately.
#[inline(always)]
fn karatsuba([a, b, c, ab, ac, bc]: [Words; 6]) -> [Words; 5] {
    [a, ab - a - b, ac - a - c + b, bc - b - c, c]
}

impl Eight {
    /// The sum as an integer, which must fit in 128 bits.
    #[inline(always)]
    fn plus(self, other: Self) -> Self {
        let low = self.low + other.low;
        Self { low, high: (self.high + other.high).add_carry(low, other.low) }
    }

    #[inline(always)]
    fn small(low: Words) -> Self {
        Self { low, high: Words::splat(0) }
    }

    #[inline(always)]
    fn low_127_bits(self) -> Self {
        Self { low: self.low, high: self.high & mask(63) }
    }
}

impl Lanes for Eight {
    type F = F127;
    type Coefficient = [u64; 6];
    type Left = [Words; 6];
    type Right = [Words; 6];
    /// The lower and the upper halves of the partial products.
    type Sum = [[Words; 6]; 2];

    const WIDTH: usize = 8;
    // A product moves a signed column in `finish` by less than 2^56, and the top one by 2^54.
    const TERMS: usize = 1 << 7;
    const SUMS: usize = 2;

    #[inline(always)]
    fn load(values: &[F127]) -> Self {
        let words: &[u64] = bytemuck::cast_slice(values);
        let (low, high) = Words::load(words).transpose(Words::load(&words[words.len().min(8)..]));
        Self { low, high }
    }

    #[inline(always)]
    fn store(self, values: &mut [F127]) {
        let words: &mut [u64] = bytemuck::cast_slice_mut(values);
        let (first, second) = words.split_at_mut(words.len().min(8));
        let halves = self.low.transpose(self.high);
        halves.0.store(first);
        halves.1.store(second);
    }

    #[inline(always)]
    fn reduce(self) -> Self {
        self.low_127_bits().add(Self::small(self.high >> 63))
    }

    /// Also right for operands that are not canonical, if their sum is below twice the modulus.
    #[inline(always)]
    fn add(self, other: Self) -> Self {
        let sum = self.plus(other);
        let wraps = sum.plus(Self::small(Words::splat(1))).high >> 63;
        sum.plus(Self::small(wraps)).low_127_bits()
    }

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        self.add(Self { low: other.low ^ u64::MAX, high: other.high ^ mask(63) })
    }

    #[inline(always)]
    fn coefficient(value: F127) -> [u64; 6] {
        limbs!(value.0 as u64, (value.0 >> 64) as u64)
    }

    #[inline(always)]
    fn broadcast(&[a, b, c, ab, ac, bc]: &[u64; 6]) -> Self::Left {
        [a.into(), b.into(), c.into(), ab.into(), ac.into(), bc.into()]
    }

    #[inline(always)]
    fn left(self) -> Self::Left {
        limbs!(self.low, self.high)
    }

    #[inline(always)]
    fn right(self) -> Self::Right {
        self.left()
    }

    #[inline(always)]
    fn empty_sum() -> Self::Sum {
        [[Words::splat(0); 6]; 2]
    }

    #[inline(always)]
    fn accumulate(
        [mut low, mut high]: Self::Sum,
        left: Self::Left,
        right: Self::Right,
    ) -> Self::Sum {
        for limb in 0..6 {
            low[limb] = low[limb].add_low(left[limb], right[limb]);
            high[limb] = high[limb].add_high(left[limb], right[limb]);
        }
        [low, high]
    }

    #[inline(always)]
    fn finish([low, high]: Self::Sum) -> Self {
        let (low, high) = (karatsuba(low), karatsuba(high));
        // Columns of weight 1, 2^43 and 2^86. An upper half lies 9 bits above the next column, and
        // the columns from 2^129 on wrap around with a factor of 4.
        let a = low[0] + ((low[3] + (high[2] << 9)) << 2);
        let b = low[1] + (high[0] << 9) + ((low[4] + (high[3] << 9)) << 2);
        let c = low[2] + (high[1] << 9) + (high[4] << 11);
        // Adding 2^148 - 2^21, a multiple of the modulus, keeps the top column positive.
        let a = a - (1 << 21);
        let b = b + a.signed_shr(43);
        let c = c + (1 << 62) + b.signed_shr(43);
        let (a, b) = (a & mask(43), b & mask(43));
        Self { low: a | b << 43, high: b >> 21 | c << 22 }.low_127_bits().add(Self::small(c >> 41))
    }
}

//! Products of polynomials modulo X^4096 + 1, by number-theoretic transforms.
//!
//! The shares' prime has no roots of unity of that order. So the digits' polynomials are multiplied over the integers:
//! modulo two other primes, whose product exceeds every coefficient. All digits of a coefficient lie side by side, and
//! are transformed together.

use super::lanes::Lanes;
use crate::ring::{ColumnView, ColumnViewMut, Modulus};
use std::{array::from_fn, sync::LazyLock};

/// The coefficients of a polynomial.
pub const DEGREE: usize = 4096;
/// The most digits of each.
const DIGITS: usize = 6;
const USUAL: i64 = Modulus::ring(1).prime() as i64;
/// Each is below 2^30, and has 3 as a primitive root. A coefficient is below 6·4096·2^32 in size, which is far less
/// than half their product.
const FIRST: u32 = 998_244_353;
const SECOND: u32 = 1_004_535_809;

/// One coefficient's digits or their residues, and zeros.
type PointDigits = [u32; DIGITS.next_power_of_two()];

/// A residue, with the quotient that makes products by it cheap.
#[derive(Clone, Copy)]
struct Twiddle(u32, u32);

/// The powers of a root of unity of order 2·4096 in the order of their reversed bits, and then those of its inverse.
type Twiddles = [Vec<Twiddle>; 2];

static TWIDDLES: LazyLock<[Twiddles; 2]> =
    LazyLock::new(|| [Field::<FIRST>::twiddles(), Field::<SECOND>::twiddles()]);

/// Overwrites `target` with the product. All three have one modulus, which is a power of 65521.
#[inline(always)]
pub fn negacyclic<L: Lanes>(target: &mut ColumnViewMut, left: ColumnView, right: ColumnView) {
    let modulus = target.modulus();
    assert!(modulus.base() == Modulus::ring(1) && modulus.digits() <= DIGITS);
    assert!(target.len() == DEGREE && left.extent() == right.extent());
    assert!(left.len() == DEGREE && left.modulus() == modulus);
    let [left, right] = [points(left), points(right)];
    let first = Field::<FIRST>::product(left.clone(), right.clone(), &TWIDDLES[0]);
    let second = Field::<SECOND>::product(left, right, &TWIDDLES[1]);

    const INVERSE: Twiddle = Field::<SECOND>::twiddle(Field::<SECOND>::inverse(FIRST));
    let mut carries = vec![0i64; DEGREE];
    for (digit, plane) in target.planes.iter_mut().enumerate() {
        let residues = first.iter().zip(&second);
        for ((to, carry), (first, second)) in plane.iter_mut().zip(&mut carries).zip(residues) {
            // The coefficient is its first residue and so many times the first prime.
            let times = Field::<SECOND>::times(second[digit] + SECOND - first[digit], INVERSE);
            let times = i64::from(times) - if times > SECOND / 2 { i64::from(SECOND) } else { 0 };
            let sum = i64::from(first[digit]) + times * i64::from(FIRST) + *carry;
            (*carry, *to) = (sum.div_euclid(USUAL), sum.rem_euclid(USUAL) as u16);
        }
    }
}

#[inline(always)]
fn points(polynomial: ColumnView) -> Vec<PointDigits> {
    let mut points = vec![PointDigits::default(); DEGREE];
    for (digit, plane) in polynomial.planes().enumerate() {
        points.iter_mut().zip(plane).for_each(|(point, &word)| point[digit] = word.into());
    }
    points
}

/// Arithmetic modulo one of the two primes.
struct Field<const PRIME: u32>;

impl<const PRIME: u32> Field<PRIME> {
    /// For each coefficient of the product, the sums of the digits' products that have one weight.
    #[inline(always)]
    fn product(
        mut left: Vec<PointDigits>,
        mut right: Vec<PointDigits>,
        twiddles: &Twiddles,
    ) -> Vec<PointDigits> {
        Self::forward(&mut left, &twiddles[0]);
        Self::forward(&mut right, &twiddles[0]);
        let scale = Self::twiddle(Self::inverse(DEGREE as u32));
        for (left, right) in left.iter_mut().zip(&right) {
            let mut sums = [0u64; DIGITS];
            for low in 0..DIGITS {
                for high in 0..DIGITS - low {
                    sums[low + high] += u64::from(left[low]) * u64::from(right[high]);
                }
            }
            let residue = |digit| sums.get(digit).map_or(0, |sum: &u64| sum % u64::from(PRIME));
            *left = from_fn(|digit| Self::times(residue(digit) as u32, scale));
        }
        Self::backward(&mut left, &twiddles[1]);
        left
    }

    /// Cooley and Tukey's transform, to the values at the roots of X^4096 + 1.
    #[inline(always)]
    fn forward(points: &mut [PointDigits], twiddles: &[Twiddle]) {
        for blocks in (0..DEGREE.ilog2()).map(|stage| 1 << stage) {
            for (block, &twiddle) in points.chunks_mut(DEGREE / blocks).zip(&twiddles[blocks..]) {
                let (lows, highs) = block.split_at_mut(block.len() / 2);
                for (low, high) in lows.as_flattened_mut().iter_mut().zip(highs.as_flattened_mut())
                {
                    let turned = Self::times(*high, twiddle);
                    (*low, *high) =
                        (Self::reduced(*low + turned), Self::reduced(*low + PRIME - turned));
                }
            }
        }
    }

    /// Gentleman and Sande's, back to 4096 times the coefficients.
    #[inline(always)]
    fn backward(points: &mut [PointDigits], twiddles: &[Twiddle]) {
        for blocks in (0..DEGREE.ilog2()).rev().map(|stage| 1 << stage) {
            for (block, &twiddle) in points.chunks_mut(DEGREE / blocks).zip(&twiddles[blocks..]) {
                let (lows, highs) = block.split_at_mut(block.len() / 2);
                for (low, high) in lows.as_flattened_mut().iter_mut().zip(highs.as_flattened_mut())
                {
                    (*low, *high) =
                        (Self::reduced(*low + *high), Self::times(*low + PRIME - *high, twiddle));
                }
            }
        }
    }

    /// The residue of a number below twice the prime.
    #[inline(always)]
    fn reduced(number: u32) -> u32 {
        number.min(number.wrapping_sub(PRIME))
    }

    /// Shoup's product, whose guess of the quotient is right or one short.
    #[inline(always)]
    fn times(number: u32, Twiddle(factor, quotient): Twiddle) -> u32 {
        let guess = ((u64::from(number) * u64::from(quotient)) >> 32) as u32;
        Self::reduced(number.wrapping_mul(factor).wrapping_sub(guess.wrapping_mul(PRIME)))
    }

    const fn twiddle(residue: u32) -> Twiddle {
        Twiddle(residue, (((residue as u64) << 32) / PRIME as u64) as u32)
    }

    const fn power(base: u32, mut exponent: u32) -> u32 {
        let (mut power, mut square) = (1, base as u64);
        while exponent > 0 {
            if exponent % 2 == 1 {
                power = power * square % PRIME as u64;
            }
            (square, exponent) = (square * square % PRIME as u64, exponent / 2);
        }
        power as u32
    }

    const fn inverse(residue: u32) -> u32 {
        Self::power(residue, PRIME - 2)
    }

    fn twiddles() -> Twiddles {
        let root = Self::power(3, (PRIME - 1) / (2 * DEGREE as u32));
        let reversed = |at: u32| at.reverse_bits() >> (u32::BITS - DEGREE.ilog2());
        [root, Self::inverse(root)].map(|root| {
            (0..DEGREE as u32).map(|at| Self::twiddle(Self::power(root, reversed(at)))).collect()
        })
    }
}

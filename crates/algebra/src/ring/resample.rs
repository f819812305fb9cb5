//! Linear maps on polynomials that are given by their values at 0, 1, 2 and so on, modulo 2^61−1.
//!
//! Each is a sum of `v[k] / (j − k)` between two scalings. That sum is a convolution, which a Fourier
//! transform over the numbers a + b·i does in n·log n steps, since their unit circle has 2^61 points.

use super::column::reading;
use super::{Column, ColumnView, Modulus};
use crate::mersenne::{F61, P, vector};
use rayon::prelude::*;
use serde::Serialize;

/// What [`Column::resampled`] makes of a polynomial.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub enum Way {
    /// The polynomial's values at more points.
    Extend,
    /// The transpose of that: weights on fewer points, which give the same sum for a low degree.
    Fold,
    /// The polynomial's derivative.
    Slope,
    /// Each value times Lagrange's weight.
    Weigh,
}

reading! {
    /// Maps each block of `from` values of a polynomial to one of `to`. The modulus must be 2^61−1.
    pub fn resampled(self, from: usize, to: usize, way: Way) -> Column {
        let mut result = Column::zeros(Modulus::F61, self.len() / from * to);
        resample(self.field(), result.view_mut().field_mut(), [from, to], way);
        result
    }
}

type Complex = [F61; 2];

const ZERO: Complex = [F61::ZERO; 2];
const ONE: Complex = [F61::ONE, F61::ZERO];

fn times([a, b]: Complex, [c, d]: Complex) -> Complex {
    [a * c - b * d, a * d + b * c]
}

fn power(base: Complex, exponent: u128) -> Complex {
    let step = |so_far, bit: u32| {
        times(times(so_far, so_far), [ONE, base][(exponent >> bit & 1) as usize])
    };
    (0..128).rev().fold(ONE, step)
}

fn number(value: usize) -> F61 {
    F61::from_u64(value as u64)
}

fn inverse(mut value: F61) -> F61 {
    vector::batch_inverse(std::slice::from_mut(&mut value));
    value
}

/// The transform in bit-reversed order, or back from that and times the length. `roots[h + k]` is the
/// k-th power of a root of order 2·h.
fn transform(values: &mut [Complex], roots: &[Complex], is_back: bool) {
    let levels = values.len().ilog2();
    for level in 0..levels {
        let half = 1 << if is_back { level } else { levels - 1 - level };
        for block in values.chunks_mut(2 * half) {
            let (low, high) = block.split_at_mut(half);
            for ((a, b), &[real, imaginary]) in low.iter_mut().zip(high).zip(&roots[half..]) {
                let c = if is_back { times(*b, [real, -imaginary]) } else { *b };
                let gap = [a[0] - c[0], a[1] - c[1]];
                *a = [a[0] + c[0], a[1] + c[1]];
                *b = if is_back { gap } else { times(gap, [real, imaginary]) };
            }
        }
    }
}

fn resample(source: &[F61], result: &mut [F61], [from, to]: [usize; 2], way: Way) {
    if way == Way::Extend && from == to {
        return result.copy_from_slice(source);
    }
    let (few, many) = (from.min(to), from.max(to));
    let mut factorial = vec![F61::ONE; many + 1];
    (1..=many).for_each(|k| factorial[k] = factorial[k - 1] * number(k));
    let mut over = vec![inverse(factorial[many]); many + 1];
    (1..=many).rev().for_each(|k| over[k - 1] = over[k] * number(k));
    let one_over = |k: usize| over[k] * factorial[k - 1];
    let signed = |k: usize, size: F61| if (few - 1 - k).is_multiple_of(2) { size } else { -size };
    // Lagrange's weights for the first `few` points, and the polynomial that is zero on those.
    let weight = |k: usize| signed(k, over[k] * over[few - 1 - k]);
    let vanishing = |j: usize| if j < few { F61::ZERO } else { factorial[j] * over[j - few] };
    if way == Way::Weigh {
        let entries = result.iter_mut().zip(source).enumerate();
        return entries.for_each(|(at, (entry, &value))| *entry = value * weight(at % from));
    }
    let mut harmonic = vec![F61::ZERO; many];
    (1..many).for_each(|k| harmonic[k] = harmonic[k - 1] + one_over(k));
    // An entry is own·v[j] + after·Σ before[k]·v[k] / (j − k).
    let before =
        Vec::from_iter((0..from).map(|k| if way == Way::Fold { vanishing(k) } else { weight(k) }));
    let scales = Vec::from_iter((0..to).map(|j| match way {
        Way::Extend | Way::Weigh => [F61::ONE, vanishing(j)],
        Way::Fold => [F61::ONE, -weight(j)],
        Way::Slope => {
            [harmonic[j] - harmonic[few - 1 - j], signed(j, factorial[j] * factorial[few - 1 - j])]
        }
    }));

    // Only a slope has both signs of j − k. The others' wrapped terms meet a zero scale.
    let len = if way == Way::Slope { 2 * many } else { many }.next_power_of_two();
    // 1 + 4i generates the group's part of order 2^62, as its norm 17 is no square.
    let mut roots = vec![ONE; len];
    for half in (0..len.ilog2()).map(|level| 1usize << level) {
        let root = power([1, 4].map(number), (u128::from(P).pow(2) - 1) / (2 * half as u128));
        (1..half).for_each(|k| roots[half + k] = times(roots[half + k - 1], root));
    }
    let (mut kernel, share) = (vec![ZERO; len], inverse(number(len)));
    for gap in 1..many {
        let term = share * one_over(gap);
        if way != Way::Fold {
            kernel[gap][0] = term;
        }
        if way != Way::Extend {
            kernel[len - gap][0] = -term;
        }
    }
    transform(&mut kernel, &roots, false);

    // The kernel is real, so two blocks go through it at once.
    let pairs = result.par_chunks_mut(2 * to).zip(source.par_chunks(2 * from));
    pairs.for_each_init(Vec::new, |work: &mut Vec<Complex>, (results, blocks)| {
        work.clear();
        work.resize(len, ZERO);
        for (part, block) in blocks.chunks(from).enumerate() {
            (0..from).for_each(|k| work[k][part] = block[k] * before[k]);
        }
        transform(work, &roots, false);
        work.iter_mut().zip(&kernel).for_each(|(a, &b)| *a = times(*a, b));
        transform(work, &roots, true);
        for (part, (result, block)) in results.chunks_mut(to).zip(blocks.chunks(from)).enumerate() {
            for (j, (entry, &[own, after])) in result.iter_mut().zip(&scales).enumerate() {
                *entry = block.get(j).map_or(F61::ZERO, |&v| own * v) + after * work[j][part];
            }
        }
    });
}

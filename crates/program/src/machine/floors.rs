//! Exact ⌊w / 2^k⌋ of a shared w, which is how values are compared and divided.
//!
//! A bias puts w in the lower half of the field. We open c = w + r, where r is a whole field
//! element made of shared random bits, so c is uniform. The sum wrapped exactly when r's top bit is
//! set and c's is not. As the modulus is −1 modulo 2^k,
//!
//! ```text
//! w mod 2^k = (c mod 2^k) − (r mod 2^k) − wrap + 2^k·borrow
//! ```
//!
//! and a carry tree over just those k bits finds the borrow. Its leaves are the wrap and each two
//! bits. A leaf *generates* a borrow where r's part exceeds c's, and *passes* one on where they are
//! equal. Every product here is of two bits, for which 2xy = (x + y)² − x − y, so it costs a square
//! and one opening where a triple would cost two.

use crate::compute::entry;
use crate::gates::{joins, leaves};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tidewater_algebra::Field;

/// The fewest entries worth handing to another thread.
const GRAIN: usize = 256;

/// One floor's progress over a run of entries.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct Tree<F: Field> {
    shift: u32,
    /// For each entry, the result if there is no borrow.
    #[serde(with = "super::stored::elements")]
    unborrowed: Vec<F>,
    /// For each entry and each leaf from the lowest, whether it generates and whether it passes.
    #[serde(with = "super::stored::elements")]
    leaves: Vec<F>,
}

/// The mask of a run of entries, once the first round is over.
pub(super) struct Masked<'a, F> {
    pub values: &'a [F],
    /// For each entry, the mask's bits from the lowest.
    pub bits: &'a [F],
    /// For each entry, the square of the sum of each two bits.
    pub squares: &'a [F],
    /// Each value plus its mask.
    pub opened: &'a [F],
}

fn number<F: Field>(bits: &[F]) -> F {
    bits.iter().rev().fold(F::ZERO, |high, &bit| high + high + bit)
}

fn power_of_two<F: Field>(exponent: u32) -> F {
    F::from_u128(1 << exponent)
}

/// x·y for bits, from the square of their sum. In a Mersenne field, ½ is 2^(BITS − 1).
fn both<F: Field>(x: F, y: F, square: F) -> F {
    (square - x - y) * power_of_two(F::BITS - 1)
}

/// Shares of each value plus its mask.
pub(super) fn masked<'a, F: Field>(
    values: &'a [F],
    bits: &'a [F],
) -> impl ParallelIterator<Item = F> + 'a {
    let masks = bits.par_chunks(F::BITS as usize).with_min_len(GRAIN);
    masks.zip(values).map(|(bits, &value)| value + number(bits))
}

/// The sums to square in the first round: each mask's lowest `digits` pairs of bits.
pub(super) fn digit_sums<F: Field>(bits: &[F], digits: usize) -> Vec<F> {
    let mut sums = Vec::with_capacity(bits.len() / F::BITS as usize * digits);
    for bits in bits.chunks(F::BITS as usize) {
        sums.extend(bits.chunks(2).take(digits).map(|pair| pair[0] + pair[1]));
    }
    sums
}

/// Whether two secret bits make a number above a public digit, and whether they make that digit.
fn leaf<F: Field>(low: F, high: F, square: F, digit: u128) -> [F; 2] {
    let three = both(low, high, square);
    match digit {
        0 => [low + high - three, F::ONE - low - high + three],
        1 => [high, low - three],
        2 => [three, high - three],
        _ => [F::ZERO, three],
    }
}

impl<F: Field> Tree<F> {
    /// The leaves of ⌊(value + offset) / 2^shift⌋.
    pub fn new(mask: &Masked<F>, offsets: &[F], shift: u32) -> Self {
        let (len, width) = (mask.values.len(), 2 * leaves(shift, 1));
        let mut tree =
            Self { shift, unborrowed: vec![F::ZERO; len], leaves: vec![F::ZERO; len * width] };
        let (bias, unshift) = (power_of_two::<F>(F::BITS - 2), power_of_two::<F>(F::BITS - shift));
        let entries =
            tree.leaves.par_chunks_mut(width).zip(&mut tree.unborrowed).with_min_len(GRAIN);
        entries.enumerate().for_each(|(at, (leaves, unborrowed))| {
            let bits = &mask.bits[at * F::BITS as usize..][..F::BITS as usize];
            let squares = &mask.squares[at * (mask.squares.len() / len)..];
            let offset = entry(offsets, at);
            let c = (mask.opened[at] + offset + bias).to_u128();
            let wrap = if c >> (F::BITS - 1) == 0 { bits[bits.len() - 1] } else { F::ZERO };
            let low = F::from_u128(c % (1 << shift)) - number(&bits[..shift as usize]) - wrap;
            *unborrowed = (mask.values[at] + offset - low) * unshift;
            leaves[0] = wrap;
            for (digit, slot) in leaves[2..].chunks_mut(2).enumerate() {
                let (low, high) = (bits[2 * digit], bits[2 * digit + 1]);
                slot.copy_from_slice(&leaf(low, high, squares[digit], c >> (2 * digit) & 3));
            }
        });
        tree
    }

    /// How many sums this round squares.
    pub fn squares_in(&self, round: usize) -> usize {
        self.unborrowed.len() * joins(leaves(self.shift, round))
    }

    /// Appends the sums to square: each upper leaf's *passes* plus each of its lower neighbour's two.
    pub fn sums(&self, round: usize, sums: &mut Vec<F>) {
        for leaves in self.leaves.chunks(2 * leaves(self.shift, round)) {
            for (nth, pair) in leaves.chunks_exact(4).enumerate() {
                sums.push(pair[3] + pair[0]);
                // Nothing comes from below the lowest leaf, so whether it passes is of no use.
                sums.extend((nth > 0).then(|| pair[3] + pair[1]));
            }
        }
    }

    /// Joins neighbouring leaves, given the squares of [`Tree::sums`].
    pub fn join(&mut self, round: usize, squares: &[F]) {
        let (before, after) = (leaves(self.shift, round), leaves(self.shift, round + 1));
        let mut joined = vec![F::ZERO; self.unborrowed.len() * 2 * after];
        let entries = joined.par_chunks_mut(2 * after).zip(self.leaves.par_chunks(2 * before));
        entries.zip(squares.par_chunks(joins(before))).with_min_len(GRAIN).for_each(
            |((joined, leaves), squares)| {
                for (nth, (slot, pair)) in joined.chunks_mut(2).zip(leaves.chunks(4)).enumerate() {
                    let &[low_generates, low_passes, generates, passes] = pair else {
                        return slot.copy_from_slice(pair);
                    };
                    slot[0] = generates
                        + both(passes, low_generates, squares[(2 * nth).saturating_sub(1)]);
                    if nth > 0 {
                        slot[1] = both(passes, low_passes, squares[2 * nth]);
                    }
                }
            },
        );
        self.leaves = joined;
    }

    /// The floors, once one leaf is left.
    pub fn results(mut self) -> Vec<F> {
        self.unborrowed
            .iter_mut()
            .zip(self.leaves.chunks(2))
            .for_each(|(result, root)| *result -= root[0]);
        self.unborrowed
    }
}

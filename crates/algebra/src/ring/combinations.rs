//! The sums of random subsets of an array, in the clear and on shares.
//!
//! One random byte puts an entry in or out of eight subsets. So each entry is added once, to the
//! bucket of its byte, and the eight sums come from the 256 buckets.

use super::{Column, ColumnView, ColumnViewMut, Modulus, Stream, Subsets};
use rayon::prelude::*;
use std::ops::Range;

/// How many random subsets test a bound. Each halves a cheat's chance.
pub const COMBINATIONS: usize = Subsets::COUNT;

/// The digits of so many entries add up within an `i32`, and stay in the cache.
const BLOCK: usize = 1 << 14;
/// The digits that are added at once.
const LANES: usize = 4;

/// The random choices for some consecutive entries.
#[derive(Default)]
struct Choices {
    entries: Range<usize>,
    /// A row for each eight subsets, and then a row whose lowest bits say which entries are negated.
    bytes: Vec<u8>,
}

/// The weights of digits whose subsets sum to exactly the numbers in 0..=max: powers of two, with
/// the last cut short.
pub fn weights(max: u128) -> Vec<u128> {
    let powers = max.max(1).ilog2();
    // The powers sum to 2^powers − 1, and the last weight is what that lacks of `max`.
    (0..powers).map(|bit| 1 << bit).chain([max + 1 - (1 << powers)]).collect()
}

/// The digits under those weights of numbers up to `max`, a whole row for each digit.
pub fn bits(values: impl Iterator<Item = u128>, max: u128) -> Vec<i128> {
    let weights = weights(max);
    let top = weights.len() - 1;
    let binary = |value: u128| match value.min(max) {
        value if value >> top == 0 => value,
        // Too large for the lower bits alone, so it takes the last weight and they make the rest.
        value => (value - weights[top]) | 1 << top,
    };
    let binary: Vec<u128> = values.map(binary).collect();
    (0..=top).flat_map(|bit| binary.iter().map(move |value| (value >> bit & 1) as i128)).collect()
}

/// The sums of the subsets that a stream chooses. If `signed`, each entry first gets a random sign.
pub fn of_integers(values: &[i128], signed: bool, stream: &Stream) -> Vec<i128> {
    let add = |left: Vec<i128>, right: Vec<i128>| {
        left.into_iter().zip(right).map(|(left, right)| left.wrapping_add(right)).collect()
    };
    let blocks = blocks(values.len(), signed, stream);
    let sums = blocks.map(|block| block.of_integers(&values[block.entries.clone()]));
    sums.reduce_with(add).expect("no array is empty")
}

/// The same of residues, which may be shares.
pub fn of_residues(values: ColumnView, signed: bool, stream: &Stream) -> Column {
    let add = |mut left: Column, right: Column| {
        left.add(&right);
        left
    };
    let blocks = blocks(values.len(), signed, stream);
    let sums = blocks.map(|block| block.of_residues(values.part(block.entries.clone())));
    sums.reduce_with(add).expect("no array is empty")
}

/// The choices for each block of an array. Each lane of the stream has a byte for each entry.
fn blocks(len: usize, signed: bool, stream: &Stream) -> impl ParallelIterator<Item = Choices> {
    let entries = move |nth: usize| nth * BLOCK..len.min((nth + 1) * BLOCK);
    let draw = move |nth| Choices::default().draw(signed, stream, entries(nth));
    (0..len.div_ceil(BLOCK)).into_par_iter().map(draw)
}

/// The backward form of [`of_residues`]: gives each entry from `start` on the weights of its subsets.
pub fn spread(
    subsets: &Subsets,
    signed: bool,
    stream: &Stream,
    mut start: usize,
    mut target: ColumnViewMut,
) {
    // The cipher is quickest at whole kilobytes, and the choices stay in the first-level cache.
    const RUN: usize = 2048;
    let mut block = Choices::default();
    while !target.is_empty() {
        let skipped = start % RUN;
        let count = target.len().min(RUN - skipped);
        block = block.draw(signed, stream, start - skipped..start - skipped + RUN);
        let rows = Vec::from_iter(block.bytes.chunks(RUN).map(|row| &row[skipped..][..count]));
        let (signs, choices) = rows.split_last().expect("the signs come last");
        subsets.spread(choices, signs, target.split_off(count));
        start += count;
    }
}

impl Choices {
    /// The choices for some entries. They reuse these bytes.
    fn draw(self, signed: bool, stream: &Stream, entries: Range<usize>) -> Self {
        let mut bytes = self.bytes;
        // Unless signs are wanted their row is zero, which negates nothing.
        let drawn = (COMBINATIONS / 8 + usize::from(signed)) * entries.len();
        bytes.truncate(drawn);
        bytes.resize((COMBINATIONS / 8 + 1) * entries.len(), 0);
        for (lane, row) in bytes[..drawn].chunks_mut(entries.len()).enumerate() {
            stream.lane(lane).bytes(entries.start, row);
        }
        Self { entries, bytes }
    }

    fn signs(&self) -> impl Iterator<Item = i32> {
        self.bytes[COMBINATIONS / 8 * self.entries.len()..]
            .iter()
            .map(|&byte| 1 - 2 * i32::from(byte & 1))
    }

    fn of_integers(&self, values: &[i128]) -> Vec<i128> {
        let signed =
            values.iter().zip(self.signs()).map(|(value, sign)| value.wrapping_mul(sign.into()));
        self.sums(&Vec::from_iter(signed), i128::wrapping_add)
    }

    /// Sums each plane of digits as plain integers, and carries only at the end.
    fn of_residues(&self, values: ColumnView) -> Column {
        let modulus = values.modulus();
        if modulus == Modulus::F61 {
            let values = values.to_i128s().expect("61 bits fit");
            return Column::from_i128s(modulus, &self.of_integers(&values));
        }
        let mut total = Column::zeros(modulus, COMBINATIONS);
        for lowest in (0..modulus.digits()).step_by(LANES) {
            let rest = modulus.digits() - lowest;
            let last = modulus.digits() - 1;
            let [a, b, c, d] = std::array::from_fn(|lane| values.plane(last.min(lowest + lane)));
            let digits = a.iter().zip(b).zip(c).zip(d).zip(self.signs());
            let lanes = digits.map(|((((&a, &b), &c), &d), sign)| {
                [a, b, c, d].map(|digit| sign * i32::from(digit))
            });
            let sums = self.sums(&Vec::from_iter(lanes), |a: [i32; LANES], b| {
                std::array::from_fn(|lane| a[lane].wrapping_add(b[lane]))
            });
            // A plane that stood in for a missing one lands past the top digit, and drops out.
            let number = |sum: [i32; LANES]| {
                sum.iter()
                    .rev()
                    .fold(0, |high, &low| high * modulus.prime() as i128 + i128::from(low))
            };
            let numbers: Vec<i128> = sums.into_iter().map(number).collect();
            total.add_raised(&Column::from_i128s(modulus.with_digits(rest), &numbers));
        }
        total
    }

    fn sums<T: Copy + Default>(&self, entries: &[T], add: impl Fn(T, T) -> T) -> Vec<T> {
        let mut sums = Vec::with_capacity(COMBINATIONS);
        for bytes in self.bytes.chunks(entries.len()).take(COMBINATIONS / 8) {
            let mut buckets = [T::default(); 256];
            for (&entry, &byte) in entries.iter().zip(bytes) {
                buckets[usize::from(byte)] = add(buckets[usize::from(byte)], entry);
            }
            // The upper half is the top bit's subset. Folded onto the lower, it leaves the other bits.
            for half in (0..8).rev().map(|bit| 1 << bit) {
                sums.push(buckets[half..2 * half].iter().copied().fold(T::default(), &add));
                (0..half).for_each(|at| buckets[at] = add(buckets[at], buckets[half + at]));
            }
        }
        sums
    }
}

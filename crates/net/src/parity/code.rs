//! A systematic Cauchy Reed-Solomon code, computed as the shards go by.
//!
//! Parity row j is Σ c(j, i) · shard i. Both ends keep only these running sums, never the shards.
//! When the receiver adds the sender's row to its own, what remains is a combination of the missing
//! shards alone, and e such rows give e of them.

use super::field::{self, Word};
use std::iter;

/// Each source and each parity row takes one element of the field.
pub(super) const MAX_SOURCES: usize = 256 - MAX_PARITIES;
/// Enough for a full block at a loss of 8%, and no more coefficients than fit a [`Word`].
pub(super) const MAX_PARITIES: usize = 42;

/// c(j, i) = x / (x + i) with x = 255 - j. Every square part of this matrix is invertible.
static COEFFICIENTS: [[u8; MAX_PARITIES]; MAX_SOURCES] = {
    let mut table = [[0; MAX_PARITIES]; MAX_SOURCES];
    let mut cell = 0;
    while cell < MAX_SOURCES * MAX_PARITIES {
        let i = cell / MAX_PARITIES;
        let j = cell % MAX_PARITIES;
        let x = 255 - j as u8;
        table[i][j] = field::mul(x, field::inverse(x ^ i as u8));
        cell += 1;
    }
    table
};

/// The running sums of one block. Shards count as padded with zeros to the longest.
#[derive(Default)]
pub(super) struct Sums {
    rows: usize,
    /// The longest shard so far, in bytes.
    len: usize,
    /// The shard being added, and then each row.
    words: Vec<Word>,
}

impl Sums {
    pub fn new(rows: usize) -> Self {
        Self { rows: rows.min(MAX_PARITIES), ..Self::default() }
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn row(&self, j: usize) -> &[u8] {
        &self.words[(1 + j) * self.stride()..].as_flattened()[..self.len]
    }

    pub fn add_source(&mut self, i: usize, shard: &[u8]) {
        let (shard, rows) = self.stage(shard);
        field::mul_add(rows, &COEFFICIENTS[i], shard);
    }

    /// Adds the sender's row `j`.
    pub fn add_parity(&mut self, j: usize, shard: &[u8]) {
        let (shard, rows) = self.stage(shard);
        field::mul_add(&mut rows[j * shard.len()..], &[1], shard);
    }

    /// Emits the `missing` sources, given as many rows to which the sender's have been added.
    pub fn solve(&self, missing: &[usize], rows: &[usize], mut emit: impl FnMut(usize, &[u8])) {
        // Each equation is a word of coefficients and then its right-hand side.
        let equation = |&j: &usize| -> Vec<Word> {
            let left = std::array::from_fn(|k| missing.get(k).map_or(0, |&i| COEFFICIENTS[i][j]));
            let right = &self.words[(1 + j) * self.stride()..][..self.stride()];
            iter::once(left).chain(right.iter().copied()).collect()
        };
        let mut equations: Vec<_> = rows.iter().map(equation).collect();
        for k in 0..missing.len() {
            // No pivot is zero, since every square part of the matrix is invertible.
            let mut pivot = vec![field::ZERO; 1 + self.stride()];
            field::mul_add(&mut pivot, &[field::inverse(equations[k][0][k])], &equations[k]);
            for equation in &mut equations {
                let factor = equation[0][k];
                field::mul_add(equation, &[factor], &pivot);
            }
            equations[k] = pivot;
        }
        iter::zip(missing, &equations)
            .for_each(|(&i, equation)| emit(i, &equation[1..].as_flattened()[..self.len]));
    }

    fn stride(&self) -> usize {
        self.len.div_ceil(size_of::<Word>())
    }

    /// Pads a shard, widening the rows if it is the longest yet.
    fn stage(&mut self, source: &[u8]) -> (&[Word], &mut [Word]) {
        let narrow = self.stride();
        self.len = self.len.max(source.len()).max(1);
        let stride = self.stride();
        if stride > narrow {
            let mut wide = vec![field::ZERO; (1 + self.rows) * stride];
            for (wide, row) in wide.chunks_mut(stride).zip(self.words.chunks(narrow.max(1))) {
                wide[..narrow].copy_from_slice(row);
            }
            self.words = wide;
        }
        let (shard, rows) = self.words.split_at_mut(stride);
        let bytes = shard.as_flattened_mut();
        bytes[..source.len()].copy_from_slice(source);
        bytes[source.len()..].fill(0);
        (shard, rows)
    }
}

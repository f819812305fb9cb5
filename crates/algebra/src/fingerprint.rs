//! Short linear summaries of long vectors.

use crate::{Field, Prg, dot};

const MAX_WIDTH: usize = 1024;

/// Evaluates `count` independent random linear forms on `values`. The forms depend only on `seed`
/// and the length, and each is zero on a fixed non-zero vector with probability at most 2/p.
///
/// A form weighs the values as a table, by a weight for the row times a weight for the column, so
/// it needs few random elements.
pub fn fingerprints<F: Field>(seed: [u8; 32], count: usize, values: &[F]) -> Vec<F> {
    let mut forms = Forms::new(seed, count, values.len());
    values.chunks(MAX_WIDTH).for_each(|row| forms.take(row));
    forms.finish()
}

/// The [`fingerprints`] of `len` values that are never all in memory. `next` writes the next few.
pub fn fingerprints_of<F: Field>(
    seed: [u8; 32],
    count: usize,
    len: usize,
    mut next: impl FnMut(&mut [F]),
) -> Vec<F> {
    let (mut forms, mut buffer) = (Forms::new(seed, count, len), [F::ZERO; MAX_WIDTH]);
    for start in (0..len).step_by(MAX_WIDTH) {
        let row = &mut buffer[..MAX_WIDTH.min(len - start)];
        next(row);
        forms.take(row);
    }
    forms.finish()
}

struct Forms<F> {
    prg: Prg,
    column_weights: Vec<Vec<F>>,
    row_sums: Vec<Vec<F>>,
}

impl<F: Field> Forms<F> {
    fn new(seed: [u8; 32], count: usize, len: usize) -> Self {
        let mut prg = Prg::new(seed);
        let column_weights = (0..count).map(|_| prg.vector(len.clamp(1, MAX_WIDTH))).collect();
        Self { prg, column_weights, row_sums: vec![Vec::new(); count] }
    }

    /// All the forms take a row in turn, so that the values are read from memory only once.
    fn take(&mut self, row: &[F]) {
        for (sums, weights) in self.row_sums.iter_mut().zip(&self.column_weights) {
            sums.push(dot(row, &weights[..row.len()]));
        }
    }

    fn finish(mut self) -> Vec<F> {
        self.row_sums.iter().map(|sums| dot(sums, &self.prg.vector(sums.len()))).collect()
    }
}

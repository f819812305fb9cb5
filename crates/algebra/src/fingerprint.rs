//! Short linear summaries of long vectors.

use crate::{Field, Prg, dot};

/// Evaluates `count` independent random linear forms on `values`. The forms depend only on `seed`
/// and the length, and each is zero on a fixed non-zero vector with probability at most 2/p.
///
/// A form weighs the values as a table, by a weight for the row times a weight for the column, so
/// it needs few random elements.
pub fn fingerprints<F: Field>(seed: [u8; 32], count: usize, values: &[F]) -> Vec<F> {
    let width = values.len().clamp(1, 1024);
    let mut prg = Prg::new(seed);
    let column_weights: Vec<Vec<F>> = (0..count).map(|_| prg.vector(width)).collect();
    // All the forms take a row in turn, so that the values are read from memory only once.
    let mut row_sums = vec![Vec::new(); count];
    for row in values.chunks(width) {
        for (sums, weights) in row_sums.iter_mut().zip(&column_weights) {
            sums.push(dot(row, &weights[..row.len()]));
        }
    }
    row_sums.iter().map(|sums| dot(sums, &prg.vector(sums.len()))).collect()
}

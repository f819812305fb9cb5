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
    let form = |_| {
        let column_weights = prg.vector(width);
        let rows = values.chunks(width).map(|row| dot(row, &column_weights[..row.len()]));
        let rows: Vec<F> = rows.collect();
        dot(&rows, &prg.vector(rows.len()))
    };
    (0..count).map(form).collect()
}

//! A small matrix applied to long rows.

use crate::{Field, dot};

/// A small, public matrix.
#[derive(Clone)]
pub struct Matrix<F> {
    rows: usize,
    cols: usize,
    entries: Vec<F>,
}

impl<F: Field> Matrix<F> {
    /// The matrix with `entry(row, col)` at each place.
    pub fn from_fn(rows: usize, cols: usize, mut entry: impl FnMut(usize, usize) -> F) -> Self {
        let entries = (0..rows * cols).map(|at| entry(at / cols, at % cols)).collect();
        Self { rows, cols, entries }
    }

    /// The number of rows, and so of outputs.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// The number of columns, and so of inputs.
    pub fn cols(&self) -> usize {
        self.cols
    }

    /// The entries of one row.
    pub fn row(&self, row: usize) -> &[F] {
        &self.entries[row * self.cols..][..self.cols]
    }

    /// Output `r` is the sum over `c` of entry `(r, c)` times input `c`.
    ///
    /// Panics unless there is one input for each column, all of one length.
    pub fn apply(&self, inputs: &[&[F]]) -> Vec<Vec<F>> {
        let len = inputs.first().map_or(0, |input| input.len());
        let mut outputs = vec![vec![F::ZERO; len]; self.rows];
        self.apply_into(inputs, &mut outputs.iter_mut().map(Vec::as_mut_slice).collect::<Vec<_>>());
        outputs
    }

    /// Like [`Matrix::apply`], but overwrites `outputs`.
    pub fn apply_into(&self, inputs: &[&[F]], outputs: &mut [&mut [F]]) {
        assert_eq!((outputs.len(), inputs.len()), (self.rows, self.cols));
        let mut column = vec![F::ZERO; self.cols];
        for at in 0..outputs.first().map_or(0, |output| output.len()) {
            column.iter_mut().zip(inputs).for_each(|(value, input)| *value = input[at]);
            for (row, output) in outputs.iter_mut().enumerate() {
                output[at] = dot(self.row(row), &column);
            }
        }
    }
}

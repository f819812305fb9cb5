//! Products of matrices that lie row by row in columns.

use super::{Column, ColumnView, Matrix};
use serde::{Deserialize, Serialize};

/// The sizes in a product of a `rows` × `inner` matrix and an `inner` × `columns` one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Shape {
    /// Of the left factor and the product.
    pub rows: usize,
    /// The terms in each entry of the product.
    pub inner: usize,
    /// Of the right factor and the product.
    pub columns: usize,
}

impl Shape {
    /// The entries of the left factor, the right one and the product.
    pub fn lens(self) -> [usize; 3] {
        let Self { rows, inner, columns } = self;
        [(rows, inner), (inner, columns), (rows, columns)].map(|(a, b)| a.saturating_mul(b))
    }

    /// The entries of both factors and the product together.
    pub fn elements(self) -> usize {
        self.lens().into_iter().fold(0, usize::saturating_add)
    }

    /// The three matrices, if they lie one after the other.
    pub fn split(self, mut all: ColumnView) -> [ColumnView; 3] {
        self.lens().map(|len| all.split_off(len))
    }

    /// The product, at the precision of the right factor.
    pub fn multiply(self, left: ColumnView, right: ColumnView) -> Column {
        Matrix::new(self.rows, self.inner, left.cut(right.modulus()).to_column()).times(right)
    }
}

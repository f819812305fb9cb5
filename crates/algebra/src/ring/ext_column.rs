//! Vectors over the extension.

use super::{Column, ColumnView, ColumnViewMut, Ext, Matrix, Modulus};
use std::ops::Range;

/// A vector over the extension: every first coefficient, then every second, and so on. A sharing of
/// it is a sharing of that *flat* column.
///
/// As with a [`Column`], operands are cut to the target's precision.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExtColumn(Column);

impl ExtColumn {
    /// `len` zeros.
    pub fn zeros(modulus: Modulus, len: usize) -> Self {
        Self(Column::zeros(modulus, len * modulus.degree()))
    }

    /// The vector with this flat form. Panics unless the degree divides its length.
    pub fn from_flat(flat: Column) -> Self {
        assert!(flat.len().is_multiple_of(flat.modulus().degree()), "a ragged vector");
        Self(flat)
    }

    /// A column of these elements, each cut to `modulus`.
    pub fn from_exts(modulus: Modulus, values: &[Ext]) -> Self {
        let coefficient = |at: usize| values[at % values.len()].coefficients()[at / values.len()];
        Self(Column::from_scalars(modulus, (0..values.len() * modulus.degree()).map(coefficient)))
    }

    /// The first `len` powers of `base`, from 1.
    pub fn powers(base: Ext, len: usize) -> Self {
        let mut powers = Self::from_exts(base.modulus(), &[base.modulus().one().into()]);
        let mut step = base;
        // `step` is the base to the power of the length so far, so each pass doubles the list.
        while powers.len() < len {
            let mut upper = powers.part(0..powers.len().min(len - powers.len()));
            upper.scale(step);
            powers = Self::concat(base.modulus(), &[&powers, &upper]);
            step = step * step;
        }
        powers.part(0..len)
    }

    /// The parts one after the other, each cut to `modulus`.
    pub fn concat(modulus: Modulus, parts: &[&Self]) -> Self {
        let each = |index| parts.iter().map(move |part| part.coefficient(index));
        Self(Column::concat(modulus, (0..modulus.degree()).flat_map(each)))
    }

    /// The flat form.
    pub fn flat(&self) -> &Column {
        &self.0
    }

    /// The flat form.
    pub fn into_flat(self) -> Column {
        self.0
    }

    /// The ring of the coefficients.
    pub fn modulus(&self) -> Modulus {
        self.0.modulus()
    }

    /// The number of elements.
    pub fn len(&self) -> usize {
        self.0.len() / self.modulus().degree()
    }

    /// Whether there are no elements.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Every element's coefficient of X^`index`.
    pub fn coefficient(&self, index: usize) -> ColumnView<'_> {
        self.0.part(index * self.len()..(index + 1) * self.len())
    }

    /// Every element's coefficient of X^`index`, to be changed.
    pub fn coefficient_mut(&mut self, index: usize) -> ColumnViewMut<'_> {
        self.0.part_mut(index * self.len()..(index + 1) * self.len())
    }

    /// One element.
    pub fn get(&self, index: usize) -> Ext {
        Ext::from_fn(self.modulus(), |power| self.coefficient(power).get(index))
    }

    /// A copy of these elements.
    pub fn part(&self, range: Range<usize>) -> Self {
        let parts = self.coefficients().into_iter().map(|all| all.part(range.clone()));
        Self(Column::concat(self.modulus(), parts))
    }

    /// The same digits at a higher precision. Shares that are widened are no shares any more.
    pub fn widen(&self, modulus: Modulus) -> Self {
        Self(self.0.widen(modulus))
    }

    /// `self[i] += other[i]`.
    pub fn add(&mut self, other: &Self) {
        self.0.add(&other.0);
    }

    /// `self[i] *= other[i]`.
    pub fn mul(&mut self, other: &Self) {
        let modulus = self.modulus();
        let degree = self.modulus().degree();
        let len = self.len();
        // A product with X^j moves the coefficients up j places, and the top j come in at the
        // bottom times c, as X^d = c. So with the coefficients written out twice, the first copy
        // times c, it is the run of d that starts j before the second copy.
        let mut shifted = Column::concat(modulus, [&self.0, &self.0]);
        shifted.part_mut(0..degree * len).scale(modulus.scalar(modulus.non_square()));
        let mut product = Self::zeros(modulus, len);
        for (j, factor) in other.coefficients().into_iter().enumerate() {
            let factors = Column::concat(modulus, vec![factor; degree]);
            product.0.mul_add(shifted.part((degree - j) * len..(2 * degree - j) * len), &factors);
        }
        *self = product;
    }

    /// `self[i] *= other[i]`, for `other` in the base ring.
    pub fn mul_base(&mut self, other: ColumnView) {
        (0..self.modulus().degree()).for_each(|index| self.coefficient_mut(index).mul(other));
    }

    /// `self[i] *= factor`.
    pub fn scale(&mut self, factor: Ext) {
        let modulus = self.modulus();
        let degree = self.modulus().degree();
        // Multiplying by the factor is linear in the coefficients. X^col reaches X^row through the
        // factor's X^(row - col), or else through X^(d + row - col) and X^d = c.
        let wrapped = factor * modulus.scalar(modulus.non_square());
        let entry = |row: usize, col: usize| match row.checked_sub(col) {
            Some(power) => factor.coefficients()[power],
            None => wrapped.coefficients()[degree + row - col],
        };
        *self =
            Self::applying(&Matrix::from_fn(modulus, degree, degree, entry), &self.coefficients());
    }

    /// The sum of the elements.
    pub fn sum(&self) -> Ext {
        Ext::from_fn(self.modulus(), |index| self.coefficient(index).sum())
    }

    /// The sum of `self[i] * weights[i]`, at the precision of `self`. Weights with fewer digits are
    /// widened, so they must be public.
    pub fn dot(&self, weights: &Self) -> Ext {
        Ext::folded(self.modulus(), |i, j| self.coefficient(i).dot(weights.coefficient(j)))
    }

    /// The sum of `values[i] * self[i]`, at the precision of `values`, which lie in the base ring.
    /// `self` is public, and is widened if it has fewer digits.
    pub fn weigh(&self, values: ColumnView) -> Ext {
        Ext::from_fn(values.modulus(), |index| values.dot(self.coefficient(index)))
    }

    /// The sum of `rows[i] * self[i]`, at the precision of the rows, which lie in the base ring.
    /// `self` is public, and is widened if it has fewer digits.
    pub fn combine(&self, rows: &[ColumnView]) -> Self {
        Self::applying(&self.matrix(), rows)
    }

    /// What [`ExtColumn::combine`] applies, for weights that serve many times.
    pub fn matrix(&self) -> Matrix {
        Matrix::new(self.modulus().degree(), self.len(), self.0.clone())
    }

    /// The vector whose coefficients are the outputs of `matrix` on at least one row.
    pub fn applying(matrix: &Matrix, rows: &[ColumnView]) -> Self {
        let modulus = rows.iter().map(|row| row.modulus()).min().expect("there is a row");
        let mut result = Self::zeros(modulus, rows[0].len());
        if !result.is_empty() {
            matrix.apply_into(rows, &mut result.0.view_mut().chunks_mut(rows[0].len()));
        }
        result
    }

    fn coefficients(&self) -> Vec<ColumnView<'_>> {
        (0..self.modulus().degree()).map(|index| self.coefficient(index)).collect()
    }
}

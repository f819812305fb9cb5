//! Lagrange interpolation.

use crate::{Extension, Field, Matrix, batch_inverse, vector};
use std::ops::Mul;

/// The matrix that takes a polynomial's values at `from` to its values at `to`, for any degree
/// below `from.len()`. The two lists may overlap. Panics if `from` repeats a point.
pub fn lagrange<F: Field>(from: &[F], to: &[F]) -> Matrix<F> {
    let weights = barycentric_weights(from);
    let basis = |&x: &F| {
        let mut row = products_of_others(F::ONE, from.iter().map(|&point| x - point).collect());
        vector::mul(&mut row, &weights);
        row
    };
    let rows: Vec<Vec<F>> = to.iter().map(basis).collect();
    Matrix::from_fn(to.len(), from.len(), |row, col| rows[row][col])
}

/// The weights that take a polynomial's values at `from` to its value at the challenge `x`.
/// Panics if `from` repeats a point.
pub fn lagrange_at<F: Field>(from: &[F], x: F::Check) -> Vec<F::Check> {
    let differences = from.iter().map(|&point| x - F::Check::from_base(point)).collect();
    let products = products_of_others(F::Check::ONE, differences);
    products.into_iter().zip(barycentric_weights(from)).map(|(product, w)| product * w).collect()
}

/// For each point, the inverse of the product of its differences from the others.
pub(crate) fn barycentric_weights<F: Field>(points: &[F]) -> Vec<F> {
    let consecutive = points.windows(2).all(|pair| pair[1] == pair[0] + F::ONE);
    let mut weights =
        if consecutive { signed_factorials(points.len()) } else { products_of_differences(points) };
    assert!(batch_inverse(&mut weights), "interpolation points repeat");
    weights
}

/// The [`products_of_differences`] of `len` consecutive points, in linear time.
fn signed_factorials<F: Field>(len: usize) -> Vec<F> {
    let mut factorials = vec![F::ONE; len];
    for index in 1..len {
        factorials[index] = factorials[index - 1] * F::from_u64(index as u64);
    }
    let product = |(before, after): (usize, usize)| {
        let magnitude = factorials[before] * factorials[after];
        if after % 2 == 0 { magnitude } else { -magnitude }
    };
    (0..len).zip((0..len).rev()).map(product).collect()
}

fn products_of_differences<F: Field>(points: &[F]) -> Vec<F> {
    let mut weights = vec![F::ONE; points.len()];
    let mut differences = weights.clone();
    for (index, &other) in points.iter().enumerate() {
        differences.iter_mut().zip(points).for_each(|(slot, &point)| *slot = point - other);
        differences[index] = F::ONE;
        vector::mul(&mut weights, &differences);
    }
    weights
}

/// For each factor, the product of all the others. It divides by nothing, so a zero is harmless.
fn products_of_others<T: Copy + Mul<Output = T>>(one: T, factors: Vec<T>) -> Vec<T> {
    let mut products = vec![one; factors.len()];
    let (mut before, mut after) = (one, one);
    for (front, back) in (0..factors.len()).zip((0..factors.len()).rev()) {
        (products[front], before) = (products[front] * before, before * factors[front]);
        (products[back], after) = (products[back] * after, after * factors[back]);
    }
    products
}

//! Finding the wrong values among evaluations of a polynomial.

use crate::interpolation::barycentric_weights;
use crate::{Field, vector};

/// The ascending positions at which `values` differ from a polynomial of at most `degree` at the
/// distinct `points`, if one differs in at most `(len - degree - 1) / 2` positions.
pub fn locate_errors<F: Field>(points: &[F], values: &[F], degree: usize) -> Option<Vec<usize>> {
    let redundancy = points.len().checked_sub(degree + 1)?;
    let locator = shortest_recurrence(&syndromes(points, values, redundancy));
    let errors = locator.len() - 1;
    let is_root = |x: F| locator.iter().fold(F::ZERO, |sum, &term| sum * x + term) == F::ZERO;
    let positions: Vec<usize> = (0..points.len()).filter(|&at| is_root(points[at])).collect();
    (2 * errors <= redundancy && positions.len() == errors).then_some(positions)
}

/// Weighted power sums that vanish on a codeword, and so depend only on the errors.
fn syndromes<F: Field>(points: &[F], values: &[F], count: usize) -> Vec<F> {
    let mut terms = barycentric_weights(points);
    vector::mul(&mut terms, values);
    let next = |_| {
        let sum = terms.iter().copied().sum();
        vector::mul(&mut terms, points);
        sum
    };
    (0..count).map(next).collect()
}

/// The characteristic polynomial of the shortest linear recurrence that yields `sequence`, leading
/// coefficient first. This is Berlekamp-Massey, scaled so that it needs no inversion.
fn shortest_recurrence<F: Field>(sequence: &[F]) -> Vec<F> {
    let (mut current, mut previous) = (vec![F::ONE], vec![F::ONE]);
    let (mut previous_miss, mut shift) = (F::ONE, 0);
    for step in 0..sequence.len() {
        shift += 1;
        let miss: F =
            current.iter().zip(sequence[..=step].iter().rev()).map(|(&c, &s)| c * s).sum();
        if miss == F::ZERO {
            continue;
        }
        let mut next = current.clone();
        vector::scale(&mut next, previous_miss);
        next.resize(current.len().max(shift + previous.len()), F::ZERO);
        vector::add_scaled(&mut next[shift..][..previous.len()], &previous, -miss);
        if next.len() > current.len() {
            (previous, previous_miss, shift) = (current, miss, 0);
        }
        current = next;
    }
    current
}

//! Operations on whole vectors. They work in place, and panic if the lengths differ.

use crate::Field;

/// The residue of a word that may lie past the modulus.
#[inline]
pub(crate) fn canonical<F: Field>(word: F) -> F {
    F::from_u128(word.to_u128())
}

fn combine<F: Field>(target: &mut [F], other: &[F], operation: impl Fn(F, F) -> F) {
    assert_eq!(target.len(), other.len(), "vectors differ in length");
    target.iter_mut().zip(other).for_each(|(a, &b)| *a = operation(*a, b));
}

/// `target[i] += other[i]`.
pub fn add<F: Field>(target: &mut [F], other: &[F]) {
    combine(target, other, |a, b| a + b);
}

/// `target[i] -= other[i]`.
pub fn sub<F: Field>(target: &mut [F], other: &[F]) {
    combine(target, other, |a, b| a - b);
}

/// `target[i] *= other[i]`.
pub fn mul<F: Field>(target: &mut [F], other: &[F]) {
    combine(target, other, |a, b| a * b);
}

/// `target[i] *= factor`.
pub fn scale<F: Field>(target: &mut [F], factor: F) {
    target.iter_mut().for_each(|a| *a *= factor);
}

/// `target[i] += other[i] * factor`.
pub fn add_scaled<F: Field>(target: &mut [F], other: &[F], factor: F) {
    combine(target, other, |a, b| a + b * factor);
}

/// `target[i] += left[i] * right[i]`.
pub fn mul_add<F: Field>(target: &mut [F], left: &[F], right: &[F]) {
    assert!(target.len() == left.len() && left.len() == right.len(), "vectors differ in length");
    target.iter_mut().zip(left).zip(right).for_each(|((sum, &a), &b)| *sum += a * b);
}

/// The sum of `left[i] * right[i]`.
pub fn dot<F: Field>(left: &[F], right: &[F]) -> F {
    assert_eq!(left.len(), right.len(), "vectors differ in length");
    left.iter().zip(right).map(|(&a, &b)| a * b).sum()
}

/// Inverts every value. If one is zero, changes nothing and returns false.
pub fn batch_inverse<F: Field>(values: &mut [F]) -> bool {
    let mut product = F::ONE;
    let before: Vec<F> = values
        .iter()
        .map(|&value| {
            let next = product * value;
            std::mem::replace(&mut product, next)
        })
        .collect();
    let Some(mut inverse) = product.inverse() else { return false };
    for (value, &before) in values.iter_mut().zip(&before).rev() {
        (*value, inverse) = (inverse * before, inverse * *value);
    }
    true
}

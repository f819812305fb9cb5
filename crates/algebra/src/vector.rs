//! Operations on whole vectors. They work in place, and panic if the lengths differ.

use crate::Field;
use crate::kernel::Task;

/// Elements that stay in the first-level cache between the passes of an operation.
pub(crate) const CHUNK: usize = 512;

#[track_caller]
fn same_length<F>(a: &[F], b: &[F]) {
    assert_eq!(a.len(), b.len(), "vectors differ in length");
}

/// `target[i] += other[i]`.
pub fn add<F: Field>(target: &mut [F], other: &[F]) {
    same_length(target, other);
    F::run(Task::Add(target, other));
}

/// `target[i] -= other[i]`.
pub fn sub<F: Field>(target: &mut [F], other: &[F]) {
    same_length(target, other);
    F::run(Task::Sub(target, other));
}

/// `target[i] *= other[i]`.
pub fn mul<F: Field>(target: &mut [F], other: &[F]) {
    same_length(target, other);
    F::run(Task::Mul(target, other));
}

/// `target[i] *= factor`.
pub fn scale<F: Field>(target: &mut [F], factor: F) {
    F::run(Task::Scale(target, factor));
}

/// `target[i] += other[i] * factor`.
pub fn add_scaled<F: Field>(target: &mut [F], other: &[F], factor: F) {
    same_length(target, other);
    F::run(Task::AddScaled(target, other, factor));
}

/// `target[i] += left[i] * right[i]`.
pub fn mul_add<F: Field>(target: &mut [F], left: &[F], right: &[F]) {
    same_length(target, left);
    same_length(target, right);
    F::run(Task::MulAdd(target, left, right));
}

/// The sum of `left[i] * right[i]`.
pub fn dot<F: Field>(left: &[F], right: &[F]) -> F {
    same_length(left, right);
    let mut result = F::ZERO;
    F::run(Task::Dot(&mut result, left, right));
    result
}

/// Replaces each value by its [`Field::sqrt`], or by zero if it has none. Returns whether all had.
pub fn sqrt<F: Field>(values: &mut [F]) -> bool {
    let mut all_squares = true;
    for chunk in values.chunks_mut(CHUNK) {
        let original = chunk.to_vec();
        (0..F::BITS - 2).for_each(|_| F::run(Task::Square(chunk)));
        for (root, value) in chunk.iter_mut().zip(original) {
            if *root * *root != value {
                (*root, all_squares) = (F::ZERO, false);
            }
        }
    }
    all_squares
}

/// Inverts every value, with one inversion in all. If one is zero, changes nothing and returns false.
pub fn batch_inverse<F: Field>(values: &mut [F]) -> bool {
    if let [] | [_] = values {
        return values
            .iter_mut()
            .all(|only| only.inverse().map(|inverse| *only = inverse).is_some());
    }
    // Pairing the halves, unlike a running product, keeps the multiplications independent.
    let half = values.len() / 2;
    let (first, rest) = values.split_at_mut(half);
    let mut products = rest.to_vec();
    mul(&mut products[..half], first);
    if !batch_inverse(&mut products) {
        return false;
    }
    let (second, unpaired) = rest.split_at_mut(half);
    first.swap_with_slice(second);
    mul(first, &products[..half]);
    mul(second, &products[..half]);
    unpaired.copy_from_slice(&products[half..]);
    true
}

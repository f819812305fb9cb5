//! Beaver's multiplication: open the factors under random masks whose product is already shared.

use crate::compute::GRAIN;
use rayon::prelude::*;
use tidewater_algebra::{Field, vector};

/// Appends shares of `values` − `masks`.
pub(super) fn mask<F: Field>(values: &[F], masks: &[F], shares: &mut Vec<F>) {
    shares.par_extend(
        values.par_iter().zip(masks).with_min_len(GRAIN).map(|(&value, &mask)| value - mask),
    );
}

/// x·y = ab + d·e + d·b + e·a, where d = x − a and e = y − b were opened.
pub(super) fn products<F: Field>([a, b]: [&[F]; 2], mut ab: Vec<F>, [d, e]: [&[F]; 2]) -> Vec<F> {
    let [a, b, d, e] = [a, b, d, e].map(|values| values.par_chunks(GRAIN));
    (ab.par_chunks_mut(GRAIN), a, b, d, e).into_par_iter().for_each(|(ab, a, b, d, e)| {
        vector::mul_add(ab, d, e);
        vector::mul_add(ab, d, b);
        vector::mul_add(ab, e, a);
    });
    ab
}

/// x² = a² + d·(2a + d), where d = x − a was opened.
pub(super) fn squares<F: Field>(a: &[F], mut square: Vec<F>, opened: &[F]) -> Vec<F> {
    (&mut square, a, opened)
        .into_par_iter()
        .with_min_len(GRAIN)
        .for_each(|(square, &a, &d)| *square += d * (a + a + d));
    square
}

//! Plain Shamir sharing, and the extraction of randomness from many dealers.

use crate::{Field, Matrix, Prg, batch_inverse, lagrange, vector};

/// Where a party's share lies on the polynomial. The secret lies at zero.
pub fn point<F: Field>(party: usize) -> F {
    F::from_u64(party as u64 + 1)
}

/// Shares `secrets` among `n` parties with degree `t`, which is below `n`. Returns one vector for
/// each party.
pub fn share<F: Field>(secrets: &[F], n: usize, t: usize, prg: &mut Prg) -> Vec<Vec<F>> {
    let mut shares: Vec<Vec<F>> = (0..t).map(|_| prg.vector(secrets.len())).collect();
    let from: Vec<F> = [F::ZERO].into_iter().chain((0..t).map(point)).collect();
    let known: Vec<&[F]> = [secrets].into_iter().chain(shares.iter().map(Vec::as_slice)).collect();
    let rest = lagrange(&from, &(t..n).map(point).collect::<Vec<F>>()).apply(&known);
    shares.extend(rest);
    shares
}

/// The secrets behind the `shares` of distinct `parties`. It corrects no error, and needs more
/// parties than the degree.
pub fn reconstruct<F: Field>(parties: &[usize], shares: &[&[F]]) -> Vec<F> {
    let from: Vec<F> = parties.iter().copied().map(point).collect();
    lagrange(&from, &[F::ZERO]).apply(shares).swap_remove(0)
}

/// Turns equally long vectors from different dealers into t fewer vectors, which are uniformly
/// random if all but t of the dealers' were.
///
/// The matrix is an identity beside a Cauchy matrix. Every square part of a Cauchy matrix is
/// invertible, so the whole is too, without any t of its columns.
pub struct Extractor<F>(Matrix<F>);

impl<F: Field> Extractor<F> {
    /// For at least `t` dealers.
    pub fn new(dealers: usize, t: usize) -> Self {
        let mut inverses: Vec<F> = (0..dealers).map(point).collect();
        assert!(batch_inverse(&mut inverses), "no party's point is zero");
        Self(Matrix::from_fn(dealers - t, t, |row, col| inverses[row + col]))
    }

    /// Overwrites `outputs`.
    pub fn apply_into(&self, dealt: &[&[F]], outputs: &mut [&mut [F]]) {
        let (kept, mixed) = dealt.split_at(self.0.rows());
        self.0.apply_into(mixed, outputs);
        outputs.iter_mut().zip(kept).for_each(|(output, kept)| vector::add(output, kept));
    }
}

/// The outputs of an [`Extractor`], concatenated.
pub fn extract<F: Field>(dealt: &[&[F]], t: usize) -> Vec<F> {
    let len = dealt.first().map_or(0, |values| values.len());
    let mut output = bytemuck::zeroed_vec((dealt.len() - t) * len);
    if len > 0 {
        let mut rows: Vec<&mut [F]> = output.chunks_mut(len).collect();
        Extractor::new(dealt.len(), t).apply_into(dealt, &mut rows);
    }
    output
}

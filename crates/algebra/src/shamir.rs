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

/// Turns equally long vectors from different dealers into `dealt.len() - t` vectors, concatenated,
/// that are uniformly random if all but `t` of the dealers' were.
///
/// The matrix is an identity beside a Cauchy matrix. Every square part of a Cauchy matrix is
/// invertible, so any `dealt.len() - t` columns of the whole are too.
pub fn extract<F: Field>(dealt: &[&[F]], t: usize) -> Vec<F> {
    let (kept, mixed) = dealt.split_at(dealt.len() - t);
    let len = dealt.first().map_or(0, |values| values.len());
    if t == 0 || len == 0 {
        return kept.concat();
    }
    let mut inverses: Vec<F> = (0..dealt.len()).map(point).collect();
    assert!(batch_inverse(&mut inverses), "no party's point is zero");
    let cauchy = Matrix::from_fn(kept.len(), t, |row, col| inverses[row + col]);
    let mut output = bytemuck::zeroed_vec(kept.len() * len);
    let mut rows: Vec<&mut [F]> = output.chunks_mut(len).collect();
    cauchy.apply_into(mixed, &mut rows);
    rows.iter_mut().zip(kept).for_each(|(row, kept)| vector::add(row, kept));
    output
}

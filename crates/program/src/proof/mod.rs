//! The proof that a bank deals with its input: a fully linear proof in the manner of Boneh, Boyle,
//! Corrigan-Gibbs, Gilboa and Ishai (2019), made non-interactive by the dealing's own hashes.
//!
//! The product claims a·b = c are cut into columns of m rows. Column k's a and b define A_k and
//! B_k, with row j at X = j and a random blinding value at X = 0. From one challenge come weights
//! ρ_k, and the bank deals the blinding values and H = Σ ρ_k·A_k·B_k at X = 0..=2m. From the next
//! come a point x and more weights. Everything that the check needs is linear in what was dealt:
//!
//! - every A_k(x) and B_k(x), which the blinding makes uniform;
//! - H(x), which must be Σ ρ_k·A_k(x)·B_k(x);
//! - a random combination of every H(j) − Σ ρ_k·c_jk and every linear claim, which must be 0.
//!
//! All of it lies in the check field, so a false claim passes with a chance of about 2m / 2^122.

#[cfg(test)]
mod forgeries;
mod prover;
mod verifier;

pub use prover::Prover;
pub(crate) use verifier::{accepts, queries};

use crate::circuit::{Node, NodeId};
use crate::compute::Wires;
use tidewater_algebra::{Extension, Field, Prg, dot};
use tidewater_base::Digest;

/// More rows make fewer openings, but the prover's work grows with them.
const MAX_ROWS: usize = 512;

/// The dimensions of a proof, in elements of the check field.
#[derive(Debug)]
pub(crate) struct Grid {
    pub claims: usize,
    rows: usize,
    /// For each column, whether it claims squares, so that B is A and needs nothing of its own.
    squares: Vec<bool>,
}

/// Up to m claims. The rows that it lacks are zero.
struct Column<'a, F> {
    /// The a values, then the b values unless they are the same.
    factors: Vec<&'a [F]>,
    products: &'a [F],
}

impl Grid {
    pub fn new(nodes: &[Node], products: &[[NodeId; 3]]) -> Self {
        let claims: usize = products.iter().map(|&[a, ..]| nodes[a].len).sum();
        let rows = claims.isqrt().clamp(1, MAX_ROWS);
        let columns =
            |&[a, b, _]: &[NodeId; 3]| std::iter::repeat_n(a == b, nodes[a].len.div_ceil(rows));
        Self { claims, rows, squares: products.iter().flat_map(columns).collect() }
    }

    fn polynomials(&self) -> usize {
        self.squares.iter().map(|&square| if square { 1 } else { 2 }).sum()
    }

    /// The blinding values, then H.
    pub fn dealt(&self) -> usize {
        if self.claims == 0 { 0 } else { self.polynomials() + 2 * self.rows + 1 }
    }

    /// The polynomials at x, then H(x), then the combination.
    pub fn opened(&self) -> usize {
        if self.claims == 0 { 0 } else { self.polynomials() + 2 }
    }

    fn columns<'a, F: Field>(
        &self,
        products: &[[NodeId; 3]],
        wires: &'a Wires<F>,
    ) -> Vec<Column<'a, F>> {
        let mut columns = Vec::with_capacity(self.squares.len());
        for &[a, b, c] in products {
            let [lefts, rights, products] = [a, b, c].map(|id| wires[id].chunks(self.rows));
            columns.extend(lefts.zip(rights).zip(products).map(|((left, right), products)| {
                Column { factors: if a == b { vec![left] } else { vec![left, right] }, products }
            }));
        }
        columns
    }

    fn column_weights<F: Field>(&self, challenge: [u8; 32]) -> Vec<F::Check> {
        let mut prg = Prg::new(Digest::of("tidewater 1 proof columns", &challenge).0);
        from_base(&prg.vector::<F>(self.squares.len() * F::Check::DEGREE))
    }
}

/// The points 0..=last.
fn points<F: Field>(last: usize) -> Vec<F> {
    (0..=last as u64).map(F::from_u64).collect()
}

fn from_base<F: Field>(coefficients: &[F]) -> Vec<F::Check> {
    coefficients.chunks(F::Check::DEGREE).map(F::Check::from_coefficients).collect()
}

fn to_base<F: Field>(values: impl IntoIterator<Item = F::Check>) -> Vec<F> {
    let coefficients = |value: F::Check| (0..F::Check::DEGREE).map(move |at| value.coefficient(at));
    values.into_iter().flat_map(coefficients).collect()
}

/// Weights in the check field, held a coefficient at a time so that the fast dot product applies.
struct Weights<F>(Vec<Vec<F>>);

impl<F: Field> Weights<F> {
    fn new(weights: &[F::Check]) -> Self {
        let plane = |at| weights.iter().map(|weight| weight.coefficient(at)).collect();
        Self((0..F::Check::DEGREE).map(plane).collect())
    }

    /// The weighted sum of as many values as there are.
    fn apply(&self, values: &[F]) -> F::Check {
        let sums: Vec<F> = self.0.iter().map(|plane| dot(&plane[..values.len()], values)).collect();
        F::Check::from_coefficients(&sums)
    }
}

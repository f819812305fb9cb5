//! Everyone else's side of the proof: linear queries on shares, and the verdict on their values.

use super::{Weights, from_base, points, to_base};
use crate::Plan;
use crate::compute::Wires;
use rayon::prelude::*;
use tidewater_algebra::{Extension, Field, Prg, lagrange_at};
use tidewater_base::Digest;

/// The fewest columns worth handing to another thread.
const GRAIN: usize = 128;

/// The challenges that came before and after the proof's own section.
fn last_two(challenges: &[[u8; 32]]) -> [[u8; 32]; 2] {
    *challenges.last_chunk().expect("there is a challenge on each side of a section")
}

fn inner_product<E: Copy + std::ops::Mul<Output = E> + std::iter::Sum>(a: &[E], b: &[E]) -> E {
    a.iter().zip(b).map(|(&a, &b)| a * b).sum()
}

/// Shares of the values to open for one bank, from shares of its nodes and of all that it dealt.
pub(crate) fn queries<F: Field>(
    plan: &Plan,
    wires: &Wires<F>,
    dealt: &[F],
    challenges: &[[u8; 32]],
) -> Vec<F> {
    let grid = plan.grid();
    if grid.claims == 0 {
        return Vec::new();
    }
    let proof = from_base(&dealt[dealt.len() - grid.dealt() * F::Check::DEGREE..]);
    let (blinds, h) = proof.split_at(grid.polynomials());
    let [before, after] = last_two(challenges);
    let mut prg = Prg::new(Digest::of("tidewater 1 proof queries", &after).0);
    let columns = grid.columns(&plan.layout().products, wires);

    // At one of the rows, x would open that row. The chance is 2^-114, and nobody can steer it.
    let x = prg.check::<F>();
    let basis = lagrange_at::<F>(&points(grid.rows), x);
    let at_x = Weights::new(&basis[1..]);
    let row_weights = from_base(&prg.vector::<F>(grid.rows * F::Check::DEGREE));
    let by_row = Weights::new(&row_weights);
    let (factors, products): (Vec<Vec<F::Check>>, Vec<F::Check>) =
        (columns.par_iter().with_min_len(GRAIN))
            .map(|column| {
                (
                    column.factors.iter().map(|factor| at_x.apply(factor)).collect(),
                    by_row.apply(column.products),
                )
            })
            .unzip();

    let mut zero = inner_product(&row_weights, &h[1..])
        - inner_product(&grid.column_weights::<F>(before), &products);
    for &[a, b] in &plan.layout().equalities {
        let weights = Weights((0..F::Check::DEGREE).map(|_| prg.vector(wires[a].len())).collect());
        zero += weights.apply(&wires[a]) - weights.apply(&wires[b]);
    }
    let h_at_x = inner_product(&lagrange_at::<F>(&points(2 * grid.rows), x), h);
    let factors =
        factors.iter().flatten().zip(blinds).map(|(&value, &blind)| value + blind * basis[0]);
    to_base(factors.chain([h_at_x, zero]))
}

/// Whether the opened queries prove every claim.
pub(crate) fn accepts<F: Field>(plan: &Plan, opened: &[F], challenges: &[[u8; 32]]) -> bool {
    let (grid, opened) = (plan.grid(), from_base(opened));
    let [factors @ .., h_at_x, zero] = &opened[..] else { return grid.claims == 0 };
    let (mut sum, mut at) = (<F::Check as Extension<F>>::ZERO, 0);
    for (&square, weight) in
        grid.squares.iter().zip(grid.column_weights::<F>(last_two(challenges)[0]))
    {
        let b = at + usize::from(!square);
        sum += weight * factors[at] * factors[b];
        at = b + 1;
    }
    sum == *h_at_x && *zero == <F::Check as Extension<F>>::ZERO
}

//! The bank's side of the proof.

use super::{Column, points, to_base};
use crate::Plan;
use crate::compute::Wires;
use crate::local::{Book, in_clear, no_wires};
use rayon::prelude::*;
use tidewater_algebra::{Extension, Field, Matrix, Prg, lagrange};
use tidewater_base::Digest;

/// Produces what a bank deals, a section at a time: its figures with their pads and witnesses,
/// then the digits that bound its gross, then the proof. A plan may lack either of the last two.
///
/// It is deterministic. Figures out of range give a dealing of the right size whose proof fails:
/// always for a bound on each entry, and for a gross bound when an entry is past twice the bound.
pub struct Prover<F: Field> {
    plan: Plan,
    pub(super) wires: Wires<'static, F>,
    blinding_seed: [u8; 32],
    next: usize,
}

impl<F: Field> Prover<F> {
    /// `pad_seed` hides this bank's private outputs, and `blinding_seed` its figures in the proof.
    /// Both must be secret, and neither may serve in another session.
    ///
    /// Panics unless `F` is the plan's field and there are [`Plan::input_len`] figures.
    pub fn new(plan: &Plan, figures: &[i128], pad_seed: [u8; 32], blinding_seed: [u8; 32]) -> Self {
        assert_eq!((F::KIND, figures.len()), (plan.field(), plan.input_len()), "not this plan's");
        let mut wires = no_wires(plan);
        let nodes =
            plan.layout().for_prover.iter().copied().filter(|&id| !plan.nodes()[id].challenged);
        in_clear(
            plan,
            nodes,
            Some(&Book { figures, pad_seed: Some(pad_seed) }),
            [0; 32],
            &mut wires,
        );
        Self { plan: plan.clone(), wires, blinding_seed, next: 0 }
    }

    /// The next section, given the challenge that commits to those before it.
    pub fn section(&mut self, challenge: [u8; 32]) -> Vec<F> {
        let (plan, section) = (&self.plan, self.next);
        self.next += 1;
        if section == 1 && !plan.layout().dealt[1].is_empty() {
            let nodes =
                plan.layout().for_prover.iter().copied().filter(|&id| plan.nodes()[id].challenged);
            in_clear(plan, nodes, None, challenge, &mut self.wires);
        } else if section > 0 {
            return self.proof(challenge);
        }
        plan.layout().dealt[section].iter().map(|&id| &*self.wires[id]).collect::<Vec<_>>().concat()
    }

    fn proof(&self, challenge: [u8; 32]) -> Vec<F> {
        // Columns go through the matrix kernel in groups whose results stay in the cache.
        const GROUP: usize = 64;
        let grid = self.plan.grid();
        let columns = grid.columns(&self.plan.layout().products, &self.wires);
        let mut prg =
            Prg::new(Digest::of("tidewater 1 proof blinding", &(self.blinding_seed, challenge)).0);
        let mut draw =
            |column: &Column<F>| column.factors.iter().map(|_| prg.check::<F>()).collect();
        let blinds: Vec<Vec<F::Check>> = columns.iter().map(&mut draw).collect();
        let weights = grid.column_weights::<F>(challenge);
        let extension = lagrange(&points(grid.rows), &points(2 * grid.rows)[grid.rows + 1..]);
        let parts: Vec<Vec<F::Check>> = (columns.par_chunks(GROUP).zip(blinds.par_chunks(GROUP)))
            .zip(weights.par_chunks(GROUP))
            .map(|((columns, blinds), weights)| part_of_h(&extension, columns, blinds, weights))
            .collect();
        let h = (0..=2 * grid.rows).map(|point| parts.iter().map(|part| part[point]).sum());
        to_base(blinds.iter().flatten().copied().chain(h))
    }
}

/// These columns' terms of H at 0..=2m. `extension` takes values at 0..=m to those at m+1..=2m.
fn part_of_h<F: Field>(
    extension: &Matrix<F>,
    columns: &[Column<F>],
    blinds: &[Vec<F::Check>],
    weights: &[F::Check],
) -> Vec<F::Check> {
    // The polynomials are extended without their blinding, which keeps that in the base field.
    let factors: Vec<&[F]> = columns.iter().flat_map(|column| &column.factors).copied().collect();
    let row = |point: usize| -> Vec<F> {
        let value = |factor: &&[F]| factor.get(point.wrapping_sub(1)).copied().unwrap_or(F::ZERO);
        factors.iter().map(value).collect()
    };
    let mut rows: Vec<Vec<F>> = (0..extension.cols()).map(row).collect();
    rows.extend(extension.apply(&rows.iter().map(Vec::as_slice).collect::<Vec<_>>()));
    let at_point = |(point, row): (usize, &Vec<F>)| {
        let blinding = match point.checked_sub(extension.cols()) {
            Some(beyond) => extension.row(beyond)[0],
            None => F::from_u64((point == 0).into()),
        };
        let mut values = row.iter();
        let term = |(blinds, &weight): (&Vec<F::Check>, &F::Check)| {
            let mut factors = blinds
                .iter()
                .zip(&mut values)
                .map(|(&blind, &value)| blind * blinding + F::Check::from_base(value));
            let a = factors.next().expect("a column has a factor");
            weight * a * factors.next().unwrap_or(a)
        };
        blinds.iter().zip(weights).map(term).sum()
    };
    rows.iter().enumerate().map(at_point).collect()
}

//! The check of a slice's claims.
//!
//! `A_k = P_k + hiding_k * V`, where `P_k` passes through column k of `a`, and `V` vanishes on the
//! rows. `P_k` and `B_k` stay in the base field, which halves the work on them.

use super::layout::Parts;
use super::{Kind, Layout, Stage};
use rayon::prelude::*;
use std::{borrow::Cow, iter};
use tidewater_algebra::{
    Extension, Field, Matrix, Prg, as_bytes, dot, lagrange, lagrange_at, vector,
};
use tidewater_base::Digest;

/// One party's side of the two openings that decide a slice.
pub struct Check<F: Field> {
    /// Shares of each `A_k(x)`.
    first: Vec<F>,
    /// `None` if the king's data is malformed.
    tests: Option<Tests<F>>,
}

/// Shares of the values in the two tests.
struct Tests<F: Field> {
    h_at_x: F::Check,
    /// Each `rho^k * B_k(x)`.
    weighted_b: Vec<F::Check>,
    /// How far `H` is from the claimed products on the rows.
    claims: F::Check,
}

impl<F: Field> Check<F> {
    /// Prepares the check of what the king published: `z`, whose digest in the log is `product`,
    /// and `posted`. Both may hold anything.
    pub fn new(
        layout: &Layout,
        slice: Digest,
        product: Digest,
        randoms: &[F],
        z: &[F],
        posted: &[F],
    ) -> Self {
        let malformed = z.len() != layout.products()
            || posted.len() != layout.answer_len(Stage::Check)
            || layout.kind == Kind::Bit && z.contains(&F::ZERO);
        if malformed || layout.items == 0 {
            let zero = F::Check::ZERO;
            let tests =
                (!malformed).then(|| Tests { h_at_x: zero, weighted_b: vec![], claims: zero });
            return Self { first: vec![F::ZERO; layout.opened_len()], tests };
        }
        let (parts, rows) = (layout.split(randoms), layout.rows());
        let rho = rho::<F>(slice, product);
        let x = x(slice, product, posted);
        let powers = powers::<F>(rho, layout.width());

        let at_x = lagrange_at(&nodes::<F>(rows), x);
        let (a, b) = parts.factors(layout.kind.pattern());
        let b = combine(layout, &at_x, &b);
        let p = a.map_or_else(|| b.clone(), |a| combine(layout, &at_x, &a));
        let vanishing = vanishing::<F>(rows, x);
        let a = iter::zip(p, lift(parts.hiding)).map(|(p, hiding)| p + hiding * vanishing);

        let mut h = posted.to_vec();
        vector::sub(&mut h, parts.check_masks);
        let h = lift(&h);
        let tests = Tests {
            h_at_x: inner::<F>(&lagrange_at(&nodes::<F>(2 * rows), x), &h),
            weighted_b: iter::zip(b, &powers).map(|(b, &power)| b * power).collect(),
            claims: claims(layout, &parts, z, &h[..rows], rho, &powers),
        };
        Self { first: lower(&a.collect::<Vec<_>>()), tests: Some(tests) }
    }

    /// The shares to open first. Their number is [`Layout::opened_len`].
    pub fn first(&self) -> Vec<F> {
        self.first.clone()
    }

    /// The shares to open second, given the first opening. The slice is good exactly if all of them
    /// open to zero. Their number depends only on the field.
    pub fn second(&self, opened: &[F]) -> Vec<F> {
        match &self.tests {
            Some(tests) if opened.len() == self.first.len() => {
                lower(&[tests.h_at_x - inner::<F>(&lift(opened), &tests.weighted_b), tests.claims])
            }
            _ => vec![F::ONE; 2 * F::Check::DEGREE],
        }
    }
}

/// Shares of degree 2t of `H` at 1..=2m, plus their masks.
pub(super) fn masked_h<F: Field>(
    layout: &Layout,
    slice: Digest,
    product: Digest,
    parts: &Parts<'_, F>,
) -> Vec<F> {
    let (rows, width) = (layout.rows(), layout.width());
    let powers = powers::<F>(rho::<F>(slice, product), width);
    let hiding: Vec<_> =
        iter::zip(lift(parts.hiding), &powers).map(|(h, &power)| h * power).collect();
    let (powers, hiding) = (lower::<F>(&powers), lower::<F>(&hiding));

    let nodes = nodes::<F>(2 * rows);
    let extension = lagrange(&nodes[..rows], &nodes[rows..]);
    let (a, b) = parts.factors(layout.kind.pattern());
    let extend = |values| {
        let mut grid = layout.grid(values);
        let beyond = extension.apply(&borrow(&grid));
        grid.extend(beyond.into_iter().map(Cow::Owned));
        grid
    };
    let (p, b) = (a.as_deref().map(extend), extend(&b));
    let p = p.as_ref().unwrap_or(&b);

    let at_node = |index: usize| {
        let mut products = p[index].to_vec();
        vector::mul(&mut products, &b[index]);
        let plain = weigh(&powers, &products);
        if index < rows {
            return plain;
        }
        plain + weigh(&hiding, &b[index]) * vanishing::<F>(rows, F::Check::from_base(nodes[index]))
    };
    let indices =
        (0..2 * rows).into_par_iter().with_min_len(crate::rows_per_task(width * F::BYTES));
    let mut h = lower(&indices.map(at_node).collect::<Vec<_>>());
    vector::add(&mut h, parts.check_masks);
    h
}

/// A share of the sum over rows j of `rho^(j*width) * (H(j) - sum(rho^k * c_jk))`.
fn claims<F: Field>(
    layout: &Layout,
    parts: &Parts<'_, F>,
    z: &[F],
    h: &[F::Check],
    rho: F::Check,
    column_weights: &[F::Check],
) -> F::Check {
    let mut c = z.to_vec();
    match parts.r {
        Some(r) => vector::sub(&mut c, r),
        None => vector::mul(&mut c, z),
    }
    let row_weights = powers::<F>(column_weights[layout.width() - 1] * rho, layout.rows());
    inner::<F>(&row_weights, h) - inner::<F>(column_weights, &combine(layout, &row_weights, &[&c]))
}

fn rho<F: Field>(slice: Digest, product: Digest) -> F::Check {
    Prg::new(Digest::of("tidewater 1 check weights", &(slice, product)).0).check::<F>()
}

/// The point of the test. At a row, `A_k` would be an item's secret.
fn x<F: Field>(slice: Digest, product: Digest, posted: &[F]) -> F::Check {
    let posted_digest = Digest::of_bytes("tidewater 1 check posting", as_bytes(posted));
    let mut stream =
        Prg::new(Digest::of("tidewater 1 check point", &(slice, product, posted_digest)).0);
    first_off_nodes::<F>(posted.len(), || stream.check::<F>())
}

/// The first draw that is none of 0..=`last`.
fn first_off_nodes<F: Field>(last: usize, mut draw: impl FnMut() -> F::Check) -> F::Check {
    loop {
        let x = draw();
        if (0..=last as u64).all(|node| x != F::Check::from_base(F::from_u64(node))) {
            return x;
        }
    }
}

/// 1..=`count`.
fn nodes<F: Field>(count: usize) -> Vec<F> {
    (1..=count as u64).map(F::from_u64).collect()
}

fn vanishing<F: Field>(rows: usize, x: F::Check) -> F::Check {
    let factors = (1..=rows as u64).map(|node| x - F::Check::from_base(F::from_u64(node)));
    factors.fold(F::Check::ONE, |product, factor| product * factor)
}

fn powers<F: Field>(base: F::Check, count: usize) -> Vec<F::Check> {
    iter::successors(Some(F::Check::ONE), |&power| Some(power * base)).take(count).collect()
}

fn inner<F: Field>(left: &[F::Check], right: &[F::Check]) -> F::Check {
    iter::zip(left, right).fold(F::Check::ZERO, |sum, (&left, &right)| sum + left * right)
}

/// The inner product of [`lower`]ed `weights` with base `values`.
fn weigh<F: Field>(weights: &[F], values: &[F]) -> F::Check {
    let sums: Vec<F> = weights.chunks(values.len()).map(|part| dot(part, values)).collect();
    F::Check::from_coefficients(&sums)
}

/// For each column of the grid of `values`, the sum of its rows under `weights`.
fn combine<F: Field>(layout: &Layout, weights: &[F::Check], values: &[&[F]]) -> Vec<F::Check> {
    let matrix =
        Matrix::from_fn(F::Check::DEGREE, weights.len(), |i, row| weights[row].coefficient(i));
    lift(&matrix.apply(&borrow(&layout.grid(values))).concat())
}

fn borrow<'a, F: Field>(grid: &'a [Cow<'_, [F]>]) -> Vec<&'a [F]> {
    grid.iter().map(|row| &row[..]).collect()
}

/// All first coefficients, then all second ones.
fn lower<F: Field>(values: &[F::Check]) -> Vec<F> {
    (0..F::Check::DEGREE)
        .flat_map(|i| values.iter().map(move |value| value.coefficient(i)))
        .collect()
}

/// The inverse of [`lower`].
fn lift<F: Field>(coefficients: &[F]) -> Vec<F::Check> {
    let len = coefficients.len() / F::Check::DEGREE;
    let mut gathered = vec![F::ZERO; F::Check::DEGREE];
    let element = |index: usize| {
        for (i, coefficient) in gathered.iter_mut().enumerate() {
            *coefficient = coefficients[i * len + index];
        }
        F::Check::from_coefficients(&gathered)
    };
    (0..len).map(element).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_algebra::F61;

    #[test]
    fn challenges_fill_the_check_field_and_bind_what_came_before() {
        let [slice, product, other] = [1, 2, 3].map(|byte| Digest([byte; 32]));
        let rhos =
            [(slice, product), (other, product), (slice, other)].map(|(s, p)| rho::<F61>(s, p));
        let xs = [(slice, product, 0), (other, product, 0), (slice, other, 0), (slice, product, 1)]
            .map(|(slice, product, posted)| x(slice, product, &[F61::from_u64(posted)]));
        let all = [&rhos[..], &xs].concat();
        for (index, challenge) in all.iter().enumerate() {
            assert_ne!(challenge.coefficient(1), F61::ZERO);
            assert!(!all[..index].contains(challenge));
        }
    }

    #[test]
    fn the_point_is_never_a_node() {
        let mut draws = (0..).map(|value| Extension::from_base(F61::from_u64(value)));
        let x = first_off_nodes::<F61>(64, || draws.next().unwrap());
        assert_eq!(x.coefficient(0).to_u128(), 65);
    }
}

//! Products modulo X^4096 + 1 and p^6.
//!
//! The prime has 16th roots of unity and no 32nd, so X^4096 + 1 has just eight factors X^512 − root.
//! A product is taken modulo each of those by the matrix kernel, and the eight residues are joined.

use super::{DEGREE, KEY, MODULUS};
use crate::ring::{Column, ColumnView, Matrix, Scalar};
use std::sync::LazyLock;

/// The factors of X^4096 + 1.
const FACTORS: usize = 8;
/// The degree of each.
pub(super) const FACTOR_DEGREE: usize = DEGREE / FACTORS;
/// The coefficients of a product that one row of the kernel gives.
const RUN: usize = 64;
/// It is no square modulo the prime, so one of its powers has the order 16.
const NON_SQUARE: i128 = 17;

/// The way to a polynomial's residues, and back.
struct Residues {
    /// The root of each factor.
    roots: Vec<Scalar>,
    split: Matrix,
    join: Matrix,
}

static RESIDUES: LazyLock<Residues> = LazyLock::new(|| {
    let (prime, order) = (MODULUS.prime(), 2 * FACTORS as u128);
    // The power p^5 takes a unit to the root of unity that has its lowest digit.
    let lifted = MODULUS.scalar(NON_SQUARE).pow(prime.pow(MODULUS.digits() as u32 - 1));
    let root = lifted.pow((prime - 1) / order);
    let roots = Vec::from_iter((1..order).step_by(2).map(|odd| root.pow(odd)));
    let eighth = MODULUS.unsigned(FACTORS as u128).inverse().expect("the prime is odd");
    let split =
        Matrix::from_fn(MODULUS, FACTORS, FACTORS, |factor, part| roots[factor].pow(part as u128));
    let join = Matrix::from_fn(MODULUS, FACTORS, FACTORS, |part, factor| {
        roots[factor].pow(order - part as u128) * eighth
    });
    Residues { roots, split, join }
});

/// A polynomial, prepared for many products.
pub struct Factor(Vec<Matrix>);

impl Factor {
    /// Prepares the polynomial with these coefficients, from the lowest.
    pub fn new(polynomial: ColumnView) -> Self {
        assert_eq!(polynomial.extent(), KEY, "no element of the ring");
        let residues = RESIDUES.split.times(polynomial);
        // Row i has the coefficients from number RUN·i on. Those that wrap round are divided by the
        // root, as `times` multiplies what they meet by it.
        let matrix = |(residue, root): (ColumnView, &Scalar)| {
            let inverse = root.pow(2 * FACTORS as u128 - 1);
            let twice = Column::concat(MODULUS, [residue, scaled(residue, inverse).view()]);
            let starts = (0..FACTOR_DEGREE).step_by(RUN);
            Matrix::from_rows(&Vec::from_iter(starts.map(|at| twice.part(at..at + FACTOR_DEGREE))))
        };
        Self(residues.chunks(FACTOR_DEGREE).into_iter().zip(&RESIDUES.roots).map(matrix).collect())
    }

    /// Its product with another polynomial.
    pub fn times(&self, other: ColumnView) -> Column {
        assert_eq!(other.extent(), KEY, "no element of the ring");
        let residues = RESIDUES.split.times(other);
        let mut products = KEY.zeros();
        let pairs = residues.chunks(FACTOR_DEGREE).into_iter();
        let pairs = pairs.zip(products.view_mut().chunks_mut(FACTOR_DEGREE));
        for ((residue, product), (matrix, root)) in pairs.zip(self.0.iter().zip(&RESIDUES.roots)) {
            // Input v has the lowest coefficients of the residue times X^v.
            let wrapped = scaled(residue, *root);
            let long = Column::concat(MODULUS, [wrapped.view(), residue.part(0..RUN)]);
            let shifted = (1..=FACTOR_DEGREE).rev().map(|start| long.part(start..start + RUN));
            matrix.apply_into(&Vec::from_iter(shifted), &mut product.chunks_mut(RUN));
        }
        RESIDUES.join.times(products.view())
    }
}

pub(super) fn scaled(values: ColumnView, factor: Scalar) -> Column {
    let mut scaled = values.to_column();
    scaled.scale(factor);
    scaled
}

//! The operations that exist only for a bank's proof.

mod combinations;
mod squares;

pub(crate) use combinations::{choices, combine};
pub(crate) use squares::MAX_ROOT_BITS;
pub(crate) use tidewater_algebra::ring::combinations::{COMBINATIONS, spread, weights};

use crate::circuit::Node;
use crate::wire::Wire;
use num_modular::ModularUnaryOps;
use rayon::prelude::*;
use serde::Serialize;
use tidewater_algebra::ring::{self, Column, ColumnView, Modulus};

/// A function of one array. Only `Compose` and `Combine` work on shares too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub(crate) enum Hint {
    /// The binary digits of entries in 0..=max, by [`weights`], a whole row for each digit.
    Bits { max: u128 },
    /// The entries that such digits stand for.
    Compose { max: u128 },
    /// The sums of random subsets, drawn from the challenge that follows the figures. If `signed`,
    /// each entry first gets a random sign.
    Combine { signed: bool },
    /// One number: the sum of the negative entries' sizes.
    Negatives,
    /// Each entry's square root, rounded down.
    Root,
    /// Three rows, with a·(a + 1) + b² + c² = v. With a span, their squares add up to 4·v·(span − v) + 1.
    Roots { span: Option<i128> },
    /// What multiplies each entry to p^(digits − 1) modulo p^digits, or 0 for an entry of 0.
    Cofactor { digits: usize },
}

/// An entry that is out of bounds gets the hints of another, so that its proof fails.
pub(crate) fn compute(hint: Hint, node: &Node, source: &Wire) -> Wire<'static> {
    Wire::Clear(match hint {
        Hint::Bits { max } => bits(source.clear(), max, node.modulus),
        Hint::Compose { max } => {
            let compose = |bits: ColumnView| compose(bits, max, node.len);
            return Wire::Column(source.lend(node.modulus, 0..source.len(), compose));
        }
        Hint::Negatives => {
            vec![source.clear().iter().fold(0, |sum: i128, &value| sum.wrapping_sub(value.min(0)))]
        }
        Hint::Root => source.clear().iter().map(|&value| value.max(0).isqrt()).collect(),
        Hint::Roots { span } => roots(source.clear(), span),
        Hint::Cofactor { digits } => {
            let prime = node.modulus.prime() as i128;
            source.clear().iter().map(|&value| cofactor(value, prime, digits)).collect()
        }
        Hint::Combine { .. } => unreachable!("it depends on a challenge"),
    })
}

fn bits(values: &[i128], max: u128, modulus: Modulus) -> Vec<i128> {
    // In the field, a large entry comes as the negative number with the same residue.
    let wraps = modulus == Modulus::F61;
    let unsigned = |&value: &i128| {
        if wraps { value.rem_euclid(modulus.prime() as i128) as u128 } else { value.max(0) as u128 }
    };
    ring::combinations::bits(values.iter().map(unsigned), max)
}

fn compose(bits: ColumnView, max: u128, len: usize) -> Column {
    let mut values = Column::zeros(bits.modulus(), len);
    for (row, weight) in bits.chunks(len).into_iter().zip(weights(max)) {
        values.add_scaled(row, bits.modulus().unsigned(weight));
    }
    values
}

fn roots(values: &[i128], span: Option<i128>) -> Vec<i128> {
    let quarter = |value: i128| match span {
        Some(span) => value.clamp(0, span) * (span - value.clamp(0, span)),
        None => value.clamp(0, 1 << (2 * MAX_ROOT_BITS - 2)),
    };
    let roots = |&value: &i128| {
        let mut roots = squares::three_squares(4 * quarter(value) as u128 + 1);
        if span.is_some() {
            return roots;
        }
        // Just one is odd.
        roots.sort_by_key(|root| root % 2 == 0);
        roots.map(|root| root / 2)
    };
    let roots: Vec<[u128; 3]> = values.par_iter().with_min_len(256).map(roots).collect();
    (0..3).flat_map(|nth| roots.iter().map(move |roots| roots[nth] as i128)).collect()
}

fn cofactor(mut value: i128, prime: i128, digits: usize) -> i128 {
    // A value that is p^k times a unit takes that unit's inverse times p^(digits − 1 − k). Only the
    // inverse's lowest digit matters there.
    for power in (0..digits as u32).rev() {
        if let Some(inverse) = (value.rem_euclid(prime) as u64).invm(&(prime as u64)) {
            // The inverse nearest to zero keeps this within an `i128`.
            return ((i128::from(inverse) + prime / 2) % prime - prime / 2) * prime.pow(power);
        }
        value /= prime;
    }
    0
}

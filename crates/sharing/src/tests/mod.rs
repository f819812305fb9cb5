//! Tests of the public interface, and what they share with the privacy tests.

mod blob;
mod dealing;
mod decode;
mod opening;
mod reduction;

use serde::Serialize;
use tidewater_algebra::{Field, Prg, lagrange, point, share, vector};
use tidewater_base::{Committee, Digest, Party, PartySet};

/// Runs generic test functions in both fields.
macro_rules! in_both_fields {
    ($($name:ident),* $(,)?) => {
        mod f61 {
            $(#[test] fn $name() { super::$name::<tidewater_algebra::F61>() })*
        }
        mod f127 {
            $(#[test] fn $name() { super::$name::<tidewater_algebra::F127>() })*
        }
    };
}
pub(crate) use in_both_fields;

/// Every remainder of n modulo 3, odd and even t, and the full size.
fn committees() -> impl Iterator<Item = Committee> {
    [4, 5, 6, 7, 13, 100].into_iter().map(|n| Committee { n })
}

pub(crate) fn seed(label: impl Serialize) -> [u8; 32] {
    Digest::of("tidewater 1 test seed", &label).0
}

pub(crate) fn random<F: Field>(label: impl Serialize, len: usize) -> Vec<F> {
    Prg::new(seed(label)).vector(len)
}

fn random_bytes(label: impl Serialize, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    Prg::new(seed(label)).bytes(&mut bytes);
    bytes
}

fn shuffled(label: impl Serialize, parties: PartySet) -> Vec<Party> {
    let mut parties: Vec<_> = parties.iter().collect();
    parties.sort_by_cached_key(|party| seed((&label, party)));
    parties
}

pub(crate) fn choose(label: impl Serialize, parties: PartySet, count: usize) -> PartySet {
    shuffled(label, parties).into_iter().take(count).collect()
}

fn shared<F: Field>(committee: Committee, secrets: &[F]) -> Vec<Vec<F>> {
    share(secrets, committee.n, committee.t(), &mut Prg::new(seed("sharing")))
}

/// The secrets behind every party's shares, which must lie on polynomials of degree t.
fn open<F: Field>(committee: Committee, shares: &[Vec<F>]) -> Vec<F> {
    let points: Vec<F> = (0..committee.n).map(point).chain([F::ZERO]).collect();
    let (basis, rest) = shares.split_at(committee.t() + 1);
    let (from, to) = points.split_at(basis.len());
    let mut rows = lagrange(from, to).apply(&basis.iter().map(Vec::as_slice).collect::<Vec<_>>());
    let secrets = rows.pop().unwrap();
    assert!(rows == rest, "the shares have too high a degree");
    secrets
}

/// The dimension of the space that `rows` span.
pub(crate) fn rank<F: Field>(mut rows: Vec<Vec<F>>) -> usize {
    let mut rank = 0;
    while let Some(row) = rows.pop() {
        if let Some(pivot) = row.iter().position(|&value| value != F::ZERO) {
            let factor = -row[pivot].inverse().unwrap();
            for other in &mut rows {
                let multiple = other[pivot] * factor;
                vector::add_scaled(other, &row, multiple);
            }
            rank += 1;
        }
    }
    rank
}

/// The directions in which a view varies: a few more differences of samples than it has elements.
/// A linear function of the view is constant, and so may leak, exactly if it is zero on all.
pub(crate) fn variations<F: Field>(mut view: impl FnMut(usize) -> Vec<F>) -> Vec<Vec<F>> {
    let first = view(0);
    let difference = |sample| {
        let mut next = view(sample);
        vector::sub(&mut next, &first);
        next
    };
    (1..first.len() + 3).map(difference).collect()
}

/// Whether no linear function of the view is constant.
pub(crate) fn has_full_rank<F: Field>(view: impl FnMut(usize) -> Vec<F>) -> bool {
    let variations = variations(view);
    variations[0].len() == rank(variations)
}

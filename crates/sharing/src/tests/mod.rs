//! Tests of the public interface, and what they share with the privacy tests.

mod blob;
mod dealing;
mod decode;
mod opening;

use crate::decode::interpolate;
use serde::Serialize;
use tidewater_algebra::ring::{self, Column, Draws, Extent, Joined, Modulus, share};
use tidewater_base::{Committee, Digest, Party, PartySet};

/// Runs test functions with the real primes, and with a tiny one, where rare failures are common.
macro_rules! in_every_ring {
    ($($name:ident),* $(,)?) => {
        $crate::tests::in_every_ring!(@ p65521, Modulus::ring(3), $($name)*);
        $crate::tests::in_every_ring!(@ p13, Modulus::power(13, 2), $($name)*);
        $crate::tests::in_every_ring!(@ f61, Modulus::F61, $($name)*);
    };
    (@ $module:ident, $modulus:expr, $($name:ident)*) => {
        mod $module {
            use tidewater_algebra::ring::Modulus;
            $(#[test] fn $name() { super::$name($modulus) })*
        }
    };
}
pub(crate) use in_every_ring;

/// Every remainder of n modulo 3, odd and even t, and the full size, as far as the prime allows.
fn committees(modulus: Modulus) -> impl Iterator<Item = Committee> {
    let sizes = [4, 5, 6, 7, 12, 13, 100].into_iter();
    sizes.filter(move |&n| (n as u128) < modulus.prime()).map(|n| Committee { n })
}

/// Columns of two precisions and several lengths.
pub(crate) fn mixed(modulus: Modulus, len: usize) -> Vec<Extent> {
    let columns = [(modulus, len), (modulus.base(), len / 2), (modulus, len.min(1))];
    columns.map(|(modulus, len)| Extent { modulus, len }).to_vec()
}

/// The error that is hardest to see: 1 in the top digit.
pub(crate) fn top_digit(modulus: Modulus) -> ring::Scalar {
    modulus.base().one().raise(modulus)
}

pub(crate) fn private(label: impl Serialize) -> tidewater_base::Seed {
    tidewater_base::Entropy::new(seed(label)).seed("test seed", &())
}

pub(crate) fn seed(label: impl Serialize) -> [u8; 32] {
    Digest::of("tidewater 1 test seed", &label).0
}

pub(crate) fn random(label: impl Serialize, extents: &[Extent]) -> Vec<Column> {
    let mut draws = Draws::new(seed(label));
    extents.iter().map(|extent| draws.column(extent.modulus, extent.len)).collect()
}

pub(crate) fn random_bytes(label: impl Serialize, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    Draws::new(seed(label)).bytes(&mut bytes);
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

/// Each party's shares.
pub(crate) fn shared(committee: Committee, secrets: &[Column]) -> Vec<Vec<Column>> {
    let mut draws = Draws::new(seed("sharing"));
    let mut shares = vec![Vec::new(); committee.n];
    for column in secrets {
        let columns = share(column.view(), committee.n, committee.t(), &mut draws);
        shares.iter_mut().zip(columns).for_each(|(own, column)| own.push(column));
    }
    shares
}

/// The secrets behind every party's shares, which must lie on polynomials of degree t.
pub(crate) fn open(committee: Committee, shares: &[Vec<Column>]) -> Vec<Column> {
    let points: Vec<_> = (1..=committee.n).chain([0]).collect();
    let shares: Vec<_> = shares.iter().map(Joined::of).collect();
    let (basis, rest) = shares.split_at(committee.t() + 1);
    let (from, to) = points.split_at(basis.len());
    let mut rows = interpolate(from, &basis.iter().collect::<Vec<_>>(), to);
    let secrets = rows.pop().unwrap();
    assert!(rows == rest, "the shares have too high a degree");
    secrets.to_columns()
}

/// The dimension of the space that `rows` span, in a field.
pub(crate) fn rank(mut rows: Vec<Column>) -> usize {
    let mut rank = 0;
    while let Some(row) = rows.pop() {
        if let Some(pivot) = (0..row.len()).find(|&index| !row.get(index).is_zero()) {
            let factor = -row.get(pivot).inverse().unwrap();
            rows.iter_mut().for_each(|other| other.add_scaled(&row, other.get(pivot) * factor));
            rank += 1;
        }
    }
    rank
}

/// Whether no linear function of a view's digits is the same in all samples, and so may leak.
///
/// Every digit counts as a value of its own. The lowest alone would miss a mask with too few.
pub(crate) fn has_full_rank(mut view: impl FnMut(usize) -> Vec<Column>) -> bool {
    let mut digits = |sample| {
        let columns = view(sample);
        let planes = columns.iter().flat_map(|column| {
            (0..column.modulus().digits()).map(|at| column.view().digits(at..at + 1))
        });
        Column::concat(columns[0].modulus().base(), planes)
    };
    let first = digits(0);
    let difference = |sample| {
        let mut next = digits(sample);
        next.sub(&first);
        next
    };
    rank((1..first.len() + 12).map(difference).collect()) == first.len()
}

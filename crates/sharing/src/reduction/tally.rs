//! A king's arithmetic on answers, which lie on polynomials of degree 2t.

use tidewater_algebra::{Field, locate_errors, reconstruct};
use tidewater_base::{Committee, Party, PartySet};

/// The senders whose `values` lie on the nearest polynomial of degree 2t, if one is near enough.
///
/// This proves nothing about the others. Any 2t+1 values agree, and t liars can move to a
/// polynomial that has the right value at zero and misses only two honest senders.
pub fn agreeing<F: Field>(committee: Committee, values: &[(Party, F)]) -> Option<PartySet> {
    let (senders, values): (Vec<Party>, Vec<F>) = values.iter().copied().unzip();
    let errors = locate_errors(&crate::points(&senders), &values, 2 * committee.t())?;
    Some((0..senders.len()).filter(|at| !errors.contains(at)).map(|at| senders[at]).collect())
}

/// The values at zero of the polynomials through the vectors of `members`.
pub fn interpolate<'a, F: Field>(members: PartySet, vector: impl Fn(Party) -> &'a [F]) -> Vec<F> {
    let (parties, rows): (Vec<_>, Vec<_>) =
        members.iter().map(|party| (party, vector(party))).unzip();
    reconstruct(&parties, &rows)
}

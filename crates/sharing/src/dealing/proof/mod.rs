//! A dealing that proves a statement about its secrets, with the hashes and trees that
//! [the mathematics](tidewater_algebra::proof) leaves out.
//!
//! Each party gets a *slip*: its mixed answers, and its columns of both trees. The slip is apart from
//! its delta, and is needed only until the party has acked. A party calls [`Header::names_slip`] and
//! then [`Key::accepts`](super::Key::accepts). One party's check proves little, but a quorum's is sound
//! if all of them checked one header.

mod prover;
pub(super) mod slip;
#[cfg(test)]
mod tests;
mod tree;

#[cfg(any(test, feature = "hooks"))]
pub use prover::{Step, prove_with};
pub use prover::{nonce, prove, prove_long};
pub use slip::Mixer;

use super::{Header, Shape};
use tidewater_algebra::proof::{Link, Tests};
use tidewater_algebra::{ring::Column, statement::Statement};
use tidewater_base::Committee;

/// Runs the tests that a header draws. Its shape has a proof, and it fits that as far as its checks.
pub(super) fn with_tests<T>(
    header: &Header,
    shape: &Shape,
    committee: Committee,
    statement: &dyn Statement,
    run: impl FnOnce(&Tests) -> T,
) -> T {
    let encrypted = header.encrypted(shape, committee, statement);
    let statement = encrypted.as_ref().map_or(statement, |encrypted| encrypted);
    run(&tests_of(header, shape, committee, statement))
}

/// The tests of the whole statement.
fn tests_of<'a>(
    header: &Header,
    shape: &'a Shape,
    committee: Committee,
    statement: &'a dyn Statement,
) -> Tests<'a> {
    let sizes = shape.proof.as_ref().expect("there is a proof");
    let link = header.link(shape, committee);
    Tests::new(sizes, statement, header.after_first_tree(shape), link, header.weights_seed(shape))
}

impl Header {
    /// The shares pass the check polynomials, so what those say at zero holds of the secrets.
    fn link(&self, shape: &Shape, committee: Committee) -> Link {
        let span = shape.spans(committee).swap_remove(0);
        let blinding = span.blinding.extent;
        let checks =
            Column::from_bytes(blinding.modulus, &self.sections[0].checks).expect("it fits");
        Link {
            shared: shape.columns.clone(),
            forms: self.check(shape, 0, &span).forms,
            // Zero follows the seeded parties' points.
            values: checks.part(committee.t() * blinding.len..checks.len()).to_column(),
        }
    }
}

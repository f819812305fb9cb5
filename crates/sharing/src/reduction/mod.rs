//! Turns a slice of random sharings into triples, squares or bits through a king, and checks them.
//!
//! 1. In [`Stage::Product`], everyone [`answer`]s the king with its share of `z = a*b + r`, plus a
//!    share of zero of degree 2t. The king [`publish`]es `z`. Then `c = z - r` has degree t.
//! 2. The claims `a*b = c` are laid out as m rows. Column k of `a` and of `b` give polynomials
//!    `A_k` and `B_k` through the rows, at 1..=m, and `A_k` has a random term that vanishes there.
//!    In [`Stage::Check`], the same reduction shares `H = sum(rho^k * A_k * B_k)` at 1..=2m.
//! 3. [`Check`] opens every `A_k` at a random point, which makes both remaining tests linear: `H`
//!    is right at that point, and it agrees with `c` on the rows.
//!
//! The challenges, the random terms and the masks of `H` all lie in the check field. A sharing there
//! is one base sharing for each coefficient, and vectors of them go coefficient by coefficient.

mod answer;
mod check;
mod layout;
mod tally;

pub use answer::{answer, items, publish};
pub use check::Check;
pub use layout::{Kind, Layout, Stage};
pub use tally::{agreeing, interpolate};

//! Turns a slice of random sharings into masks with their products, or bits, through a king, and
//! checks them.
//!
//! 1. In [`Stage::Product`], 2t+1 members [`answer`] the king with masked shares of `z = a*b + r`.
//!    The masks cancel in the sum, which the king [`publish`]es. Then `c = z - r` has degree t.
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
mod masks;

pub use answer::{answer, items, publish};
pub use check::Check;
pub use layout::{Kind, Layout, Stage};
pub use masks::{Round, SliceSecret};

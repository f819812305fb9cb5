//! Arrays that one session keeps on shares, and that later ones read in place of books.

mod binding;
mod description;
mod period;
mod reading;

pub(crate) use binding::{BOUNDS, Bounds, NOTES, stored_origin};
pub use binding::{Last, Read, bind, stand_in, unbound};
pub use description::{Description, KeptArray};
pub use period::Period;
pub use reading::{Night, contributors};
pub(crate) use reading::{blank, given};

/// The built-in axis of a program that reads. It has the nights, oldest first.
pub const NIGHT_AXIS: &str = "night";
/// An output of such a program, which it does not declare: each bank's status in each night.
pub const CONTRIBUTORS: &str = "night contributors";

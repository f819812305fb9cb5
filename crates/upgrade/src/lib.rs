//! Reads what earlier releases stored.
//!
//! Everything that knows their encodings, pads or programs is here. At its first start the node
//! copies what a bank keeps into today's tables, and then hands the consortium over to a roster with
//! the same cards. `docs/upgrade.md` describes the whole.

mod engine;
pub mod first;
pub mod fourth;
mod headers;
mod programs;
pub mod second;
mod shared;
pub mod third;

pub use headers::holds_books;
pub use programs::renewed;
pub use shared::Term;

use tidewater_protocol::Unpad;

/// How to take a bank's pads off the results of an earlier release, if today's compiler cannot say:
/// for the first two, it may open an output modulo another number.
pub fn unpad(release: u32) -> Option<Unpad> {
    match release {
        1 => Some(first::unpad),
        2 => Some(second::unpad),
        _ => None,
    }
}

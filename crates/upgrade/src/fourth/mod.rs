//! The fourth release, which wrote storage format 4 as the third did.
//!
//! Its layouts are frozen here, so that today's types are free to change. They use no type but those
//! of `tidewater_base` and `tidewater_evidence`. The encoding is positional, so every field stays, in
//! its order, whether or not anything reads it.

pub mod archive;
mod engine;
mod ledger;
mod orders;
pub mod reports;
mod tokens;

pub use engine::{Book, BookState, books, estate};
pub use ledger::{Logged, Word};
pub use orders::{Order, Standing, Timetable, orders};
pub use tokens::{Token, tokens};

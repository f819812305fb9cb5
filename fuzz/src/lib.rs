//! What the fuzz targets share: a reader of the fuzzer's bytes, a recorded honest night, and tables.

pub mod books;
pub mod night;
mod script;
pub mod tables;

pub use script::Script;

/// The size of the consortium.
pub const PARTIES: usize = 4;
/// The honest party that is under test.
pub const SUBJECT: usize = 0;
/// The party that the fuzzer controls.
pub const LIAR: usize = 3;

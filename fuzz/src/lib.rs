//! What the fuzz targets share: a reader of the fuzzer's bytes, and a recorded honest night.

pub mod night;
mod script;

pub use script::Script;

/// The size of the consortium.
pub const PARTIES: usize = 4;
/// The honest party that is under test.
pub const SUBJECT: usize = 0;
/// The party that the fuzzer controls.
pub const LIAR: usize = 3;

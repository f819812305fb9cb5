//! What the fuzz targets share: a reader of the fuzzer's bytes, a recorded honest night, and tables.

pub mod books;
pub mod night;
mod script;
pub mod tables;

pub use script::Script;
use std::{fs, path::PathBuf};

/// The size of the consortium.
pub const PARTIES: usize = 4;
/// The honest party that is under test.
pub const SUBJECT: usize = 0;
/// The party that the fuzzer controls.
pub const LIAR: usize = 3;

/// An empty folder for this process. `run.sh` removes it.
pub fn scratch() -> PathBuf {
    let path = std::env::temp_dir().join(format!("tidewater-fuzz-{}", std::process::id()));
    _ = fs::remove_dir_all(&path);
    fs::create_dir(&path).unwrap();
    path
}

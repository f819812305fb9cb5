//! What the daily jobs of banks and of filers share: which night a run is for, and the folder for its files.
//!
//! Runs overlap, since a night may be late and a correction does not wait. Each takes the folder's lock for as long
//! as it reads or writes there, and never while it waits. Python's `_daily.py` keeps the same files in the same way.

mod diary;
mod out;

pub use diary::{Diary, Today, digest_of};
pub use out::OutFolder;

use anyhow::{Context as _, Result};
use std::{
    fs::{DirBuilder, File},
    os::unix::fs::DirBuilderExt,
    path::Path,
};

/// Makes a folder if need be, and keeps other runs out of it until the file is dropped.
fn lock(folder: &Path) -> Result<File> {
    let made = DirBuilder::new().recursive(true).mode(0o700).create(folder);
    let opened = made.and_then(|()| File::open(folder));
    let opened = opened.with_context(|| format!("cannot use {}", folder.display()))?;
    // Some network file systems lock no folders. A job there must still file its book.
    drop(opened.lock());
    Ok(opened)
}

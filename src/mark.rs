//! The file that tells a daily job's next run that the node may have taken its book.
//!
//! A node that has lost its disk may have no other way to know, and would read the book with a newer layout. The
//! file is written before the book is sent, since the job may be killed at any point, and stays until the result.

use crate::context::write_file;
use anyhow::Result;
use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};
use tidewater_base::Revision;
use tidewater_node::api::Resent;
use tidewater_tables::Readers;

/// The mark of one revision of a night's book. It holds the revision that the bank's order had at the time,
/// or 0 if it had none.
#[derive(Clone)]
pub struct Mark(PathBuf);

impl Mark {
    pub fn new(folder: &Path, session: &str, revision: Revision) -> Self {
        Self(folder.join(format!(".filed-{session}-{revision}")))
    }

    /// What it says of earlier tries.
    pub fn read(&self) -> Resent {
        match fs::read_to_string(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => Resent::No,
            text => Resent::Restarted(text.ok().and_then(|text| text.parse().ok())),
        }
    }

    pub fn write(&self, order: Option<u64>) -> Result<()> {
        let text = order.map(|revision| revision.to_string()).unwrap_or_default();
        write_file(&self.0, text.as_bytes(), Readers::Owner)
    }

    /// One that cannot be removed only makes the next run more careful.
    pub fn remove(&self) {
        drop(fs::remove_file(&self.0));
    }
}

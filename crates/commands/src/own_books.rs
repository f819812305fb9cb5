//! Keeps a command from writing over a book that it has read. A table may well have the same name as a book.

use crate::failure::Kind;
use anyhow::Result;
use std::{
    path::{Path, PathBuf},
    sync::Mutex,
};
use tidewater_tables::Source;

static READ: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

/// Takes note of a book's files.
pub(crate) fn note(files: &[Source]) {
    let paths = files.iter().filter_map(|file| Path::new(&file.name).canonicalize().ok());
    READ.lock().expect("nothing panics under this lock").extend(paths.filter(|it| it.is_file()));
}

/// Refuses a path that leads to one of them.
pub(crate) fn spare(path: &Path) -> Result<()> {
    let read = READ.lock().expect("nothing panics under this lock");
    if !read.is_empty() && path.canonicalize().is_ok_and(|path| read.contains(&path)) {
        // Exit code 2 would tell a daily job's scheduler that the book was refused.
        let cause =
            format!("{} is the book, and would be overwritten; save elsewhere", path.display());
        return Err(Kind::Failed.because(cause));
    }
    Ok(())
}

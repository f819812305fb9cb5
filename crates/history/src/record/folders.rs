//! Backs up and restores all of a node's folder but `data/`, which is the rig's job.

use crate::command::ignore_absence;
use anyhow::Result;
use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

/// With `keys/`, all that the manual has a bank put back after a lost disk.
const NEEDED: [&str; 6] =
    ["release", "node.toml", "roster.json", "history.json", "card.json", "token"];

fn backup_of(folder: &Path) -> PathBuf {
    folder.with_extension("backup")
}

pub(super) fn has_backup(folder: &Path) -> bool {
    backup_of(folder).exists()
}

pub(super) fn back_up(folder: &Path) -> Result<()> {
    mirror(folder, &backup_of(folder), |_| true)
}

/// Leaves the folder with its last backup, or with only those files of it that the manual names.
pub(super) fn restore(folder: &Path, is_whole: bool) -> Result<()> {
    let is_needed = |file: &Path| file.starts_with("keys") || NEEDED.map(Path::new).contains(&file);
    mirror(&backup_of(folder), folder, |file| is_whole || is_needed(file))
}

/// The node may rename a file meanwhile. A crash leaves each one whole.
fn mirror(from: &Path, to: &Path, is_wanted: impl Fn(&Path) -> bool) -> Result<()> {
    fs::create_dir_all(to.join("keys"))?;
    let wanted = Vec::from_iter(files(from)?.into_iter().filter(|file| is_wanted(file)));
    let part = to.with_extension("part");
    for file in &wanted {
        let copy = fs::copy(from.join(file), &part).and_then(|_| File::open(&part)?.sync_all());
        ignore_absence(copy.and_then(|()| fs::rename(&part, to.join(file))))?;
    }
    for file in files(to)?.iter().filter(|file| !wanted.contains(file)) {
        ignore_absence(fs::remove_file(to.join(file)))?;
    }
    Ok(())
}

/// A folder's own files and its keys, relative to it.
fn files(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for within in ["", "keys"].map(Path::new) {
        for entry in fs::read_dir(folder.join(within))? {
            let entry = entry?;
            files.extend(entry.file_type()?.is_file().then(|| within.join(entry.file_name())));
        }
    }
    Ok(files)
}

//! Backs up, rolls back and wipes data folders.

use anyhow::{Context, Result};
use std::{fs, io, path::Path};

/// Removes a folder, and puts a copy of another in its place if there is one.
pub(super) fn replace(folder: &Path, with: Option<&Path>) -> Result<()> {
    if folder.exists() {
        fs::remove_dir_all(folder)
            .with_context(|| format!("cannot remove {}", folder.display()))?;
    }
    with.map_or(Ok(()), |from| copy(from, folder))
        .with_context(|| format!("cannot fill {}", folder.display()))
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    if !from.is_dir() {
        return fs::copy(from, to).map(drop);
    }
    fs::create_dir(to)?;
    fs::set_permissions(to, from.metadata()?.permissions())?;
    fs::read_dir(from)?.try_for_each(|entry| {
        let name = entry?.file_name();
        copy(&from.join(&name), &to.join(name))
    })
}

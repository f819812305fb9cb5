//! Stores that an earlier release wrote.
//!
//! Their disks are only ever read here. A later release works on a disk of its own beside them, so
//! the earlier one can still use the folder until [`Borrowed::take_over`].

use crate::error::{At, Result};
use crate::{Owner, Store, StoreDisk, files, index};
use std::fs::{self};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tidewater_base::Release;

/// The first two releases each had a format of their own for the owner's file, and recorded nothing else.
pub(crate) fn writer_of(format: u32) -> Option<Release> {
    matches!(format, 2 | 3).then(|| Release { number: format - 1, ..Release::default() })
}

/// Whether this release's file of the owner has no checksum.
pub(crate) fn wrote_no_check(release: Release) -> bool {
    release.number == 1
}

/// Opens the disk called `name` for reading, without its lock, and changes none of its files.
pub fn read(folder: &Path, name: &str) -> StoreDisk {
    StoreDisk::read_only(&folder.join(name))
}

/// The free bytes that [`read`] takes beside that disk, for a copy of its index without any holes.
pub fn room_to_read(folder: &Path, name: &str) -> u64 {
    fs::metadata(folder.join(name).join(index::FILE)).map_or(0, |index| index.len())
}

/// Whether there is, or was, a disk called `name`. One that has lost its files fails when it is read.
pub fn has(folder: &Path, name: &str) -> Result<bool> {
    let is_there = |path: PathBuf| path.try_exists().at(&path);
    Ok(is_there(folder.join(name).join(index::FILE))?
        || is_there(folder.join(format!("{name}.made")))?)
}

/// Erases the disk called `name`, if there is one. The caller holds the store's lock.
pub fn erase(folder: &Path, name: &str) -> Result<()> {
    // The mark goes first, or a disk that was half erased would count as damaged.
    let mark = folder.join(format!("{name}.made"));
    if mark.try_exists().at(&mark)? {
        fs::remove_file(&mark).at(&mark)?;
        files::sync_folder(folder)?;
    }
    let disk = folder.join(name);
    if disk.try_exists().at(&disk)? {
        fs::remove_dir_all(&disk).at(&disk)?;
    }
    Ok(())
}

/// A store that still belongs to another release. It stays locked, against that release too, until
/// this and all its disks are dropped.
pub struct Borrowed(Store);

impl Borrowed {
    /// Locks the store in `folder`, whoever owns it.
    pub fn lock(folder: &Path) -> Result<Self> {
        let lock = Arc::new(files::lock(folder)?);
        Ok(Self(Store { folder: std::path::absolute(folder).at(folder)?, lock }))
    }

    /// Opens a disk beside the owner's.
    pub fn disk(&self, name: &str) -> StoreDisk {
        self.0.disk(name)
    }

    /// Gives the store a new owner, in one durable write. Earlier releases refuse it from then on.
    pub fn take_over(&self, owner: Owner) -> Result<()> {
        owner.write(&self.0.folder)
    }
}

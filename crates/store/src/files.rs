//! Owner-only files and folders, made durably.

use crate::error::{At, Result, StoreError};
use crate::full::patiently;
use std::fs::{self, DirBuilder, File, OpenOptions, Permissions, TryLockError};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use twox_hash::XxHash3_64;

/// Options that open a file for reading and writing, and would create it for its owner only.
pub fn private() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.read(true).write(true).mode(0o600);
    options
}

/// Makes sure that `folder` exists, durably, and that only its owner can enter it.
pub fn make_folder(folder: &Path) -> Result<()> {
    let missing = folder.ancestors().take_while(|path| !path.exists()).count();
    patiently(|| DirBuilder::new().recursive(true).mode(0o700).create(folder)).at(folder)?;
    fs::set_permissions(folder, Permissions::from_mode(0o700)).at(folder)?;
    folder.ancestors().skip(1).take(missing).try_for_each(sync_folder)
}

/// Makes the names in `folder` durable.
pub fn sync_folder(folder: &Path) -> Result<()> {
    File::open(folder).and_then(|handle| handle.sync_all()).at(folder)
}

/// Creates the file `name`, whole or not at all. `write` fills it and syncs it.
pub fn create_whole(
    folder: &Path,
    name: &str,
    write: impl Fn(File) -> io::Result<()>,
) -> Result<()> {
    let draft = folder.join(name).with_extension("new");
    patiently(|| private().create(true).truncate(true).open(&draft).and_then(&write)).at(&draft)?;
    fs::rename(&draft, folder.join(name)).at(&draft)?;
    sync_folder(folder)
}

/// Excludes other users of `folder` until the returned file is closed or the process ends.
pub fn lock(folder: &Path) -> Result<File> {
    let path = folder.join("lock");
    let file = private().create(true).open(&path).at(&path)?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(StoreError::InUse(folder.into())),
        Err(TryLockError::Error(error)) => Err(error).at(&path),
    }
}

/// Makes the next reads of `file` come from the device. After a failed sync, Linux keeps the pages
/// that it could not write, and no later sync writes them.
pub fn drop_cached(file: &File) -> io::Result<()> {
    // Pages that are yet to be written would stay.
    file.sync_data()?;
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?;
    Ok(())
}

/// The free bytes of the file system that has `folder`, if they are known.
pub fn free_at(folder: &Path) -> Option<u64> {
    #[cfg(target_os = "linux")]
    return rustix::fs::statvfs(folder).ok().map(|fs| fs.f_bavail * fs.f_frsize);
    #[cfg(not(target_os = "linux"))]
    None
}

/// Makes `range` read as zeros, and frees its space if the file system can.
pub fn erase(file: &File, range: Range<u64>) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    {
        use rustix::fs::{FallocateFlags as Flags, fallocate};
        let len = range.end - range.start;
        match fallocate(file, Flags::PUNCH_HOLE | Flags::KEEP_SIZE, range.start, len) {
            Err(rustix::io::Errno::OPNOTSUPP) => {}
            result => return Ok(result?),
        }
    }
    overwrite(file, range)
}

fn overwrite(mut file: &File, range: Range<u64>) -> io::Result<()> {
    use io::{Read, Seek};
    file.seek(io::SeekFrom::Start(range.start))?;
    io::copy(&mut io::repeat(0).take(range.end - range.start), &mut file).map(drop)
}

/// Detects accidental damage to `bytes`, or their appearance under another `label`.
pub fn checksum(label: &[u8], bytes: &[u8]) -> [u8; 8] {
    XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(label), bytes).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_ways_to_erase_zero_exactly_the_range() {
        for way in [erase, overwrite] {
            let file = tempfile::NamedTempFile::new().unwrap();
            fs::write(&file, [1; 12288]).unwrap();
            way(file.as_file(), 4096..8192).unwrap();
            assert_eq!(fs::read(&file).unwrap(), [[1; 4096], [0; 4096], [1; 4096]].concat());
        }
    }
}

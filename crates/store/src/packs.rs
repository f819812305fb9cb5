//! The files that hold large and secret values.
//!
//! All such values of one commit share a file, so the commit syncs one file however many there are.
//! Each starts on a block boundary, so it can be erased alone. Its checksum follows it, rather than
//! lying in the index, where it would outlive the value and let a guess at it be tested.

use crate::error::{At, Result, StoreError};
use crate::files::{self, checksum};
use crate::full::patiently;
use bytes::Bytes;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

const BLOCK: u64 = 4096;
const CHECKSUM_LEN: u64 = 8;
/// How often a value that gives an error is read, with pauses that grow by this much.
const READS: u32 = 3;
const READ_PAUSE: Duration = Duration::from_millis(100);

/// Where a value lies.
#[derive(Clone, Copy)]
pub struct Extent {
    pub pack: u64,
    pub offset: u64,
    pub len: u64,
}

impl Extent {
    /// The whole blocks that the value and its checksum take.
    fn span(self) -> Range<u64> {
        self.offset..(self.offset + self.len + CHECKSUM_LEN).next_multiple_of(BLOCK)
    }
}

/// The packs of one disk.
pub struct Packs {
    folder: PathBuf,
    /// The number of values in each pack, including those released since the last commit.
    counts: BTreeMap<u64, usize>,
    /// The number of the pack that the next commit will add.
    next: u64,
    /// The pack that the next commit will add, and the offset of its next value, once it has any.
    open: Option<(File, u64)>,
    /// What to erase after the next commit, by pack.
    released: BTreeMap<u64, Vec<Range<u64>>>,
}

impl Packs {
    /// Opens the packs in `folder`, and erases all but the `live` values. That finishes the
    /// removals, and undoes the writes, that a crash interrupted.
    pub fn open(folder: &Path, live: impl Iterator<Item = Extent>) -> Result<Self> {
        let mut spans: BTreeMap<u64, Vec<Range<u64>>> = BTreeMap::new();
        live.for_each(|extent| spans.entry(extent.pack).or_default().push(extent.span()));
        let packs = Self {
            counts: spans.iter().map(|(&pack, spans)| (pack, spans.len())).collect(),
            next: spans.last_key_value().map_or(0, |(pack, _)| pack + 1),
            ..Self::untouched(folder)
        };
        for (&pack, spans) in &mut spans {
            unless_lost(packs.erase_around(pack, spans))?;
        }
        for orphan in Self::list(folder)?.into_iter().filter(|pack| !spans.contains_key(pack)) {
            packs.delete(orphan)?;
        }
        Ok(packs)
    }

    /// The packs in `folder` as they are, for reading.
    pub fn untouched(folder: &Path) -> Self {
        Self {
            folder: folder.into(),
            counts: BTreeMap::new(),
            next: 0,
            open: None,
            released: BTreeMap::new(),
        }
    }

    /// The numbers of the packs in `folder`.
    pub fn list(folder: &Path) -> Result<Vec<u64>> {
        let mut packs = Vec::new();
        for entry in fs::read_dir(folder).at(folder)? {
            let name = entry.at(folder)?.file_name();
            let number = name.to_str().and_then(|name| name.strip_suffix(".pack"));
            packs.extend(number.and_then(|number| number.parse::<u64>().ok()));
        }
        Ok(packs)
    }

    /// Writes a value at once, so that a large commit is never held in memory.
    pub fn write(&mut self, key: &str, value: &[u8]) -> Result<Extent> {
        let path = self.path(self.next);
        let (file, offset) = match self.open.take() {
            Some(open) => open,
            None => (patiently(|| files::private().create_new(true).open(&path)).at(&path)?, 0),
        };
        let extent = Extent { pack: self.next, offset, len: value.len() as u64 };
        patiently(|| file.write_all_at(value, offset)).at(&path)?;
        let sum = checksum(key.as_bytes(), value);
        patiently(|| file.write_all_at(&sum, offset + extent.len)).at(&path)?;
        self.open = Some((file, extent.span().end));
        *self.counts.entry(extent.pack).or_default() += 1;
        Ok(extent)
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// Marks a value for [`Packs::erase_released`].
    pub fn release(&mut self, extent: Extent) {
        self.released.entry(extent.pack).or_default().push(extent.span());
    }

    /// Makes what was written durable. This must precede the index's commit.
    pub fn sync(&mut self) -> Result<()> {
        let Some((file, _)) = self.open.take() else { return Ok(()) };
        file.sync_data().at(&self.path(self.next))?;
        self.next += 1;
        files::sync_folder(&self.folder)
    }

    /// Erases the released values. This must follow the index's commit. It needs no sync, because
    /// opening repeats it.
    pub fn erase_released(&mut self) -> Result<()> {
        for (pack, spans) in std::mem::take(&mut self.released) {
            let left = self.counts.remove(&pack).unwrap_or(0) - spans.len();
            if left == 0 {
                unless_lost(self.delete(pack))?;
            } else {
                self.counts.insert(pack, left);
                unless_lost(self.erase(pack, spans))?;
            }
        }
        Ok(())
    }

    fn erase_around(&self, pack: u64, live: &mut [Range<u64>]) -> Result<()> {
        let path = self.path(pack);
        let end = fs::metadata(&path).at(&path)?.len().next_multiple_of(BLOCK);
        live.sort_by_key(|span| span.start);
        // A gap runs from the file's start or a value's end, to the next value's start or the
        // file's end.
        let starts = [0].into_iter().chain(live.iter().map(|span| span.end));
        let ends = live.iter().map(|span| span.start).chain([end]);
        self.erase(pack, starts.zip(ends).map(|(start, end)| start..end))
    }

    fn erase(&self, pack: u64, spans: impl IntoIterator<Item = Range<u64>>) -> Result<()> {
        let path = self.path(pack);
        let file = files::private().open(&path).at(&path)?;
        let mut spans = spans.into_iter().filter(|span| !span.is_empty());
        spans.try_for_each(|span| patiently(|| files::erase(&file, span.clone()))).at(&path)
    }

    fn delete(&self, pack: u64) -> Result<()> {
        let path = self.path(pack);
        fs::remove_file(&path).at(&path)
    }

    fn path(&self, pack: u64) -> PathBuf {
        path(&self.folder, pack)
    }

    /// Sends the next writes to a device that fails.
    #[cfg(test)]
    pub fn redirect(&mut self, device: &str) {
        self.open = Some((files::private().open(device).unwrap(), 0));
    }
}

/// Reads the value of `key` from a pack in `folder`.
pub fn read(folder: &Path, key: &str, extent: Extent) -> Result<Bytes> {
    let path = path(folder, extent.pack);
    let bytes = read_span(&mut File::open(&path).at(&path)?, extent, &path)?;
    match bytes.split_at_checked(extent.len as usize) {
        Some((value, sum)) if sum == checksum(key.as_bytes(), value) => {
            Ok(Bytes::from(bytes).slice(..extent.len as usize))
        }
        _ => Err(StoreError::Damaged(path)),
    }
}

/// A value with its checksum. Drives and file systems report damage as an error of the read. So do passing
/// faults, so only an error that stays counts.
fn read_span(file: &mut (impl Read + Seek), extent: Extent, path: &Path) -> Result<Vec<u8>> {
    for attempt in 0..READS {
        thread::sleep(attempt * READ_PAUSE);
        file.seek(SeekFrom::Start(extent.offset)).at(path)?;
        // Reading into spare capacity saves zeroing the buffer first.
        let mut bytes = Vec::with_capacity((extent.len + CHECKSUM_LEN) as usize);
        match file.by_ref().take(extent.len + CHECKSUM_LEN).read_to_end(&mut bytes) {
            Err(error) if reports_damage(&error) => {}
            read => return read.map(|_| bytes).at(path),
        }
    }
    Err(StoreError::Unreadable(path.into()))
}

fn reports_damage(error: &io::Error) -> bool {
    #[cfg(target_os = "linux")]
    {
        use rustix::io::Errno;
        matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN))
    }
    #[cfg(not(target_os = "linux"))]
    {
        const EIO: i32 = 5;
        error.raw_os_error() == Some(EIO)
    }
}

/// How often this process has met damage that it could bear.
pub static DAMAGE_MET: AtomicU64 = AtomicU64::new(0);

/// Logs that a value is dropped. Its key names a table and a session, and holds no secret.
pub fn note_damage(pack: &Path, key: &str) {
    DAMAGE_MET.fetch_add(1, Ordering::Relaxed);
    tracing::error!(file = %pack.display(), key, "a stored value is damaged; check the disk");
}

fn path(folder: &Path, pack: u64) -> PathBuf {
    folder.join(format!("{pack}.pack"))
}

/// A pack that is gone needs no erasing. Its loss shows when one of its values is read.
fn unless_lost(erased: Result<()>) -> Result<()> {
    if matches!(erased, Err(StoreError::Damaged(_))) { Ok(()) } else { erased }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use rustix::io::Errno;

    /// A file of zeros, whose first reads fail.
    struct Failing(u32, Errno);

    impl Read for Failing {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            let Some(left) = self.0.checked_sub(1) else { return io::repeat(0).read(buffer) };
            self.0 = left;
            Err(self.1.into())
        }
    }

    impl Seek for Failing {
        fn seek(&mut self, _: SeekFrom) -> io::Result<u64> {
            Ok(0)
        }
    }

    #[test]
    fn a_bad_sector_is_damage_and_a_passing_error_is_not() {
        let extent = Extent { pack: 0, offset: 0, len: 1 };
        let read = |mut file| read_span(&mut file, extent, Path::new("0.pack"));
        for cause in [Errno::IO, Errno::BADMSG, Errno::UCLEAN] {
            assert!(matches!(read(Failing(u32::MAX, cause)), Err(StoreError::Unreadable(_))));
        }
        assert!(read(Failing(2, Errno::IO)).is_ok());
        assert!(matches!(read(Failing(1, Errno::NOMEM)), Err(StoreError::Io(..))));
    }
}

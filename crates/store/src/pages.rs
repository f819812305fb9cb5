//! The file beneath the index.
//!
//! redb verifies its pages when it opens, and trusts them afterwards: a page damaged later could
//! yield a wrong value or a panic. So this remembers a checksum of each page that passes through, and takes a
//! page that has changed from the [mirror].
//!
//! One byte of redb's header has no checksum, and says which of the last two commits to open. So
//! this keeps that byte's complement beside it, in the header's padding.

use crate::files::checksum;
use crate::full::patiently;
use crate::mirror::{self, Mirror, PAGE};
use redb::{BackendError, StorageBackend};
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// Where that byte lies.
const FLAGS: usize = 9;
/// Where its complement lies. Releases up to the third left a zero there, as redb does.
const GUARD: usize = FLAGS + 1;

/// A file that refuses to return a page which has changed behind its back.
#[derive(Debug)]
pub struct CheckedFile {
    file: File,
    mirror: Arc<Mirror>,
    sums: Mutex<BTreeMap<u64, [u8; 8]>>,
}

impl CheckedFile {
    pub fn new(file: File, mirror: Arc<Mirror>) -> Self {
        Self { file, mirror, sums: Mutex::default() }
    }

    fn read_checked(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        match self.mirror.is_leading && offset >= PAGE {
            true => self.mirror.read(offset, out)?,
            false => self.file.read_exact_at(out, offset)?,
        }
        if offset == 0 && out.len() > GUARD {
            let guard = std::mem::take(&mut out[GUARD]);
            if guard != 0 && guard != !out[FLAGS] {
                return Err(ErrorKind::InvalidData.into());
            }
        }
        let mut sums = self.sums();
        let is_same = |(page, sum)| *sums.entry(page).or_insert(sum) == sum;
        whole_pages(offset, out).all(is_same).then_some(()).ok_or(ErrorKind::InvalidData.into())
    }

    /// Takes pages from the mirror and writes them back, if each is known to be right.
    fn mend(&self, offset: u64, out: &mut [u8]) -> Option<()> {
        let sums = self.sums();
        self.mirror.read(offset, out).ok().filter(|()| offset >= PAGE)?;
        let known = whole_pages(offset, out).filter(|(page, sum)| sums.get(page) == Some(sum));
        (known.count() as u64 * PAGE == out.len() as u64).then(mirror::note_mending)?;
        self.file.write_all_at(out, offset).ok()
    }

    fn sums(&self) -> MutexGuard<'_, BTreeMap<u64, [u8; 8]>> {
        self.sums.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The number and checksum of each whole page in `bytes`, which lie at `offset`.
fn whole_pages(offset: u64, bytes: &[u8]) -> impl Iterator<Item = (u64, [u8; 8])> {
    // The bytes before the first page boundary are of no whole page.
    let aligned = bytes.get((offset.next_multiple_of(PAGE) - offset) as usize..).unwrap_or(&[]);
    let sums = aligned.chunks_exact(PAGE as usize).map(|page| checksum(&[], page));
    (offset.div_ceil(PAGE)..).zip(sums)
}

impl StorageBackend for CheckedFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.file.metadata()?.len())
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        Ok(self.read_checked(offset, out).or_else(|cause| self.mend(offset, out).ok_or(cause))?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let mut sums = self.sums();
        // Every page that this touches loses its sum, and one that it fills gets a new one.
        for page in offset / PAGE..(offset + data.len() as u64).div_ceil(PAGE) {
            sums.remove(&page);
        }
        sums.extend(whole_pages(offset, data));
        self.mirror.write(offset, data)?;
        let mut data = Cow::from(data);
        if offset == 0 && data.len() > GUARD {
            debug_assert_eq!(data[GUARD], 0, "redb has begun to use its padding");
            data.to_mut()[GUARD] = !data[FLAGS];
        }
        drop(sums);
        Ok(patiently(|| self.file.write_all_at(&data, offset))?)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.sums().split_off(&(len / PAGE));
        self.mirror.set_len(len)?;
        Ok(patiently(|| self.file.set_len(len))?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.mirror.sync()?;
        Ok(self.file.sync_data()?)
    }
}

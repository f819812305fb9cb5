//! A second copy of an index, from which a damaged page is mended.
//!
//! An index is verified whole, and nobody can say which keys a bad page had. So no peer could mend one.
//!
//! The mirror is never trusted, and so needs no sync. A page of it counts only if it has the checksum that the index's
//! own header leads to. One that a power cut or another version has left behind just mends nothing, and the next
//! start brings it up to date. See `journal/mending-damage.md`.

use crate::files;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::sync::{PoisonError, RwLock};

/// Its name in a disk's folder.
const FILE: &str = "index.mirror";
/// The length of a page. The first is the header, which says what the others must be.
pub const PAGE: u64 = 4096;

/// The mirror of one index. By default there is none.
#[derive(Debug, Default)]
pub struct Mirror {
    open: RwLock<Option<(PathBuf, File)>>,
    /// Whether it stands in for the index's pages, so that they are read from here.
    pub is_leading: bool,
}

/// Turns an index's bytes into its mirror's, and back. Storage that keeps equal blocks only once would otherwise
/// hold no second copy. Zeros stay, so holes do too.
fn swap(bytes: &mut [u8]) {
    bytes.iter_mut().for_each(|byte| *byte = byte.rotate_left(4));
}

/// Makes all pages of one file but its header the counterparts of the other's, as far as those can be read.
fn align(from: &File, to: &File) -> io::Result<()> {
    let (mut wanted, mut found) = ([0; PAGE as usize], [0; PAGE as usize]);
    for offset in (PAGE..from.metadata()?.len()).step_by(PAGE as usize) {
        if from.read_exact_at(&mut wanted, offset).is_ok() {
            swap(&mut wanted);
            if to.read_exact_at(&mut found, offset).is_err() || found != wanted {
                to.write_all_at(&wanted, offset)?;
            }
        }
    }
    Ok(())
}

impl Mirror {
    /// The mirror in `folder`, in place of the index's pages.
    pub fn leading(folder: &Path) -> io::Result<Self> {
        let path = folder.join(FILE);
        let file = files::private().open(&path)?;
        Ok(Self { open: Some((path, file)).into(), is_leading: true })
    }

    /// Brings the mirror in `folder` up to date with a sound index, and follows that from now on. A disk does without
    /// one if it has little room, or if that fails.
    pub fn follow(&self, folder: &Path, index: &File) {
        let path = folder.join(FILE);
        let make = || {
            let len = index.metadata()?.len();
            if !path.try_exists()? && files::free_at(folder).is_some_and(|free| free < 2 * len) {
                return Err(ErrorKind::StorageFull.into());
            }
            let file = files::private().create(true).open(&path)?;
            file.set_len(len)?;
            align(index, &file).map(|()| file)
        };
        match make() {
            Ok(file) => {
                *self.open.write().unwrap_or_else(PoisonError::into_inner) = Some((path, file))
            }
            Err(cause) => give_up(&path, &cause),
        }
    }

    /// Overwrites the pages of an index that differ from the mirror's.
    pub fn copy_to(&self, index: &File) -> io::Result<()> {
        self.with(|file| align(file, index))
    }

    pub fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        self.with(|file| file.read_exact_at(out, offset))?;
        swap(out);
        Ok(())
    }

    pub fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.change(|file| {
            let mut data = data.to_vec();
            swap(&mut data);
            file.write_all_at(&data, offset)
        })
    }

    pub fn set_len(&self, len: u64) -> io::Result<()> {
        self.change(|file| file.set_len(len))
    }

    /// While it leads, it has the only whole copy.
    pub fn sync(&self) -> io::Result<()> {
        if self.is_leading { self.with(File::sync_data) } else { Ok(()) }
    }

    fn with(&self, work: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
        let open = self.open.read().unwrap_or_else(PoisonError::into_inner);
        work(&open.as_ref().ok_or(ErrorKind::NotFound)?.1)
    }

    /// A failure ends the mirror, and is the index's only while the mirror leads.
    fn change(&self, work: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
        let mut open = self.open.write().unwrap_or_else(PoisonError::into_inner);
        let Some((path, file)) = open.as_ref() else { return Ok(()) };
        match work(file) {
            Err(cause) if !self.is_leading => {
                give_up(path, &cause);
                *open = None;
                Ok(())
            }
            changed => changed,
        }
    }
}

fn give_up(path: &Path, cause: &io::Error) {
    tracing::warn!(file = %path.display(), %cause, "the index has no second copy until the next start");
    drop(fs::remove_file(path));
}

/// Logs that an index has been mended.
pub fn note_mending() {
    crate::DAMAGE_MET.fetch_add(1, Ordering::Relaxed);
    tracing::error!(
        "an index was damaged, and has been mended from its second copy; check the disk"
    );
}

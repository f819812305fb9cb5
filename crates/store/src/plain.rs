//! A disk's entries as they lie in its files: each whole, in the index or in a pack.

use crate::error::{At, Result, StoreError};
use crate::files;
use crate::index::{self, Index, Place};
use crate::packs::{self, Packs};
use bytes::Bytes;
use std::fs::File;
use std::path::Path;
use tidewater_base::SECRET_PREFIX;

/// Larger values go to packs. So do all secret ones, since the index's freed pages keep their old
/// contents.
const MAX_INLINE: usize = 32 << 10;

pub struct Plain {
    pub index: Index,
    pub packs: Packs,
    /// A disk without it is only read.
    pub lock: Option<File>,
}

impl Plain {
    pub fn open(store: &Path, name: &str, has_mirror: bool) -> Result<Self> {
        let folder = &store.join(name);
        let mark = &format!("{name}.made");
        files::make_folder(folder)?;
        let lock = files::lock(folder)?;
        // A disk that has lost its index, or its whole folder, must not pass for a new one.
        if !store.join(mark).try_exists().at(store)? {
            if !folder.join(index::FILE).try_exists().at(folder)? && Packs::list(folder)?.is_empty()
            {
                Index::create(folder)?;
            }
            files::create_whole(store, mark, |file| file.sync_all())?;
        }
        let index = Index::open(folder, has_mirror)?;
        let live = index.extents().into_iter();
        Ok(Self { packs: Packs::open(folder, live)?, index, lock: Some(lock) })
    }

    /// Opens the values for reading, on a private copy of the index.
    pub fn read_only(folder: &Path) -> Result<Self> {
        Ok(Self { index: Index::open_copy(folder)?, packs: Packs::untouched(folder), lock: None })
    }

    pub fn keys(&self, prefix: &str) -> Vec<String> {
        self.index.lookup().keys(prefix)
    }

    /// The length of the value at `key`.
    pub fn len(&self, key: &str) -> Option<usize> {
        self.index.lookup().place(key).map(|place| match place {
            Place::Inline(len) => len,
            Place::Packed(extent) => extent.len as usize,
        })
    }

    pub fn is_inline(&self, key: &str) -> bool {
        matches!(self.index.lookup().place(key), Some(Place::Inline(_)))
    }

    pub fn get(&self, key: &str) -> Result<Option<Bytes>> {
        match self.index.lookup().place(key) {
            Some(Place::Inline(_)) => self.index.read(key),
            Some(Place::Packed(extent)) => packs::read(self.packs.folder(), key, extent).map(Some),
            None => Ok(None),
        }
    }

    /// See [`Disk::salvage`](tidewater_base::Disk::salvage).
    pub fn salvage(&mut self, key: &str) -> Result<Option<Bytes>> {
        match (self.get(key), self.index.lookup().place(key)) {
            (Err(StoreError::Damaged(pack)), Some(Place::Packed(_))) => {
                packs::note_damage(&pack, key);
                self.remove(key);
                Ok(None)
            }
            // A disk that is only read is being copied, and a later start would not find the value in the copy.
            (Err(StoreError::Unreadable(pack)), _) if self.lock.is_some() => {
                packs::note_damage(&pack, key);
                self.index.set_aside(key);
                Ok(None)
            }
            (read, _) => read,
        }
    }

    pub fn put(&mut self, key: &str, value: Bytes) -> Result<()> {
        if value.len() > MAX_INLINE || key.starts_with(SECRET_PREFIX) {
            self.remove(key);
            self.index.insert(key, Place::Packed(self.packs.write(key, &value)?), None);
        } else {
            self.put_in_index(key, value);
        }
        Ok(())
    }

    /// Sets a public value of any length. It is then never damaged alone, as the index is checked and mended whole.
    pub fn put_in_index(&mut self, key: &str, value: Bytes) {
        self.remove(key);
        self.index.insert(key, Place::Inline(value.len()), Some(value));
    }

    pub fn remove(&mut self, key: &str) {
        let removed = self.index.remove(key);
        if let Some(Place::Packed(extent)) = removed {
            self.packs.release(extent);
        }
    }

    pub fn commit(&mut self, durable: impl FnOnce()) -> Result<()> {
        if !self.index.is_dirty() || self.lock.is_none() {
            durable();
            return Ok(());
        }
        self.packs.sync()?;
        self.index.commit()?;
        self.index.shrink()?;
        durable();
        self.packs.erase_released()
    }
}

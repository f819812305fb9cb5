//! The [`Disk`] of a real node.

use crate::error::{At, Result, StoreError};
use crate::files;
use crate::index::{self, Index, Lookup, Place};
use crate::packs::{self, Packs};
use bytes::Bytes;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tidewater_base::{Disk, DiskError, SECRET_PREFIX};

/// Larger values go to packs. So do all secret ones, since the index's freed pages keep their old
/// contents.
const MAX_INLINE: usize = 32 << 10;

/// One independently committed map in a [`Store`](crate::Store). Its first failure is final: after
/// a failed sync, nobody knows what the files hold until they are opened again.
pub struct StoreDisk {
    state: std::result::Result<Files, DiskError>,
    has_met_damage: bool,
    _store_lock: Option<Arc<File>>,
}

struct Files {
    index: Index,
    packs: Packs,
    /// A disk without it is only read.
    lock: Option<File>,
}

impl StoreDisk {
    pub(crate) fn open(store: &Path, name: &str, store_lock: Arc<File>) -> Self {
        Self {
            state: Files::open(store, name).map_err(to_disk_error),
            has_met_damage: false,
            _store_lock: Some(store_lock),
        }
    }

    /// A disk on a private copy of the index. Its commits do nothing.
    pub(crate) fn read_only(folder: &Path) -> Self {
        let files = |index| Files { index, packs: Packs::untouched(folder), lock: None };
        Self {
            state: Index::open_copy(folder).map(files).map_err(to_disk_error),
            has_met_damage: false,
            _store_lock: None,
        }
    }

    /// What another thread needs to read the disk: its folder and its index.
    pub(crate) fn lookup(&self) -> std::result::Result<(PathBuf, Arc<Lookup>), DiskError> {
        let files = self.state.as_ref().map_err(DiskError::clone)?;
        Ok((files.packs.folder().into(), files.index.lookup().clone()))
    }

    /// A commit that calls `durable` as soon as it is, and only then erases what it removed.
    pub(crate) fn commit_then(
        &mut self,
        durable: impl FnOnce(),
    ) -> std::result::Result<(), DiskError> {
        self.attempt(|files| files.commit(durable));
        self.failure().map_or(Ok(()), Err)
    }

    /// Commits, and gives the file system what scattered removals have freed, if that is much. It may then take as
    /// long as writing all small values again, so it is for quiet times.
    pub fn give_back_space(&mut self) -> std::result::Result<(), DiskError> {
        self.commit()?;
        self.attempt(|files| if files.lock.is_some() { files.index.pack() } else { Ok(()) });
        self.failure().map_or(Ok(()), Err)
    }

    /// Sends the next large or secret values to a device that fails.
    #[cfg(test)]
    pub(crate) fn redirect(&mut self, device: &str) {
        self.state.as_mut().unwrap().packs.redirect(device);
    }

    /// Runs `operation`, unless the disk has failed. Any failure gives the default result.
    fn attempt<T: Default>(&mut self, operation: impl FnOnce(&mut Files) -> Result<T>) -> T {
        let Ok(files) = &mut self.state else { return T::default() };
        operation(files).unwrap_or_else(|error| {
            self.state = Err(to_disk_error(error));
            T::default()
        })
    }
}

pub(crate) fn to_disk_error(error: StoreError) -> DiskError {
    DiskError(error.to_string())
}

impl Disk for StoreDisk {
    fn get(&mut self, key: &str) -> Option<Bytes> {
        self.attempt(|files| files.get(key))
    }

    fn salvage(&mut self, key: &str) -> Option<Bytes> {
        let was_here = self.attempt(|files| Ok(files.index.lookup().place(key).is_some()));
        let value = self.attempt(|files| match (files.get(key), files.index.lookup().place(key)) {
            (Err(StoreError::Damaged(pack)), Some(Place::Packed(_))) => {
                packs::note_damage(&pack, key);
                files.remove(key);
                Ok(None)
            }
            // A disk that is only read is being copied, and a later start would not find the value in the copy.
            (Err(StoreError::Unreadable(pack)), _) if files.lock.is_some() => {
                packs::note_damage(&pack, key);
                files.index.set_aside(key);
                Ok(None)
            }
            (read, _) => read,
        });
        self.has_met_damage |= was_here && value.is_none();
        value
    }

    fn has_met_damage(&self) -> bool {
        self.has_met_damage
    }

    fn keys(&mut self, prefix: &str) -> Vec<String> {
        self.attempt(|files| Ok(files.index.lookup().keys(prefix)))
    }

    fn put(&mut self, key: &str, value: Bytes) {
        self.attempt(|files| files.put(key, value));
    }

    fn remove(&mut self, key: &str) {
        if let Ok(files) = &mut self.state {
            files.remove(key);
        }
    }

    fn remove_prefix(&mut self, prefix: &str) {
        if let Ok(files) = &mut self.state {
            let keys = [files.index.lookup().keys(prefix), files.index.keys_set_aside(prefix)];
            keys.concat().iter().for_each(|key| files.remove(key));
        }
    }

    fn commit(&mut self) -> std::result::Result<(), DiskError> {
        self.commit_then(|| ())
    }

    fn fail(&mut self, error: DiskError) {
        if self.state.is_ok() {
            self.state = Err(error);
        }
    }

    fn failure(&self) -> Option<DiskError> {
        self.state.as_ref().err().cloned()
    }
}

impl Files {
    fn open(store: &Path, name: &str) -> Result<Self> {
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
        let index = Index::open(folder)?;
        let live = index.extents().into_iter();
        Ok(Self { packs: Packs::open(folder, live)?, index, lock: Some(lock) })
    }

    fn get(&self, key: &str) -> Result<Option<Bytes>> {
        match self.index.lookup().place(key) {
            Some(Place::Inline(_)) => self.index.read(key),
            Some(Place::Packed(extent)) => packs::read(self.packs.folder(), key, extent).map(Some),
            None => Ok(None),
        }
    }

    fn put(&mut self, key: &str, value: Bytes) -> Result<()> {
        self.remove(key);
        if value.len() > MAX_INLINE || key.starts_with(SECRET_PREFIX) {
            self.index.insert(key, Place::Packed(self.packs.write(key, &value)?), None);
        } else {
            self.index.insert(key, Place::Inline(value.len()), Some(value));
        }
        Ok(())
    }

    fn remove(&mut self, key: &str) {
        let removed = self.index.remove(key);
        if let Some(Place::Packed(extent)) = removed {
            self.packs.release(extent);
        }
    }

    fn commit(&mut self, durable: impl FnOnce()) -> Result<()> {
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use crate::{Owner, Store};
    use tidewater_base::Disk;

    /// The error of a commit whose pack is `device`, which must be final and must change nothing.
    fn failure_on(device: &str) -> String {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(&folder, Owner::default()).unwrap();
        let mut disk = store.disk("engine");
        disk.put("secret/old", "kept".into());
        disk.commit().unwrap();

        disk.redirect(device);
        disk.remove("secret/old");
        disk.put("small", "lost".into());
        disk.put("secret/new", "lost".into());
        let message = disk.commit().unwrap_err().0;
        assert_eq!(disk.commit().unwrap_err().0, message);

        let mut disk = store.disk("engine");
        assert_eq!(disk.keys(""), ["secret/old"]);
        assert_eq!(disk.get("secret/old").unwrap(), "kept");
        message
    }

    #[test]
    fn a_value_that_is_set_aside_is_back_at_the_next_start_unless_it_was_erased() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(&folder, Owner::default()).unwrap();
        let mut disk = store.disk("engine");
        for key in ["secret/left", "secret/removed", "secret/replaced", "secret/swept/1"] {
            disk.put(key, "old".into());
            disk.commit().unwrap();
            disk.state.as_mut().unwrap().index.set_aside(key);
        }
        assert!(disk.keys("").is_empty());
        disk.remove("secret/removed");
        disk.put("secret/replaced", "new".into());
        disk.remove_prefix("secret/swept/");
        disk.commit().unwrap();
        assert_eq!(super::Packs::list(&folder.path().join("engine")).unwrap().len(), 2);
        drop(disk);
        let mut disk = store.disk("engine");
        assert_eq!(
            Vec::from_iter(disk.keys("").iter().filter_map(|it| disk.get(it))),
            ["old", "new"]
        );
    }

    #[test]
    fn a_full_disk_is_final_and_says_what_to_do() {
        assert!(failure_on("/dev/full").contains("Free some space"));
    }

    #[test]
    fn a_failed_sync_is_final_and_says_what_to_do() {
        // This device takes writes, but cannot sync.
        assert!(failure_on("/dev/null").contains("Check the path and the disk"));
    }
}

//! The [`Disk`] of a real node.

use crate::chunks::{Chunked, HIDDEN, LIST, MIN_SHARED};
use crate::error::{Result, StoreError};
use crate::index::Lookup;
use crate::plain::Plain;
use bytes::Bytes;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tidewater_base::{Disk, DiskError, SECRET_PREFIX};

/// One independently committed map in a [`Store`](crate::Store). Its first failure is final: after
/// a failed sync, nobody knows what the files hold until they are opened again.
pub struct StoreDisk {
    state: std::result::Result<Files, DiskError>,
    has_met_damage: bool,
    has_surprise: bool,
    shares_chunks: bool,
    /// The tables whose values all lie in the index.
    indexed: &'static [&'static str],
    _store_lock: Option<Arc<File>>,
}

struct Files {
    plain: Plain,
    chunked: Chunked,
    shows_chunks: bool,
}

impl StoreDisk {
    pub(crate) fn open(store: &Path, name: &str, store_lock: Arc<File>, has_mirror: bool) -> Self {
        Self::on(Plain::open(store, name, has_mirror), Some(store_lock))
    }

    /// A disk on a private copy of the index. Its commits do nothing.
    pub(crate) fn read_only(folder: &Path) -> Self {
        Self::on(Plain::read_only(folder), None)
    }

    fn on(plain: Result<Plain>, store_lock: Option<Arc<File>>) -> Self {
        Self {
            state: plain.and_then(Files::new).map_err(to_disk_error),
            has_met_damage: false,
            has_surprise: false,
            shares_chunks: false,
            indexed: &[],
            _store_lock: store_lock,
        }
    }

    /// The same disk, on which the values of these public tables lie in the index, however long they are. They then
    /// have a second copy on a [lasting](crate::Store::lasting_disk) disk. It moves those that lie elsewhere.
    pub fn indexing(mut self, tables: &'static [&'static str]) -> Self {
        self.indexed = tables;
        for key in tables.iter().flat_map(|table| self.keys(table)).collect::<Vec<_>>() {
            let is_inline = self.attempt(|files| Ok(files.plain.is_inline(&key)));
            if self.is_indexed(&key)
                && !is_inline
                && let Some(value) = self.get(&key)
            {
                self.put(&key, value);
            }
        }
        self
    }

    /// The same disk, which shows each list and each chunk as an entry, in place of the values that they make up. A
    /// copy then reads a shared chunk once, and not for every night that has it.
    pub fn in_chunks(mut self) -> Self {
        if let Ok(files) = &mut self.state {
            (files.chunked, files.shows_chunks) = (Chunked::default(), true);
        }
        self
    }

    /// Takes up the values whose lists and chunks have been put here as such entries.
    pub fn join_chunks(&mut self) {
        self.attempt(|files| Chunked::load(&files.plain).map(|it| files.chunked = it));
    }

    /// Whether a value is missing from its file or fails its checksum. It changes nothing.
    pub fn is_damaged(&self, key: &str) -> bool {
        let read = self.state.as_ref().map(|files| files.plain.get(key));
        matches!(read, Ok(Err(StoreError::Damaged(_))))
    }

    fn is_indexed(&self, key: &str) -> bool {
        let mut rests = self.indexed.iter().filter_map(|table| key.strip_prefix(table));
        key.starts_with(LIST) || rests.any(|rest| rest.starts_with(['/', '@']))
    }

    /// Whether values have gone or come back by themselves, since this was last asked. Damage takes them, and a
    /// value that brings a lost chunk makes others whole.
    pub fn take_surprise(&mut self) -> bool {
        std::mem::take(&mut self.has_surprise)
    }

    /// The same disk, on which long public values from now on store only once what they have in common. Such a
    /// disk is not for a [`WriteBehind`](crate::WriteBehind), which reads only whole values.
    pub fn sharing_chunks(self) -> Self {
        Self { shares_chunks: true, ..self }
    }

    /// What another thread needs to read the disk: its folder and its index.
    pub(crate) fn lookup(&self) -> std::result::Result<(PathBuf, Arc<Lookup>), DiskError> {
        assert!(!self.shares_chunks, "another thread would not find the values in chunks");
        let Files { plain, .. } = self.state.as_ref().map_err(DiskError::clone)?;
        Ok((plain.packs.folder().into(), plain.index.lookup().clone()))
    }

    /// A commit that calls `durable` as soon as it is, and only then erases what it removed.
    pub(crate) fn commit_then(
        &mut self,
        durable: impl FnOnce(),
    ) -> std::result::Result<(), DiskError> {
        self.attempt(|files| files.plain.commit(durable));
        self.failure().map_or(Ok(()), Err)
    }

    /// Commits, and gives the file system what scattered removals have freed, if that is much. It may then take as
    /// long as writing all small values again, so it is for quiet times.
    pub fn give_back_space(&mut self) -> std::result::Result<(), DiskError> {
        self.commit()?;
        self.attempt(
            |Files { plain, .. }| if plain.lock.is_some() { plain.index.pack() } else { Ok(()) },
        );
        self.failure().map_or(Ok(()), Err)
    }

    /// Sends the next large or secret values to a device that fails.
    #[cfg(test)]
    pub(crate) fn redirect(&mut self, device: &str) {
        self.state.as_mut().unwrap().plain.packs.redirect(device);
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
        let was_here = self.attempt(|files| Ok(files.has(key)));
        let value = self.attempt(|files| files.salvage(key));
        if was_here && value.is_none() {
            (self.has_met_damage, self.has_surprise) = (true, true);
        }
        value
    }

    fn len_of(&mut self, key: &str) -> Option<usize> {
        self.attempt(|Files { plain, chunked, .. }| {
            Ok(if chunked.has(key) { Some(chunked.len(key, plain)) } else { plain.len(key) })
        })
    }

    fn has_met_damage(&self) -> bool {
        self.has_met_damage
    }

    fn keys(&mut self, prefix: &str) -> Vec<String> {
        self.attempt(|files| Ok(files.keys(prefix)))
    }

    fn put(&mut self, key: &str, value: Bytes) {
        let is_shared =
            self.shares_chunks && value.len() >= MIN_SHARED && !key.starts_with(SECRET_PREFIX);
        let is_indexed = self.is_indexed(key);
        self.has_surprise |= self.attempt(|files| {
            files.remove(key);
            if is_indexed {
                files.plain.put_in_index(key, value);
            } else if is_shared {
                return files.chunked.put(key, &value, &mut files.plain);
            } else {
                files.plain.put(key, value)?;
            }
            Ok(false)
        });
    }

    fn remove(&mut self, key: &str) {
        if let Ok(files) = &mut self.state {
            files.remove(key);
        }
    }

    fn remove_prefix(&mut self, prefix: &str) {
        if let Ok(files) = &mut self.state {
            let chunked = files.chunked.keys(prefix).cloned().collect();
            let keys = [files.keys(prefix), files.plain.index.keys_set_aside(prefix), chunked];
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
    fn new(plain: Plain) -> Result<Self> {
        Ok(Self { chunked: Chunked::load(&plain)?, plain, shows_chunks: false })
    }

    fn has(&self, key: &str) -> bool {
        self.chunked.has(key) || self.plain.len(key).is_some()
    }

    fn get(&mut self, key: &str) -> Result<Option<Bytes>> {
        if !self.chunked.has(key) {
            return self.plain.get(key);
        }
        let joined = self.chunked.join(key, &mut self.plain, |plain, chunk| plain.get(chunk))?;
        joined.map(Some).ok_or_else(|| StoreError::Damaged(self.plain.packs.folder().into()))
    }

    fn salvage(&mut self, key: &str) -> Result<Option<Bytes>> {
        match self.chunked.has(key) {
            true => self.chunked.join(key, &mut self.plain, Plain::salvage),
            false => self.plain.salvage(key),
        }
    }

    fn keys(&self, prefix: &str) -> Vec<String> {
        let mut keys = self.plain.keys(prefix);
        keys.retain(|key| self.shows_chunks || !key.starts_with(HIDDEN));
        let whole = keys.len();
        keys.extend(self.chunked.keys(prefix).filter(|key| self.chunked.has(key)).cloned());
        if keys.len() > whole {
            keys.sort();
        }
        keys
    }

    fn remove(&mut self, key: &str) {
        self.chunked.remove(key, &mut self.plain);
        self.plain.remove(key);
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
            disk.state.as_mut().unwrap().plain.index.set_aside(key);
        }
        assert!(disk.keys("").is_empty());
        disk.remove("secret/removed");
        disk.put("secret/replaced", "new".into());
        disk.remove_prefix("secret/swept/");
        disk.commit().unwrap();
        assert_eq!(crate::packs::Packs::list(&folder.path().join("engine")).unwrap().len(), 2);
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

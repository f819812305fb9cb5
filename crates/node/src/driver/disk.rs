//! The engine's disk: its roster's own, with the archive for the tables that outlive rosters, and the
//! store of the kept nights.

use super::space::Writes;
use crate::{archive::Archive, kept_store::KeptStore};
use bytes::Bytes;
use std::collections::BTreeMap;
use tidewater_base::{Disk, DiskError};
use tidewater_protocol::{archive::holds, kept::store::PREFIX as KEPT};
use tidewater_store::{Durable, WriteBehind};

/// A commit has three steps: the archive's new entries, the roster's own disk, and the archive's
/// removals. So the roster's disk never names an entry that the archive lacks. The kept nights' changes are
/// part of the first, so that a night's shares are erased only once those of its base are saved.
pub(super) struct EngineDisk<D> {
    own: D,
    archive: Archive,
    /// The archive's changes in this turn. The API reads it too, and must not see them yet.
    changes: BTreeMap<String, Option<Bytes>>,
    kept: Option<KeptStore>,
    /// The bytes of all values that it has been given.
    written: u64,
}

impl<D: Disk> EngineDisk<D> {
    pub fn new(own: D, archive: Archive) -> Self {
        Self { own, archive, changes: BTreeMap::new(), kept: None, written: 0 }
    }

    pub fn keeping_in(self, store: KeptStore) -> Self {
        Self { kept: Some(store), ..self }
    }

    fn visit_kept<T: Default>(&self, work: impl FnOnce(&mut dyn Disk) -> T) -> T {
        self.kept.as_ref().and_then(|store| store.visit(work)).unwrap_or_default()
    }

    /// The first step of a commit. A new result is durable after it, and need not wait for the
    /// erasing of its shares.
    pub fn commit_new_entries(&mut self) -> Result<(), DiskError> {
        self.own.failure().map_or(Ok(()), Err)?;
        self.visit_kept(|disk| disk.commit().err()).map_or(Ok(()), Err)?;
        self.write(Option::is_some)
    }

    fn write(&mut self, wanted: fn(&Option<Bytes>) -> bool) -> Result<(), DiskError> {
        if !self.changes.values().any(wanted) {
            return Ok(());
        }
        self.archive.transact(|disk| {
            for (key, value) in self.changes.extract_if(.., |_, value| wanted(value)) {
                match value {
                    Some(value) => disk.put(&key, value),
                    None => disk.remove(&key),
                }
            }
        })
    }

    fn read<T: Default>(&mut self, read: impl FnOnce(&mut dyn Disk) -> T) -> T {
        match self.archive.transact(read) {
            Ok(found) => found,
            Err(cause) => {
                self.own.fail(cause);
                T::default()
            }
        }
    }
}

impl EngineDisk<WriteBehind> {
    /// A commit whose second step is left to the disk's thread, which then runs `durable`. Only the
    /// rare turn that removes something from the archive waits for it.
    pub fn commit_then(&mut self, durable: Durable) -> Result<(), DiskError> {
        self.commit_new_entries()?;
        if self.changes.is_empty() {
            return self.own.commit_then(durable);
        }
        self.commit()?;
        durable();
        Ok(())
    }

    pub fn writes(&self) -> Writes {
        let for_archive: usize = self.changes.values().flatten().map(Bytes::len).sum();
        Writes { total: self.written, pending: (self.own.unwritten() + for_archive) as u64 }
    }

    /// Waits for every commit so far.
    pub fn drain(&self) -> Result<(), DiskError> {
        self.own.drain()
    }
}

impl<D: Disk> Disk for EngineDisk<D> {
    fn get(&mut self, key: &str) -> Option<Bytes> {
        match self.changes.get(key) {
            Some(changed) => changed.clone(),
            None if holds(key) => self.read(|disk| disk.get(key)),
            None if key.starts_with(KEPT) => self.visit_kept(|disk| disk.get(key)),
            None => self.own.get(key),
        }
    }

    fn salvage(&mut self, key: &str) -> Option<Bytes> {
        match self.changes.get(key) {
            Some(changed) => changed.clone(),
            None if holds(key) => self.read(|disk| disk.salvage(key)),
            None if key.starts_with(KEPT) => self.visit_kept(|disk| disk.salvage(key)),
            None => self.own.salvage(key),
        }
    }

    fn len_of(&mut self, key: &str) -> Option<usize> {
        match holds(key) && !self.changes.contains_key(key) {
            true => self.read(|disk| disk.len_of(key)),
            false => self.salvage(key).map(|value| value.len()),
        }
    }

    fn keys(&mut self, prefix: &str) -> Vec<String> {
        if prefix.starts_with(KEPT) {
            return self.visit_kept(|disk| disk.keys(prefix));
        } else if !holds(prefix) {
            return self.own.keys(prefix);
        }
        let mut keys = self.read(|disk| disk.keys(prefix));
        keys.retain(|key| !self.changes.contains_key(key));
        let new = self.changes.iter().filter(|(key, new)| new.is_some() && key.starts_with(prefix));
        keys.extend(new.map(|(key, _)| key.clone()));
        keys.sort();
        keys
    }

    fn put(&mut self, key: &str, value: Bytes) {
        self.written += value.len() as u64;
        if holds(key) {
            self.changes.insert(key.to_owned(), Some(value));
        } else if let Some(store) = self.kept.as_ref().filter(|_| key.starts_with(KEPT)) {
            store.write(|disk| disk.put(key, value)).unwrap_or_else(|cause| self.own.fail(cause));
        } else {
            self.own.put(key, value);
        }
    }

    fn remove(&mut self, key: &str) {
        if holds(key) {
            self.changes.insert(key.to_owned(), None);
        } else if key.starts_with(KEPT) {
            self.visit_kept(|disk| disk.remove(key));
        } else {
            self.own.remove(key);
        }
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        self.commit_new_entries()?;
        self.own.commit()?;
        self.write(Option::is_none)
    }

    fn fail(&mut self, error: DiskError) {
        self.own.fail(error);
    }

    fn failure(&self) -> Option<DiskError> {
        self.own.failure().or_else(|| self.visit_kept(|disk| disk.failure()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_base::MemoryDisk;

    #[test]
    fn the_archive_gains_before_the_own_disk_commits_and_loses_after() {
        let folder = tempfile::tempdir().unwrap();
        let archive = Archive::open(&folder.path().join("archive"), Default::default()).unwrap();
        let archived = || archive.transact(|disk| disk.keys("")).unwrap();
        let mut disk = EngineDisk::new(MemoryDisk::default(), archive.clone());
        disk.put("archive/old", "old".into());
        disk.commit().unwrap();

        disk.remove("archive/old");
        disk.put("archive/new", "new".into());
        disk.put("desk", "own".into());
        assert_eq!(
            (disk.keys("archive/"), disk.get("archive/old")),
            (vec!["archive/new".into()], None)
        );
        assert_eq!(archived(), ["archive/old"]);
        disk.commit_new_entries().unwrap();
        assert!(disk.own.is_dirty() && archived() == ["archive/new", "archive/old"]);
        disk.commit().unwrap();
        assert!(!disk.own.is_dirty() && archived() == ["archive/new"]);

        disk.put("archive/unsound", "rests on a failed read".into());
        disk.fail(DiskError("failed".into()));
        assert!(disk.commit().is_err() && archived() == ["archive/new"]);
    }
}

//! A disk some of whose changes stay in memory.

use bytes::Bytes;
use std::collections::BTreeMap;
use tidewater_base::{Disk, DiskError};
use tidewater_store::StoreDisk;

pub(super) struct ScratchDisk {
    under: StoreDisk,
    /// The keys that start with one of these are not written.
    withheld: &'static [&'static str],
    changes: BTreeMap<String, Option<Bytes>>,
}

impl ScratchDisk {
    /// One that writes nothing.
    pub fn over(under: StoreDisk) -> Self {
        Self::withholding(under, &[""])
    }

    pub fn withholding(under: StoreDisk, withheld: &'static [&'static str]) -> Self {
        Self { under, withheld, changes: BTreeMap::new() }
    }

    /// Writes what it has withheld, and all changes from now on.
    pub fn release(&mut self) -> Result<(), DiskError> {
        self.withheld = &[];
        for (key, change) in std::mem::take(&mut self.changes) {
            self.change(&key, change);
        }
        self.commit()
    }

    fn change(&mut self, key: &str, value: Option<Bytes>) {
        match value {
            _ if self.withheld.iter().any(|start| key.starts_with(start)) => {
                self.changes.insert(key.to_owned(), value);
            }
            Some(value) => self.under.put(key, value),
            None => self.under.remove(key),
        }
    }
}

impl Disk for ScratchDisk {
    fn get(&mut self, key: &str) -> Option<Bytes> {
        self.changes.get(key).cloned().unwrap_or_else(|| self.under.get(key))
    }

    fn salvage(&mut self, key: &str) -> Option<Bytes> {
        self.changes.get(key).cloned().unwrap_or_else(|| self.under.salvage(key))
    }

    fn keys(&mut self, prefix: &str) -> Vec<String> {
        let mut keys = self.under.keys(prefix);
        keys.extend(self.changes.keys().filter(|key| key.starts_with(prefix)).cloned());
        keys.retain(|key| self.changes.get(key) != Some(&None));
        keys.sort();
        keys.dedup();
        keys
    }

    fn put(&mut self, key: &str, value: Bytes) {
        self.change(key, Some(value));
    }

    fn remove(&mut self, key: &str) {
        self.change(key, None);
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        match self.withheld {
            [""] => self.failure().map_or(Ok(()), Err),
            _ => self.under.commit(),
        }
    }

    fn fail(&mut self, error: DiskError) {
        self.under.fail(error);
    }

    fn failure(&self) -> Option<DiskError> {
        self.under.failure()
    }
}

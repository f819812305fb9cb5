//! A disk whose changes stay in memory, over one that is only read.

use bytes::Bytes;
use std::collections::BTreeMap;
use tidewater_base::{Disk, DiskError};
use tidewater_store::StoreDisk;

pub(super) struct ScratchDisk {
    under: StoreDisk,
    changes: BTreeMap<String, Option<Bytes>>,
}

impl ScratchDisk {
    pub fn over(under: StoreDisk) -> Self {
        Self { under, changes: BTreeMap::new() }
    }
}

impl Disk for ScratchDisk {
    fn get(&mut self, key: &str) -> Option<Bytes> {
        self.changes.get(key).cloned().unwrap_or_else(|| self.under.get(key))
    }

    fn salvage(&mut self, key: &str) -> Option<Bytes> {
        self.changes.get(key).cloned().unwrap_or_else(|| self.under.salvage(key))
    }

    fn has_met_damage(&self) -> bool {
        self.under.has_met_damage()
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
        self.changes.insert(key.to_owned(), Some(value));
    }

    fn remove(&mut self, key: &str) {
        self.changes.insert(key.to_owned(), None);
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        self.failure().map_or(Ok(()), Err)
    }

    fn fail(&mut self, error: DiskError) {
        self.under.fail(error);
    }

    fn failure(&self) -> Option<DiskError> {
        self.under.failure()
    }
}

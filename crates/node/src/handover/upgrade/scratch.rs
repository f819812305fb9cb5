//! A disk some of whose changes stay in memory. It shows an earlier release's entries where they lie now.

use bytes::Bytes;
use std::collections::BTreeMap;
use tidewater_base::{Disk, DiskError, SECRET_PREFIX};
use tidewater_store::StoreDisk;

/// The tables that were public up to release 5. An upgrade moves them as it copies them, since a public value
/// lingers once it is written.
const ONCE_PUBLIC: [&str; 4] =
    ["archive/book-opening/", "archive/outcome/", "archive/own-rows/", "archive/submissions/"];

/// Where an earlier release's entry lies now.
pub(super) fn path_today(key: &str) -> String {
    let is_moved = ONCE_PUBLIC.iter().any(|table| key.starts_with(table));
    [if is_moved { SECRET_PREFIX } else { "" }, key].concat()
}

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

    /// Where the disk beneath has an entry.
    fn path_under<'a>(&mut self, key: &'a str) -> &'a str {
        let earlier = key.strip_prefix(SECRET_PREFIX).filter(|it| path_today(it) == key);
        earlier.filter(|it| !self.under.keys(it).is_empty()).unwrap_or(key)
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
        let path = self.path_under(key);
        self.changes.get(key).cloned().unwrap_or_else(|| self.under.get(path))
    }

    fn salvage(&mut self, key: &str) -> Option<Bytes> {
        let path = self.path_under(key);
        self.changes.get(key).cloned().unwrap_or_else(|| self.under.salvage(path))
    }

    fn has_met_damage(&self) -> bool {
        self.under.has_met_damage()
    }

    fn keys(&mut self, prefix: &str) -> Vec<String> {
        let prefixes = [prefix].into_iter().chain(prefix.strip_prefix(SECRET_PREFIX));
        let under = prefixes.flat_map(|it| self.under.keys(it)).map(|key| path_today(&key));
        let mut keys = Vec::from_iter(under.filter(|key| key.starts_with(prefix)));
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

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_store::{Owner, Store};

    #[test]
    fn a_draft_shows_the_moved_tables_and_holds_none_of_them() {
        let folder = tempfile::tempdir().unwrap();
        let mut old = Store::open(&folder, Owner::default()).unwrap().disk("old");
        old.put("archive/outcome/1@1", "outcome".into());
        let (mut draft, today) = (ScratchDisk::over(old), "secret/archive/outcome/1@1");
        assert_eq!([draft.keys(""), draft.keys("secret/archive/outcome")], [[today]; 2]);
        assert_eq!(draft.salvage(today).unwrap(), "outcome");
        assert!(draft.keys("archive/").is_empty() && draft.changes.is_empty());
    }
}

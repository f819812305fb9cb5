//! What a state machine may ask of storage.

use bytes::Bytes;
use std::collections::BTreeMap;

/// A failure of the disk. The node must stop without sending anything more.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct DiskError(pub String);

/// An ordered map of byte strings, which changes in atomic, durable commits.
///
/// A state machine reads and writes during a turn, and sees its own writes. Its driver then calls
/// [`Disk::commit`], and releases the turn's effects only if that succeeds. A failed or corrupt
/// read therefore needs no handling where it happens: it returns nothing, and every later commit
/// fails. Use it through a [`Table`](crate::Table).
pub trait Disk {
    /// The value at `key`.
    fn get(&mut self, key: &str) -> Option<Bytes>;
    /// The keys that start with `prefix`, in ascending order.
    fn keys(&mut self, prefix: &str) -> Vec<String>;
    /// Sets the value at `key`.
    fn put(&mut self, key: &str, value: Bytes);
    /// Erases the value at `key`, if there is one.
    fn remove(&mut self, key: &str);
    /// Makes all changes since the last commit durable, or none. It is free if there were none.
    fn commit(&mut self) -> Result<(), DiskError>;
    /// Makes every later commit fail, because a value that was read makes no sense.
    fn fail(&mut self, error: DiskError);
    /// Why every later commit will fail, if that is already known.
    fn failure(&self) -> Option<DiskError>;

    /// [`Disk::get`] for a value that can be had again. If it is damaged it is removed, and the disk
    /// carries on. One that only could not be read may be back at the next start, unless it is replaced or removed.
    fn salvage(&mut self, key: &str) -> Option<Bytes> {
        self.get(key)
    }

    /// The length of a value that can be had again. A disk that has it in its index reads nothing.
    fn len_of(&mut self, key: &str) -> Option<usize> {
        self.salvage(key).map(|value| value.len())
    }

    /// Whether [`Disk::salvage`] has had to do without some value since the disk was opened.
    fn has_met_damage(&self) -> bool {
        false
    }

    /// Erases every key that starts with `prefix`.
    fn remove_prefix(&mut self, prefix: &str) {
        for key in self.keys(prefix) {
            self.remove(&key);
        }
    }
}

/// A disk in memory, for tests and the simulator. A clone is a backup.
#[derive(Clone, Default)]
pub struct MemoryDisk {
    values: BTreeMap<String, Bytes>,
    undo: Vec<(String, Option<Bytes>)>,
    failure: Option<DiskError>,
}

impl MemoryDisk {
    /// Drops every change since the last commit, as a power loss would.
    pub fn crash(&mut self) {
        self.failure = None;
        while let Some((key, old)) = self.undo.pop() {
            match old {
                Some(value) => self.values.insert(key, value),
                None => self.values.remove(&key),
            };
        }
    }

    /// Whether there are changes to commit.
    pub fn is_dirty(&self) -> bool {
        !self.undo.is_empty()
    }

    /// The bytes held.
    pub fn size(&self) -> usize {
        self.size_under("")
    }

    /// The same of the keys that start so.
    pub fn size_under(&self, prefix: &str) -> usize {
        self.values
            .iter()
            .filter(|(key, _)| key.starts_with(prefix))
            .map(|(_, value)| value.len())
            .sum()
    }
}

impl Disk for MemoryDisk {
    fn get(&mut self, key: &str) -> Option<Bytes> {
        self.values.get(key).cloned()
    }

    fn keys(&mut self, prefix: &str) -> Vec<String> {
        let from = self.values.range(prefix.to_owned()..).map(|(key, _)| key);
        from.take_while(|key| key.starts_with(prefix)).cloned().collect()
    }

    fn put(&mut self, key: &str, value: Bytes) {
        let old = self.values.insert(key.to_owned(), value);
        self.undo.push((key.to_owned(), old));
    }

    fn remove(&mut self, key: &str) {
        if let Some(old) = self.values.remove(key) {
            self.undo.push((key.to_owned(), Some(old)));
        }
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        if let Some(failure) = &self.failure {
            return Err(failure.clone());
        }
        self.undo.clear();
        Ok(())
    }

    fn fail(&mut self, error: DiskError) {
        self.failure.get_or_insert(error);
    }

    fn failure(&self) -> Option<DiskError> {
        self.failure.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crash_keeps_exactly_what_was_committed() {
        let mut disk = MemoryDisk::default();
        disk.put("a/1", "kept".into());
        disk.commit().unwrap();
        disk.remove_prefix("a/");
        disk.put("a/2", "lost".into());
        disk.crash();
        assert_eq!(disk.keys("a/"), ["a/1"]);
    }
}

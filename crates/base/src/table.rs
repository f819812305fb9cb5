//! Typed, versioned tables over a [`Disk`].
//!
//! An entry lies at `[secret/]<table>/<key>@<version>`. One that is of another version, or that does
//! not decode, is never taken for an absent one: it fails the disk, as a damaged one does.

use crate::{Digest, Disk, DiskError, codec};
use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};
use std::{
    fmt::{self, Write},
    marker::PhantomData,
};

/// What the keys of secret tables start with. A disk must leave no trace of such a value once it is
/// removed.
pub const SECRET_PREFIX: &str = "secret/";

/// Names an entry of a [`Table`], in path segments that sort as the key does.
pub trait Key: Sized {
    /// Appends the segments, each after a `/`. None holds a `/` or an `@`.
    fn write(&self, path: &mut String);
    /// Takes the segments that [`Key::write`] appended.
    fn read<'a>(segments: &mut impl Iterator<Item = &'a str>) -> Option<Self>;
}

impl Key for () {
    fn write(&self, _: &mut String) {}

    fn read<'a>(_: &mut impl Iterator<Item = &'a str>) -> Option<Self> {
        Some(())
    }
}

impl Key for u64 {
    fn write(&self, path: &mut String) {
        // The greatest has 20 digits, so with zeros in front they sort as numbers do.
        let _ = write!(path, "/{self:020}");
    }

    fn read<'a>(segments: &mut impl Iterator<Item = &'a str>) -> Option<Self> {
        segments.next()?.parse().ok()
    }
}

impl Key for Digest {
    fn write(&self, path: &mut String) {
        let _ = write!(path, "/{self}");
    }

    fn read<'a>(segments: &mut impl Iterator<Item = &'a str>) -> Option<Self> {
        let mut digest = Self::default();
        hex::decode_to_slice(segments.next()?, &mut digest.0).ok().map(|()| digest)
    }
}

/// For words of the program's own. Key a user's text by its digest.
impl Key for String {
    fn write(&self, path: &mut String) {
        assert!(!self.contains(['/', '@']), "{self:?} is no segment of a key");
        let _ = write!(path, "/{self}");
    }

    fn read<'a>(segments: &mut impl Iterator<Item = &'a str>) -> Option<Self> {
        segments.next().map(Self::from)
    }
}

impl<A: Key, B: Key> Key for (A, B) {
    fn write(&self, path: &mut String) {
        self.0.write(path);
        self.1.write(path);
    }

    fn read<'a>(segments: &mut impl Iterator<Item = &'a str>) -> Option<Self> {
        Some((A::read(segments)?, B::read(segments)?))
    }
}

/// The values of a table that holds bulk bytes, which are stored as they are.
pub enum Raw {}

/// Marks a table whose values only make sense together with others. Damage to one fails the disk.
pub enum Vital {}

/// Marks a table whose values can be had again, or done without. It has no `get`, so that no reader lets damage to
/// one fail the disk. See [`Disk::salvage`].
pub enum Mendable {}

/// A map from `K` to `V` on a disk. Raise its version whenever the encoding of either changes.
///
/// ```
/// use tidewater_base::{Disk, MemoryDisk, Table};
///
/// const NAMES: Table<u64, String> = Table::public("names", 1);
/// let mut disk = MemoryDisk::default();
/// NAMES.put(&mut disk, &7, &"alder".to_owned());
/// assert_eq!(NAMES.get(&mut disk, &7).unwrap(), "alder");
/// assert_eq!(NAMES.keys(&mut disk), [7]);
/// disk.commit()?;
/// # Ok::<(), tidewater_base::DiskError>(())
/// ```
pub struct Table<K, V, Damage = Vital> {
    name: &'static str,
    version: u32,
    secret: bool,
    entry: PhantomData<fn(K, Damage) -> V>,
}

impl<K, V, D> Clone for Table<K, V, D> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<K, V, D> Copy for Table<K, V, D> {}

impl<K: Key, V, D> fmt::Display for Table<K, V, D> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.stem(&()), self.version)
    }
}

impl<K: Key, V, D> Table<K, V, D> {
    /// A table whose removed values may linger in the disk's files.
    pub const fn public(name: &'static str, version: u32) -> Self {
        Self { name, version, secret: false, entry: PhantomData }
    }

    /// A table whose removed values are in no file.
    pub const fn secret(name: &'static str, version: u32) -> Self {
        Self { name, version, secret: true, entry: PhantomData }
    }

    /// Its name.
    pub fn name(&self) -> &'static str {
        self.name
    }

    /// Where an entry lies on the disk.
    pub fn path(&self, key: &K) -> String {
        format!("{}@{}", self.stem(key), self.version)
    }

    /// Sets the encoded value at `key`.
    pub fn put_bytes(&self, disk: &mut dyn Disk, key: &K, value: Bytes) {
        disk.put(&self.path(key), value);
    }

    /// Erases the value at `key`, if there is one.
    pub fn remove(&self, disk: &mut dyn Disk, key: &K) {
        disk.remove(&self.path(key));
    }

    /// Erases every value.
    pub fn clear(&self, disk: &mut dyn Disk) {
        self.keys(disk).iter().for_each(|key| self.remove(disk, key));
    }

    /// Whether there is a value at `key`, without reading it.
    pub fn contains(&self, disk: &mut dyn Disk, key: &K) -> bool {
        !self.list::<()>(disk, key).is_empty()
    }

    /// The length of the encoded value at `key`, if possible without reading it.
    pub fn len_of(&self, disk: &mut dyn Disk, key: &K) -> Option<usize> {
        disk.len_of(&self.path(key))
    }

    /// Every key, in ascending order.
    pub fn keys(&self, disk: &mut dyn Disk) -> Vec<K> {
        self.list(disk, &())
    }

    /// Fails the disk, because its owner cannot make sense of the value at `key`.
    pub fn reject(&self, disk: &mut dyn Disk, key: &K) {
        fail(disk, &self.path(key), "does not decode");
    }

    fn stem(&self, head: &impl Key) -> String {
        let mut path = [if self.secret { SECRET_PREFIX } else { "" }, self.name].concat();
        head.write(&mut path);
        path
    }

    /// The rest of each key that starts with `head`.
    fn list<T: Key>(&self, disk: &mut dyn Disk, head: &impl Key) -> Vec<T> {
        let stem = self.stem(head);
        let mut tails = Vec::new();
        for path in
            disk.keys(&stem).iter().filter(|path| path[stem.len()..].starts_with(['/', '@']))
        {
            let (tail, version) = path[stem.len()..].split_once('@').unwrap_or_default();
            let mut segments = tail.split('/').skip(1);
            let key = T::read(&mut segments);
            let is_whole = segments.next().is_none();
            match key {
                Some(tail) if is_whole && version.parse() == Ok(self.version) => tails.push(tail),
                _ => fail(disk, path, &format!("is no entry of version {}", self.version)),
            }
        }
        tails
    }
}

impl<A: Key, B: Key, V, D> Table<(A, B), V, D> {
    /// The second half of each key whose first is `head`, in ascending order.
    pub fn keys_under(&self, disk: &mut dyn Disk, head: &A) -> Vec<B> {
        self.list(disk, head)
    }

    /// Erases the values at those keys, and any there that could not be read.
    pub fn clear_under(&self, disk: &mut dyn Disk, head: &A) {
        disk.remove_prefix(&(self.stem(head) + "/"));
    }
}

impl<K: Key, V> Table<K, V, Vital> {
    /// The encoded value at `key`.
    pub fn get_bytes(&self, disk: &mut dyn Disk, key: &K) -> Option<Bytes> {
        self.contains(disk, key).then(|| disk.get(&self.path(key)))?
    }

    /// The value at `key`.
    pub fn get(&self, disk: &mut dyn Disk, key: &K) -> Option<V>
    where
        V: Serialize + DeserializeOwned,
    {
        self.get_bytes(disk, key).and_then(|bytes| self.decode(disk, key, &bytes))
    }
}

impl<K: Key, V> Table<K, V, Mendable> {
    /// The encoded value at `key`, unless it is damaged.
    pub fn salvage_bytes(&self, disk: &mut dyn Disk, key: &K) -> Option<Bytes> {
        self.contains(disk, key).then(|| disk.salvage(&self.path(key)))?
    }

    /// The value at `key`, unless it is damaged.
    pub fn salvage(&self, disk: &mut dyn Disk, key: &K) -> Option<V>
    where
        V: Serialize + DeserializeOwned,
    {
        self.salvage_bytes(disk, key).and_then(|bytes| self.decode(disk, key, &bytes))
    }
}

impl<K: Key, V: Serialize + DeserializeOwned, D> Table<K, V, D> {
    fn decode(&self, disk: &mut dyn Disk, key: &K, bytes: &[u8]) -> Option<V> {
        let value = codec::decode(bytes);
        if value.is_none() {
            self.reject(disk, key);
        }
        value
    }

    /// Sets the value at `key`.
    pub fn put(&self, disk: &mut dyn Disk, key: &K, value: &V) {
        self.put_bytes(disk, key, codec::encode(value).into());
    }
}

fn fail(disk: &mut dyn Disk, path: &str, fault: &str) {
    disk.fail(DiskError(format!(
        "the stored value {path} {fault}, so another release wrote it or it is damaged. Start the \
         release that wrote the data folder, or restore the whole folder from a backup"
    )));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;

    const PAIRS: Table<(Digest, u64), (u8, u8)> = Table::public("pair", 2);
    const KEY: (Digest, u64) = (Digest([1; 32]), 10);

    #[test]
    fn keys_are_in_order_and_tables_apart() {
        let disk = &mut MemoryDisk::default();
        [10, 9, 200].iter().for_each(|at| PAIRS.put(disk, &(KEY.0, *at), &(1, 2)));
        PAIRS.put(disk, &(Digest([0; 32]), 3), &(3, 4));
        let longer = Table::<(), u8>::secret("pairs", 1);
        longer.put(disk, &(), &5);
        Table::<(), u8>::public("pairs", 1).put(disk, &(), &6);
        assert_eq!(PAIRS.keys_under(disk, &KEY.0), [9, 10, 200]);
        assert_eq!((PAIRS.keys(disk).len(), PAIRS.get(disk, &KEY)), (4, Some((1, 2))));
        PAIRS.clear(disk);
        assert_eq!(disk.keys(""), ["pairs@1", "secret/pairs@1"]);
        disk.commit().unwrap();
    }

    #[test]
    fn a_value_of_another_shape_or_version_fails_every_later_commit() {
        let failure = |version, value: &'static [u8], read: fn(&mut dyn Disk) -> bool| {
            let disk = &mut MemoryDisk::default();
            Table::<_, Raw>::public("pair", version).put_bytes(disk, &KEY, value.into());
            disk.commit().unwrap();
            assert!(!read(disk) && disk.commit().is_err());
            disk.commit().unwrap_err().0
        };
        let get = |disk: &mut dyn Disk| PAIRS.get(disk, &KEY).is_some();
        assert!(failure(2, &[1, 2, 3], get).contains("@2 does not decode"));
        assert!(failure(2, &[1], get).contains("@2 does not decode"));
        assert!(failure(1, &[1, 2], get).contains("@1 is no entry of version 2"));
        assert!(
            failure(3, &[1, 2], |disk| !PAIRS.keys(disk).is_empty()).contains("@3 is no entry")
        );
    }
}

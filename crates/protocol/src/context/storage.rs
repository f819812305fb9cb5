//! What a session keeps on disk until its result is certified: shares, blobs and fragments.

use crate::SessionId;
use bytes::Bytes;
use std::collections::BTreeSet;
use tidewater_base::{Disk, Raw, Table};

/// The values of every session's shelves: by session, by the shelf's name, and by number.
pub type Shelves = Table<((u64, String), u64), Raw>;

/// The shelves that hold shares.
pub const SECRET: Shelves = Table::secret("shares", 1);
/// The shelves that hold blobs and fragments.
pub const PUBLIC: Shelves = Table::public("blobs", 1);

/// The shelf of finished stock, whose numbers are no ids.
pub(crate) const ITEMS: &str = "items";

/// How the name of a shelf of pieces begins. Its numbers are no ids either.
pub(crate) const PILE: &str = "pieces-";

/// Erases the shelves of every session that is not to be kept.
pub(crate) fn sweep_sessions(disk: &mut dyn Disk, keep: impl Fn(SessionId) -> bool) {
    for table in [SECRET, PUBLIC] {
        for key in table.keys(disk).iter().filter(|((session, _), _)| !keep(SessionId(*session))) {
            table.remove(disk, key);
        }
    }
}

/// What a session has saved under these ids of dealings and blobs, with the keys that it would have in another.
pub(crate) fn copies(
    disk: &mut dyn Disk,
    from: SessionId,
    to: SessionId,
    is_wanted: impl Fn(u64) -> bool,
) -> Vec<(String, Bytes)> {
    let mut copies = Vec::new();
    for table in [SECRET, PUBLIC] {
        for key @ ((session, shelf), id) in &table.keys(disk) {
            if *session == from.0 && shelf != ITEMS && !shelf.starts_with(PILE) && is_wanted(*id) {
                let path = table.path(&((to.0, shelf.clone()), *id));
                copies.extend(table.get_bytes(disk, key).map(|value| (path, value)));
            }
        }
    }
    copies
}

/// Values on disk under ids of one kind, with those ids in memory.
pub(crate) struct Shelf<I> {
    table: Shelves,
    place: (u64, String),
    ids: BTreeSet<I>,
}

impl<I: Copy + Ord + From<u64> + Into<u64>> Shelf<I> {
    pub fn open(disk: &mut dyn Disk, table: Shelves, session: SessionId, name: &str) -> Self {
        let place = (session.0, name.to_owned());
        let ids = table.keys_under(disk, &place).into_iter().map(I::from).collect();
        Self { table, place, ids }
    }

    fn key(&self, id: I) -> ((u64, String), u64) {
        (self.place.clone(), id.into())
    }

    pub fn has(&self, id: I) -> bool {
        self.ids.contains(&id)
    }

    /// The key of a value that is here.
    pub fn path(&self, id: I) -> Option<String> {
        self.has(id).then(|| self.table.path(&self.key(id)))
    }

    pub fn ids(&self) -> impl DoubleEndedIterator<Item = I> {
        self.ids.iter().copied()
    }

    pub fn get(&self, disk: &mut dyn Disk, id: I) -> Option<Bytes> {
        self.has(id).then(|| self.table.get_bytes(disk, &self.key(id)))?
    }

    /// A value as `decode` reads it. One that it cannot read fails the disk.
    pub fn read<T>(
        &self,
        disk: &mut dyn Disk,
        id: I,
        decode: impl FnOnce(Bytes) -> Option<T>,
    ) -> Option<T> {
        let value = decode(self.get(disk, id)?);
        if value.is_none() {
            self.table.reject(disk, &self.key(id));
        }
        value
    }

    pub fn put(&mut self, disk: &mut dyn Disk, id: I, value: Bytes) {
        self.ids.insert(id);
        self.table.put_bytes(disk, &self.key(id), value);
    }

    pub fn remove(&mut self, disk: &mut dyn Disk, id: I) {
        if self.has(id) {
            self.ids.remove(&id);
            self.table.remove(disk, &self.key(id));
        }
    }

    pub fn retain(&mut self, disk: &mut dyn Disk, keep: impl Fn(I) -> bool) {
        for id in self.ids().filter(|id| !keep(*id)).collect::<Vec<_>>() {
            self.remove(disk, id);
        }
    }
}

#[cfg(test)]
tidewater_golden::pin!(raw(SECRET), raw(PUBLIC));

//! New versions of long records, while they are on their way.
//!
//! A record's first new piece erases all its old ones. So where a party has a whole record, it sets the pieces of the
//! next version aside until it has them all. A bank that loses its disk meanwhile then gets the old version back.
//! It does the same with all its own records, as one peer that had no old version may hold part of the new.

use super::piece::{Head, Piece, Spot, Version};
use std::collections::BTreeMap;
use tidewater_base::{Digest, Disk, Mendable, Table};

/// By record, the digest of its version, and index. A start erases them, and compares all records anyway.
const ARRIVING: Table<((Digest, Digest), u64), Piece, Mendable> =
    Table::public("record-arriving", 1);

/// The heads of the pieces that are set aside.
#[derive(Default)]
pub(super) struct Arriving {
    /// By record and the digest of its version, and by index.
    heads: BTreeMap<(Digest, Digest), BTreeMap<u32, Head>>,
    /// How many those are of each bank's.
    counts: BTreeMap<Digest, u64>,
}

impl Arriving {
    /// Erases those of an earlier start.
    pub fn clear(disk: &mut dyn Disk) {
        ARRIVING.clear(disk);
    }

    /// Whether a piece of this version is set aside for that spot, or the same bytes with a later signature.
    pub fn has(&self, spot: Spot, version: Version) -> bool {
        let head = self.heads.get(&(spot.id, version.digest)).and_then(|it| it.get(&spot.index));
        head.is_some_and(|head| head.version >= version)
    }

    /// How many of a bank's pieces are set aside.
    pub fn count(&self, bank: Digest) -> u64 {
        self.counts.get(&bank).copied().unwrap_or(0)
    }

    /// Whether any of this piece's version is.
    pub fn has_begun(&self, head: &Head) -> bool {
        self.heads.contains_key(&(head.name.id(), head.version.digest))
    }

    /// Gives those, and erases them here.
    pub fn take_version(&mut self, disk: &mut dyn Disk, head: &Head) -> Vec<Piece> {
        let key = (head.name.id(), head.version.digest);
        let read = |head: Head| {
            let piece = ARRIVING.salvage(disk, &(key, head.index.into()));
            ARRIVING.remove(disk, &(key, head.index.into()));
            piece
        };
        self.take(key).into_iter().filter_map(read).collect()
    }

    /// Sets a piece aside, and says whether its version is then whole.
    pub fn add(&mut self, disk: &mut dyn Disk, piece @ Piece { head, .. }: &Piece) -> bool {
        let key = (head.name.id(), head.version.digest);
        ARRIVING.put(disk, &(key, head.index.into()), piece);
        let heads = self.heads.entry(key).or_default();
        if heads.insert(head.index, *head).is_none() {
            *self.counts.entry(head.name.bank).or_default() += 1;
        }
        heads.len() >= head.count as usize
    }

    /// Forgets a version, and gives the heads of its pieces. Those are still on the disk.
    fn take(&mut self, key: (Digest, Digest)) -> Vec<Head> {
        let heads = Vec::from_iter(self.heads.remove(&key).unwrap_or_default().into_values());
        heads.iter().for_each(|head| *self.counts.entry(head.name.bank).or_insert(1) -= 1);
        heads
    }

    /// Erases the versions of a record that are older than this piece's.
    pub fn drop_before(&mut self, disk: &mut dyn Disk, head: &Head) {
        let id = head.name.id();
        let all = self.heads.range((id, Digest::default())..).take_while(|(key, _)| key.0 == id);
        let older = all.filter(|(_, heads)| heads.values().all(|it| it.version < head.version));
        for key in Vec::from_iter(older.map(|(key, _)| *key)) {
            self.take(key).iter().for_each(|it| ARRIVING.remove(disk, &(key, it.index.into())));
        }
    }
}

#[cfg(test)]
tidewater_golden::pin!(table(ARRIVING));

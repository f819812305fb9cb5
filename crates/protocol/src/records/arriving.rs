//! New versions of long records, while they are on their way.
//!
//! A record's first new piece erases all its old ones. So where a party has a whole record, it sets the pieces of the
//! next version aside until it has them all. A bank that loses its disk meanwhile then gets the old version back.

use super::{
    piece::{Head, Piece, Spot, Version},
    store::Store,
};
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

    /// Sets a piece aside, and says whether its version is then whole.
    fn add(&mut self, disk: &mut dyn Disk, piece @ Piece { head, .. }: &Piece) -> bool {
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
    fn drop_before(&mut self, disk: &mut dyn Disk, head: &Head) {
        let id = head.name.id();
        let all = self.heads.range((id, Digest::default())..).take_while(|(key, _)| key.0 == id);
        let older = all.filter(|(_, heads)| heads.values().all(|it| it.version < head.version));
        for key in Vec::from_iter(older.map(|(key, _)| *key)) {
            self.take(key).iter().for_each(|it| ARRIVING.remove(disk, &(key, it.index.into())));
        }
    }
}

impl Store {
    /// Takes a peer's piece that is news, and is known to be its bank's. It gives the head of each piece that it has
    /// then tried to [store](Store::put), with whether that found room.
    pub fn receive(
        &mut self,
        disk: &mut dyn Disk,
        piece: &Piece,
        piece_bytes: usize,
    ) -> Vec<(Head, bool)> {
        let head = piece.head;
        let key = (head.name.id(), head.version.digest);
        // They count towards the bank's cap. At that, a new version replaces the old one piece by piece.
        let count = self.arriving.counts.get(&head.name.bank).map_or(1, |count| count + 1);
        let has_room = self.has_room_beside(head.name.bank, count * piece_bytes as u64);
        let is_begun = self.arriving.heads.contains_key(&key);
        let may_wait = has_room && head.count > 1 && self.has_other_whole(disk, &head);
        let mut tried = Vec::new();
        if may_wait || is_begun {
            if !self.arriving.add(disk, piece) && may_wait {
                return tried;
            }
            for head in self.arriving.take(key) {
                let key = (key, head.index.into());
                tried.extend(ARRIVING.salvage(disk, &key).map(|it| (head, self.put(disk, &it))));
                ARRIVING.remove(disk, &key);
            }
        } else {
            tried.push((head, self.put(disk, piece)));
        }
        self.arriving.drop_before(disk, &head);
        tried
    }
}

#[cfg(test)]
tidewater_golden::pin!(table(ARRIVING));

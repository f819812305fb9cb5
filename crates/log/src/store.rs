//! The log's tables. Each key starts with the log's name, so two logs can share a disk.

use crate::block::Hinted;
use crate::dag::{Dag, DagPlace, Stumps};
use crate::parcel::Parcel;
use crate::snapshot::Vouched;
use std::collections::BTreeMap;
use tidewater_base::{Digest, Disk, Raw, Table, codec};

/// The snapshot on which the stored blocks rest.
pub const SNAPSHOT: Table<Digest, Vouched> = Table::public("log/snapshot", 1);
/// The chunks of the stored snapshot, by their digests.
pub const CHUNKS: Table<(Digest, Digest), Raw> = Table::public("log/chunk", 1);
pub const STUMPS: Table<Digest, Stumps> = Table::public("log/stumps", 1);
/// The parcels that this party has pledged or delivered, by their digests.
pub const PARCELS: Table<(Digest, Digest), Parcel> = Table::public("log/parcel", 1);
const SEGMENTS: Table<(Digest, u64), Vec<Hinted>> = Table::public("log/blocks", 1);

pub fn erase_chunks(disk: &mut dyn Disk, log: Digest) {
    for chunk in CHUNKS.keys_under(disk, &log) {
        CHUNKS.remove(disk, &(log, chunk));
    }
}

/// Erases all that a log has stored.
pub fn erase(disk: &mut dyn Disk, log: Digest) {
    SNAPSHOT.remove(disk, &log);
    STUMPS.remove(disk, &log);
    erase_chunks(disk, log);
    for parcel in PARCELS.keys_under(disk, &log) {
        PARCELS.remove(disk, &(log, parcel));
    }
    for number in SEGMENTS.keys_under(disk, &log) {
        SEGMENTS.remove(disk, &(log, number));
    }
}

/// Blocks on disk, in order of arrival. They are written in segments, only when something is about
/// to depend on them, so a round costs a sync or two rather than one for each block.
#[derive(Default)]
pub struct Segments {
    log: Digest,
    /// The newest round in each segment.
    newest: BTreeMap<u64, u64>,
    unsaved: Vec<DagPlace>,
}

impl Segments {
    /// Passes every stored block to `each`, parents first.
    pub fn open(disk: &mut dyn Disk, log: Digest, mut each: impl FnMut(Hinted)) -> Self {
        let mut segments = Self { log, ..Self::default() };
        for number in SEGMENTS.keys_under(disk, &log) {
            let blocks = SEGMENTS.get(disk, &(log, number)).unwrap_or_default();
            let newest = blocks.iter().map(|hinted| hinted.block.body.round).max();
            segments.newest.insert(number, newest.unwrap_or(0));
            blocks.into_iter().for_each(&mut each);
        }
        segments
    }

    pub fn note(&mut self, place: DagPlace) {
        self.unsaved.push(place);
    }

    pub fn flush(&mut self, disk: &mut dyn Disk, dag: &Dag) {
        let Some(newest) = self.unsaved.iter().map(|place| place.round).max() else { return };
        let number = self.newest.last_key_value().map_or(0, |(last, _)| last + 1);
        let blocks: Vec<_> = self.unsaved.drain(..).map(|place| &dag.node(place).stored).collect();
        SEGMENTS.put_bytes(disk, &(self.log, number), codec::encode(&blocks).into());
        self.newest.insert(number, newest);
    }

    pub fn prune(&mut self, disk: &mut dyn Disk, horizon: u64) {
        self.unsaved.retain(|place| place.round >= horizon);
        for (number, _) in self.newest.extract_if(.., |_, newest| *newest < horizon) {
            SEGMENTS.remove(disk, &(self.log, number));
        }
    }
}

#[cfg(test)]
tidewater_golden::pin!(
    table(SNAPSHOT),
    raw(CHUNKS),
    table(STUMPS),
    table(PARCELS),
    table(SEGMENTS)
);

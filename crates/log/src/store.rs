//! The layout of the log's disk. Every key starts with the version of the format.

use crate::block::Hinted;
use crate::dag::{Dag, Place};
use serde::{Serialize, de::DeserializeOwned};
use std::collections::BTreeMap;
use tidewater_base::{Digest, Disk, codec};

/// The sum of dealings that this party endorsed, until there is a charter.
pub const ENDORSED: &str = "1/endorsed";
pub const CHARTER: &str = "1/charter";
/// The certificate of the snapshot on which the stored blocks rest.
pub const CERTIFICATE: &str = "1/certificate";
pub const STUMPS: &str = "1/stumps";
pub const CHUNKS: &str = "1/chunks/";
const SEGMENTS: &str = "1/blocks/";

pub fn chunk_key(digest: &Digest) -> String {
    format!("{CHUNKS}{digest}")
}

pub fn load<T: DeserializeOwned>(disk: &mut dyn Disk, key: &str) -> Option<T> {
    codec::decode(&disk.get(key)?)
}

pub fn save<T: Serialize>(disk: &mut dyn Disk, key: &str, value: &T) {
    disk.put(key, codec::encode(value).into());
}

/// Blocks on disk, in order of arrival. They are written in segments, only when something is about
/// to depend on them, so a round costs a sync or two rather than one for each block.
#[derive(Default)]
pub struct Archive {
    /// The newest round in each segment.
    segments: BTreeMap<u64, u64>,
    unsaved: Vec<Place>,
}

impl Archive {
    /// Passes every stored block to `each`, parents first.
    pub fn open(disk: &mut dyn Disk, mut each: impl FnMut(Hinted)) -> Self {
        let mut archive = Self::default();
        for key in disk.keys(SEGMENTS) {
            let Ok(number) = key[SEGMENTS.len()..].parse() else { continue };
            let blocks: Vec<Hinted> = load(disk, &key).unwrap_or_default();
            let newest = blocks.iter().map(|hinted| hinted.block.body.round).max();
            archive.segments.insert(number, newest.unwrap_or(0));
            blocks.into_iter().for_each(&mut each);
        }
        archive
    }

    pub fn note(&mut self, place: Place) {
        self.unsaved.push(place);
    }

    pub fn flush(&mut self, disk: &mut dyn Disk, dag: &Dag) {
        let Some(newest) = self.unsaved.iter().map(|place| place.round).max() else { return };
        let number = self.segments.last_key_value().map_or(0, |(last, _)| last + 1);
        let blocks: Vec<_> = self.unsaved.drain(..).map(|place| &dag.node(place).stored).collect();
        save(disk, &segment_key(number), &blocks);
        self.segments.insert(number, newest);
    }

    pub fn prune(&mut self, disk: &mut dyn Disk, floor: u64) {
        self.unsaved.retain(|place| place.round >= floor);
        for (number, _) in self.segments.extract_if(.., |_, newest| *newest < floor) {
            disk.remove(&segment_key(number));
        }
    }
}

fn segment_key(number: u64) -> String {
    format!("{SEGMENTS}{number:020}")
}

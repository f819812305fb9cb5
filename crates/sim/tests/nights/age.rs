//! What a consortium's earlier nights cost a node.

use crate::*;
use bytes::Bytes;
use tidewater_base::{Disk, DiskError, MemoryDisk};
use tidewater_protocol::Engine;

/// A disk that counts the values that are read.
struct Counted<'a> {
    disk: &'a mut MemoryDisk,
    reads: usize,
}

impl Disk for Counted<'_> {
    fn get(&mut self, key: &str) -> Option<Bytes> {
        self.reads += 1;
        self.disk.get(key)
    }

    fn keys(&mut self, prefix: &str) -> Vec<String> {
        self.disk.keys(prefix)
    }

    fn put(&mut self, key: &str, value: Bytes) {
        self.disk.put(key, value);
    }

    fn remove(&mut self, key: &str) {
        self.disk.remove(key);
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        self.disk.commit()
    }

    fn fail(&mut self, error: DiskError) {
        self.disk.fail(error);
    }

    fn failure(&self) -> Option<DiskError> {
        self.disk.failure()
    }
}

/// The values that an engine reads when it starts after so many nights.
fn reads_at_a_start(nights: usize) -> usize {
    let mut world = World::new(Scenario::calm(4, 1, &vec![SUMS; nights]));
    world.finish().unwrap();
    let (identity, limits) = (world.identity(0).clone(), world.limits(0).clone());
    let mut disk = Counted { disk: world.disk(0), reads: 0 };
    Engine::new(identity, limits, [1; 32], &mut disk);
    disk.reads
}

/// Known issue 167.
#[test]
#[should_panic(expected = "a start grew with the nights")]
fn a_start_reads_no_more_after_more_nights() {
    let [young, old] = [2, 6].map(reads_at_a_start);
    assert!(old <= young, "a start grew with the nights, from {young} reads to {old}");
}

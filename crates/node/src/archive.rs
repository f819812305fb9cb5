//! What a node keeps across rosters: their lineage, their results and the standing orders.

use crate::{
    Error,
    api::{Epoch, ResultSummary},
    files::{exists, folders_in},
};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    path::Path,
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};
use tidewater_base::{Digest, Disk, DiskError, Key, Mendable, Party, Release, Table};
use tidewater_protocol::{
    Accusation,
    archive::{self, LISTING, Listed, Place, Stored},
};
use tidewater_store::{Owner, Store, StoreDisk, StoreError, released};
use tokio::sync::Notify;

pub(crate) const EPOCHS: Table<(), Vec<Epoch>> = Table::public("terms", 4);
pub(crate) const APPROVED: Table<(), Epoch> = Table::public("approved", 4);
/// Proven epochs that came after those, in order. They stay here if the bank has left.
pub(crate) const LATER: Table<(), Vec<Epoch>, Mendable> = Table::public("later-terms", 1);
/// This bank's place and link key in each earlier roster whose key has been erased.
const LINK_KEYS: Table<Digest, (Party, [u8; 32]), Mendable> = Table::secret("link-key", 1);
/// When each listed result became durable here, in milliseconds since the Unix epoch.
pub(crate) const DELIVERED_AT: Table<u64, u64> = Table::public("delivered-at", 1);
/// The lies that earlier releases had proven, by the roster that took its members over.
pub(crate) const ACCUSATIONS: Table<Digest, Vec<Accusation>> = Table::public("accusations", 1);
/// The name of the bank whose results these are.
pub(crate) const BANK: Table<(), String> = Table::public("bank", 1);

/// The archive's [vital](tidewater_base::Vital) tables whose values may be long. They lie in the index, which has a
/// second copy, as the others' short values do anyway.
const VITAL: &[&str] = &[
    "accusations",
    "approved",
    "archive/certificate",
    "archive/pending-decisions",
    "interrupted",
    "terms",
];

/// The name of a release's disk in the archive's store. Each has its own, so that an upgrade leaves
/// the earlier release's as it is.
pub(crate) fn disk_name(release: u32) -> String {
    match release {
        1 => "node".into(),
        2 => "tables".into(),
        _ => format!("release-{release}"),
    }
}

/// The node's own store, which also has the engine's tables that outlive rosters. Every change is
/// durable when its method returns.
#[derive(Clone)]
pub(crate) struct Archive {
    disk: Arc<Mutex<StoreDisk>>,
    /// Says that values have gone or come back by themselves.
    pub surprises: Arc<Notify>,
}

/// A killed node keeps its lock until its last write to a busy disk has returned.
const LOCK_PATIENCE: Duration = Duration::from_secs(10);

type Result<T> = std::result::Result<T, DiskError>;

impl Archive {
    /// Opens the archive, which also locks the data folder against a second process.
    pub fn open(path: &Path, release: Release) -> std::result::Result<Self, Error> {
        let is_there = released::has(path, &disk_name(release.number)).map_err(Error::start)?;
        if !is_there && has_stores(path)? {
            return Err(Error::start(StoreError::Damaged(path.into())));
        }
        let store = patiently(|| Store::open(path, owner(release)))?;
        let disk = store.lasting_disk(&disk_name(release.number)).sharing_chunks().indexing(VITAL);
        let archive = Self { disk: Arc::new(Mutex::new(disk)), surprises: Arc::default() };
        // A disk that did not open says so at its first commit.
        archive.transact(|_| ())?;
        Ok(archive)
    }

    /// The rosters that this node knows of, ending with the one in service.
    pub fn epochs(&self) -> Result<Vec<Epoch>> {
        Ok(self.get(EPOCHS, ())?.unwrap_or_default())
    }

    pub fn set_epochs(&self, epochs: &[Epoch]) -> Result<()> {
        self.set(EPOCHS, (), Some(&epochs.to_vec()))
    }

    /// The roster that this bank last approved. It may have come into service since.
    pub fn approved_epoch(&self) -> Result<Option<Epoch>> {
        self.get(APPROVED, ())
    }

    pub fn set_approved_epoch(&self, epoch: &Epoch) -> Result<()> {
        self.set(APPROVED, (), Some(epoch))
    }

    /// The epochs that this node knows of and has not switched to. It may have done so since.
    pub fn later_epochs(&self) -> Result<Vec<Epoch>> {
        Ok(self.transact(|disk| LATER.salvage(disk, &()))?.unwrap_or_default())
    }

    pub fn set_later_epochs(&self, epochs: &[Epoch]) -> Result<()> {
        self.set(LATER, (), Some(&epochs.to_vec()))
    }

    pub fn link_key(&self, roster: Digest) -> Result<Option<(Party, [u8; 32])>> {
        self.transact(|disk| LINK_KEYS.salvage(disk, &roster))
    }

    /// The rosters that have one.
    pub fn link_keyed(&self) -> Result<Vec<Digest>> {
        self.transact(|disk| LINK_KEYS.keys(disk))
    }

    pub fn set_link_key(&self, roster: Digest, me: Party, key: [u8; 32]) -> Result<()> {
        self.set(LINK_KEYS, roster, Some(&(me, key)))
    }

    /// Every result's summary, in order. One whose time was never noted gets `now_unix_ms`.
    pub fn summaries(&self, now_unix_ms: u64) -> Result<Vec<ResultSummary>> {
        self.transact(|disk| {
            let listing = (0..).zip(archive::listing(disk));
            let summary = |(index, listed)| {
                if !DELIVERED_AT.contains(disk, &index) {
                    DELIVERED_AT.put(disk, &index, &now_unix_ms);
                }
                summary(index, &listed, DELIVERED_AT.get(disk, &index).unwrap_or_default())
            };
            listing.map(summary).collect()
        })
    }

    pub fn note_delivery_times(&self, results: &[ResultSummary]) -> Result<()> {
        self.transact(|disk| {
            results
                .iter()
                .for_each(|new| DELIVERED_AT.put(disk, &new.index, &new.delivered_unix_ms))
        })
    }

    /// A listed result, or else its place if it is damaged.
    pub fn result(&self, index: u64) -> Result<Option<std::result::Result<Stored, Place>>> {
        self.transact(|disk| {
            let place = LISTING.get(disk, &index)?.place;
            let stored = Stored::read(disk, place);
            if stored.is_none() {
                // Reading the rest finds any more damage, so that all is fetched at once.
                archive::is_whole(disk, place);
            }
            Some(stored.ok_or(place))
        })
    }

    /// Reads a listed result, and gives its place if it is damaged.
    pub fn find_damage(&self, index: u64) -> Result<Option<Place>> {
        self.transact(|disk| {
            let place = LISTING.get(disk, &index)?.place;
            let is_whole = archive::is_whole(disk, place);
            (!is_whole).then_some(place)
        })
    }

    fn get<K: Key, V: Serialize + DeserializeOwned>(
        &self,
        table: Table<K, V>,
        key: K,
    ) -> Result<Option<V>> {
        self.transact(|disk| table.get(disk, &key))
    }

    fn set<K: Key, V: Serialize + DeserializeOwned, D>(
        &self,
        table: Table<K, V, D>,
        key: K,
        value: Option<&V>,
    ) -> Result<()> {
        self.transact(|disk| match value {
            Some(value) => table.put(disk, &key, value),
            None => table.remove(disk, &key),
        })
    }

    /// See [`StoreDisk::give_back_space`].
    pub fn give_back_space(&self) -> Result<()> {
        self.disk.lock().expect("the archive's lock is not poisoned").give_back_space()
    }

    /// Commits after reads too, since that is where a failed read shows.
    pub fn transact<T>(&self, work: impl FnOnce(&mut dyn Disk) -> T) -> Result<T> {
        let mut disk = self.disk.lock().expect("the archive's lock is not poisoned");
        let value = work(&mut *disk);
        if disk.take_surprise() {
            self.surprises.notify_one();
        }
        disk.commit().map(|()| value)
    }
}

/// The archive outlives rosters, so its real owner is checked against the lineage in it.
pub(crate) fn owner(release: Release) -> Owner {
    Owner { roster: Digest::of("tidewater 1 archive", &()), me: 0, release }
}

/// Takes the archive's lock, waiting for a process that is dying but not for one that lives.
pub(crate) fn patiently<T>(
    lock: impl Fn() -> std::result::Result<T, StoreError>,
) -> std::result::Result<T, Error> {
    let began = Instant::now();
    loop {
        match lock() {
            Err(StoreError::InUse(_)) if began.elapsed() < LOCK_PATIENCE => {
                thread::sleep(LOCK_PATIENCE / 100)
            }
            locked => return locked.map_err(Error::start),
        }
    }
}

pub(crate) fn summary(index: u64, listed: &Listed, delivered_unix_ms: u64) -> ResultSummary {
    let Listed { name, place, abandoned } = listed.clone();
    let Place { roster, sequence } = place;
    ResultSummary { name, index, roster, sequence, delivered_unix_ms, abandoned }
}

/// Whether a roster's store lies beside this archive. None is ever made before the archive.
fn has_stores(archive: &Path) -> std::result::Result<bool, Error> {
    let data = archive.parent().unwrap_or(archive);
    let stores = if exists(data)? { folders_in(data)? } else { Vec::new() };
    let mut others = stores.iter().filter(|store| *store != archive);
    others.try_fold(false, |found, store| Ok(found || exists(&store.join("owner"))?))
}

#[cfg(test)]
tidewater_golden::pin!(
    table(EPOCHS),
    table(APPROVED),
    table(LATER),
    table(LINK_KEYS),
    table(DELIVERED_AT),
    table(ACCUSATIONS),
    table(BANK)
);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_waits_for_a_dying_predecessor_and_not_for_a_live_one() {
        let folder = tempfile::tempdir().unwrap();
        let dying = Archive::open(folder.path(), Release::default()).unwrap();
        thread::spawn(move || {
            thread::sleep(Duration::from_millis(300));
            drop(dying);
        });
        let _live = Archive::open(folder.path(), Release::default()).unwrap();
        let refusal = Archive::open(folder.path(), Release::default()).err().unwrap();
        assert!(refusal.to_string().contains("in use by another process"));
    }
}

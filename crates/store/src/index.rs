//! The database whose commit is the disk's commit.

use crate::error::{At, Result, StoreError};
use crate::files;
use crate::mirror::{self, Mirror};
use crate::packs::Extent;
use crate::pages::CheckedFile;
use bytes::Bytes;
use redb::{CompactionMode, Database, ReadableDatabase, ReadableTable, TableDefinition};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Bound;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

/// The index's name in a disk's folder.
pub const FILE: &str = "index";

const VALUES: TableDefinition<&str, &[u8]> = TableDefinition::new("values");
/// The pack, offset and length of each value that lies outside the index.
const EXTENTS: TableDefinition<&str, (u64, u64, u64)> = TableDefinition::new("extents");

/// The operating system caches the file too, so this need only hold the upper levels of the trees.
const CACHE_BYTES: usize = 1 << 20;
/// Unused space in the file that is never worth a compaction.
const SLACK_BYTES: u64 = 8 << 20;

/// Where a key's value lies.
#[derive(Clone, Copy)]
pub enum Place {
    /// In the index, with this length.
    Inline(usize),
    Packed(Extent),
}

impl Place {
    /// Roughly the bytes that `key` takes in the index.
    fn weight(self, key: &str) -> u64 {
        // An extent takes 24 bytes, and the tree a few more for each entry.
        const ENTRY_BYTES: usize = 32;
        let inline_len = if let Self::Inline(len) = self { len } else { 0 };
        (key.len() + ENTRY_BYTES + inline_len) as u64
    }
}

/// The part of an [`Index`] that another thread may read while it commits. Of a key that has been
/// changed since the last commit, it says nothing reliable.
pub struct Lookup {
    path: PathBuf,
    /// Locked for writing only by a compaction.
    database: RwLock<Database>,
    places: RwLock<BTreeMap<String, Place>>,
}

impl Lookup {
    pub fn place(&self, key: &str) -> Option<Place> {
        shared(&self.places).get(key).copied()
    }

    /// The keys that start with `prefix`, in ascending order.
    pub fn keys(&self, prefix: &str) -> Vec<String> {
        let places = shared(&self.places);
        let from = places.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
        from.map(|(key, _)| key).take_while(|key| key.starts_with(prefix)).cloned().collect()
    }

    /// The committed value of a key whose place is inline.
    pub fn read(&self, key: &str) -> Result<Option<Bytes>> {
        let database = shared(&self.database);
        let read = || {
            let values = database.begin_read()?.open_table(VALUES)?;
            Ok(values.get(key)?.map(|value| Bytes::copy_from_slice(value.value())))
        };
        attempt(read).at(&self.path)
    }
}

fn shared<T>(lock: &RwLock<T>) -> RwLockReadGuard<'_, T> {
    lock.read().unwrap_or_else(PoisonError::into_inner)
}

fn exclusive<T>(lock: &RwLock<T>) -> RwLockWriteGuard<'_, T> {
    lock.write().unwrap_or_else(PoisonError::into_inner)
}

/// An ordered map from keys to places, with the inline values. The keys are all kept in memory.
pub struct Index {
    lookup: Arc<Lookup>,
    /// The keys changed since the last commit, each with its value if that is inline.
    changes: BTreeMap<String, Option<Bytes>>,
    /// The keys that count as absent until the index is opened again.
    aside: BTreeMap<String, Place>,
    weight: u64,
    /// The greatest weight since the last compaction.
    peak_weight: u64,
    /// The same since the index was [packed](Index::pack).
    unpacked_weight: u64,
}

impl Index {
    /// Creates an empty index in `folder`.
    pub fn create(folder: &Path) -> Result<()> {
        files::create_whole(folder, FILE, |file| {
            attempt(|| {
                let database = open_database(file, Arc::default())?;
                let transaction = database.begin_write()?;
                transaction.open_table(VALUES)?;
                transaction.open_table(EXTENTS)?;
                transaction.commit()?;
                Ok(database.close()?)
            })
        })
    }

    /// Opens the index in `folder`, and verifies all of it. If it `has_mirror`, damaged pages are taken from that.
    pub fn open(folder: &Path, has_mirror: bool) -> Result<Self> {
        let path = folder.join(FILE);
        let file = files::private().open(&path).at(&path)?;
        files::drop_cached(&file).at(&path)?;
        let load =
            |mirror: &Arc<Mirror>| Self::load(&path, file.try_clone().at(&path)?, mirror.clone());
        let mirror = Arc::default();
        if !has_mirror {
            return load(&mirror);
        }
        let mend = || {
            let leading = Arc::new(Mirror::leading(folder).ok()?);
            // The index is overwritten only once its header has vouched for every page of the mirror.
            drop(load(&leading).ok()?);
            leading.copy_to(&file).and_then(|()| file.sync_data()).ok()?;
            mirror::note_mending();
            load(&mirror).ok()
        };
        let index = load(&mirror).or_else(|cause| mend().ok_or(cause))?;
        mirror.follow(folder, &file);
        Ok(index)
    }

    /// [`Index::open`] on a nameless copy, since even opening a database writes to it.
    pub fn open_copy(folder: &Path) -> Result<Self> {
        let path = folder.join(FILE);
        let copy = || {
            let mut original = File::open(&path).at(&path)?;
            let mut copy = tempfile::tempfile_in(folder).at(folder)?;
            io::copy(&mut original, &mut copy).at(&path).map(|_| copy)
        };
        let mended = || {
            let (mirror, copy) = (Mirror::leading(folder).ok()?, copy().ok()?);
            mirror.copy_to(&copy).ok()?;
            Self::load(&path, copy, Arc::default()).ok()
        };
        Self::load(&path, copy()?, Arc::default()).or_else(|cause| mended().ok_or(cause))
    }

    fn load(path: &Path, file: File, mirror: Arc<Mirror>) -> Result<Self> {
        let path = path.to_owned();
        // redb would take an empty file for a new database.
        if file.metadata().at(&path)?.len() == 0 {
            return Err(StoreError::Damaged(path));
        }
        let database = attempt(|| open_database(file, mirror)).at(&path)?;
        let places = attempt(|| read_places(&database)).at(&path)?;
        let weight = places.iter().map(|(key, place)| place.weight(key)).sum();
        let file = fs::metadata(&path).at(&path)?;
        // Nothing says what has gone before this start. Entries fill three quarters of a file from which none has.
        let (peak_weight, unpacked_weight) = (file.len(), file.blocks() * 512 / 4 * 3);
        let lookup = Arc::new(Lookup { path, database: database.into(), places: places.into() });
        let (changes, aside) = Default::default();
        Ok(Self { lookup, changes, aside, weight, peak_weight, unpacked_weight })
    }

    pub fn lookup(&self) -> &Arc<Lookup> {
        &self.lookup
    }

    /// Where each value outside the index lies.
    pub fn extents(&self) -> Vec<Extent> {
        let extent = |place: &Place| match place {
            Place::Packed(extent) => Some(*extent),
            Place::Inline(_) => None,
        };
        shared(&self.lookup.places).values().filter_map(extent).collect()
    }

    /// The value of a key whose place is inline.
    pub fn read(&self, key: &str) -> Result<Option<Bytes>> {
        match self.changes.get(key) {
            Some(value) => Ok(value.clone()),
            None => self.lookup.read(key),
        }
    }

    /// Adds a key that is absent, with its value if its place is inline.
    pub fn insert(&mut self, key: &str, place: Place, value: Option<Bytes>) {
        self.weight += place.weight(key);
        exclusive(&self.lookup.places).insert(key.into(), place);
        self.changes.insert(key.into(), value);
    }

    pub fn remove(&mut self, key: &str) -> Option<Place> {
        let place =
            exclusive(&self.lookup.places).remove(key).or_else(|| self.aside.remove(key))?;
        self.weight -= place.weight(key);
        self.changes.insert(key.into(), None);
        Some(place)
    }

    /// Hides a key, and leaves its value in the files until it is removed.
    pub fn set_aside(&mut self, key: &str) {
        self.aside.extend(exclusive(&self.lookup.places).remove_entry(key));
    }

    pub fn keys_set_aside(&self, prefix: &str) -> Vec<String> {
        self.aside.keys().filter(|key| key.starts_with(prefix)).cloned().collect()
    }

    pub fn is_dirty(&self) -> bool {
        !self.changes.is_empty()
    }

    pub fn commit(&mut self) -> Result<()> {
        attempt(|| self.write_changes()).at(&self.lookup.path)?;
        self.changes.clear();
        // An open file takes writes and syncs even after it has been deleted, but keeps none.
        fs::metadata(&self.lookup.path).at(&self.lookup.path)?;
        Ok(())
    }

    /// Gives back the file's unused space, once most of its contents have gone. Demanding that the
    /// contents have halved too keeps a file that cannot shrink from being compacted again and again.
    pub fn shrink(&mut self) -> Result<()> {
        let Lookup { path, database, .. } = &*self.lookup;
        self.peak_weight = self.peak_weight.max(self.weight);
        self.unpacked_weight = self.unpacked_weight.max(self.weight);
        if self.weight < self.peak_weight / 2
            && fs::metadata(path).at(path)?.len() > 4 * self.weight + SLACK_BYTES
        {
            self.peak_weight = self.weight;
            attempt(|| Ok(exclusive(database).compact(CompactionMode::Balanced)?)).at(path)?;
        }
        Ok(())
    }

    /// Gives back the unused space within the file's pages too, once an eighth of its contents has gone. Entries
    /// that are removed here and there free no whole page. This rewrites most of the file.
    pub fn pack(&mut self) -> Result<()> {
        let Lookup { path, database, .. } = &*self.lookup;
        if self.weight < self.unpacked_weight - self.unpacked_weight / 8
            && fs::metadata(path).at(path)?.len() > self.weight * 3 / 2 + SLACK_BYTES
        {
            (self.peak_weight, self.unpacked_weight) = (self.weight, self.weight);
            attempt(|| Ok(exclusive(database).compact(CompactionMode::Maximum)?)).at(path)?;
        }
        Ok(())
    }

    fn write_changes(&self) -> std::result::Result<(), redb::Error> {
        let mut transaction = shared(&self.lookup.database).begin_write()?;
        // In one phase, redb would take later damage to this commit for a torn write, and open the
        // commit before. And after a failed sync, it would build on pages that were never written.
        transaction.set_two_phase_commit(true);
        let mut values = transaction.open_table(VALUES)?;
        let mut extents = transaction.open_table(EXTENTS)?;
        for (key, value) in &self.changes {
            match value {
                Some(value) => values.insert(key.as_str(), &value[..])?,
                None => values.remove(key.as_str())?,
            };
            match self.lookup.place(key) {
                Some(Place::Packed(at)) => {
                    extents.insert(key.as_str(), (at.pack, at.offset, at.len))?
                }
                _ => extents.remove(key.as_str())?,
            };
        }
        drop((values, extents));
        Ok(transaction.commit()?)
    }
}

fn open_database(file: File, mirror: Arc<Mirror>) -> std::result::Result<Database, redb::Error> {
    let mut builder = Database::builder();
    builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
    Ok(builder.create_with_backend(CheckedFile::new(file, mirror))?)
}

fn read_places(database: &Database) -> std::result::Result<BTreeMap<String, Place>, redb::Error> {
    let transaction = database.begin_read()?;
    let mut places = BTreeMap::new();
    for entry in transaction.open_table(VALUES)?.iter()? {
        let (key, value) = entry?;
        places.insert(key.value().into(), Place::Inline(value.value().len()));
    }
    for entry in transaction.open_table(EXTENTS)?.iter()? {
        let (key, extent) = entry?;
        let (pack, offset, len) = extent.value();
        places.insert(key.value().into(), Place::Packed(Extent { pack, offset, len }));
    }
    Ok(places)
}

/// Runs database operations. A failure that is not the operating system's means a damaged file.
fn attempt<T>(operations: impl FnOnce() -> std::result::Result<T, redb::Error>) -> io::Result<T> {
    operations().map_err(|error| match error {
        redb::Error::Io(error) => error,
        _ => ErrorKind::InvalidData.into(),
    })
}

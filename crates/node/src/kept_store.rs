//! The store of the kept nights' secrets. It outlives rosters and releases, and is made when first written to.

use std::{
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};
use tidewater_base::{Disk, DiskError};
use tidewater_store::{Owner, Store, StoreDisk};

/// The store's one disk, which each roster's engine uses in turn.
#[derive(Clone)]
pub(crate) struct KeptStore {
    path: PathBuf,
    disk: Arc<Mutex<Option<StoreDisk>>>,
}

impl KeptStore {
    pub fn at(path: PathBuf) -> Self {
        Self { path, disk: Arc::default() }
    }

    /// Opens it, if it is there. It has no owner of its own, as a handover may change any name or key. Each
    /// night in it names its owner, and the engine erases another's.
    pub fn open(&self) -> Result<Self, DiskError> {
        if self.path.exists() {
            self.write(|disk| disk.commit())??;
        }
        Ok(self.clone())
    }

    /// Works on the disk, if there is one.
    pub fn visit<T>(&self, work: impl FnOnce(&mut dyn Disk) -> T) -> Option<T> {
        self.disk.lock().expect("its lock is not poisoned").as_mut().map(|disk| work(disk))
    }

    /// Works on the disk, which it makes if it must.
    pub fn write<T>(&self, work: impl FnOnce(&mut dyn Disk) -> T) -> Result<T, DiskError> {
        let mut disk = self.disk.lock().expect("its lock is not poisoned");
        let opened = disk.take().map_or_else(|| open(&self.path), Ok)?;
        Ok(work(disk.insert(opened)))
    }
}

/// The disk of the store at `path`, which it makes if it must.
pub(crate) fn open(path: &Path) -> Result<StoreDisk, DiskError> {
    let store =
        Store::open(path, Owner::default()).map_err(|cause| DiskError(cause.to_string()))?;
    Ok(store.lasting_disk("shares"))
}

//! Erases what is damaged beyond the reach of a running engine, so that the node gets it from its peers again.
//!
//! A roster's store has tables whose values only make sense together, such as shares and the log's blocks. So does
//! each kept night. A node can lose any of these whole, as it can lose its disk. The archive is never erased here.
//! Nor is anything that only cannot be read, since that may pass, and at many banks at once.

use crate::{
    Error, Folder,
    files::exists,
    handover::{stores, upgrade},
    kept_store,
};
use std::{fs, path::Path, sync::atomic::Ordering};
use tidewater_base::{Digest, Disk, DiskError, Key};
use tidewater_protocol::this_release;
use tidewater_store::{DAMAGE_MET, Owner, Store, StoreDisk, StoreError, released, tells_of_damage};

/// Where a store waits to be erased. A crash must not leave part of one in its place.
const DOOMED: &str = "damaged";

impl Error {
    /// Whether a file was missing or damaged, so that [`mend_stores`] may help.
    pub fn is_damage(&self) -> bool {
        tells_of_damage(self)
    }
}

/// Reads every value of the rosters' stores and of the kept nights, and erases those of them that have any damage.
/// It says whether there was some. The folder's node must not be running.
pub fn mend_stores(folder: &Folder) -> Result<bool, Error> {
    if !exists(&folder.data_path())? || upgrade::earlier_release(folder, this_release()?)?.is_some()
    {
        return Ok(false);
    }
    let mut has_mended = false;
    for store in stores(folder)?.into_iter().map(|roster| folder.store_path(roster)) {
        has_mended |= erase_if_damaged(folder, &store, read_all(&store))?;
    }
    let kept = folder.kept_path();
    if exists(&kept)? {
        let erased = kept_store::open(&kept).and_then(|mut disk| erase_damaged_nights(&mut disk));
        has_mended |= erased.as_ref().is_ok_and(|count| *count > 0);
        has_mended |= erase_if_damaged(folder, &kept, erased.map(drop))?;
    }
    Ok(has_mended)
}

fn read_all(path: &Path) -> Result<(), DiskError> {
    let failed = |cause: StoreError| DiskError(cause.to_string());
    for name in ["log", "engine"] {
        if released::has(path, name).map_err(failed)? {
            let owner = Owner::of(path).map_err(failed)?;
            let owner = owner.ok_or_else(|| failed(StoreError::Damaged(path.into())))?;
            let mut disk = Store::open(path, owner).map_err(failed)?.disk(name);
            disk.keys("").iter().for_each(|key| drop(disk.get(key)));
            disk.commit()?;
        }
    }
    Ok(())
}

/// Gives the number of damaged values. The first digest in each key is its night's.
fn erase_damaged_nights(disk: &mut StoreDisk) -> Result<usize, DiskError> {
    let keys = disk.keys("");
    let damaged = Vec::from_iter(keys.iter().filter(|key| disk.is_damaged(key)));
    let night_of = |key: &str| key.split('/').find_map(|it| Digest::read(&mut it.split('@')));
    let nights = Vec::from_iter(damaged.iter().map(|key| night_of(key)));
    keys.iter().filter(|key| nights.contains(&night_of(key))).for_each(|key| disk.remove(key));
    disk.commit().map(|()| damaged.len())
}

fn erase_if_damaged(
    folder: &Folder,
    store: &Path,
    read: Result<(), DiskError>,
) -> Result<bool, Error> {
    let Some(cause) = read.err().filter(tells_of_damage) else { return Ok(false) };
    tracing::error!(store = %store.display(), %cause, "erased a damaged store, which the other members give again");
    DAMAGE_MET.fetch_add(1, Ordering::Relaxed);
    erase_doomed(folder)?;
    fs::rename(store, folder.data_path().join(DOOMED)).map_err(|cause| Error::io(store, cause))?;
    erase_doomed(folder).map(|()| true)
}

/// Ends an erasure, also one that a crash has interrupted.
pub(crate) fn erase_doomed(folder: &Folder) -> Result<(), Error> {
    let doomed = folder.data_path().join(DOOMED);
    if exists(&doomed)? {
        fs::remove_dir_all(&doomed).map_err(|cause| Error::io(&doomed, cause))?;
    }
    Ok(())
}

//! Opens the data folder for one release, and keeps an upgrade reversible for as long as that is safe.

use super::{
    convert::{self, HasEnded},
    scratch::ScratchDisk,
};
use crate::{
    Error, Folder,
    archive::{self, Archive},
    files::folders_in,
};
use std::{
    fs,
    path::PathBuf,
    sync::{Arc, Mutex},
};
use tidewater_base::{Digest, Disk, DiskError, Release, Table};
use tidewater_store::{
    Owner,
    released::{self, Borrowed},
};

/// The state of the earlier release's disks that this archive was copied from. It is written last.
const SOURCE: Table<(), Digest> = Table::public("upgrade-source", 1);

/// A node's release, and whether the one before it could still take the folder back.
pub(crate) struct Trial {
    pub release: Release,
    folder: Folder,
    /// The archive's store, while an earlier release owns it.
    borrowed: Mutex<Option<Loan>>,
}

struct Loan {
    store: Borrowed,
    /// It has the books only in memory, since an earlier release that came back would never erase them.
    copy: Arc<Mutex<ScratchDisk>>,
}

impl Trial {
    /// Opens the archive. If an earlier release owns it, this is a converted copy, and the trial is
    /// on. A folder of a later release, or of other rules, is refused and left as it is.
    pub fn open(
        folder: &Folder,
        release: Release,
        has_ended: HasEnded,
    ) -> Result<(Self, Archive), Error> {
        let path = folder.archive_path();
        let mut trial = Self { release, folder: folder.clone(), borrowed: Mutex::default() };
        if earlier_release(folder, release)?.is_some() {
            let borrowed = archive::patiently(|| Borrowed::lock(&path))?;
            // The process that held the lock may have ended its own trial.
            if let Some(from) = earlier_release(folder, release)? {
                let copy = Arc::new(Mutex::new(trial.copy(&borrowed, from, has_ended)?));
                let archive = Archive::on(copy.clone())?;
                trial.borrowed = Mutex::new(Some(Loan { store: borrowed, copy }));
                return Ok((trial, archive));
            }
        }
        Ok((trial, Archive::open(&path, release)?))
    }

    /// Whether the earlier release could still use the folder.
    pub fn is_on(&self) -> bool {
        self.borrowed.lock().expect("the lock is not poisoned").is_some()
    }

    /// Shuts the earlier release out. This must come before the node's signature on the charter leaves,
    /// and so before its vote on the inheritance: a bank that voted and went back could help the old
    /// roster to results that the new one lacks.
    pub fn end(&self) -> Result<(), DiskError> {
        let mut borrowed = self.borrowed.lock().expect("the lock is not poisoned");
        let Some(Loan { store, copy }) = borrowed.as_ref() else { return Ok(()) };
        copy.lock().expect("the lock is not poisoned").release()?;
        let taken = store.take_over(archive::owner(self.release));
        taken.map_err(|cause| DiskError(cause.to_string()))?;
        *borrowed = None;
        tracing::info!("a quorum runs this release, so the earlier one now refuses the folder");
        Ok(())
    }

    /// Erases all that earlier releases stored, once a quorum has certified the upgrade. Every start
    /// repeats this, in case the node was killed on the way.
    pub fn erase_earlier(&self) -> Result<(), Error> {
        self.end()?;
        let archive = self.folder.archive_path();
        for release in 1..Release::FIRST_TO_STAGE {
            released::erase(&archive, &archive::disk_name(release)).map_err(Error::start)?;
        }
        for (store, found) in self.roster_stores()? {
            if found.number < self.release.number {
                erase_store(store)?;
            }
        }
        Ok(())
    }

    /// Erases the archive that a staged upgrade has converted. It stays until the new log runs, so that
    /// a bug-fix build could convert it again.
    pub fn erase_converted(&self) -> Result<(), Error> {
        let erase =
            |release| released::erase(&self.folder.archive_path(), &archive::disk_name(release));
        (Release::FIRST_TO_STAGE..self.release.number).try_for_each(erase).map_err(Error::start)
    }

    /// The converted copy of the archive. One from an earlier start is kept, with what the bank has
    /// saved in it since, unless the earlier release has run again.
    fn copy(
        &self,
        borrowed: &Borrowed,
        from: u32,
        has_ended: HasEnded,
    ) -> Result<ScratchDisk, Error> {
        let name = archive::disk_name(self.release.number);
        let mut states =
            vec![released::state(&self.folder.archive_path(), &archive::disk_name(from))];
        for (store, found) in self.roster_stores()? {
            if found.number <= from {
                states.push(released::state(&store, "engine"));
            } else if found != self.release {
                // Another build's trial founded this, and no vote in it has counted.
                erase_store(store)?;
            }
        }
        let states: Vec<_> = states.into_iter().collect::<Result<_, _>>().map_err(Error::start)?;
        let source = Digest::of("tidewater 3 upgrade's source", &(states, self.release));

        let open = || ScratchDisk::withholding(borrowed.disk(&name), convert::BOOKS);
        let mut disk = open();
        if SOURCE.get(&mut disk, &()) == Some(source) {
            convert::recall_books(&self.folder, from, &mut disk)?;
            return Ok(disk);
        }
        drop(disk);
        tracing::info!(from, to = self.release.number, "copying the archive for the upgrade");
        released::erase(&self.folder.archive_path(), &name).map_err(Error::start)?;
        let mut disk = open();
        let converted =
            convert::convert(&self.folder, from, self.release.number, &mut disk, has_ended);
        if let Err(cause) = converted {
            drop(disk);
            released::erase(&self.folder.archive_path(), &name).map_err(Error::start)?;
            return Err(cause);
        }
        SOURCE.put(&mut disk, &(), &source);
        disk.commit()?;
        Ok(disk)
    }

    /// Each roster's store, with the release that wrote it.
    fn roster_stores(&self) -> Result<Vec<(PathBuf, Release)>, Error> {
        let mut stores = Vec::new();
        for store in folders_in(&self.folder.data_path())? {
            // A damaged store is reported if it is ever opened. One under another name than its
            // roster's is the archive, or a copy that the operator has made.
            if let Ok(Some(owner)) = Owner::of(&store)
                && store == self.folder.store_path(owner.roster)
            {
                stores.push((store, owner.release));
            }
        }
        Ok(stores)
    }
}

/// The number of the release that owns the data folder, if it is an earlier one. This only reads.
pub(super) fn earlier_release(folder: &Folder, own: Release) -> Result<Option<u32>, Error> {
    let path = folder.archive_path();
    let refusal = |cause| Error::store(folder, cause);
    match Owner::of(&path).map_err(refusal)? {
        Some(found) if found.release.number < own.number => Ok(Some(found.release.number)),
        Some(found) => found.admit(&path, archive::owner(own)).map(|()| None).map_err(refusal),
        None => Ok(None),
    }
}

/// A store's `owner` goes last, so that one whose erasing was cut short is still known for old.
fn erase_store(store: PathBuf) -> Result<(), Error> {
    for folder in folders_in(&store)?.into_iter().chain([store]) {
        fs::remove_dir_all(&folder).map_err(|cause| Error::io(&folder, cause))?;
    }
    Ok(())
}

#[cfg(test)]
tidewater_golden::pin!(table(SOURCE));

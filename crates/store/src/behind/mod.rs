//! A disk whose commits are made on a thread of its own, while its owner goes on.
//!
//! The owner hands over each commit together with all that must wait for it. The thread makes the
//! commits in order, several at once if they have queued, and only then runs what waited. So nothing
//! leaves before the state behind it is durable, and nothing overtakes an earlier commit.

use crate::{
    StoreDisk, StoreError,
    disk::to_disk_error,
    index::{Lookup, Place},
    packs,
};
use bytes::Bytes;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    panic::{AssertUnwindSafe, catch_unwind},
    path::PathBuf,
    sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError, mpsc},
    thread::{self, JoinHandle},
};
use tidewater_base::{Disk, DiskError};

/// The owner waits while more than this is handed over and not yet durable.
const MAX_PENDING_BYTES: usize = 128 << 20;
/// And while more commits than this are, since each holds its messages in memory.
const MAX_PENDING_COMMITS: usize = 256;

/// What runs once a commit is durable. If the disk fails first, it is dropped.
pub type Durable = Box<dyn FnOnce() + Send>;

/// The new value of each changed key, or nothing for a removal.
type Changes = BTreeMap<String, Option<Bytes>>;

/// A [`StoreDisk`] with a thread that commits for it. Dropping it finishes the commits handed over.
pub struct WriteBehind {
    folder: PathBuf,
    lookup: Arc<Lookup>,
    /// The changes since the last commit was handed over.
    changes: Changes,
    queue: Arc<Queue>,
    /// A read that failed. Earlier commits rest on no such read, so they are still made.
    failure: Option<DiskError>,
    thread: Option<(mpsc::Sender<Durable>, JoinHandle<()>)>,
}

#[derive(Default)]
struct Queue {
    state: Mutex<Pending>,
    moved: Condvar,
}

#[derive(Default)]
struct Pending {
    /// The commits that are not durable, oldest first. Reads look here before they go to the files.
    commits: Vec<Arc<Changes>>,
    /// The commits whose erasing is not finished. These include all of `commits`.
    unfinished: usize,
    failure: Option<DiskError>,
}

impl Queue {
    fn lock(&self) -> MutexGuard<'_, Pending> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Waits until `is_busy` is false or the disk has failed.
    fn wait(&self, is_busy: impl Fn(&Pending) -> bool) -> Result<(), DiskError> {
        let must_wait = |pending: &mut Pending| pending.failure.is_none() && is_busy(pending);
        let pending = self.moved.wait_while(self.lock(), must_wait);
        pending.unwrap_or_else(PoisonError::into_inner).failure.clone().map_or(Ok(()), Err)
    }
}

impl Pending {
    fn bytes(&self) -> usize {
        self.commits.iter().map(|changes| bytes_in(changes)).sum()
    }

    fn is_full(&self) -> bool {
        self.commits.len() > MAX_PENDING_COMMITS || self.bytes() > MAX_PENDING_BYTES
    }
}

fn bytes_in(changes: &Changes) -> usize {
    changes.values().flatten().map(Bytes::len).sum()
}

impl WriteBehind {
    /// Starts the thread. `disk` must have no uncommitted changes.
    pub fn new(disk: StoreDisk) -> Result<Self, DiskError> {
        let (folder, lookup) = disk.lookup()?;
        let queue = Arc::new(Queue::default());
        let (sender, waiting) = mpsc::channel();
        let shared = queue.clone();
        let thread = thread::Builder::new()
            .name("disk".into())
            .spawn(move || write(disk, &shared, &waiting))
            .map_err(|error| DiskError(format!("cannot start the disk's thread: {error}")))?;
        let thread = Some((sender, thread));
        Ok(Self { folder, lookup, changes: Changes::new(), queue, failure: None, thread })
    }

    /// Hands over the changes since the last commit. `durable` runs on the disk's thread, after that
    /// of every earlier commit. This waits only if the disk is far behind.
    pub fn commit_then(&mut self, durable: Durable) -> Result<(), DiskError> {
        self.failure().map_or(Ok(()), Err)?;
        self.queue.wait(Pending::is_full)?;
        let mut pending = self.queue.lock();
        pending.commits.push(Arc::new(std::mem::take(&mut self.changes)));
        pending.unfinished += 1;
        drop(pending);
        // A thread that has ended has left its failure, which the next call reports.
        if let Some((sender, _)) = &self.thread {
            drop(sender.send(durable));
        }
        Ok(())
    }

    /// The bytes of the values that the files may not have yet.
    pub fn unwritten(&self) -> usize {
        self.queue.lock().bytes() + bytes_in(&self.changes)
    }

    /// Waits until every commit that was handed over is finished.
    pub fn drain(&self) -> Result<(), DiskError> {
        self.queue.wait(|pending| pending.unfinished > 0)
    }

    /// The newest change of `key` that the files may not have.
    fn changed(&self, key: &str) -> Option<Option<Bytes>> {
        let pending = self.queue.lock();
        let handed_over = pending.commits.iter().rev().map(Arc::as_ref);
        [&self.changes].into_iter().chain(handed_over).find_map(|changes| changes.get(key).cloned())
    }

    /// Only this owner changes keys, so one that has no pending change stays where it is meanwhile.
    fn read(&self, key: &str) -> Result<Option<Bytes>, StoreError> {
        if let Some(value) = self.changed(key) {
            return Ok(value);
        }
        match self.lookup.place(key) {
            Some(Place::Inline(_)) => self.lookup.read(key),
            Some(Place::Packed(extent)) => packs::read(&self.folder, key, extent).map(Some),
            None => Ok(None),
        }
    }

    fn or_fail(&mut self, read: Result<Option<Bytes>, StoreError>) -> Option<Bytes> {
        read.map_err(|error| self.fail(to_disk_error(error))).unwrap_or_default()
    }
}

/// The disk's thread. It ends with the first failure, and runs nothing that waited behind that.
fn write(mut disk: StoreDisk, queue: &Queue, waiting: &mpsc::Receiver<Durable>) {
    while let Ok(first) = waiting.recv() {
        let batch: Vec<_> = [first].into_iter().chain(waiting.try_iter()).collect();
        let count = batch.len();
        let commits = queue.lock().commits[..count].to_vec();
        // A value that a later commit of the batch replaces or removes is never written.
        let merged: BTreeMap<_, _> = commits.iter().flat_map(|changes| changes.iter()).collect();
        for (key, value) in merged {
            match value {
                Some(value) => disk.put(key, value.clone()),
                None => disk.remove(key),
            }
        }
        drop(commits);
        let release = || {
            let written: Vec<_> = queue.lock().commits.drain(..count).collect();
            queue.moved.notify_all();
            batch.into_iter().for_each(|durable| durable());
            drop(written);
        };
        // The owner must not wait for ever for a thread that has panicked.
        let outcome = catch_unwind(AssertUnwindSafe(|| disk.commit_then(release)))
            .unwrap_or_else(|_| Err(DiskError("the disk's thread panicked".into())));
        let mut pending = queue.lock();
        pending.unfinished -= count;
        pending.failure = outcome.err();
        queue.moved.notify_all();
        if pending.failure.is_some() {
            return;
        }
    }
}

impl Disk for WriteBehind {
    fn get(&mut self, key: &str) -> Option<Bytes> {
        self.or_fail(self.read(key))
    }

    fn salvage(&mut self, key: &str) -> Option<Bytes> {
        match (self.read(key), self.lookup.place(key)) {
            (
                Err(StoreError::Damaged(pack) | StoreError::Unreadable(pack)),
                Some(Place::Packed(_)),
            ) => {
                crate::packs::note_damage(&pack, key);
                self.remove(key);
                None
            }
            (read, _) => self.or_fail(read),
        }
    }

    fn keys(&mut self, prefix: &str) -> Vec<String> {
        // The lock keeps a commit from leaving the queue after the index was read without it.
        let pending = self.queue.lock();
        let mut keys: BTreeSet<_> = self.lookup.keys(prefix).into_iter().collect();
        for changes in pending.commits.iter().map(Arc::as_ref).chain([&self.changes]) {
            let from = changes.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
            for (key, value) in from.take_while(|(key, _)| key.starts_with(prefix)) {
                match value {
                    Some(_) => keys.insert(key.clone()),
                    None => keys.remove(key),
                };
            }
        }
        keys.into_iter().collect()
    }

    fn put(&mut self, key: &str, value: Bytes) {
        self.changes.insert(key.into(), Some(value));
    }

    fn remove(&mut self, key: &str) {
        self.changes.insert(key.into(), None);
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        self.commit_then(Box::new(|| ()))?;
        self.drain()
    }

    fn fail(&mut self, error: DiskError) {
        self.failure.get_or_insert(error);
    }

    fn failure(&self) -> Option<DiskError> {
        self.failure.clone().or_else(|| self.queue.lock().failure.clone())
    }
}

impl Drop for WriteBehind {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.thread.take() {
            drop(sender);
            drop(thread.join());
        }
    }
}

#[cfg(test)]
mod tests;

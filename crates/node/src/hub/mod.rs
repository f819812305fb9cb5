//! What the node's threads, its schedule and its API share.

mod bulletins;
mod deciding;
pub(crate) mod lanes;
mod view;

pub(crate) use tidewater_clock::unix_ms;
pub(crate) use view::{Approved, NodeView, Stamp};

use crate::{
    Config, Error, Folder, api::Problem, archive::Archive, audit::AuditLog, authorization::Changes,
    fates::fates, kept_store::KeptStore, loaded::Recent, resources, sealer::AgeSealer,
    standing::store,
};
use bulletins::Bulletins;
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, OnceLock},
    time::Duration,
};
use tidewater_base::wipe_deep_stack;
use tidewater_base::{Disk, DiskError, Revision, Roster};
use tidewater_protocol::Resources;
use tokio::sync::watch;

/// The part of a node that outlives rosters.
pub(crate) struct Hub {
    pub folder: Folder,
    pub archive: Archive,
    pub kept: KeptStore,
    pub config: Config,
    pub audit: Arc<AuditLog>,
    pub changes: Arc<Changes>,
    /// The tokens that this process has seen expire, by name and revision. Each says whether its ending is saved.
    pub expired_tokens: Mutex<BTreeMap<(String, Revision), bool>>,
    /// Held while a change that waits for a second person is read and written again. It has those being carried out.
    pub confirming: tokio::sync::Mutex<BTreeMap<tidewater_base::Digest, std::sync::Weak<()>>>,
    pub recent: Recent,
    pub bulletins: Bulletins,
    pub changing_tokens: tokio::sync::Mutex<()>,
    /// Held from reading the orders until a change of one is posted.
    pub ordering: tokio::sync::Mutex<()>,
    /// Held while the staging is checked or changed.
    pub staging: tokio::sync::Mutex<()>,
    /// Set in a test run, whose jobs are terms in force although its own ledger is new.
    pub is_test_run: OnceLock<()>,
    /// Set if the filers' listener takes its connections from the bank's gateways.
    pub visitors: OnceLock<tidewater_net::Visitors>,
    sealer: Mutex<Arc<AgeSealer>>,
    writing: Mutex<()>,
    view: watch::Sender<NodeView>,
    /// Set once, when the node must stop.
    end: watch::Sender<Option<Result<(), Error>>>,
}

impl Hub {
    pub fn sealer(&self) -> Arc<AgeSealer> {
        self.sealer.lock().expect("the lock is not poisoned").clone()
    }

    /// Takes up the recovery keys that the folder has now.
    pub fn read_sealer(&self) -> Result<Arc<AgeSealer>, Problem> {
        let missing =
            || Problem::invalid("keys/recovery.pub is missing; put the bank's keys in it");
        self.folder.recovery_keys().map_err(Problem::invalid)?.ok_or_else(missing)?;
        let sealer =
            Arc::new(AgeSealer::new(&self.folder, &self.config).map_err(Problem::invalid)?);
        *self.sealer.lock().expect("the lock is not poisoned") = sealer.clone();
        Ok(sealer)
    }

    pub fn new(folder: Folder, archive: Archive) -> Result<Self, Error> {
        let mut view = NodeView {
            results: archive.summaries(unix_ms())?.into(),
            fates: archive.transact(fates)?.into(),
            started: Some(std::time::Instant::now()),
            ..NodeView::default()
        };
        let documents = archive.transact(store::all)?;
        view.change_orders(|none| *none = documents);
        let view = watch::Sender::new(view);
        let end = watch::Sender::new(None);
        let ending = end.clone();
        let on_failure = move |cause: DiskError| end_with(&ending, Err(cause.into()));
        let config = folder.config()?;
        Ok(Self {
            sealer: Mutex::new(AgeSealer::new(&folder, &config)?.into()),
            config,
            kept: KeptStore::at(folder.kept_path()),
            audit: AuditLog::new(&folder),
            changes: Changes::new(archive.clone(), on_failure).into(),
            expired_tokens: Mutex::default(),
            confirming: Default::default(),
            recent: Recent::default(),
            bulletins: Bulletins::default(),
            changing_tokens: Default::default(),
            folder,
            archive,
            ordering: Default::default(),
            is_test_run: OnceLock::new(),
            visitors: OnceLock::new(),
            staging: Default::default(),
            writing: Mutex::default(),
            view,
            end,
        })
    }

    pub fn view(&self) -> NodeView {
        self.view.borrow().clone()
    }

    pub fn watch(&self) -> watch::Receiver<NodeView> {
        self.view.subscribe()
    }

    pub fn update(&self, change: impl FnOnce(&mut NodeView)) {
        self.view.send_modify(change);
    }

    /// The first view that satisfies `ready`, or the one at the end of the wait.
    pub async fn view_when(
        &self,
        wait: Duration,
        ready: impl FnMut(&NodeView) -> bool,
    ) -> NodeView {
        let found = tokio::time::timeout(wait, first(self.watch(), ready)).await;
        found.ok().flatten().unwrap_or_else(|| self.view())
    }

    /// Stops the node. The first failure is the one reported, even if a stop was asked for.
    pub fn end(&self, outcome: Result<(), Error>) {
        end_with(&self.end, outcome);
    }

    /// Waits until the node must stop.
    pub async fn ended(&self) {
        // The sender is in `self`, so the wait cannot fail.
        let _ = self.end.subscribe().wait_for(Option::is_some).await;
    }

    pub fn has_ended(&self) -> bool {
        self.end.borrow().is_some()
    }

    pub fn failure(&self) -> Option<Error> {
        self.end.borrow().clone()?.err()
    }

    /// Uses the archive for a request, off the runtime's threads.
    pub async fn with_archive<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> Result<T, DiskError> + Send + 'static,
    ) -> Result<T, Problem> {
        let hub = self.clone();
        blocking(move || work(&hub).map_err(|cause| hub.disk_failed(cause))).await
    }

    /// Uses the archive on this thread. What it changes is durable when this returns.
    pub fn transact<T>(&self, work: impl FnOnce(&mut dyn Disk) -> T) -> Result<T, Problem> {
        self.archive.transact(work).map_err(|cause| self.disk_failed(cause))
    }

    /// What the host can spare now for the sessions of this roster.
    pub fn resources(&self, roster: &Roster) -> Resources {
        resources::measure(&self.folder, &self.config, roster)
    }

    /// The memory in which the node may work on terms and tables.
    pub fn headroom(&self) -> tidewater_protocol::Headroom {
        resources::memory(&self.config).headroom()
    }

    /// Hold this to change both the archive and the view, so that they agree.
    pub fn writing(&self) -> MutexGuard<'_, ()> {
        self.writing.lock().expect("the lock is not poisoned")
    }

    /// Stops the node after a request met a failed disk, and gives that request's refusal.
    pub fn disk_failed(&self, cause: DiskError) -> Problem {
        self.end(Err(cause.into()));
        Problem::interrupted()
    }
}

/// The first value that satisfies `ready`, which is given a copy. Under the channel's lock it could not
/// read the channel again, as a writer may have come between.
async fn first<T: Clone>(
    mut values: watch::Receiver<T>,
    mut ready: impl FnMut(&T) -> bool,
) -> Option<T> {
    loop {
        let value = values.borrow_and_update().clone();
        if ready(&value) {
            return Some(value);
        }
        drop(value);
        values.changed().await.ok()?;
    }
}

fn end_with(end: &watch::Sender<Option<Result<(), Error>>>, outcome: Result<(), Error>) {
    end.send_modify(|end| {
        if !matches!(end, Some(Err(_))) {
            *end = Some(outcome);
        }
    });
}

/// Runs work whose cost grows with its input, so that it never holds up other requests.
pub(crate) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    tokio::task::spawn_blocking(work).await.unwrap_or_else(|_| Err(Problem::interrupted()))
}

/// Runs work that parses a body, off the runtime's threads.
pub(crate) async fn parsing<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    let turn = lanes::Lane::current().parsers.acquire().await;
    let in_turn = move || {
        // The turn lasts as long as the work, even if the request is dropped meanwhile.
        let _turn = turn;
        // A secret key's number is a whole secret by itself, and sorting or hashing leaves copies.
        let outcome = tidewater_base::wiping_stack(work);
        wipe_deep_stack();
        rayon::spawn_broadcast(|_| wipe_deep_stack());
        outcome
    };
    blocking(in_turn).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_waiter_holds_no_lock_while_it_judges_a_value() {
        let sender = watch::Sender::new(0);
        let ready = |value: &u32| {
            let (writer, (done, written)) = (sender.clone(), std::sync::mpsc::channel());
            std::thread::spawn(move || done.send(writer.send_replace(1)));
            written.recv_timeout(Duration::from_secs(60)).expect("the writer gets its turn");
            *value == *sender.borrow()
        };
        assert_eq!(first(sender.subscribe(), ready).await, Some(1));
    }
}

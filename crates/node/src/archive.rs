//! What a node keeps across rosters: their lineage, their results and the standing schedule.

use crate::{
    Error,
    api::{ResultSummary, Submission, Term},
    files::{FORMAT, check_format},
    schedule::Standing,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    path::Path,
    sync::Mutex,
    thread,
    time::{Duration, Instant},
};
use tidewater_base::{Digest, Disk, DiskError, codec};
use tidewater_program::Outcome;
use tidewater_protocol::{Certificate, Proposal};
use tidewater_store::{Store, StoreError};

/// A result in full.
#[derive(Serialize, Deserialize)]
pub(crate) struct Record {
    pub proposal: Proposal,
    pub certificate: Certificate,
    /// With private outputs under their pads.
    pub certified: Outcome,
    /// As this bank may read it.
    pub outcome: Outcome,
    pub submissions: Vec<Submission>,
}

/// The node's own store. Every change is durable when its method returns.
pub(crate) struct Archive {
    disk: Mutex<Box<dyn Disk + Send>>,
}

/// A killed node keeps its lock until its last write to a busy disk has returned.
const LOCK_PATIENCE: Duration = Duration::from_secs(10);

type Result<T> = std::result::Result<T, DiskError>;

impl Archive {
    /// Opens the archive, which also locks the data folder against a second process.
    pub fn open(path: &Path) -> std::result::Result<Self, Error> {
        // It outlives rosters, so its owner is checked against the lineage in it instead.
        let began = Instant::now();
        let store = loop {
            match Store::open(path, Digest::of("tidewater 1 archive", &()), 0) {
                Err(StoreError::InUse(_)) if began.elapsed() < LOCK_PATIENCE => {
                    thread::sleep(LOCK_PATIENCE / 100)
                }
                opened => break opened.map_err(Error::start)?,
            }
        };
        let archive = Self { disk: Mutex::new(Box::new(store.disk("node"))) };
        match archive.get("format")? {
            Some(format) => check_format(format).map_err(|cause| Error::file(path, cause))?,
            None => archive.set("format", Some(&FORMAT))?,
        }
        Ok(archive)
    }

    /// The rosters that this node has served, ending with the one in service.
    pub fn terms(&self) -> Result<Vec<Term>> {
        Ok(self.get("terms")?.unwrap_or_default())
    }

    pub fn set_terms(&self, terms: &[Term]) -> Result<()> {
        self.set("terms", Some(terms))
    }

    /// The roster that this bank last approved. It may have come into service since.
    pub fn approved_term(&self) -> Result<Option<Term>> {
        self.get("approved")
    }

    pub fn set_approved_term(&self, term: &Term) -> Result<()> {
        self.set("approved", Some(term))
    }

    pub fn schedule(&self) -> Result<Option<Standing>> {
        self.get("schedule")
    }

    pub fn set_schedule(&self, schedule: Option<&Standing>) -> Result<()> {
        self.set("schedule", schedule)
    }

    /// Every result's summary, in order.
    pub fn summaries(&self) -> Result<Vec<ResultSummary>> {
        let read = |index| self.get(&format!("summary/{index}")).transpose();
        (0u64..).map_while(read).collect()
    }

    pub fn add_summary(&self, summary: &ResultSummary) -> Result<()> {
        self.set(&format!("summary/{}", summary.index), Some(summary))
    }

    /// A result of an earlier roster. The engine holds those of the roster in service.
    pub fn record(&self, index: u64) -> Result<Option<Record>> {
        self.get(&format!("record/{index}"))
    }

    pub fn add_record(&self, index: u64, record: &Record) -> Result<()> {
        self.set(&format!("record/{index}"), Some(record))
    }

    fn get<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>> {
        let Some(bytes) = self.transact(|disk| disk.get(key))? else { return Ok(None) };
        let corrupt = || DiskError(format!("the archive's entry {key:?} is malformed"));
        codec::decode(&bytes).map(Some).ok_or_else(corrupt)
    }

    fn set<T: Serialize + ?Sized>(&self, key: &str, value: Option<&T>) -> Result<()> {
        match value.map(codec::encode) {
            Some(bytes) => self.transact(|disk| disk.put(key, bytes.into())),
            None => self.transact(|disk| disk.remove(key)),
        }
    }

    /// Commits after reads too, since that is where a failed read shows.
    fn transact<T>(&self, work: impl FnOnce(&mut dyn Disk) -> T) -> Result<T> {
        let mut disk = self.disk.lock().expect("the archive's lock is not poisoned");
        let value = work(disk.as_mut());
        disk.commit().map(|()| value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_waits_for_a_dying_predecessor_and_not_for_a_live_one() {
        let folder = tempfile::tempdir().unwrap();
        let dying = Archive::open(folder.path()).unwrap();
        thread::spawn(move || {
            thread::sleep(Duration::from_millis(300));
            drop(dying);
        });
        let _live = Archive::open(folder.path()).unwrap();
        let refusal = Archive::open(folder.path()).err().unwrap();
        assert!(refusal.to_string().contains("in use by another process"));
    }
}

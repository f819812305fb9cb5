//! The audit log: a line of JSON for each change, each reading of a result and each refused token.

mod chain;
mod verify;

pub use verify::verify_audit_log;

use crate::{Folder, api::AuditEntry};
use chain::{Writer, path_in};
use std::{
    collections::VecDeque,
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};
use tidewater_base::Secrets;

/// Anyone can send a wrong token, so only this many a minute get a line each.
const STRANGERS_A_MINUTE: u64 = 60;
/// The most lines that wait for room on the disk.
const MAX_OVERDUE: usize = 10_000;
/// How much of the log's end the API reads.
const TAIL_BYTES: u64 = 16 << 20;

pub(crate) struct AuditLog {
    folder: Folder,
    writer: Mutex<Option<Writer>>,
    minute: Mutex<Minute>,
    /// Lines that could not be written yet, oldest first.
    overdue: Mutex<VecDeque<AuditEntry>>,
    /// Lines that could not be written at once.
    pub lost: AtomicU64,
    /// Requests refused for their token.
    pub refused: AtomicU64,
}

/// The minute over which wrong tokens are counted.
struct Minute {
    began: Instant,
    strangers: u64,
}

impl Minute {
    fn starting_now() -> Self {
        Self { began: Instant::now(), strangers: 0 }
    }
}

impl AuditLog {
    pub fn new(folder: &Folder) -> Arc<Self> {
        let (folder, writer) = (folder.clone(), Mutex::default());
        let minute = Mutex::new(Minute::starting_now());
        Arc::new(Self {
            folder,
            writer,
            minute,
            overdue: Mutex::default(),
            lost: 0.into(),
            refused: 0.into(),
        })
    }

    /// Writes a line, and says whether that is done with. On a full disk it is written once there is room.
    pub async fn note(self: &Arc<Self>, entry: AuditEntry) -> bool {
        self.note_if(entry, true).await
    }

    /// The same, but that a line which the disk refuses is dropped unless it `stays_true`.
    pub async fn note_if(self: &Arc<Self>, mut entry: AuditEntry, stays_true: bool) -> bool {
        self.refused.fetch_add(matches!(entry.status, 401 | 403).into(), Ordering::Relaxed);
        if entry.who.is_none() {
            let strangers = self.count_stranger();
            match strangers {
                ..STRANGERS_A_MINUTE => {}
                STRANGERS_A_MINUTE => {
                    entry.detail = Some("more in this minute are left out".into())
                }
                _ => return true,
            }
        }
        let audit = self.clone();
        tokio::task::spawn_blocking(move || audit.write_if(entry, stays_true))
            .await
            .unwrap_or(false)
    }

    /// The same on this thread, for a line that no request has caused.
    pub fn write(&self, entry: AuditEntry) -> bool {
        self.write_if(entry, true)
    }

    fn write_if(&self, mut entry: AuditEntry, stays_true: bool) -> bool {
        let mut overdue = self.overdue.lock().expect("the lock is not poisoned");
        entry.time = format!("{:.3}", jiff::Timestamp::UNIX_EPOCH + tidewater_clock::unix());
        let is_strangers = entry.who.is_none();
        overdue.push_back(entry);
        let Err(cause) = self.append(&mut overdue) else { return true };
        self.lost.fetch_add(1, Ordering::Relaxed);
        tracing::warn!(%cause, "a line of the audit log cannot be written");
        if is_strangers || !stays_true || overdue.len() > MAX_OVERDUE {
            overdue.pop_back();
        }
        false
    }

    /// Writes the lines that the disk has refused, if it takes them now.
    pub fn catch_up(&self) {
        // The failure was logged when the line was due.
        drop(self.append(&mut self.overdue.lock().expect("the lock is not poisoned")));
    }

    fn count_stranger(&self) -> u64 {
        let mut minute = self.minute.lock().expect("the lock is not poisoned");
        if minute.began.elapsed() > Duration::from_secs(60) {
            *minute = Minute::starting_now();
        }
        minute.strangers += 1;
        minute.strangers
    }

    /// Has the lines signed with this key from now on. The node gives one before it serves any request.
    pub fn sign_with(&self, secrets: &Secrets) {
        let writer = Writer::new(self.folder.clone(), secrets.clone());
        *self.writer.lock().expect("the lock is not poisoned") = Some(writer);
    }

    fn append(&self, lines: &mut VecDeque<AuditEntry>) -> io::Result<()> {
        let mut writer = self.writer.lock().expect("the lock is not poisoned");
        while let Some(entry) = lines.front() {
            writer
                .as_mut()
                .ok_or(io::Error::other("the node has no key yet"))?
                .append(entry.clone())?;
            lines.pop_front();
        }
        Ok(())
    }

    /// The newest lines, oldest first.
    pub fn last(&self, count: usize) -> io::Result<Vec<AuditEntry>> {
        let (mut tail, path) = (Vec::new(), path_in(&self.folder));
        if path.try_exists()? {
            let mut file = File::open(&path)?;
            file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(TAIL_BYTES)))?;
            file.take(TAIL_BYTES).read_to_end(&mut tail)?;
        }
        // The first line may be cut, and so may one that a power loss tore.
        let lines = tail.rsplit(|byte| *byte == b'\n').flat_map(serde_json::from_slice);
        let mut entries: Vec<_> = lines.take(count).collect();
        entries.reverse();
        Ok(entries)
    }
}

//! The audit log: a line of JSON for each change, each reading of a result and each refused token.

use crate::{Folder, api::AuditEntry};
use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom, Write},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::PathBuf,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

/// Anyone can send a wrong token, so only this many a minute get a line each.
const STRANGERS_A_MINUTE: u64 = 60;
/// How much of the log's end the API reads.
const TAIL_BYTES: u64 = 16 << 20;

pub(crate) struct AuditLog {
    path: PathBuf,
    minute: Mutex<Minute>,
    /// Lines that could not be written.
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
        let path = folder.path().join("audit.log");
        let minute = Mutex::new(Minute::starting_now());
        Arc::new(Self { path, minute, lost: 0.into(), refused: 0.into() })
    }

    /// Writes a line. A full disk costs the line, and not the bank's night.
    pub async fn note(self: &Arc<Self>, mut entry: AuditEntry) {
        self.refused.fetch_add(matches!(entry.status, 401 | 403).into(), Ordering::Relaxed);
        if entry.who.is_none() {
            let strangers = self.count_stranger();
            match strangers {
                ..STRANGERS_A_MINUTE => {}
                STRANGERS_A_MINUTE => {
                    entry.detail = Some("more in this minute are left out".into())
                }
                _ => return,
            }
        }
        entry.time = format!("{:.3}", jiff::Timestamp::UNIX_EPOCH + tidewater_clock::unix());
        let audit = self.clone();
        let written = tokio::task::spawn_blocking(move || audit.append(&entry)).await;
        if let Ok(Err(cause)) = written {
            self.lost.fetch_add(1, Ordering::Relaxed);
            tracing::warn!(%cause, "a line of the audit log is lost");
        }
    }

    fn count_stranger(&self) -> u64 {
        let mut minute = self.minute.lock().expect("the lock is not poisoned");
        if minute.began.elapsed() > Duration::from_secs(60) {
            *minute = Minute::starting_now();
        }
        minute.strangers += 1;
        minute.strangers
    }

    /// The file is opened anew each time, so it can be rotated by renaming it.
    fn append(&self, entry: &AuditEntry) -> io::Result<()> {
        let mut options = File::options();
        let mut file = options.read(true).append(true).create(true).mode(0o600).open(&self.path)?;
        // A full disk or a power loss may have torn the last line, which must not take this one along.
        let mut last = [b'\n'];
        file.read_at(&mut last, file.metadata()?.len().saturating_sub(1))?;
        let start = if last == [b'\n'] { "" } else { "\n" };
        file.write_all(format!("{start}{}\n", serde_json::to_string(entry)?).as_bytes())?;
        if entry.request.starts_with("GET") { Ok(()) } else { file.sync_data() }
    }

    /// The newest lines, oldest first.
    pub fn last(&self, count: usize) -> io::Result<Vec<AuditEntry>> {
        let mut tail = Vec::new();
        if self.path.try_exists()? {
            let mut file = File::open(&self.path)?;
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

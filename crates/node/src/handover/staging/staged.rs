//! The bank's staging: on its disk, checked by the new binary, and in the ledger.
//!
//! Only the disk lets the node run another binary, and only the owner writes that. The ledger can end a
//! staging, so that no backup brings it back, but never starts one.

use super::{
    child::Child,
    contract::{self, CONDITIONS, KEPT_SHARES, Probed},
};
use crate::{
    Folder,
    api::{Code, FORMAT, Problem},
    files::{Versioned, exists, read_json, write_json},
    folder::{
        self,
        release::{self, Unusable},
    },
    hub::{Hub, NodeView, Stamp},
};
use bytes::Bytes;
use rustix::{io::Errno, process::Signal};
use serde::{Deserialize, Serialize};
use std::{
    fs, io,
    os::unix::{fs::MetadataExt, process::ExitStatusExt},
    sync::Arc,
    time::Duration,
};
use tidewater_base::{Manifest, Revision};
use tidewater_protocol::decisions::{Command, Decision, Subject, Value};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    time::{sleep, timeout},
};

/// How often the file, the binary and the ledger are compared.
const PERIOD: Duration = Duration::from_secs(1);
/// A probe reads the whole archive.
const PROBE_PATIENCE: Duration = Duration::from_secs(600);
/// How often a probe must fail before a staging ends. A package may be half unpacked, or the archive busy.
const PROBES: usize = 3;
/// The pause after a probe that came to no verdict. The host may be short of memory.
const RESPITE: Duration = Duration::from_secs(10);
const MAX_OUTPUT: u64 = 1 << 20;

/// The file `staged.json`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Staged {
    pub revision: Revision,
    pub manifest: Manifest,
}

impl Staged {
    pub fn read(folder: &Folder) -> Result<Option<Self>, folder::Error> {
        let path = folder.staged_path();
        exists(&path)?.then(|| read_json::<Versioned<Self>>(&path).map(|it| it.body)).transpose()
    }

    pub fn save(self, folder: &Folder) -> Result<(), Problem> {
        write_json(&folder.staged_path(), &Versioned { format: FORMAT, body: self })
            .map_err(|cause| Problem::new(Code::Conflict, cause))
    }

    pub fn command(self) -> Command {
        Command::Start(Subject::Staging, self.revision, Value::Release(self.manifest))
    }

    /// Whether this decision is on the same release, and stands.
    pub fn is_like(self, decision: Decision) -> bool {
        !decision.ended && decision.value == Value::Release(self.manifest)
    }

    /// Whether this decision has ended or replaced it.
    pub fn is_ended_by(self, decision: Decision) -> bool {
        decision.revision >= self.revision && !self.is_like(decision)
    }
}

/// Removes the staging from the disk, for this cause unless the owner has asked for it.
pub(crate) fn forget(hub: &Hub, cause: Option<String>) -> Result<(), Problem> {
    hub.update(|view| view.release.set_staged(None, cause));
    let path = hub.folder.staged_path();
    match fs::remove_file(&path).and_then(|()| fs::File::open(hub.folder.path())?.sync_all()) {
        Err(cause) if cause.kind() != io::ErrorKind::NotFound => {
            Err(Problem::new(Code::Conflict, folder::Error::io(path, cause)))
        }
        _ => Ok(()),
    }
}

/// What changes with a release's binary. There is none while that is unfit to run.
pub(super) fn stamp(release: u32) -> Option<Stamp> {
    let file = release::binary(release).ok()?.metadata().ok()?;
    Some((file.ino(), file.ctime(), file.ctime_nsec()))
}

/// The lasting state as it is now, for a probe to convert.
pub(super) async fn state(hub: &Hub) -> Result<Bytes, Problem> {
    hub.view().service()?.query(|it, _| it.ledger().lasting_so_far().encode()).await
}

/// A binary that has passed its check.
pub(super) struct Checked {
    pub manifest: Manifest,
    pub stamp: Stamp,
    /// What it has for the owner to do before the switch.
    pub said: Option<String>,
    /// Whether it needs every member to hold every kept night at the switch.
    pub needs_gate: bool,
}

impl Checked {
    pub fn show_in(self, view: &mut NodeView) {
        view.release.set_staged(Some((self.manifest, self.stamp)), None);
        view.release.check_said = self.said;
        view.release.needs_gate = self.needs_gate;
    }
}

/// Has a release's binary check itself against this folder. It is `Unavailable` if the host kept it from a verdict.
pub(super) async fn probe(hub: &Hub, release: u32, state: Bytes) -> Result<Checked, Problem> {
    let unfinished = |cause: &dyn std::fmt::Display| {
        let cause = format_args!("release {release} could not finish its check: {cause}");
        Problem::new(Code::Unavailable, cause)
    };
    let failed = |cause: &dyn std::fmt::Display| {
        Problem::new(
            Code::CheckFailed,
            format_args!("release {release} has failed its check: {cause}"),
        )
    };
    let binary = release::binary(release).map_err(|cause| match cause {
        Unusable::Missing(..) => Problem::invalid(cause),
        _ => failed(&cause),
    })?;
    let stamp = stamp(release).ok_or_else(|| failed(&"its binary is being replaced"))?;
    let started = Child::start(&binary, contract::probe(hub.folder.path()));
    let (mut child, mut input, output, errors) =
        started.map_err(|cause| match Errno::from_io_error(&cause) {
            Some(Errno::NOEXEC | Errno::ACCESS | Errno::PERM | Errno::NOENT) => failed(&cause),
            _ => unfinished(&cause),
        })?;
    let feed = async move { drop(input.write_all(&state).await) };
    let run = async { tokio::join!(feed, read(output), read(errors), child.process.wait()) };
    let ((), output, errors, status) =
        timeout(PROBE_PATIENCE, run).await.map_err(|_| unfinished(&"it did not end"))?;
    let status = status.map_err(|cause| unfinished(&cause))?;
    let was_killed =
        [Signal::KILL, Signal::TERM].iter().any(|it| status.signal() == Some(it.as_raw()));
    match serde_json::from_str::<Probed>(&output) {
        _ if was_killed => Err(unfinished(&status)),
        _ if !status.success() => {
            let cause = errors.trim().trim_start_matches("error: ");
            Err(failed(&format_args!("{cause:.2000} ({status})")))
        }
        Ok(Probed { manifest, conditions }) if manifest.release == release => {
            if let Some(unknown) =
                conditions.iter().find(|name| !CONDITIONS.contains(&name.as_str()))
            {
                return Err(failed(&format_args!(
                    "its switch needs the condition {unknown:.64?}, which this build does not know. Restart \
                     the node on the build of this release that the new package has, and stage again"
                )));
            }
            let needs_gate = conditions.iter().any(|name| name == KEPT_SHARES);
            let said = Some(format!("{:.2000}", errors.trim())).filter(|it| !it.is_empty());
            Ok(Checked { manifest, stamp, said, needs_gate })
        }
        Ok(other) => {
            Err(failed(&format_args!("{} is release {}", binary.display(), other.manifest.release)))
        }
        Err(cause) => Err(failed(&format_args!("it does not say what it is: {cause}"))),
    }
}

async fn read(pipe: impl AsyncRead + Unpin) -> String {
    let mut bytes = Vec::new();
    drop(pipe.take(MAX_OUTPUT).read_to_end(&mut bytes).await);
    String::from_utf8_lossy(&bytes).into()
}

/// How many probes in a row have failed, and how many came to no verdict.
#[derive(Default)]
struct Misses {
    failed: usize,
    unfinished: usize,
}

/// Keeps the disk, the binary and the ledger in step.
pub(crate) async fn keep(hub: Arc<Hub>) {
    let mut misses = Misses::default();
    loop {
        let turn = hub.staging.lock().await;
        if let Err(cause) = attend(&hub, &mut misses).await {
            tracing::debug!(%cause, "the staging is looked at again");
        }
        drop(turn);
        sleep(if misses.unfinished < PROBES { PERIOD } else { RESPITE }).await;
    }
}

async fn attend(hub: &Hub, misses: &mut Misses) -> Result<(), Problem> {
    let unfinished = std::mem::take(&mut misses.unfinished);
    let view = hub.view();
    let decided = view.engine.decisions.latest(&Subject::Staging);
    let post = async |command: Command| match view.engine.active {
        true => view.service()?.command(command.into()).await.map(drop),
        false => Ok(()),
    };
    let staged = match Staged::read(&hub.folder) {
        Err(damaged @ folder::Error::File { .. }) => return forget(hub, Some(damaged.to_string())),
        staged => staged.map_err(Problem::invalid)?,
    };
    let Some(staged) = staged else {
        if view.release.staged.is_some() || view.release.is_checking {
            forget(hub, None)?;
        }
        // The others must not count on a node that would not follow.
        if let Some(Decision { value: Value::Release(next), ended: false, .. }) = decided
            && next.release > view.release.own
            && view.engine.active
        {
            if view.release.unstaged_because.is_none() {
                forget(hub, Some("this folder has no staged.json".into()))?;
            }
            post(Command::End(Subject::Staging)).await?;
        }
        return Ok(());
    };
    let since = decided.filter(|it| it.revision >= staged.revision);
    let release = staged.manifest.release;
    if release <= view.release.own || decided.is_some_and(|it| staged.is_ended_by(it)) {
        return forget(hub, None);
    }
    if view
        .release
        .staged
        .is_none_or(|(it, checked)| it != staged.manifest || Some(checked) != stamp(release))
    {
        let cause = match probe(hub, release, state(hub).await?).await {
            Ok(checked) if checked.manifest == staged.manifest => {
                misses.failed = 0;
                hub.update(|view| checked.show_in(view));
                return Ok(());
            }
            Ok(_) => {
                format!("the binary of release {release} has another rulebook than was staged")
            }
            Err(cause) if cause.code == Code::Unavailable => {
                misses.unfinished = unfinished + 1;
                if misses.unfinished >= PROBES {
                    tracing::warn!(%cause, "the staging stands, and is checked again");
                    hub.update(|view| view.release.check_again(Some(cause.message)));
                }
                return Ok(());
            }
            Err(cause) => cause.message,
        };
        misses.failed = (misses.failed + 1) % PROBES;
        if misses.failed == 0 {
            tracing::error!(%cause, "the staging is ended");
            return forget(hub, Some(cause));
        }
    } else if since.is_none() {
        post(staged.command()).await?;
    }
    Ok(())
}

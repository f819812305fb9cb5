//! This executable's commands, run as their users run them.

use crate::{event::Tables, plan::Plan};
use anyhow::{Result, ensure};
use serde::de::DeserializeOwned;
use serde_json::Value;
use std::{
    fs::{self, DirBuilder},
    io::{self, ErrorKind},
    os::unix::fs::DirBuilderExt,
    path::Path,
    process::Command,
    thread,
    time::Duration,
};

/// The exit codes after which a repeat is of no use.
const INVALID: i32 = 2;
const REFUSED: i32 = 4;
const UNSOUND: i32 = 6;
/// How long one command may wait. It outlives a recorder that is killed by at most so much.
pub(crate) const TIMEOUT_S: &str = "8";

/// A command has failed for good.
pub(crate) struct Refusal {
    /// Whether the request was sound, and the consortium refused it.
    pub closed: bool,
    pub message: String,
}

/// A command in this folder, which answers in JSON.
pub(crate) fn tidewater(folder: &Path) -> Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("-C").arg(folder).arg("--json");
    Ok(command)
}

pub(crate) fn succeed(command: &mut Command) -> Result<Value> {
    let output = command.output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(serde_json::from_slice(&output.stdout)?)
}

/// Runs an outsider's command through these banks' listeners. There is no answer if it is to be tried again.
pub(crate) fn ask<T: DeserializeOwned>(
    command: &mut Command,
    plan: &Plan,
    banks: &[usize],
    folder: &Path,
) -> Result<Option<Result<T, Refusal>>> {
    for bank in banks {
        command.args(["--via", &format!("http://{}", plan.listener(*bank))]);
    }
    let output = command.args(["--timeout", TIMEOUT_S]).output()?;
    let message = String::from_utf8_lossy(&output.stderr).into_owned();
    match output.status.code() {
        Some(0) => Ok(Some(Ok(serde_json::from_slice(&output.stdout)?))),
        Some(code @ (INVALID | REFUSED | UNSOUND)) => {
            Ok(Some(Err(Refusal { closed: code == REFUSED, message })))
        }
        // Only the last such message is kept, for whoever asks why a command never succeeds.
        _ => {
            fs::write(folder.with_extension("error"), message)?;
            thread::sleep(Duration::from_millis(500));
            Ok(None)
        }
    }
}

/// The CSV files that a command has saved.
pub(crate) fn tables_in(folder: &Path) -> Result<Tables> {
    let mut tables = Tables::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if let Some(name) = entry.file_name().to_string_lossy().strip_suffix(".csv") {
            tables.insert(name.to_owned(), fs::read_to_string(entry.path())?);
        }
    }
    Ok(tables)
}

/// Replaces a folder by one with another's files, and none of its subfolders.
pub(crate) fn copy_files(from: &Path, to: &Path) -> Result<()> {
    ignore_absence(fs::remove_dir_all(to))?;
    DirBuilder::new().mode(0o700).create(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        if entry.file_type()?.is_file() {
            fs::copy(entry.path(), to.join(entry.file_name()))?;
        }
    }
    Ok(())
}

pub(crate) fn ignore_absence(removal: io::Result<()>) -> io::Result<()> {
    removal.or_else(|cause| if cause.kind() == ErrorKind::NotFound { Ok(()) } else { Err(cause) })
}

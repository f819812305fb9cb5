//! Who may read a bank's secret files, and the command that can stand in for its key file.

use crate::{Error, files};
use rustix::process::geteuid;
use std::{
    fs::{self, Permissions},
    io::Read,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::Path,
    process::{Command, Stdio},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};
use tidewater_base::Secrets;
use zeroize::Zeroizing;

/// What a key's text starts with. The digit is the version of its format.
pub const KEY_PREFIX: &str = "tidewater-secret-key-1-";

/// The bits of a file's mode.
pub const GROUP: u32 = 0o070;
/// The bit that lets the file's group write.
pub const GROUP_WRITE: u32 = 0o020;
const OTHERS: u32 = 0o007;
const OTHERS_WRITE: u32 = 0o002;

/// How long a command such as `key_command` may take, and how much it may print.
pub(crate) const COMMAND_PATIENCE: Duration = Duration::from_secs(60);
const COMMAND_BYTES: usize = 16 << 10;

/// Takes these rights from a file's group, if this user owns the file and may change it. A
/// container's volume can give the group access to every file, each time that it is mounted.
pub fn withdraw(path: &Path, rights: u32) {
    let Ok(file) = fs::metadata(path) else { return };
    let mode = file.mode() & 0o7777;
    if file.uid() != geteuid().as_raw() || mode & rights == 0 {
        return;
    }
    let changed = fs::set_permissions(path, Permissions::from_mode(mode & !rights));
    if changed.is_ok() {
        tracing::warn!(path = %path.display(), "its group had access, which the node took away");
    }
}

/// Reads a file that only its owner can. One of root's may also be readable by its group, as that is
/// how an administrator hands a secret to a service. A pipe or a terminal keeps nothing to be read.
pub fn read_secret(path: &Path) -> Result<Zeroizing<String>, Error> {
    let metadata = || fs::metadata(path).map_err(|cause| Error::io(path, cause));
    let found = metadata()?;
    if found.is_file() && found.mode() & OTHERS == 0 && !is_private(found.mode(), found.uid()) {
        withdraw(path, GROUP);
    }
    let file = metadata()?;
    if file.is_file() && !is_private(file.mode(), file.uid()) {
        return Err(Error::file(path, "other users have access to it; run chmod 600 on it"));
    }
    files::read_text(path).map(Zeroizing::new)
}

fn is_private(mode: u32, owner: u32) -> bool {
    let forbidden = OTHERS | if owner == 0 { GROUP_WRITE } else { GROUP };
    mode & forbidden == 0
}

/// No error may quote the text, since any part of it may be secret.
pub fn parse_key(text: &str) -> Option<Secrets> {
    tidewater_base::wiping_stack(|| {
        let mut seed = [0; 32];
        hex::decode_to_slice(text.trim().strip_prefix(KEY_PREFIX)?, &mut seed).ok()?;
        Some(Secrets::from_seed(seed))
    })
}

/// Refuses a file that grants rights, if every user may change it, or if a stranger has put it there.
pub fn check_not_public(path: &Path) -> Result<(), Error> {
    let file = fs::metadata(path).map_err(|cause| Error::io(path, cause))?;
    if file.mode() & OTHERS_WRITE != 0 {
        return Err(Error::file(
            path,
            "every user can change it; check it, and run chmod 600 on it",
        ));
    }
    let folder = path.parent().and_then(|folder| fs::metadata(folder).ok());
    let is_ours = [0, geteuid().as_raw()].contains(&file.uid());
    if !is_ours && folder.is_none_or(|folder| folder.uid() != file.uid()) {
        let cause = "another user owns it; check it, and give it to the node's user";
        return Err(Error::file(path, cause));
    }
    Ok(())
}

/// Refuses to run a command from a file that another user could have written.
pub fn check_author(settings: &Path, setting: &str) -> Result<(), Error> {
    withdraw(settings, GROUP_WRITE);
    let file = fs::metadata(settings).map_err(|cause| Error::io(settings, cause))?;
    let is_ours = [0, geteuid().as_raw()].contains(&file.uid());
    if !is_ours || file.mode() & (GROUP_WRITE | OTHERS_WRITE) != 0 {
        let cause = format!(
            "another user can change it, so its {setting} is not run. Run this as the file's owner, or \
             run chmod 600 on it"
        );
        return Err(Error::file(settings, cause));
    }
    Ok(())
}

/// Runs `command` in the bank's folder, and returns the keys that it prints, one on each line.
///
/// A failure is not the folder's fault, so a service manager starts the node again.
pub fn fetch_keys(command: &str, folder: &Path) -> Result<Vec<Secrets>, Error> {
    let failed = |cause: &str| Error::KeyCommand(cause.to_owned());
    let printed = run(command, folder, COMMAND_PATIENCE).map_err(|cause| failed(&cause))?;
    let lines = str::from_utf8(&printed).unwrap_or_default().lines();
    let keys: Option<Vec<_>> =
        lines.filter(|line| !line.trim().is_empty()).map(parse_key).collect();
    keys.filter(|keys| !keys.is_empty()).ok_or_else(|| {
        failed(&format!("must print only keys, each a line of {KEY_PREFIX} and 64 hex digits"))
    })
}

/// What a command prints. Its errors are dropped, since they may quote a secret.
pub(crate) fn run(
    command: &str,
    folder: &Path,
    patience: Duration,
) -> Result<Zeroizing<Vec<u8>>, String> {
    let mut shell = Command::new("/bin/sh");
    shell.args(["-c", command]).current_dir(folder);
    shell.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null());
    let mut child = shell.spawn().map_err(|cause| format!("did not start: {cause}"))?;
    let mut output = child.stdout.take().expect("it is piped").take(COMMAND_BYTES as u64);
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        // With room for all, so that no copy is left behind by growing.
        let mut printed = Zeroizing::new(Vec::with_capacity(2 * COMMAND_BYTES));
        drop(output.read_to_end(&mut printed));
        drop(sender.send(printed));
    });
    let deadline = Instant::now() + patience;
    let printed = receiver.recv_timeout(patience);
    while Instant::now() < deadline && matches!(child.try_wait(), Ok(None)) {
        thread::sleep(Duration::from_millis(5));
    }
    drop(child.kill());
    match (printed, child.wait()) {
        (Ok(printed), Ok(status)) if status.success() => Ok(printed),
        _ if Instant::now() >= deadline => Err(format!("took over {} s", patience.as_secs())),
        (_, Ok(status)) => Err(format!("ended with {status}")),
        (_, Err(cause)) => Err(format!("failed: {cause}")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_root_may_share_a_secret_with_a_group_and_only_for_reading() {
        let modes = [0o600, 0o440, 0o660, 0o604];
        assert_eq!(modes.map(|mode| is_private(mode, 0)), [true, true, false, false]);
        assert_eq!(modes.map(|mode| is_private(mode, 1000)), [true, false, false, false]);
    }

    #[test]
    fn roots_own_read_leaves_a_services_access() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::set_permissions(&file, Permissions::from_mode(0o640)).unwrap();
        read_secret(file.path()).unwrap();
        let left = if geteuid().is_root() { 0o640 } else { 0o600 };
        assert_eq!(fs::metadata(&file).unwrap().mode() & 0o777, left);
    }

    #[test]
    fn a_command_that_hangs_fails_or_prints_something_else_is_named_and_never_quoted() {
        let here = Path::new(".");
        assert!(
            run("exec sleep 30", here, Duration::from_millis(50)).unwrap_err().contains("took")
        );
        let failure = |command| fetch_keys(command, here).err().unwrap().to_string();
        assert!(failure("echo hush >&2; exit 3").contains("exit status: 3"));
        for command in ["true", "echo hush", "yes hush"] {
            let message = failure(command);
            assert!(message.starts_with("key_command") && !message.contains("hush"), "{message}");
        }
    }
}

//! Runs the binary of the folder's release, if that is another than this one.
//!
//! This comes before the arguments are parsed, as the other release may have other ones.

use crate::{context::utc, failure::Kind};
use anyhow::{Error, Result};
use std::{
    env,
    ffi::{OsStr, OsString},
    os::unix::{ffi::OsStrExt, process::CommandExt},
    path::{Path, PathBuf},
    process::Command,
};
use tidewater_api::{Planned, Readiness, Status};
use tidewater_base::Manifest;
use tidewater_folder::{
    Folder,
    release::{self, Unusable},
};
use tidewater_protocol::release_number;
use tidewater_tables::Source;

/// The release that this process was started as. A binary that is another must not pass the command on again.
const CHOSEN: &str = "TIDEWATER_CHOSEN_RELEASE";
/// A folder is ours if it has one of these. Any other may have a file `release` for reasons of its own.
const MARKS: [&str; 4] = ["node.toml", "filer.json", "reader.json", "publisher.json"];

/// Returns if this is the binary to run.
pub fn choose() -> Result<()> {
    // A package may replace the file later.
    drop(release::running());
    let arguments = Vec::from_iter(env::args_os().skip(1));
    // A reader's folder may stay with an earlier release, which would not know how a later one has cleaned its keys.
    let is_for_any_folder = |[first, second]: &[OsString; 2]| {
        (first == "upgrade" && (second == "probe" || second == "test-run"))
            || (first == "reader" && second == "label")
    };
    let named = folder_in(&arguments).or_else(|| env::var_os("TIDEWATER_FOLDER").map(Into::into));
    let (folder, own) = (named.unwrap_or_else(|| ".".into()), release_number());
    let bank = Folder::at(&folder);
    let of_roster = || release::of_roster(&bank.roster_path());
    // Before releases could stage, neither file named one.
    let unnamed = || bank.roster_path().exists().then_some(release::CONVERTER);
    let wanted = release::of(&folder).or_else(of_roster).or_else(unnamed);
    let Some(wanted) = wanted.filter(|wanted| *wanted != own) else { return Ok(()) };
    // The roster decides. Release 5 takes no later release from it, in `join` or in a node that waits for that.
    let is_waiting = |word: &OsString| word == "node" && !bank.archive_path().exists();
    let is_joining = wanted < own
        && arguments.iter().any(|word| word == "join" || is_waiting(word))
        && bank.config_path().exists()
        && !bank.roster_path().exists();
    if is_joining
        || arguments.array_windows().any(is_for_any_folder)
        || !MARKS.iter().any(|mark| folder.join(mark).exists())
    {
        return Ok(());
    }
    // The release before this one knows what earlier ones lack, and passes the command on. If a package has dropped
    // the folder's release, the next finds out whether it is in service.
    let is_installed = |it: &u32| !matches!(release::binary(*it), Err(Unusable::Missing(..)));
    match if wanted > own { Some(wanted) } else { (wanted..own).rfind(is_installed) } {
        Some(chosen) if env::var(CHOSEN).is_ok_and(|it| it == chosen.to_string()) => {
            let path = release::binary(chosen)?;
            let cause =
                format!("{} is release {own}; install release {chosen} there", path.display());
            Err(Kind::Failed.because(cause))
        }
        Some(chosen) => Err(run(chosen, arguments)),
        None => Ok(()),
    }
}

/// Refuses to wait for a node that has missed a switch, and will not follow it until its owner stages the release.
pub fn refuse_outdated(status: &Status) -> Result<()> {
    let upgrade = &status.upgrade;
    let may_follow = upgrade.staged_here || upgrade.is_checking;
    match upgrade.next.filter(|_| status.readiness == Readiness::Outdated && !may_follow) {
        None => Ok(()),
        Some(Manifest { release, version, .. }) => Err(Kind::Outdated.because(format!(
            "the other banks have switched to release {release} ({version}), which this folder has not \
             staged. Install it, run `tidewater upgrade stage {release}`, and repeat this command"
        ))),
    }
}

/// Replaces this process with a release's binary, or says why not. No such failure exits with 2, after
/// which a service manager would leave the node down although the package may yet come.
pub fn run(release: u32, arguments: impl IntoIterator<Item = OsString>) -> Error {
    let cause = match release::binary(release) {
        Ok(path) => {
            Command::new(path).args(arguments).env(CHOSEN, release.to_string()).exec().to_string()
        }
        Err(cause) => cause.to_string(),
    };
    Kind::Failed.because(format!("this folder needs release {release}: {cause}"))
}

/// Gives a folder that names no release to this one, so that installing the next changes nothing.
pub fn claim(folder: &Path) -> Result<()> {
    if release::of(folder).is_none() {
        release::set(folder, release_number())?;
    }
    Ok(())
}

/// Gives a client's folder of an earlier release to this one, which its members are proven to serve.
pub fn advance(folder: &Path) -> Result<()> {
    if release::of(folder).is_some_and(|release| release < release_number()) {
        release::set(folder, release_number())?;
    }
    Ok(())
}

/// The newest later release here that can be a client of this one. A package has few.
fn client_of(served: Manifest) -> Option<u32> {
    let later = release_number() + 1..release_number() + 100;
    later.rev().find(|it| {
        (served.clients_from..=served.release).contains(it) && release::binary(*it).is_ok()
    })
}

/// Gives a client's folder to a binary that this proven release serves, and runs the command again with
/// that. It returns nothing if none is installed.
pub fn follow(folder: &Path, served: Manifest) -> Option<Error> {
    client_of(served).map(|next| move_to(folder, next))
}

/// The same for a new client whose members still run the release before this one. It follows them back here.
pub fn go_back(folder: &Path) -> Option<Error> {
    let earlier = release_number() - 1;
    release::binary(earlier).ok()?;
    eprintln!(
        "The members still run an earlier release, so this folder does too until they switch."
    );
    Some(move_to(folder, earlier))
}

fn move_to(folder: &Path, next: u32) -> Error {
    match release::set(folder, next) {
        Err(cause) => cause.into(),
        Ok(()) if Source::has_drained_any() => Kind::Unavailable.because(format!(
            "this folder has moved to release {next} since this command read its pipe; run it again"
        )),
        Ok(()) => run(next, env::args_os().skip(1)),
    }
}

/// Tells a client's operator of a release that needs another package.
pub fn warn_of(Planned { manifest, at_unix_s }: Planned) {
    if manifest.clients_from > release_number() && client_of(manifest).is_none() {
        let when = at_unix_s.map(|at| format!(" at {}", utc(at))).unwrap_or_default();
        eprintln!(
            "warning: a member says that the consortium will switch to version {}{when}; install it before then",
            manifest.version
        );
    }
}

/// The last folder that these arguments name.
fn folder_in(arguments: &[OsString]) -> Option<PathBuf> {
    let mut words = arguments.iter().map(|word| word.as_bytes()).take_while(|word| *word != b"--");
    let mut folder = None;
    while let Some(word) = words.next() {
        let joined =
            [&b"--folder="[..], b"-C=", b"-C"].into_iter().find_map(|it| word.strip_prefix(it));
        folder =
            if word == b"--folder" || word == b"-C" { words.next() } else { joined.or(folder) };
    }
    folder.map(|bytes| OsStr::from_bytes(bytes).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_folder_is_found_in_each_spelling() {
        let found = |line: &str| folder_in(&Vec::from_iter(line.split(' ').map(Into::into)));
        for line in [
            "-C a node",
            "node -Ca",
            "-C=a node",
            "status --folder a --wait",
            "--folder=a verify -- -Cb",
        ] {
            assert_eq!(found(line), Some("a".into()), "{line}");
        }
        assert_eq!(found("status --wait"), None);
    }
}

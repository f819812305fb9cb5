//! Which release a folder belongs to, and where that release's binary is. Every release does this alike.
//!
//! The file `release` holds one number. Release N's binary is `../N/tidewater`, beside the running one's folder.

use crate::{Error, files::write_text};
use std::{
    env,
    fs::{self, Metadata},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::LazyLock,
};

/// The release whose binary converts the folders of all releases before it. Every later package has it.
pub const CONVERTER: u32 = 6;
const FILE: &str = "release";
const WRITABLE_BY_GROUP: u32 = 0o020;
const WRITABLE_BY_ALL: u32 = 0o002;
/// In such a folder, as in `/tmp`, nobody can replace another's entry.
const STICKY: u32 = 0o1000;

/// The release of a bank's or a client's folder, if it names one that this user can read.
pub fn of(folder: &Path) -> Option<u32> {
    fs::read_to_string(folder.join(FILE)).ok()?.trim().parse().ok()
}

/// The release that wrote a roster's file, if it says.
pub fn of_roster(path: &Path) -> Option<u32> {
    let file = tidewater_tables::Source::open(path).ok()?;
    let file: serde_json::Value = serde_json::from_str(&file.text().ok()?).ok()?;
    file.get(FILE)?.as_u64()?.try_into().ok()
}

/// Gives a folder to a release.
pub fn set(folder: &Path, release: u32) -> Result<(), Error> {
    write_text(&folder.join(FILE), &format!("{release}\n"))
}

/// Why a release's binary is not to be run.
#[derive(Debug, thiserror::Error)]
pub enum Unusable {
    /// There is none.
    #[error("release {0} is not installed: there is no {path}", path = .1.display())]
    Missing(u32, PathBuf),
    /// A stranger could have put it there.
    #[error(
        "{} must belong to root or to this binary's owner, and be writable by nobody else", .0.display()
    )]
    Exposed(PathBuf),
    /// The system does not say.
    #[error("cannot examine {}: {cause}", .0.display(), cause = .1)]
    Io(PathBuf, io::Error),
}

/// This process's binary and its metadata, as they were when this was first asked. A package may replace it later.
pub fn running() -> Result<&'static (PathBuf, Metadata), Unusable> {
    static RUNNING: LazyLock<io::Result<(PathBuf, Metadata)>> = LazyLock::new(|| {
        let path = env::current_exe()?.canonicalize()?;
        Ok((path.clone(), path.metadata()?))
    });
    RUNNING.as_ref().map_err(|cause| Unusable::Io("this binary".into(), cause.kind().into()))
}

/// The binary of a release, if only those who could replace this one can have put it there.
pub fn binary(release: u32) -> Result<PathBuf, Unusable> {
    let (own, rights) = running()?;
    beside(own, rights, release)
}

fn beside(own: &Path, rights: &Metadata, release: u32) -> Result<PathBuf, Unusable> {
    let package = own.ancestors().nth(2).unwrap_or(Path::new("/"));
    let named = package.join(release.to_string()).join("tidewater");
    let real = named.canonicalize().map_err(|cause| match cause.kind() {
        io::ErrorKind::NotFound => Unusable::Missing(release, named.clone()),
        _ => Unusable::Io(named.clone(), cause),
    })?;
    for path in named.ancestors().chain(real.ancestors()) {
        let file = path.symlink_metadata().map_err(|cause| Unusable::Io(path.into(), cause))?;
        // A group that can write the running binary gains nothing by writing another.
        let trusted = if file.gid() == rights.gid() { rights.mode() } else { 0 };
        let is_guarded = file.mode() & (WRITABLE_BY_ALL | WRITABLE_BY_GROUP & !trusted) == 0
            || file.is_symlink()
            || file.is_dir() && file.mode() & STICKY != 0;
        if !is_guarded || ![0, rights.uid()].contains(&file.uid()) {
            return Err(Unusable::Exposed(path.into()));
        }
    }
    Ok(real)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::{PermissionsExt, symlink};

    #[test]
    fn the_file_is_one_number() {
        let folder = tempfile::tempdir().unwrap();
        set(folder.path(), 6).unwrap();
        let golden = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/golden/frozen"));
        assert_eq!(
            fs::read(folder.path().join(FILE)).unwrap(),
            fs::read(golden.join("release")).unwrap()
        );
        assert_eq!(of(golden), Some(6));
    }

    #[test]
    fn a_binary_that_others_could_have_written_is_not_chosen() {
        let root = tempfile::tempdir().unwrap();
        let at = |path: &str| root.path().join(path);
        let set_mode =
            |path, mode| fs::set_permissions(at(path), fs::Permissions::from_mode(mode)).unwrap();
        let own = at("5/tidewater");
        let chosen = |release| beside(&own, &own.metadata().unwrap(), release);
        for folder in ["5", "6", "7", "open"] {
            fs::create_dir(at(folder)).unwrap();
        }
        for file in ["5/tidewater", "6/tidewater", "open/tidewater"] {
            fs::write(at(file), "").unwrap();
        }
        symlink(at("open/tidewater"), at("7/tidewater")).unwrap();
        ["", "6", "7", "5/tidewater", "6/tidewater", "open/tidewater"]
            .into_iter()
            .for_each(|it| set_mode(it, 0o755));
        set_mode("open", 0o777);
        assert!(chosen(6).is_ok() && matches!(chosen(8), Err(Unusable::Missing(..))));
        assert!(matches!(chosen(7), Err(Unusable::Exposed(_))));
        for (path, mode) in
            [("6/tidewater", 0o775), ("6/tidewater", 0o1757), ("6", 0o757), ("", 0o775)]
        {
            set_mode(path, mode);
            assert!(matches!(chosen(6), Err(Unusable::Exposed(_))), "{path}");
            set_mode(path, 0o755);
        }

        // As pip installs a wheel under umask 002.
        ["", "6", "5/tidewater", "6/tidewater"].into_iter().for_each(|it| set_mode(it, 0o775));
        assert!(chosen(6).is_ok());
        set_mode("6/tidewater", 0o777);
        assert!(matches!(chosen(6), Err(Unusable::Exposed(_))));
    }
}

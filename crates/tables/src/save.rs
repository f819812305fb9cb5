//! Saves a file so that a power loss leaves either the old one or the new one.

use std::{
    fs::{self, DirBuilder, File, Permissions},
    io::{self, Write},
    os::{
        fd::AsFd,
        unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, fchown},
    },
    path::{Path, PathBuf},
};
use tempfile::NamedTempFile;

/// Who may read a saved file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readers {
    /// The file's owner alone.
    Owner,
    /// Whoever the umask allows.
    Usual,
}

/// Replaces a file atomically and durably, and makes its folder if need be.
pub fn save(path: &Path, bytes: &[u8], readers: Readers) -> io::Result<()> {
    DraftFile::write(path, bytes, readers)?.commit()
}

/// A file that is on disk, and has yet to take its name. It is removed unless it does, or is kept.
pub struct DraftFile(Option<(NamedTempFile, PathBuf)>);

impl DraftFile {
    /// Writes what is to replace a file. A pipe or a terminal cannot be replaced, and gets it at once.
    pub fn write(path: &Path, bytes: &[u8], readers: Readers) -> io::Result<Self> {
        // Standard output may be a log that others append to, and has this program's earlier lines.
        if let Some(mut stream) = own_stream(path) {
            io::stdout().flush()?;
            return stream.write_all(bytes).map(|()| Self(None));
        }
        match fs::metadata(path) {
            Ok(found) if !found.is_file() => fs::write(path, bytes).map(|()| Self(None)),
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ if path.as_os_str().as_encoded_bytes().ends_with(b"/") => {
                Err(io::ErrorKind::IsADirectory.into())
            }
            _ => {
                let path = resolved(path);
                Ok(Self(Some((draft(&path, bytes, readers)?, path))))
            }
        }
    }

    /// Gives it to this user and group, which only root can.
    pub fn give_to(&self, user: u32, group: u32) -> io::Result<()> {
        self.0.iter().try_for_each(|(file, _)| fchown(file.as_file(), Some(user), Some(group)))
    }

    /// The folder that it is in, after any links.
    pub fn folder(&self) -> Option<&Path> {
        self.0.as_ref().map(|(_, path)| parent(path))
    }

    /// Gives it its name, durably. If that fails, it can still be kept.
    pub fn commit(&mut self) -> io::Result<()> {
        let Some((file, path)) = self.0.take() else { return Ok(()) };
        if let Err(failed) = file.persist(&path) {
            self.0 = Some((failed.file, path));
            return Err(failed.error);
        }
        File::open(parent(&path))?.sync_all()
    }

    /// Leaves it where it is, if it has not taken its name, and says where that is.
    pub fn keep(self) -> Option<PathBuf> {
        Some(self.0?.0.keep().ok()?.1)
    }
}

fn resolved(path: &Path) -> PathBuf {
    fs::canonicalize(path).unwrap_or_else(|_| path.to_owned())
}

/// A file beside `path`, on disk, that is removed unless it takes that name.
fn draft(path: &Path, bytes: &[u8], readers: Readers) -> io::Result<NamedTempFile> {
    make_folder(parent(path), readers)?;
    let mode = Permissions::from_mode(if readers == Readers::Owner { 0o600 } else { 0o666 });
    let mut file = tempfile::Builder::new().permissions(mode).tempfile_in(parent(path))?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    Ok(file)
}

/// The standard output or error, if the path leads to it, as `/dev/stdout` does.
fn own_stream(path: &Path) -> Option<File> {
    let identity = |found: fs::Metadata| (found.dev(), found.ino());
    let target = identity(fs::metadata(path).ok()?);
    let streams = [io::stdout().as_fd(), io::stderr().as_fd()].map(|fd| fd.try_clone_to_owned());
    let mut streams = streams.into_iter().flatten().map(File::from);
    streams.find(|stream| stream.metadata().is_ok_and(|found| identity(found) == target))
}

/// Makes a folder durably, with any missing parents.
pub fn make_folder(path: &Path, readers: Readers) -> io::Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    make_folder(parent(path), Readers::Usual)?;
    let mode = if readers == Readers::Owner { 0o700 } else { 0o777 };
    DirBuilder::new().recursive(true).mode(mode).create(path)?;
    File::open(parent(path))?.sync_all()
}

fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_replaced_whole_and_never_rewritten_in_place() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("a/b/receipt.json");
        save(&path, b"old", Readers::Usual).unwrap();
        let old = File::open(&path).unwrap();
        save(&path, b"new", Readers::Owner).unwrap();
        assert_eq!(io::read_to_string(old).unwrap(), "old");
        assert_eq!(fs::read(&path).unwrap(), b"new");
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        assert_eq!(fs::read_dir(parent(&path)).unwrap().count(), 1);
    }
}

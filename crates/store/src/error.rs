//! What can go wrong, and what the operator should do about it.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use tidewater_base::Party;

/// Why a data folder cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// Another process has the folder open.
    #[error("{0} is in use by another process. Stop that node, or give this one its own folder")]
    InUse(PathBuf),
    /// The folder was made with another roster.
    #[error(
        "{0} holds the data of another consortium. Start with the roster that it was made with, \
         or use another folder"
    )]
    OtherConsortium(PathBuf),
    /// The folder was made by another member of this consortium.
    #[error(
        "{folder} holds the data of member {owner}, but this is member {me} (counting from 0). \
         Give each member its own folder"
    )]
    OtherMember {
        /// The data folder.
        folder: PathBuf,
        /// The member that made it.
        owner: Party,
        /// The member that tried to open it.
        me: Party,
    },
    /// A later release wrote the folder.
    #[error("{0} is in storage format {1}, which is newer than this program. Upgrade Tidewater")]
    NewerFormat(PathBuf, u32),
    /// Another release wrote the folder.
    #[error(
        "{folder} was written by release {found}, and this program is release {own}. Start it \
         with release {found}, or a later one"
    )]
    OtherRelease {
        /// The data folder.
        folder: PathBuf,
        /// The number of the release that wrote it.
        found: u32,
        /// The number of the release that tried to open it.
        own: u32,
    },
    /// A build with the same release number and other rules wrote the folder.
    #[error(
        "{0} was written under another rulebook than this program's, though by the same release. \
         Start the build that wrote it. If this is that build, test this machine's memory and \
         processor"
    )]
    OtherRules(PathBuf),
    /// A build that was never released wrote the folder.
    #[error(
        "{0} is in storage format 1, which no release reads. Save its results with the build that \
         wrote it, then found the consortium again in empty data folders"
    )]
    UnreleasedFormat(PathBuf),
    /// A file is missing, or does not hold what was written to it.
    #[error(
        "{0} is missing or damaged. Check the disk, then move the data folder away and restore the \
         node"
    )]
    Damaged(PathBuf),
    /// A file's device fails to read a value. It may be damaged, or the fault may pass.
    #[error(
        "{0} cannot be read. Check the disk and start the node again. If that fails too, move the \
         data folder away and restore the node"
    )]
    Unreadable(PathBuf),
    /// The operating system refused a read, a write or a sync.
    #[error("cannot use {0}: {1}. {advice}", advice = advice(.1))]
    Io(PathBuf, io::Error),
}

/// Whether an error is or quotes [`StoreError::Damaged`]. A read that fails is none, as that may pass. A disk's failure is only a text.
pub fn tells_of_damage(error: &impl ToString) -> bool {
    error.to_string().contains("is missing or damaged")
}

pub(crate) type Result<T> = std::result::Result<T, StoreError>;

fn advice(error: &io::Error) -> &'static str {
    match error.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => {
            "Free some space, then start the node again. Nothing that was committed is lost"
        }
        ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem => {
            "Run the node as the folder's owner, on a writable disk"
        }
        _ => "Check the path and the disk, then start the node again",
    }
}

/// Names the file that an error is about.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T> {
        self.map_err(|error| match error.kind() {
            ErrorKind::NotFound | ErrorKind::UnexpectedEof | ErrorKind::InvalidData => {
                StoreError::Damaged(path.into())
            }
            _ => StoreError::Io(path.into(), error),
        })
    }
}

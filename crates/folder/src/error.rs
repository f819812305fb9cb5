//! Why a folder cannot be used.

use std::{fmt::Display, io, path::PathBuf};

/// Why a folder cannot be used. Each message says what to do.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// A file is missing, malformed or unsafe.
    #[error("{}: {cause}", path.display())]
    File {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        cause: String,
    },
    /// A read or a write failed, as on a full disk. It may succeed later.
    #[error("{}: {cause}", path.display())]
    Io {
        /// The file.
        path: PathBuf,
        /// What the system said.
        cause: String,
    },
    /// The command that prints the keys gave none.
    #[error("key_command {0}; run it by hand to see why")]
    KeyCommand(String),
}

impl Error {
    /// What is wrong with a file.
    pub fn file(path: impl Into<PathBuf>, cause: impl Display) -> Self {
        Self::File { path: path.into(), cause: cause.to_string() }
    }

    /// A failed read or write. The folder's contents are at fault only if the file is missing, or is not of
    /// its kind. A service manager leaves the node down for that, and for nothing else.
    pub fn io(path: impl Into<PathBuf>, cause: io::Error) -> Self {
        use io::ErrorKind::{InvalidData, IsADirectory, NotADirectory, NotFound};
        match cause.kind() {
            NotFound | InvalidData | IsADirectory | NotADirectory => Self::file(path, cause),
            _ => Self::Io { path: path.into(), cause: cause.to_string() },
        }
    }
}

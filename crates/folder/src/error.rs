//! Why a folder cannot be used.

use std::{fmt::Display, path::PathBuf};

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
    /// The command that prints the keys gave none.
    #[error("key_command {0}; run it by hand to see why")]
    KeyCommand(String),
}

impl Error {
    /// What is wrong with a file.
    pub fn file(path: impl Into<PathBuf>, cause: impl Display) -> Self {
        Self::File { path: path.into(), cause: cause.to_string() }
    }
}

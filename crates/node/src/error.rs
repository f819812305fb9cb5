//! Why a node cannot start, or had to stop.

use crate::api::{Code, Problem};
use std::{fmt::Display, path::PathBuf};
use tidewater_store::StoreError;

/// Why a node cannot start, or had to stop. Each message says what to do.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The bank's folder cannot be used.
    #[error(transparent)]
    Folder(#[from] tidewater_folder::Error),
    /// The node could not get a socket, a thread or its data folder.
    #[error("{0}")]
    Start(String),
    /// The disk failed. The node sent nothing that depends on what it could not save.
    #[error("the disk failed, and nothing unsaved was sent: {0}")]
    Disk(tidewater_base::DiskError),
    /// The engine found its own work to be wrong.
    #[error("{0}. {advice}", advice = .0.advice())]
    Halted(#[from] tidewater_protocol::Halt),
    /// The machine computes wrongly. The node has touched nothing.
    #[error(transparent)]
    FaultyProcessor(#[from] tidewater_protocol::FaultyProcessor),
    /// One of the node's threads broke an invariant.
    #[error("the {0} thread panicked; this is a bug, and a restart resumes from the last commit")]
    Panic(&'static str),
}

/// Why a node ended without a failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// The node was asked to stop.
    Stopped,
    /// The node was asked to stop, after the consortium had handed over to a roster without this
    /// bank.
    Removed,
    /// The node has given its folder to this release, whose binary is to run now.
    Upgraded(u32),
}

impl From<tidewater_base::DiskError> for Error {
    fn from(cause: tidewater_base::DiskError) -> Self {
        Self::Disk(cause)
    }
}

impl Error {
    pub(crate) fn start(cause: impl Display) -> Self {
        Self::Start(cause.to_string())
    }

    pub(crate) fn file(path: impl Into<PathBuf>, cause: impl Display) -> Self {
        tidewater_folder::Error::file(path, cause).into()
    }

    pub(crate) fn io(path: impl Into<PathBuf>, cause: std::io::Error) -> Self {
        tidewater_folder::Error::io(path, cause).into()
    }

    /// A store that cannot be used is the folder's fault, unless the system refused a read.
    pub(crate) fn store(folder: &crate::Folder, cause: StoreError) -> Self {
        match cause {
            StoreError::Io(..) => Self::start(cause),
            _ => Self::file(folder.path(), cause),
        }
    }
}

/// The answer to a request that the folder has failed. Only what will not pass by itself gets this `code`.
pub(crate) fn folder_problem(cause: impl Into<Error>, code: Code) -> Problem {
    use tidewater_folder::Error::{Io, KeyCommand};
    let cause = cause.into();
    let may_pass = matches!(cause, Error::Folder(Io { .. } | KeyCommand(_)));
    Problem::new(if may_pass { Code::Unavailable } else { code }, cause)
}

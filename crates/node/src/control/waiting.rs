//! The changes that wait for a second person, in the folder `waiting/`.
//!
//! Each has two files: `DIGEST.json` describes it, and `DIGEST.body` is the body of its request. A backup may
//! bring one back, but it then still needs its persons, and tokens of theirs that are in force.

use crate::{
    Error, Folder,
    api::{Code, FORMAT, Problem},
    error::folder_problem,
    files::{self, Versioned},
    folder::private_folder,
};
use serde::{Deserialize, Serialize};
use std::{fs, path::PathBuf};
use tidewater_base::Digest;
use tidewater_tables::{Readers, save};

/// One who has asked for a change, or confirmed it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Voice {
    /// The name of the token, or `owner`.
    pub name: String,
    /// Whose it is. A token that belongs to nobody counts for nobody.
    pub person: Option<String>,
    /// What the ledger knows the token by. The owner has none.
    pub token: Option<Digest>,
}

/// A change that has been asked for.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Waiting {
    pub digest: Digest,
    pub method: String,
    /// The request's path and query.
    pub target: String,
    pub summary: String,
    pub details: String,
    pub layout: Option<String>,
    pub asked_by: Voice,
    pub confirmed_by: Vec<Voice>,
    pub lapses_unix_s: u64,
    /// Whether it is safe to carry out twice.
    pub is_repeatable: bool,
    /// Whether its last confirmation has been given, and it may have taken effect.
    #[serde(default)]
    pub is_begun: bool,
    pub is_done: bool,
}

fn path_of(folder: &Folder, digest: Digest, extension: &str) -> PathBuf {
    folder.path().join(format!("waiting/{digest}.{extension}"))
}

fn unusable(cause: impl Into<Error>) -> Problem {
    folder_problem(cause, Code::Conflict)
}

impl Waiting {
    /// The waiting changes whose files can be read. Any other can be asked for again.
    pub fn all(folder: &Folder) -> Vec<Self> {
        let entries = fs::read_dir(folder.path().join("waiting")).into_iter().flatten().flatten();
        let paths = entries.map(|entry| entry.path());
        let described = paths.filter(|path| path.extension().is_some_and(|end| end == "json"));
        described
            .flat_map(|path| files::read_json(&path))
            .map(|file: Versioned<_>| file.body)
            .collect()
    }

    pub fn save(&self, folder: &Folder) -> Result<(), Problem> {
        let file = Versioned { format: FORMAT, body: self };
        files::write_json(&path_of(folder, self.digest, "json"), &file).map_err(unusable)
    }

    /// Saves it with its request's body, which goes first.
    pub fn save_with(&self, folder: &Folder, body: &[u8]) -> Result<(), Problem> {
        private_folder(&folder.path().join("waiting")).map_err(unusable)?;
        let path = path_of(folder, self.digest, "body");
        save(&path, body, Readers::Owner).map_err(|cause| unusable(Error::io(path, cause)))?;
        self.save(folder)
    }

    pub fn body(&self, folder: &Folder) -> Result<Vec<u8>, Problem> {
        let path = path_of(folder, self.digest, "body");
        fs::read(&path).map_err(|cause| unusable(Error::io(path, cause)))
    }

    pub fn erase(&self, folder: &Folder) -> Result<(), Problem> {
        drop(fs::remove_file(path_of(folder, self.digest, "body")));
        let path = path_of(folder, self.digest, "json");
        fs::remove_file(&path).map_err(|cause| unusable(Error::io(path, cause)))
    }
}

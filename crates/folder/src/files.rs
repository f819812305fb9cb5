//! The public files that members exchange: cards and rosters.

use crate::Error;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};
use tidewater_api::{FORMAT, RosterFile, UPGRADE_FORMAT, check_format};
use tidewater_base::{Card, Roster};
use tidewater_tables::{DraftFile, Readers};

/// A file's contents with the version of their format.
#[derive(Serialize, Deserialize)]
pub struct Versioned<T> {
    /// The version.
    pub format: u32,
    /// The contents.
    #[serde(flatten)]
    pub body: T,
}

/// Reads a card file.
pub fn read_card(path: &Path) -> Result<Card, Error> {
    Ok(read_json::<Versioned<Card>>(path)?.body)
}

/// Reads and validates a roster file.
pub fn read_roster(path: &Path) -> Result<Roster, Error> {
    read_json_up_to::<RosterFile>(path, UPGRADE_FORMAT)?
        .roster()
        .map_err(|cause| Error::file(path, cause))
}

/// Writes a roster file.
pub fn write_roster(path: &Path, roster: &Roster) -> Result<(), Error> {
    write_json(path, &roster_file(roster, None))
}

/// What a roster's file holds. That includes the release that wrote it, which no fingerprint covers: it only
/// tells a new or restored folder which installed binary the consortium runs.
pub fn roster_file(roster: &Roster, at_unix_s: Option<u64>) -> impl Serialize + use<> {
    #[derive(Serialize)]
    struct Marked {
        #[serde(flatten)]
        roster: RosterFile,
        release: u32,
    }
    let roster = RosterFile { at_unix_s, ..roster.into() };
    Marked { roster, release: tidewater_protocol::release_number() }
}

/// Reads a text file.
pub fn read_text(path: &Path) -> Result<String, Error> {
    fs::read_to_string(path).map_err(|cause| Error::io(path, cause))
}

/// Reads a JSON file that names its format.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    read_json_up_to(path, FORMAT)
}

/// Looks at the version first, so that a newer file is not reported as a malformed one.
fn read_json_up_to<T: DeserializeOwned>(path: &Path, newest: u32) -> Result<T, Error> {
    #[derive(Deserialize)]
    struct Head {
        format: u32,
    }
    let text = read_text(path)?;
    let head: Head = serde_json::from_str(&text).map_err(|cause| Error::file(path, cause))?;
    if !(FORMAT..=newest).contains(&head.format) {
        check_format(head.format).map_err(|cause| Error::file(path, cause))?;
    }
    serde_json::from_str(&text).map_err(|cause| Error::file(path, cause))
}

/// Replaces a JSON file, as [`write_text`] does.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<(), Error> {
    let text = serde_json::to_string_pretty(value).expect("our files have text keys");
    write_text(path, &(text + "\n"))
}

/// Replaces a file atomically and durably. Only its owner may read it.
pub fn write_text(path: &Path, text: &str) -> Result<(), Error> {
    let write = || {
        let mut draft = DraftFile::write(path, text.as_bytes(), Readers::Owner)?;
        if let Some((user, group)) = draft.folder().and_then(heir_in) {
            draft.give_to(user, group)?;
        }
        draft.commit()
    };
    write().map_err(|cause| Error::io(path, cause))
}

/// Who gets what root makes in another user's folder. A node of that user could not read it otherwise.
pub(crate) fn heir_in(folder: &Path) -> Option<(u32, u32)> {
    let folder = fs::metadata(folder).ok().filter(|folder| folder.uid() != 0)?;
    rustix::process::geteuid().is_root().then(|| (folder.uid(), folder.gid()))
}

/// Whether something is at this path. A failure to find out is an error, and not a no.
pub fn exists(path: &Path) -> Result<bool, Error> {
    path.try_exists().map_err(|cause| Error::io(path, cause))
}

/// The folders in a folder, in order of their names, but for the one that a file system keeps for root.
pub fn folders_in(parent: &Path) -> Result<Vec<PathBuf>, Error> {
    let mut folders = Vec::new();
    for entry in fs::read_dir(parent).map_err(|cause| Error::io(parent, cause))? {
        let path = entry.map_err(|cause| Error::io(parent, cause))?.path();
        if !path.ends_with("lost+found")
            && exists(&path)?
            && path.metadata().map_err(|cause| Error::io(&path, cause))?.is_dir()
        {
            folders.push(path);
        }
    }
    folders.sort();
    Ok(folders)
}

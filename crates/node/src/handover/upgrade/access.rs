//! Carries an earlier release's tokens and port over.

use super::earlier::Earlier;
use crate::{
    Error, Folder,
    api::FOLDER_TOKEN,
    files, secrets,
    tokens::{TO_IMPORT, path_in},
};
use serde_json::Value;
use tidewater_base::Disk;
use tidewater_protocol::{MAX_IMPORTS, MAX_ORDERS};
use tidewater_upgrade::fourth;

/// Where the earlier releases listened if `node.toml` named no `api`.
const FORMER_API: &str = "127.0.0.1:7401";

/// Notes the named tokens that were in force, for the ledger's one import.
pub(super) fn note_tokens(earlier: &Earlier, disk: &mut dyn Disk) -> Result<(), Error> {
    let path = path_in(earlier.folder);
    // The earlier release took no token from a file that others could have written.
    if !files::exists(&path)? || secrets::check_not_public(&path).is_err() {
        return Ok(());
    }
    let tokens = fourth::tokens(files::read_text(&path)?.as_bytes(), &earlier.logged);
    let tokens = tokens.map_err(|cause| Error::file(&path, cause))?;
    let most = MAX_IMPORTS - MAX_ORDERS - 1;
    if tokens.len() > most {
        let cause =
            format!("an upgrade keeps {most} tokens at most; revoke some with the earlier release");
        return Err(Error::file(path, cause));
    }
    TO_IMPORT.put(disk, &(), &tokens.iter().map(|token| token.digest).collect());
    Ok(())
}

/// Spells out what this release would read otherwise. The earlier one reads both files as before.
pub(super) fn mend_files(folder: &Folder) -> Result<(), Error> {
    if folder.config()?.api.is_none() {
        let path = folder.config_path();
        let text = format!("api = \"{FORMER_API}\"\n{}", files::read_text(&path)?);
        // The file may be mounted read-only, and the node can do without a port.
        if let Err(cause) = files::write_text(&path, &text) {
            tracing::warn!(%cause, "the API has no port now; to keep it, set api = \"{FORMER_API}\"");
        }
    }
    rename_token(folder)
}

/// The name `token` was free, and is now that of the file.
fn rename_token(folder: &Folder) -> Result<(), Error> {
    let path = path_in(folder);
    if !files::exists(&path)? || secrets::check_not_public(&path).is_err() {
        return Ok(());
    }
    let mut file: Value = files::read_json(&path)?;
    let tokens = file.get_mut("tokens").and_then(Value::as_array_mut).into_iter().flatten();
    let mut names = Vec::from_iter(tokens.filter_map(|token| token.pointer_mut("/grant/name")));
    let Some(at) = names.iter().position(|name| **name == FOLDER_TOKEN) else { return Ok(()) };
    let mut new = (2..).map(|number| Value::from(format!("{FOLDER_TOKEN}-{number}")));
    *names[at] = new.find(|new| names.iter().all(|name| **name != *new)).expect("there is no last");
    tracing::warn!(name = %names[at], "the token that was named `token` has a new name");
    Ok(files::write_json(&path, &file)?)
}

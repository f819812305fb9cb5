//! A folder that `--out` fills. It holds one night's files, whatever it held before.

use crate::{
    context::{names, write_file},
    own_books,
};
use anyhow::{Context as _, Result};
use serde_json::Value;
use std::{collections::BTreeMap, fs, io::ErrorKind, path::Path};
use tidewater_api::Evidence;
use tidewater_base::Revision;
use tidewater_program::{ArrayDeclaration, Output, declarations};
use tidewater_protocol::Receipt;
use tidewater_tables::{Readers, lacks_keys, tabulate};

/// The certificate's file in a result's folder.
pub const CERTIFICATE: &str = "certificate.json";
/// The file that holds the certificate with the proposal and outcome that it signs.
pub const EVIDENCE: &str = "evidence.json";
/// The file in which the bank's node vouches for the private tables.
pub const PRIVATE: &str = "private.json";
/// The receipt that the daily job saves beside the result.
pub const RECEIPT: &str = "receipt.json";
/// The bank's report, which the daily job saves beside the result.
pub const REPORT: &str = "report.json";
/// The rows of the bank's report.
pub const REPORT_ROWS: &str = "report.csv";

/// A file of a result.
pub struct Part {
    /// Its name in the folder.
    pub name: String,
    /// Its content.
    pub bytes: Vec<u8>,
    /// Who may read it.
    pub readers: Readers,
}

/// Puts a session's files in a folder, in place of those of any other session. The certificate must
/// be the last of them, so that a folder which is left half written has none.
pub fn replace(folder: &Path, session: &str, parts: &[Part]) -> Result<()> {
    parts.iter().try_for_each(|part| own_books::spare(&folder.join(&part.name)))?;
    let is_new = |name: &String| parts.iter().any(|part| part.name == *name);
    for name in files_of_another(folder, session) {
        if name == CERTIFICATE || !is_new(&name) {
            remove(folder, &name)?;
        }
    }
    let keeps_private = has_labels_beyond(folder, parts);
    let mut parts = parts.iter().filter(|it| !keeps_private || it.readers != Readers::Owner);
    parts.try_for_each(|it| write_file(&folder.join(&it.name), &it.bytes, it.readers))
}

/// Whether the folder has the same result, with secret keys that these private tables lack. Only the book that
/// counted gives those.
fn has_labels_beyond(folder: &Path, parts: &[Part]) -> bool {
    let statement =
        |bytes: &[u8]| Some(serde_json::from_slice::<Value>(bytes).ok()?["statement"].take());
    let saved = |part: &Part| fs::read(folder.join(&part.name)).ok();
    let is_labelled_there = |it: &Part| {
        it.readers == Readers::Owner
            && lacks_keys(&it.bytes)
            && saved(it).is_some_and(|saved| !lacks_keys(&saved))
    };
    let is_same = |it: &Part| {
        it.name == CERTIFICATE
            && saved(it).is_some_and(|own| statement(&own) == statement(&it.bytes))
    };
    parts.iter().any(is_labelled_there) && parts.iter().any(is_same)
}

/// Readies a folder for files that name no session, and removes those of that `kind` which they do not replace.
/// A hidden file lists them, so that none of the user's own goes.
pub fn make_way(folder: &Path, kind: &str, names: &[String], readers: Readers) -> Result<()> {
    names.iter().try_for_each(|name| own_books::spare(&folder.join(name)))?;
    let list = folder.join(format!(".{kind}"));
    let earlier = serde_json::from_slice::<Vec<String>>(&fs::read(&list).unwrap_or_default());
    for name in earlier.unwrap_or_default() {
        if !names.contains(&name) && !name.contains('/') {
            remove(folder, &name)?;
        }
    }
    write_file(&list, &serde_json::to_vec(names)?, readers)
}

/// Puts a program and its tables in a folder, in place of any others.
pub fn replace_terms(folder: &Path, files: &BTreeMap<String, String>) -> Result<()> {
    make_way(folder, "terms", &Vec::from_iter(files.keys().cloned()), Readers::Usual)?;
    files.iter().try_for_each(|(name, text)| {
        write_file(&folder.join(name), text.as_bytes(), Readers::Usual)
    })
}

/// Removes a file, if it is there and is not the user's book by now.
pub fn remove(folder: &Path, name: &str) -> Result<()> {
    let path = folder.join(name);
    if own_books::spare(&path).is_err() {
        return Ok(());
    }
    match fs::remove_file(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("cannot remove {}", path.display())),
    }
}

/// Removes the folder's receipt if it is for a book before this revision.
pub fn remove_earlier_receipt(folder: &Path, revision: Revision) -> Result<()> {
    match serde_json::from_slice::<Receipt>(&fs::read(folder.join(RECEIPT)).unwrap_or_default()) {
        Ok(saved) if saved.statement.revision < revision => remove(folder, RECEIPT),
        _ => Ok(()),
    }
}

/// The receipt and the report of another session, and the files that its evidence names. The user's own
/// are not among them.
fn files_of_another(folder: &Path, session: &str) -> Vec<String> {
    let read = |name| fs::read(folder.join(name)).unwrap_or_default();
    let mut files = Vec::new();
    // The session may be named as NAME@ROSTER.
    let is_meant = |name: &str, roster: &str| {
        let digits = session.strip_prefix(name).and_then(|rest| rest.strip_prefix('@'));
        name == session || digits.is_some_and(|digits| roster.starts_with(digits))
    };
    let signed = ["/statement/session", "/roster"];
    for (pointers, names) in [
        (signed, &[CERTIFICATE][..]),
        (signed, &[RECEIPT]),
        // The file that names the session goes last.
        (["/summary/name", "/summary/roster"], &[REPORT_ROWS, REPORT]),
    ] {
        let saved: Value =
            serde_json::from_slice(&read(names[names.len() - 1])).unwrap_or_default();
        let [name, roster] = pointers.map(|it| saved.pointer(it)?.as_str());
        if name.is_some_and(|name| !is_meant(name, roster.unwrap_or_default())) {
            files.extend(names.iter().map(ToString::to_string));
        }
    }
    if let Ok(Evidence { roster, certificate, proposal, mut outcome, .. }) =
        serde_json::from_slice(&read(EVIDENCE))
        && !is_meant(&certificate.statement.session, &certificate.roster.to_string())
    {
        let banks = roster.roster().map(|roster| names(&roster)).unwrap_or_default();
        // A reader's folder has tables of its own.
        let declared = declarations(&proposal.job.source).unwrap_or_default().reader_outputs;
        let own = declared.into_iter().filter(|_| folder.join(PRIVATE).exists()).map(|output| {
            let ArrayDeclaration { name, axes, scale } = output.array;
            Output { name, axes, scale, private: false, values: Vec::new() }
        });
        outcome.add_outputs(own.collect());
        let tables = tabulate(&proposal.job, &outcome, &banks).into_iter();
        let tables = tables.map(|table| format!("{}.csv", table.name));
        files.extend(tables.filter(|name| !name.contains('/')));
        files.extend([PRIVATE, EVIDENCE].map(String::from));
    }
    files
}

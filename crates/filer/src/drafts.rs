//! What a folder keeps of each book that it has sent: enough to deal it again, and no packet.
//!
//! A carrier can hold a book back and fold it later, and a correction must then undo it. So a draft stays
//! until a receipt shows that it can never count. Its file is named by its revision and its digest, and
//! is encrypted under the filer's key.

use super::{Filer, Night, folder::read_if_there};
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce, aead::Aead};
use serde::{Deserialize, Serialize};
use std::{fs, io, path::PathBuf};
use tidewater_base::{Digest, Revision, codec};
use tidewater_folder::Error;
use tidewater_protocol::filers::Draft;
use tidewater_tables::{Readers, save};

const DOMAIN: &str = "tidewater 3 filer's draft";

/// A book's revision and digest.
pub(super) type DraftName = (Revision, Digest);

#[derive(Serialize, Deserialize)]
pub(super) struct KeptDraft {
    /// The context of the draft's shape. A night that a later roster opens again has another.
    pub context: Digest,
    pub draft: Draft,
    /// The digest of the header that was sent.
    pub header: Digest,
    pub figures: Vec<i128>,
}

impl Filer {
    /// The drafts for a session, also from when an earlier roster had it open.
    pub(super) fn drafts(&self, session: &str) -> Result<Vec<DraftName>, Error> {
        let parse = |entry: &fs::DirEntry| {
            let name = entry.file_name().into_string().ok()?;
            let (revision, book) = name.strip_suffix(".draft")?.split_once('-')?;
            Some((revision.parse().ok()?, serde_json::from_value(book.into()).ok()?))
        };
        let path = self.night_path(session);
        match fs::read_dir(&path).and_then(io::Result::<Vec<_>>::from_iter) {
            Ok(entries) => Ok(entries.iter().filter_map(parse).collect()),
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            Err(cause) => Err(Error::io(path, cause)),
        }
    }

    /// One of those, unless it is damaged, or another command has just erased it.
    pub(super) fn read_draft(
        &self,
        night: &Night,
        name: DraftName,
    ) -> Result<Option<KeptDraft>, Error> {
        let path = self.draft_path(night.name(), name);
        let Some(sealed) = read_if_there(&path)? else { return Ok(None) };
        let open = |domain| self.cipher(domain, name).decrypt(&Nonce::default(), &sealed[..]).ok();
        Ok(match open(DOMAIN) {
            Some(bytes) => codec::decode(&bytes),
            None => self.earlier_draft(night, open),
        })
    }

    /// Saves one durably.
    pub(super) fn keep_draft(
        &self,
        session: &str,
        name: DraftName,
        draft: &KeptDraft,
    ) -> Result<(), Error> {
        let path = self.draft_path(session, name);
        let sealed =
            self.cipher(DOMAIN, name).encrypt(&Nonce::default(), &codec::encode(draft)[..]);
        let sealed = sealed.expect("no book is too long for the cipher");
        save(&path, &sealed, Readers::Owner).map_err(|cause| Error::io(path, cause))
    }

    /// Erases those that no correction can need.
    pub(super) fn erase_drafts(
        &self,
        session: &str,
        is_dead: impl Fn(&DraftName) -> bool,
    ) -> Result<(), Error> {
        self.drafts(session)?.into_iter().filter(is_dead).try_for_each(|name| {
            let path = self.draft_path(session, name);
            match fs::remove_file(&path) {
                // Every job that waits for the night erases them at its end.
                Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(()),
                removed => removed.map_err(|cause| Error::io(path, cause)),
            }
        })
    }

    fn draft_path(&self, session: &str, (revision, book): DraftName) -> PathBuf {
        self.night_path(session).join(format!("{revision}-{book}.draft"))
    }

    /// A book's digest fixes its draft, so each key encrypts one text, and needs no nonce.
    fn cipher(&self, domain: &'static str, name: DraftName) -> ChaCha20Poly1305 {
        ChaCha20Poly1305::new(&self.secrets().derive(domain, &name).into())
    }
}

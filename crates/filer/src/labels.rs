//! A filer's commitments to its figures.
//!
//! Any listener gives a book's label to whoever has the filer's key. So the label's salt comes from a
//! second secret, which no request needs. A label begins with a mark of its salt, by which a folder tells
//! other figures from a book that it cannot compare.

use super::{Filer, Night};
use tidewater_base::{Digest, Revision, Secrets, fresh_entropy};
use tidewater_folder::{Error, files::exists, read_key, write_key};
use tidewater_protocol::Label;

const FILE: &str = "filer.salt";
const MARK_BYTES: usize = 4;

impl Filer {
    /// Makes the second secret, unless the folder has one.
    pub(super) fn make_salt(&self) -> Result<(), Error> {
        let path = self.path().join(FILE);
        if exists(&path)? { Ok(()) } else { write_key(&path, &Secrets::from_seed(fresh_entropy())) }
    }

    /// What stands for a book's digest in the folder. Like a label, it takes the second secret to test a guess at it.
    pub fn conceal(&self, book: Digest) -> Result<Digest, Error> {
        let path = self.path().join(FILE);
        // A folder without that secret makes a new one only when it first sends a book.
        let secret = exists(&path)?.then(|| read_key(&path)).transpose()?;
        let secret = secret.as_ref().unwrap_or(self.secrets());
        Ok(Digest(secret.derive("tidewater 1 filer's book in a diary", &book)))
    }

    /// The label of these figures under this revision.
    pub(super) fn label(
        &self,
        night: &Night,
        revision: Revision,
        figures: &[i128],
    ) -> Result<Digest, Error> {
        let secret = read_key(&self.path().join(FILE))?;
        let salt = Digest(secret.derive("tidewater 3 filer's salt", &(night.proposal(), revision)));
        let mut label = Label::of_book(salt, figures);
        let mark = Digest::of("tidewater 1 salt's mark", &salt);
        label.0[..MARK_BYTES].copy_from_slice(&mark.0[..MARK_BYTES]);
        Ok(label)
    }

    /// Whether a label is of these figures, if this folder can tell.
    pub(super) fn opens(
        &self,
        night: &Night,
        (revision, label): (Revision, Digest),
        figures: &[i128],
    ) -> Result<Option<bool>, Error> {
        if !exists(&self.path().join(FILE))? {
            return Ok(None);
        }
        let own = self.label(night, revision, figures)?;
        Ok((own.0[..MARK_BYTES] == label.0[..MARK_BYTES]).then_some(own == label))
    }
}

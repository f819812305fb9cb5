//! The readers that a filer lets see more than the public result of a night with its book.

use super::{Filer, FilingError, Night};
use std::path::PathBuf;
use tidewater_folder::{Error, files::exists};
use tidewater_program::library::Gets;
use tidewater_tables::{ReaderList, Readers, Source, save, to_csv};

impl Filer {
    /// Allows these, in place of any before.
    pub fn allow(&self, readers: &ReaderList) -> Result<(), Error> {
        let path = self.allowed_path();
        save(&path, &to_csv(readers), Readers::Owner).map_err(|cause| Error::io(path, cause))
    }

    /// Refuses a night that would do more with a book than this filer allows. Its terms can still be read.
    pub fn check_allowed(&self, night: &Night) -> Result<(), FilingError> {
        self.check_readers(night)?;
        self.check_keeping(night)?;
        self.check_floor(night)
    }

    fn check_readers(&self, night: &Night) -> Result<(), FilingError> {
        let path = self.allowed_path();
        let read = || Source::open(&path).and_then(|file| ReaderList::read_saved(&file));
        let allowed = exists(&path)?.then(read).transpose().map_err(|it| Error::file(&path, it))?;
        let allowed = allowed.map_or(Vec::new(), |list| list.0);
        for (reader, gets) in ReaderList::of(night.plan().job()).0 {
            // A blank allows what the pinned program gives, and the nets are no part of that.
            let covers = |may: &Option<Gets>| match gets {
                Some(_) => *may >= gets,
                None => matches!(may, None | Some(Gets::Nets)),
            };
            let is_allowed = allowed.iter().any(|(own, may)| *own == reader && covers(may));
            if gets != Some(Gets::Public) && !is_allowed {
                let what = match gets {
                    Some(Gets::GroupNets) => "the groups' exact nets",
                    Some(_) => "the exact nets",
                    None => "outputs of its own",
                };
                return Err(FilingError::Untrusted(format!(
                    "{} gives {what} to the reader {:?}, so the book was not sent. If you agree, get \
                     the list of readers from the consortium, and run `tidewater filer allow --readers FILE`",
                    night.name(),
                    reader.name
                )));
            }
        }
        Ok(())
    }

    /// No file of a night's terms has this ending, so saving those in the folder allows nobody.
    fn allowed_path(&self) -> PathBuf {
        self.path().join("readers.allowed")
    }
}

//! A filer's folder, beside what [every outsider's](super::outsider) has.
//!
//! | Path | Holds |
//! | --- | --- |
//! | `filer.salt` | The secret that salts its books' labels. |
//! | `layout.txt` | The layout of its books. |
//! | `readers.allowed` | The readers that may get more than a night's public result. |
//! | `nights/<session>/` | The night's terms, the drafts of its books, its receipt, the proof of its seat, and its report. |

use super::{FilingError, Outsider, Role, Stage, Wishes};
use serde::{Deserialize, Serialize};
use std::{
    fs::{self, DirBuilder, File, TryLockError},
    io,
    ops::Deref,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};
use tidewater_api::names::is_plain_name;
use tidewater_base::{Digest, Secrets, fresh_entropy};
use tidewater_folder::Error;
use tidewater_program::library::{ClearingText, without_options};

const NIGHTS: &str = "nights";
const LOCK_POLL: Duration = Duration::from_millis(100);

/// What a filer trusts. None of it may come from a listener.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pins {
    /// The fingerprint of a roster. The filer follows its successors, and never goes back.
    pub roster: Digest,
    /// The [digests](Pins::program) of the programs that it files for.
    pub programs: Vec<Digest>,
    /// What the names of its nights start with.
    pub prefix: String,
}

impl Pins {
    /// The digest of a program's text without its currency, which the layout is held to, or its window.
    /// Nor has it what the clearing job gives to outsiders or keeps: a filer [allows](Filer::allow) those apart.
    /// One pin serves both lengths of the clearing job's text, and its [floor](Filer::allow_floors) is apart too.
    pub fn program(source: &str) -> Digest {
        let simplest = ClearingText::of_source(source).map(|text| text.simplest().source());
        let plain = simplest.unwrap_or_else(|| without_options(source));
        Digest::of("tidewater 1 pinned program", &plain)
    }

    /// The prefix of the members' standing orders for its nights.
    pub fn series(&self) -> String {
        self.prefix.strip_suffix('-').unwrap_or(&self.prefix).into()
    }

    /// Whether a night may have this name.
    pub(super) fn allows(&self, session: &str) -> bool {
        is_plain_name(session) && session.starts_with(&self.prefix)
    }

    pub(super) fn check_name(&self, name: &str) -> Result<(), FilingError> {
        let cause = format!(
            "this filer files only for nights whose names start with {:?}, and {name:?} is none",
            self.prefix
        );
        if self.allows(name) { Ok(()) } else { Err(FilingError::Invalid(cause)) }
    }
}

/// An outsider that files books.
pub struct Filer {
    outsider: Outsider,
}

impl Deref for Filer {
    type Target = Outsider;

    fn deref(&self) -> &Outsider {
        &self.outsider
    }
}

impl Filer {
    /// Makes a new filer's folder, with a fresh key.
    pub fn create(path: &Path, pins: &Pins) -> Result<Self, Error> {
        Self::with_key(path, pins, &Secrets::from_seed(fresh_entropy()))
    }

    /// The same with this key.
    pub fn with_key(path: &Path, pins: &Pins, secrets: &Secrets) -> Result<Self, Error> {
        Outsider::create(path, Role::Filer, pins, secrets)?;
        let filer = Self::open(path)?;
        filer.make_salt().map(|()| filer)
    }

    /// Opens a filer's folder. Other commands may use it at the same time.
    pub fn open(path: &Path) -> Result<Self, Error> {
        Ok(Self { outsider: Outsider::open(path, Role::Filer)? })
    }

    /// Waits for any other filing for this night, and keeps the next out until the file is dropped. One of
    /// two at once could send a lower revision after the other's higher one.
    pub(super) fn lock_night(&self, session: &str, wishes: Wishes) -> Result<File, FilingError> {
        let path = self.night_path(session);
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&path);
        let lock = made.and_then(|()| File::open(&path)).map_err(|it| Error::io(&path, it))?;
        let busy = format!("another command is filing for {session} from this folder");
        loop {
            match lock.try_lock() {
                Ok(()) => return Ok(lock),
                Err(TryLockError::Error(cause)) => return Err(Error::io(path, cause).into()),
                Err(_) if wishes.goes_on(Stage::Finding(&busy)) => thread::sleep(LOCK_POLL),
                Err(_) => return Err(FilingError::NotYet(busy)),
            }
        }
    }

    /// What it trusts.
    pub fn pins(&self) -> Result<Pins, Error> {
        self.read_pins()
    }

    /// Changes that.
    pub fn set_pins(&self, pins: &Pins) -> Result<(), Error> {
        self.write_pins(pins)
    }

    /// Where it keeps the layout of its books.
    pub fn layout_path(&self) -> PathBuf {
        self.path().join("layout.txt")
    }

    /// Where it keeps its newest receipt for a session.
    pub fn receipt_path(&self, session: &str) -> PathBuf {
        self.night_path(session).join("receipt.json")
    }

    /// Where it keeps the proof of how a session ended, and of its seat in it.
    pub fn proof_path(&self, session: &str) -> PathBuf {
        self.night_path(session).join("proof.json")
    }

    pub(super) fn night_path(&self, session: &str) -> PathBuf {
        self.path().join(NIGHTS).join(session)
    }
}

/// A failure to read a file is an error, and not an absence.
pub(super) fn read_if_there(path: &Path) -> Result<Option<Vec<u8>>, Error> {
    match fs::read(path) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        read => read.map(Some).map_err(|cause| Error::io(path, cause)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_program::library::{Disclosure, Floor};

    #[test]
    fn a_pin_covers_its_level_at_any_length_and_floor_and_no_other_text() {
        let plain = ClearingText { has_filers: true, ..ClearingText::default() };
        let long = ClearingText { is_long: true, floor: Floor::Above(100), ..plain };
        let pin = Pins::program(&plain.source());
        assert_eq!(Pins::program(&long.source()), pin);
        assert_ne!(
            Pins::program(&ClearingText { level: Disclosure::Alerts, ..long }.source()),
            pin
        );
        assert_ne!(Pins::program(&long.source().replace("when shows_net", "when notable")), pin);
    }
}

//! One who has a key and no node: its folder, and how it gets an answer out of members' listeners.
//!
//! | Path | Holds |
//! | --- | --- |
//! | `<role>.key` | Its secret key. |
//! | `<role>.json` | Its pins. `roster` is among them for every role. |
//! | `release` | The number of the release whose binary runs in it. |
//! | `listeners.json` | The listeners that it was last given, and those that members have announced. |
//! | `rosters/` | Each roster that it has followed the pinned one to. |

use super::{
    Carrier, FilingError, Stage, Wishes,
    race::Race,
    round::Round,
    setbacks::{Setbacks, not_yet},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    fmt,
    fs::File,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};
use tidewater_api::FORMAT;
use tidewater_base::{Digest, Roster, Secrets};
use tidewater_client::ClientError;
use tidewater_folder::{
    Error,
    files::{Versioned, exists, read_json, write_json},
    private_folder, read_key, write_key,
};
use tidewater_protocol::MAX_DOCUMENT;

/// How long a command that does not wait bears with a listener that needs a moment.
const BUSY: Duration = Duration::from_secs(30);

/// What an outsider does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A filer files books.
    Filer,
    /// A reader fetches results.
    Reader,
    /// A publisher signs a series' tables.
    Publisher,
}

impl Role {
    /// The role of the outsider whose folder this is, if it is one's.
    pub fn of(path: &Path) -> Result<Option<Self>, Error> {
        for role in [Self::Filer, Self::Reader, Self::Publisher] {
            if exists(&role.key_path(path))? {
                return Ok(Some(role));
            }
        }
        Ok(None)
    }

    fn key_path(self, folder: &Path) -> PathBuf {
        folder.join(format!("{self}.key"))
    }

    fn pins_path(self, folder: &Path) -> PathBuf {
        folder.join(format!("{self}.json"))
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Filer => "filer",
            Self::Reader => "reader",
            Self::Publisher => "publisher",
        })
    }
}

/// A filer, a reader or a publisher.
pub struct Outsider {
    path: PathBuf,
    role: Role,
    secrets: Secrets,
}

/// A listener's answer to [`Outsider::seek`].
pub struct Heard<'a, A> {
    /// What it said, on its word alone.
    pub answer: A,
    /// The newest roster that the pinned one is proven to have handed over to.
    pub roster: Roster,
    /// All the listeners.
    pub via: &'a [Carrier],
    /// The place among them of the listener that answered.
    pub at: usize,
}

impl Outsider {
    /// Makes a new folder, around a key from a backup if that is all that it has. The `pins` must have the field `roster`.
    pub fn create(
        path: &Path,
        role: Role,
        pins: &impl Serialize,
        secrets: &Secrets,
    ) -> Result<Self, Error> {
        if let Some(held) = Role::of(path)? {
            // A filer's key alone cannot tell its earlier books, so its whole folder is restored.
            if held == role && role != Role::Filer && !exists(&role.pins_path(path))? {
                let outsider = Self::open(path, role)?;
                return outsider.write_pins(pins).map(|()| outsider);
            }
            return Err(Error::file(path, format!("it already holds a {held}; name a new folder")));
        }
        private_folder(path)?;
        let outsider = Self { path: path.into(), role, secrets: secrets.clone() };
        outsider.write_pins(pins)?;
        write_key(&role.key_path(path), secrets)?;
        Ok(outsider)
    }

    /// Opens a folder. Other processes may use it too.
    pub fn open(path: &Path, role: Role) -> Result<Self, Error> {
        if !exists(&role.key_path(path))? {
            let advice = format!("it is no {role}'s folder; make one with `tidewater {role} init`");
            return Err(Error::file(path, advice));
        }
        Ok(Self { path: path.into(), role, secrets: read_key(&role.key_path(path))? })
    }

    /// Waits for every other caller of this, and keeps them out until the file is dropped.
    pub(super) fn lock_pins(&self) -> Result<File, Error> {
        let key = self.role.key_path(&self.path);
        let locked = File::open(&key).and_then(|file| file.lock().map(|()| file));
        locked.map_err(|cause| Error::io(key, cause))
    }

    /// The outsider's folder.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The outsider's secrets.
    pub fn secrets(&self) -> &Secrets {
        &self.secrets
    }

    /// What it trusts. None of it may come from a listener.
    pub fn read_pins<P: DeserializeOwned>(&self) -> Result<P, Error> {
        Ok(read_json::<Versioned<P>>(&self.role.pins_path(&self.path))?.body)
    }

    /// Changes that.
    pub fn write_pins(&self, pins: &impl Serialize) -> Result<(), Error> {
        write_json(&self.role.pins_path(&self.path), &Versioned { format: FORMAT, body: pins })
    }

    /// The fingerprint of the roster that it trusts. It follows that one's successors.
    pub fn pinned(&self) -> Result<Digest, Error> {
        Ok(self.read_pins::<AnyPins>()?.roster)
    }

    pub(super) fn pin(&self, roster: Digest) -> Result<(), Error> {
        self.write_pins(&AnyPins { roster, ..self.read_pins()? })
    }

    pub(super) fn roster_path(&self, id: Digest) -> PathBuf {
        self.path.join("rosters").join(format!("{id}.json"))
    }

    /// Puts a question to the listeners in turn, until `take` is content with an answer. It follows each
    /// one's rosters first. If it `waits`, it goes round again until enough of them refuse for good.
    pub fn seek<A: Send + 'static, T>(
        &self,
        via: &[Carrier],
        (waits, wishes): (bool, Wishes),
        ask: impl Fn(&Carrier, &Secrets) -> Result<A, ClientError> + Send + Sync + 'static,
        take: impl FnMut(Heard<A>) -> Result<T, FilingError>,
    ) -> Result<T, FilingError> {
        self.seek_signed(via, (waits, wishes), ask, |_| None, take)
    }

    /// The same for answers that name their `signers`. Those of a retired roster are taken last, as its
    /// keys must not speak for a night that the roster in service has run.
    pub(super) fn seek_signed<A: Send + 'static, T>(
        &self,
        via: &[Carrier],
        (waits, wishes): (bool, Wishes),
        ask: impl Fn(&Carrier, &Secrets) -> Result<A, ClientError> + Send + Sync + 'static,
        signers: impl Fn(&A) -> Option<Digest>,
        mut take: impl FnMut(Heard<A>) -> Result<T, FilingError>,
    ) -> Result<T, FilingError> {
        let (via, ask) = (&self.in_own_order(via), Arc::new(ask));
        let (mut setbacks, mut t) = (Setbacks::among(via), via.len());
        let (began, gives_up) = (Instant::now(), &|| wishes.has_given_up());
        let cause = loop {
            let ask = ask.clone();
            let both =
                move |it: &Carrier, own: &Secrets| Ok((it.offer(own)?.epochs, ask(it, own)?));
            let hear = |(at, said): (usize, Result<(Vec<_>, A), _>)| {
                let heard = said.map_err(not_yet).and_then(|(terms, answer)| {
                    Ok(Heard { answer, roster: self.follow(&via[at], &terms)?, via, at })
                });
                (at, heard)
            };
            let mut round =
                Round::new(via, 0..via.len(), &self.secrets, gives_up, both).map(hear).fuse();
            let mut later = Vec::new();
            loop {
                let is_retired =
                    |it: &Heard<A>| signers(&it.answer).is_some_and(|by| by != it.roster.id());
                let (at, heard) = match round.next() {
                    Some(next) if next.1.as_ref().is_ok_and(is_retired) => {
                        later.push(next);
                        continue;
                    }
                    Some(next) => next,
                    None if later.is_empty() => break,
                    None => later.remove(0),
                };
                let taken = heard.and_then(|heard| {
                    t = heard.roster.committee().t();
                    take(heard)
                });
                match taken {
                    Ok(_) | Err(FilingError::Folder(_) | FilingError::Outdated(_)) => return taken,
                    Err(cause) => setbacks.note(at, cause),
                }
            }
            if let Some(cause) = setbacks.verdict(t, tidewater_clock::unix(), wishes, true) {
                break cause;
            }
            let waits = waits || setbacks.is_any_busy() && began.elapsed() < BUSY;
            if !waits || !wishes.goes_on(Stage::Finding(&setbacks.news())) {
                break setbacks.at_the_end(t);
            }
            thread::sleep(setbacks.respite());
        };
        self.check_release(via).and(Err(cause))
    }

    /// The listeners in an order of this filer's own. So filers that were given the same list spread
    /// over it, also once some of its members fail.
    pub fn in_own_order(&self, via: &[Carrier]) -> Vec<Carrier> {
        let key = self.secrets().public_key();
        let mut via = via.to_vec();
        via.sort_by_cached_key(|it| Digest::of("tidewater 1 order of carriers", &(key, it.url())));
        via.dedup_by(|one, other| one.url() == other.url());
        via
    }

    /// A document from the listener at `first`, or from a faster one. It gives nothing for other bytes.
    pub(super) fn download(
        &self,
        source: (&[Carrier], usize),
        path: &str,
        is_its: impl Fn(&[u8]) -> bool + Clone + Send + 'static,
        wishes: Wishes,
    ) -> Result<Option<Vec<u8>>, ClientError> {
        self.download_up_to(MAX_DOCUMENT, source, path, is_its, wishes)
    }

    /// The same for one that may have so many bytes.
    pub(super) fn download_up_to(
        &self,
        len: usize,
        (via, first): (&[Carrier], usize),
        path: &str,
        is_its: impl Fn(&[u8]) -> bool + Clone + Send + 'static,
        wishes: Wishes,
    ) -> Result<Option<Vec<u8>>, ClientError> {
        let get = |carrier: &Carrier| carrier.download(&self.secrets, (path, len), is_its.clone());
        match Race::new(via, first, len as u64, &get).run(&|_| !wishes.has_given_up()) {
            Err(ClientError::Malformed(_)) => Ok(None),
            outcome => Ok(Some(outcome?.1)),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct AnyPins {
    roster: Digest,
    #[serde(flatten)]
    others: serde_json::Map<String, serde_json::Value>,
}

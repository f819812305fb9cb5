//! The data folder as a whole: its lock and its owner.

use crate::error::{At, Result, StoreError};
use crate::released;
use crate::{StoreDisk, files};
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tidewater_base::{Digest, Key, Party, Release};

/// The version of everything in the folder.
const FORMAT: u32 = 4;

const OWNER_FILE: &str = "owner";

/// Whose a store is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Owner {
    /// The fingerprint of the consortium's roster.
    pub roster: Digest,
    /// The member.
    pub me: Party,
    /// The release that writes it. No other may, since it would read the same votes differently.
    pub release: Release,
}

/// An open data folder. It stays locked until this and all its disks are dropped.
pub struct Store {
    pub(crate) folder: PathBuf,
    pub(crate) lock: Arc<File>,
}

impl Store {
    /// Opens the folder of this owner, creating it if needed.
    pub fn open(folder: impl AsRef<Path>, owner: Owner) -> Result<Self> {
        let folder = std::path::absolute(&folder).at(folder.as_ref())?;
        files::make_folder(&folder)?;
        let lock = Arc::new(files::lock(&folder)?);
        match Owner::of(&folder)? {
            Some(found) => found.admit(&folder, owner)?,
            None => claim(&folder, owner)?,
        }
        Ok(Self { folder, lock })
    }

    /// Opens the disk called `name`, which commits independently of the others.
    ///
    /// A disk that cannot be opened reads as empty, and every commit fails with the reason.
    pub fn disk(&self, name: &str) -> StoreDisk {
        StoreDisk::open(&self.folder, name, self.lock.clone(), false)
    }

    /// The same, with a second copy of its index, from which damage to that is mended.
    pub fn lasting_disk(&self, name: &str) -> StoreDisk {
        StoreDisk::open(&self.folder, name, self.lock.clone(), true)
    }
}

/// Records the owner of a new folder. It refuses to adopt disks whose owner is unknown.
fn claim(folder: &Path, owner: Owner) -> Result<()> {
    for entry in fs::read_dir(folder).at(folder)? {
        let entry = entry.at(folder)?;
        let index = entry.path().join(crate::index::FILE);
        // A volume of its own has this folder, which only root may look into.
        let is_foreign = entry.file_name() == "lost+found";
        if !is_foreign
            && !entry.file_type().at(folder)?.is_file()
            && index.try_exists().at(&index)?
        {
            return Err(StoreError::Damaged(folder.join(OWNER_FILE)));
        }
    }
    owner.write(folder)
}

impl Owner {
    /// The owner of the store in `folder`, if there is one. This takes no lock and changes nothing.
    pub fn of(folder: &Path) -> Result<Option<Self>> {
        let path = folder.join(OWNER_FILE);
        if !path.try_exists().at(&path)? {
            return Ok(None);
        }
        let text = fs::read_to_string(&path).at(&path)?;
        let damaged = || StoreError::Damaged(path.clone());
        let field = |name| text.lines().find_map(|line| line.strip_prefix(name));
        let number = |name| field(name).and_then(|digits| digits.parse().ok()).ok_or_else(damaged);
        let digest = |name| Digest::read(&mut field(name).into_iter()).ok_or_else(damaged);

        // The version comes first, because a later format may have other fields.
        let release = match number("format ")? {
            0 => return Err(damaged()),
            1 => return Err(StoreError::UnreleasedFormat(folder.into())),
            FORMAT => Release { number: number("release ")?, rulebook: digest("rulebook ")? },
            other => released::writer_of(other)
                .ok_or_else(|| StoreError::NewerFormat(folder.into(), other))?,
        };
        let is_whole = match text.split_once("check ") {
            Some((body, sum)) => sum.trim_end() == check(body),
            None => released::wrote_no_check(release),
        };
        if !is_whole {
            return Err(damaged());
        }
        let me = number("member ")? as Party;
        Ok(Some(Self { roster: digest("consortium ")?, me, release }))
    }

    pub(crate) fn write(self, folder: &Path) -> Result<()> {
        let Self { roster, me, release: Release { number, rulebook } } = self;
        let text = format!(
            "format {FORMAT}\nconsortium {roster}\nmember {me}\nrelease {number}\nrulebook {rulebook}\n"
        );
        let text = format!("{text}check {}\n", check(&text));
        files::create_whole(folder, OWNER_FILE, |mut file| {
            file.write_all(text.as_bytes())?;
            file.sync_all()
        })
    }

    /// Checks that `comer` is this owner of the store in `folder`.
    pub fn admit(self, folder: &Path, comer: Self) -> Result<()> {
        let folder = folder.into();
        if self.release.number != comer.release.number {
            let found = self.release.number;
            let own = comer.release.number;
            return Err(StoreError::OtherRelease { folder, found, own });
        }
        if self.release.rulebook != comer.release.rulebook {
            return Err(StoreError::OtherRules(folder));
        }
        if self.roster != comer.roster {
            return Err(StoreError::OtherConsortium(folder));
        }
        if self.me != comer.me {
            return Err(StoreError::OtherMember { folder, owner: self.me, me: comer.me });
        }
        Ok(())
    }
}

/// Tells a damaged owner from another one.
fn check(text: &str) -> String {
    format!("{:016x}", u64::from_le_bytes(files::checksum(OWNER_FILE.as_bytes(), text.as_bytes())))
}

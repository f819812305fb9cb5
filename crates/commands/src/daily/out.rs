//! The folder that a daily job's `--out` names.

use super::lock;
use crate::context::write_file;
use anyhow::Result;
use std::{
    fs,
    path::{Path, PathBuf},
};
use tidewater_protocol::orders::NightName;
use tidewater_tables::Readers;

/// The hidden file that names the night whose files the folder has.
const SESSION: &str = ".session";

/// Removes from a folder the files of any night but this one. It is told whether the folder was that night's.
type MakeWay = fn(&Path, &str, bool) -> Result<()>;

/// A folder that holds one night's files, as one run has it.
pub struct OutFolder {
    path: PathBuf,
    night: String,
    make_way: MakeWay,
}

impl OutFolder {
    /// Takes a folder for a night, from any other.
    pub fn claim(path: PathBuf, night: &str, make_way: MakeWay) -> Result<Self> {
        let folder = Self { path, night: night.into(), make_way };
        let _alone = lock(&folder.path)?;
        folder.take(&folder.holder()).map(|()| folder)
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Saves files of this night. It does nothing if a later night's job has taken the folder since.
    pub fn write<T>(&self, save: impl FnOnce(&Path) -> Result<T>) -> Result<Option<T>> {
        let _alone = lock(&self.path)?;
        let holder = self.holder();
        if self.yields_to(&holder) {
            return Ok(None);
        }
        self.take(&holder)?;
        save(&self.path).map(Some)
    }

    /// Whether it is still this night's.
    pub fn is_held(&self) -> bool {
        self.holder() == self.night
    }

    /// Says where the night's files are, or why they are not there.
    pub fn describe(&self) -> String {
        let (holder, path) = (self.holder(), self.path.display());
        match holder == self.night {
            false => format!("Its files are not in {path}, which the job for {holder} has taken."),
            true => format!("Its files are in {path}."),
        }
    }

    fn holder(&self) -> String {
        fs::read_to_string(self.path.join(SESSION)).unwrap_or_default()
    }

    fn yields_to(&self, holder: &str) -> bool {
        let [own, other] = [&*self.night, holder].map(|name| (NightName::of(name).date, name));
        own.0.is_some() && other > own
    }

    fn take(&self, holder: &str) -> Result<()> {
        let is_own = holder == self.night;
        (self.make_way)(&self.path, &self.night, is_own)?;
        if is_own {
            return Ok(());
        }
        write_file(&self.path.join(SESSION), self.night.as_bytes(), Readers::Owner)
    }
}

//! The floors under `concentrated` that a filer files for.
//!
//! No floor reveals only less than another. Without one, the flag shows which groups are held. With one, it
//! shows whether some position is above that amount, so a floor that moved from night to night would find a
//! lone holder's figure. A filer therefore agrees to each. No night settles one for it, since a folder that is put back
//! from a backup would then take a second.

use super::{Filer, FilingError, Night};
use std::path::PathBuf;
use tidewater_folder::{Error, files::exists};
use tidewater_program::library::{ClearingText, Disclosure, Floor};
use tidewater_tables::{Readers, save};

impl Filer {
    /// Allows these floors, in place of any before. A folder from before floors allows only nights with none.
    pub fn allow_floors(&self, floors: &[Floor]) -> Result<(), Error> {
        let path = self.floors_path();
        let text = String::from_iter(floors.iter().map(|floor| format!("{floor}\n")));
        save(&path, text.as_bytes(), Readers::Owner).map_err(|cause| Error::io(path, cause))
    }

    /// Refuses a night with another floor.
    pub(super) fn check_floor(&self, night: &Night) -> Result<(), FilingError> {
        floor_of(night).map_or(Ok(()), |floor| self.check(night.name(), floor))
    }

    fn check(&self, night: &str, floor: Floor) -> Result<(), FilingError> {
        if self.floors()?.contains(&floor) {
            return Ok(());
        }
        let shows = match floor {
            Floor::None => "has no floor under `concentrated`, so it shows which groups are held",
            Floor::Above(_) => {
                &format!("shows in which groups some position is above {floor} in size")
            }
        };
        Err(FilingError::Untrusted(format!(
            "{night} {shows}. This filer has not agreed to that, so the book was not sent. If you \
             agree, run `tidewater filer allow --concentrated-above {floor}`, and back up the folder again"
        )))
    }

    fn floors(&self) -> Result<Vec<Floor>, Error> {
        let path = self.floors_path();
        if !exists(&path)? {
            return Ok(vec![Floor::None]);
        }
        let text = std::fs::read_to_string(&path).map_err(|cause| Error::io(&path, cause))?;
        let floors = text.split_whitespace().map(str::parse).collect::<Result<_, String>>();
        floors.map_err(|cause| Error::file(&path, cause))
    }

    fn floors_path(&self) -> PathBuf {
        self.path().join("floors.txt")
    }
}

/// The night's floor, if its program can have one. Any other program is pinned whole.
fn floor_of(night: &Night) -> Option<Floor> {
    let text = ClearingText::of_source(&night.plan().job().source)?;
    (text.level != Disclosure::Cells).then_some(text.floor)
}

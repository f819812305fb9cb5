//! Finds out which release owns the data folder, and erases what earlier ones have left in it.

use crate::{Error, Folder, archive, files::folders_in};
use std::fs;
use tidewater_base::Release;
use tidewater_folder::release::CONVERTER;
use tidewater_store::{Owner, released};

/// The number of the release that owns the data folder, if it is an earlier one that this one converts.
/// Any other owner but this very build is refused. This only reads.
pub(crate) fn earlier_release(folder: &Folder, own: Release) -> Result<Option<u32>, Error> {
    let path = folder.archive_path();
    let refusal = |cause| Error::store(folder, cause);
    let Some(found) = Owner::of(&path).map_err(refusal)? else { return Ok(None) };
    match found.release.number {
        from @ ..CONVERTER => Err(needs_converter(folder, from, own.number)),
        from if from < own.number => Ok(Some(from)),
        _ => found.admit(&path, archive::owner(own)).map(|()| None).map_err(refusal),
    }
}

fn needs_converter(folder: &Folder, from: u32, own: u32) -> Error {
    let switch = match from < Release::FIRST_TO_STAGE {
        true => String::new(),
        false => format!(
            " If the consortium still runs release {from}, it must first switch with `tidewater upgrade stage \
             {CONVERTER}`."
        ),
    };
    let step = format!(
        "it belongs to release {from}, which only release {CONVERTER} (version 0.5) converts, so nothing was \
         changed.{switch} Install this version's package, which has that binary as ../{CONVERTER}/tidewater. \
         Write {CONVERTER} to the file `release` in the bank's folder, and start the node. Then stage each \
         later release in turn, up to `tidewater upgrade stage {own}`"
    );
    Error::file(folder.data_path(), step)
}

/// Erases the rosters' stores that earlier releases wrote. Every start repeats this, in case the node was killed
/// on the way.
pub(crate) fn erase_earlier_stores(folder: &Folder, own: Release) -> Result<(), Error> {
    for store in folders_in(&folder.data_path())? {
        // A damaged store is reported if it is ever opened. One under another name than its
        // roster's is the archive, or a copy that the operator has made.
        if let Ok(Some(owner)) = Owner::of(&store)
            && store == folder.store_path(owner.roster)
            && owner.release.number < own.number
        {
            // Its `owner` goes last, so that one whose erasing was cut short is still known for old.
            for part in folders_in(&store)?.into_iter().chain([store]) {
                fs::remove_dir_all(&part).map_err(|cause| Error::io(&part, cause))?;
            }
        }
    }
    Ok(())
}

/// Erases earlier releases' archives. They stay until the new log runs, so that a bug-fix build could convert
/// the last one again.
pub(crate) fn erase_converted(folder: &Folder, own: Release) -> Result<(), Error> {
    let erase = |release| released::erase(&folder.archive_path(), &archive::disk_name(release));
    (1..own.number).try_for_each(erase).map_err(Error::start)
}

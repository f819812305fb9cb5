//! Takes a folder over from a release whose ledger has chosen this one.
//!
//! The only write that counts is that of the archive's owner. A node that is killed before it starts again.

use super::{copy, earlier_release, migrations, scratch::ScratchDisk};
use crate::{
    Error, Folder,
    api::{Epoch, verify_lineage},
    archive::{self, APPROVED, EPOCHS, LATER},
    folder::release,
    results::{mark_lost_notes, mark_lost_positions},
};
use tidewater_base::{Disk, DiskError, Release, Roster};
use tidewater_protocol::archive::listing;
use tidewater_store::released::{self, Borrowed};

/// The epoch that a roster's members prove to follow it, if any does.
type Ask<'a> = &'a dyn Fn(&Roster) -> Option<Epoch>;

/// Converts the folder, if an earlier release owns it. Without a quorum's signatures on
/// this very release, it fails and changes nothing, unless the folder never served.
pub(crate) fn succeed(folder: &Folder, own: Release, ask: Ask) -> Result<(), Error> {
    if earlier_release(folder, own)?.is_none() {
        return Ok(());
    }
    let path = folder.archive_path();
    let store = archive::patiently(|| Borrowed::lock(&path))?;
    // The process that held the lock may have converted it.
    let Some(from) = earlier_release(folder, own)? else { return Ok(()) };
    let Some(epochs) = epochs_for(own, folder, &mut draft(folder, from)?, ask)? else {
        return Err(Error::Start(format!(
            "this folder is release {from}'s, and no member shows that a quorum has switched to release {} with \
             this binary's rulebook. Install release {from}, or the one in service, and write its number to the file `release`",
            own.number
        )));
    };
    tracing::info!(from, to = own.number, "converting the archive");
    let name = archive::disk_name(own.number);
    released::erase(&path, &name).map_err(Error::start)?;
    let mut new = store.disk(&name).sharing_chunks();
    let old = || released::read(&path, &archive::disk_name(from));
    copy::copy(&mut old().in_chunks(), &mut new)?;
    new.join_chunks();
    mark_lost_notes(&mut old(), &mut new);
    mark_lost_positions(&mut old(), &mut new);
    migrations::apply(folder, from, &mut new)?;
    copy::check_copy(&new)?;
    EPOCHS.put(&mut new, &(), &epochs);
    APPROVED.remove(&mut new, &());
    new.commit()?;
    store.take_over(archive::owner(own)).map_err(Error::start)
}

/// The archive of release `from` in today's tables. It takes no lock, and writes nothing.
pub(super) fn draft(folder: &Folder, from: u32) -> Result<ScratchDisk, Error> {
    let mut draft =
        ScratchDisk::over(released::read(&folder.archive_path(), &archive::disk_name(from)));
    migrations::apply(folder, from, &mut draft).map(|()| draft)
}

/// The epochs that this release starts from, if it may take the archive.
///
/// One that never served binds the bank to no release, so `roster.json` decides, as it does for an empty disk.
fn epochs_for(
    own: Release,
    folder: &Folder,
    old: &mut dyn Disk,
    ask: Ask,
) -> Result<Option<Vec<Epoch>>, Error> {
    let saved = saved_epochs(old);
    let is_unproven = |it: &Epoch| it.roster.predecessor.is_some() && it.succession.is_none();
    let never_served = saved.iter().all(is_unproven) && listing(old).is_empty();
    old.failure().map_or(Ok(()), Err)?;
    if never_served && release::of_roster(&folder.roster_path()) == Some(own.number) {
        return Ok(Some(saved));
    }
    lineage_to(own, folder, old, ask)
}

/// The archive's epochs, and those that are proven to lead from there to this release.
pub(super) fn lineage_to(
    own: Release,
    folder: &Folder,
    old: &mut dyn Disk,
    ask: Ask,
) -> Result<Option<Vec<Epoch>>, Error> {
    let mut epochs = lineage(folder, old)?;
    let mut saved = folder.history().unwrap_or_default();
    saved.extend(APPROVED.get(old, &()));
    saved.extend(LATER.salvage(old, &()).unwrap_or_default());
    loop {
        let (roster, last) = (last_roster(&epochs)?, &epochs[epochs.len() - 1]);
        if let Some(reached) = last.new_release().filter(|it| it.release >= own.number) {
            let is_own = (reached.release, reached.rulebook) == (own.number, own.rulebook);
            return Ok(is_own.then_some(epochs));
        }
        let follows = |next: &&Epoch| {
            next.roster.predecessor == Some(roster.id())
                && verify_lineage(&[last.clone(), (*next).clone()]).is_ok()
        };
        let Some(next) = saved.iter().find(follows).cloned().or_else(|| ask(&roster)) else {
            return Ok(None);
        };
        epochs.push(next);
    }
}

/// The archive's epochs, without a flag day that this node has not seen certified, as a bank that has left
/// never does. Such a roster has not served here, and the others may have derived another.
fn saved_epochs(archive: &mut dyn Disk) -> Vec<Epoch> {
    let mut epochs = EPOCHS.get(archive, &()).unwrap_or_default();
    if matches!(&epochs[..], [_, .., last] if last.succession.is_none()) {
        epochs.pop();
    }
    epochs
}

/// The rosters in the archive. A node that never got as far as serving has only its roster's file.
pub(super) fn lineage(folder: &Folder, archive: &mut dyn Disk) -> Result<Vec<Epoch>, Error> {
    let epochs = saved_epochs(archive);
    archive.failure().map_or(Ok(()), Err)?;
    if epochs.is_empty() {
        return Ok(vec![Epoch { roster: (&folder.roster()?).into(), succession: None }]);
    }
    Ok(epochs)
}

pub(super) fn last_roster(epochs: &[Epoch]) -> Result<Roster, DiskError> {
    epochs.last().expect("there is an epoch").roster.roster().map_err(DiskError)
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_base::{Identity, MemoryDisk, Upgrade};

    #[test]
    fn a_flag_day_that_was_never_certified_here_is_not_part_of_the_lineage() {
        let left = Identity::for_tests(4, 0).remove(0).roster;
        let derived = left.upgraded(Upgrade { from: 4, to: 6 });
        let epochs =
            [&*left, &derived].map(|roster| Epoch { roster: roster.into(), succession: None });
        for saved in [&epochs[..], &epochs[..1]] {
            let archive = &mut MemoryDisk::default();
            EPOCHS.put(archive, &(), &saved.to_vec());
            assert_eq!(saved_epochs(archive), epochs[..1]);
        }
    }
}

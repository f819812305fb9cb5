//! Fills this release's archive from an earlier release's folder, whose files it only reads.

use super::{first, guard, interrupted, migrations, scratch::ScratchDisk};
use crate::{
    Error, Folder,
    api::{Epoch, verify_lineage},
    archive::{self, ACCUSATIONS, APPROVED, BANK, EPOCHS},
};
use bytes::Bytes;
use tidewater_base::{Digest, Disk, DiskError, MemoryDisk, Roster, SECRET_PREFIX, Upgrade};
use tidewater_protocol::{
    archive::{CERTIFICATES, OUTCOMES, holds},
    import_submissions,
    inheritance::{Estate, Unfinished},
};
use tidewater_store::{Owner, released};
use tidewater_upgrade::{first::Released, fourth, holds_books, second, third};

/// What the keys of the tables with whole books start with.
pub(super) const BOOKS: &[&str] = &["secret/interrupted-figures", "secret/report-book"];
/// The node's own tables in which it passes over a damaged value.
const SALVAGED: &[&str] = &[
    "awaited-night",
    "begun-changes",
    "compared-with",
    "comparison",
    "inherited-breaches",
    "known-readers",
    "last-ended",
    "later-terms",
    "night-note",
    "night-notes",
    "noted-changes",
    "positions",
    "recovered-positions",
    "report-book",
    "result-brief",
    "result-cutoff",
    "result-reading",
    "sealed-book",
    "stand-in-positions",
];
/// The bytes that are copied between two commits.
const BATCH_BYTES: usize = 16 << 20;

/// Whether it is proven that a quorum has ended a roster.
pub(crate) type HasEnded<'a> = &'a dyn Fn(Roster) -> bool;

/// Converts the folder of release `from`, and ends its lineage with the upgrade to release `to`.
pub(super) fn convert(
    folder: &Folder,
    from: u32,
    to: u32,
    new: &mut dyn Disk,
    has_ended: HasEnded,
) -> Result<(), Error> {
    let estate = if from == 1 {
        let estate = first::convert(folder, new)?;
        migrations::apply(folder, from, new)?;
        estate
    } else {
        copy(&mut released::read(&folder.archive_path(), &archive::disk_name(from)), "", new)?;
        migrate(folder, from, new)?
    };
    name_keeper(folder, new)?;
    let roster = last_roster(&lineage(folder, new)?)?;
    // Once the others have gone on, this node has nothing left to protect.
    if let Some(cause) = guard::objection(folder, from, roster.id(), &estate)?
        && !has_ended(roster)
    {
        return Err(Error::file(folder.path(), cause));
    }
    if from <= 3 {
        migrations::mark_padded_results(new);
    }
    bequeath(folder, estate, Upgrade { from, to }, new)?;
    super::access::mend_files(folder)?;
    Ok(check_copy(new)?)
}

/// Refuses a copy that has not given the migrations all that was written to it. The next start makes another.
pub(super) fn check_copy(new: &dyn Disk) -> Result<(), DiskError> {
    let cause =
        "the new copy of the archive cannot be read. Check the disk and start the node again";
    new.failure()
        .or_else(|| new.has_met_damage().then(|| DiskError(cause.into())))
        .map_or(Ok(()), Err)
}

/// Notes whose data this is, by its newest roster's store. The archives of earlier releases did not say.
fn name_keeper(folder: &Folder, new: &mut dyn Disk) -> Result<(), Error> {
    for epoch in lineage(folder, new)?.iter().rev() {
        let roster = epoch.roster.roster().map_err(DiskError)?;
        let owner = Owner::of(&folder.store_path(roster.id()));
        let owner = owner.map_err(|cause| Error::store(folder, cause))?;
        if let Some(card) = owner.and_then(|owner| roster.cards().get(owner.me)) {
            BANK.put(new, &(), &card.name);
            break;
        }
    }
    Ok(())
}

/// Reads the [`BOOKS`] again, for a copy that an earlier start has made.
pub(super) fn recall_books(folder: &Folder, from: u32, new: &mut dyn Disk) -> Result<(), Error> {
    let (estate, mut draft): (_, Box<dyn Disk>) = if from == 1 {
        let mut old = Released::open(&folder.data_path())?;
        let estate = old.estate();
        old.verdict()?;
        (estate, Box::new(MemoryDisk::default()))
    } else {
        let old = released::read(&folder.archive_path(), &archive::disk_name(from));
        let mut draft = ScratchDisk::over(old);
        (migrate(folder, from, &mut draft)?, Box::new(draft))
    };
    estate.unfinished.into_iter().for_each(|session| interrupted::keep(&mut *draft, session));
    BOOKS.iter().try_for_each(|table| copy(&mut *draft, table, new))?;
    Ok(())
}

/// The fingerprint of the earlier release's last roster.
pub(super) fn serving(folder: &Folder, new: &mut dyn Disk) -> Result<Digest, Error> {
    Ok(last_roster(&lineage(folder, new)?)?.id())
}

pub(super) fn copy(old: &mut dyn Disk, prefix: &str, new: &mut dyn Disk) -> Result<(), DiskError> {
    let mut uncommitted = 0;
    read_all(old, prefix, |key, value| {
        uncommitted += value.len();
        new.put(&super::scratch::path_today(key), value);
        if uncommitted >= BATCH_BYTES {
            new.commit()?;
            uncommitted = 0;
        }
        Ok(())
    })
}

/// Damage that a running node bears is left out. The node then fetches it from its peers, or does without it.
pub(super) fn read_all(
    old: &mut dyn Disk,
    prefix: &str,
    mut take: impl FnMut(&str, Bytes) -> Result<(), DiskError>,
) -> Result<(), DiskError> {
    for key in old.keys(prefix) {
        let table = key.strip_prefix(SECRET_PREFIX).unwrap_or(&key).split(['/', '@']).next();
        let is_borne = holds(&key) || table.is_some_and(|it| SALVAGED.contains(&it));
        let value = if is_borne { old.salvage(&key) } else { old.get(&key) };
        value.map_or(Ok(()), |value| take(&key, value))?;
    }
    old.failure().map_or(Ok(()), Err)
}

/// Brings the tables of release `from` on `new` up to date, and reads that release's last engine.
pub(super) fn migrate(folder: &Folder, from: u32, new: &mut dyn Disk) -> Result<Estate, Error> {
    migrations::apply(folder, from, new)?;
    let roster = last_roster(&lineage(folder, new)?)?;
    let store = folder.store_path(roster.id());
    let mut estate = Estate::default();
    if released::has(&store, "engine").map_err(Error::start)? {
        let mut engine = released::read(&store, "engine");
        estate = match from {
            2 => second::estate(&mut engine, new, &roster),
            3 => third::estate(&mut engine, new, &roster),
            _ => fourth::estate(&mut engine, new, &roster),
        };
        estate.holds_shares = holds_books(&mut engine, &roster);
        engine.failure().map_or(Ok(()), Err)?;
    }
    let mut outcomes = OUTCOMES.keys(new).into_iter().filter(|place| place.roster == roster.id());
    estate.has_uncertified_outcome |= outcomes.any(|place| !CERTIFICATES.contains(new, &place));
    // These were approved under the roster before, and were about to be approved again.
    for proposal in migrations::take_unrun(new) {
        if estate.unfinished.iter().all(|open| open.proposal.name != proposal.name) {
            estate.unfinished.push(Unfinished { proposal, figures: None });
        }
    }
    super::orders::note_last_nights(&estate, new);
    Ok(estate)
}

/// Puts an estate in the archive, and appends the upgrade to the lineage.
fn bequeath(
    folder: &Folder,
    estate: Estate,
    mut upgrade: Upgrade,
    new: &mut dyn Disk,
) -> Result<(), Error> {
    let mut epochs = lineage(folder, new)?;
    let last = last_roster(&epochs)?;
    estate.submissions.into_iter().for_each(|(name, own)| import_submissions(new, name, own));
    estate.unfinished.into_iter().for_each(|session| interrupted::keep(new, session));
    let mut accusations = ACCUSATIONS.get(new, &last.id()).unwrap_or_default();
    accusations.extend(estate.accusations);

    // An upgrade that was never certified never served. The bank takes both steps in one, as do
    // those that skipped that release.
    if let [_, .., uncertified] = &epochs[..]
        && uncertified.succession.is_none()
        && let Some(earlier) = last.upgrade()
    {
        upgrade.from = earlier.from;
        epochs.pop();
    }
    // The node had the next roster and a quorum's signatures on it, and had yet to switch.
    if let Some(Epoch { roster, succession }) = APPROVED.get(new, &()) {
        let next = Epoch { roster, succession: succession.or(estate.succession) };
        let present = epochs.last().expect("there is an epoch").clone();
        if verify_lineage(&[present, next.clone()]).is_ok() {
            epochs.push(next);
            accusations.clear();
        }
    }
    APPROVED.remove(new, &());

    let upgraded = last_roster(&epochs)?.upgraded(upgrade);
    ACCUSATIONS.clear(new);
    ACCUSATIONS.put(new, &upgraded.id(), &accusations);
    epochs.push(Epoch { roster: (&upgraded).into(), succession: None });
    EPOCHS.put(new, &(), &epochs);
    Ok(())
}

/// The rosters in the archive. A node that never got as far as serving has only its roster's file.
pub(super) fn lineage(folder: &Folder, archive: &mut dyn Disk) -> Result<Vec<Epoch>, Error> {
    let epochs = EPOCHS.get(archive, &()).unwrap_or_default();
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
    use super::SALVAGED;
    use std::{fs, path::Path};

    #[test]
    fn an_upgrade_passes_over_damage_in_exactly_the_tables_in_which_a_node_does() {
        let files = tidewater_golden::sources(Path::new(env!("CARGO_MANIFEST_DIR")).join("src"));
        let files = files.iter().filter(|file| !file.parent().unwrap().ends_with("upgrade"));
        let code: String = files.flat_map(fs::read_to_string).collect();
        let salvaged = code.split("const ").filter_map(|item| {
            let (constant, value) = item.split_once(';')?.0.split_once(':')?;
            let table = value.split_once("Table::")?.1.split('"').nth(1)?;
            code.contains(&format!("{constant}.salvage")).then_some(table)
        });
        let mut salvaged = Vec::from_iter(salvaged);
        salvaged.sort_unstable();
        assert_eq!(salvaged, SALVAGED);
    }
}

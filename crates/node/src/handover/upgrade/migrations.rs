//! Brings the archive's tables from an earlier release's layouts to today's.
//!
//! Each migration runs once, on the copy that an upgrade makes. `upgrade --check` runs them too, on
//! a disk that keeps nothing. So a migration changes no file, and reads old layouts only with frozen
//! types, such as those of [`tidewater_upgrade::fourth`].

use super::earlier::Earlier;
use crate::{
    Error, Folder,
    api::{Epoch, RosterFile},
    archive::{APPROVED, EPOCHS},
    results::INHERITED,
};
use serde::{Serialize, de::DeserializeOwned};
use std::ops::RangeInclusive;
use tidewater_base::{Card, Digest, Disk, DiskError, Table, Upgrade};
use tidewater_program::Filer;
use tidewater_protocol::archive::{NEEDS_KEY, OUTCOMES, OWN_ROWS, PROPOSALS};
use tidewater_protocol::filers::KNOWN_FILERS;
use tidewater_protocol::{AnyTransfer, Attested, Bequest, Proposal, Succession};
use tidewater_report::released::recollect;
use tidewater_upgrade::fourth::Logged;

/// Each migration, with the releases whose folders need it. They run in this order, and before anything
/// reads the archive with today's types. The first release had no tables, so [`first`](super::first)
/// has written its data in today's layouts by then.
const MIGRATIONS: &[(RangeInclusive<u32>, Migration)] = &[
    (2..=2, name_the_releases_of_upgrades),
    (2..=2, super::orders::file_the_sole_order),
    (2..=3, forget_briefs),
    (1..=4, |_, disk| super::reports::migrate(disk)),
    (2..=4, super::access::note_tokens),
    (3..=3, |_, disk| take_any_transfer::<Succession>(disk, 2)),
    (4..=4, |_, disk| take_any_transfer::<Attested<Bequest>>(disk, 3)),
    (2..=4, give_books_revision_zero),
    (3..=4, list_known_filers),
    (1..=4, super::orders::make_documents),
    (4..=4, |_, disk| super::copies::make_records(disk)),
    (5..=5, forget_comparisons),
    (5..=5, split_notes),
];

/// A fault of the disk needs no `Err`: it fails the disk, and so the upgrade.
type Migration = fn(&Earlier, &mut dyn Disk) -> Result<(), Error>;

/// Migrates the tables that `release` wrote.
pub(super) fn apply(folder: &Folder, release: u32, disk: &mut dyn Disk) -> Result<(), Error> {
    let logged = Logged::read(&folder.data_path(), release, disk)?;
    let earlier = Earlier { folder, logged };
    let mut due = MIGRATIONS.iter().filter(|(releases, _)| releases.contains(&release));
    due.try_for_each(|(_, migrate)| migrate(&earlier, disk))
}

fn give_books_revision_zero(_: &Earlier, disk: &mut dyn Disk) -> Result<(), Error> {
    super::submissions::migrate(disk);
    Ok(())
}

fn split_notes(_: &Earlier, disk: &mut dyn Disk) -> Result<(), Error> {
    crate::results::split_notes(disk);
    Ok(())
}

/// These took unknown alerts for ones that are not raised. They are made again when needed.
fn forget_briefs(_: &Earlier, disk: &mut dyn Disk) -> Result<(), Error> {
    Table::<u64, ()>::public("brief", 1).clear(disk);
    Ok(())
}

/// These could call an adapted program's breach cured. They are made again, against the same nights.
fn forget_comparisons(_: &Earlier, disk: &mut dyn Disk) -> Result<(), Error> {
    const SAVED: Table<u64, ()> = Table::public("comparison", 1);
    for index in SAVED.keys(disk) {
        if let Some(known) = SAVED.salvage_bytes(disk, &index).and_then(|it| recollect(&it)) {
            INHERITED.put(disk, &index, &known);
        }
    }
    SAVED.clear(disk);
    Ok(())
}

/// The listener read the registers of old results at each start, to know who may ask about them.
fn list_known_filers(_: &Earlier, disk: &mut dyn Disk) -> Result<(), Error> {
    let proposals =
        PROPOSALS.keys(disk).into_iter().filter_map(|key| PROPOSALS.salvage(disk, &key));
    let filers = proposals.flat_map(|proposal| Vec::from_iter(Filer::all_of(&proposal.job)));
    let keys = filers.map(|filer| filer.key).collect();
    KNOWN_FILERS.put(disk, &(), &keys);
    Ok(())
}

/// Removes the approvals that the second or third release was about to give again under a new roster.
pub(super) fn take_unrun(disk: &mut dyn Disk) -> Vec<Proposal> {
    const UNRUN: Table<(), Vec<Proposal>> = Table::public("unrun", 1);
    let unrun = UNRUN.get(disk, &()).unwrap_or_default();
    UNRUN.remove(disk, &());
    unrun
}

/// This version of the lineage's tables had only transfers of the type `S`.
fn take_any_transfer<S>(disk: &mut dyn Disk, version: u32) -> Result<(), Error>
where
    S: Serialize + DeserializeOwned + Into<Attested<AnyTransfer>>,
{
    type OldRoster = (u32, String, Option<Digest>, Vec<Card>, Option<Upgrade>);
    let old_epochs = Table::<(), Vec<(OldRoster, Option<S>)>>::public("terms", version);
    let old_approved = Table::<(), (OldRoster, Option<S>)>::public("approved", version);
    let today =
        |((format, name, predecessor, members, upgrade), signed): (OldRoster, Option<S>)| Epoch {
            roster: RosterFile { format, name, predecessor, members, upgrade, at_unix_s: None },
            succession: signed.map(Into::into),
        };
    if let Some(epochs) = old_epochs.get(disk, &()) {
        EPOCHS.put(disk, &(), &epochs.into_iter().map(today).collect());
    }
    if let Some(approved) = old_approved.get(disk, &()) {
        APPROVED.put(disk, &(), &today(approved));
    }
    old_epochs.remove(disk, &());
    old_approved.remove(disk, &());
    Ok(())
}

fn name_the_releases_of_upgrades(_: &Earlier, disk: &mut dyn Disk) -> Result<(), Error> {
    const OLD_EPOCHS: Table<(), Vec<tidewater_upgrade::Term>> = Table::public("terms", 1);
    const OLD_APPROVED: Table<(), tidewater_upgrade::Term> = Table::public("approved", 1);
    let epochs = OLD_EPOCHS.get(disk, &()).unwrap_or_default();
    let approved = OLD_APPROVED.get(disk, &());
    OLD_EPOCHS.remove(disk, &());
    OLD_APPROVED.remove(disk, &());
    keep_rosters(disk, epochs, approved);
    Ok(())
}

/// Saves the lineage, and the roster that the bank last approved, of either of the first two releases.
pub(super) fn keep_rosters(
    disk: &mut dyn Disk,
    epochs: Vec<tidewater_upgrade::Term>,
    approved: Option<tidewater_upgrade::Term>,
) {
    let today = |old: tidewater_upgrade::Term| {
        Some(Epoch { roster: (&old.roster()?).into(), succession: old.succession.map(Into::into) })
    };
    match epochs.into_iter().map(today).collect() {
        Some(epochs) => EPOCHS.put(disk, &(), &epochs),
        None => disk.fail(DiskError("a stored roster is invalid".into())),
    }
    if let Some(approved) = approved.and_then(today) {
        APPROVED.put(disk, &(), &approved);
    }
}

/// The first three releases saved no rows, and no mark, for private outputs whose key was gone.
pub(super) fn mark_padded_results(disk: &mut dyn Disk) {
    for place in OWN_ROWS.keys(disk) {
        let has_no_rows = OWN_ROWS.get(disk, &place).is_some_and(|(_, rows)| rows.is_empty());
        let outputs = has_no_rows.then(|| OUTCOMES.get(disk, &place)).flatten();
        if outputs.is_some_and(|all| all.outputs.iter().any(|output| output.private)) {
            NEEDS_KEY.put(disk, &place, &());
        }
    }
}

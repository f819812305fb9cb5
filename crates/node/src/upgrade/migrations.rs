//! Brings the archive's tables from an earlier release's layouts to today's.
//!
//! Each migration runs once, on the copy that an upgrade makes. `upgrade --check` runs them too, on
//! a disk that keeps nothing.

use crate::{
    api::{RosterFile, Term},
    archive::{APPROVED, TERMS},
};
use tidewater_base::{Disk, DiskError, Table};
use tidewater_protocol::archive::{NEEDS_KEY, OUTCOMES, OWN_ROWS};
use tidewater_protocol::{Proposal, Succession};

/// Migrates the tables that release `from` wrote. The first release had none.
pub(super) fn apply(from: u32, disk: &mut dyn Disk) {
    if from <= 2 {
        name_the_releases_of_upgrades(disk);
        crate::standing::store::migrate(disk);
    }
    if from <= 3 {
        // These took unknown alerts for ones that are not raised. They are made again when needed.
        Table::<u64, ()>::public("brief", 1).clear(disk);
    }
    if from == 3 {
        make_room_for_used_names(disk);
    }
}

/// Removes the approvals that the second or third release was about to give again under a new roster.
pub(super) fn take_unrun(disk: &mut dyn Disk) -> Vec<Proposal> {
    const UNRUN: Table<(), Vec<Proposal>> = Table::public("unrun", 1);
    let unrun = UNRUN.get(disk, &()).unwrap_or_default();
    UNRUN.remove(disk, &());
    unrun
}

fn make_room_for_used_names(disk: &mut dyn Disk) {
    type OldTerm = (RosterFile, Option<Succession>);
    const OLD_TERMS: Table<(), Vec<OldTerm>> = Table::public("terms", 2);
    const OLD_APPROVED: Table<(), OldTerm> = Table::public("approved", 2);
    let today = |(roster, signed): OldTerm| Term { roster, succession: signed.map(Into::into) };
    if let Some(terms) = OLD_TERMS.get(disk, &()) {
        TERMS.put(disk, &(), &terms.into_iter().map(today).collect());
    }
    if let Some(approved) = OLD_APPROVED.get(disk, &()) {
        APPROVED.put(disk, &(), &today(approved));
    }
    OLD_TERMS.remove(disk, &());
    OLD_APPROVED.remove(disk, &());
}

fn name_the_releases_of_upgrades(disk: &mut dyn Disk) {
    const OLD_TERMS: Table<(), Vec<tidewater_upgrade::Term>> = Table::public("terms", 1);
    const OLD_APPROVED: Table<(), tidewater_upgrade::Term> = Table::public("approved", 1);
    let terms = OLD_TERMS.get(disk, &()).unwrap_or_default();
    let approved = OLD_APPROVED.get(disk, &());
    OLD_TERMS.remove(disk, &());
    OLD_APPROVED.remove(disk, &());
    keep_rosters(disk, terms, approved);
}

/// Saves the lineage, and the roster that the bank last approved, of either of the first two releases.
pub(super) fn keep_rosters(
    disk: &mut dyn Disk,
    terms: Vec<tidewater_upgrade::Term>,
    approved: Option<tidewater_upgrade::Term>,
) {
    let today = |old: tidewater_upgrade::Term| {
        Some(Term { roster: (&old.roster()?).into(), succession: old.succession.map(Into::into) })
    };
    match terms.into_iter().map(today).collect() {
        Some(terms) => TERMS.put(disk, &(), &terms),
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

//! Brings the bank's submissions, receipts and openings from before revisions into today's tables.

use crate::{api::SubmissionState, archive::EPOCHS};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::{Digest, Disk, Table};
use tidewater_protocol::{
    Acceptance, Attested, Submission,
    archive::{OPENINGS, Opening, REGAINED, listing},
    import_submissions, name_digest,
};
use tidewater_upgrade::fourth::archive as old;

/// What each earlier upgrade had kept, by the digest of the session's name and the roster's fingerprint.
const KEPT: Table<(Digest, Digest), Vec<OldSubmission>> = Table::public("submissions", 1);

#[derive(Serialize, Deserialize)]
struct OldSubmission {
    version: u32,
    state: SubmissionState,
    receipt: Option<Attested<Acceptance>>,
}

/// One roster's submissions to one name, with the digests of both.
pub(super) type OfRoster = ((Digest, Digest), Vec<(u32, Submission)>);

pub(super) fn migrate(disk: &mut dyn Disk) {
    for input in old::REGAINED.keys(disk) {
        if let Some(receipt) = old::REGAINED.salvage(disk, &input) {
            REGAINED.put(disk, &input, &receipt.into());
        }
    }
    for input in old::OPENINGS.keys(disk) {
        if let Some((posting, salt, pad_seed)) = old::OPENINGS.salvage(disk, &input) {
            OPENINGS.put(disk, &input, &Opening { posting: posting.into(), salt, pad_seed });
        }
    }
    let today = |OldSubmission { version, state, receipt }| match (receipt, state) {
        (Some(receipt), _) => (version, Submission::Accepted { receipt: receipt.into() }),
        (None, SubmissionState::Replaced) => (version, Submission::Replaced),
        (None, SubmissionState::Late) => (version, Submission::Late),
        (None, _) => (version, Submission::Interrupted),
    };
    let keys = KEPT.keys(disk).into_iter();
    let all =
        keys.filter_map(|key| Some((key, KEPT.get(disk, &key)?.into_iter().map(today).collect())));
    let all = all.collect();
    keep(disk, all);
    KEPT.clear(disk);
    old::REGAINED.clear(disk);
    old::OPENINGS.clear(disk);
    // These ordered and rationed requests.
    Table::<(Digest, Digest), ()>::public("unfiled-keys", 1).clear(disk);
    Table::<(Digest, Digest), ()>::public("missed-books", 1).clear(disk);
}

/// Keeps every receipt, and one list for each name. The first releases could use a name under several
/// rosters, so it is the list that goes with the newest result, or else the newest.
pub(super) fn keep(disk: &mut dyn Disk, mut all: Vec<OfRoster>) {
    let results = listing(disk).into_iter().map(|it| (name_digest(&it.name), it.place.roster));
    let results = BTreeMap::from_iter(results);
    let epochs = EPOCHS.get(disk, &()).unwrap_or_default();
    let rosters =
        Vec::from_iter(epochs.iter().filter_map(|it| Some(it.roster.roster().ok()?.id())));
    all.sort_by_key(|((name, roster), _)| {
        (results.get(name) == Some(roster), rosters.iter().position(|it| it == roster))
    });
    all.into_iter().for_each(|((name, _), own)| import_submissions(disk, name, own));
}

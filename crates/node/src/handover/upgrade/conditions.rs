//! What must hold when the folder's release ends, and whether its node can see to that.
//!
//! A member that lacks its kept shares at a switch gets them from the old epoch's dealings. This release reads only
//! dealings like its own, so it asks an earlier one for the [gate](tidewater_protocol::membership::Obstacle). Version
//! 0.5.0 has no gate. It may still switch, but only while nothing is kept or about to be.

use crate::{Error, handover::staging::KEPT_SHARES, standing::store};
use std::collections::BTreeSet;
use tidewater_base::Disk;
use tidewater_program::{Job, declarations};
use tidewater_protocol::{
    archive::{CERTIFICATES, PROPOSALS, listing},
    kept::{Kept, store::DESCRIPTIONS},
};

/// The oldest release whose dealings this one can read. Raise it when headers, Δ, blobs or shelves change.
const DEALINGS_FROM: u32 = 7;

/// The conditions for the switch from this earlier release.
pub(super) fn needed_of(earlier: u32) -> Vec<String> {
    Vec::from_iter((earlier < DEALINGS_FROM).then(|| KEPT_SHARES.to_owned()))
}

/// Refuses a node that needs the gate, and does not name it among the conditions that it `can_keep`.
///
/// `kept` is what its ledger lists, if that is known. A node that has just started may not have read its log yet, so
/// its archive is searched too.
pub(super) fn check(
    earlier: u32,
    can_keep: &[String],
    kept: Option<&Kept>,
    archive: &mut dyn Disk,
) -> Result<(), Error> {
    if needed_of(earlier).iter().all(|condition| can_keep.contains(condition)) {
        return Ok(());
    }
    let listed = kept.and_then(|kept| kept.nights.first());
    let listed = listed.map(|night| format!("the night {} keeps values", night.name));
    match listed.or_else(|| what_keeps(archive)) {
        None => Ok(()),
        Some(cause) => Err(Error::Start(format!(
            "{cause}, and the running version could lose kept values at the switch. Restart the node, so \
             that it runs version 0.5.1, which this package has. Then stage the release again"
        ))),
    }
}

/// Anything in the archive that keeps values or will, as the start of a sentence.
fn what_keeps(archive: &mut dyn Disk) -> Option<String> {
    let keeps = |job: &Job| declarations(&job.source).is_ok_and(|job| job.keep_seconds.is_some());
    if let Some(order) = store::all(archive).into_values().find(|order| keeps(&order.job)) {
        return Some(format!("the series {} keeps values", order.timetable.prefix));
    }
    if !DESCRIPTIONS.keys(archive).is_empty() {
        return Some("a night keeps values".into());
    }
    let mut unfinished = BTreeSet::from_iter(PROPOSALS.keys(archive));
    for result in listing(archive) {
        if let Some(certificate) = CERTIFICATES.salvage(archive, &result.place) {
            unfinished.remove(&certificate.statement.proposal);
        }
    }
    let mut proposals = unfinished.iter().filter_map(|digest| PROPOSALS.salvage(archive, digest));
    let approved = proposals.find(|proposal| keeps(&proposal.job))?;
    Some(format!("the session {} is to keep values", approved.name))
}

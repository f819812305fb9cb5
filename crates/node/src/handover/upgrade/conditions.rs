//! What must hold when the folder's release ends, and whether its node can see to that.
//!
//! A member that lacks its kept shares at a switch gets them from the old epoch's dealings. This release reads only
//! dealings like its own, so it asks an earlier one for the [gate](tidewater_protocol::membership::Obstacle). Version
//! 0.5.0 has no gate, and a night can be kept there after the last check that this release makes. So it may not stage.

use crate::{Error, handover::staging::KEPT_SHARES};

/// The oldest release whose dealings this one can read. Raise it when headers, Δ, blobs or shelves change.
const DEALINGS_FROM: u32 = 7;

/// The conditions for the switch from this earlier release.
pub(super) fn needed_of(earlier: u32) -> Vec<String> {
    Vec::from_iter((earlier < DEALINGS_FROM).then(|| KEPT_SHARES.to_owned()))
}

/// Refuses a node that needs the gate, and does not name it among the conditions that it `can_keep`.
pub(super) fn check(earlier: u32, can_keep: &[String]) -> Result<(), Error> {
    if needed_of(earlier).iter().all(|condition| can_keep.contains(condition)) {
        return Ok(());
    }
    Err(Error::start(
        "the running version could lose kept values at the switch. Restart the node, so that it runs \
         version 0.5.1, which this package has. Then stage the release again",
    ))
}

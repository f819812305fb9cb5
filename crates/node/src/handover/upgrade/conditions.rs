//! What must hold when the folder's release ends.
//!
//! A member that lacks its kept shares at a switch gets them from the old epoch's dealings. This release reads only
//! dealings like its own, so it asks an earlier one for the [gate](tidewater_protocol::membership::Obstacle).

use crate::handover::staging::KEPT_SHARES;

/// The oldest release whose dealings this one can read. Raise it when headers, Δ, blobs or shelves change.
const DEALINGS_FROM: u32 = 7;

/// The conditions for the switch from this earlier release.
pub(super) fn needed_of(earlier: u32) -> Vec<String> {
    Vec::from_iter((earlier < DEALINGS_FROM).then(|| KEPT_SHARES.to_owned()))
}

//! The members that a change of roster must not leave behind.
//!
//! While 2t+1 of a roster's members stay, an honest one of those has all its results. Below that, copies take their
//! place. If those do not fit, no change takes a holder away while one of the rest may lack a result.

use crate::{api::stayers, hub::View};
use tidewater_base::{PartySet, Roster};
use tidewater_protocol::records::are_few;

/// The members of `current` that must first catch up, or approve `next` themselves.
pub(super) fn absentees(view: &View, current: &Roster, next: &Roster) -> Option<PartySet> {
    let unprovided = view.engine.handover.as_ref()?.unprovided;
    let staying = stayers(current, next);
    let at_risk = view.with_results.iter().filter_map(|earlier| {
        let holders = stayers(current, earlier);
        let kept = holders & staying;
        (kept != holders && are_few(earlier, earlier.committee().all(), next))
            .then_some(kept & unprovided)
    });
    Some(at_risk.fold(PartySet::default(), |all, more| all | more))
}

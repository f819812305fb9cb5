//! The members that a change of roster must not leave behind.
//!
//! Only a roster's own members hold its results. While 2t+1 of them stay, an honest one of those has them
//! all. So no change takes their number below that while one of the rest has yet to fetch them.

use crate::{api::stayers, hub::View};
use tidewater_base::{PartySet, Roster};

/// The members of `current` that must first catch up, or approve `next` themselves.
pub(super) fn absentees(view: &View, current: &Roster, next: &Roster) -> PartySet {
    let behind = view.engine.handover.as_ref().map(|own| own.behind).unwrap_or_default();
    let staying = stayers(current, next);
    let at_risk = view.with_results.iter().filter_map(|earlier| {
        let holders = stayers(current, earlier);
        let kept = holders & staying;
        (kept != holders && kept.len() <= 2 * earlier.committee().t()).then_some(kept & behind)
    });
    at_risk.fold(PartySet::default(), |all, more| all | more)
}

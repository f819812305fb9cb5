//! A run must test each promise about as often as its plan gives occasion to. Otherwise a recorder that
//! has stopped asking would pass.

use super::report::Promise::{self, *};
use crate::{
    books::habits,
    plan::{Plan, READERS},
};
use std::collections::BTreeMap;

/// How often a plan tests each promise, if only the quickest quorum files.
pub(super) fn planned(plan: &Plan) -> BTreeMap<Promise, usize> {
    let Plan { calendar, load, .. } = plan;
    let mut planned = BTreeMap::new();
    let mut add = |promises: &[Promise], tests: usize| {
        promises.iter().for_each(|promise| *planned.entry(*promise).or_default() += tests);
    };
    for night in 0..load.nights {
        let honest = plan.honest_in(night).count();
        let counted = plan.quorum(night) - plan.liars().count();
        add(&[Privacy], honest);
        if calendar.cancelled.contains(&night) {
            add(&[Cancellation], 2);
            continue;
        }
        add(&[Agreement], honest - 1);
        add(&[Certificates, Order, Completion, Tokens], honest);
        if calendar.is_query(night) {
            add(&[Queries], 1);
            add(&[Forgetting], honest);
            continue;
        }
        add(&[CutOff], honest);
        if calendar.abandoned.contains(&night) {
            continue;
        }
        add(&[Contributors, Once, Innocence], plan.members(night));
        add(&[Receipts, Identity], honest);
        add(&[Exactness], 2 * counted);
        add(&[if calendar.keys.contains(&night) { Keys } else { Recovery }], 2 * counted);
        add(&[Filers], plan.filers(night).len());
        if calendar.has_readers(load, night) {
            add(&[Readers], READERS.len() * honest);
        }
        if !calendar.is_timed(night) {
            let drafts = plan.honest_in(night).map(|bank| habits(load, night, bank).books - 1);
            let mut drafts = Vec::from_iter(drafts);
            drafts.sort_unstable();
            add(&[Reruns], drafts[..counted].iter().sum());
            add(&[Reports], if load.readers { plan.filers(night).len() } else { 0 });
        }
    }
    let stayers = calendar.stayers(load) - plan.liars().count();
    add(&[Durability], 2 * stayers);
    add(&[Decisions], stayers);
    add(&[Handover], (plan.rosters.len() - 1) * stayers);
    add(&[Control], (0..load.banks).filter(|bank| plan.has_policy(*bank)).count() * load.nights);
    add(&[Lateness], calendar.late.len());
    add(&[Extension], calendar.extended.len());
    add(&[Cancellation], calendar.reprieved.len());
    add(&[Abandonment], 2 * calendar.held.len());
    add(&[Parking], calendar.parked.len());
    add(&[Publications], plan.series.iter().count() * stayers);
    let series_nights = plan.series.as_ref().map_or(0, |series| series.cutoffs.len());
    add(&[Answers], 4 * series_nights * stayers);
    add(&[Queries], series_nights);
    add(&[Stalls], plan.faults.iter().any(crate::faults::is_stall).into());
    planned
}

//! From a request's words on the kept nights that a session reads to its terms.

use super::nights::description;
use crate::{
    api::{Code, Nights, Problem, Program},
    hub::{Hub, NodeView},
    names::check_name,
};
use tidewater_program::{
    Job,
    kept::{Last, Read, bind, stand_in},
    limits::MAX_NIGHTS,
};
use tidewater_protocol::{Proposal, orders::bind_nights};

/// Says that a program that names no series reads this one.
pub(crate) fn name_series(program: &mut Program, prefix: &str) {
    if let Program::Custom { read: Some(Nights::Last { of, .. }), .. } = program {
        of.get_or_insert_with(|| prefix.into());
    }
}

/// Notes in a job what a request says of its nights. They are all missing until it is [`resolved`].
pub(crate) fn name_nights(mut job: Job, read: Option<Nights>) -> Result<Job, Problem> {
    let missing = |night| (Read { night, description: None, earlier: None }, None);
    let named = match read {
        None => Ok(()),
        Some(Nights::Named(names)) => {
            bind(&mut job, &Vec::from_iter(names.into_iter().map(missing)))
        }
        Some(Nights::Last { last: count @ 1..=MAX_NIGHTS, of: Some(series) }) => {
            check_name(&series).map_err(Problem::invalid)?;
            Last { count, series }.put(&mut job);
            stand_in(&mut job)
        }
        Some(Nights::Last { .. }) => {
            Err(format!("--read-last takes 1 to {MAX_NIGHTS} nights, and --of their series"))
        }
    };
    named.map(|()| job).map_err(Problem::invalid)
}

/// A series' night with the nights that it reads. One that it cannot read is missing, so that it runs all
/// the same.
pub(crate) fn resolved(
    hub: &Hub,
    view: &NodeView,
    proposal: Proposal,
) -> Result<Proposal, Problem> {
    resolved_by_hand(hub, view, proposal, true)
}

/// The same for any session. Unless it `is_by_order`, it names how many sessions have read each night. Its
/// terms then lapse when another opens, which its approvers have not seen.
pub(crate) fn resolved_by_hand(
    hub: &Hub,
    view: &NodeView,
    proposal: Proposal,
    is_by_order: bool,
) -> Result<Proposal, Problem> {
    if Read::all_of(&proposal.job).is_empty() {
        return Ok(proposal);
    }
    view.check_kept()?;
    let names = view.order_view().chosen(&proposal).into_iter().map(|night| night.0).collect();
    Ok(bind_nights(&view.engine, proposal, names, is_by_order, |digest| description(hub, digest))?)
}

/// Refuses another member's terms that are not true of the nights as they are now.
pub(crate) fn check(
    hub: &Hub,
    view: &NodeView,
    proposal: &Proposal,
    is_by_order: bool,
) -> Result<(), Problem> {
    if view.has_run(&proposal.name)
        || resolved_by_hand(hub, view, proposal.clone(), is_by_order)? == *proposal
    {
        return Ok(());
    }
    let cause = "those terms do not have the right nights, oldest first, with what they keep and how \
                 many sessions have read them by now; approve the program itself, with --read";
    Err(Problem::new(Code::Conflict, cause))
}

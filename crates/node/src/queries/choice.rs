//! Binds a session's terms to the kept nights that it reads. Those are named, or they are the [newest](super::newest)
//! of a series.

use super::{newest::newest, nights::description};
use crate::{
    api::{Code, Nights, Problem, Program},
    hub::{Hub, NodeView},
    names::check_name,
};
use std::sync::Arc;
use tidewater_base::Digest;
use tidewater_program::{
    Job, declarations,
    kept::{Description, Last, Read, bind, stand_in},
    limits::MAX_NIGHTS,
};
use tidewater_protocol::Proposal;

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

/// The nights that a session would read as things stand, oldest first, each with its description's digest.
pub(crate) fn chosen(view: &NodeView, proposal: &Proposal) -> Vec<(String, Option<Digest>)> {
    let names = match Last::of(&proposal.job) {
        Some(last) => newest(view, proposal, &last),
        None => {
            let mut names = named(proposal);
            let place = |name: &String| {
                let at = view.engine.kept.iter().position(|it| it.name == *name)?;
                Some((view.engine.kept[at].time?, at))
            };
            // One that has no time yet stays where the approver has named it.
            let mut timed = Vec::from_iter(names.iter().filter(|it| place(it).is_some()).cloned());
            timed.sort_by_cached_key(place);
            let slots = names.iter_mut().filter(|it| place(it).is_some());
            slots.zip(timed).for_each(|(slot, name)| *slot = name);
            names
        }
    };
    let described = |name: String| (view.kept(&name).map(|it| it.description), name);
    names.into_iter().map(described).map(|(digest, name)| (name, digest)).collect()
}

fn named(proposal: &Proposal) -> Vec<String> {
    Read::all_of(&proposal.job).into_iter().map(|read| read.night).collect()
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
    if named(&proposal).is_empty() {
        return Ok(proposal);
    }
    let names = chosen(view, &proposal).into_iter().map(|night| night.0).collect();
    reading(hub, view, proposal, names, is_by_order)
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

fn reading(
    hub: &Hub,
    view: &NodeView,
    mut proposal: Proposal,
    names: Vec<String>,
    is_by_order: bool,
) -> Result<Proposal, Problem> {
    view.check_kept()?;
    let declared = declarations(&proposal.job.source).map_err(Problem::invalid)?;
    let may_be_missing = Last::of(&proposal.job).is_some();
    let (mut nights, mut newest_currency) = (Vec::new(), None);
    for night in names.into_iter().rev() {
        let kept = view.kept(&night);
        if kept.is_none() && !may_be_missing {
            let cause = format!("no night named {night:?} is kept; `tidewater kept` lists them");
            return Err(Problem::new(Code::NotFound, cause));
        }
        let found = kept.map(|it| description(hub, it)).transpose()?;
        // Nobody reads the summary of an order's night, so a publisher could get its own groups totalled.
        let mut is_fit = |it: &Description| {
            it.fault_for(&declared).is_none()
                && !it.has_unreviewed_for(&proposal.job, &declared)
                && it
                    .currency()
                    .is_none_or(|own| *newest_currency.get_or_insert(own.clone()) == own)
        };
        let found = found.filter(|it| !is_by_order || is_fit(it));
        let kept = kept.filter(|_| found.is_some());
        // A bank that approves late must name the count that the session opened on, also if a switch has dropped it.
        let stands = |digest: Digest| {
            view.engine.names.contains(&proposal.name)
                || view.engine.carried.get(&proposal.name) == Some(&digest)
                || view.engine.approvals.iter().any(|it| it.proposal == digest)
        };
        let before = |reads: &[(String, Digest)]| {
            let own = reads.iter().rposition(|it| it.0 == proposal.name && stands(it.1));
            own.unwrap_or(reads.len())
        };
        let earlier = kept.filter(|_| !is_by_order).map(|it| before(&it.reads) as u32);
        nights.push((Read { night, description: kept.map(|it| it.description), earlier }, found));
    }
    let nights =
        Vec::from_iter(nights.iter().rev().map(|(read, found)| (read.clone(), found.as_ref())));
    bind(Arc::make_mut(&mut proposal.job), &nights).map_err(Problem::invalid)?;
    Ok(proposal)
}

//! Which nights a session reads. All of it comes from the ledger, so banks' terms agree.

use super::{
    nights::description,
    sorting::{Facts, in_order},
};
use crate::{
    api::{Code, Nights, Problem, Program, Scheduled, cutoff_unix_s},
    hub::{Hub, View, unix_ms},
    names::check_name,
    series::{Series, is_night_of, utc_date},
    standing::LOOK_BACK_S,
};
use std::{collections::BTreeSet, sync::Arc};
use tidewater_base::Digest;
use tidewater_program::{
    Job, declarations,
    kept::{Description, Last, Read, bind, stand_in},
    limits::MAX_NIGHTS,
};
use tidewater_protocol::{Cutoff, Ending, Proposal};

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
pub(crate) fn chosen(view: &View, proposal: &Proposal) -> Vec<(String, Option<Digest>)> {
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

/// A night that is forgotten keeps its place, and so does one that is still to open. An older one would otherwise
/// pass for it.
fn newest(view: &View, proposal: &Proposal, last: &Last) -> Vec<String> {
    let t = view.service.as_ref().map_or(0, |it| it.identity.committee().t());
    let own_s = cutoff_unix_s(proposal.cutoff).unwrap_or_else(|| unix_ms() / 1000 + 1);
    let scheduled = scheduled(view, &last.series, own_s);
    let cutoff_of = |name: &str| {
        let offered = view.engine.approvals.iter().find(|it| it.name == name && it.by.len() > t);
        let cutoff = view.kept(name).map(|it| it.cutoff).or(offered.map(|it| it.cutoff));
        cutoff.or(view.session(name).map(|it| it.cutoff))
    };
    let own = &*proposal.name;
    // An order's night has its own day in its name. Another name's date says nothing.
    let own_date = Series::of(own).date.filter(|date| {
        proposal.cutoff != Cutoff::Manual && **date >= *utc_date(own_s.saturating_sub(86_400))
    });
    let kept_time = |name: &str| view.kept(name)?.time;
    let is_earlier = |name: &str| match cutoff_of(name) {
        Some(Cutoff::At(cutoff_s)) => cutoff_s < own_s,
        // A name with no time may be its day's last.
        _ if is_night_of(own, &last.series) => {
            name < own || name.strip_prefix(own).is_some_and(|time| time.starts_with('-'))
        }
        Some(Cutoff::Manual) if kept_time(name).is_none() => {
            own_date.is_none_or(|date| Series::of(name).date <= Some(date))
        }
        _ => true,
    };
    let is_meant = |name: &&String| {
        is_night_of(name, &last.series)
            && *name != own
            && is_earlier(name)
            && view.engine.names.ending(name) != Some(Ending::Cancelled)
    };
    let (used, kept) = (&view.engine.names, view.engine.kept.iter().map(|it| &it.name));
    let opened = used.opened().chain(used.earlier().plain.keys()).chain(kept);
    let opened = BTreeSet::from_iter(opened.filter(is_meant));
    let expected = view.engine.series.decisions.expected(t);
    let expected = expected.filter(|name| cutoff_of(name).and_then(cutoff_unix_s).is_some());
    let now_s = unix_ms() / 1000;
    let due = scheduled.iter().filter(|it| it.approval_unix_s <= now_s).map(|it| &it.name);
    let to_come = BTreeSet::from_iter(expected.chain(due).filter(is_meant));
    // Only results tell of the nights whose names the ledger has as digests, and a newcomer may lack them.
    let delivered = BTreeSet::from_iter(view.results.iter().map(|it| &it.name).filter(is_meant));

    let sealed = view.in_seal_order();
    let facts = |name: &str| {
        let by_order = || scheduled.iter().find(|it| it.name == name).map(|it| it.cutoff_unix_s);
        let cutoff_s = cutoff_of(name).map_or_else(by_order, cutoff_unix_s);
        let is_ahead = view.session(name).is_some() || !used.contains(name);
        let seal = sealed.iter().rposition(|it| it.name == name);
        let seal = seal.or(is_ahead.then_some(usize::MAX));
        Facts { cutoff_s, time_s: cutoff_s.or(kept_time(name)), seal }
    };
    let all = opened.iter().chain(&to_come).chain(&delivered).copied();
    let mut nights = in_order(all, &last.series, facts);
    let past = nights.iter().rposition(|it| opened.contains(it)).map_or(0, |at| at + 1);
    let later = nights.split_off(past).into_iter().map(|it| to_come.contains(it).then_some(it));
    nights.retain(|it| opened.contains(it) || delivered.contains(it));
    let nights = nights.into_iter().map(|it| opened.contains(it).then_some(it));
    let mut nights = nights.chain(later).rev();
    let night = |at| nights.next().flatten().cloned().unwrap_or(Read::none(at).night);
    let mut names = Vec::from_iter((0..last.count).rev().map(night));
    names.reverse();
    names
}

/// The nights that this bank's order has had or will have before this time, but for those that a quorum has cancelled.
/// The ledger knows none that is not due yet, that awaits its tables, or that an outage kept every bank from approving.
pub(crate) fn scheduled(view: &View, prefix: &str, before_s: u64) -> Vec<Scheduled> {
    // One whose change is on its way counts too, or a reader would not wait in that moment.
    let order = view.given_orders().remove(prefix);
    let Some((order, service)) = order.zip(view.service.as_ref()) else { return Vec::new() };
    let since_s = (order.since_unix_ms / 1000).max(before_s.saturating_sub(LOOK_BACK_S));
    let mut nights = order.due_between(since_s, before_s);
    nights.retain(|night| {
        night.cutoff_unix_s < before_s
            && view.engine.series.decisions.refusers(&night.name)
                < service.identity.committee().quorum()
    });
    nights
}

/// A series' night with the nights that it reads. One that it cannot read is missing, so that it runs all
/// the same.
pub(crate) fn resolved(hub: &Hub, view: &View, proposal: Proposal) -> Result<Proposal, Problem> {
    resolved_by_hand(hub, view, proposal, true)
}

/// The same for any session. Unless it `is_by_order`, it names how many sessions have read each night. Its
/// terms then lapse when another opens, which its approvers have not seen.
pub(crate) fn resolved_by_hand(
    hub: &Hub,
    view: &View,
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
    view: &View,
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
    view: &View,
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
                && it.other_lengths(&declared).is_empty()
                && !it.has_unreviewed_for(&proposal.job, &declared)
                && it
                    .currency()
                    .is_none_or(|own| *newest_currency.get_or_insert(own.clone()) == own)
        };
        let found = found.filter(|it| !is_by_order || is_fit(it));
        // Nothing says which positions the program means.
        if let Some(other) = found.as_ref().and_then(|it| it.other_lengths(&declared).pop_first()) {
            return Err(Problem::invalid(format_args!(
                "the night {night:?} {other}; declare the same length"
            )));
        }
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

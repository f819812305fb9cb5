//! What a session's answer can be set beside, which no program shows by itself.

use super::{nights::description, unmarked::unmarked};
use crate::{
    api::{Difference, Preview, Problem},
    hub::{Hub, NodeView},
    proposals::stored,
    results,
    schedule::standing_terms,
    service::names,
};
use std::collections::{BTreeMap, BTreeSet, HashSet};
use tidewater_program::{
    Job, Reader, Status, declarations,
    kept::{Description, Last, Read, unbound},
    reviews::GROUP_REVIEWED,
};
use tidewater_protocol::{
    KeptStatus, Proposal,
    orders::{is_night_of, undescribed},
};
use tidewater_tables::{Register, differences};

/// The most labels that a line names. Banks, filers and sessions are all named.
const NAMED: usize = 50;

type DescribedNight<'a> = (&'a KeptStatus, Description);

/// Adds it to the preview of a session that reads.
pub(crate) fn inform(hub: &Hub, proposal: &Proposal, preview: &mut Preview) -> Result<(), Problem> {
    let (view, reads) = (hub.view(), Read::all_of(&proposal.job));
    if reads.is_empty() {
        return Ok(());
    }
    let (mut lines, mut nights) = (vec!["The nights that it reads:".to_owned()], Vec::new());
    for read in &reads {
        match view.kept(&read.night).filter(|it| Some(it.description) == read.description) {
            Some(night) => {
                let description =
                    description(hub, night.description).ok_or_else(|| undescribed(night))?;
                lines.push(format!("  {}, which itself gives:", night.name));
                lines.extend(outputs(&description.job));
                nights.push((night, description));
            }
            None if view.result(&proposal.name).is_some() => {
                lines.push(format!("  {} is not kept now", read.night));
            }
            None => lines.push(format!("  {} is MISSING", read.night)),
        }
    }
    for name in BTreeSet::from_iter(nights.iter().flat_map(|it| unmarked(&proposal.job, &it.1))) {
        preview.warnings.push(format!(
            "kept {name}: it is not aggregated: its night told banks apart by an input over `peer`."
        ));
        preview.unaggregated.push(name);
    }
    lines.extend(unmatched(&proposal.job, &nights, &mut preview.warnings));
    lines.extend(contributors(hub, &view, &nights)?);
    lines.extend(regrouped(&nights));
    lines.extend(nights.iter().filter_map(unreviewed));
    lines.extend(other_sessions(hub, &view, proposal, &nights)?);
    for (prefix, series) in &view.engine.series.all {
        let last = Last::of(&standing_terms(hub, series.terms.digest)?.job);
        if last.is_some_and(|it| reads.iter().any(|read| is_night_of(&read.night, &it.series))) {
            lines.push(format!("The series {prefix} reads such nights, each time that it runs."));
        }
    }
    preview.explanation += &(lines.join("\n") + "\n");
    Ok(())
}

/// A job's outputs, by who gets them.
fn outputs(job: &Job) -> Vec<String> {
    let declared = declarations(&job.source).unwrap_or_default();
    let readers = String::from_iter(Reader::all_of(job).map(|it| format!(", {:?}", it.name)));
    let mut by_audience = BTreeMap::<_, Vec<&str>>::new();
    for output in declared.outputs.iter().chain(&declared.reader_outputs) {
        let audience = match (output.private, &output.readers[..], output.to_filers) {
            (true, ..) => "each row's own bank".into(),
            (_, [], true) => format!("all banks, the filers{readers}"),
            (_, [], false) => format!("all banks{readers}"),
            (_, own, _) => Vec::from_iter(own.iter().map(|it| format!("{it:?}"))).join(", "),
        };
        by_audience.entry(audience).or_default().push(&output.array.name);
    }
    by_audience.iter().map(|(to, names)| format!("    {} to {to}", names.join(", "))).collect()
}

fn some<T: AsRef<str>>(labels: impl IntoIterator<Item = T>) -> Option<String> {
    let mut labels = labels.into_iter();
    let named = Vec::from_iter(labels.by_ref().take(NAMED).map(|it| format!("{:?}", it.as_ref())));
    match labels.count() {
        0 => (!named.is_empty()).then(|| named.join(", ")),
        more => Some(format!("{} and {more} more", named.join(", "))),
    }
}

/// The labels that only one side has. One that no night has is likely a slip.
fn unmatched(job: &Job, nights: &[DescribedNight], warnings: &mut Vec<String>) -> Vec<String> {
    let (declared, mut lines) = (declarations(&job.source).unwrap_or_default(), Vec::new());
    for (axis, own) in
        job.axes.iter().filter(|it| declared.is_read_along(it.0) && !nights.is_empty())
    {
        let theirs = nights.iter().filter_map(|night| night.1.labels(axis)).flatten();
        let (known, mut seen) =
            (HashSet::<_>::from_iter(theirs.clone()), HashSet::<_>::from_iter(own));
        let unknown = some(own.iter().filter(|label| !known.contains(label)));
        warnings
            .extend(unknown.map(|it| format!("no night has the {axis} {it}, which reads as 0")));
        let left = some(theirs.filter(|label| seen.insert(label)));
        lines.extend(left.map(|it| format!("  Its tables leave out their {axis} {it}.")));
    }
    lines
}

/// Each bank and filer that counted in only some of the nights.
fn contributors(
    hub: &Hub,
    view: &NodeView,
    nights: &[DescribedNight],
) -> Result<Vec<String>, Problem> {
    let (mut lines, mut banks, mut filers) = (Vec::new(), Vec::new(), Vec::new());
    for (night, description) in nights.iter().filter(|_| nights.len() > 1) {
        if night.counted.is_empty() {
            lines.push(format!("  Who counts in {} is not known yet.", night.name));
            continue;
        }
        banks.push(BTreeSet::from_iter(names(view.service()?, night.counted.iter().copied())));
        match counted_filers(hub, view, &night.name, description) {
            Some(counted) => filers.push(counted),
            None => lines.push(format!("  This node lacks the list of {}'s filers.", night.name)),
        }
    }
    for (who, lists) in [("Banks", banks), ("Filers", filers)] {
        let is_partial = |name: &&String| !lists.iter().all(|list| list.contains(*name));
        let partial = BTreeSet::from_iter(lists.iter().flatten().filter(is_partial).cloned());
        if !partial.is_empty() {
            lines.push(format!(
                "  {who} that counted in only some, and so show in a difference: {}.",
                Vec::from_iter(partial).join(", ")
            ));
        }
    }
    Ok(lines)
}

fn counted_filers(
    hub: &Hub,
    view: &NodeView,
    night: &str,
    description: &Description,
) -> Option<BTreeSet<String>> {
    let register = Register::of(&description.job).0;
    if register.is_empty() {
        return Some(BTreeSet::new());
    }
    let seats = results::load(hub, view.result(night)?).ok()?.record.outcome.seats()?;
    let counted = seats.iter().filter(|(_, seat)| seat.status == Status::Counted);
    counted.map(|(at, _)| Some(register.get(*at as usize)?.name.clone())).collect()
}

/// For each of the nights' maps, the groups that do not have the same members in all.
fn regrouped(nights: &[DescribedNight]) -> Vec<String> {
    let [_, .., (_, newest)] = nights else { return Vec::new() };
    let maps = declarations(&newest.job.source).unwrap_or_default().maps;
    let line = |map: &tidewater_program::MapDeclaration| {
        let groupings = Vec::from_iter(nights.iter().filter_map(|(_, night)| {
            let (members, groups) = night.labels(&map.from).zip(night.labels(&map.to))?;
            let mut grouping = BTreeMap::<_, BTreeSet<_>>::new();
            for (member, &group) in members.iter().zip(night.job.maps.get(&map.name)?) {
                grouping.entry(groups.get(group as usize)?).or_default().insert(member);
            }
            Some(grouping)
        }));
        let all = BTreeSet::from_iter(groupings.iter().flat_map(BTreeMap::keys).copied());
        let differs =
            |it: &&String| groupings.iter().any(|own| own.get(it) != groupings[0].get(it));
        let differing = some(all.into_iter().filter(differs))?;
        Some(format!("  Each {} whose {}s differ between them: {differing}.", map.to, map.from))
    };
    maps.iter().filter_map(line).collect()
}

fn unreviewed((night, description): &DescribedNight) -> Option<String> {
    let groups =
        description.labels("group")?.iter().zip(description.job.params.get(GROUP_REVIEWED)?);
    let groups = some(groups.filter(|group| *group.1 == 0).map(|group| group.0))?;
    Some(format!("  Not reviewed in {}, and NOT held back here: {groups}.", night.name))
}

fn other_sessions(
    hub: &Hub,
    view: &NodeView,
    proposal: &Proposal,
    nights: &[DescribedNight],
) -> Result<Vec<String>, Problem> {
    let mut seen = BTreeSet::from([&proposal.name]);
    let (own, banks) = (unbound(Job::clone(&proposal.job)), view.service()?.banks());
    let mut lines = vec!["Other sessions that have read them:".to_owned()];
    for (name, digest) in
        nights.iter().flat_map(|it| it.0.reads.iter()).filter(|it| seen.insert(&it.0))
    {
        let (result, terms) = (view.result(name), stored(hub, *digest)?);
        let fate = match result {
            Some(it) if it.abandoned => " was abandoned, but members may have seen its outputs",
            None if view.ending(name).is_some() => " ended before it computed anything",
            _ => "",
        };
        lines.push(format!("  {name}{fate}"));
        let Some(Proposal { job, .. }) = terms else {
            let unknown =
                "    This node lacks its terms: find out what it gave before you approve.";
            lines.extend(view.ending(name).is_none().then(|| unknown.into()));
            continue;
        };
        lines.extend(outputs(&job));
        if job.source == own.source {
            let found = differences(&unbound(Job::clone(&job)), &own, &banks);
            let tables = if found.is_empty() { "and tables." } else { "with other tables:" };
            lines.push(format!("    It has the same program {tables}"));
            lines.extend(found.iter().map(|Difference { what, count, examples }| {
                format!("      {what} ({count}): {}", examples.join("; "))
            }));
        }
    }
    lines.extend((lines.len() == 1).then(|| "  none".into()));
    Ok(lines)
}

//! The nights since last night that a quorum opened, and that did not run.
//!
//! They leave no terms behind, yet one member must not undo a grouping that a quorum approved.

use crate::{
    api::Problem,
    groupings,
    hub::{Hub, View},
    results,
    series::may_precede,
    standing::Standing,
};
use std::collections::BTreeSet;
use tidewater_base::Digest;
use tidewater_protocol::{AnyTransfer, NameTag, Usage};

/// What stands for the name of a session that this node knows only by a tag.
const UNSEEN: &str = "a session that this node missed";

pub(super) struct Unrun {
    pub name: String,
    /// Its grouping, if this node knows that.
    pub grouping: Option<Digest>,
}

/// Those between `last` and `next` that may be the newest.
pub(super) fn since(
    hub: &Hub,
    order: &Standing,
    last: Option<&str>,
    next: &str,
) -> Result<Vec<Unrun>, Problem> {
    let view = hub.view();
    let roster = view.service()?.identity.roster.id();
    let is_abandoned = |name: &str| view.result(name).is_some_and(|it| it.abandoned);
    let abandoned = view.results.iter().filter(|it| it.abandoned).map(|it| &it.name);
    let known =
        view.engine.names.ended().map(|(name, _)| name).chain(view.fates.keys()).chain(abandoned);
    let known = BTreeSet::from_iter(known.map(String::as_str));

    let last_roster = last.map(|name| view.result(name).map_or(roster, |result| result.roster));
    let named = known.iter().map(|name| NameTag::of(name)).collect();
    let is_unsure = last_roster != Some(roster) && has_missed_one(hub, &view, last_roster, named)?;
    let mut unrun =
        Vec::from_iter(is_unsure.then(|| Unrun { name: UNSEEN.into(), grouping: None }));
    for name in known.into_iter().rev() {
        let is_between = last.is_none_or(|last| may_precede(last, name)) && may_precede(name, next);
        let has_not_run = || {
            view.ending(name).is_some() || view.interruption(name).is_some() || is_abandoned(name)
        };
        if is_between && order.may_be_night(name) && has_not_run() {
            unrun.push(Unrun { name: name.into(), grouping: grouping_of(hub, &view, name)? });
            // Its cut-off is not known. If only that could tell it for a night, it hides no earlier one.
            if order.is_night(name, None) {
                break;
            }
        }
    }
    Ok(unrun)
}

/// The grouping that a session had opened on. The terms that this bank approved may be others.
fn grouping_of(hub: &Hub, view: &View, name: &str) -> Result<Option<Digest>, Problem> {
    if let Some(abandoned) = view.result(name) {
        let loaded = results::load(hub, abandoned).ok();
        return Ok(loaded.map(|it| groupings::of(&it.record.proposal.job)));
    }
    let Some((_, ended)) = view.ended(name) else { return Ok(None) };
    let mut approved = groupings::approved(hub)?.into_iter();
    Ok(approved.find_map(|(proposal, grouping)| (proposal == ended.proposal).then_some(grouping)))
}

/// Whether a session that is not among the `known` has not run under last night's roster or a
/// later one. The fourth release listed only tags, so that session may have been any night.
fn has_missed_one(
    hub: &Hub,
    view: &View,
    last_roster: Option<Digest>,
    mut known: BTreeSet<NameTag>,
) -> Result<bool, Problem> {
    let terms = hub.archive.terms().map_err(|cause| hub.disk_failed(cause))?;
    let transfers = terms.into_iter().filter_map(|term| term.succession);
    for earlier in transfers.take_while(|it| last_roster.is_some_and(|last| it.roster != last)) {
        if let AnyTransfer::Earlier(listed) = earlier.statement {
            known.extend(listed.names.iter().flat_map(|names| names.keys()));
        }
    }
    let mut names = view.engine.names.earlier().hashed.iter();
    Ok(names.any(|(tag, usage)| *usage != Usage::Sealed && !known.contains(tag)))
}

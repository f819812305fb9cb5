//! The nights since last night that a quorum opened, and that did not run.
//!
//! They leave no terms behind, yet one member must not undo a grouping that a quorum approved.

use crate::{
    api::Problem,
    groupings,
    hub::{Hub, View},
    standing::Standing,
};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::Digest;
use tidewater_protocol::{Ending, NameTag};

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
    let abandoned = view.results.iter().filter(|it| it.abandoned).map(|it| &it.name);
    let names = view.engine.ended.keys().chain(abandoned);
    let mut known = BTreeMap::from_iter(names.map(|name| (name.clone(), None)));
    known.extend(groupings::approved(hub)?.into_iter().map(|(name, it)| (name, Some(it))));

    let last_roster = last.map(|name| view.result(name).map_or(roster, |result| result.roster));
    let named = known.keys().map(|name| NameTag::of(name)).collect();
    let is_unsure = last_roster != Some(roster) && has_missed_one(hub, &view, last_roster, named)?;
    let mut unrun =
        Vec::from_iter(is_unsure.then(|| Unrun { name: UNSEEN.into(), grouping: None }));
    for (name, grouping) in known.into_iter().rev() {
        let has_not_run =
            view.ending(&name).is_some() || view.result(&name).is_some_and(|it| it.abandoned);
        if order.may_be_night(&name) && last < Some(&name) && *name < *next && has_not_run {
            // Its cut-off is not known. If only that could tell it for a night, it hides no earlier one.
            let is_night = order.is_night(&name, None);
            unrun.push(Unrun { name, grouping });
            if is_night {
                break;
            }
        }
    }
    Ok(unrun)
}

/// Whether a session that is not among the `known` has ended unsealed under last night's roster or a
/// later one. A transfer has only tags, so that session may have been any night.
fn has_missed_one(
    hub: &Hub,
    view: &View,
    last_roster: Option<Digest>,
    mut known: BTreeSet<NameTag>,
) -> Result<bool, Problem> {
    let terms = hub.archive.terms().map_err(|cause| hub.disk_failed(cause))?;
    let transfers = terms.into_iter().filter_map(|term| term.succession);
    for earlier in transfers.take_while(|it| last_roster.is_some_and(|last| it.roster != last)) {
        known.extend(earlier.statement.names.iter().flat_map(|names| names.keys()));
    }
    let mut names = view.engine.earlier_names.iter();
    Ok(names.any(|(tag, usage)| Ending::of(*usage).is_some() && !known.contains(tag)))
}

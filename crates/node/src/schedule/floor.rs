//! The floor under `concentrated` in an order's or a session's terms.
//!
//! On sparse books that flag shows who borrows, and no amount suits every market. So new terms that can have
//! such books must give a floor, or say that they have none. Terms that are in force stay as they are.

use super::sources::standing_terms;
use crate::{
    api::{Problem, Program},
    hub::{Hub, NodeView},
    standing::Standing,
};
use std::sync::Arc;
use tidewater_program::{
    Job,
    library::{ClearingText, Disclosure, Floor},
};

/// A longer catalogue is likely to list groups that few banks hold, or none.
const MOST_GROUPS: usize = 4096;

/// Whether a request gives the clearing job and is silent on its floor, or keeps an order's job.
pub(crate) fn is_unstated(program: &Program) -> bool {
    matches!(program, Program::Clearing { concentrated_above: None, .. } | Program::Order(_))
}

/// Refuses the job of new terms that say nothing of the floor, if they must.
pub(crate) fn require(job: &Job, has_publisher: bool) -> Result<(), Problem> {
    let lacks = |text: ClearingText| text.floor == Floor::None && text.level != Disclosure::Cells;
    let is_long = job.axes.get("group").is_some_and(|groups| groups.len() > MOST_GROUPS);
    if !(has_publisher || is_long) || !ClearingText::of(job).is_some_and(lacks) {
        return Ok(());
    }
    let which = if has_publisher { "a publisher" } else { &format!("over {MOST_GROUPS} groups") };
    Err(Problem::invalid(format_args!(
        "new terms with {which} need --concentrated-above. Give an amount, and a group that few banks \
         hold gets the flag `concentrated` only if some position in it is above that. Or give `none`, \
         and on sparse books the flag shows which groups are held"
    )))
}

/// Whether this order names the terms that its series, or the bank's present order, already has.
pub(super) fn is_in_force(view: &NodeView, order: &Standing) -> bool {
    let series = view.series(&order.timetable.prefix);
    view.order_on_same_terms(order).is_some()
        || series.is_some_and(|it| it.terms == order.terms().id())
}

/// The job that a fixed series has, if this is the same but for the length of its text. Earlier releases had
/// only the short one, and a bank that gives its catalogue again must name the same terms as the others.
pub(crate) fn as_in_force(hub: &Hub, prefix: &str, job: &Arc<Job>) -> Option<Arc<Job>> {
    let text = ClearingText::of(job)?;
    let view = hub.view();
    // Only the terms in force count. A bank's own order would give it another text than the same command gives others.
    let terms = view.series(prefix)?.terms;
    let own = view.given_orders().remove(prefix).filter(|order| order.named.terms == terms);
    let agreed = || standing_terms(hub, terms.digest).ok().map(|terms| terms.job);
    own.map(|order| order.job.clone()).or_else(agreed).filter(|old| {
        let is_long = ClearingText::of(old).is_some_and(|it| it.is_long);
        (&old.axes, &old.maps, &old.params) == (&job.axes, &job.maps, &job.params)
            && old.source == ClearingText { is_long, ..text }.source_for(job)
    })
}

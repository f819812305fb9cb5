//! Holds every night of an order to the [consent](crate::standing::Consent) that the order has.
//!
//! An order is judged when it is set. But the nights that it reads can change the verdict, and an order may be
//! older than the rule. So each night's own job is judged again, before its approval and before its book.

use crate::{
    api::{Code, Problem},
    hub::{Hub, NodeView},
    layouts::is_approved_by_hand,
    queries::reads_unmarked,
    standing::{Consent, Standing, mark_of},
};
use std::sync::Arc;
use tidewater_base::{Digest, Revision};
use tidewater_program::{Job, unaggregated};
use tidewater_protocol::{
    decisions::{Decision, Subject},
    orders::is_night_of,
};

impl Standing {
    /// Whether it has consent for a night with this job.
    fn consents_to(&self, job: &Job) -> bool {
        let Consent { own, earlier } = self.consent();
        if job.source == self.job.source { own } else { earlier == mark_of(&job.source) }
    }

    /// What to say of a night that needs consent which the order lacks.
    pub fn lack_of_consent(&self) -> String {
        format!(
            "its outputs are not known to be aggregated, and the order has no consent to that. `tidewater \
             schedule show {}` warns of each. If they are meant, set the order again with \
             --allow-unaggregated and a higher --revision",
            self.timetable.prefix
        )
    }

    /// Why it approves no night that has this job, if so.
    pub fn withholds_consent(&self, job: &Job) -> Option<String> {
        let is_refused = !self.consents_to(job) && !unaggregated(job).is_empty();
        is_refused.then(|| self.lack_of_consent())
    }
}

/// Refuses a night that needs consent, unless its order has that, or the bank has approved these very terms by hand.
pub(crate) fn check_night(
    hub: &Hub,
    name: &str,
    (digest, job): (Digest, &Job),
) -> Result<(), Problem> {
    let view = &hub.view();
    let approval = view.engine.decisions.latest(&Subject::Approval(name.into()));
    if is_approved_by_hand(view, name) && approval.and_then(Decision::in_force) == Some(digest) {
        return Ok(());
    }
    let order = order_of(view, name);
    if order.is_some_and(|order| order.consents_to(job))
        || unaggregated(job).is_empty() && !reads_unmarked(hub, job)?
    {
        return Ok(());
    }
    Err(match order {
        Some(order) => {
            let cause = order.lack_of_consent();
            Problem::new(Code::Policy, format_args!("this bank does not join {name}, as {cause}"))
        }
        // The engine may be ahead of this view.
        None => Problem::new(Code::Unavailable, "its order is not in force yet"),
    })
}

/// Refuses a book for a night that an order has approved and that needs consent, unless an order on this disk has that.
/// The order that approved it may have been replaced or cleared since.
pub(crate) fn check_book(view: &NodeView, name: &str) -> Result<(), Problem> {
    let approval = view.engine.decisions.latest(&Subject::Approval(name.into()));
    let is_by_order = approval.is_some_and(|it| it.revision == Revision::BY_ORDER);
    let Some((_, plan)) = view.plans.get(name).filter(|_| is_by_order) else { return Ok(()) };
    let has_consent =
        |it: &Arc<Standing>| is_night_of(name, &it.timetable.prefix) && it.consents_to(plan.job());
    if view.orders.documents.values().any(has_consent) || plan.unaggregated().is_empty() {
        return Ok(());
    }
    let (code, lack) = match view.lost_orders().iter().any(|prefix| is_night_of(name, prefix)) {
        true => (Code::NotYet, "this disk lacks its order, which `tidewater recover` brings back"),
        false => (Code::Policy, "no order of this bank has consent to that"),
    };
    let bank = view.service()?.bank();
    Err(Problem::new(
        code,
        format_args!(
            "the outputs of {name} are not known to be aggregated, and {lack}. If they are meant, run \
             `tidewater approve {name} --proposed-by {bank} --allow-unaggregated`"
        ),
    ))
}

/// The bank's newest order, of the prefix that a night has.
fn order_of<'a>(view: &'a NodeView, name: &str) -> Option<&'a Arc<Standing>> {
    let mut prefixes = view.orders.documents.values().map(|order| &order.timetable.prefix);
    view.newest_order(prefixes.find(|prefix| is_night_of(name, prefix))?)
}

//! The standing terms and the jobs of series, as the API asks for them.

use crate::{
    api::{Code, Problem},
    hub::{Hub, NodeView},
    standing::Standing,
};
use std::sync::Arc;
use tidewater_base::Digest;
use tidewater_program::Job;
use tidewater_protocol::{
    orders::{SeriesDocuments, Source},
    series::{Document, Series, StandingTerms, TermsId},
};

impl NodeView {
    pub fn series(&self, prefix: &str) -> Option<&Series> {
        self.order_view().series(prefix)
    }

    /// The series, if this order approves nights under its standing terms.
    pub fn followed(&self, order: &Standing) -> Option<&Series> {
        self.order_view().followed(&order.for_engine())
    }

    /// The banks whose orders for a prefix name these standing terms, and those whose orders name others.
    pub fn camps(&self, prefix: &str, terms: TermsId) -> [Vec<String>; 2] {
        [true, false].map(|agrees| {
            let orders = self.engine.series.decisions.orders(prefix);
            orders.filter(|it| (it.2.terms == terms) == agrees).map(|it| it.0.to_owned()).collect()
        })
    }
}

/// The series' documents in the archive. A failed disk has stopped the node.
fn documents(hub: &Hub) -> SeriesDocuments<impl Fn(Digest) -> Option<Document>> {
    let find = |digest| hub.transact(|disk| Document::load(disk, digest)).ok()?;
    SeriesDocuments(find, hub.headroom())
}

pub(crate) fn standing_terms(hub: &Hub, digest: Digest) -> Result<StandingTerms, Problem> {
    Ok(documents(hub).terms(digest)?)
}

pub(crate) fn tables(hub: &Hub, digest: Digest) -> Result<Job, Problem> {
    Ok(documents(hub).tables(digest)?)
}

pub(crate) fn register(hub: &Hub, digest: Digest) -> Result<Job, Problem> {
    Ok(documents(hub).register(digest)?)
}

/// The job that these terms make of published and reviewed tables.
pub(crate) fn build(
    hub: &Hub,
    terms: &StandingTerms,
    digests: [Digest; 2],
) -> Result<Arc<Job>, Problem> {
    Ok(documents(hub).build(terms, digests)?)
}

/// The standing terms of this bank's order, with its job, or else those that are in force.
pub(super) fn kept_terms(hub: &Hub, prefix: &str) -> Result<(StandingTerms, Arc<Job>), Problem> {
    let view = current(hub)?;
    let own = |order: &Arc<Standing>| {
        let source = order.named.terms.publisher.map_or(Source::Own, |_| Source::LastNight);
        Ok(documents(hub).load(source, &order.for_engine())?)
    };
    match (view.newest_order(prefix), view.series(prefix)) {
        (Some(order), _) => own(order),
        (None, Some(series)) => Ok(documents(hub).version(series.terms.digest, None)?),
        (None, None) => {
            let old = view.given_orders().remove(prefix).ok_or_else(|| no_job(prefix))?;
            // One that the ledger has replaced is a backup's. One that it never knew awaits confirmation.
            match view.decision_on(prefix).and(view.objection(&old)) {
                Some(cause) => Err(Problem::new(Code::Conflict, cause)),
                None => own(&old),
            }
        }
    }
}

/// The job of this bank's order, if that has its own tables, or else that of the prefix's next night.
pub(crate) fn job_of(hub: &Hub, prefix: &str) -> Result<Arc<Job>, Problem> {
    match current(hub)?.newest_order(prefix) {
        Some(order) if order.named.terms.publisher.is_none() => Ok(order.job.clone()),
        _ => Ok(next_night(hub, prefix)?.0),
    }
}

/// The job that a prefix's next night would have, and whether it would be cold. An order may keep to its earlier terms.
pub(crate) fn next_night(hub: &Hub, prefix: &str) -> Result<(Arc<Job>, bool), Problem> {
    let view = current(hub)?;
    let order = view.newest_order(prefix);
    let series = order.map_or_else(|| view.series(prefix), |order| view.followed(order));
    let is_own = |order: &&Arc<Standing>| {
        order.named.terms.publisher.is_none()
            && series.is_none_or(|series| series.terms == order.named.terms)
    };
    match (order.filter(is_own), series.and_then(Source::in_force)) {
        (Some(order), _) => Ok((order.job.clone(), order.cold)),
        (None, Some(Source::Series(terms, tables))) => {
            let (terms, job) = documents(hub).version(terms, tables)?;
            Ok((job, terms.cold))
        }
        _ => Err(no_job(prefix)),
    }
}

/// Until the node has caught up, its disk may be a backup.
fn current(hub: &Hub) -> Result<NodeView, Problem> {
    let view = hub.view();
    view.check_membership()?;
    if view.engine.active { Ok(view) } else { Err(view.inactive()) }
}

fn no_job(prefix: &str) -> Problem {
    let cause = format!(
        "neither this bank's standing order nor a quorum's have a job for {prefix:?}; give a catalogue \
         or a program"
    );
    Problem::new(Code::NotFound, cause)
}

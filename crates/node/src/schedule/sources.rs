//! Where an order gets the job of a night.

use crate::{
    api::{Code, Problem},
    hub::{Hub, NodeView},
    standing::Standing,
};
use std::sync::Arc;
use tidewater_base::{Digest, Revision};
use tidewater_program::{Job, library::level};
use tidewater_protocol::{
    Refusal,
    series::{Document, Series, Signer, StandingTerms, TermsId, Version, split},
};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Source {
    /// The order's own tables.
    Own,
    /// Those of the last night before an upgrade.
    LastNight,
    /// The standing terms in force. If they have a publisher, its tables and the reviewed ones follow.
    Series(Digest, Option<[Digest; 2]>),
}

impl NodeView {
    pub fn series(&self, prefix: &str) -> Option<&Series> {
        self.engine.series.all.get(prefix).map(Arc::as_ref)
    }

    /// The series, if this order approves nights under its standing terms.
    pub fn followed(&self, order: &Standing) -> Option<&Series> {
        let prefix = &order.timetable.prefix;
        self.series(prefix).filter(|series @ Series { terms, .. }| {
            let own = self.service.as_ref().zip(self.decision_on(prefix));
            let is_waiting = own.is_none_or(|(it, own)| !series.has_left(it.bank(), own.revision));
            *terms == order.named.terms
                || Some(terms.digest) == order.previous && is_waiting
                || terms.publisher.is_some() && terms.publisher == self.old_leader(order)
        })
    }

    /// The member that the banks followed, if this is one of their orders from before standing terms. Those
    /// had limits of their own, and the followed member's named nobody. So they need not agree.
    pub(super) fn old_leader(&self, order: &Standing) -> Option<Signer> {
        let prefix = &order.timetable.prefix;
        self.decision_on(prefix).filter(|it| it.revision == Revision::IMPORTED)?;
        order.named.terms.publisher.or(self.as_followed(prefix))
    }

    /// This bank as a publisher, if so many orders name it that no other terms can have a quorum.
    pub(super) fn as_followed(&self, prefix: &str) -> Option<Signer> {
        let service = self.service.as_ref()?;
        let (me, t) = (Some(Signer::member(service.bank())), service.identity.committee().t());
        let orders = self.engine.series.decisions.orders(prefix);
        me.filter(|_| orders.filter(|it| it.2.terms.publisher == me).count() > t)
    }

    /// The banks whose orders for a prefix name these standing terms, and those whose orders name others.
    pub fn camps(&self, prefix: &str, terms: TermsId) -> [Vec<String>; 2] {
        [true, false].map(|agrees| {
            let orders = self.engine.series.decisions.orders(prefix);
            orders.filter(|it| (it.2.terms == terms) == agrees).map(|it| it.0.to_owned()).collect()
        })
    }
}

/// Reads a series' document. The engine fetches all that nights need.
fn document(hub: &Hub, digest: Digest) -> Result<Document, Problem> {
    let absent = || Problem::new(Code::Unavailable, "those tables have yet to arrive; try again");
    hub.transact(|disk| Document::load(disk, digest))?.ok_or_else(absent)
}

pub(crate) fn standing_terms(hub: &Hub, digest: Digest) -> Result<StandingTerms, Problem> {
    document(hub, digest)?.read().map_err(Problem::invalid)
}

pub(crate) fn tables(hub: &Hub, digest: Digest) -> Result<Job, Problem> {
    document(hub, digest)?.tables().map_err(Problem::invalid)
}

impl Source {
    /// That of a series' next night, as things stand. A series with a publisher may have no tables yet.
    pub fn in_force(series: &Series) -> Option<Self> {
        let tables = series.version.as_ref().map(Version::tables);
        (tables.is_some() || series.terms.publisher.is_none())
            .then_some(Self::Series(series.terms.digest, tables))
    }

    /// The standing terms, and the job.
    pub fn load(self, hub: &Hub, order: &Standing) -> Result<(StandingTerms, Arc<Job>), Problem> {
        match self {
            Self::Own => Ok((order.terms(), order.job.clone())),
            Self::LastNight => {
                Ok((order.terms(), order.last_night.as_ref().unwrap_or(&order.job).clone()))
            }
            Self::Series(digest, tables) => {
                let (terms, job) = version(hub, digest, tables)?;
                let is_named = digest == order.named.terms.digest || Some(digest) == order.previous;
                if !is_named && (*terms.job != split(&order.job).0 || terms.cold != order.cold) {
                    let cause = "a quorum's orders have another program; set the order again";
                    return Err(Problem::new(Code::Conflict, cause));
                }
                if let Some(digests) = tables.filter(|_| level(&job).is_none()) {
                    let [published, reviewed] = digests.map(|digest| self::tables(hub, digest));
                    terms.check_scale(&published?, &reviewed?).map_err(Problem::invalid)?;
                }
                Ok((terms, job))
            }
        }
    }
}

fn version(
    hub: &Hub,
    terms: Digest,
    tables: Option<[Digest; 2]>,
) -> Result<(StandingTerms, Arc<Job>), Problem> {
    let terms = standing_terms(hub, terms)?;
    let job = tables.map_or(Ok(terms.job.clone()), |tables| build(hub, &terms, tables))?;
    Ok((terms, job))
}

/// The job that these terms make of published and reviewed tables.
pub(crate) fn build(
    hub: &Hub,
    terms: &StandingTerms,
    digests: [Digest; 2],
) -> Result<Arc<Job>, Problem> {
    let published = tables(hub, digests[0])?;
    let reviewed = (digests[1] != digests[0]).then(|| tables(hub, digests[1])).transpose()?;
    let job = terms.build(&published, reviewed.as_ref().unwrap_or(&published));
    Ok(job.map_err(Problem::invalid)?.into())
}

/// The standing terms of this bank's order, with its job, or else those that are in force.
pub(super) fn kept_terms(hub: &Hub, prefix: &str) -> Result<(StandingTerms, Arc<Job>), Problem> {
    let view = current(hub)?;
    let own = |order: &Arc<Standing>| match order.named.terms.publisher {
        Some(_) => Source::LastNight.load(hub, order),
        None => Source::Own.load(hub, order),
    };
    match (view.newest_order(prefix), view.series(prefix)) {
        (Some(order), _) => own(order),
        (None, Some(series)) => version(hub, series.terms.digest, None),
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

/// The job that a prefix's next night would have.
pub(crate) fn job_of(hub: &Hub, prefix: &str) -> Result<Arc<Job>, Problem> {
    let view = current(hub)?;
    let series = match view.newest_order(prefix) {
        Some(order) if order.named.terms.publisher.is_none() => return Ok(order.job.clone()),
        Some(order) => view.followed(order),
        None => view.series(prefix),
    };
    match series.and_then(Source::in_force) {
        Some(Source::Series(terms, tables)) => Ok(version(hub, terms, tables)?.1),
        _ => Err(no_job(prefix)),
    }
}

/// Until the node has caught up, its disk may be a backup.
fn current(hub: &Hub) -> Result<NodeView, Problem> {
    hub.view().check_membership()?;
    Some(hub.view()).filter(|view| view.engine.active).ok_or(Refusal::CatchingUp.into())
}

fn no_job(prefix: &str) -> Problem {
    let cause = format!(
        "neither this bank's standing order nor a quorum's have a job for {prefix:?}; give a catalogue \
         or a program"
    );
    Problem::new(Code::NotFound, cause)
}

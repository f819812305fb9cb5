//! Weighs the terms that members have approved for one session of an order.

use super::{
    baseline, changes,
    choice::OfferKind,
    unrun::{self, Unrun},
};
use crate::{
    api::{DEFAULT_MAX_CHANGE_PERCENT, Problem, Scheduled},
    groupings,
    hub::{Hub, unix_ms},
    proposals,
    standing::Standing,
};
use std::sync::Arc;
use tidewater_base::Digest;
use tidewater_program::Job;
use tidewater_protocol::Proposal;

/// What an order holds other terms against.
pub(super) struct Scales {
    pub own: Weighed,
    pub fallback: Weighed,
    /// Whether the fallback is the right one. It is not while last night's result is being mended.
    pub is_sure: bool,
    /// Whether the bank has no last night, and may have joined after the others had one.
    pub is_newcomer: bool,
    /// Whether the bank has given tables for this night that are not last night's.
    pub has_own_tables: bool,
    /// The jobs that this bank has vouched for itself.
    vouched: Vec<Arc<Job>>,
    /// The later nights than the last that ran, if a quorum may have opened them with another grouping.
    unrun: Vec<Unrun>,
    banks: Vec<String>,
    percent: u32,
}

/// Terms, and what they are to an order.
#[derive(Clone)]
pub(super) struct Weighed {
    pub proposal: Proposal,
    pub digest: Digest,
    pub kind: OfferKind,
    /// Why one member's word is not enough for them, to follow "the terms".
    pub objection: Option<String>,
    /// Whether that is only because they go back on a grouping that a quorum opened, and that never ran.
    pub undoes: bool,
}

impl Scales {
    pub fn new(hub: &Hub, order: &Standing, night: &Scheduled) -> Result<Self, Problem> {
        let view = hub.view();
        let banks = view.service()?.banks();
        let own = order.proposal(night);
        let with_job = |job: &Arc<Job>| Proposal { job: job.clone(), ..own.clone() };
        let last = baseline::before(hub, order, &night.name);
        let is_sure = last.is_ok();
        // Tables over the members do not fit other members.
        let fits = |job: &Arc<Job>| proposals::preview(&with_job(job), &banks).is_ok();
        let last = last.unwrap_or_default().filter(|last| fits(&last.job));

        let roster = &view.service()?.identity.roster;
        let outlived = baseline::outlived(hub, &view)?;
        let is_newcomer = last.is_none()
            && roster.predecessor().is_some()
            && view
                .results
                .iter()
                .all(|it| it.roster == roster.id() || outlived.contains(&it.roster));

        let follows = order.timetable.follow.is_some();
        // A follower's own file is no copy of the day's once a night has been approved since.
        let now_s = unix_ms() / 1000;
        let is_outdated =
            last.as_ref().is_some_and(|it| !order.is_newer_than(&it.name, it.cutoff_unix_s, now_s));
        let mut vouched = Vec::new();
        if !(follows && is_outdated) {
            vouched.push(order.job.clone());
        }
        // On an order's first night, followers fall back on their own files. Those may well be what
        // the consortium last ran under another name.
        if !follows && last.is_none() {
            let latest = baseline::latest(hub, order).unwrap_or_default();
            vouched.extend(latest.map(|latest| latest.job));
        }

        let fallback = with_job(last.as_ref().map_or(&order.job, |last| &last.job));
        let mut unrun = unrun::since(hub, order, last.as_ref().map(|it| &*it.name), &night.name)?;
        let usual = Some(groupings::of(&fallback.job));
        unrun.retain(|night| night.grouping != usual);
        let has_own_tables = vouched.contains(&order.job) && order.job != fallback.job;
        let digest = fallback.digest();
        let fallback = Weighed {
            proposal: fallback,
            digest,
            kind: OfferKind::Fallback,
            objection: None,
            undoes: false,
        };
        let percent = order.timetable.max_change_percent.unwrap_or(DEFAULT_MAX_CHANGE_PERCENT);
        let mut scales = Self {
            own: fallback.clone(),
            fallback,
            is_sure,
            is_newcomer,
            has_own_tables,
            vouched,
            unrun,
            banks,
            percent,
        };
        scales.fallback = scales.weigh(scales.fallback.proposal.clone());
        scales.own = scales.weigh(own);
        Ok(scales)
    }

    pub fn weigh(&self, proposal: Proposal) -> Weighed {
        let (kind, objection) = self.judge(&proposal);
        let undone = self.unrun.iter().find(|night| {
            objection.is_none()
                && !self.vouched.contains(&proposal.job)
                && night.grouping != Some(groupings::of(&proposal.job))
        });
        let objection = objection.or(undone.map(|Unrun { name, grouping }| {
            let have = if grouping.is_some() { "have" } else { "may have" };
            format!("{have} other cells or groups than {name}, which opened and did not run")
        }));
        Weighed { digest: proposal.digest(), proposal, kind, objection, undoes: undone.is_some() }
    }

    fn judge(&self, offer: &Proposal) -> (OfferKind, Option<String>) {
        let last = &self.fallback.proposal;
        let is_usual = offer.cutoff == last.cutoff && offer.cold == last.cold;
        if !is_usual || !changes::is_same_program(&last.job, &offer.job) {
            return (OfferKind::Foreign, Some("have another program or cut-off".into()));
        }
        if offer.job == last.job {
            return (OfferKind::Fallback, None);
        }
        if let Err(problem) = proposals::preview(offer, &self.banks) {
            return (OfferKind::Foreign, Some(format!("are not valid: {}", problem.message)));
        }
        let objection = changes::need_backing(&last.job, &offer.job, &self.banks, self.percent);
        let kind = match objection {
            _ if self.vouched.contains(&offer.job) => OfferKind::Own,
            Some(_) => OfferKind::Major,
            None => OfferKind::Minor,
        };
        (kind, objection)
    }
}

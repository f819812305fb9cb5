//! Binds a session's terms to the kept nights that it reads. Those are named, or they are the [newest](super::newest)
//! of a series.

use super::{api::Setback, newest::newest, view::OrderView};
use crate::{KeptStatus, Proposal, Status};
use std::sync::Arc;
use tidewater_base::Digest;
use tidewater_program::{
    declarations,
    kept::{Description, Last, Read, bind},
};

impl OrderView<'_> {
    /// The nights that a session would read as things stand, oldest first, each with its description's digest.
    pub fn chosen(&self, proposal: &Proposal) -> Vec<(String, Option<Digest>)> {
        let names = match Last::of(&proposal.job) {
            Some(last) => newest(self, proposal, &last),
            None => {
                let mut names =
                    Vec::from_iter(Read::all_of(&proposal.job).into_iter().map(|read| read.night));
                let place = |name: &String| {
                    let at = self.status.kept.iter().position(|kept| kept.name == *name)?;
                    Some((self.status.kept[at].time?, at))
                };
                // One that has no time yet stays where the approver has named it.
                let mut timed =
                    Vec::from_iter(names.iter().filter(|name| place(name).is_some()).cloned());
                timed.sort_by_cached_key(place);
                let slots = names.iter_mut().filter(|name| place(name).is_some());
                slots.zip(timed).for_each(|(slot, name)| *slot = name);
                names
            }
        };
        let described =
            |name: String| (self.status.kept_night(&name).map(|kept| kept.description), name);
        names.into_iter().map(described).map(|(digest, name)| (name, digest)).collect()
    }
}

/// The setback for a kept night whose description is not on this disk.
pub fn undescribed(night: &KeptStatus) -> Setback {
    Setback::Unavailable(format!(
        "the description of {:?} has yet to arrive; try again",
        night.name
    ))
}

/// A proposal that reads these [chosen](OrderView::chosen) nights. A night that an order cannot read is missing, so
/// that its session runs all the same. Other terms name how many sessions have read each night, and so lapse when
/// another opens, which their approvers have not seen.
pub fn bind_nights(
    status: &Status,
    mut proposal: Proposal,
    names: Vec<String>,
    is_by_order: bool,
    description: impl Fn(Digest) -> Option<Description>,
) -> Result<Proposal, Setback> {
    if Read::all_of(&proposal.job).is_empty() {
        return Ok(proposal);
    }
    let describe =
        |night: &KeptStatus| description(night.description).ok_or_else(|| undescribed(night));
    let declared = declarations(&proposal.job.source).map_err(Setback::invalid)?;
    let may_be_missing = Last::of(&proposal.job).is_some();
    let (mut nights, mut newest_currency) = (Vec::new(), None);
    for night in names.into_iter().rev() {
        let kept = status.kept_night(&night);
        if kept.is_none() && !may_be_missing {
            let cause = format!("no night named {night:?} is kept; `tidewater kept` lists them");
            return Err(Setback::NotFound(cause));
        }
        let found = kept.map(&describe).transpose()?;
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
            status.names.contains(&proposal.name)
                || status.carried.get(&proposal.name) == Some(&digest)
                || status.approvals.iter().any(|it| it.proposal == digest)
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
    bind(Arc::make_mut(&mut proposal.job), &nights).map_err(Setback::invalid)?;
    Ok(proposal)
}

//! How the terms that this bank approved last had grouped their cells.
//!
//! A session that ends without a result leaves no terms behind, although a quorum approved them.

use crate::{api::Problem, hub::Hub};
use tidewater_base::{Digest, Table};
use tidewater_program::Job;
use tidewater_protocol::Proposal;

/// Proposals' digests with their groupings, oldest first.
const APPROVED: Table<(), Vec<(Digest, Digest)>> = Table::public("approved-groupings", 1);
const MAX_KEPT: usize = 256;

/// The digest of a job's labels and maps.
pub(crate) fn of(job: &Job) -> Digest {
    Digest::of("tidewater 1 grouping", &(&job.axes, &job.maps))
}

pub(crate) fn note(hub: &Hub, proposal: &Proposal) -> Result<(), Problem> {
    let (digest, grouping) = (proposal.digest(), of(&proposal.job));
    hub.transact(|disk| {
        let mut all = APPROVED.salvage(disk, &()).unwrap_or_default();
        all.retain(|(other, _)| *other != digest);
        all.push((digest, grouping));
        all.drain(..all.len().saturating_sub(MAX_KEPT));
        APPROVED.put(disk, &(), &all);
    })
}

pub(crate) fn approved(hub: &Hub) -> Result<Vec<(Digest, Digest)>, Problem> {
    hub.transact(|disk| APPROVED.salvage(disk, &()).unwrap_or_default())
}

#[cfg(test)]
tidewater_golden::pin!(table(APPROVED));

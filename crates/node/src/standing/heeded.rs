//! The jobs that a bank's order has been held against.
//!
//! A restored disk brings back an order that the bank may have replaced since. Nothing on the disk
//! says so, but the consortium's nights do: they have moved on to tables that this disk never knew.

use super::Standing;
use crate::{api::Problem, hub::Hub};
use tidewater_base::{Digest, Disk, Table};
use tidewater_program::Job;
use tidewater_protocol::{Proposal, name_digest};

/// By the digest of the prefix: the jobs in use when the order was set, and those that the bank has
/// approved by hand since. Oldest first.
const HEEDED: Table<Digest, Vec<Digest>> = Table::public("orders-heeded", 1);
const MAX_HEEDED: usize = 64;

/// The text is left out, since an order puts its own over last night's tables.
fn digest_of(job: &Job) -> Digest {
    Digest::of("tidewater 1 heeded job", &(&job.axes, &job.maps, &job.params))
}

impl Standing {
    /// Notes that this order is set while those jobs are in use.
    pub fn set_against<'a>(&self, disk: &mut dyn Disk, jobs: impl Iterator<Item = &'a Job>) {
        HEEDED.put(disk, &self.key(), &jobs.map(digest_of).collect());
    }

    /// Whether the bank knew of this job when it gave its own, or has approved it by hand since. An
    /// order of an earlier release is taken to know of the first that it meets.
    pub fn has_heeded(&self, hub: &Hub, job: &Job) -> Result<bool, Problem> {
        let digest = digest_of(job);
        hub.transact(|disk| match HEEDED.salvage(disk, &self.key()) {
            Some(heeded) => heeded.contains(&digest),
            None => {
                HEEDED.put(disk, &self.key(), &vec![digest]);
                true
            }
        })
    }

    fn key(&self) -> Digest {
        name_digest(&self.timetable.prefix)
    }
}

/// Notes terms that the bank approves by hand, for each order that their name belongs to.
pub(crate) fn note_by_hand(hub: &Hub, proposal: &Proposal) -> Result<(), Problem> {
    for order in hub.view().orders.all.values().filter(|it| it.is_of_series(&proposal.name)) {
        let digest = digest_of(&proposal.job);
        hub.transact(|disk| {
            let mut heeded = HEEDED.salvage(disk, &order.key()).unwrap_or_default();
            heeded.retain(|known| *known != digest);
            heeded.push(digest);
            heeded.drain(..heeded.len().saturating_sub(MAX_HEEDED));
            HEEDED.put(disk, &order.key(), &heeded);
        })?;
    }
    Ok(())
}

#[cfg(test)]
tidewater_golden::pin!(table(HEEDED));

//! Positions that the bank's records have given back, until their result takes them.

use super::{counted::Counted, read::load};
use crate::{
    api::{Level, Problem, ResultSummary},
    hub::Hub,
};
use tidewater_base::{Digest, Mendable, Table};
use tidewater_program::Status;
use tidewater_report::Positions;

/// Each with its place in the catalogue. By the digest of the input, and by [`Level`].
pub(super) const RECOVERED: Table<(Digest, u64), Vec<(u32, i128)>, Mendable> =
    Table::secret("recovered-positions", 1);

/// Adds those of the input that a result counts. Gives the keys of what it has used.
pub(super) fn add_to(
    hub: &Hub,
    summary: &ResultSummary,
    positions: &mut Positions,
) -> Result<Vec<(Digest, u64)>, Problem> {
    let Some(Counted { input, .. }) = Counted::in_result(hub, summary)? else {
        return Ok(Vec::new());
    };
    let mut used = Vec::new();
    for (level, axis) in [(Level::Group, "group"), (Level::Cell, "cell")] {
        let key = (input, level as u64);
        let Some(known) = hub.transact(|disk| RECOVERED.salvage(disk, &key))? else { continue };
        let loaded = load(hub, summary)?;
        let labels = loaded.record.proposal.job.axes.get(axis);
        // A book that the result calls out of range counted as zeros.
        let status = loaded.me.and_then(|me| loaded.record.outcome.statuses.get(me));
        let labels = labels.filter(|_| status == Some(&Status::Counted));
        let labelled = |(at, own): (u32, i128)| Some((&**labels?.get(at as usize)?, own));
        positions.extend(level, known.into_iter().filter_map(labelled));
        used.push(key);
    }
    Ok(used)
}

#[cfg(test)]
tidewater_golden::pin!(table(RECOVERED));

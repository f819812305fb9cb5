//! Each result's cut-off. It is saved, so that a list never waits for large terms to be read twice.

use super::read::certificate;
use crate::{
    api::{Problem, ResultSummary, cutoff_unix_s},
    hub::Hub,
    proposals::stored_bare,
};
use tidewater_base::{Mendable, Table};

/// By the result's index. It outlasts the result.
const CUTOFFS: Table<u64, Option<u64>, Mendable> = Table::public("result-cutoff", 1);

/// The cut-off in a result's terms, unless it was manual or those are not here.
pub(crate) fn cutoff(hub: &Hub, summary: &ResultSummary) -> Result<Option<u64>, Problem> {
    if let Some(saved) = hub.transact(|disk| CUTOFFS.salvage(disk, &summary.index))? {
        return Ok(saved);
    }
    let Some(certificate) = certificate(hub, summary)? else { return Ok(None) };
    let Some(terms) = stored_bare(hub, certificate.statement.proposal)? else { return Ok(None) };
    let cutoff = cutoff_unix_s(terms.cutoff);
    hub.transact(|disk| CUTOFFS.put(disk, &summary.index, &cutoff))?;
    Ok(cutoff)
}

#[cfg(test)]
tidewater_golden::pin!(table(CUTOFFS));

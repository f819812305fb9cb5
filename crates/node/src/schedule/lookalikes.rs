//! Refuses new groups that only look alike. Those that a series has already stay.

use super::sources::{standing_terms, tables};
use crate::{api::Problem, hub::Hub};
use tidewater_program::{Job, declarations};
use tidewater_tables::check_lookalikes;

/// Checks the tables that are given for this program, in the series with this prefix if there is one.
pub(crate) fn check_groups(
    hub: &Hub,
    prefix: &str,
    program: &str,
    given: &Job,
) -> Result<(), Problem> {
    if hub.is_test_run.get().is_some() {
        return Ok(());
    }
    // A program that does not parse is refused for that.
    let declared = declarations(program).unwrap_or_default();
    check_lookalikes(&declared, given, || in_force(hub, prefix)).map_err(Problem::invalid)
}

/// The job of this bank's order, and the series' own job and tables.
fn in_force(hub: &Hub, prefix: &str) -> Vec<Job> {
    let view = hub.view();
    let mut jobs = Vec::from_iter(view.newest_order(prefix).map(|order| Job::clone(&order.job)));
    if let Some(series) = view.series(prefix) {
        jobs.extend(standing_terms(hub, series.terms.digest).map(|terms| Job::clone(&terms.job)));
        let digests = series.version.iter().flat_map(|version| version.tables());
        jobs.extend(digests.filter_map(|digest| tables(hub, digest).ok()));
    }
    jobs
}

//! Writes today's tables from a folder of the first release, which had none.

use super::{migrations, orders, submissions};
use crate::{Error, Folder, archive::DELIVERED_AT, hub::unix_ms};
use std::sync::Arc;
use tidewater_base::Disk;
use tidewater_program::Job;
use tidewater_protocol::inheritance::Estate;
use tidewater_tables::plain_lines;
use tidewater_upgrade::{
    first::{Released, formats},
    fourth, renewed,
};

/// Fills `new`, and returns what is left of the roster in service.
pub(super) fn convert(folder: &Folder, new: &mut dyn Disk) -> Result<Estate, Error> {
    let mut old = Released::open(&folder.data_path())?;
    // A key that cannot be read must stop the conversion, not leave private outputs padded.
    let identities = old.rosters.iter().map(|roster| folder.identity_in(roster.clone()));
    let identities: Vec<_> = identities.filter_map(Result::transpose).collect::<Result<_, _>>()?;
    let copied = old.copy_results(new, &identities)?;
    (0..).zip(copied.delivered_at).for_each(|(index, at)| DELIVERED_AT.put(new, &index, &at));
    if let Some(order) = old.standing_order() {
        orders::file(new, &standing(order));
    }
    migrations::keep_rosters(new, old.terms(), old.approved());
    let all = copied.submissions.into_iter().flat_map(|(roster, sessions)| {
        sessions.into_iter().map(move |(name, own)| ((name, roster), own))
    });
    submissions::keep(new, all.collect());
    let mut estate = old.estate();
    for session in &mut estate.unfinished {
        session.proposal.job = job_today(&session.proposal.job);
    }
    old.verdict()?;
    Ok(estate)
}

/// A job of the first release as today's would have read it, with any leak in our own text mended.
fn job_today(job: &Job) -> Arc<Job> {
    renewed(job)
        .unwrap_or_else(|| Arc::new(Job { source: plain_lines(&job.source), ..job.clone() }))
}

pub(super) fn standing(order: formats::Standing) -> fourth::Standing {
    let formats::Standing { prefix, cutoff_utc, days, lead_minutes, job, cold, skipped, .. } =
        order;
    let (cutoff, holidays, follow, max_change_percent) = Default::default();
    let cutoff_utc = Some(cutoff_utc);
    let timetable = fourth::Timetable {
        prefix,
        cutoff,
        cutoff_utc,
        holidays,
        days,
        lead_minutes,
        follow,
        max_change_percent,
    };
    let (job, skipped) = (job_today(&job), skipped.into_iter().collect());
    // That release did not note when the order was set, so no earlier night counts as missed.
    fourth::Standing { timetable, set_unix_ms: 0, since_unix_ms: unix_ms(), job, cold, skipped }
}

//! Who has no receipt for a night of a series, so that its secretariat can chase them.

use crate::{
    api::{Code, Problem, SeriesNight, Unfiled},
    hub::{Hub, blocking, lanes::LOOKS, parsing},
    proposals, results, schedule,
};
use std::{collections::BTreeSet, sync::Arc};
use tidewater_program::{Job, Status};
use tidewater_tables::Register;

pub(crate) async fn of(
    hub: &Arc<Hub>,
    prefix: &str,
    night: &SeriesNight,
) -> Result<Unfiled, Problem> {
    let (view, hub, prefix) = (hub.view(), hub.clone(), prefix.to_owned());
    let service = view.service()?;
    let unknown = || Problem::new(Code::Unavailable, "this member has yet to fetch that night");
    let mut missing = match (view.result(&night.name).cloned(), view.session(&night.name)) {
        (Some(result), _) => {
            blocking(move || {
                let loaded = results::load(&hub, &result)?;
                let seats = loaded.record.outcome.seats();
                let filers = filers_but(&loaded.record.proposal.job, |seat| {
                    let seat = seats.as_ref().and_then(|seats| seats.get(&seat));
                    seat.is_some_and(|seat| seat.status == Status::Counted)
                });
                Ok(Unfiled { banks: loaded.banks.clone(), filers })
            })
            .await?
        }
        (None, Some(session)) => {
            let proposal = session.proposal;
            let filed = service.query(move |engine, _| {
                let mut sessions = engine.ledger().sessions.values();
                let seats = &sessions.find(|own| own.terms.proposal == proposal)?.filers.seats;
                let counted = seats.iter().filter(|(_, book)| book.status == Status::Counted);
                Some(BTreeSet::from_iter(counted.map(|(seat, _)| *seat)))
            });
            let (filed, banks) = (filed.await?.ok_or_else(unknown)?, service.banks());
            in_turn(move || {
                let job = proposals::stored_bare(&hub, proposal)?.ok_or_else(unknown)?.job;
                Ok(Unfiled { banks, filers: filers_but(&job, |seat| filed.contains(&seat)) })
            })
            .await?
        }
        (None, None) if view.has_run(&night.name) || view.ran_earlier(&night.name) => {
            return Err(unknown());
        }
        // It has yet to open, or has ended with no result, so nobody has a receipt that counts.
        (None, None) => {
            let job = in_turn(move || schedule::job_of(&hub, &prefix)).await?;
            Unfiled { banks: service.banks(), filers: filers_but(&job, |_| false) }
        }
    };
    missing.banks.retain(|bank| !night.accepted.contains(bank));
    Ok(missing)
}

/// Runs work on a whole job. A register's takes a gigabyte, so such requests take turns, and hold up no approval.
async fn in_turn<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    LOOKS.run(parsing(work)).await
}

/// The names in a job's register, but for the seats that have filed.
fn filers_but(job: &Job, has_filed: impl Fn(u32) -> bool) -> Vec<String> {
    let seats = (0..).zip(Register::of(job).0);
    seats.filter(|(seat, _)| !has_filed(*seat)).map(|(_, filer)| filer.name).collect()
}

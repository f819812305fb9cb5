//! What a request takes from its series when it leaves a part of the terms out.
//!
//! A change of one option leaves all others alone, or is refused. What discloses more is never kept in silence.

use super::sources::kept_terms;
use crate::{
    api::{Code, Problem, Program, TextFile, Timetable},
    hub::{Hub, NodeView},
    standing::publishing,
};
use std::sync::Arc;
use tidewater_program::{
    Job, Reader,
    library::{
        ClearingText, Disclosure, FilerReport, Floor, level, split_currency, split_outsiders,
    },
};
use tidewater_protocol::orders::NightName;

/// The job of a series, if there is one.
fn series_job(hub: &Hub, prefix: &str) -> Result<Option<Arc<Job>>, Problem> {
    match kept_terms(hub, prefix) {
        Err(problem) if matches!(problem.code, Code::NotFound | Code::Conflict) => Ok(None),
        kept => Ok(Some(kept?.1)),
    }
}

/// The options by which a clearing job discloses more than it does by default.
fn extras(job: &Job) -> Vec<&'static str> {
    let Some(level) = level(job) else { return Vec::new() };
    let outsiders = split_outsiders(&job.source).1;
    let all = [
        (level == Disclosure::Cells, "--disclose cells"),
        (Reader::all_of(job).next().is_some(), "--readers"),
        (outsiders.report != FilerReport::None, "--filer-report"),
        (outsiders.keep.is_some(), "--keep"),
    ];
    all.into_iter().filter_map(|(has, option)| has.then_some(option)).collect()
}

/// The warning for a request that names a publisher, and keeps this job without naming what it discloses.
pub(super) fn unnamed(job: &Job) -> Option<String> {
    let options = Some(extras(job).join(", ")).filter(|it| !it.is_empty())?;
    Some(format!(
        "the series has {options}, which this request does not name, and which stay in force. To end \
         them, give the whole job, as with --disclose"
    ))
}

/// Whether a request with a publisher keeps the series' job, and with which new floor. It does if it names only a
/// floor or the series' currency. Adding a publisher takes a floor, and must not cost the series its tables.
pub(super) fn keeps_job(
    hub: &Hub,
    prefix: &str,
    program: &Program,
) -> Result<Option<Option<Floor>>, Problem> {
    let Program::Clearing {
        catalogue,
        disclose: None,
        concentrated_above: floor,
        register: None,
        currency,
        window_mib: None,
        allow_lookalikes: false,
        readers: None,
        filer_report: FilerReport::None,
        keep: None,
    } = program
    else {
        return Ok(None);
    };
    if *catalogue != TextFile::default() || floor.is_none() && currency.is_none() {
        return Ok(None);
    }
    let Some(job) = series_job(hub, prefix)? else { return Ok(None) };
    let has_currency = currency.is_none() || currency.as_deref() == split_currency(&job.source).0;
    let takes_floor = level(&job).is_some_and(|level| level != Disclosure::Cells);
    let options = extras(&job).join(", ");
    if floor.is_some() && !(has_currency && takes_floor) {
        Ok(None)
    } else if !has_currency {
        Err(Problem::invalid(
            "the series has other terms; give --currency beside --catalogue or --disclose",
        ))
    } else if currency.is_some() && !options.is_empty() {
        // With its currency it is all that a new series needs, so it may as well be meant as the whole job.
        Err(Problem::invalid(format_args!(
            "the series has {options}, which this request does not name. To end them, add --disclose \
             with the level that is meant. To keep them, name them, or leave out --currency"
        )))
    } else {
        Ok(Some(*floor))
    }
}

/// Keeps a request that names no level or no floor from revealing more than the series does, or from
/// replacing its program.
pub(super) fn keep_disclosure(
    hub: &Hub,
    prefix: &str,
    program: &mut Program,
) -> Result<(), Problem> {
    let Program::Clearing { disclose, concentrated_above, catalogue, .. } = program else {
        return Ok(());
    };
    let takes_floor = concentrated_above.is_none() && *disclose != Some(Disclosure::Cells);
    if disclose.is_some() && !takes_floor {
        return Ok(());
    }
    let Some(job) = series_job(hub, prefix)? else { return Ok(()) };
    let kept = ClearingText::of(&job);
    if takes_floor {
        *concentrated_above = kept.map(|text| text.floor).filter(|floor| *floor != Floor::None);
    }
    if disclose.is_some() {
        return Ok(());
    }
    if kept.is_none() && *catalogue == TextFile::default() {
        return Err(Problem::invalid(
            "the series has a program of its own; give --program, or --disclose for the clearing job",
        ));
    }
    *disclose = kept.map(|text| text.level).filter(|level| *level == Disclosure::Alerts);
    Ok(())
}

/// The same for the clearing job of a session that is approved by hand, if it is named as a night of a series or
/// as a rerun of one.
pub(crate) fn as_night(hub: &Hub, name: &str, program: &mut Program) -> Result<(), Problem> {
    let name = NightName::of(name);
    if name.date.is_some() { keep_disclosure(hub, name.stem(), program) } else { Ok(()) }
}

/// Refuses a request that gives a new job and leaves out rights that the order's publisher has. Keeping them could
/// give the publisher more than the sender means, and so could their defaults.
pub(super) fn check_rights(view: &NodeView, timetable: &Timetable) -> Result<(), Problem> {
    let Some(present) = view.newest_order(&timetable.prefix) else { return Ok(()) };
    let Some(rights) = present.for_engine().publishing else { return Ok(()) };
    let kept = publishing::with_rights(timetable.clone(), &rights, &present.job);
    let allow = kept.allow.filter(|_| timetable.allow.is_none());
    let number = |option, kept: Option<u32>, given: Option<u32>| {
        kept.filter(|_| given.is_none()).map(|value| format!("--{option} {value}"))
    };
    let lacking = [
        allow.map(|names| format!("--allow '{}'", names.join(","))),
        number("max-change-percent", kept.max_change_percent, timetable.max_change_percent),
        number("max-holidays", kept.max_holidays, timetable.max_holidays),
    ];
    match Vec::from_iter(lacking.into_iter().flatten()).join(" ") {
        options if options.is_empty() => Ok(()),
        options => Err(Problem::invalid(format_args!(
            "the order has {options}, which this request leaves out; give the same again, or other values"
        ))),
    }
}

/// Refuses `until_agreed` with other cut-offs. The ledger knows no timetable, so no node can tell when a quorum has one.
pub(super) fn check_times(view: &NodeView, new: &Timetable) -> Result<(), Problem> {
    let present = view.newest_order(&new.prefix).map(|order| &order.timetable);
    if new.until_agreed && present.is_some_and(|it| it.cutoff != new.cutoff || it.days != new.days)
    {
        return Err(Problem::invalid(
            "--until-agreed holds the terms, but cannot hold the order's --cutoff or --days. Change those \
             without it, at all banks between the same two nights",
        ));
    }
    Ok(())
}

//! From a client's request to a standing order, and to its summary.

use super::sources::{build, kept_terms};
use crate::{
    api::{Code, Preview, Problem, Program, ScheduleRequest, TextFile},
    hub::{Hub, View, unix_ms},
    proposals, queries,
    standing::{Standing, publishing},
};
use std::sync::Arc;
use tidewater_base::{Digest, Precedence, PublicKey, Revision, fresh_entropy};
use tidewater_program::{
    Filer, Job, Reader,
    kept::{Last, Read, unbound},
    library::{self, FilerReport, level},
};
use tidewater_protocol::{
    Proposal, Refusal,
    decisions::Command,
    series::{Publication, Signer, split},
};
use tidewater_tables::{Source, plain_lines, program_with_readers};

/// Where a new order's job comes from.
pub(crate) enum JobSource {
    Request,
    /// The order that it replaces, or else the standing terms in force.
    Kept,
    /// The order that it replaces, in which only holidays change from these.
    Holidays(Vec<String>),
}

impl JobSource {
    /// The order as it is to stand, in place of any other of its prefix, and the decision on it.
    pub fn apply(
        &self,
        order: &Standing,
        revision: Revision,
        view: &View,
        now_ms: u64,
    ) -> Result<(Arc<Standing>, Command), Problem> {
        let conflict = |cause: String| Err(Problem::new(Code::Conflict, cause));
        let prefix = &order.timetable.prefix;
        let (standing, current) = (view.decision_on(prefix), view.newest_order(prefix));
        let objection = view.given_orders().get(prefix).and_then(|shown| view.objection(shown));
        let start = |new: Arc<Standing>| {
            let command = Command::Start(new.subject(), revision, new.value());
            Ok((new, command))
        };
        if let Self::Holidays(before) = self {
            let Some((standing, present)) = standing.zip(current) else {
                let gone = || {
                    Err(Problem::new(
                        Code::NotFound,
                        format_args!("there is no order for {prefix:?}"),
                    ))
                };
                return objection.map_or_else(gone, conflict);
            };
            let new = present
                .with_holidays(before, &order.timetable.holidays)
                .map_err(Problem::invalid)?;
            let command = Command::Amend(new.subject(), standing, new.value());
            return Ok((new.into(), command));
        }
        let same = current.filter(|it| it.request == order.request);
        match (revision.against(standing.map(|it| it.revision), same.is_some()), standing, same) {
            (Precedence::Taken(_), Some(standing), _) => {
                let mut refusal =
                    Problem::from(Refusal::Overruled(order.subject(), standing.into()));
                if current.is_none() && !standing.ended {
                    refusal.message +=
                        ". This disk lacks that order; `tidewater recover` brings it back";
                }
                return Err(refusal);
            }
            (Precedence::Repeat, _, Some(same)) => return start(same.clone()),
            _ => {}
        }
        let is_staged = view.release.staged.is_some() || view.release.is_checking;
        if order.timetable.until_agreed && is_staged {
            return conflict(
                "an order cannot wait with --until-agreed while a release is staged, as the switch may end \
                 that wait. Set it after the switch, or first run `tidewater upgrade unstage`"
                    .into(),
            );
        }
        let current = current.map(Arc::as_ref);
        let new = order.clone().set_at(now_ms, current);
        let mut new = match (self, objection) {
            (Self::Request, _) => new,
            _ if current.is_some_and(|it| {
                it.job != order.job && it.last_night.as_ref() != Some(&order.job)
            }) =>
            {
                return conflict("the order got another job meanwhile; try again".into());
            }
            (_, Some(objection)) if new.terms().publishing.is_none() => return conflict(objection),
            _ => new,
        };
        let followed = current.and_then(|it| view.followed(it)).map(|series| series.terms.digest);
        new.previous = followed
            .or(current.map(|it| it.named.terms.digest))
            .filter(|_| new.timetable.until_agreed);
        let series = view.series(prefix).filter(|_| new.gives_tables);
        let bank = view.service()?.bank();
        if new.timetable.follow.as_deref() != Some(bank) {
            // A bank that gives its old file again, to change something else, says nothing of the day's.
            let is_old = |old: &Standing| {
                split(&old.job).1 == split(&new.job).1 && old.request != new.request
            };
            let has_tables =
                series.is_some_and(|it| it.reviewed.is_some() && it.terms.publisher.is_some());
            new.gives_tables &= !(has_tables && current.is_some_and(is_old));
        } else if let Some(own) =
            series.filter(|it| it.terms.publisher == Some(Signer::member(bank)))
            && let Some(newest) = own.newest().filter(|it| it.revision >= revision)
        {
            let cause =
                format!("this bank has published revision {}; give a higher one", newest.revision);
            return Err(Problem {
                revision: Some(newest.revision.get()),
                ..Problem::new(Code::Taken, cause)
            });
        }
        start(new.salted(fresh_entropy()).into())
    }
}

pub(crate) fn read_order(
    hub: &Hub,
    request: ScheduleRequest,
) -> Result<(Standing, JobSource), Problem> {
    let ScheduleRequest { mut timetable, mut program, mut cold, holidays_before, layout } = request;
    queries::name_series(&mut program, &timetable.prefix);
    let view = hub.view();
    let service = view.service()?;
    let banks = service.banks();
    let earlier = view.given_orders().remove(&timetable.prefix);
    let is_own_job = !matches!(program, Program::Order(_));
    // Nights go on after that member has left, so the timetable may be amended.
    let is_amended =
        !is_own_job && earlier.as_ref().is_some_and(|it| it.timetable.follow == timetable.follow);
    if let Some(stranger) =
        timetable.follow.as_ref().filter(|it| !is_amended && !banks.contains(it))
    {
        return Err(Problem::invalid(format_args!("the publisher {stranger:?} is no member")));
    }
    let has_publisher = timetable.follow.is_some() || timetable.publisher.is_some();
    let blame = proposals::blame(&program);
    let (job, gives_tables) = match program {
        Program::Order(prefix) if prefix == timetable.prefix => {
            let (terms, job) = kept_terms(hub, &prefix)?;
            cold |= terms.cold && earlier.is_none();
            if let Some(kept) = terms.publishing.as_ref().filter(|_| !has_publisher) {
                timetable = publishing::naming(timetable, kept);
            }
            // A series with a publisher starts from the tables that the banks have.
            let has_tables = earlier.is_some_and(|it| it.gives_tables)
                || has_publisher && terms.publishing.is_none();
            (job, has_tables && view.series(&prefix).is_none_or(|it| it.version.is_none()))
        }
        program if has_publisher && let Some(bare) = without_tables(&program, &banks) => {
            (bare.map_err(&blame)?.into(), false)
        }
        program => (proposals::job(program, &banks).map_err(&blame)?, has_publisher),
    };
    // It would read the same nights for ever, and name no count of its own earlier reads.
    if Last::of(&job).is_none() && !Read::all_of(&job).is_empty() {
        return Err(Problem::invalid("a series reads the newest nights: give --read-last"));
    }
    let order = Standing::new(timetable, job, cold).map_err(Problem::invalid)?;
    let given = (&order.timetable, is_own_job.then_some(&order.job), cold);
    let request = Digest::of("tidewater 1 order request", &given);
    let order = Standing { layout, request, gives_tables, ..order };
    let (bank, is_followed) = (service.bank(), view.as_followed(&order.timetable.prefix).is_some());
    // Its own tables would match no other bank's, and it would miss every night.
    if is_followed && is_own_job && !has_publisher && !order.timetable.until_agreed {
        return Err(Problem::invalid(format_args!(
            "the other banks follow this one, so since version 0.4.0 its own order needs `--follow {bank}` \
             too. To move to a fixed catalogue, give --until-agreed"
        )));
    }
    if gives_tables {
        Publication::of(Revision::FIRST, &order.job, &[]).map_err(Problem::invalid)?;
    }
    if gives_tables || order.terms().publishing.is_none() {
        let night = order.proposal(&order.next(unix_ms() / 1000));
        let resources = hub.resources(&service.identity.roster);
        proposals::check_resources(&night, &banks, &resources).map_err(blame)?;
    }
    let source = match (is_own_job, holidays_before) {
        (true, None) => JobSource::Request,
        (true, Some(_)) => return Err(Problem::invalid("`holidays_before` keeps the order's job")),
        (false, before) => before.map_or(JobSource::Kept, JobSource::Holidays),
    };
    Ok((order, source))
}

/// The program alone, if the request gives it no tables.
fn without_tables(program: &Program, banks: &[String]) -> Option<Result<Job, Problem>> {
    let mut program = program.clone();
    match &mut program {
        Program::Clearing { catalogue, .. } if *catalogue == TextFile::default() => {
            *catalogue = TextFile::new("the series", "cell,group,limit\ncell,group,0\n");
            Some(proposals::job(program, banks).map(|job| split(&job).0))
        }
        Program::Custom { source, tables, readers, read: nights } if tables.is_empty() => {
            let read = || {
                let source = plain_lines(&Source::try_from(source.clone())?.text()?);
                let readers = readers.clone().map(Source::try_from).transpose()?;
                let job = queries::name_nights(Job { source, ..Job::default() }, nights.clone())?;
                Ok(program_with_readers(unbound(job), readers.as_ref())?)
            };
            Some(read())
        }
        _ => None,
    }
}

/// The job that an order's next night would have, as things stand. With a publisher it may have no tables.
pub(crate) fn likely_job(hub: &Hub, order: &Standing, view: &View) -> Arc<Job> {
    let terms = order.terms();
    let version = view.series(&terms.prefix).and_then(|series| series.version.as_ref());
    let version = version.filter(|_| terms.publishing.is_some());
    let built = version.map(|it| build(hub, &terms, [it.publication.tables, it.reviewed.tables]));
    built.and_then(Result::ok).unwrap_or_else(|| order.job.clone())
}

/// What a night of an order reveals and costs, and what its publisher may do.
pub(crate) fn explain(
    hub: &Hub,
    order: &Standing,
    night: &Proposal,
    view: &View,
) -> Result<Preview, Problem> {
    let night = queries::resolved(hub, view, night.clone())?;
    let mut preview = explain_terms(order, &night, view)?;
    queries::inform(hub, &night, &mut preview).map(|()| preview)
}

fn explain_terms(order: &Standing, night: &Proposal, view: &View) -> Result<Preview, Problem> {
    let (terms, banks) = (order.terms(), view.service()?.banks());
    let Some((mut summary, warning)) = publishing::summary(&terms) else {
        return proposals::preview(night, &banks);
    };
    let mut preview = match (night.job == terms.job, level(&terms.job)) {
        (false, _) => proposals::preview(night, &banks)?,
        (true, Some(level)) => {
            summary += "\nNothing is published yet, so the sizes below are those of one cell.";
            let one = || vec!["sample".to_owned()];
            let mut sample = library::clearing(level, one(), one(), vec![0], vec![0]);
            if library::split_outsiders(&terms.job.source).1.report != FilerReport::None {
                let filer = Filer { name: "sample".into(), key: PublicKey([0; 32]) };
                sample = library::with_filers(sample, level, &[filer]);
            }
            let job = terms.build(&sample, &sample).map_err(Problem::invalid)?.into();
            proposals::preview(&Proposal { job, ..night.clone() }, &banks)?
        }
        (true, None) => {
            summary += "\nNothing is published yet, so the program is shown as it is written.";
            for Reader { name, key } in Reader::all_of(&terms.job) {
                summary += &format!(
                    "\nThe reader {name:?} gets the public result, and what the program gives it. Its key is {key}."
                );
            }
            Preview { explanation: terms.job.source.clone(), ..proposals::outline(night) }
        }
    };
    preview.explanation = format!("{summary}\n\n{}", preview.explanation);
    preview.warnings.extend(warning);
    Ok(preview)
}

//! From a client's request to a standing order.

use super::{floor, inherited, keeping, sources::kept_terms};
use crate::{
    api::{Code, Problem, Program, ScheduleRequest, TextFile, Timetable},
    hub::{Hub, NodeView, unix_ms},
    proposals, queries,
    standing::{Standing, publishing},
};
use std::sync::Arc;
use tidewater_base::{Digest, Precedence, Revision, fresh_entropy};
use tidewater_program::{
    Job,
    kept::{Last, Read, unbound},
    library::{Disclosure, Floor, level, split_currency, with_floor},
};
use tidewater_protocol::{
    MAX_LASTING_NAMES, Refusal,
    decisions::{Command, Decision, Subject},
    series::{Publication, Signer, split},
};
use tidewater_tables::{Source, plain_lines, program_with_readers};

/// A request whose job is settled.
pub(crate) struct Asked {
    pub order: Standing,
    pub source: JobSource,
    /// Whether it allows outputs that are not aggregated.
    pub has_consent: bool,
    /// What it keeps in force without naming it.
    pub warning: Option<String>,
}

/// Where a new order's job comes from.
pub(crate) enum JobSource {
    Request,
    /// The order that it replaces, or else the standing terms in force.
    Kept,
    /// The order that it replaces, in which only holidays change from these.
    Holidays(Vec<String>),
}

impl JobSource {
    /// Whether the order keeps its terms and its times.
    pub fn changes_only_holidays(&self) -> bool {
        matches!(self, Self::Holidays(_))
    }

    /// The bank's present order, if it says all that this one does.
    pub fn repeated<'a>(&self, order: &Standing, view: &'a NodeView) -> Option<&'a Arc<Standing>> {
        // A request that keeps the job may have had to give it the first time.
        let is_kept = |it: &Standing| matches!(self, Self::Kept) && it.says_the_same(order);
        let present = view.newest_order(&order.timetable.prefix);
        let same = present.filter(|it| it.request == order.request || is_kept(it));
        same.filter(|it| !self.changes_only_holidays() && it.consent().own >= order.consent().own)
    }

    /// A resolved order as it is to stand, in place of any other of its prefix, and the decision on it.
    pub fn apply(
        &self,
        order: &Standing,
        (revision, is_owner): (Revision, bool),
        view: &NodeView,
        now_ms: u64,
    ) -> Result<(Arc<Standing>, Command), Problem> {
        let conflict = |cause: String| Err(Problem::new(Code::Conflict, cause));
        let prefix = &order.timetable.prefix;
        let (standing, current) = (view.decision_on(prefix), view.newest_order(prefix));
        let objection = view.given_orders().get(prefix).and_then(|shown| view.objection(shown));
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
            let is_own =
                |day| [order, present].iter().any(|it| it.timetable.holidays.contains(day));
            let published = view.followed(present).map(|it| it.holidays()).unwrap_or_default();
            let is_published = |day: &String| day.parse().is_ok_and(|it| published.contains(&it));
            if let Some(day) = before.iter().find(|day| !is_own(day) && is_published(day)) {
                return Err(Problem::invalid(format_args!(
                    "{day} is the publisher's holiday, which only `schedule review` takes back"
                )));
            }
            let new = present
                .with_holidays(before, &order.timetable.holidays)
                .map_err(Problem::invalid)?;
            let command = Command::Amend(new.subject(), standing, new.value());
            return Ok((new.into(), command));
        }
        let same = self.repeated(order, view);
        match (revision.against(standing.map(|it| it.revision), same.is_some()), standing, same) {
            (Precedence::Taken(_), Some(standing), _) => {
                let mut refusal =
                    Problem::from(Refusal::Overruled(order.subject(), standing.into()));
                if current.is_none() && !standing.ended {
                    let lack = "This disk lacks that order; `tidewater recover` brings it back";
                    refusal.message = format!("{}. {lack}", refusal.message);
                    // It may be this very order.
                    if revision == standing.revision {
                        let cause = format!("this bank has an order at revision {revision}");
                        refusal = Problem::new(
                            Code::NotYet,
                            format_args!("{cause}. {lack}. If it was lost, give a higher revision"),
                        );
                    }
                }
                return Err(refusal);
            }
            (Precedence::Repeat, Some(standing), Some(same)) => {
                return Ok((
                    same.clone(),
                    Command::Start(same.subject(), revision, standing.value),
                ));
            }
            _ => {}
        }
        if !standing.is_some_and(Decision::has_stood) && !is_owner {
            check_names_left(view.engine.decisions.all())?;
        }
        let current = current.map(Arc::as_ref);
        let new =
            order.clone().set_at(now_ms, current).noting_former_layouts(revision, view, now_ms);
        let new = match (self, objection) {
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
        let bank = view.service()?.bank();
        if new.gives_tables
            && new.timetable.follow.as_deref() == Some(bank)
            && let Some(own) =
                view.series(prefix).filter(|it| it.terms.publisher == Some(Signer::member(bank)))
            && let Some(newest) = own.highest_revision().filter(|it| *it >= revision)
        {
            let cause = format!("this bank has published revision {newest}; give a higher one");
            return Err(Problem {
                revision: Some(newest.get()),
                ..Problem::new(Code::Taken, cause)
            });
        }
        let new = new.salted(fresh_entropy());
        super::copies::check_copies(view, &new)?;
        let command = Command::StartAfter(standing, new.subject(), revision, new.value());
        Ok((new.into(), command))
    }
}

/// Refuses a token a new prefix once half of the bank's are used, as none ever comes back.
fn check_names_left<'a>(all: impl Iterator<Item = (&'a Subject, Decision)>) -> Result<(), Problem> {
    let used = all.filter(|(subject, it)| matches!(subject, Subject::Order(_)) && it.has_stood());
    if used.count() >= MAX_LASTING_NAMES / 2 {
        let cause =
            "the bank's remaining prefixes are the owner's; give one that it has used before";
        return Err(Problem::new(Code::Forbidden, cause));
    }
    Ok(())
}

/// Whether a new order's tables are the bank's review, or its publication. A bank that gives its old file
/// again, to change something other than the program, says nothing of the day's.
pub(super) fn counts_its_tables(new: &Standing, view: &NodeView) -> bool {
    let prefix = &new.timetable.prefix;
    let is_old = |old: &Arc<Standing>| {
        old.request != new.request
            && !has_waiting_copy(old, view)
            && split(&old.job) == split(&new.job)
    };
    let is_refused = view.engine.series.objections.contains_key(prefix);
    let series = view.series(prefix);
    let has_tables =
        series.is_some_and(|it| it.version.is_some() || it.reviewed.is_some() && !is_refused);
    let publishes = new.timetable.follow.as_deref() == view.service.as_ref().map(|it| it.bank());
    new.gives_tables && (publishes || !has_tables || !view.newest_order(prefix).is_some_and(is_old))
}

/// Whether an order's tables still wait for its terms, or for those to get their first version.
fn has_waiting_copy(order: &Standing, view: &NodeView) -> bool {
    let prefix = &order.timetable.prefix;
    let own = view.service.as_ref().zip(view.decision_on(prefix));
    order.gives_tables
        && view.series(prefix).is_none_or(|series| {
            let stays = series.terms.publisher == order.named.terms.publisher;
            (series.terms != order.named.terms || series.version.is_none())
                && own.is_none_or(|(it, own)| {
                    !(series.has_spent(it.bank(), own.revision)
                        || stays && series.has_overtaken(it.bank(), own.revision))
                })
        })
}

/// Settles a request's job and its publisher's rights.
pub(crate) fn read_order(
    hub: &Hub,
    request: ScheduleRequest,
    has_consent: bool,
) -> Result<Asked, Problem> {
    let ScheduleRequest { mut timetable, mut program, mut cold, holidays_before, layout } = request;
    queries::name_series(&mut program, &timetable.prefix);
    let has_publisher = timetable.follow.is_some() || timetable.publisher.is_some();
    let is_unstated = floor::is_unstated(&program);
    let mut new_floor = None;
    if has_publisher && let Some(floor) = inherited::keeps_job(hub, &timetable.prefix, &program)? {
        (program, new_floor) = (Program::Order(timetable.prefix.clone()), floor);
    }
    inherited::keep_disclosure(hub, &timetable.prefix, &mut program)?;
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
    if is_own_job && has_publisher {
        inherited::check_rights(&view, &timetable)?;
    }
    if holidays_before.is_none() {
        inherited::check_times(&view, &timetable)?;
    }
    let blame = proposals::blame(&program);
    let mut moves_floor = false;
    let (job, gives_tables) = match program {
        Program::Order(prefix) if prefix == timetable.prefix => {
            let (terms, mut job) = kept_terms(hub, &prefix)?;
            moves_floor = new_floor.is_some_and(|new| new != Floor::of(&job.source));
            if moves_floor {
                job = with_floor(Job::clone(&job), new_floor).map_err(Problem::invalid)?.into();
            }
            cold |= terms.cold;
            if earlier.is_none() && has_publisher && level(&job) == Some(Disclosure::Cells) {
                return Err(Problem::invalid(
                    "the series shows each cell's net; give `--disclose cells`",
                ));
            }
            if let Some(kept) = &terms.publishing {
                timetable = match has_publisher {
                    true => publishing::with_rights(timetable, kept, &job),
                    false => publishing::naming(timetable, kept),
                };
            }
            // A series with a publisher starts from the tables that the banks have.
            let was_fixed = has_publisher && terms.publishing.is_none();
            let has_version = view.series(&prefix).is_some_and(|it| it.version.is_some());
            (
                job,
                was_fixed && !has_version || earlier.is_some_and(|it| has_waiting_copy(&it, &view)),
            )
        }
        program if has_publisher && let Some(bare) = without_tables(hub, &program, &banks) => {
            (bare.map_err(&blame)?.into(), false)
        }
        program => {
            // An order that names no currency keeps the one that it had.
            let before = view.newest_order(&timetable.prefix).or(earlier.as_ref());
            let had = before.and_then(|it| split_currency(&it.job.source).0);
            let is_clearing = matches!(program, Program::Clearing { .. });
            let job = proposals::job_in(hub, had, program, &banks).map_err(&blame)?;
            super::check_groups(hub, &timetable.prefix, &job.source, &job)?;
            let in_force = is_clearing.then(|| floor::as_in_force(hub, &timetable.prefix, &job));
            (in_force.flatten().unwrap_or(job), has_publisher)
        }
    };
    // It would read the same nights for ever, and name no count of its own earlier reads.
    if Last::of(&job).is_none() && !Read::all_of(&job).is_empty() {
        return Err(Problem::invalid("a series reads the newest nights: give --read-last"));
    }
    let order = Standing::new(timetable, job, cold).map_err(Problem::invalid)?;
    if is_unstated && !floor::is_in_force(&view, &order) {
        floor::require(&order.job, order.terms().publishing.is_some())?;
    }
    let given = (&order.timetable, is_own_job.then_some(&order.job), cold);
    let mut request = Digest::of("tidewater 1 order request", &given);
    if let Some(floor) = new_floor {
        request = Digest::of("tidewater 1 order request with a floor", &(request, floor));
    }
    let order = Standing { layout, request, gives_tables, ..order };
    let (bank, is_followed) =
        (service.bank(), view.order_view().as_followed(&order.timetable.prefix).is_some());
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
        // The nights that it reads may give its axes their lengths.
        let night = queries::resolved(hub, &view, night.clone()).unwrap_or(night);
        let resources = hub.resources(&service.identity.roster);
        let needs = proposals::needs(&night, &banks);
        needs.and_then(|needs| proposals::check_resources(&needs, &resources)).map_err(blame)?;
    }
    // An order that is set again with the same terms and times, as for a new publication, adds no night.
    let times = |order: &Standing| {
        let Timetable { cutoff, days, lead_minutes, .. } = order.timetable.clone();
        (cutoff, days, lead_minutes)
    };
    let present = view.order_on_same_terms(&order);
    if holidays_before.is_none() && present.is_none_or(|present| times(&present) != times(&order)) {
        keeping::check_room(hub, &order, &view)?;
    }
    let source = match (is_own_job || moves_floor, holidays_before) {
        (true, None) => JobSource::Request,
        (true, Some(_)) => return Err(Problem::invalid("`holidays_before` keeps the order's job")),
        (false, before) => before.map_or(JobSource::Kept, JobSource::Holidays),
    };
    let names_terms = has_publisher && !is_own_job && !source.changes_only_holidays();
    let warning = names_terms.then(|| inherited::unnamed(&order.job)).flatten();
    Ok(Asked { order, source, has_consent, warning })
}

/// The program alone, if the request gives it no tables.
fn without_tables(hub: &Hub, program: &Program, banks: &[String]) -> Option<Result<Job, Problem>> {
    let mut program = program.clone();
    match &mut program {
        Program::Clearing { catalogue, .. } if *catalogue == TextFile::default() => {
            *catalogue = TextFile::new("the series", "cell,group,limit\ncell,group,0\n");
            Some(proposals::job(hub, program, banks).map(|job| split(&job).0))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_leaves_the_owner_half_of_the_prefixes() {
        let names =
            Vec::from_iter((0..MAX_LASTING_NAMES / 2).map(|at| Subject::Order(at.to_string())));
        let mistyped = Decision::end(Revision::FIRST);
        let cleared = mistyped.after(Some(mistyped));
        let has_room =
            |names: &[Subject], it| check_names_left(names.iter().map(|name| (name, it))).is_ok();
        assert!(
            has_room(&names[1..], cleared)
                && has_room(&names, mistyped)
                && !has_room(&names, cleared)
        );
    }
}

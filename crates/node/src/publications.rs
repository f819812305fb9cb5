//! A series' publications, as the API and the listener show, carry and review them.

use crate::{
    api::*,
    hub::{Hub, NodeView, blocking, parsing},
    loaded::{Compared, Comparison},
    proposals, results,
    schedule::{build, standing_terms, tables},
    service::{Service, names},
};
use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
    time::Duration,
};
use tidewater_base::{Digest, PublicKey, Revision, fresh_entropy};
use tidewater_program::{Job, Status as Counting, declarations, library::level};
use tidewater_protocol::{
    Cutoff, Heft, MAX_HOLIDAYS, MAX_PUBLICATIONS, MAX_TABLES, Proposal, Refusal, Rejected,
    series::{Command, Day, Document, Listed, Series, Signed, Signer, TermsId, Vote},
};
use tidewater_tables::{differences, job_files};
use tokio::time::{Instant, timeout};

/// Between two tries of a vote that the ledger has yet to show.
const RETRY: Duration = Duration::from_secs(1);
/// How far this node may be behind the one that has told the publisher.
const LAG: Duration = Duration::from_secs(10);
/// Why a member does not say what is in force.
pub(crate) const NO_QUORUM: &str = "this member has yet to hear from a quorum";

impl NodeView {
    /// The prefixes that a key publishes for, by the terms in force or by this bank's own orders.
    pub fn published_by(&self, key: PublicKey) -> impl Iterator<Item = &String> {
        let in_force = self.engine.series.all.iter().map(|(prefix, it)| (prefix, it.terms));
        let own = self.orders.documents.values().filter(|order| !self.is_outdated(order));
        let all = in_force.chain(own.map(|order| (&order.timetable.prefix, order.named.terms)));
        all.filter(move |(_, terms)| terms.publisher == Some(Signer::Key(key))).map(|it| it.0)
    }

    /// The series of a prefix, which must have a publisher.
    fn published(&self, prefix: &str) -> Result<&Series, Problem> {
        self.named_terms(prefix)?;
        self.series(prefix).filter(|it| it.terms.publisher.is_some()).ok_or_else(|| {
            let cause = format!(
                "a quorum's orders have yet to name the same publisher and terms for {prefix:?}"
            );
            Problem::new(Code::NotYet, cause)
        })
    }

    /// The standing terms in force, or else those of this bank's order.
    fn named_terms(&self, prefix: &str) -> Result<TermsId, Problem> {
        self.service()?.check_membership()?;
        if !self.engine.active {
            return Err(Refusal::CatchingUp.into());
        }
        let own = self.newest_order(prefix).map(|order| order.named.terms);
        let none = || Problem::new(Code::NotFound, format_args!("there is no series {prefix:?}"));
        self.series(prefix).map(|series| series.terms).or(own).ok_or_else(none)
    }

    fn describe(&self, prefix: &str, series: &Series, listed: &Listed) -> PublicationState {
        let reviewers = series.reviewers(&self.engine.series.decisions, prefix, listed);
        PublicationState {
            revision: listed.publication.revision.get(),
            digest: listed.publication.digest(),
            reviewed_by: reviewers.into_iter().collect(),
        }
    }

    /// What the ledger has of a series, but for its nights.
    pub fn series_state(&self, prefix: &str) -> Result<SeriesState, Problem> {
        let [orders, differing] = self.camps(prefix, self.named_terms(prefix)?);
        let state = SeriesState { prefix: prefix.into(), orders, differing, ..Default::default() };
        let Some(series) = self.series(prefix) else { return Ok(state) };
        let signed = |Signed { publication, roster, signature }: &Signed| SignedPublication {
            revision: publication.revision.get(),
            tables: publication.tables,
            holidays: spell(&publication.holidays),
            roster: *roster,
            signature: *signature,
        };
        let first = series.awaits_reviews().map(Into::into);
        Ok(SeriesState {
            agreed: true,
            in_force: series.in_force().map(|it| it.publication.revision.get()),
            reviewed: series.version.as_ref().map(|it| it.reviewed.revision.get()),
            holidays: spell(&series.holidays()),
            publications: series
                .publications
                .iter()
                .map(|it| self.describe(prefix, series, it))
                .collect(),
            objection: first.or(self.engine.series.objections.get(prefix).cloned()),
            equivocation: series.equivocation.iter().flatten().map(signed).collect(),
            ..state
        })
    }
}

fn spell(days: &BTreeSet<Day>) -> Vec<String> {
    days.iter().map(Day::to_string).collect()
}

/// What a caller wants to know of a series' nights.
#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct WhichNight {
    /// The night to show. By default, the last that has been due.
    session: Option<String>,
    /// Whether to name the banks and filers that have no receipt for it.
    missing: Option<bool>,
}

impl WhichNight {
    /// Whether it is the plain question with which a publisher awaits the outcome of a publication.
    pub fn asks_for_outcome(&self) -> bool {
        self.session.is_none() && self.missing.is_none()
    }
}

/// A series, with one of its nights. That is the last one to have been due, unless another is named.
pub(crate) async fn state(
    hub: &Arc<Hub>,
    prefix: &str,
    WhichNight { session, missing }: WhichNight,
) -> Result<SeriesState, Problem> {
    let view = hub.view();
    let (state, series) = (view.series_state(prefix)?, view.series(prefix));
    // New terms clear the list of nights, and leave the last that has opened.
    let last = series.and_then(|series| {
        let listed = series.nights.iter().map(|night| &night.name);
        listed.chain(series.last.iter().map(|night| &night.name)).max().cloned()
    });
    let Some(name) = session.clone().or(last) else { return Ok(state) };
    if !tidewater_protocol::orders::is_night_of(&name, prefix) {
        return Err(Problem::invalid(format_args!("{name:?} is no night of {prefix:?}")));
    }
    let fixed = series.and_then(|it| it.night(&name).or(it.opened_night(&name)));
    let publication = fixed.map(Edition::from);
    let (approved, accepted) = match view.result(&name).cloned() {
        Some(result) => {
            let hub = hub.clone();
            let brief = blocking(move || results::brief(&hub, &result)).await;
            // A result that is discarded or damaged must not hide the series.
            if brief.is_err() && session.is_none() {
                return Ok(state);
            }
            let counted = brief?.banks_that_are(Counting::Counted);
            (counted.clone(), counted)
        }
        None => {
            let subject = tidewater_protocol::decisions::Subject::Approval(name.clone());
            let opened = crate::terms::opened(&view, &name);
            let approved = view.engine.series.decisions.rows().filter_map(|(bank, row)| {
                let terms = row.get(&subject)?.in_force()?;
                opened.is_none_or(|it| it == terms).then(|| bank.to_owned())
            });
            let filed = view.session(&name).into_iter().flat_map(|it| it.filed.iter().copied());
            (approved.collect(), names(view.service()?, filed))
        }
    };
    let mut night = SeriesNight { name, publication, approved, accepted, missing: None };
    if missing == Some(true) {
        night.missing = Some(crate::missing::of(hub, prefix, &night).await?);
    }
    Ok(SeriesState { night: Some(night), ..state })
}

/// The currency that a series' tables must be in, if the terms in force name one.
pub(crate) async fn currency(hub: &Arc<Hub>, prefix: &str) -> Result<Option<String>, Problem> {
    let (terms, hub) = (hub.view().published(prefix)?.terms.digest, hub.clone());
    let terms = blocking(move || standing_terms(&hub, terms)).await?;
    Ok(declarations(&terms.job.source).ok().and_then(|it| it.currency))
}

/// The same, once this node has terms in force.
pub(crate) async fn await_currency(
    hub: &Arc<Hub>,
    prefix: &str,
    wait: Duration,
) -> Result<Option<String>, Problem> {
    let found = OnceLock::new();
    let ask = || async { currency(hub, prefix).await.map(|it| _ = found.set(it)) };
    insist(hub, prefix, wait, ask, |_| found.get().map(|_| Ok(()))).await?;
    Ok(found.into_inner().flatten())
}

/// Keeps a publication's tables for the other members, and posts it. Its sender looks at what comes of it.
pub(crate) async fn carry(
    hub: &Arc<Hub>,
    prefix: &str,
    signed: Signed,
    tables: Document,
) -> Result<(), Problem> {
    let view = hub.view();
    let service = view.service()?;
    if tables.0.len() > MAX_TABLES {
        return Err(Problem::too_large(MAX_TABLES));
    }
    let series = view.published(prefix)?;
    series.admit(&service.identity.roster, prefix, &signed).map_err(|why| match why {
        Rejected::Malformed => {
            Problem::invalid(format_args!("it has over {MAX_HOLIDAYS} holidays"))
        }
        Rejected::WrongPhase => Problem::new(Code::Unavailable, "it is signed for another roster"),
        _ => Problem::new(Code::Forbidden, format_args!("{prefix:?} has another publisher")),
    })?;
    // A publisher that is named again has no publication listed that would tell it so.
    let highest = series.highest_revision().filter(|_| series.newest().is_none());
    if let Some(stands) = highest.filter(|it| *it >= signed.publication.revision) {
        let cause = format!(
            "this publisher has given {prefix} revision {stands} before; give a higher one"
        );
        return Err(Problem { revision: Some(stands.get()), ..Problem::new(Code::Taken, cause) });
    }
    let copy = tables.clone();
    if blocking(move || Ok(copy.digest())).await? != signed.publication.tables {
        return Err(Problem::invalid("these are not the tables that it names"));
    }
    let (own, name, terms, copy) =
        (hub.clone(), prefix.to_owned(), series.terms.digest, tables.clone());
    blocking(move || {
        // Another member may have the memory for them.
        let admitted = own.headroom().admit(Heft::of_tables(&copy.0));
        admitted.map_err(|cause| Problem::new(Code::Unavailable, cause))?;
        // The ledger says what is wrong with tables that cannot be read.
        let Ok(given) = copy.tables() else { return Ok(()) };
        crate::schedule::check_groups(&own, &name, &standing_terms(&own, terms)?.job.source, &given)
    })
    .await?;
    service.command(Command::Keep(tables).into()).await?;
    service.command(Command::Cast(prefix.into(), Vote::Publish(signed)).into()).await.map(drop)
}

/// Waits until this node's ledger has all that any member's has now. A member cannot otherwise tell that it is cut off
/// or behind, and would call a publication in force that the others have replaced.
pub(crate) async fn refresh(hub: &Hub, prefix: &str) -> Result<(), Problem> {
    let number = u64::from_le_bytes(*fresh_entropy().first_chunk().expect("it is longer"));
    let is_back = |view: &NodeView| {
        let own = |service: &Service| view.engine.series.echoes.get(&service.identity.me);
        view.service().ok().and_then(|service| own(service)) == Some(&number)
    };
    let _alone = hub.recent.echoing.lock().await;
    while !hub.has_ended() {
        if let Ok(service) = hub.view().service() {
            service.check_membership()?;
            // It is cast again if the engine is between two rosters, or has yet to catch up.
            drop(service.command(Command::Cast(prefix.into(), Vote::Echo(number)).into()).await);
        }
        if is_back(&hub.view_when(RETRY, is_back).await) {
            return Ok(());
        }
    }
    Err(Problem::interrupted())
}

/// Repeats `act` until the ledger shows an outcome. No disk keeps these votes: they are safe to repeat, and
/// nothing takes one back.
async fn insist<F: Future<Output = Result<(), Problem>>>(
    hub: &Hub,
    prefix: &str,
    wait: Duration,
    act: impl Fn() -> F,
    outcome: impl Fn(&SeriesState) -> Option<Result<(), Problem>>,
) -> Result<(), Problem> {
    let deadline = Instant::now() + wait;
    let silence = |_| Problem::new(Code::Unavailable, NO_QUORUM);
    timeout(wait.max(RETRY), refresh(hub, prefix)).await.map_err(silence)??;
    let outcome = |view: &NodeView| outcome(&view.series_state(prefix).ok()?);
    loop {
        let cause = match act().await {
            Ok(()) => "the ledger has yet to take it; repeat the request".into(),
            Err(problem) if matches!(problem.code, Code::Unavailable | Code::NotYet) => {
                problem.message
            }
            refusal => return refusal,
        };
        let pause = deadline.saturating_duration_since(Instant::now()).min(RETRY);
        if let Some(outcome) = outcome(&hub.view_when(pause, |view| outcome(view).is_some()).await)
        {
            return outcome;
        }
        if Instant::now() >= deadline || hub.has_ended() {
            return Err(Problem::new(Code::Pending, cause));
        }
    }
}

/// Publishes as a member, and waits until that is in force.
pub(crate) async fn publish(
    hub: &Arc<Hub>,
    prefix: &str,
    (publication, tables): (tidewater_protocol::series::Publication, Document),
    wait: Duration,
) -> Result<(), Problem> {
    let act = || async {
        let identity = hub.view().service()?.identity.clone();
        let (roster, publication) = (identity.roster.id(), publication.clone());
        let signature = identity.secrets.sign(publication.statement(roster, prefix));
        carry(hub, prefix, Signed { publication, roster, signature }, tables.clone()).await
    };
    let copy = (publication.clone(), tables.clone());
    let digests = blocking(move || Ok(copy.0.digests(&copy.1))).await?;
    let outcome = |state: &SeriesState| {
        // One that is listed is published, also if it still needs reviews.
        let listed = state.publication(publication.revision);
        if listed.is_some_and(|it| digests.contains(&it.digest)) {
            crate::authorization::gate().inspect(|(gate, _)| gate.note_effect());
        }
        state.outcome(publication.revision, &digests)
    };
    insist(hub, prefix, wait, act, outcome).await
}

/// Casts the bank's review of a publication that [`read`] has shown, and waits until the ledger has it.
pub(crate) async fn review(
    hub: &Hub,
    prefix: &str,
    [terms, digest]: [Digest; 2],
    wait: Duration,
) -> Result<(), Problem> {
    let act = || async {
        if hub.view().published(prefix)?.terms.digest != terms {
            return Err(Problem::new(Code::Taken, "the series has other terms now; read it again"));
        }
        let command = Command::Cast(prefix.into(), Vote::Review { terms, publication: digest });
        hub.view().service()?.command(command.into()).await.map(drop)
    };
    let bank = hub.view().service()?.bank().to_owned();
    // A copy in the bank's order is a review too, but that one ends when a night opens.
    let is_cast = |it: &Listed| it.publication.digest() == digest && it.reviewers.contains(&bank);
    let is_cast =
        || hub.view().series(prefix).is_some_and(|it| it.publications.iter().any(is_cast));
    let outcome =
        |state: &SeriesState| match state.publications.iter().find(|it| it.digest == digest) {
            Some(_) => is_cast().then_some(Ok(())),
            None => {
                Some(Err(Problem::new(Code::Taken, "later tables have taken its place meanwhile")))
            }
        };
    insist(hub, prefix, wait, act, outcome).await
}

/// Fetches a publication, checks that it can run, and says how it differs from the reviewed one.
pub(crate) async fn read(
    hub: &Arc<Hub>,
    prefix: &str,
    revision: Revision,
    with_files: bool,
    wait: Duration,
) -> Result<Review, Problem> {
    let has_come = |view: &NodeView| {
        view.series(prefix).and_then(Series::newest).is_some_and(|it| it.revision >= revision)
    };
    let view = hub.view_when(wait.min(LAG), has_come).await;
    let (service, series) = (view.service()?.clone(), view.published(prefix)?);
    let listed = series.listed(revision).ok_or_else(|| unlisted(prefix, series, revision))?;
    let new = listed.publication.clone();
    let holidays = series.reviewed.as_ref().map(|it| it.holidays.clone()).unwrap_or_default();
    // Those that have not come across from earlier terms are no measure.
    let old = series.reviewed.clone().filter(|_| series.version.is_some());
    // A review also takes back the holidays that the publisher alone has given, unless they are past.
    let today = Day::at(tidewater_clock::unix());
    let granted = series.granted.clone().split_off(&today);
    service.command(Command::Seek(new.tables).into()).await?;
    let (hub, in_force, publication) =
        (hub.clone(), series.terms.digest, view.describe(prefix, series, listed));
    parsing(move || {
        let (roster, banks) = (&service.identity.roster, service.banks());
        let of = (roster.id(), in_force, new.tables, old.as_ref().map(|it| it.tables));
        // `schedule review` reads a publication twice, and a register takes many seconds.
        let last = || hub.recent.comparison.lock().expect("its lock is not poisoned");
        let known = last().clone().filter(|known| known.of == of && !with_files);
        let (comparison, mut files) = match known {
            Some(known) => (known, Vec::new()),
            None => {
                let (comparison, job) = compare(&hub, of, &banks)?;
                *last() = Some(comparison.clone());
                (comparison, if with_files { job_files(&job, &banks) } else { Vec::new() })
            }
        };
        proposals::check_resources(&comparison.needs, &hub.resources(roster))?;
        let mut differences = comparison.differences;
        for (how, days) in [
            ("added", &new.holidays - &holidays),
            ("removed", &(&holidays | &granted) - &new.holidays),
        ] {
            let (what, count) = (format!("holiday {how}"), days.len() as u64);
            differences.extend((count > 0).then(|| Difference {
                what,
                count,
                examples: spell(&days),
            }));
        }
        let dates = String::from_iter(new.holidays.iter().map(|day| format!("{day}\n")));
        files.extend(with_files.then(|| ("holidays.txt".into(), dates.into())));
        Ok(Review {
            publication,
            terms: in_force,
            needed: service.identity.committee().t() + 1,
            compared_with: old.map(|it| it.revision.get()),
            differences,
            effect: comparison.effect.into(),
            warnings: comparison.warnings,
            files: files
                .into_iter()
                .map(|(name, it)| (name, String::from_utf8_lossy(&it).into()))
                .collect(),
        })
    })
    .await
}

/// Compares published tables with the reviewed ones, and gives their job too.
fn compare(hub: &Hub, of: Compared, banks: &[String]) -> Result<(Comparison, Arc<Job>), Problem> {
    let (_, terms, new, old) = of;
    weigh_tables(hub, [new].into_iter().chain(old))?;
    let (mut terms, published) = (standing_terms(hub, terms)?, tables(hub, new)?);
    terms.check_shape(&published).map_err(Problem::invalid)?;
    // A review takes the tables whole, so they are shown with no guard.
    terms.publishing.iter_mut().for_each(|it| it.allow.clear());
    let job = Arc::new(terms.build(&published, &published).map_err(Problem::invalid)?);
    drop(published);
    let (name, cold) = (terms.prefix.clone(), terms.cold);
    let night = Proposal { name, job: job.clone(), cutoff: Cutoff::Manual, cold };
    let (needs, warnings) = proposals::needs_and_warnings(&night, banks)?;
    let before = match old {
        Some(old) if old == new => job.clone(),
        Some(old) => build(hub, &terms, [old; 2])?,
        None => Job { source: job.source.clone(), ..Job::clone(&terms.job) }.into(),
    };
    let effect = match level(&job) {
        Some(_) => {
            "Every group will then show its totals. A cell that one bank holds, beside matched trades, \
             gives that bank's figure away."
        }
        None => {
            "Nights will then run on these tables. A row that is added is listed without its values."
        }
    };
    Ok((
        Comparison { of, needs, effect, warnings, differences: changes(&before, &job, banks) },
        job,
    ))
}

/// Refuses tables that the node lacks the memory to work on together.
fn weigh_tables(hub: &Hub, digests: impl Iterator<Item = Digest>) -> Result<(), Problem> {
    let heft = |digest| {
        let tables = hub.transact(|disk| Document::load(disk, digest))?;
        Ok(tables.map(|it| Heft::of_tables(&it.0)).unwrap_or_default())
    };
    let heft = BTreeSet::from_iter(digests).into_iter().map(heft).sum::<Result<_, Problem>>()?;
    hub.headroom().admit(heft).map_err(crate::resources::too_heavy)
}

fn changes(old: &Job, new: &Job, banks: &[String]) -> Vec<Difference> {
    let mut found = differences(old, new, banks);
    // Limits change every day, and would bury what the reader is asked to look at.
    found.sort_by_key(|difference| difference.what.contains("limit"));
    // What a new cell gives away depends on its group.
    let added = found.iter_mut().filter(|it| it.what == "cell added" && level(new).is_some());
    for cell in added.flat_map(|it| &mut it.examples) {
        if let Some(at) = new.axes["cell"].iter().position(|it| it == cell) {
            *cell += &format!(" in {}", new.axes["group"][new.maps["group_of"][at] as usize]);
        }
    }
    found
}

fn unlisted(prefix: &str, series: &Series, revision: Revision) -> Problem {
    match series.publications.front().map(|it| it.publication.revision).filter(|it| *it > revision)
    {
        Some(oldest) => Problem::new(
            Code::Taken,
            format_args!(
                "revision {revision} is older than the reviewed tables, or than the last \
                 {MAX_PUBLICATIONS} publications; the oldest that can be reviewed is {oldest}"
            ),
        ),
        None => {
            Problem::new(Code::NotFound, format_args!("{prefix} has no publication {revision}"))
        }
    }
}

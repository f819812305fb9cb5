//! Attends to one session of an order: approves it, or says what is lacking.

use super::sources::Source;
use crate::{
    api::{AuditEntry, Code, Edition, Problem, Scheduled},
    hub::{Hub, View, blocking, unix_ms},
    proposals, queries, results,
    standing::{Remark, Standing},
    terms,
    tokens::SCHEDULE,
};
use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, Instant},
};
use tidewater_base::{Committee, Digest, Revision};
use tidewater_program::{
    Job, declarations,
    kept::{Last, unbound},
};
use tidewater_protocol::{
    MAX_APPROVALS, Phase, Proposal, SessionStatus,
    decisions::{Command, Decision, Subject, Value},
    series::{self, Series, split},
};

/// How long a night waits for a publication or a review that is being checked.
const PATIENCE_S: u64 = 20;
/// How long one with inputs waits for a night that it is to read, and that no quorum has approved.
const READERS_PATIENCE_S: u64 = 600;
/// Any other wait for such a night ends this long before the cut-off, after which no bank would be the first to approve.
const LAST_CALL_S: u64 = 10;
/// The pause after a refusal, which is likely to last.
const RETRY: Duration = Duration::from_secs(15);

/// A session that is due. It keeps nothing that a restart would miss: the engine's status says what
/// is approved, also after a lost disk or a change of roster.
pub(super) struct DueSession {
    order: Arc<Standing>,
    night: Scheduled,
    /// When the series first had a version to offer it.
    since_s: Option<u64>,
    /// Whether it has waited for a night that it reads.
    has_waited: bool,
    /// Since when the bank has had no order for that night's series.
    lacking_s: Option<u64>,
    wanted: Option<Arc<Wanted>>,
    /// The terms that the order has approved. The session may open on some that it has just left.
    approved: BTreeSet<Digest>,
    refusal: Option<(Instant, Remark)>,
    /// Its version's tables, at the last try.
    tables: Option<[Digest; 2]>,
}

/// The terms that an order would approve.
struct Wanted {
    source: Source,
    /// The kept nights that the ledger had for it.
    nights: Vec<(String, Option<Digest>)>,
    proposal: Proposal,
    digest: Digest,
}

/// Whether this order has tried to approve a night, and its node has refused that, or has dropped the approval.
pub(super) fn is_owed(view: &View, order: &Standing, name: &str) -> bool {
    let said = |subject| view.engine.decisions.latest(&subject);
    let is_own = |due: Decision| !due.ended && due.in_force().is_none_or(|it| it == order.digest);
    said(Subject::Due(name.into())).is_some_and(is_own)
        && said(Subject::Approval(name.into()))
            .is_none_or(|it| !it.ended && it.in_force().is_none())
}

impl DueSession {
    pub fn new(order: Arc<Standing>, night: Scheduled) -> Self {
        Self {
            order,
            night,
            since_s: None,
            has_waited: false,
            lacking_s: None,
            wanted: None,
            approved: BTreeSet::new(),
            refusal: None,
            tables: None,
        }
    }

    pub fn is_of(&self, order: &Standing) -> bool {
        self.order.digest == order.digest
    }

    pub async fn attend(&mut self, hub: &Arc<Hub>, now_s: u64) -> Remark {
        let is_paused = self.refusal.as_ref().is_some_and(|(at, _)| at.elapsed() < RETRY);
        let view = hub.view();
        let tables =
            view.followed(&self.order).and_then(|it| Some(it.night(&self.night.name)?.tables));
        if std::mem::replace(&mut self.tables, tables) != tables || !is_paused {
            match self.advance(hub, now_s).await {
                Err(problem) if problem.code != Code::Unavailable => {
                    self.refusal = Some((Instant::now(), Remark::refusal(&problem)));
                    if problem.code == Code::Invalid {
                        self.refuse(&view).await;
                    }
                }
                remark => {
                    self.refusal = None;
                    return remark.unwrap_or_default();
                }
            }
        }
        self.refusal.as_ref().map(|(_, remark)| remark.clone()).unwrap_or_default()
    }

    /// Tells the ledger that this node cannot approve the night's tables. At t+1 such words the night takes
    /// the next version. A word that is lost is said again after the next try.
    async fn refuse(&self, view: &View) {
        if let Some((service, tables)) = view.service.as_ref().zip(self.tables) {
            let Scheduled { name, prefix, .. } = self.night.clone();
            let night = view.series(&prefix).and_then(|it| it.night(&name));
            let is_news = night.is_some_and(|it| !it.refusers.contains(service.bank()));
            if is_news && terms::opened(view, &name).is_none() {
                let vote = series::Command::Cast(prefix, series::Vote::Refuse(name, tables));
                drop(service.command(vote.into()).await);
            }
        }
    }

    async fn advance(&mut self, hub: &Arc<Hub>, now_s: u64) -> Result<Remark, Problem> {
        let view = hub.view();
        let committee = view.service()?.identity.committee();
        // A switch may have come since the night was found due, and the new ledger may be empty yet.
        if !view.engine.active {
            return Ok(Remark::default());
        }
        let (name, standing) = (self.night.name.clone(), self.standing(&view));
        let approved = standing.and_then(Decision::in_force);
        self.approved.extend(approved);
        let series = view.followed(&self.order);
        let source = self.source(&view, series);
        // A night that a switch has dropped opens again on the terms that it had.
        let carried = view.engine.carried.get(&name).copied();
        if carried.is_some() && carried == approved && view.session(&name).is_some() {
            return Ok(Remark::default());
        }
        if let Some(digest) = terms::opened(&view, &name).or(carried) {
            return self
                .join(hub, &view, source.or(series.and_then(Source::in_force)), digest)
                .await;
        }
        // After the cut-off a bank only joins others. For a night from before its order that takes an
        // honest one, or one liar could open a week of sessions that nobody meant to run.
        let needed = match self.night.cutoff_unix_s {
            cutoff_s if now_s < cutoff_s || approved.is_some() => 0,
            _ if is_owed(&view, &self.order, &name) => 0,
            cutoff_s if self.order.since_unix_ms / 1000 < cutoff_s => 1,
            _ => committee.t() + 1,
        };
        let callers = series.map_or(0, |it| view.engine.series.decisions.callers(&name, it.terms));
        let offers = view.engine.approvals.iter().filter(|it| it.name == name);
        let Some(source) = source else {
            return match series {
                Some(series)
                    if callers >= needed || offers.clone().any(|it| it.by.len() >= needed) =>
                {
                    self.call(&view, series, now_s).await
                }
                _ => Ok(Remark::default()),
            };
        };
        let wanted = self.wanted(hub, source).await?;
        // A liar can name a digest in terms that differ in all else, so each entry counts by itself.
        let support = |digest| {
            let same = offers.clone().filter(|it| it.proposal == digest);
            same.map(|it| it.by.len()).max().unwrap_or(0)
        };
        // An order overrules no person, and no quorum.
        let movable = standing.filter(|decision| {
            decision.revision == Revision::IMPORTED
                && approved.is_some_and(|own| support(own) < committee.quorum())
        });
        // An approval that has given the awaited night its place has had its wait.
        let has_place = |night: &String| {
            approved == Some(wanted.digest) && wanted.nights.iter().any(|read| read.0 == *night)
        };
        if let Some(other) =
            self.awaited(&view, &wanted, committee, now_s).filter(|night| !has_place(night))
        {
            (self.has_waited, self.lacking_s) = (true, None);
            // It was given before the bank knew of that night, and such approvals would add up to a quorum.
            if let Some(stale) = movable {
                let withdrawal = Command::Amend(Subject::Approval(name), stale, Value::Nothing);
                view.service()?.command(withdrawal.into()).await?;
            }
            return Ok(Remark::note(format!("it waits for {other} to open, which it reads")));
        }
        if approved != Some(wanted.digest)
            && support(wanted.digest) <= committee.t()
            && let Some(series) = self.unknown_timetable(&view, &wanted, committee, now_s)
        {
            let note = format!("it waits for the banks that know the timetable of {series}");
            return Ok(Remark::note(note));
        }
        let held = view.session(&name).map(|own| own.proposal);
        if let Some(own) = approved.filter(|own| *own != wanted.digest) {
            // It leaves its own approval only for what a quorum has ordered.
            if movable.is_none() || series.is_none() {
                return Ok(self.remark_on(
                    own,
                    held.is_some(),
                    support(wanted.digest) > committee.t(),
                ));
            }
        }
        // An approval that only the log has is given again, or the node would take no book.
        if held != Some(wanted.digest) && callers.max(support(wanted.digest)) >= needed {
            let tried = self.approve(hub, &wanted.proposal, wanted.digest, standing).await;
            // The cause may outlast the cut-off, and still pass. A publisher's night has been called already.
            if tried.as_ref().is_err_and(|problem| problem.code == Code::Invalid)
                && !matches!(wanted.source, Source::Series(_, Some(_)))
            {
                drop(self.say_due(&view, self.order.digest).await);
            }
            tried?;
        }
        Ok(Remark::default())
    }

    /// A night that this one is to read, and that has yet to open. Until then no terms can say what it keeps.
    fn awaited(
        &mut self,
        view: &View,
        wanted: &Wanted,
        committee: Committee,
        now_s: u64,
    ) -> Option<String> {
        let (series, cutoff_s) = (Last::of(&wanted.proposal.job)?.series, self.night.cutoff_unix_s);
        // The bank's own order knows of that night before the ledger does.
        let last = queries::scheduled(view, &series, cutoff_s).pop();
        let due_s = last.as_ref().map_or(0, |it| it.approval_unix_s);
        let to_come = last.filter(|it| now_s < it.cutoff_unix_s).map(|it| it.name);
        let names = wanted.nights.iter().map(|night| night.0.clone());
        let approvers = |name: &String| view.engine.series.decisions.approvers(name);
        // Past its cut-off, no bank is the first to approve a night or to call it due.
        let expected = Vec::from_iter(view.engine.series.decisions.expected(committee.t()));
        let names = names.filter(|name| expected.contains(&name)).chain(to_come);
        let other = names.filter(|name| !view.engine.names.contains(name)).max_by_key(approvers)?;

        // In an outage the ledger shows nobody's word on that night, so the wait starts once it shows this bank's.
        let words = [Subject::Approval(other.clone()), Subject::Due(other.clone())];
        if words.iter().any(|it| view.engine.decisions.pending(it).is_some()) {
            self.since_s = None;
        }
        let since_s = due_s.max(*self.since_s.get_or_insert(now_s));
        // Banks need time to file, so a night with inputs does not wait long for one that may never open.
        let is_query = declarations(&wanted.proposal.job.source).is_ok_and(|it| it.is_query());
        let until_s = match is_query || approvers(&other) >= committee.quorum() {
            true => cutoff_s.saturating_sub(LAST_CALL_S).max(since_s.midpoint(cutoff_s)),
            false => self.end_of_patience(since_s),
        };
        (now_s < until_s).then_some(other)
    }

    /// The series that this night reads, while the bank may only be between two orders for it, or other banks know
    /// better which of its nights is to come.
    fn unknown_timetable(
        &mut self,
        view: &View,
        wanted: &Wanted,
        committee: Committee,
        now_s: u64,
    ) -> Option<String> {
        let since_s = self.lacking_s.take().unwrap_or(now_s);
        let series = Last::of(&wanted.proposal.job)?.series;
        let is_run = view.engine.series.decisions.orders(&series).count() > committee.t();
        if view.given_orders().contains_key(&series) || !(is_run || self.has_waited) {
            return None;
        }
        self.lacking_s = Some(since_s);
        (now_s < self.end_of_patience(since_s)).then_some(series)
    }

    fn end_of_patience(&self, since_s: u64) -> u64 {
        (since_s + READERS_PATIENCE_S).min(since_s.midpoint(self.night.cutoff_unix_s))
    }

    /// Where this night's job comes from, once that is known.
    fn source(&self, view: &View, series: Option<&Series>) -> Option<Source> {
        let own = self.order.named.terms;
        match series {
            Some(it) if it.terms.publisher.is_some() => {
                Some(Source::Series(it.terms.digest, Some(it.night(&self.night.name)?.tables)))
            }
            Some(it) if it.terms != own => Source::in_force(it),
            None if view.old_leader(&self.order).is_some() => Some(Source::LastNight),
            _ => own.publisher.is_none().then_some(Source::Own),
        }
    }

    /// Tells the ledger that the night is due. At t+1 such words it fixes the night's version.
    async fn call(&mut self, view: &View, series: &Series, now_s: u64) -> Result<Remark, Problem> {
        if series.in_force().is_none() {
            return Ok(Remark::default());
        }
        let since_s = *self.since_s.get_or_insert(now_s);
        let until_s = (since_s + PATIENCE_S).min(since_s.midpoint(self.night.cutoff_unix_s));
        let is_refused = view.engine.series.objections.contains_key(&self.night.prefix);
        if series.has_candidate() && !is_refused && (since_s..until_s).contains(&now_s) {
            return Ok(Remark::note("the members are checking new tables".into()));
        }
        self.say_due(view, series.terms.digest).await?;
        Ok(Remark::note("it waits until the night is due at more banks than can be faulty".into()))
    }

    async fn say_due(&self, view: &View, under: Digest) -> Result<(), Problem> {
        let (subject, value) = (Subject::Due(self.night.name.clone()), Value::Digest(under));
        let command = match view.engine.decisions.latest(&subject) {
            Some(said) => (said.value != value).then_some(Command::Amend(subject, said, value)),
            None => Some(Command::Start(subject, Revision::FIRST, value)),
        };
        if let Some(command) = command {
            view.service()?.command(command.into()).await?;
        }
        Ok(())
    }

    /// Approves the terms that a quorum has opened the session on, if they are the order's or the bank has
    /// approved them before. With a publisher it takes any tables for its program: t+1 honest banks have.
    async fn join(
        &mut self,
        hub: &Arc<Hub>,
        view: &View,
        source: Option<Source>,
        digest: Digest,
    ) -> Result<Remark, Problem> {
        let wanted = match source {
            Some(source) => Some(self.wanted(hub, source).await?),
            None => None,
        };
        let name = &self.night.name;
        let is_own = self.approved.contains(&digest);
        let has_publisher = wanted
            .as_ref()
            .is_some_and(|it| matches!(it.source, Source::LastNight | Source::Series(_, Some(_))));
        // No member may have these terms any more.
        if let Some(own) = wanted.as_ref().filter(|it| it.digest == digest) {
            self.approve(hub, &own.proposal, digest, self.standing(view)).await?;
            return Ok(Remark::default());
        }
        // The ledger's nights may have changed since, too.
        let published = wanted.filter(|it| has_publisher || !it.nights.is_empty());
        let error = format!(
            "a quorum has opened {name:?} on other terms, with digest {digest}; see `tidewater terms \
             {name}`, and approve them by hand"
        );
        if !is_own && published.is_none() {
            return Ok(Remark::error(error));
        }
        let opened = terms::fetch(hub, name, digest, Duration::ZERO).await?;
        let bare = move |it: &Proposal| {
            let job = if has_publisher { split(&it.job).0 } else { unbound(Job::clone(&it.job)) };
            Proposal { job: job.into(), ..it.clone() }
        };
        let other = opened.clone();
        let is_alike = move || Ok(published.is_some_and(|it| bare(&it.proposal) == bare(&other)));
        if !is_own && !blocking(is_alike).await? {
            return Err(Problem::new(Code::Conflict, error));
        }
        self.approve(hub, &opened, digest, self.standing(view)).await?;
        Ok(Remark::default())
    }

    /// The bank's decision on this night, which the order may amend.
    fn standing(&self, view: &View) -> Option<Decision> {
        view.engine.decisions.latest(&Subject::Approval(self.night.name.clone()))
    }

    async fn wanted(&mut self, hub: &Arc<Hub>, source: Source) -> Result<Arc<Wanted>, Problem> {
        let view = hub.view();
        let is_current = |it: &Wanted| it.nights == queries::chosen(&view, &it.proposal);
        if let Some(known) = self.wanted.as_ref().filter(|it| it.source == source && is_current(it))
        {
            return Ok(known.clone());
        }
        let (hub, order, night) = (hub.clone(), self.order.clone(), self.night.clone());
        let made = blocking(move || {
            let (terms, job) = source.load(&hub, &order)?;
            let proposal = Proposal { job, cold: terms.cold, ..order.proposal(&night) };
            let proposal = queries::resolved(&hub, &view, proposal)?;
            let nights = queries::chosen(&view, &proposal);
            Ok(Wanted { source, nights, digest: proposal.digest(), proposal })
        });
        Ok(self.wanted.insert(made.await?.into()).clone())
    }

    /// The publication that the terms with this digest are built from, if any.
    fn edition(&self, view: &View, digest: Digest) -> Option<Edition> {
        let series = view.followed(&self.order)?;
        let (wanted, night) = self.wanted.as_ref().zip(series.night(&self.night.name))?;
        let source = Source::Series(series.terms.digest, Some(night.tables));
        (wanted.digest == digest && wanted.source == source).then(|| night.into())
    }

    async fn approve(
        &self,
        hub: &Arc<Hub>,
        proposal: &Proposal,
        digest: Digest,
        standing: Option<Decision>,
    ) -> Result<(), Problem> {
        let view = hub.view();
        // The bank may have changed the order, or cancelled this session, while the job was built.
        let session = &self.night.name;
        if !view.is_in_force(&self.order) || view.has_cancelled(session) || !self.has_room(&view) {
            return Ok(());
        }
        if let Some(edition) = self.edition(&view, digest) {
            let (hub, name) = (hub.clone(), session.clone());
            blocking(move || results::note_edition(&hub, &name, digest, edition)).await?;
        }
        let earlier = view.session(session).filter(|own| own.approved).map(|own| own.proposal);
        proposals::approve_by_order(hub, proposal.clone(), standing).await?;
        let mut detail = format!("{session} on the terms {digest}");
        if let Some(earlier) = earlier {
            tracing::warn!(session, "its terms have changed, so any book must be filed again");
            detail += &format!(", in place of {earlier}");
        }
        let entry = AuditEntry {
            who: Some(SCHEDULE.into()),
            request: "POST /v1/sessions".into(),
            status: 200,
            detail: Some(detail),
            ..AuditEntry::default()
        };
        hub.audit.note(entry).await;
        Ok(())
    }

    /// Whether this night may take a place among the approvals that await a quorum. Past its cut-off
    /// it displaces only an earlier one, or nights that were dropped would drop each other for ever.
    fn has_room(&self, view: &View) -> bool {
        let Scheduled { name, cutoff_unix_s, .. } = &self.night;
        let waiting = view.engine.sessions.iter().filter(|it| it.phase == Phase::Approving);
        let is_earlier = |it: &SessionStatus| {
            crate::api::cutoff_unix_s(it.cutoff)
                .is_some_and(|at| (at, &it.name) < (*cutoff_unix_s, name))
        };
        view.session(name).is_some()
            || unix_ms() / 1000 < *cutoff_unix_s
            || waiting.clone().count() < MAX_APPROVALS
            || waiting.clone().any(is_earlier)
    }

    /// What to say of an approval that the order leaves as it is.
    fn remark_on(&self, own: Digest, is_held: bool, is_outvoted: bool) -> Remark {
        let name = &self.night.name;
        match (is_held, is_outvoted) {
            (false, _) => Remark::error(format!(
                "this bank has approved the terms {own}, which its disk has lost and no member has \
                 served; approve them again by hand"
            )),
            (true, true) => Remark::error(format!(
                "this bank has approved the terms {own}, and others have approved its order's; see \
                 `tidewater terms {name}`"
            )),
            (true, false) => Remark::default(),
        }
    }
}

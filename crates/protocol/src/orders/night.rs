//! Attends to one session of an order: approves it, or says what is lacking.

use super::{
    api::{OrderApproval, OrderHost, Remark, Setback},
    calendar::PlannedNight,
    due::is_owed,
    late::is_wanted,
    memo::{Memo, Stop},
    newest::scheduled,
    order::StandingOrder,
    reads::bind_nights,
    sources::{SeriesDocuments, Source, absent},
    view::OrderView,
};
use crate::{
    Cutoff, MAX_APPROVALS, Phase, Proposal, Resources, SessionStatus, Status,
    archive::PROPOSALS,
    context::{chores::ChoreResult, cx::Cx, waits::Wait},
    decisions::{Command, Decision, Subject, Value},
    engine::tasks::Tasks,
    kept::store::DESCRIPTIONS,
    series::{self, Document, Fixed, Series, split},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tidewater_base::{Committee, Digest, Revision, codec};
use tidewater_program::{
    Job, declarations,
    kept::{Last, unbound},
};

/// How long a night waits for a publication or a review that is being checked.
const PATIENCE_S: u64 = 20;
/// How long one with inputs waits for a night that it is to read, and that no quorum has approved.
const READERS_PATIENCE_S: u64 = 600;
/// Any other wait for such a night ends this long before the cut-off, after which no bank would be the first to approve.
const LAST_CALL_S: u64 = 10;

/// What an order acts through, on one turn.
pub(super) struct Turn<'a, 'b> {
    pub cx: &'a mut Cx<'b>,
    pub tasks: &'a mut Tasks,
    pub host: &'a Arc<dyn OrderHost>,
    /// The status that the view shows, for a chore to hold.
    pub status: &'a Arc<Status>,
    /// Whether a command has been taken since, which that status does not show.
    pub has_acted: bool,
    pub approvals: &'a mut Vec<OrderApproval>,
}

impl Turn<'_, '_> {
    /// Gives a command as the bank's client would.
    pub fn command(&mut self, command: impl Into<crate::Command>) -> Result<(), Setback> {
        self.tasks.command(self.cx, command.into())?;
        self.has_acted = true;
        Ok(())
    }
}

/// The kept nights that a session reads, each with the digest of its description.
type Reads = Vec<(String, Option<Digest>)>;

/// A session that is due. It keeps nothing that a restart would miss: the engine's status says what
/// is approved, also after a lost disk or a change of roster.
pub(super) struct DueSession {
    order: Arc<StandingOrder>,
    night: PlannedNight,
    /// When the series first had a version to offer it.
    since_s: Option<u64>,
    /// Whether it has waited for a night that it reads.
    has_waited: bool,
    /// Since when the bank has had no order for that night's series.
    lacking_s: Option<u64>,
    /// The terms that the order has approved. The session may open on some that it has just left.
    approved: BTreeSet<Digest>,
    /// When the last try was refused, and why.
    refusal: Option<(Duration, Remark)>,
    /// Its version's tables, at the last try.
    tables: Option<[Digest; 2]>,
    /// Its proposal, before that names the nights that it reads.
    built: Memo<Source, Proposal>,
    bound: Memo<(Source, Reads), Arc<Wanted>>,
    /// The last answer of `bound`.
    wanted: Option<Arc<Wanted>>,
    /// The terms that a quorum has opened it on, by their digest and that of any which they had to be like.
    opened: Memo<(Digest, Option<Digest>), Proposal>,
    /// The host's word on the approval of this digest, which holds for one try.
    prepared: Memo<Digest, Option<Resources>>,
}

/// The terms that an order would approve.
struct Wanted {
    source: Source,
    /// The kept nights that the ledger had for it.
    nights: Reads,
    proposal: Proposal,
    digest: Digest,
}

impl DueSession {
    pub fn new(order: Arc<StandingOrder>, night: PlannedNight) -> Self {
        Self {
            order,
            night,
            since_s: None,
            has_waited: false,
            lacking_s: None,
            approved: BTreeSet::new(),
            refusal: None,
            tables: None,
            built: Memo::default(),
            bound: Memo::default(),
            wanted: None,
            opened: Memo::default(),
            prepared: Memo::default(),
        }
    }

    /// Tries once, unless the last try has just been refused. It gives its remark, or the chore that it waits for.
    pub fn attend(&mut self, view: &OrderView, turn: &mut Turn) -> Result<Remark, ChoreResult<()>> {
        let (now, pause) = (turn.cx.now(), turn.cx.wait(Wait::Refused));
        let series = view.followed(&self.order);
        let tables = series.and_then(|series| Some(series.night(&self.night.name)?.tables));
        let is_unchanged = std::mem::replace(&mut self.tables, tables) == tables;
        self.refusal.take_if(|(at, _)| !is_unchanged || now >= *at + pause);
        if let Some((_, remark)) = &self.refusal {
            return Ok(remark.clone());
        }
        let remark = match self.advance(view, turn) {
            Ok(remark) => remark,
            Err(Stop::Busy(chore)) => return Err(chore),
            Err(Stop::Setback(Setback::Unavailable(_))) => Remark::default(),
            Err(Stop::Setback(setback)) => {
                if let Setback::Invalid(_) = setback {
                    self.refuse(view, turn);
                }
                self.refusal.insert((now, Remark::refusal(&setback))).1.clone()
            }
        };
        self.prepared.forget();
        Ok(remark)
    }

    /// Tells the ledger that this node cannot approve the night's tables. At t+1 such words the night takes
    /// the next version. A word that is lost is said again after the next try.
    fn refuse(&self, view: &OrderView, turn: &mut Turn) {
        if let Some((bank, tables)) = view.bank().zip(self.tables) {
            let (name, prefix) = (&self.night.name, self.order.prefix());
            let night = view.series(prefix).and_then(|series| series.night(name));
            let is_news = night.is_some_and(|night| !night.refusers.contains(bank));
            if is_news && view.status.opened_on(name).is_none() {
                let vote = series::Vote::Refuse(name.clone(), tables);
                turn.cx.vote(crate::Vote::Series(prefix.into(), vote));
            }
        }
    }

    fn advance(&mut self, view: &OrderView, turn: &mut Turn) -> Result<Remark, Stop> {
        let (OrderView { status, now_s, .. }, committee) = (*view, turn.cx.committee);
        let (name, standing) = (self.night.name.clone(), self.standing(status));
        let approved = standing.and_then(Decision::in_force);
        self.approved.extend(approved);
        let series = view.followed(&self.order);
        let source = self.source(view, series);
        // A night that a switch has dropped opens again on the terms that it had.
        let carried = status.carried.get(&name).copied();
        if carried.is_some() && carried == approved && status.session(&name).is_some() {
            return Ok(Remark::default());
        }
        if let Some(digest) = status.opened_on(&name).or(carried) {
            return self.join(view, turn, source.or(series.and_then(Source::in_force)), digest);
        }
        // After the cut-off a bank only joins others, unless books wait. For a night from before its order that takes an
        // honest one, or one liar could open a week of sessions that nobody meant to run.
        let needed = match self.night.cutoff_unix_s {
            cutoff_s if now_s < cutoff_s || approved.is_some() => 0,
            _ if is_owed(status, &self.order, &name) => 0,
            _ if is_wanted(&status.series.decisions, &name, committee.t()) => 0,
            cutoff_s if self.order.since_unix_ms / 1000 < cutoff_s => 1,
            _ => committee.t() + 1,
        };
        let callers =
            series.map_or(0, |series| status.series.decisions.callers(&name, series.terms));
        let offers = status.approvals.iter().filter(|offer| offer.name == name);
        let Some(source) = source else {
            return match series {
                Some(series)
                    if callers >= needed
                        || offers.clone().any(|offer| offer.by.len() >= needed) =>
                {
                    Ok(self.call(view, turn, series)?)
                }
                _ => Ok(Remark::default()),
            };
        };
        let wanted = self.wanted(view, turn, source)?;
        // A liar can name a digest in terms that differ in all else, so each entry counts by itself.
        let support = |digest| {
            let same = offers.clone().filter(|offer| offer.proposal == digest);
            same.map(|offer| offer.by.len()).max().unwrap_or(0)
        };
        // An order overrules no person, and no quorum.
        let movable = standing.filter(|decision| {
            decision.revision == Revision::BY_ORDER
                && approved.is_some_and(|own| support(own) < committee.quorum())
        });
        // An approval that has given the awaited night its place has had its wait.
        let has_place = |night: &String| {
            approved == Some(wanted.digest) && wanted.nights.iter().any(|read| read.0 == *night)
        };
        if let Some(other) =
            self.awaited(view, &wanted, committee).filter(|night| !has_place(night))
        {
            (self.has_waited, self.lacking_s) = (true, None);
            // It was given before the bank knew of that night, and such approvals would add up to a quorum.
            if let Some(stale) = movable {
                let withdrawal = Command::Amend(Subject::Approval(name), stale, Value::Nothing);
                turn.command(withdrawal)?;
            }
            return Ok(Remark::note(format!("it waits for {other} to open, which it reads")));
        }
        if approved != Some(wanted.digest)
            && support(wanted.digest) <= committee.t()
            && let Some(series) = self.unknown_timetable(view, &wanted, committee)
        {
            let note = format!("it waits for the banks that know the timetable of {series}");
            return Ok(Remark::note(note));
        }
        let held = status.session(&name).map(|own| own.proposal);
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
            let tried = self.approve(view, turn, &wanted.proposal, wanted.digest);
            // The cause may outlast the cut-off, and still pass. A publisher's night has been called already.
            if matches!(tried, Err(Stop::Setback(Setback::Invalid(_))))
                && !matches!(wanted.source, Source::Series(_, Some(_)))
            {
                drop(self.say_due(status, turn, self.order.as_set()));
            }
            tried?;
        }
        Ok(Remark::default())
    }

    /// A night that this one is to read, and that has yet to open. Until then no terms can say what it keeps.
    fn awaited(
        &mut self,
        view: &OrderView,
        wanted: &Wanted,
        committee: Committee,
    ) -> Option<String> {
        let OrderView { status, now_s, .. } = *view;
        let (series, cutoff_s) = (Last::of(&wanted.proposal.job)?.series, self.night.cutoff_unix_s);
        // The bank's own order knows of that night before the ledger does.
        let last = scheduled(view, &series, cutoff_s).pop();
        let due_s = last.as_ref().map_or(0, |night| night.approval_unix_s);
        let to_come = last.filter(|night| now_s < night.cutoff_unix_s).map(|night| night.name);
        let names = wanted.nights.iter().map(|night| night.0.clone());
        let approvers = |name: &String| status.series.decisions.approvers(name);
        // Past its cut-off, no bank is the first to approve a night or to call it due.
        let expected = Vec::from_iter(status.series.decisions.expected(committee.t()));
        let names = names.filter(|name| expected.contains(&name)).chain(to_come);
        let other = names.filter(|name| !status.names.contains(name)).max_by_key(approvers)?;

        // In an outage the ledger shows nobody's word on that night, so the wait starts once it shows this bank's.
        let words = [Subject::Approval(other.clone()), Subject::Due(other.clone())];
        if words.iter().any(|word| status.decisions.pending(word).is_some()) {
            self.since_s = None;
        }
        let since_s = due_s.max(*self.since_s.get_or_insert(now_s));
        // Banks need time to file, so a night with inputs does not wait long for one that may never open.
        let is_query =
            declarations(&wanted.proposal.job.source).is_ok_and(|declared| declared.is_query());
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
        view: &OrderView,
        wanted: &Wanted,
        committee: Committee,
    ) -> Option<String> {
        let OrderView { status, now_s, .. } = *view;
        let since_s = self.lacking_s.take().unwrap_or(now_s);
        let series = Last::of(&wanted.proposal.job)?.series;
        let is_run = status.series.decisions.orders(&series).count() > committee.t();
        if view.given().contains_key(&series) || !(is_run || self.has_waited) {
            return None;
        }
        self.lacking_s = Some(since_s);
        (now_s < self.end_of_patience(since_s)).then_some(series)
    }

    fn end_of_patience(&self, since_s: u64) -> u64 {
        (since_s + READERS_PATIENCE_S).min(since_s.midpoint(self.night.cutoff_unix_s))
    }

    /// Where this night's job comes from, once that is known.
    fn source(&self, view: &OrderView, series: Option<&Series>) -> Option<Source> {
        let own = self.order.named.terms;
        match series {
            Some(series) if series.terms.publisher.is_some() => Some(Source::Series(
                series.terms.digest,
                Some(series.night(&self.night.name)?.tables),
            )),
            Some(series) if series.terms != own => Source::in_force(series),
            None if view.old_leader(&self.order).is_some() => Some(Source::LastNight),
            _ => own.publisher.is_none().then_some(Source::Own),
        }
    }

    /// Tells the ledger that the night is due. At t+1 such words it fixes the night's version.
    fn call(
        &mut self,
        view: &OrderView,
        turn: &mut Turn,
        series: &Series,
    ) -> Result<Remark, Setback> {
        let OrderView { status, now_s, .. } = *view;
        if series.in_force().is_none() {
            return Ok(Remark::default());
        }
        let since_s = *self.since_s.get_or_insert(now_s);
        let until_s = (since_s + PATIENCE_S).min(since_s.midpoint(self.night.cutoff_unix_s));
        let is_refused = status.series.objections.contains_key(self.order.prefix());
        if series.has_candidate() && !is_refused && (since_s..until_s).contains(&now_s) {
            return Ok(Remark::note("the members are checking new tables".into()));
        }
        self.say_due(status, turn, series.terms.digest)?;
        Ok(Remark::note("it waits until the night is due at more banks than can be faulty".into()))
    }

    fn say_due(&self, status: &Status, turn: &mut Turn, under: Digest) -> Result<(), Setback> {
        let (subject, value) = (Subject::Due(self.night.name.clone()), Value::Digest(under));
        let command = match status.decisions.latest(&subject) {
            Some(said) => (said.value != value).then_some(Command::Amend(subject, said, value)),
            None => Some(Command::Start(subject, Revision::FIRST, value)),
        };
        command.map_or(Ok(()), |command| turn.command(command))
    }

    /// Approves the terms that a quorum has opened the session on, if they are the order's or the bank has
    /// approved them before. With a publisher it takes any tables for its program: t+1 honest banks have.
    fn join(
        &mut self,
        view: &OrderView,
        turn: &mut Turn,
        source: Option<Source>,
        digest: Digest,
    ) -> Result<Remark, Stop> {
        let wanted = source.map(|source| self.wanted(view, turn, source)).transpose()?;
        let name = self.night.name.clone();
        let is_own = self.approved.contains(&digest);
        let has_publisher = wanted.as_ref().is_some_and(|wanted| {
            matches!(wanted.source, Source::LastNight | Source::Series(_, Some(_)))
        });
        // No member may have these terms any more.
        if let Some(own) = wanted.as_ref().filter(|wanted| wanted.digest == digest) {
            self.approve(view, turn, &own.proposal, digest)?;
            return Ok(Remark::default());
        }
        // The ledger's nights may have changed since, too.
        let model = wanted.filter(|wanted| !is_own && (has_publisher || !wanted.nights.is_empty()));
        let error = format!(
            "a quorum has opened {name:?} on other terms, with digest {digest}; see `tidewater terms \
             {name}`, and approve them by hand"
        );
        let earlier = view.earlier_terms(&self.order, &name, digest);
        if !is_own && model.is_none() && earlier.is_empty() {
            return Ok(Remark::error(error));
        }
        let unknown = Setback::NotFound(format!("{name:?} has no terms with the digest {digest}"));
        let is_offered = view.status.opened_on(&name) == Some(digest)
            || view.status.approvals.iter().any(|offer| offer.proposal == digest);
        let (key, proposals) =
            ((digest, model.as_ref().map(|model| model.digest)), &mut turn.tasks.proposals);
        let order = self.order.clone();
        let opened = self.opened.get(turn.cx, key, |cx| {
            let encoded = match PROPOSALS.salvage_bytes(cx.disk, &digest) {
                Some(encoded) => encoded,
                None if is_offered => {
                    proposals.seek(digest);
                    return Err(absent());
                }
                None => return Err(unknown),
            };
            let bare = move |terms: &Proposal| {
                let job = &terms.job;
                let job = if has_publisher { split(job).0 } else { unbound(Job::clone(job)) };
                Proposal { job: job.into(), ..terms.clone() }
            };
            let headroom = cx.io.headroom;
            Ok(move || {
                let opened = headroom.proposal(&encoded).map_err(Setback::invalid)?;
                let opened = opened.filter(|opened| opened.name == name).ok_or(unknown)?;
                let is_alike = is_own
                    || model.is_some_and(|model| bare(&model.proposal) == bare(&opened))
                    || !earlier.is_empty() && order.has_night_under(&earlier, &opened);
                if is_alike { Ok(opened) } else { Err(Setback::Conflict(error)) }
            })
        })?;
        self.approve(view, turn, &opened, digest)?;
        Ok(Remark::default())
    }

    /// The bank's decision on this night, which the order may amend.
    fn standing(&self, status: &Status) -> Option<Decision> {
        status.decisions.latest(&Subject::Approval(self.night.name.clone()))
    }

    /// The terms that the order would approve as things stand, with a job from this source.
    fn wanted(
        &mut self,
        view: &OrderView,
        turn: &mut Turn,
        source: Source,
    ) -> Result<Arc<Wanted>, Stop> {
        let built = self.built.get(turn.cx, source, |cx| {
            let load = |digest| Ok((digest, Document::load(cx.disk, digest).ok_or_else(absent)?));
            let found: BTreeMap<_, _> =
                source.documents().into_iter().map(load).collect::<Result<_, Setback>>()?;
            let (order, night, headroom) = (self.order.clone(), self.night.clone(), cx.io.headroom);
            Ok(move || {
                let documents = SeriesDocuments(|digest| found.get(&digest).cloned(), headroom);
                let (terms, job) = documents.load(source, &order)?;
                Ok(Proposal { job, cold: terms.cold, ..order.proposal(&night) })
            })
        })?;
        let (nights, status) = (view.chosen(&built), turn.status.clone());
        let wanted = self.bound.get(turn.cx, (source, nights.clone()), |cx| {
            let load = |digest| {
                Ok((digest, DESCRIPTIONS.salvage_bytes(cx.disk, &digest).ok_or_else(absent)?))
            };
            let described = nights.iter().filter_map(|(_, description)| *description);
            let found: BTreeMap<_, _> = described.map(load).collect::<Result<_, Setback>>()?;
            Ok(move || {
                let names = nights.iter().map(|(name, _)| name.clone()).collect();
                let description = |digest| codec::decode(found.get(&digest)?);
                let proposal = bind_nights(&status, built, names, true, description)?;
                Ok(Wanted { source, nights, digest: proposal.digest(), proposal }.into())
            })
        })?;
        Ok(self.wanted.insert(wanted).clone())
    }

    /// The version that the terms with this digest are built from, if any.
    fn version(&self, view: &OrderView, digest: Digest) -> Option<Fixed> {
        let series = view.followed(&self.order)?;
        let (wanted, night) = self.wanted.as_ref().zip(series.night(&self.night.name))?;
        let source = Source::Series(series.terms.digest, Some(night.tables));
        (wanted.digest == digest && wanted.source == source).then(|| night.clone())
    }

    fn approve(
        &mut self,
        view: &OrderView,
        turn: &mut Turn,
        proposal: &Proposal,
        digest: Digest,
    ) -> Result<(), Stop> {
        if !self.has_room(view) {
            return Ok(());
        }
        let (host, own, version) =
            (turn.host.clone(), proposal.clone(), self.version(view, digest));
        let prepare = move || host.prepare(&own, digest, version.as_ref());
        if let Some(resources) = self.prepared.get(turn.cx, digest, |_| Ok(prepare))? {
            turn.tasks.set_resources(turn.cx.io, resources);
        }
        turn.command(crate::Command::ApproveByOrder(proposal.clone(), self.standing(view.status)))?;
        let session = self.night.name.clone();
        tracing::info!(session, "approved");
        let held = view.status.session(&session);
        let replaced = held.filter(|own| own.approved).map(|own| own.proposal);
        if replaced.is_some() {
            tracing::warn!(session, "its terms have changed, so any book must be filed again");
        }
        turn.approvals.push(OrderApproval { session, proposal: digest, replaced });
        Ok(())
    }

    /// Whether this night may take a place among the approvals that await a quorum. Past its cut-off
    /// it displaces only an earlier one, or nights that were dropped would drop each other for ever.
    fn has_room(&self, view: &OrderView) -> bool {
        let PlannedNight { name, cutoff_unix_s, .. } = &self.night;
        let waiting =
            view.status.sessions.iter().filter(|session| session.phase == Phase::Approving);
        let is_earlier = |other: &SessionStatus| matches!(other.cutoff, Cutoff::At(at) if (at, &other.name) < (*cutoff_unix_s, name));
        view.status.session(name).is_some()
            || view.now_s < *cutoff_unix_s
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

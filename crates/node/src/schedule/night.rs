//! Attends to one session of an order: reads the offers, approves one, and says what is lacking.

use super::{
    choice::{ApprovalStage, OfferKind, OfferedTerms, OrderRole, Situation},
    scales::{Scales, Weighed},
};
use crate::{
    api::{AuditEntry, Code, Problem, Scheduled},
    hub::{Hub, View, blocking, unix_ms},
    proposals, results,
    service::{Service, names},
    standing::{Remark, Standing},
    terms,
    tokens::SCHEDULE,
};
use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};
use tidewater_base::{Digest, PartySet};
use tidewater_protocol::{
    MAX_APPROVALS, Phase, SessionStatus,
    decisions::{Decision, Subject},
};

/// How long a bank that comes late waits for terms that are on their way, before it falls back.
const PATIENCE: Duration = Duration::from_secs(20);
/// The pause after a refusal, which is likely to last.
const RETRY: Duration = Duration::from_secs(15);

/// A session that is due. It keeps nothing that a restart would miss: the engine's status says what
/// is approved, also after a lost disk or a change of roster.
pub(super) struct DueSession {
    order: Arc<Standing>,
    night: Scheduled,
    /// When it was first attended to under the roster in service.
    began: Instant,
    scales: Option<MadeScales>,
    weighed: BTreeMap<Digest, Weighed>,
    refusal: Option<(Instant, Remark)>,
}

/// Scales, with what they were made for.
struct MadeScales {
    /// The earlier sessions that were running, and the one whose result had come last.
    earlier: Vec<String>,
    roster: Digest,
    /// How many sessions had ended before their seals, or under earlier rosters.
    ended: usize,
    scales: Arc<Scales>,
}

impl DueSession {
    pub fn new(order: Arc<Standing>, night: Scheduled) -> Self {
        let began = Instant::now();
        Self { order, night, began, scales: None, weighed: BTreeMap::new(), refusal: None }
    }

    pub fn is_of(&self, order: &Standing) -> bool {
        self.order.digest == order.digest
    }

    pub async fn attend(&mut self, hub: &Arc<Hub>, now_s: u64) -> Remark {
        let is_paused = self.refusal.as_ref().is_some_and(|(at, _)| at.elapsed() < RETRY);
        if !is_paused {
            match self.advance(hub, now_s).await {
                Err(problem) if problem.code != Code::Unavailable => {
                    self.refusal = Some((Instant::now(), Remark::refusal(&problem)));
                }
                remark => {
                    self.refusal = None;
                    return remark.unwrap_or_default();
                }
            }
        }
        self.refusal.as_ref().map(|(_, remark)| remark.clone()).unwrap_or_default()
    }

    async fn advance(&mut self, hub: &Arc<Hub>, now_s: u64) -> Result<Remark, Problem> {
        let scales = self.scales(hub).await?;
        let view = hub.view();
        if scales.has_own_tables {
            self.note_fallback(hub, &scales).await?;
        }
        if let Some(digest) = terms::opened(&view, &self.night.name) {
            return self.join(hub, &scales, digest).await;
        }
        let service = view.service()?;
        let committee = service.identity.committee();
        let stage = self.stage(now_s);
        let leader = service.banks().iter().position(|bank| Some(bank) == self.followed());
        let is_followed = |by: PartySet| leader.is_some_and(|leader| by.contains(leader));
        let is_own = |by: PartySet| by.contains(service.identity.me);

        let approvals = self.approvals(&view, service);
        self.weighed.retain(|digest, _| approvals.contains_key(digest));
        let mut offers = Vec::new();
        let mut is_fetching = false;
        for (digest, by) in approvals {
            let may_rally = stage >= ApprovalStage::Halfway && by.len() > committee.t();
            if may_rally || is_followed(by) || is_own(by) {
                let read = self.read(hub, &scales, digest).await;
                is_fetching |= read.is_err();
            }
            let kind = self.known(&scales, digest).map_or(OfferKind::Foreign, |terms| terms.kind);
            let has_quorum = self.has_quorum(&view, service, digest, is_own(by));
            offers.push(OfferedTerms { digest, by, has_quorum, kind });
        }

        let is_patient = is_fetching && self.began.elapsed() < PATIENCE;
        let is_sure = scales.is_sure && view.engine.caught_up && !is_patient;
        let leaders = offers.iter().find(|offer| is_followed(offer.by)).map(|offer| {
            let undoes = self.known(&scales, offer.digest).is_some_and(|terms| terms.undoes);
            OfferedTerms { kind: if undoes { OfferKind::Major } else { offer.kind }, ..*offer }
        });
        if leaders.is_some_and(|offer| offer.digest != scales.fallback.digest) {
            self.note_fallback(hub, &scales).await?;
        }
        let situation = Situation {
            committee,
            role: match self.followed() {
                Some(_) => OrderRole::Follower(leaders),
                None => OrderRole::Proposer(scales.own.digest),
            },
            stage,
            offers: &offers,
            approved: offers.iter().copied().find(|offer| is_own(offer.by)),
            fallback: is_sure.then_some(scales.fallback.digest),
            is_newcomer: scales.is_newcomer,
        };
        let approved = situation.approved.map(|offer| offer.digest);
        // After the cut-off a bank only joins others. For a night from before its order that takes an
        // honest one, or one liar could open a week of sessions that nobody meant to run.
        let was_ordered = self.order.since_unix_ms / 1000 < self.night.cutoff_unix_s;
        let needed = if was_ordered { 1 } else { committee.t() + 1 };
        let may_approve = |digest: &Digest| {
            let is_offered = offers.iter().any(|it| it.digest == *digest && it.by.len() >= needed);
            now_s < self.night.cutoff_unix_s || approved.is_some() || is_offered
        };
        // An approval that only the log has is given again, or the node would take no book.
        let held = view.session(&self.night.name).map(|own| own.proposal);
        let choice = situation.choose().filter(|digest| Some(*digest) != held);
        match choice.filter(may_approve).and_then(|digest| self.known(&scales, digest)) {
            Some(terms) => {
                let is_fallback = Some(terms.digest) != approved
                    && stage >= ApprovalStage::Halfway
                    && terms.kind == OfferKind::Fallback;
                let is_usual = self.followed().is_none() && terms.digest == scales.own.digest;
                if is_fallback && !is_usual && leaders.is_none() {
                    self.note_fallback(hub, &scales).await?;
                }
                self.approve(hub, terms, self.standing(&view), is_fallback && !is_usual).await?;
                Ok(Remark::default())
            }
            None => {
                let remark = |quotes| self.remark(service, &scales, &situation, quotes);
                let Remark { note, error, .. } = remark(false);
                Ok(Remark { unquoted: error.or(note), ..remark(true) })
            }
        }
    }

    /// Approves the terms that a quorum has opened the session on, if the order allows them or the bank
    /// had approved them before a restore.
    async fn join(
        &mut self,
        hub: &Arc<Hub>,
        scales: &Arc<Scales>,
        digest: Digest,
    ) -> Result<Remark, Problem> {
        self.read(hub, scales, digest).await?;
        let terms = self.known(scales, digest).expect("they have just been read");
        let standing = self.standing(&hub.view());
        let is_own = standing.and_then(Decision::in_force) == Some(digest);
        if is_own || terms.kind.is_taken_if_backed(self.followed().is_some()) {
            self.approve(hub, terms, standing, false).await?;
            return Ok(Remark::default());
        }
        let name = &self.night.name;
        let error = format!(
            "a quorum has opened {name:?} on other terms, with digest {digest}; see `tidewater terms \
             {name}`, and approve them by hand"
        );
        Ok(Remark::error(error))
    }

    /// The bank's decision on this night, which the order may amend.
    fn standing(&self, view: &View) -> Option<Decision> {
        view.engine.decisions.latest(&Subject::Approval(self.night.name.clone()))
    }

    /// Has the report say so if the night runs on last night's tables, as others were expected.
    async fn note_fallback(&self, hub: &Arc<Hub>, scales: &Scales) -> Result<(), Problem> {
        let (hub, name, terms) = (hub.clone(), self.night.name.clone(), scales.fallback.digest);
        blocking(move || results::note_fallback(&hub, &name, terms)).await
    }

    fn followed(&self) -> Option<&String> {
        self.order.timetable.follow.as_ref()
    }

    fn halfway_s(&self) -> u64 {
        self.night.approval_unix_s.midpoint(self.night.cutoff_unix_s)
    }

    fn stage(&self, now_s: u64) -> ApprovalStage {
        if now_s < self.halfway_s() {
            ApprovalStage::Early
        } else if now_s < self.halfway_s().midpoint(self.night.cutoff_unix_s) {
            ApprovalStage::Halfway
        } else {
            ApprovalStage::LastQuarter
        }
    }

    /// Who has approved which terms. This bank counts where it stands now, though the log may lag.
    fn approvals(&self, view: &View, service: &Service) -> BTreeMap<Digest, PartySet> {
        let me = service.identity.me;
        let mut approvals = BTreeMap::<Digest, PartySet>::new();
        for terms in view.engine.approvals.iter().filter(|terms| terms.name == self.night.name) {
            for party in terms.by.iter().filter(|party| **party != me) {
                approvals.entry(terms.proposal).or_default().insert(*party);
            }
        }
        if let Some(own) = view.own_approvals().get(&*self.night.name) {
            approvals.entry(*own).or_default().insert(me);
        }
        approvals
    }

    /// A liar can name a digest in an approval that differs in all else, which the log keeps apart.
    /// That must not pass for agreement, so each entry is counted by itself.
    fn has_quorum(&self, view: &View, service: &Service, digest: Digest, is_own: bool) -> bool {
        let entries = view.engine.approvals.iter();
        entries.filter(|it| it.name == self.night.name && it.proposal == digest).any(|entry| {
            let others = entry.by.iter().filter(|party| **party != service.identity.me).count();
            others + usize::from(is_own) >= service.identity.committee().quorum()
        })
    }

    async fn scales(&mut self, hub: &Arc<Hub>) -> Result<Arc<Scales>, Problem> {
        let view = hub.view();
        let roster = view.service()?.identity.roster.id();
        let running = self.order.running_before(&view, &self.night.name).map(|it| &it.name);
        let delivered = self.order.results_before(&view, &self.night.name).map(|it| &it.name);
        let earlier = Vec::from_iter(running.chain(delivered.last()).cloned());
        let ended = view.engine.names.ended().count() + view.engine.names.earlier().hashed.len();
        if let Some(made) = &self.scales
            && made.earlier == earlier
            && made.roster == roster
            && made.ended == ended
            && made.scales.is_sure
        {
            return Ok(made.scales.clone());
        }
        let hub = hub.clone();
        let order = self.order.clone();
        let night = self.night.clone();
        let scales = Arc::new(blocking(move || Scales::new(&hub, &order, &night)).await?);
        if self.scales.as_ref().is_none_or(|made| made.roster != roster) {
            self.began = Instant::now();
        }
        self.scales = Some(MadeScales { earlier, roster, ended, scales: scales.clone() });
        self.weighed.clear();
        Ok(scales)
    }

    fn known<'a>(&'a self, scales: &'a Scales, digest: Digest) -> Option<&'a Weighed> {
        let usual = [&scales.fallback, &scales.own].into_iter().find(|it| it.digest == digest);
        usual.or(self.weighed.get(&digest))
    }

    /// Weighs the terms with this digest. It fails until they have arrived.
    async fn read(
        &mut self,
        hub: &Arc<Hub>,
        scales: &Arc<Scales>,
        digest: Digest,
    ) -> Result<(), Problem> {
        if self.known(scales, digest).is_none() {
            let proposal = terms::fetch(hub, &self.night.name, digest, Duration::ZERO).await?;
            let scales = scales.clone();
            self.weighed.insert(digest, blocking(move || Ok(scales.weigh(proposal))).await?);
        }
        Ok(())
    }

    async fn approve(
        &self,
        hub: &Arc<Hub>,
        terms: &Weighed,
        standing: Option<Decision>,
        is_fallback: bool,
    ) -> Result<(), Problem> {
        let view = hub.view();
        // The bank may have changed the order, or cancelled this session, while terms were weighed.
        let session = &self.night.name;
        if !view.is_in_force(&self.order) || view.has_cancelled(session) {
            return Ok(());
        }
        if !self.has_room(&view) {
            return Ok(());
        }
        let earlier = view.session(session).filter(|own| own.approved).map(|own| own.proposal);
        proposals::approve_by_order(hub, terms.proposal.clone(), standing).await?;
        let mut detail = format!("{session} on the terms {}", terms.digest);
        if is_fallback {
            tracing::warn!(session, "the standing order fell back on last night's tables");
            detail += ", falling back on last night's tables";
        }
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

    /// What the session lacks, when there is nothing for this order to do.
    fn remark(
        &self,
        service: &Service,
        scales: &Scales,
        situation: &Situation,
        quotes: bool,
    ) -> Remark {
        let name = &self.night.name;
        let halfway = jiff::Timestamp::from_second(self.halfway_s() as i64).unwrap_or_default();
        let or_else = format!("from {halfway} this bank falls back on last night's tables");
        let needed = situation.committee.t() + 1;
        let objection = |offer: &OfferedTerms| {
            let why = self.known(scales, offer.digest)?.objection.as_deref()?;
            Some(if quotes { why } else { "differ from last night's" })
        };
        let plea = |offer: &OfferedTerms, objection: &str| {
            let by = names(service, offer.by.iter()).join(", ");
            format!(
                "the terms approved by {by} {objection}. Followers wait for {needed} members: see \
                 `tidewater terms {name}`, and run `tidewater approve {name} --proposal {}`; \
                 otherwise, {or_else}",
                offer.digest
            )
        };
        let (note, error) = (Remark::note, Remark::error);
        match (situation.approved, situation.role) {
            (Some(own), _) if self.known(scales, own.digest).is_none() => error(format!(
                "this bank has approved the terms {}, which its disk has lost and no member has \
                 served; approve them again by hand; otherwise, the others may fall back from \
                 {halfway}",
                own.digest
            )),
            (Some(own), _) => match objection(&own) {
                Some(why) if own.kind != OfferKind::Foreign && own.by.len() < needed => {
                    note(plea(&own, why))
                }
                _ => Remark::default(),
            },
            (None, OrderRole::Proposer(_)) => Remark::default(),
            (None, OrderRole::Follower(None)) => {
                let leader = self.followed().expect("a follower follows a member");
                note(format!("it waits for {leader} to propose terms; {or_else}"))
            }
            (None, OrderRole::Follower(Some(offer))) => match (offer.kind, objection(&offer)) {
                (OfferKind::Major, Some(why)) => error(plea(&offer, why)),
                (OfferKind::Foreign, Some(why)) => {
                    let advice = format!("see `tidewater terms {name}`, and approve them by hand");
                    error(format!("the proposed terms {why}; {advice}; otherwise, {or_else}"))
                }
                _ => note(format!("it is fetching the proposed terms; {or_else}")),
            },
        }
    }
}

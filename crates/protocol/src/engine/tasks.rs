//! All of one party's tasks: the order in which they take their turns, and who answers each request.

use super::{keeping::Keeping, night::NightWork};
use crate::{
    Command, Ledger, Refusal, Reply, Request, Resources, SessionId, Statement, Topic,
    avss::{self, holdings::Holdings},
    context::{
        cx::{Cx, Io},
        serving::Serve,
        storage,
        view::View,
    },
    decisions::{self, Subject},
    filers::{carrier::Carrier, receipts::Receipts},
    ledger::Session,
    member::{desk::Desk, proposals::Proposals, room::Space},
    membership::{self, Membership, Start},
    records::Records,
    results::Results,
    series::{DOCUMENTS, Editor},
};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Digest, Party, codec};

pub(crate) struct Tasks {
    pub desk: Desk,
    pub results: Results,
    pub records: Records,
    pub membership: Membership,
    pub editor: Editor,
    pub works: BTreeMap<SessionId, NightWork>,
    pub(super) keeping: Keeping,
    /// What it has saved of the sessions that it does no work for.
    pub(super) idle: BTreeMap<SessionId, Holdings>,
    /// The packets that filers gave this party. They outlast a session's work, which may be dropped.
    pub carriers: BTreeMap<SessionId, Carrier>,
    pub receipts: Receipts,
    pub proposals: Proposals,
    /// The sessions in which a piece of this bank's book has been asked for in this turn.
    pub(super) pulled: BTreeSet<SessionId>,
    /// What the last turn had, in brief, so that resting sessions need no walk.
    pub(super) outline: ([usize; 4], Option<SessionId>),
    /// The live sessions and proposals at the last sweep of the disk.
    pub(super) swept: Option<(BTreeSet<SessionId>, BTreeSet<Digest>)>,
}

impl Tasks {
    /// Gives a command of the bank's to the task that it is for. The party has caught up.
    pub fn command(&mut self, cx: &mut Cx, command: Command) -> Result<Reply, Refusal> {
        match command {
            Command::Decide(decisions::Command::Start(Subject::Forget(name), ..))
                if self.results.is_unforgotten(cx, &name) =>
            {
                Err(Refusal::nothing_to_forget(&name))
            }
            Command::Membership(own) => {
                self.membership.command(own);
                Ok(Reply::Done)
            }
            Command::Series(own) => {
                self.editor.command(cx, own);
                Ok(Reply::Done)
            }
            command => {
                let Tasks { desk, proposals, results, records, .. } = self;
                desk.command(cx, proposals, results, command, records)
            }
        }
    }

    pub fn set_resources(&mut self, io: &mut Io, resources: Resources) {
        if self.desk.holds_others_than(&resources) {
            io.rest.wake_all();
        }
        io.headroom = resources.headroom();
        self.records.set_resources(&resources);
        self.desk.set_resources(resources)
    }

    pub(super) fn advance(&mut self, cx: &mut Cx) {
        self.records.fetch(cx);
        self.keeping.advance(cx, &self.desk, &self.proposals, &self.results);
        self.desk.room.left_out = self.keeping.charge_left_out(cx.ledger);
        let awaits_record = |cx: &Cx, vote: &_| {
            self.records.holds_back(cx, vote) || self.editor.holds_back(cx, vote)
        };
        self.desk.advance(cx, &mut self.proposals, &mut self.results, awaits_record);
        for session in cx.awake() {
            if self.may_work_on(session) {
                self.weigh(cx, session);
            }
        }
        for session in cx.awake() {
            // Work that misses a change of the ledger must neither answer nor go on, so it is dropped.
            if !self.may_work_on(session) {
                self.works.remove(&session.id);
                if self.is_idle_in(session) {
                    let open = || Holdings::open(cx.disk, session.id);
                    self.idle.entry(session.id).or_insert_with(open);
                }
                continue;
            }
            cx.changed |= !self.works.contains_key(&session.id);
            self.works.entry(session.id).or_insert_with(|| NightWork::new(cx, session));
        }
        self.idle
            .retain(|id, _| cx.ledger.sessions.contains_key(id) && !self.works.contains_key(id));
        self.desk.share_room(cx, &self.results);
        self.share_space(cx);
        for session in cx.awake() {
            let Some(work) = self.works.get_mut(&session.id) else { continue };
            let plan = self.proposals.agreed_plan(cx.limits, &session.terms);
            let carrier = self.carriers.entry(session.id).or_default();
            work.await_outcome(self.results.is_certified(session));
            let (has_room, space) = (self.desk.room.has(session), self.desk.room.space(session));
            let outcome =
                work.advance(cx, session, plan, self.desk.filings(session), carrier, space);
            carrier.note_room(has_room);
            for seat in carrier.folded.drain(..) {
                self.receipts.seek(session.terms.proposal, seat);
            }
            if let Some(plan) = plan.filter(|_| self.results.is_published(session)) {
                work.open_annex(cx, session, plan);
            }
            if let Some(lot) = session.online.attempt.annex.mask.filter(|_| !cx.io.votes.is_empty())
            {
                self.keeping.first_lots.copy(
                    cx,
                    &session.terms.name,
                    lot,
                    work.paths_of(session, lot),
                );
            }
            let outcome = outcome.filter(|_| !self.results.has_delivered(session));
            if let Some((outcome, sequence)) = outcome.zip(session.sequence()) {
                self.results.save_outcome(cx.disk, sequence, codec::encode(&outcome).into());
            }
        }
        self.proposals.follow_sought(cx);
        self.editor.advance(cx, self.desk.resources(), self.desk.memory_in_use());
        self.records.open_copies(cx, &mut self.results, &mut self.proposals);
        self.results.advance(cx, &mut self.proposals);
        self.receipts.advance(cx);
        self.records.make(cx, &mut self.desk, &self.proposals, &self.results);
        self.membership.advance(cx);
        self.membership.certify(cx, &self.results);
        self.desk.tidy(cx, &self.results);
        self.sweep(cx);
        self.let_rest(cx);
    }

    /// Shares the disk's free space among the sessions, in the ledger's order.
    fn share_space(&mut self, cx: &mut Cx) {
        let (mut sessions, mut left) = (Vec::from_iter(cx.awake()), cx.links.vacancy);
        sessions.sort_by_cached_key(|session| session.rank(cx.committee));
        self.desk.room.starved.clear();
        for session in sessions {
            let Some(work) = self.works.get_mut(&session.id) else { continue };
            work.take_space(cx, session, self.desk.room.space(session), &mut left);
            self.desk.room.starved.extend(work.portion.is_starved().then_some(session.id));
        }
    }

    /// Lets the sessions [rest](crate::context::rest) in which this party lacks and awaits nothing.
    fn let_rest(&self, cx: &mut Cx) {
        let is_settled = cx.thorough && cx.io.wake != Some(cx.now()) && self.records.is_current();
        for session in cx.awake().filter(|_| is_settled) {
            let is_about_it = |request: &Request| match request {
                Request::In(id, _) => *id == session.id,
                Request::Session(crate::session::Request::Receipt { session: name, .. }) => {
                    *name == session.terms.name
                }
                _ => false,
            };
            let work = self.works.get(&session.id);
            cx.io.rest.offer(session, cx.committee, || {
                work.is_some_and(|it| it.progress().losses == Default::default())
                    && session.closing.seals.contains(cx.me)
                    && self.proposals.plan(session.terms.proposal).is_some()
                    && self.desk.room.space(session) >= Space::OnlyBooks
                    && !self.desk.room.starved.contains(&session.id)
                    && !self.desk.awaits_receipt(session)
                    && self.carriers.get(&session.id).is_none_or(Carrier::is_empty)
                    && !cx.io.asking.wants_any(is_about_it)
            });
        }
    }

    /// All that a party does before it has caught up. It erases only what a certificate or the ledger has made useless.
    pub(super) fn fetch_certified(&mut self, cx: &mut Cx) {
        self.keeping.sweep(cx);
        let has_new = self.results.fetch_certified(cx, &mut self.proposals);
        if has_new {
            self.desk.erase_delivered(cx, &self.results);
            let Ledger { sessions, record, .. } = cx.ledger;
            let is_live =
                |id| sessions.get(&id).is_some_and(|it| !self.results.is_through_with(it));
            storage::sweep_sessions(cx.disk, |id| id >= record.next_id || is_live(id));
        }
    }

    pub(super) fn may_work_on(&self, session: &Session) -> bool {
        !self.results.is_through_with(session) && self.desk.why_idle(session).is_none()
    }

    /// Whether a session may yet need this party's shares, although the party does no work for it.
    pub(super) fn is_idle_in(&self, session: &Session) -> bool {
        !self.may_work_on(session)
            && !self.results.is_through_with(session)
            && !session.is_abandoned()
    }

    /// Seeks a session's plan, and has the desk weigh it. That may leave the session idle.
    fn weigh(&mut self, cx: &mut Cx, session: &Session) {
        let proposal = session.terms.proposal;
        if self.proposals.plan(proposal).is_none() {
            let is_here = self.proposals.obtain(cx, proposal);
            if is_here {
                self.proposals.compile(
                    cx.disk,
                    cx.limits,
                    cx.io.headroom,
                    proposal,
                    cx.committee.n,
                );
            }
        }
        if let Some(plan) = self.proposals.plan(proposal) {
            self.desk.weigh(session, plan);
        } else if let Some(cause) = self.proposals.too_heavy(proposal, cx.io.headroom) {
            self.desk.stand_aside(session, cause);
        }
    }

    /// Erases the shares of sessions that are certified, cancelled or abandoned. A quorum has signed a
    /// certified result, so every other party can fetch it and needs no more shares, but for an annex.
    fn sweep(&mut self, cx: &mut Cx) {
        // A session's end shows in one of these. A proposal that nothing names can wait for the next.
        let is_over = |it: &&Session| self.results.is_through_with(it) || it.is_abandoned();
        let (sessions, approvals) = (&cx.ledger.sessions, &self.desk.consent.approvals);
        let counts = [
            sessions.len(),
            cx.awake().filter(is_over).count(),
            approvals.len(),
            self.proposals.count(),
        ];
        let outline = (counts, sessions.keys().next_back().copied());
        if std::mem::replace(&mut self.outline, outline) == outline && cx.io.rest.count() > 0 {
            return;
        }
        let live =
            cx.ledger.sessions.values().filter(|session| !self.results.is_through_with(session));
        let ids: BTreeSet<_> =
            live.clone().filter(|it| !it.is_abandoned()).map(|it| it.id).collect();
        let proposals = live
            .map(|session| &session.terms)
            .chain(self.desk.consent.approvals.values())
            .map(|terms| terms.proposal)
            .chain(self.proposals.approved(&cx.decisions()))
            .chain(self.proposals.sought.iter().copied())
            .collect();
        let is_over =
            |id: &SessionId, _: &mut Carrier| *id < cx.ledger.record.next_id && !ids.contains(id);
        self.carriers.extract_if(.., is_over).for_each(|(_, mut carrier)| carrier.discard());
        let now = Some((ids, proposals));
        if self.swept != now
            && let Some((ids, proposals)) = &now
        {
            self.works.retain(|id, _| ids.contains(id));
            let next_id = cx.ledger.record.next_id;
            storage::sweep_sessions(cx.disk, |id| id >= next_id || ids.contains(&id));
            self.proposals.sweep(cx.disk, proposals, |it| self.results.names_proposal(it));
            self.swept = now;
        }
    }

    pub(super) fn serve(&mut self, view: &mut View, request: &Request, asker: Party) -> Serve {
        match request {
            Request::In(id, topic) => self.serve_in(view, *id, *topic, asker),
            Request::Session(request) => self.results.serve(view, request, asker),
            Request::Records(request) => self.records.serve(view, *request, asker),
            Request::Series(digest) | Request::Deposit(digest, _) => {
                DOCUMENTS.salvage_bytes(view.disk, digest).into()
            }
            Request::Filers(request) => Receipts::serve(view, *request),
            Request::Membership(membership::Request::Transfer) => {
                self.membership.change.as_ref().map(|change| view.sign(change.digest())).into()
            }
            Request::Membership(membership::Request::State) => {
                Start::serve(view.disk, &view.identity.roster).into()
            }
        }
    }

    fn serve_in(&mut self, view: &mut View, id: SessionId, topic: Topic, asker: Party) -> Serve {
        if let Some(keeper) = view.ledger.keeper(id) {
            return self.keeping.serve(view, keeper, topic, asker);
        }
        if let Some(keeper) = view.ledger.keeper_of_former(id) {
            return self.keeping.serve_former(view, keeper, topic, asker);
        }
        let Some(session) = view.ledger.sessions.get(&id) else { return view.absent(id) };
        let Some(work) = self.works.get_mut(&id) else {
            return if self.results.is_through_with(session) {
                view.absent(id)
            } else {
                Serve::Later
            };
        };
        if let Topic::Avss(topic) = topic
            && let Some(carrier) = self.carriers.get_mut(&id)
            && let Some(answer) = carrier.serve(view, session, topic, asker)
        {
            return answer;
        }
        if let Topic::Avss(avss::Topic::Piece(avss::Whole::Delta(_), _)) = topic {
            self.pulled.insert(id);
        }
        let plan = self.proposals.agreed_plan(view.limits, &session.terms);
        work.serve(view, session, plan, self.desk.filings(session), topic, asker)
    }

    /// Lets the dealers follow up this turn's requests, also in sessions that rest.
    pub(super) fn end_turn(&mut self, cx: &mut Cx) {
        let mut sessions = std::mem::take(&mut self.pulled);
        sessions.extend(cx.awake().map(|session| session.id));
        let dues = sessions.into_iter().filter_map(|id| {
            let session = cx.ledger.sessions.get(&id)?;
            self.works.get_mut(&id)?.dealer.end_turn(cx, session)
        });
        cx.io.effort.book_due = dues.min();
    }
}

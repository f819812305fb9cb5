//! One party's work on one session, in the order in which a night's data flows.

use super::watch::{Losses, SharesHeadway, StallWatch};
use crate::{
    Batch, LotId, Request, SessionId, Topic, Vacancy,
    annex::opening::AnnexOpening,
    avss::{
        self, Whole,
        dealer::Dealer,
        holder::Holder,
        holdings::Holdings,
        judge::Judge,
        receiver::Receiver,
        recovery::{self, Recovery},
        seeding::Holdouts,
    },
    context::{cx::Cx, serving::Serve, view::View, waits::Wait},
    dispersal::{self, blobs::Blobs},
    filers::{
        carrier::Carrier,
        debts::Debts,
        fold::{Folder, Sources, total_shares},
    },
    ledger::Session,
    member::{
        filing::Filings,
        portion::{LotRoom, Portion, Saved},
        room::Space,
    },
    online::{evaluation::Evaluation, intake::Intake, opener::Subscription},
    preprocessing::{
        bystander::{Bystander, Help},
        lots::Lots,
        stock::{Ingredients, Stockroom},
        tape::Tape,
    },
    require,
};
use std::time::Duration;
use tidewater_base::{Party, PartySet};
use tidewater_program::{Outcome, Plan};

#[derive(Clone, Copy)]
pub(crate) struct NightProgress {
    /// The steps of the evaluation that are done.
    pub step: u64,
    pub awaits_stock: bool,
    /// When the session last moved.
    pub moved: Duration,
    pub losses: Losses,
}

/// A session's work. The plan is missing until the proposal is fetched, and the filings unless this
/// bank approved it.
pub(crate) struct NightWork {
    pub(super) blobs: Blobs,
    pub(super) holdings: Holdings,
    receiver: Receiver,
    pub(super) tape: Tape,
    pub(super) dealer: Dealer,
    holder: Holder,
    holdouts: Holdouts,
    judge: Judge,
    recovery: Recovery,
    lots: Lots,
    bystander: Bystander,
    /// Whether the last turn put off a step of a decided lot.
    has_put_off_decided: bool,
    /// What the disk's free space leaves out.
    pub(super) portion: Portion,
    pub(super) folder: Folder,
    debts: Debts,

    intake: Intake,
    evaluation: Evaluation,
    pub annex: AnnexOpening,
    watch: StallWatch,
}

impl NightWork {
    pub fn new(cx: &mut Cx, session: &Session) -> Self {
        Self::on_shelves(cx, session, session.id)
    }

    /// The same, with what is saved under this session's id.
    pub(super) fn on_shelves(cx: &mut Cx, session: &Session, shelves: SessionId) -> Self {
        Self {
            blobs: Blobs::open(cx.disk, shelves),
            holdings: Holdings::open(cx.disk, shelves),
            receiver: Receiver::default(),
            tape: Tape::new(Stockroom::open(cx.disk, shelves)),
            dealer: Dealer::default(),
            holder: Holder::default(),
            holdouts: Holdouts::default(),
            judge: Judge::default(),
            recovery: Recovery::default(),
            lots: Lots::open(cx.disk, shelves),
            bystander: Bystander::default(),
            has_put_off_decided: false,
            portion: Portion::default(),
            folder: Folder::default(),
            debts: Debts::default(),

            intake: Intake::default(),
            evaluation: Evaluation::open(cx, session),
            annex: AnnexOpening::new(cx, session),
            watch: StallWatch::new(cx),
        }
    }

    /// The keys of all that is saved of a lot's dealings.
    pub(super) fn paths_of(&self, session: &Session, lot: LotId) -> Vec<String> {
        let of_dealing = |id| {
            let blobs = session.avss.dealings[id].dispersed.values();
            self.holdings.paths(*id).chain(blobs.filter_map(|id| self.blobs.fragments.path(*id)))
        };
        session.preprocessing.lots[&lot].dealings.values().flat_map(of_dealing).collect()
    }

    /// Call it once a turn, after every task that seeks dealings.
    fn losses(&mut self, cx: &Cx, session: &Session) -> Losses {
        let acked = self.receiver.take_loss();
        let inputs = self.receiver.missing_inputs().map(|id| &session.avss.dealings[&id]);
        let mut lots = PartySet::default();
        let mut headway = SharesHeadway::default();
        if acked {
            lots = self.tape.stock.lost_dealers(cx, session, &self.holdings);
            // Books go ahead of lots on a link.
            let is_of_shares = |request: &Request| matches!(*request, Request::In(id, Topic::Avss(_)) if id == session.id);
            headway.arriving = cx.io.asking.arriving(is_of_shares);
            headway.held =
                session.avss.dealings.keys().filter(|id| self.holdings.holds(**id)).count();
        }
        let has_lost_product = Lots::has_lost_product(cx, session, &self.blobs);
        Losses {
            headway,
            acked,
            inputs: inputs.filter(|input| input.complete).map(|input| input.dealer).collect(),
            lots,
            blobs: self.blobs.has_loss() || has_lost_product,
            attempt_blobs: self.blobs.has_lost_of_attempt(session) || has_lost_product,
            books: self.debts.are_open,
        }
    }

    /// Takes the space for what it is to save next out of what is `left`.
    pub(super) fn take_space(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        space: Space,
        left: &mut Vacancy,
    ) {
        let mut unfinished = Vec::new();
        if space >= Space::ForOneStock {
            unfinished = self.tape.wanted(cx.limits, session);
        }
        if LotRoom::of(space, session, self.portion).takes_stock() {
            unfinished.extend(self.tape.wanted_of_refill(session));
            unfinished.extend(session.lots_in_flight());
        }
        let saved = Saved { session, holdings: &self.holdings, blobs: &self.blobs };
        let portion = Portion::take(cx, &saved, unfinished, left);
        if std::mem::replace(&mut self.portion, portion) != portion {
            cx.changed = true;
            cx.epoch += 1;
        }
        // What this turn erases is free only later.
        if portion != Portion::default() {
            cx.wake_at(cx.now() + cx.wait(Wait::Room));
        }
    }

    /// Says whether the session's certificate is here, and its outcome is not.
    pub fn await_outcome(&mut self, awaits: bool) {
        self.evaluation.awaits_outcome = awaits;
    }

    /// Call it on each turn, once this party has delivered the session's result.
    pub fn open_annex(&mut self, cx: &mut Cx, session: &Session, plan: &Plan) {
        self.annex.advance(cx, session, plan, &self.tape.stock, &mut self.evaluation.parts);
    }

    /// Does what can be done, and returns the outcome when it is first known. Without
    /// [room](crate::member::room), it only takes books.
    pub fn advance(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        plan: Option<&Plan>,
        filings: Option<&mut Filings>,
        carrier: &mut Carrier,
        space: Space,
    ) -> Option<Outcome> {
        let has_room = space >= Space::ForOneStock;
        let room = LotRoom::of(space, session, self.portion);
        self.tape.room = room;
        (self.dealer.room, self.holder.room, self.lots.room) = (room, room, room);
        let for_books = if self.portion.is_without_books { Space::Nothing } else { space };
        self.receiver.unwanted = match for_books {
            Space::Nothing => cx.committee.all(),
            Space::OwnBook => cx.others(),
            _ => PartySet::default(),
        };
        self.holder.lacks_disk = for_books < Space::OnlyBooks;
        self.receiver.plan = plan.cloned();
        let for_filers = plan.and_then(Plan::for_filers);
        if self.holdings.headers.plan.is_none() && for_filers.is_some() {
            self.holdings.headers.plan = for_filers.clone();
            cx.changed = true;
        }
        if self.evaluation.attempt != session.online.attempt.id {
            self.evaluation = Evaluation::open(cx, session);
            self.annex = AnnexOpening::new(cx, session);
        }
        if cx.changed {
            self.intake.follow(cx, session, &self.holdings);
        }
        self.advance_lots(cx, session, plan.zip(filings));
        let Self { receiver, holdings, blobs, tape, .. } = self;
        let from = &mut Ingredients { receiver, holdings, blobs };
        cx.allow_steps(false);
        if has_room {
            tape.stock_up(cx, from, session, self.evaluation.spent(), self.evaluation.used());
        }
        if room.takes_stock() {
            tape.refill(cx, from, session);
        }
        self.has_put_off_decided = cx.io.effort.has_put_off;
        if session.terms.filers.is_some() {
            self.advance_filers(cx, session, for_filers.as_ref(), carrier);
        }
        let mut outcome = plan.and_then(|plan| {
            self.intake.advance(cx, session, plan, &self.holdings);
            require(has_room)?;
            self.intake.read_nights(cx, session);
            self.evaluation.advance(
                cx,
                session,
                plan,
                &self.intake,
                &mut self.tape,
                &mut self.blobs,
            )
        });
        if let Some(outcome) = outcome.as_mut().filter(|_| for_filers.is_some()) {
            outcome.list_seats(session.filers.seats.iter().map(|(at, book)| (*at, (*book).into())));
        }
        let losses = self.losses(cx, session);
        let steps = self.evaluation.step() + self.annex.opened as u64;
        self.watch.advance(cx, session, steps, losses, space);
        outcome
    }

    /// Deals, receives and judges dealings, and takes their lots on. `own` is for this bank's book.
    pub(super) fn advance_lots(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        own: Option<(&Plan, &mut Filings)>,
    ) {
        if cx.thorough {
            self.holdings.tidy(cx, session);
            self.receiver.tidy(session);
            self.tape.stock.tidy(cx, session);
        }
        if cx.changed {
            self.holdouts = Holdouts::of(session, cx.committee);
            // A kept night's dealings may be weeks old.
            if cx.ledger.sessions.contains_key(&session.id) {
                self.holdouts.remember(cx);
            }
        }
        self.blobs.advance(cx, session);
        let is_busy = self.dealer.has_precedence();
        let help = self.bystander.help(cx, session, self.tape.missed(), is_busy);
        self.dealer.stands_back = help != Help::All;
        self.lots.stands_back = help == Help::Nothing;
        self.receiver.yields_to_own_book = is_busy;
        cx.allow_steps(self.has_put_off_decided);
        self.dealer.advance(cx, session, own, self.holdouts);
        self.dealer.keep_headers(cx, session, &mut self.holdings.headers);
        self.receiver.advance(cx, session, &mut self.holdings, &mut self.blobs);
        self.holder.advance(cx, session, &mut self.blobs, self.holdouts);
        self.judge.advance(cx, session, &mut self.holdings.headers, &mut self.blobs);
        let Self { receiver, holdings, blobs, tape, .. } = self;
        let from = &mut Ingredients { receiver, holdings, blobs };
        self.lots.advance(cx, session, &mut tape.stock, from);
        self.recovery.advance(cx, session, from.receiver, from.holdings, &tape.stock);
    }

    /// `plan` is the filers' side, once it is here.
    fn advance_filers(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        plan: Option<&Plan>,
        carrier: &mut Carrier,
    ) {
        if let Some(plan) = plan {
            carrier.advance(cx, session, plan, self.holdouts);
            let holdings = &self.holdings;
            let stock = &self.tape.stock;
            let blobs = &mut self.blobs;
            let from = &mut Sources { holdings, stock, blobs };
            self.folder.advance(cx, session, plan, from);
            let base = session.filers.evaluated_base();
            // To unlock a total takes as long as several books, so it waits for a lull or for the seal.
            let is_settled = session.filers.books.is_empty();
            if is_settled && self.intake.pools.as_ref().is_none_or(|(known, _)| *known != base) {
                let shares = total_shares(cx, session, base, plan, from);
                self.intake.pools = shares.map(|shares| (base, shares));
            }
        }
        let has_lost_packet = carrier.has_lost_packet(cx, session);
        self.debts.advance(cx, session, &self.holdings, &self.blobs, has_lost_packet);
    }

    pub fn serve(
        &mut self,
        view: &mut View,
        session: &Session,
        plan: Option<&Plan>,
        filings: Option<&mut Filings>,
        topic: Topic,
        asker: Party,
    ) -> Serve {
        let own = plan.zip(filings.as_deref());
        let holdings = &self.holdings;
        let stock = &self.tape.stock;
        match topic {
            Topic::Avss(topic) => {
                let dealer = &mut self.dealer;
                let headers = &holdings.headers;
                match topic {
                    avss::Topic::Header(slot) => dealer.serve_header(view, session, headers, slot),
                    avss::Topic::Delta(slot) => {
                        dealer.serve_delta(view, session, own, headers, slot, asker)
                    }
                    avss::Topic::Fragments(slot, has) => {
                        dealer.serve_fragments(session, slot, has, asker)
                    }
                    avss::Topic::PostedHeader(id) => {
                        dealer.serve_posted_header(view, session, headers, id)
                    }
                    avss::Topic::PostedDelta(id) => {
                        dealer.serve_posted_delta(view, session, own, headers, id, asker)
                    }
                    avss::Topic::Slip(slot) => dealer.serve_slip(view, session, slot, asker),
                    avss::Topic::PostedSlip(id) => {
                        dealer.serve_posted_slip(view, session, id, asker)
                    }
                    avss::Topic::Evidence(id) => holdings.serve_evidence(view, id),
                    // The carrier has had its say.
                    avss::Topic::Carried(..)
                    | avss::Topic::CarriedSlip(..)
                    | avss::Topic::Strip(_) => Serve::Never,
                    avss::Topic::OwnStrip(id) => {
                        self.receiver.serve_strip(view, session, holdings, id, asker)
                    }
                    avss::Topic::Exposure(id) => {
                        recovery::serve_exposure(view, session, holdings, id)
                    }
                    avss::Topic::Repair(lot) => {
                        recovery::serve_repair(view, session, holdings, stock, (lot, None), asker)
                    }
                    avss::Topic::Piece(whole, index) => {
                        self.serve_piece(view, session, own, (whole, index as usize), asker)
                    }
                }
            }
            Topic::Dispersal(dispersal::Topic::Fragment(blob)) => {
                self.blobs.serve_fragment(view, session, blob)
            }
            Topic::Preprocessing(topic) => {
                self.lots.serve(view, session, stock, &self.blobs, topic, asker)
            }
            Topic::Opening { batch, hop, data } => {
                self.serve_opening(view, session, batch, Subscription { asker, hop, data })
            }
        }
    }

    fn serve_piece(
        &mut self,
        view: &mut View,
        session: &Session,
        own: Option<(&Plan, &Filings)>,
        (whole, index): (Whole, usize),
        asker: Party,
    ) -> Serve {
        let Self { dealer, holdings, tape, .. } = self;
        match whole {
            Whole::Delta(id) => {
                dealer.serve_piece(view, session, (own, &holdings.headers), (id, index), asker)
            }
            Whole::Fragments(id) => dealer.serve_fragment(view, session, (id, index), asker),
            Whole::Evidence(id) => holdings.serve_evidence_piece(view, session, (id, index)),
            Whole::Exposed(id) => {
                recovery::serve_exposed_piece(view, session, holdings, (id, index))
            }
            Whole::Repair(lot) => recovery::serve_repair(
                view,
                session,
                holdings,
                &tape.stock,
                (lot, Some(index)),
                asker,
            ),
        }
    }

    fn serve_opening(
        &mut self,
        view: &mut View,
        session: &Session,
        batch: Batch,
        wanted: Subscription,
    ) -> Serve {
        match batch {
            Batch::FoldTotal(_) | Batch::FoldText(_) => {
                self.folder.serve(view, session, batch, wanted)
            }
            Batch::Check(lot, round) => self.lots.serve_check(view, session, lot, round, wanted),
            Batch::Step(attempt, ..) | Batch::Annex(attempt, _)
                if attempt != session.online.attempt.id =>
            {
                view.absent(attempt)
            }
            Batch::Annex(_, piece) => self.annex.serve(piece, wanted),
            Batch::Step(_, step, chunk) => self.evaluation.serve(session, step, chunk, wanted),
        }
    }

    pub fn progress(&self) -> NightProgress {
        NightProgress {
            step: self.evaluation.step(),
            awaits_stock: self.evaluation.awaits_stock(),
            moved: self.watch.moved,
            losses: self.watch.losses,
        }
    }
}

//! Follows each lot through its steps, and votes to seal or close one that waits too long.

use super::{
    Lot, LotPhase, LotState, LotUse, Motion, Topic,
    answerer::{AnswerRequest, Answerer},
    audits::Audits,
    check::Checking,
    king::King,
    stock::{Ingredients, Stockroom},
    stragglers::Stragglers,
};
use crate::{
    LotId, SessionId,
    context::{
        cx::Cx,
        serving::Serve,
        storage::{PUBLIC, Shelf},
        view::View,
    },
    dispersal::blobs::Blobs,
    ledger::Session,
    member::portion::LotRoom,
    online::opener::Subscription,
};
use bytes::Bytes;
use std::collections::BTreeMap;
use tidewater_base::{Disk, Party};

/// The shelf of what this party has reduced as king.
pub const DRAFTS: &str = "product";

/// This party's work on one undecided lot.
struct InFlight {
    /// The phase that it was last seen in.
    phase: LotPhase,
    /// The wait in that phase.
    stragglers: Stragglers,
    king: King,
    answerer: Answerer,
    checking: Option<Checking>,
    /// This party's products as king, read once for all that ask.
    published: Option<Bytes>,
}

pub(crate) struct Lots {
    in_flight: BTreeMap<LotId, InFlight>,
    /// What this party reduced as king, until the log has named it.
    drafts: Shelf<LotId>,
    audits: Audits,
    /// The lots that it helps with.
    pub room: LotRoom,
    /// Whether it leaves the lots of stock that it has not begun on to the others.
    pub stands_back: bool,
}

impl Lots {
    pub fn open(disk: &mut dyn Disk, session: SessionId) -> Self {
        let drafts = Shelf::open(disk, PUBLIC, session, DRAFTS);
        Self {
            in_flight: BTreeMap::new(),
            drafts,
            audits: Audits::default(),
            room: LotRoom::default(),
            stands_back: false,
        }
    }

    pub fn advance(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        stock: &mut Stockroom,
        from: &mut Ingredients,
    ) {
        stock.drop_unsought();
        let undecided = |id: &LotId| {
            session.preprocessing.lots.get(id).is_some_and(|lot| lot.phase() != LotPhase::Decided)
        };
        for (id, ended) in self.in_flight.extract_if(.., |id, _| !undecided(id)) {
            let burnt = session.preprocessing.lots.get(&id).filter(|lot| lot.is_burnt());
            if let Some((lot, audit)) = burnt.zip(ended.king.audit) {
                cx.io.reputation.note_absences(cx.disk, ended.king.missed);
                self.audits.begin(lot, audit);
            }
        }
        let next_id = cx.ledger.record.next_id;
        self.drafts.retain(cx.disk, |id| id >= next_id || undecided(&id));
        self.audits.advance(cx, session, from.holdings);
        // One burnt lot is enough to name the liars, and the king can then save its later slices.
        let mut awaits_audit = self.audits.is_under_way(cx);
        let lots = session.recent_lots().filter(|lot| self.room.takes(lot));
        for lot in lots.filter(|lot| lot.phase() != LotPhase::Decided) {
            let has_begun = lot.dealings.contains_key(&cx.me) || stock.shares(lot.id).is_some();
            if self.stands_back && !has_begun && matches!(lot.usage, LotUse::Stock(_)) {
                self.in_flight.remove(&lot.id);
                continue;
            }
            if let Some(blob) = lot.product(cx.me)
                && let Some(own) = self.drafts.get(cx.disk, lot.id)
            {
                from.blobs.adopt(cx, session, vec![(blob, own)]);
                self.drafts.remove(cx.disk, lot.id);
            }
            let work = self.in_flight.entry(lot.id).or_insert_with(|| InFlight::new(cx, lot));
            work.king.awaits_audit = awaits_audit;
            work.advance(cx, session, lot, stock, from, &mut self.drafts);
            awaits_audit |= work.king.has_given_up
                && matches!(lot.usage, LotUse::Stock(_))
                && session.may_burn(
                    lot.id,
                    cx.ledger.record.blamed(cx.committee).len(),
                    cx.committee.t(),
                );
        }
        self.vote_grades(cx, session);
        self.anticipate_checks(cx, session, stock, from);
    }

    fn vote_grades(&mut self, cx: &mut Cx, session: &Session) {
        let mut checks = self.in_flight.values().flat_map(|work| &work.checking);
        let is_followed = checks.any(Checking::is_ending);
        for (id, work) in &mut self.in_flight {
            if let Some(checking) = &mut work.checking {
                checking.vote(cx, session, &session.preprocessing.lots[id], is_followed);
            }
        }
    }

    /// While the last lots' proofs are in the log, a party has nothing else to compute. Any sooner,
    /// this would hold up kings, and keep the candidates of many lots in memory beside their masks.
    fn anticipate_checks(
        &self,
        cx: &mut Cx,
        session: &Session,
        stock: &mut Stockroom,
        from: &mut Ingredients,
    ) {
        let is_dealing = session.lots_in_flight().any(|lot| lot.phase() == LotPhase::Dealing);
        let is_asking = self.in_flight.values().any(|work| work.king.is_asking());
        if !self.room.takes_stock() || session.terms.cold || is_dealing || is_asking {
            return;
        }
        for lot in session.lots_in_flight().filter(|lot| lot.phase() == LotPhase::Reducing) {
            let kings = stock.unmade_candidates(from.blobs, lot);
            if kings.is_empty() {
                continue;
            }
            // This turn's votes leave first, as the last proof may be among them.
            if !cx.io.votes.is_empty() {
                return cx.again();
            }
            stock.make_candidates(cx, from, lot, kings);
        }
    }

    /// Whether the log has named a product of this king's that it lacks, and that cannot be rebuilt.
    /// Its lot may then be short of slices to close with.
    pub fn has_lost_product(cx: &Cx, session: &Session, blobs: &Blobs) -> bool {
        let mut named = session.lots_in_flight().filter_map(|lot| lot.product(cx.me));
        named.any(|id| !blobs.wholes.has(id) && !session.blobs[&id].is_available(cx.committee))
    }

    pub fn serve(
        &mut self,
        view: &mut View,
        session: &Session,
        stock: &Stockroom,
        blobs: &Blobs,
        topic: Topic,
        asker: Party,
    ) -> Serve {
        let (Topic::Answer { lot: id, .. } | Topic::Product(id) | Topic::Draft(id)) = topic;
        let Some(lot) = session.preprocessing.lots.get(&id) else { return view.absent(id) };
        match (topic, self.in_flight.get_mut(&id)) {
            (Topic::Answer { stage, whole, .. }, Some(work)) => {
                let request = AnswerRequest { king: asker, stage, whole };
                work.answerer.serve(view, session, lot, stock.shares(id), request)
            }
            (Topic::Answer { .. }, None) if lot.phase() == LotPhase::Decided => Serve::Never,
            (Topic::Answer { .. }, None) => Serve::Later,
            (Topic::Draft(_), Some(work)) => {
                if work.published.is_none() {
                    let named = lot.product(view.me).and_then(|it| blobs.wholes.get(view.disk, it));
                    work.published = named.or_else(|| self.drafts.get(view.disk, id));
                }
                work.published.clone().into()
            }
            (Topic::Product(_) | Topic::Draft(_), _) => match lot.product(view.me) {
                Some(blob) => blobs.wholes.get(view.disk, blob).into(),
                None if lot.phase() > LotPhase::Reducing => Serve::Never,
                None => Serve::Later,
            },
        }
    }

    pub fn serve_check(
        &mut self,
        view: &View,
        session: &Session,
        lot: LotId,
        round: u8,
        wanted: Subscription,
    ) -> Serve {
        match self.in_flight.get_mut(&lot) {
            Some(InFlight { checking: Some(checking), .. }) => checking.serve(round, wanted),
            Some(_) => Serve::Later,
            None => match session.preprocessing.lots.get(&lot).map(Lot::phase) {
                Some(LotPhase::Decided) => Serve::Never,
                // This party may yet get room for it.
                Some(_) => Serve::Later,
                None => view.absent(lot),
            },
        }
    }
}

impl InFlight {
    fn new(cx: &Cx, lot: &Lot) -> Self {
        Self {
            phase: lot.phase(),
            stragglers: Stragglers::new(cx),
            king: King::default(),
            answerer: Answerer::default(),
            checking: None,
            published: None,
        }
    }

    fn advance(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        lot: &Lot,
        stock: &mut Stockroom,
        from: &mut Ingredients,
        drafts: &mut Shelf<LotId>,
    ) {
        if self.phase != lot.phase() {
            tracing::debug!(lot = %lot.id, phase = ?lot.phase(), dealers = lot.dealings.len(), kings = lot.live_kings().len(), "a lot moved on");
            self.phase = lot.phase();
            self.stragglers = Stragglers::new(cx);
        }
        let has_shares = stock.obtain_lot(cx, from, session, lot);
        self.hurry(cx, session, lot);
        if lot.is_masks() {
            return;
        }
        if let Some(shares) = stock.shares(lot.id) {
            self.answerer.advance(session, lot, shares);
        }
        self.king.advance(cx, session, lot, drafts);
        let setbacks = &session.online.attempt.setbacks;
        if self.king.has_doubts && !setbacks.is_tried && !setbacks.doubts.contains(cx.me) {
            cx.motion(session, Motion::Doubt);
        }
        let Some(cut) = lot.cut().filter(|_| matches!(lot.usage, LotUse::Stock(_))) else { return };
        let has_products = stock.obtain_products(cx, from, session, lot);
        if self.checking.is_some() || lot.products().next().is_some() {
            let checking = self.checking.get_or_insert_with(|| Checking::new(cx, lot.id, cut));
            if has_shares && has_products {
                checking.start(cx, session, lot, stock, from);
            }
            checking.advance(cx, session, lot);
        }
    }

    /// Once the lot could move on, votes that it should, unless its stragglers keep finishing.
    fn hurry(&mut self, cx: &mut Cx, session: &Session, lot: &Lot) {
        let quorum = cx.committee.quorum();
        match &lot.state {
            LotState::Dealing { seals }
                if !seals.contains(cx.me) && lot.dealings.len() >= quorum =>
            {
                let complete = session.complete_dealers(cx.committee, lot).len();
                if complete < quorum {
                    return;
                }
                if self.stragglers.are_overdue(cx, complete, lot.dealings.len() - complete) {
                    cx.motion(session, Motion::SealLot(lot.id));
                }
            }
            LotState::Reducing { cut, closes, .. } if !closes.contains(cx.me) => {
                let finished = session.finished_kings(cx.committee, lot).len();
                if finished <= cx.committee.t() {
                    return;
                }
                if self.stragglers.are_overdue(cx, finished, cut.kings.len() - finished) {
                    cx.motion(session, Motion::CloseLot(lot.id));
                }
            }
            _ => {}
        }
    }
}

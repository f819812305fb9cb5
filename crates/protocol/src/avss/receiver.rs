//! Receiving: fetch each dealing's header and this party's slip and Δ, check them, save the header
//! and the Δ, and ack. Nothing is saved of a Δ before its slip has passed, so a restart cannot ack early.
//!
//! All three are asked of all dealers at once, before the log has named them, so they travel while their
//! digest is ordered. A turn looks only at the dealings for which something has come.
//!
//! In place of a long Δ comes its list. Once the slip has passed, its pieces are [downloaded](super::download)
//! to the disk. They are then joined, and [checked](super::checking) beside the turns, as that slip was.

use super::{
    Slot, Topic, Whole,
    acks::Acks,
    check::{Finding, Origin, Sample},
    checking::{LongCheck, Places},
    complaints::Complaints,
    download::{Download, Progress},
    headers,
    holdings::Holdings,
    piles::Use,
    strips::Strips,
};
use crate::{
    DealingId, Halt, Offence, Request,
    context::{
        cx::{Cx, one},
        serving::Serve,
        view::View,
    },
    dispersal::blobs::Blobs,
    ledger::{Dealing, Lot, Session},
};
use bytes::Bytes;
use rayon::prelude::*;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tidewater_base::{Party, PartySet};
use tidewater_program::Plan;
use tidewater_sharing::dealing::Header;

/// Filers' books get one part in this many of a turn's checks. A fold's every hop waits for a turn.
const BOOKS_ONE_IN: usize = 4;

#[derive(Default)]
pub(crate) struct Receiver {
    inflows: BTreeMap<Slot, Inflow>,
    /// The versions of the inputs that are in the ledger or may come next.
    versions: BTreeSet<u32>,
    mishaps: Mishaps,
    acks: Acks,
    strips: Strips,
    places: Places,
    /// The dealers whose books it does not take, as its disk is below the budget and full.
    pub unwanted: PartySet,
    /// The banks' side of the plan. Their slips wait for it.
    pub plan: Option<Plan>,
    /// Whether it takes up only those long books of other banks that wait for nobody else.
    pub yields_to_own_book: bool,
    /// The bytes of lots' dealings that this turn has checked.
    checked_of_lots: usize,
}

/// What has gone wrong with dealings.
#[derive(Default)]
struct Mishaps {
    complaints: Complaints,
    /// Dealings whose dealer has served something other than the Δ.
    refused: BTreeSet<DealingId>,
    /// Something that this party acked was found missing.
    loss: bool,
}

/// The dealings of one slot, by dealer.
#[derive(Default)]
struct Inflow {
    /// The [`Cx::epoch`] at which it was last compared with the ledger.
    epoch: u64,
    is_wanted: bool,
    /// The dealings that the log has named, and that this party does not hold.
    receptions: BTreeMap<Party, Reception>,
    /// The receptions that need a look on the next turn, whatever comes.
    restless: PartySet,
    /// The receptions of dealings that this party has acked.
    lost: PartySet,
    headers: Inbox,
    slips: Inbox,
    /// The Δ, or the lists of long ones.
    deltas: Inbox,
    /// The length of a whole Δ.
    delta_len: usize,
}

/// The answers to one request that is made of all dealers. They wait, unread, for the log.
#[derive(Default)]
struct Inbox {
    max_len: usize,
    awaited: PartySet,
    parked: BTreeMap<Party, Bytes>,
}

struct Reception {
    dealing: DealingId,
    /// What the dealer sent for the slot was of another draft, so this dealing is asked for by id.
    by_id: bool,
    phase: ReceptionPhase,
    /// The fetching of a long Δ, once its list has come. There is one only while it awaits that Δ.
    download: Option<Download>,
    /// The check that a long book's phase waits for. Nothing else is sought for it meanwhile.
    check: Option<LongCheck>,
}

enum ReceptionPhase {
    AwaitsHeader,
    AwaitsSlip(Arc<Header>),
    /// This party has no good slip, and goes on only if a quorum acks without it.
    AwaitsQuorum(Arc<Header>),
    AwaitsDelta(Arc<Header>),
    /// This party's shares are bad. Only exposure or a repair can supply them.
    Failed,
}

/// A Δ or a slip that is ready for its check, with its dealing.
type Arrival<'a> = (&'a Dealing, Sample);

/// What an inflow works on.
struct Stores<'a> {
    holdings: &'a mut Holdings,
    blobs: &'a mut Blobs,
    mishaps: &'a mut Mishaps,
    acks: &'a mut Acks,
    places: &'a Places,
    /// Of their books it seeks only what takes no disk, or has been acked.
    unwanted: PartySet,
    plan: Option<&'a Plan>,
    yields_to_own_book: bool,
}

impl Stores<'_> {
    /// Whether a long book waits until this bank's own has left.
    fn puts_off(&self, me: Party, book: &Dealing) -> bool {
        let waits_for_me = book.proven && !book.complete && !book.seeded.contains(me);
        self.yields_to_own_book && book.dealer != me && !waits_for_me
    }

    /// Acks a dealing whose shares have passed, unless it is encrypted and its strip is yet to come.
    fn ack(&mut self, cx: &mut Cx, session: &Session, dealing: &Dealing) {
        if !self.holdings.lacks_strip(session, dealing) {
            self.acks.ack(cx, session, dealing);
        }
    }
}

impl Receiver {
    pub fn tidy(&mut self, session: &Session) {
        let live = |id| session.avss.dealings.contains_key(&id);
        self.mishaps.complaints.retain(live);
        self.mishaps.refused.retain(|id| live(*id));
    }

    /// Seeks every input and book, and lodges complaints. Call it once a turn.
    pub fn advance(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        holdings: &mut Holdings,
        blobs: &mut Blobs,
    ) {
        self.inflows.retain(|_, inflow| std::mem::take(&mut inflow.is_wanted));
        self.checked_of_lots = 0;
        if cx.changed || self.versions.is_empty() {
            let posted = session.input_ids().map(|id| session.avss.dealings[&id].version());
            let next = (0..cx.committee.n).filter_map(|bank| session.next_version(bank));
            self.versions = posted.chain(next).collect();
            self.inflows
                .retain(|slot, _| !matches!(slot, Slot::Input(v) if !self.versions.contains(v)));
        }
        let slots = Vec::from_iter(self.versions.iter().copied().map(Slot::Input));
        let room = cx.limits.tuning.checked_bytes;
        let (inflows, ref mut stores) = self.with(holdings, blobs);
        for slot in slots {
            let inflow = inflows.entry(slot).or_default();
            receive(cx, session, &mut [(slot, inflow)], room, stores);
        }
        if cx.changed && stores.holdings.headers.plan.is_some() {
            follow_books(cx, session, inflows, stores);
        }
        let books = inflows.range_mut(Slot::Book(DealingId(0))..);
        let mut books = Vec::from_iter(books.map(|(slot, inflow)| (*slot, inflow)));
        receive(cx, session, &mut books, room / BOOKS_ONE_IN, stores);
        for id in self.strips.advance(cx, session, holdings, self.unwanted.is_empty()) {
            if holdings.has_checked(id) {
                self.acks.ack(cx, session, &session.avss.dealings[&id]);
            }
        }
        self.acks.advance(cx, session);
        self.mishaps.complaints.advance(cx, session, holdings);
    }

    /// Whether this party holds every dealing that a lot has so far. The others are sought.
    pub fn obtain_lot(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        holdings: &mut Holdings,
        blobs: &mut Blobs,
        lot: &Lot,
    ) -> bool {
        let room = cx.limits.tuning.checked_bytes.saturating_sub(self.checked_of_lots);
        let (inflows, stores) = self.with(holdings, blobs);
        let inflow = inflows.entry(Slot::Lot(lot.id)).or_default();
        let stores = &mut Stores { unwanted: PartySet::default(), ..stores };
        let left = receive(cx, session, &mut [(Slot::Lot(lot.id), &mut *inflow)], room, stores);
        let has_all = inflow.receptions.is_empty();
        self.checked_of_lots += room - left;
        has_all
    }

    /// The receiver's inflows, and what they work on.
    fn with<'a>(
        &'a mut self,
        holdings: &'a mut Holdings,
        blobs: &'a mut Blobs,
    ) -> (&'a mut BTreeMap<Slot, Inflow>, Stores<'a>) {
        let Self { inflows, mishaps, acks, places, unwanted, plan, yields_to_own_book, .. } = self;
        (
            inflows,
            Stores {
                holdings,
                blobs,
                mishaps,
                acks,
                places,
                unwanted: *unwanted,
                plan: plan.as_ref(),
                yields_to_own_book: *yields_to_own_book,
            },
        )
    }

    /// The answer to [`Topic::OwnStrip`].
    pub fn serve_strip(
        &self,
        view: &mut View,
        session: &Session,
        holdings: &Holdings,
        id: DealingId,
        asker: Party,
    ) -> Serve {
        self.strips.serve(view, session, holdings, id, asker)
    }

    /// The inputs that the log has named and that this party lacks.
    pub fn missing_inputs(&self) -> impl Iterator<Item = DealingId> {
        let inflows = self.inflows.range(..=Slot::Input(u32::MAX));
        inflows.flat_map(|(_, inflow)| inflow.receptions.values().map(|r| r.dealing))
    }

    /// Whether all that this party needs of a long book is here, and awaits its check.
    pub fn is_checking(&self, input: &Dealing) -> bool {
        let inflow = self.inflows.get(&input.slot());
        let reception = inflow.and_then(|inflow| inflow.receptions.get(&input.dealer));
        reception.is_some_and(|reception| reception.check.is_some())
    }

    /// Whether a dealer has shown that it cannot or will not serve this party's Δ.
    pub fn is_refused(&self, dealing: DealingId) -> bool {
        self.mishaps.refused.contains(&dealing)
    }

    /// Whether something that this party acked was found missing since the last call.
    pub fn take_loss(&mut self) -> bool {
        std::mem::take(&mut self.mishaps.loss)
    }
}

/// Gives each live book that this party lacks an inflow of its own, and acks the others.
fn follow_books(
    cx: &mut Cx,
    session: &Session,
    inflows: &mut BTreeMap<Slot, Inflow>,
    to: &mut Stores,
) {
    let is_lacking = |id| session.avss.dealings.contains_key(&id) && !to.holdings.holds(id);
    inflows.retain(|slot, _| !matches!(*slot, Slot::Book(id) if !is_lacking(id)));
    for id in session.filers.dealings() {
        if !to.holdings.holds(id) {
            inflows.entry(Slot::Book(id)).or_default();
        } else {
            to.ack(cx, session, &session.avss.dealings[&id]);
        }
    }
}

/// Takes some inflows as far as they can go, and checks together what has come for them, in their order and
/// up to `room` bytes. It returns what is left of those.
fn receive(
    cx: &mut Cx,
    session: &Session,
    inflows: &mut [(Slot, &mut Inflow)],
    mut room: usize,
    to: &mut Stores,
) -> usize {
    let mut arrivals = Vec::new();
    for (nth, (slot, inflow)) in inflows.iter_mut().enumerate() {
        let ready = inflow.take_in(cx, session, *slot, &mut room, to);
        if session.is_long(*slot) {
            inflow.check_beside(cx, session, ready, to);
        } else {
            arrivals.extend(ready.into_iter().map(|arrival| (nth, arrival)));
        }
    }
    let identity = cx.identity;
    let findings: Vec<_> = (arrivals.par_iter())
        .map(|(_, (dealing, sample))| sample.check(identity, &session.shape_of(dealing)))
        .collect();
    for ((nth, arrival), finding) in arrivals.into_iter().zip(findings) {
        inflows[nth].1.conclude(cx, session, arrival, finding, to);
    }
    for (slot, inflow) in inflows {
        let [headers, slips, deltas] = requests(session, *slot);
        to.mishaps.loss |= !inflow.lost.is_empty();
        inflow.headers.ask(cx, headers);
        inflow.slips.ask(cx, slips);
        inflow.deltas.ask(cx, deltas);
    }
    room
}

/// The requests for a slot's headers, slips and Δ.
fn requests(session: &Session, slot: Slot) -> [Request; 3] {
    [Topic::Header(slot), Topic::Slip(slot), Topic::Delta(slot)]
        .map(|topic| Request::In(session.id, topic.into()))
}

impl Inflow {
    /// What is ready for its check, as far as this turn has `room` for its bytes.
    fn take_in<'s>(
        &mut self,
        cx: &mut Cx,
        session: &'s Session,
        slot: Slot,
        room: &mut usize,
        to: &mut Stores,
    ) -> Vec<Arrival<'s>> {
        self.is_wanted = true;
        let mut due = std::mem::take(&mut self.restless);
        if self.epoch != cx.epoch {
            self.epoch = cx.epoch;
            due = self.follow_ledger(cx, session, slot, to);
        }
        let [headers, slips, deltas] = requests(session, slot);
        let new_headers = self.headers.collect(cx, &headers);
        let new_deltas = self.deltas.collect(cx, &deltas);
        due = due | new_headers | new_deltas | self.slips.collect(cx, &slips);
        due = due | self.download(cx, session, to);

        let mut arrivals = Vec::new();
        for dealer in due.iter() {
            if *room == 0 {
                self.restless.insert(dealer);
                cx.again();
            } else if let Some(arrival) = self.look(cx, session, dealer, to) {
                if !session.is_long(slot) {
                    *room = room.saturating_sub(self.delta_len.max(arrival.1.bytes.len()));
                }
                arrivals.push(arrival);
            }
        }
        arrivals
    }

    /// Concludes the checks of long books that have ended, and starts the next. The books that still wait for
    /// acks go first, and among those the oldest.
    fn check_beside(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        arrivals: Vec<Arrival>,
        to: &mut Stores,
    ) {
        for (dealing, sample) in arrivals {
            let reception = self.receptions.get_mut(&dealing.dealer);
            reception.expect("it has just arrived").check = Some(LongCheck::Due(sample));
        }
        let checked = self.receptions.values().filter(|reception| reception.check.is_some());
        let mut dealings =
            Vec::from_iter(checked.map(|reception| &session.avss.dealings[&reception.dealing]));
        dealings.sort_by_key(|dealing| (dealing.complete, dealing.id));
        for &dealing in &dealings {
            let Some(reception) = self.receptions.get_mut(&dealing.dealer) else { continue };
            if to.holdings.holds(dealing.id) {
                // Its shares were restored meanwhile, and no finding may touch them.
                self.finish(dealing.dealer);
            } else if let Some((sample, finding)) =
                reception.check.as_ref().and_then(LongCheck::result)
            {
                reception.check = None;
                self.conclude(cx, session, (dealing, sample), finding, to);
            }
        }
        for dealing in dealings {
            let Some(reception) = self.receptions.get_mut(&dealing.dealer) else { continue };
            if reception.download.is_none() && to.puts_off(cx.me, dealing) {
                continue;
            }
            let start = |due: LongCheck| due.start(cx, (session, dealing), to.holdings, to.places);
            reception.check = reception.check.take().and_then(start);
        }
    }

    /// Takes every download on, and returns the dealers whose Δ is whole.
    fn download(&mut self, cx: &mut Cx, session: &Session, to: &mut Stores) -> PartySet {
        let mut whole = PartySet::default();
        for (&dealer, Reception { dealing: id, download, .. }) in &mut self.receptions {
            let Some(download) = download.as_mut().filter(|_| !to.holdings.holds(*id)) else {
                continue;
            };
            let pile = to.holdings.piles.pile(cx.disk, session.id, (*id, Use::Own));
            match download.advance(cx, session, pile) {
                Progress::Waiting => {}
                Progress::Whole => _ = whole.insert(dealer),
                refusal @ (Progress::Lacking | Progress::Unlisted) => {
                    let is_lie = refusal == Progress::Unlisted;
                    to.mishaps.note_refusal(cx, &session.avss.dealings[id], is_lie);
                }
            }
        }
        whole
    }

    /// Starts and ends receptions, acks what is held, and returns the dealers of the rest.
    fn follow_ledger(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        slot: Slot,
        to: &mut Stores,
    ) -> PartySet {
        if self.headers.max_len == 0 {
            let shape = session.shape(cx.me, slot.purpose());
            self.headers.max_len = headers::max_len(cx.committee, &shape);
            self.slips.max_len = shape.slip_len();
            self.deltas.max_len = shape.first_answer_len(cx.committee);
            self.delta_len = shape.delta_len(cx.committee);
        }
        let dealers = match slot {
            Slot::Book(id) => one(session.avss.dealings[&id].dealer),
            Slot::Input(_) | Slot::Lot(_) => cx.committee.all(),
        };
        let mut before = std::mem::take(&mut self.receptions);
        // The dealers that have yet to post, and those whose parts are still asked for by slot.
        let mut expected = PartySet::default();
        let mut headers = PartySet::default();
        let mut slips = PartySet::default();
        let mut deltas = PartySet::default();
        self.lost = PartySet::default();
        for dealer in dealers.iter() {
            let Some(dealing) = session.dealing_in(slot, dealer) else {
                // Any number of sessions may be parked. Requests that waited for their books would
                // crowd out those of a night that runs.
                if session.is_next(slot, dealer)
                    && !session.is_parked()
                    && to.unwanted.is_empty()
                    && !cx.ledger.record.convicts.contains_key(&dealer)
                {
                    expected.insert(dealer);
                }
                continue;
            };
            if to.holdings.holds(dealing.id) {
                // An ack says that the dealer's Δ is good, and rules out a complaint.
                if to.holdings.has_checked(dealing.id) {
                    to.ack(cx, session, dealing);
                }
                continue;
            }
            if to.holdings.has_lost(cx.me, dealing) {
                self.lost.insert(dealer);
            } else if (to.unwanted.contains(dealer) || dealing.is_book() && !to.unwanted.is_empty())
                && !dealing.seeded.contains(cx.me)
            {
                continue;
            }
            let fresh = Reception {
                dealing: dealing.id,
                by_id: false,
                phase: ReceptionPhase::AwaitsHeader,
                download: None,
                check: None,
            };
            let needs_slip = self.needs_slip(cx.me, dealing);
            let known = before.remove(&dealer).filter(|known| known.dealing == dealing.id);
            let reception = self.receptions.entry(dealer).or_insert(known.unwrap_or(fresh));
            if !reception.by_id && !to.holdings.headers.has(dealing.id) {
                headers.insert(dealer);
            }
            let lacks_slip = matches!(
                reception.phase,
                ReceptionPhase::AwaitsHeader | ReceptionPhase::AwaitsSlip(_)
            );
            if !reception.by_id && needs_slip && lacks_slip && reception.check.is_none() {
                slips.insert(dealer);
            }
            let is_failed = matches!(reception.phase, ReceptionPhase::Failed);
            let is_here = reception.check.as_ref().is_some_and(|check| !check.is_of_slip());
            let is_answered = is_failed || is_here || reception.download.is_some();
            if !reception.by_id && !is_answered && !dealing.seeded.contains(cx.me) {
                deltas.insert(dealer);
            }
        }
        self.headers.expect(expected | headers);
        if self.slips.max_len > 0 {
            self.slips.expect(expected | slips);
        }
        self.deltas.expect(expected | deltas);
        self.receptions.keys().copied().collect()
    }

    /// An ack in the ledger shows that this party's slip has passed, if on a disk that is now lost.
    fn needs_slip(&self, me: Party, dealing: &Dealing) -> bool {
        self.slips.max_len > 0 && !dealing.proven && !dealing.acks.contains(me)
    }

    /// Takes one reception as far as it can go without a check.
    fn look<'s>(
        &mut self,
        cx: &mut Cx,
        session: &'s Session,
        dealer: Party,
        to: &mut Stores,
    ) -> Option<Arrival<'s>> {
        let dealing = &session.avss.dealings[&self.receptions.get(&dealer)?.dealing];
        let needs_slip = self.needs_slip(cx.me, dealing);
        let reception = self.receptions.get_mut(&dealer)?;
        if to.holdings.holds(dealing.id) {
            self.finish(dealer);
            return None;
        }
        if let ReceptionPhase::AwaitsHeader = reception.phase {
            let headers = &mut to.holdings.headers;
            if let Some(bytes) = self.headers.parked.remove(&dealer) {
                headers.adopt(cx, session, dealing, bytes);
                reception.by_id |= !headers.has(dealing.id);
            }
            let is_kept = dealing.acks.len() >= cx.committee.quorum();
            if !headers.has(dealing.id) && (reception.by_id || is_kept) {
                let keepers = if is_kept { dealing.acks } else { PartySet::default() };
                headers.seek(cx, session, dealing, keepers, !reception.by_id);
                self.restless.insert(dealer);
            }
            if let Some(header) = headers.get(cx.disk, dealing.id) {
                reception.phase = ReceptionPhase::AwaitsSlip(Arc::new(header));
                self.headers.close(dealer);
            }
        }
        if let ReceptionPhase::AwaitsSlip(header) | ReceptionPhase::AwaitsQuorum(header) =
            &reception.phase
            && !needs_slip
        {
            reception.phase = ReceptionPhase::AwaitsDelta(header.clone());
            reception.check = None;
            to.mishaps.complaints.forget_slip(dealing.id);
        }
        crate::require(reception.check.is_none())?;
        let is_long = session.is_long(dealing.slot());
        if is_long && reception.download.is_none() && to.puts_off(cx.me, dealing) {
            self.restless.insert(dealer);
            return None;
        }
        let is_failed = matches!(reception.phase, ReceptionPhase::Failed);
        if reception.by_id || is_failed {
            self.slips.close(dealer);
            self.deltas.close(dealer);
        }
        if is_failed || reception.by_id || dealing.dispersed.contains_key(&cx.me) {
            self.restless.insert(dealer);
        }
        if let ReceptionPhase::AwaitsSlip(header) = &reception.phase {
            let plan = if dealing.is_book() { to.holdings.headers.plan.as_ref() } else { to.plan };
            let (bytes, origin) = if plan.is_none() {
                self.restless.insert(dealer);
                return None;
            } else if reception.by_id {
                let topic = Topic::PostedSlip(dealing.id);
                (cx.fetch(session, topic, dealer, self.slips.max_len)?, Origin::Dealer)
            } else {
                (self.slips.parked.remove(&dealer)?, Origin::Slot)
            };
            let (header, plan) = (header.clone(), plan.cloned());
            return Some((dealing, Sample { header, plan, bytes, origin }));
        }
        let ReceptionPhase::AwaitsDelta(header) = &reception.phase else { return None };
        let header = header.clone();
        let (bytes, origin) = self.find_delta(cx, (session, dealing), &header, to)?;
        Some((dealing, Sample { header, plan: None, bytes, origin }))
    }

    /// This party's whole Δ of a dealing, from wherever it first comes. A pile is left on the disk.
    fn find_delta(
        &mut self,
        cx: &mut Cx,
        (session, dealing): (&Session, &Dealing),
        header: &Header,
        to: &mut Stores,
    ) -> Option<(Bytes, Origin)> {
        let (id, dealer) = (dealing.id, dealing.dealer);
        if dealing.seeded.contains(cx.me) {
            return Some((Bytes::new(), Origin::Own));
        }
        if let Some(delta) = to.holdings.evidence(cx, session, dealing) {
            return Some((delta, Origin::Own));
        }
        let long = session.is_long(dealing.slot()).then(|| session.shape_of(dealing));
        if let Some(shape) = &long
            && to.holdings.piles.count((id, Use::Own)) == shape.pieces(cx.committee).len()
        {
            return Some((Bytes::new(), Origin::Pile));
        }
        let reception = self.receptions.get_mut(&dealer)?;
        let answer = match self.deltas.parked.remove(&dealer) {
            Some(answer) => Some((answer, Origin::Slot)),
            None if reception.by_id && reception.download.is_none() => {
                let answer = cx.fetch(session, Topic::PostedDelta(id), dealer, self.deltas.max_len);
                answer.map(|answer| (answer, Origin::Dealer))
            }
            None => None,
        };
        match (answer, &long) {
            (Some(delta), None) => return Some(delta),
            (Some((list, origin)), Some(shape)) => {
                let (is_lie, source) = (!list.is_empty(), (Whole::Delta(id), dealer));
                reception.download = Download::new(cx, (shape, header), (cx.me, list), source);
                match origin {
                    _ if reception.download.is_some() => {}
                    Origin::Slot => reception.by_id = true,
                    _ => to.mishaps.note_refusal(cx, dealing, is_lie),
                }
                self.restless.insert(dealer);
                cx.again();
            }
            (None, _) => {}
        }
        let blob = *dealing.dispersed.get(&cx.me)?;
        // Rebuilding costs several times as much as pieces. After the seal, a dealer that trickles them would
        // hold up the result.
        let is_coming = reception.download.as_ref().is_some_and(|it| it.is_moving(cx));
        crate::require(!is_coming || session.is_sealed())?;
        // Kept as a blob too, it would take more than twice the disk that is counted for it.
        Some((to.blobs.take(cx, session, blob)?, Origin::Dispersal))
    }

    fn conclude_slip(&mut self, cx: &mut Cx, arrival: Arrival, finding: Finding, to: &mut Stores) {
        let (dealing, Sample { header, origin, .. }) = arrival;
        let Some(reception) = self.receptions.get_mut(&dealing.dealer) else { return };
        let digest = dealing.digest;
        match finding {
            Finding::Good => reception.phase = ReceptionPhase::AwaitsDelta(header),
            Finding::Unsteady => cx.halt(Halt::UnsteadyCheck),
            Finding::Uncommitted if origin == Origin::Slot => reception.by_id = true,
            // That says nothing against a filer, so it draws no complaint.
            Finding::Uncommitted => {
                reception.phase = ReceptionPhase::AwaitsQuorum(header);
                let evidence = format_args!("it served a slip that {digest} does not commit to");
                cx.accuse(dealing.dealer, Offence::WrongData, evidence);
            }
            Finding::Bad if dealing.is_book() => {
                reception.phase = ReceptionPhase::AwaitsQuorum(header);
                to.mishaps.complaints.note_slip(dealing.id);
            }
            Finding::Bad => {
                reception.phase = ReceptionPhase::AwaitsQuorum(header);
                let evidence = format_args!("its input {digest} fails the proof of its bounds");
                cx.accuse(dealing.dealer, Offence::OutOfRange, evidence);
            }
        }
        self.restless.insert(dealing.dealer);
        cx.again();
    }

    fn conclude(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        arrival: Arrival,
        finding: Finding,
        to: &mut Stores,
    ) {
        if arrival.1.plan.is_some() {
            return self.conclude_slip(cx, arrival, finding, to);
        }
        let (dealing, Sample { bytes: delta, origin, .. }) = arrival;
        let Some(reception) = self.receptions.get_mut(&dealing.dealer) else { return };
        match (finding, origin) {
            (Finding::Good, _) => {
                to.holdings.keep(cx, session, dealing, delta);
                to.ack(cx, session, dealing);
                return self.finish(dealing.dealer);
            }
            (Finding::Unsteady, _) => cx.halt(Halt::UnsteadyCheck),
            (Finding::Uncommitted, Origin::Slot) => reception.by_id = true,
            (Finding::Uncommitted, Origin::Own) => to.holdings.drop_evidence(cx, dealing.id),
            // Each piece was in the list when it came, so this party's own copy is damaged.
            (Finding::Uncommitted, Origin::Pile) => {
                to.holdings.piles.erase(cx.disk, (dealing.id, Use::Own));
                (reception.by_id, reception.download) = (true, None);
            }
            (Finding::Uncommitted, Origin::Dealer) => {
                to.mishaps.note_refusal(cx, dealing, !delta.is_empty())
            }
            (Finding::Uncommitted, Origin::Dispersal) if dealing.is_book() => {
                reception.phase = ReceptionPhase::Failed;
                to.mishaps.complaints.note_junk(dealing.id, dealing.dispersed[&cx.me]);
            }
            (Finding::Uncommitted, Origin::Dispersal) | (Finding::Bad, _) => {
                if finding == Finding::Bad {
                    to.holdings.keep_evidence(cx, session, dealing, delta);
                }
                (reception.phase, reception.download) = (ReceptionPhase::Failed, None);
                to.mishaps.complaints.note(cx, dealing);
            }
        }
        self.restless.insert(dealing.dealer);
        cx.again();
    }

    fn finish(&mut self, dealer: Party) {
        self.receptions.remove(&dealer);
        self.lost = self.lost - one(dealer);
        self.restless = self.restless - one(dealer);
        self.headers.close(dealer);
        self.deltas.close(dealer);
    }
}

impl Mishaps {
    /// Notes that a dealer has served other bytes than the Δ. An honest one that has lost it serves none.
    fn note_refusal(&mut self, cx: &mut Cx, dealing: &Dealing, is_lie: bool) {
        self.refused.insert(dealing.id);
        if is_lie {
            let digest = dealing.digest;
            let evidence =
                format_args!("it served a share that its dealing {digest} does not commit to");
            cx.accuse(dealing.dealer, Offence::WrongData, evidence);
        }
    }
}

impl Inbox {
    fn expect(&mut self, dealers: PartySet) {
        self.parked.retain(|dealer, _| dealers.contains(*dealer));
        self.awaited = dealers - self.parked.keys().copied().collect();
    }

    /// Parks the answers that have come, and returns their dealers.
    fn collect(&mut self, cx: &mut Cx, request: &Request) -> PartySet {
        let mut arrived = cx.io.asking.take(request);
        arrived.retain(|(dealer, _)| self.awaited.contains(*dealer));
        let dealers = arrived.iter().map(|(dealer, _)| *dealer).collect();
        self.awaited = self.awaited - dealers;
        self.parked.extend(arrived);
        dealers
    }

    fn close(&mut self, dealer: Party) {
        self.awaited.remove(dealer);
        self.parked.remove(&dealer);
    }

    fn ask(&self, cx: &mut Cx, request: Request) {
        if !self.awaited.is_empty() {
            cx.io.asking.want(request, self.awaited, self.max_len);
        }
    }
}

//! Carrying: posts the packets that filers gave this member, and serves them as their dealer would.
//!
//! A packet is kept for as long as it can come to count, and is posted again if it is dropped.
//!
//! Once a member has used half of its ration of the log, it keeps only 1 KiB of votes on filers'
//! books on their way. So a crowd leaves room for the stock and the seal, and a large stock slows a
//! crowd down but stops no book. A member casts its acks of books ten times a second at most.
//!
//! A carrier has 16 books on their way at once, or 192/n if that is more, also while a fold runs.
//! Once a full tranche waits, its own books in that count too. It has fewer if their packets would
//! pass 512 MiB, but always one. Towards these places and towards a tranche, a book counts as one
//! more for every eight dispersed blobs. That keeps the ledger small.

use super::{
    Motion,
    docket::Posted,
    form::Form,
    packet::{Packet, PacketPart, Upload},
    slips::Slips,
};
use crate::{
    DealingId,
    avss::{
        Grounds, Topic,
        chase::Chase,
        seeding::{self, Holdouts},
    },
    context::{cx::Cx, serving::Serve, view::View},
    ledger::Session,
};
use bytes::Bytes;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tidewater_base::{Digest, Party, PartySet, codec};
use tidewater_program::Plan;
use tidewater_sharing::dealing::Encoder;

/// The most bytes of complete books' ciphertexts that stay in memory.
const KEPT_TEXT_BYTES: usize = 64 << 20;

/// This member's packets for one session.
#[derive(Default)]
pub(crate) struct Carrier {
    /// The session as a filer sees it. It is here once the plan is.
    pub form: Option<Form>,
    /// The session's estimated peak use of the disk besides packets, likewise.
    needs: u64,
    /// The same as `needs`, or nothing while the session has no room here.
    pub disk: u64,
    /// Whom filers should seed.
    pub hint: PartySet,
    /// How long its last book took from the upload to its completion, or the oldest that is not complete has
    /// taken, if that is longer. A filer doubts another carrier by this.
    pub usual: Duration,
    last_took: Duration,
    /// Uploads that have not been looked at.
    offered: Vec<Upload>,
    /// The others.
    loads: BTreeMap<LoadName, Load>,
    /// How many uploads each seat has made.
    uploads: BTreeMap<u32, u32>,
    /// How many all seats have made.
    arrivals: u64,
    /// For each dealing of this member's books that is not complete.
    chases: BTreeMap<DealingId, Chase>,
    /// For each that is not proven.
    slips: BTreeMap<DealingId, Slips>,
    /// For each that is encrypted, from when a strip is asked for. The slowest members ask after its completion.
    encoders: BTreeMap<DealingId, Encoder>,
    /// The losses that the ledger had logged when the chases began.
    losses: usize,
    /// The dealings of which a part could not be read, or was not the committed one.
    damaged: BTreeSet<DealingId>,
    /// Whether a packet has come or gone since the ledger was last compared.
    has_news: bool,
    /// Seats whose receipts a filer is about to ask for.
    pub folded: Vec<u32>,
}

/// A book's digest, its header's, and that of its undo's header. A filer can deal one digest in many
/// ways, and no later upload may take the place of the one that the log names.
type LoadName = (Digest, Digest, Option<Digest>);

/// The name of the load that a live book or undo came in.
fn load_name(session: &Session, dealing: DealingId) -> LoadName {
    let (id, book) = session.filers.book_of(dealing);
    let dealings = &session.avss.dealings;
    (dealings[&id].digest, dealings[&id].header, book.undo_id(id).map(|id| dealings[&id].header))
}

fn packet<'a>(
    loads: &'a BTreeMap<LoadName, Load>,
    session: &Session,
    dealing: DealingId,
) -> Option<&'a Packet> {
    let upload = &loads.get(&load_name(session, dealing))?.upload;
    if session.filers.books.contains_key(&dealing) {
        Some(&upload.book)
    } else {
        upload.undo.as_ref()
    }
}

struct Load {
    upload: Upload,
    book: Posted,
    undo: Option<Posted>,
    /// Its place in the order of arrival.
    arrival: u64,
    since: Duration,
    step: Step,
}

/// How far a load has come.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Step {
    Taken,
    Posted,
    Proven,
    Complete,
    Cut,
    Gone,
}

impl Load {
    /// Says whether that is news.
    fn reach(&mut self, cx: &Cx, step: Step) -> bool {
        let is_new = std::mem::replace(&mut self.step, step) != step;
        if is_new {
            let (seat, after_ms) = (self.book.entry.seat, (cx.now() - self.since).as_millis());
            tracing::debug!(seat, ?step, after_ms, "carrying");
        }
        is_new
    }
}

impl Carrier {
    pub fn offer(&mut self, upload: Upload) {
        self.offered.push(upload);
    }

    /// Whether it has no packet.
    pub fn is_empty(&self) -> bool {
        self.offered.is_empty() && self.loads.is_empty()
    }

    pub fn note_room(&mut self, has_room: bool) {
        self.disk = if has_room { self.needs } else { 0 };
    }

    /// Erases every packet.
    pub fn discard(&mut self) {
        let loads = std::mem::take(&mut self.loads).into_values().map(|load| load.upload);
        loads.chain(self.offered.drain(..)).for_each(|upload| discard(&upload));
        self.chases.clear();
        self.slips.clear();
        self.encoders.clear();
    }

    /// Whether the log has an incomplete book of this member's whose packet is not here.
    pub fn has_lost_packet(&self, cx: &Cx, session: &Session) -> bool {
        let is_lost = |id: DealingId| !self.loads.contains_key(&load_name(session, id));
        let mut carried = session.filers.carried_by(cx.me);
        self.offered.is_empty() && carried.any(|id| !session.filers.is_complete(id) && is_lost(id))
    }

    pub fn advance(&mut self, cx: &mut Cx, session: &Session, plan: &Plan, holdouts: Holdouts) {
        if self.form.is_none() && session.terms.filers.is_some() {
            self.form = Form::of(&cx.identity.roster, session, plan);
            self.needs = plan.footprint().when(session.terms.cold).disk - plan.spooled_bytes();
        }
        if !session.is_sealed() && (cx.thorough || self.hint.is_empty()) {
            self.hint = seeding::for_filers(cx, holdouts);
        }
        for upload in std::mem::take(&mut self.offered) {
            self.take(upload, cx.now());
        }
        let has_news = std::mem::take(&mut self.has_news);
        if cx.changed || has_news {
            self.drop_useless(cx, session);
            self.follow_ledger(cx, session);
            self.follow_steps(cx, session);
            self.post(cx, session);
        }
        self.chase(cx, session, holdouts);
        self.slips.values_mut().for_each(|slips| slips.advance(cx));
    }

    /// A packet that no honest member would adopt would keep one of this carrier's places for good.
    fn take(&mut self, upload: Upload, since: Duration) {
        let Some(form) = &self.form else { return discard(&upload) };
        if upload.packets().any(|packet| form.check(&packet.docket).is_err()) {
            return discard(&upload);
        }
        let book = upload.book.docket.posted();
        let undo = upload.undo.as_ref().map(|undo| undo.docket.posted());
        *self.uploads.entry(book.entry.seat).or_default() += 1;
        self.arrivals += 1;
        let arrival = self.arrivals;
        let name = (book.digest(), book.header, undo.map(|undo| undo.header));
        let earlier =
            self.loads.insert(name, Load { upload, book, undo, arrival, since, step: Step::Taken });
        earlier.inspect(|load| discard(&load.upload));
        self.has_news = true;
    }

    fn drop_useless(&mut self, cx: &Cx, session: &Session) {
        let record = &cx.ledger.record;
        let is_convict = record.convicts.contains_key(&cx.me);
        let is_useless = |_: &LoadName, load: &mut Load| {
            let admitted = session.admits_with(record, cx.limits, &load.book, load.undo.as_ref());
            is_convict || admitted.is_err()
        };
        for (_, mut load) in self.loads.extract_if(.., is_useless) {
            load.reach(cx, Step::Gone);
            discard(&load.upload);
            self.folded.push(load.book.entry.seat);
        }
    }

    /// A logged loss takes acks back, which a chase does not expect. So each then begins anew.
    fn follow_ledger(&mut self, cx: &Cx, session: &Session) {
        let mut before = std::mem::take(&mut self.chases);
        let losses = session.filers.losses_in_all();
        if self.losses != losses {
            self.losses = losses;
            before.clear();
        }
        let dealings = &session.avss.dealings;
        self.encoders.retain(|id, _| dealings.contains_key(id));
        let text = session.terms.filers.as_ref().map_or(0, |terms| terms.text_bytes());
        let complete = self.encoders.keys().rev().copied().filter(|id| dealings[id].complete);
        for id in Vec::from_iter(complete.skip(KEPT_TEXT_BYTES / text.max(1))) {
            self.encoders.remove(&id);
        }
        let mut slips = std::mem::take(&mut self.slips);
        let carried = session.filers.carried_by(cx.me);
        for id in carried.flat_map(|id| session.filers.books[&id].dealings(id)) {
            let dealing = &session.avss.dealings[&id];
            let Some(packet) = packet(&self.loads, session, id).filter(|_| !dealing.complete)
            else {
                continue;
            };
            let begin = || Chase::new(cx, &session.shape_of(dealing));
            self.chases.insert(id, before.remove(&id).unwrap_or_else(begin));
            if !dealing.proven {
                let begin = || Slips::new(cx.committee, &session.shape_of(dealing), packet);
                match slips.remove(&id).or_else(begin) {
                    Some(own) => _ = self.slips.insert(id, own),
                    None => _ = self.damaged.insert(id),
                }
            }
        }
    }

    fn follow_steps(&mut self, cx: &Cx, session: &Session) {
        for id in session.filers.carried_by(cx.me) {
            let step = match session.filers.is_complete(id) {
                true if session.filers.is_in_tranche(id) => Step::Cut,
                true => Step::Complete,
                false if session.avss.dealings[&id].proven => Step::Proven,
                false => Step::Posted,
            };
            let Some(load) = self.loads.get_mut(&load_name(session, id)) else { continue };
            if load.step < Step::Complete && step >= Step::Complete {
                self.last_took = cx.now() - load.since;
            }
            if load.reach(cx, step) && step == Step::Cut && load.undo.is_none() {
                self.folded.push(load.book.entry.seat);
            }
        }
        // A spare upload of a seat that is complete is never posted.
        let waiting = self.loads.values().filter(|load| {
            load.step < Step::Complete
                && !session.filers.complete.contains_key(&load.book.entry.seat)
        });
        self.usual = waiting.map(|load| cx.now() - load.since).fold(self.last_took, Duration::max);
    }

    /// Fills this member's places: first with the seats that have uploaded least, each with its
    /// newest packet.
    fn post(&self, cx: &mut Cx, session: &Session) {
        let places = session.places_of(cx.limits, cx.committee, cx.me);
        if self.loads.is_empty()
            || places == 0
            || !cx.ledger.has_disk_for_book(cx.committee, session)
        {
            return;
        }
        let mut newest = BTreeMap::<u32, &Load>::new();
        for load in self.loads.values() {
            let known = newest.entry(load.book.entry.seat).or_insert(load);
            if load.arrival > known.arrival {
                *known = load;
            }
        }
        let mut queue = Vec::from_iter(newest);
        queue.sort_by_key(|(seat, load)| (self.uploads[seat], load.arrival));
        let me = cx.me;
        let free = queue.into_iter().filter(|(seat, _)| session.is_seat_free(me, *seat));
        for (_, load) in free.take(places) {
            cx.motion_on_book(session, Motion::Carry(load.book.into(), load.undo.map(Box::new)));
        }
    }

    fn chase(&mut self, cx: &mut Cx, session: &Session, holdouts: Holdouts) {
        let mut chases = std::mem::take(&mut self.chases);
        let mut damaged = std::mem::take(&mut self.damaged);
        damaged.retain(|id| session.avss.dealings.contains_key(id));
        for (id, chase) in &mut chases {
            let dealing = &session.avss.dealings[id];
            let Some(packet) = packet(&self.loads, session, *id) else { continue };
            let read = |member| packet.parts.read(PacketPart::Delta(member));
            let chased =
                chase.advance(cx, session, dealing, &packet.docket.header, &read, holdouts);
            if chased.is_err() {
                damaged.insert(*id);
            }
        }
        self.chases = chases;
        for id in damaged {
            tracing::warn!(
                session = session.terms.name,
                "dropped a filer's packet that is damaged"
            );
            self.loads.remove(&load_name(session, id)).inspect(|load| discard(&load.upload));
            self.has_news = true;
            cx.again();
        }
    }

    /// The answer about a book that this member carries. `None` if the topic is another task's.
    pub fn serve(
        &mut self,
        view: &View,
        session: &Session,
        topic: Topic,
        asker: Party,
    ) -> Option<Serve> {
        let (id, is_only_ours) = match (topic, topic.book()) {
            (_, Some(id)) => (id, true),
            (Topic::PostedHeader(id) | Topic::PostedDelta(id) | Topic::PostedSlip(id), _) => {
                (id, false)
            }
            _ => return None,
        };
        let Some(dealing) = session.avss.dealings.get(&id) else { return Some(view.absent(id)) };
        if !dealing.is_book() || dealing.dealer != view.me {
            return is_only_ours.then_some(Serve::Never);
        }
        let Some((packet, form)) = packet(&self.loads, session, id).zip(self.form.as_ref()) else {
            // The header may be among those that it has acked.
            return (topic != Topic::PostedHeader(id)).then_some(Serve::Later);
        };
        let grounds = |member| session.avss.complaints.get(&(member, id)).map(|it| &it.grounds);
        let delta = |member| {
            let part = PacketPart::Delta(member);
            let read =
                || packet.parts.read(part).filter(|it| form.is_committed(&packet.docket, part, it));
            dealing.seeded.contains(member).then(Bytes::new).or_else(read)
        };
        let answer = match (topic, self.slips.get_mut(&id)) {
            (Topic::Header(_) | Topic::PostedHeader(_), _) => {
                Some(codec::encode(&packet.docket).into())
            }
            (Topic::Fragments(_, has), _) => {
                let chase = self.chases.get(&id);
                return Some(chase.map_or(Serve::Later, |chase| chase.serve(dealing, asker, has)));
            }
            (Topic::Delta(_) | Topic::PostedDelta(_), _) => delta(asker),
            (Topic::Strip(_), _) if !form.plan().is_encrypted() => return Some(Serve::Never),
            (Topic::Strip(_), _) => {
                let begin = || {
                    let (shape, text) =
                        (session.shape_of(dealing), packet.parts.read(PacketPart::Text)?);
                    Encoder::new(&shape, view.committee, &packet.docket.header, &text)
                };
                let encoder = self.encoders.remove(&id).or_else(begin);
                encoder.and_then(|encoder| self.encoders.entry(id).or_insert(encoder).strip(asker))
            }
            (Topic::Carried(_, member), _) if matches!(grounds(member), Some(Grounds::Key(_))) => {
                delta(member)
            }
            (Topic::Slip(_) | Topic::PostedSlip(_), Some(slips)) => {
                slips.note_served(view.committee, asker);
                slips.of(packet, asker)
            }
            (Topic::CarriedSlip(_, member), Some(slips))
                if slips.is_overdue && matches!(grounds(member), Some(Grounds::Slip(_))) =>
            {
                slips.of(packet, member)
            }
            _ => return Some(Serve::Later),
        };
        // Other bytes than the header names would be held against this member.
        self.damaged.extend(answer.is_none().then_some(id));
        Some(answer.into())
    }
}

fn discard(upload: &Upload) {
    upload.packets().for_each(|packet| packet.parts.discard());
}

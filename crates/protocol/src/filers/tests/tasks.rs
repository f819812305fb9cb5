mod slips;
mod strips;

use super::*;
use crate::{
    Halt,
    avss::{
        Slot, Topic, holder::Holder, holdings::Holdings, judge::Judge, receiver::Receiver,
        seeding::Holdouts,
    },
    bench::Station,
    context::{cx::TRICKLE_BYTES, serving::Serve},
    dispersal::{self, blobs::Blobs},
    filers::{Parts, Upload, carrier::Carrier, debts::Debts},
};
use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

/// One member's tasks that concern books.
struct Member {
    station: Station,
    holdings: Holdings,
    blobs: Blobs,
    receiver: Receiver,
    holder: Holder,
    judge: Judge,
    carrier: Carrier,
    debts: Debts,
}

impl Member {
    fn new(rig: &Rig, me: Party) -> Self {
        Self::at(rig, Station::new(&rig.bench, me))
    }

    /// The member after a restart, with only its disk.
    fn restarted(self, rig: &Rig) -> Self {
        let mut station = Station::new(&rig.bench, self.station.me);
        station.disk = self.station.disk;
        Self::at(rig, station)
    }

    fn at(rig: &Rig, mut station: Station) -> Self {
        let session = rig.bench.session().id;
        let mut holdings = Holdings::open(&mut station.disk, session);
        holdings.headers.plan = rig.plan.for_filers();
        let blobs = Blobs::open(&mut station.disk, session);
        Self {
            station,
            holdings,
            blobs,
            receiver: Receiver::default(),
            holder: Holder::default(),
            judge: Judge::default(),
            carrier: Carrier::default(),
            debts: Debts::default(),
        }
    }

    /// Takes a second's turns, and returns the motions that the ledger then counted.
    fn run(&mut self, rig: &mut Rig) -> Vec<crate::Motion> {
        self.turns(rig);
        self.station.order(&mut rig.bench)
    }

    fn turns(&mut self, rig: &Rig) {
        for _ in 0..4 {
            self.station.now += Duration::from_millis(250);
            let Self { holdings, blobs, receiver, holder, judge, carrier, debts, .. } = self;
            self.station.turn(&rig.bench, |cx, session| {
                blobs.advance(cx, session);
                receiver.advance(cx, session, holdings, blobs);
                holder.advance(cx, session, blobs, Holdouts::default());
                judge.advance(cx, session, &mut holdings.headers, blobs);
                carrier.advance(cx, session, &rig.plan, Holdouts::default());
                debts.advance(cx, session, holdings, blobs, carrier.has_lost_packet(cx, session));
            });
        }
    }

    /// Has a book's carrier answer all that it was asked about it.
    fn hears(&mut self, rig: &Rig, id: DealingId, packet: &Packet) {
        let (carrier, slot) = (rig.dealing(id).dealer, Slot::Book(id));
        self.station.hear(carrier, Topic::Header(slot), encoded(packet));
        if self.station.awaits(Topic::Slip(slot)).contains(carrier) {
            self.station.hear(carrier, Topic::Slip(slot), rig.slip(packet, self.station.me));
        }
        if let Some(delta) = packet.parts.read(PacketPart::Delta(self.station.me)) {
            self.station.hear(carrier, Topic::Delta(slot), delta);
        }
    }

    /// Has a book's carrier serve this docket and this Δ.
    fn is_served(
        &mut self,
        rig: &mut Rig,
        id: DealingId,
        docket: Bytes,
        delta: Option<Bytes>,
    ) -> Vec<crate::Motion> {
        let carrier = rig.dealing(id).dealer;
        self.run(rig);
        self.station.hear(carrier, Topic::Header(Slot::Book(id)), docket);
        delta
            .into_iter()
            .for_each(|it| self.station.hear(carrier, Topic::Delta(Slot::Book(id)), it));
        self.run(rig)
    }

    fn receives(&mut self, rig: &mut Rig, id: DealingId, packet: &Packet) -> Vec<crate::Motion> {
        self.run(rig);
        self.hears(rig, id, packet);
        self.run(rig)
    }

    /// Gives it the fragments that it has asked for.
    fn rebuilds(&mut self, rig: &mut Rig, dispersed: &(BlobId, Encoded)) -> Vec<crate::Motion> {
        let (blob, encoded) = dispersed;
        self.run(rig);
        let topic = dispersal::Topic::Fragment(*blob);
        for holder in self.station.awaits(topic).iter() {
            self.station.hear(holder, topic, encoded.fragment(holder));
        }
        self.run(rig)
    }

    fn serves(&mut self, rig: &Rig, topic: Topic, asker: Party) -> Option<Bytes> {
        let serve = |cx: &mut crate::context::cx::Cx, session: &_| {
            self.carrier.serve(&cx.view(), session, topic, asker)
        };
        match self.station.turn(&rig.bench, serve)? {
            Serve::Now(bytes) => Some(bytes),
            _ => None,
        }
    }
}

fn is_ack(motions: &[crate::Motion]) -> bool {
    matches!(motions, [crate::Motion::Avss(avss::Motion::Acks(..))])
}

fn grounds(motions: &[crate::Motion]) -> Option<&Grounds> {
    let [crate::Motion::Avss(avss::Motion::Complain(_, grounds))] = motions else { return None };
    Some(grounds)
}

fn fault(motions: &[crate::Motion]) -> Option<Fault> {
    motions.iter().find_map(|motion| {
        let crate::Motion::Avss(avss::Motion::Judge { fault, .. }) = motion else { return None };
        Some(*fault)
    })
}

#[test]
fn seeded_and_unseeded_members_ack_a_book_that_passes() {
    let mut rig = Rig::new();
    let book = rig.book(0, 1);
    let id = rig.carry(5, &book, []);
    for me in [0, UNSEEDED.start] {
        assert!(is_ack(&Member::new(&rig, me).receives(&mut rig, id, &book)));
    }
}

#[test]
fn the_acks_of_many_books_share_few_votes_and_none_is_cast_twice() {
    let mut rig = Rig::new();
    rig.bench.limits.tuning.checked_bytes = usize::MAX;
    let books = Vec::from_iter((0..10).map(|seat| rig.book(seat, 1)));
    let ids = Vec::from_iter((0..10).map(|seat| rig.carry(1 + seat % 6, &books[seat], [])));
    let mut member = Member::new(&rig, 0);
    member.run(&mut rig);
    ids.iter().zip(&books).for_each(|(id, book)| member.hears(&rig, *id, book));
    member.turns(&rig);
    // The ledger changes while those votes are on their way.
    rig.ack(ids[0], [1]);
    rig.bench.cast([0], avss::Motion::Ack(ids[0]));
    member.turns(&rig);
    assert_eq!(member.run(&mut rig).len(), 2, "a bitmap has eight bits here");
    assert!(ids.iter().all(|id| rig.dealing(*id).acks.contains(0)));
}

#[test]
fn a_book_is_carried_and_acked_however_much_of_the_logs_ration_is_used() {
    for percent in [40, 50, 100] {
        let mut rig = Rig::new();
        let book = rig.book(0, 1);
        let mut member = Member::new(&rig, 2);
        let id = rig.carry(5, &book, []);
        member.station.io.ration_used = percent;
        upload(&mut member, &rig.book(1, 1));
        assert!(is_ack(&member.receives(&mut rig, id, &book)));
        assert_eq!(rig.bench.session().filers.carried_by(2).count(), 1);
        let urgency = |slot| Topic::Delta(slot).urgency();
        assert!(urgency(Slot::Book(id)) > urgency(Slot::Lot(LotId(0))));
    }
}

#[test]
fn a_crowds_votes_go_a_few_at_a_time_while_half_of_the_logs_ration_is_used() {
    const CROWD: u64 = 5000;
    let rig = Rig::new();
    let mut station = Station::new(&rig.bench, 2);
    let cast = |station: &mut Station| {
        station.turn(&rig.bench, |cx, session| {
            (0..CROWD).for_each(|id| cx.motion_on_book(session, avss::Motion::Ack(DealingId(id))))
        });
        Vec::from_iter(station.io.unordered.keys().map(Bytes::len))
    };
    station.io.ration_used = 50;
    let first = cast(&mut station);
    assert!((TRICKLE_BYTES..TRICKLE_BYTES + 16).contains(&first.iter().sum()));
    assert_eq!(cast(&mut station), first, "none is ordered yet");
    station.io.unordered.clear();
    assert_eq!(cast(&mut station), first, "they have made room");
    station.io.ration_used = 40;
    assert_eq!(cast(&mut station).len() as u64, CROWD);
}

/// The book stays in the tranche as an upheld dealing, and its filer is honest.
#[test]
fn a_book_that_its_carrier_spoilt_is_never_exposed() {
    let mut rig = Rig::new();
    let book = rig.book(0, 1);
    let mut member = Member::new(&rig, 2);
    let id = rig.carry(5, &book, [0, 1, 3, 4, 5]);
    member.receives(&mut rig, id, &book);
    rig.disperse(id, 6, &delta(&book, 4), 0..5);
    rig.cut();
    rig.condemn(id, &book, Fault::Carrier);
    let answer = member.station.turn(&rig.bench, |cx, session| {
        avss::recovery::serve_exposure(&mut cx.view(), session, &member.holdings, id)
    });
    assert!(rig.dealing(id).upheld && !matches!(answer, Serve::Now(_)));
}

/// The member's key would give t liars the share that they lack of an honest book.
#[test]
fn a_member_that_finds_junk_dispersed_complains_without_its_key() {
    let mut rig = Rig::new();
    let book = rig.book(0, 1);
    let mut member = Member::new(&rig, 6);
    let id = rig.carry(5, &book, 0..6);
    member.is_served(&mut rig, id, encoded(&book), None);
    let junk = rig.disperse(id, 6, &delta(&book, 4), 0..5);
    assert!(matches!(grounds(&member.rebuilds(&mut rig, &junk)), Some(Grounds::Blob(_))));
}

/// What party 0 finds of party 6's complaint, about a book whose carrier has dispersed `dispersed`.
fn judged_from_blob(
    rig: &mut Rig,
    book: &Packet,
    dispersed: &[u8],
    has_key: bool,
) -> Option<Fault> {
    let id = rig.carry(5, book, 1..6);
    let mut judge = Member::new(rig, 0);
    judge.receives(rig, id, book);
    let blob = rig.disperse(id, 6, dispersed, 1..6);
    let keyless = avss::Motion::Complain(id, Grounds::Blob(blob.0));
    rig.bench.cast([6], if has_key { rig.complaint(id, book, 6) } else { keyless });
    let found = fault(&judge.rebuilds(rig, &blob));
    assert!(!judge.blobs.wholes.has(blob.0), "the judge saved the whole Δ");
    found
}

#[test]
fn junk_in_a_blob_is_the_carriers_fault_and_only_a_committed_delta_can_be_the_filers() {
    let judged = |is_cheat: bool, is_junk: bool, has_key| {
        let mut rig = Rig::new();
        let book = if is_cheat { rig.cheat(0, 6) } else { rig.book(0, 1) };
        judged_from_blob(&mut rig, &book, &delta(&book, if is_junk { 4 } else { 6 }), has_key)
            .unwrap()
    };
    for has_key in [false, true] {
        assert_eq!(judged(false, true, has_key), Fault::Carrier);
        assert_eq!(judged(false, false, has_key), Fault::Nobody);
    }
    assert_eq!(judged(true, false, true), Fault::Dealer);
}

#[test]
fn evidence_comes_from_the_carrier_and_false_evidence_decides_nothing() {
    let mut rig = Rig::new();
    let cheat = rig.cheat(0, 6);
    let id = rig.carry(5, &cheat, []);
    let mut judges = [0, 1].map(|me| Member::new(&rig, me));
    judges.iter_mut().for_each(|judge| _ = judge.receives(&mut rig, id, &cheat));
    rig.bench.cast([6], rig.complaint(id, &cheat, 6));
    for (judge, (evidence, found)) in judges.iter_mut().zip([(4, None), (6, Some(Fault::Dealer))]) {
        judge.run(&mut rig);
        assert!(judge.station.awaits(Topic::Evidence(id)).is_empty());
        judge.station.hear(5, Topic::Carried(id, 6), delta(&cheat, evidence));
        assert_eq!(fault(&judge.run(&mut rig)), found);
    }
}

#[test]
fn hearings_that_a_carrier_holds_up_keep_no_other_complaint_from_being_lodged_or_heard() {
    let mut rig = Rig::new();
    let mut victim = Member::new(&rig, 6);
    let mut judge = Member::new(&rig, 0);
    for (seat, carrier) in [5, 5, 4, 4, 3].into_iter().enumerate() {
        let cheat = rig.cheat(seat as u32, 6);
        let id = rig.carry(carrier, &cheat, []);
        assert!(matches!(grounds(&victim.receives(&mut rig, id, &cheat)), Some(Grounds::Key(_))));
        judge.receives(&mut rig, id, &cheat);
        assert_eq!(judge.station.awaits(Topic::Carried(id, 6)), set([carrier]));
    }
    assert_eq!(victim.station.io.halt, None, "more than t carriers brought it bad shares");
}

#[test]
fn a_faulty_machine_halts_before_it_shows_its_key_to_an_honest_book() {
    let mut rig = Rig::new();
    let book = rig.book(0, 1);
    let mut member = Member::new(&rig, 6);
    let id = rig.carry(5, &book, 0..5);
    rig.bench.members[6].secrets = Secrets::from_seed([0; 32]);
    assert!(member.receives(&mut rig, id, &book).is_empty());
    assert_eq!(member.station.io.halt, Some(Halt::UnsteadyCheck));
}

#[test]
fn a_spoilt_signature_voids_nothing_and_the_docket_is_asked_of_those_who_acked() {
    let mut rig = Rig::new();
    let book = rig.book(0, 1);
    let mut member = Member::new(&rig, 0);
    let id = rig.carry(5, &book, 1..7);
    let mut spoilt = book.clone();
    spoilt.docket.signature.0[0] ^= 1;
    assert!(member.receives(&mut rig, id, &spoilt).is_empty());
    member.station.hear(5, Topic::PostedHeader(id), encoded(&spoilt));
    member.run(&mut rig);
    let keeper = member.station.awaits(Topic::PostedHeader(id)).iter().next().unwrap();
    member.station.hear(keeper, Topic::PostedHeader(id), encoded(&book));
    member.run(&mut rig);
    assert!(member.holdings.holds(id) && member.station.accused() == set([5]));
}

/// Whether party 2 acks or judges a book that is posted so, and served with this docket.
fn is_adopted(rig: &mut Rig, posted: Posted, served: &Packet) -> bool {
    let id = rig.post(5, posted, None).unwrap();
    let mut member = Member::new(rig, 2);
    let votes = member.receives(rig, id, served);
    assert_eq!(votes.is_empty(), !member.holdings.headers.has(id));
    !votes.is_empty()
}

#[test]
fn no_book_is_adopted_under_another_label_or_in_anothers_seat() {
    let mut rig = Rig::new();
    let book = rig.book(0, 1);
    assert!(!is_adopted(
        &mut rig,
        Posted { label: Digest::default(), ..book.docket.posted() },
        &book
    ));

    // A stranger signs, and the shares are bad: a judge that adopted it would strike the key.
    let mut rig = Rig::new();
    let mut stranger = job();
    stranger.axes.get_mut("filer").unwrap().swap(0, 1);
    let plan = compile(stranger.into(), 7).unwrap();
    rig.form = Form::of(&rig.bench.members[0].roster, rig.bench.session(), &plan).unwrap();
    let book = rig.book(1, 1);
    assert_eq!(book.docket.entry.seat, 0);
    assert!(!is_adopted(&mut rig, book.docket.posted(), &book));

    let mut rig = Rig::new();
    let book = rig.book(0, 1);
    assert!(is_adopted(&mut rig, book.docket.posted(), &book));
}

/// The book's proof could fail here, and a proof that fails can show a figure.
#[test]
fn a_book_from_a_release_that_proves_otherwise_is_never_adopted() {
    let mut rig = Rig::new();
    let mut theirs = rig.bench.session().clone();
    theirs.terms.filers.as_mut().unwrap().method.0[0] ^= 1;
    rig.form = Form::of(&rig.bench.members[0].roster, &theirs, &rig.plan).unwrap();
    let book = rig.book(0, 1);
    assert!(!is_adopted(&mut rig, book.docket.posted(), &book));
}

/// A packet on a disk that can rot.
struct Spooled {
    parts: Arc<dyn Parts>,
    is_rotten: AtomicBool,
    is_erased: AtomicBool,
}

impl Parts for Spooled {
    fn read(&self, part: PacketPart) -> Option<Bytes> {
        self.parts.read(match part {
            PacketPart::Delta(member) if self.is_rotten.load(Ordering::Relaxed) => {
                PacketPart::Delta(member ^ 1)
            }
            _ => part,
        })
    }

    fn discard(&self) {
        self.is_erased.store(true, Ordering::Relaxed);
    }
}

fn upload(member: &mut Member, packet: &Packet) -> Arc<Spooled> {
    let parts = packet.parts.clone();
    let docket = packet.docket.clone();
    let spooled = Arc::new(Spooled { parts, is_rotten: false.into(), is_erased: false.into() });
    member.carrier.offer(Upload { book: Packet { docket, parts: spooled.clone() }, undo: None });
    spooled
}

fn carried(rig: &Rig) -> Vec<Digest> {
    rig.filers().books.keys().map(|id| rig.dealing(*id).digest).collect()
}

#[test]
fn a_carrier_posts_first_the_seats_that_upload_least_and_keeps_each_packet_until_it_is_folded() {
    let mut rig = Rig::new();
    let mut member = Member::new(&rig, 0);
    let books = [(0, 1), (0, 2), (1, 1), (2, 1)].map(|(seat, figure)| rig.book(seat, figure));
    let spooled = books.each_ref().map(|book| upload(&mut member, book));
    let digests = books.each_ref().map(|book| book.docket.digest());
    member.run(&mut rig);
    assert_eq!(carried(&rig), digests[2..]);
    Vec::from_iter(rig.filers().dealings()).into_iter().for_each(|id| rig.ack(id, 1..7));
    member.run(&mut rig);
    assert_eq!(carried(&rig)[2..], [digests[1]]);
    assert!(spooled.iter().all(|it| !it.is_erased.load(Ordering::Relaxed)));
    rig.fold();
    member.run(&mut rig);
    assert_eq!(spooled.map(|it| it.is_erased.load(Ordering::Relaxed)), [false, false, true, true]);
}

#[test]
fn a_carrier_gives_each_member_only_its_own_delta_until_that_member_complains() {
    let mut rig = Rig::new();
    let cheat = rig.cheat(0, 6);
    let mut member = Member::new(&rig, 0);
    upload(&mut member, &cheat);
    member.run(&mut rig);
    let id = rig.filers().dealings().next().unwrap();
    assert_eq!(member.serves(&rig, Topic::Delta(Slot::Book(id)), 3), Some(delta(&cheat, 3)));
    assert_eq!(member.serves(&rig, Topic::Carried(id, 6), 3), None);
    rig.bench.cast([6], rig.complaint(id, &cheat, 6));
    assert_eq!(member.serves(&rig, Topic::Carried(id, 6), 3), Some(delta(&cheat, 6)));
}

#[test]
fn a_carrier_serves_nothing_of_a_packet_that_has_rotted_and_has_its_book_dropped() {
    let mut rig = Rig::new();
    let mut member = Member::new(&rig, 0);
    let spooled = upload(&mut member, &rig.book(0, 1));
    member.run(&mut rig);
    let id = rig.filers().dealings().next().unwrap();
    spooled.is_rotten.store(true, Ordering::Relaxed);
    assert_eq!(member.serves(&rig, Topic::Delta(Slot::Book(id)), 2), None);
    member.run(&mut rig);
    assert!(rig.filers().books.is_empty() && member.station.io.halt.is_none());
}

/// How many losses a party with an empty disk logs in a few seconds, and whether it still owes.
fn losses_logged(rig: &mut Rig, me: Party) -> (u8, bool) {
    let mut member = Member::new(rig, me);
    (0..4).for_each(|_| _ = member.run(rig));
    (rig.filers().losses_of(me), member.debts.are_open)
}

#[test]
fn one_loss_costs_one_vote_whatever_was_vouched_for_and_a_complete_book_costs_none() {
    let mut rig = Rig::new();
    assert_eq!(losses_logged(&mut rig, 6), (0, false));
    let book = rig.book(0, 1);
    let id = rig.carry(4, &book, [2]);
    assert_eq!(losses_logged(&mut rig, 2), (1, false), "an ack");
    rig.disperse(id, 6, &delta(&book, 6), 3..4);
    assert_eq!(losses_logged(&mut rig, 3), (1, false), "a fragment");
    assert_eq!(losses_logged(&mut rig, 4), (1, false), "a packet");

    let mut rig = Rig::new();
    rig.carry(4, &rig.book(0, 1), 0..7);
    assert_eq!(losses_logged(&mut rig, 6), (0, true), "a complete book");
    rig.cut();
    rig.bench.cast([6], rig.folded());
    assert_eq!(losses_logged(&mut rig, 6), (1, true), "z, with the tranche in flight");

    let mut rig = Rig::new();
    rig.carry(4, &rig.book(0, 1), 0..7);
    rig.fold();
    assert_eq!(losses_logged(&mut rig, 5), (1, true), "a share of the base's masks");
    assert_eq!(losses_logged(&mut rig, 0), (0, true), "the same, once that is written off");
}

/// The first fragment was of a blob that an ack cancelled.
#[test]
fn after_a_loss_a_holder_asks_again_for_a_fragment_that_it_has_had() {
    let mut rig = Rig::new();
    let book = rig.book(0, 1);
    let mut member = Member::new(&rig, 2);
    let id = rig.carry(5, &book, [0, 1, 3, 5]);
    member.receives(&mut rig, id, &book);
    let (_, encoded) = rig.disperse(id, 6, &delta(&book, 6), 0..0);
    let topic = Topic::Fragments(Slot::Book(id), set([]));
    member.run(&mut rig);
    let fragments = avss::Fragments { dealing: id, fragments: vec![(6, encoded.fragment(2))] };
    member.station.hear(5, topic, codec::encode(&fragments));
    member.run(&mut rig);
    rig.ack(id, [6]);
    member.run(&mut rig);
    assert_eq!(rig.bench.cast([6], Motion::Lost(0)), None);
    rig.disperse(id, 6, &delta(&book, 6), 0..0);
    member.run(&mut rig);
    assert_eq!(member.station.awaits(topic), set([5]));
}

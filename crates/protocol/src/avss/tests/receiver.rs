mod long;

use super::{Input, Motion};
use crate::{
    Cutoff, DealingId, Halt, Terms,
    avss::{
        Slot, Topic,
        holdings::Holdings,
        judge::Judge,
        receiver::Receiver,
        recovery::{Recovery, gather_exposed},
    },
    bench::{Bench, Station, set},
    dispersal::blobs::Blobs,
    preprocessing::stock::Stockroom,
    session,
};
use std::time::Duration;
use tidewater_base::{Party, codec};
use tidewater_sharing::dealing::Reveal;

const SLOT: Slot = Slot::Input(1);
const ME: Party = 6;

struct Rig {
    bench: Bench,
    station: Station,
    receiver: Receiver,
    judge: Judge,
    holdings: Holdings,
    blobs: Blobs,
}

impl Rig {
    /// Party 6 after its first turn.
    fn new() -> Self {
        let bench = Bench::open(0);
        let mut station = Station::new(&bench, ME);
        let id = bench.session().id;
        let holdings = Holdings::open(&mut station.disk, id);
        let blobs = Blobs::open(&mut station.disk, id);
        let receiver = Receiver::default();
        let judge = Judge::default();
        let mut rig = Self { bench, station, receiver, judge, holdings, blobs };
        rig.run(0);
        rig
    }

    /// Takes a few turns, this many seconds apart, and returns the votes, which are then ordered.
    fn run(&mut self, seconds: u64) -> Vec<Motion> {
        for _ in 0..3 {
            self.station.turn(&self.bench, |cx, session| {
                self.blobs.advance(cx, session);
                self.receiver.advance(cx, session, &mut self.holdings, &mut self.blobs);
                self.judge.advance(cx, session, &mut self.holdings.headers, &mut self.blobs);
            });
            self.station.now += Duration::from_secs(seconds);
        }
        let motions = self.station.order(&mut self.bench).into_iter();
        motions
            .map(
                |motion| {
                    if let crate::Motion::Avss(own) = motion { own } else { panic!("{motion:?}") }
                },
            )
            .collect()
    }

    fn hear_ahead(&mut self, input: &Input) {
        self.station.hear(input.dealer, Topic::Header(SLOT), input.encoded());
        self.station.hear(input.dealer, Topic::Delta(SLOT), input.deltas[&ME].clone());
    }

    fn receive(&mut self, input: &Input) -> DealingId {
        self.hear_ahead(input);
        input.post(&mut self.bench, [])
    }
}

#[test]
fn shares_that_come_ahead_of_the_log_are_acked_as_soon_as_it_names_them() {
    let mut rig = Rig::new();
    let input = Input::honest(&rig.bench, 2);
    rig.hear_ahead(&input);
    assert!(rig.run(0).is_empty());
    assert_eq!(rig.station.awaits(Topic::Delta(SLOT)), set(0..7) - set([2]));
    let id = input.post(&mut rig.bench, []);
    assert!(matches!(rig.run(0)[..], [Motion::Ack(acked)] if acked == id));
    assert_eq!(rig.station.awaits(Topic::Header(Slot::Input(2))), set([2]));
}

#[test]
fn long_inputs_of_cheats_are_exposed_one_after_another() {
    expose_two(1, [true, false]);
    expose_two(1 << 20, [true, true]);
}

fn expose_two(exposed_bytes: usize, sought_at_first: [bool; 2]) {
    let mut rig = Rig::new();
    rig.bench.limits.tuning.exposed_bytes = exposed_bytes;
    let inputs = [2, 3].map(|dealer| Input::honest(&rig.bench, dealer));
    let ids = inputs.each_ref().map(|input| {
        rig.station.hear(input.dealer, Topic::Header(SLOT), input.encoded());
        input.post(&mut rig.bench, [])
    });
    rig.run(0);
    let session = rig.bench.ledger.sessions.values_mut().next().unwrap();
    for id in ids {
        let dealing = session.avss.dealings.get_mut(&id).unwrap();
        (dealing.complete, dealing.upheld) = (true, true);
    }
    let stock = Stockroom::open(&mut rig.station.disk, session.id);
    let mut recovery = Recovery::default();
    let mut sought = |rig: &mut Rig| {
        for _ in 0..2 {
            rig.station.turn(&rig.bench, |cx, session| {
                rig.receiver.advance(cx, session, &mut rig.holdings, &mut rig.blobs);
                recovery.advance(cx, session, &rig.receiver, &mut rig.holdings, &stock);
            });
        }
        ids.map(|id| !rig.station.awaits(Topic::Exposure(id)).is_empty())
    };
    assert_eq!(sought(&mut rig), sought_at_first);
    let shape = rig.bench.session().shape(2, inputs[0].purpose);
    for holder in 2..5 {
        let reveal = Reveal::new(&rig.bench.members[holder], &shape, &inputs[0].header);
        let answer = [&codec::encode(&reveal)[..], &inputs[0].deltas[&holder]].concat();
        rig.station.hear(holder, Topic::Exposure(ids[0]), answer);
    }
    assert!(sought(&mut rig)[1] && rig.holdings.holds(ids[0]));
}

#[test]
fn another_draft_than_the_log_names_is_no_lie_and_is_asked_for_again() {
    let mut rig = Rig::new();
    rig.hear_ahead(&Input::draft(&rig.bench, 2, 9, None));
    let input = Input::honest(&rig.bench, 2);
    let id = input.post(&mut rig.bench, []);
    assert!(rig.run(0).is_empty());
    rig.station.hear(2, Topic::PostedHeader(id), input.encoded());
    rig.run(0);
    rig.station.hear(2, Topic::PostedDelta(id), input.deltas[&ME].clone());
    assert!(matches!(rig.run(0)[..], [Motion::Ack(_)]));
    assert!(rig.station.accused().is_empty());
}

#[test]
fn a_header_that_its_dealer_withholds_comes_from_those_that_acked() {
    let mut rig = Rig::new();
    let input = Input::honest(&rig.bench, 2);
    rig.station.hear(2, Topic::Delta(SLOT), input.deltas[&ME].clone());
    let id = input.post(&mut rig.bench, 1..5);
    rig.run(5);
    assert!(rig.station.awaits(Topic::PostedHeader(id)).is_empty(), "nobody need have it yet");
    rig.bench.cast([5], Motion::Ack(id));
    rig.run(1);
    assert_eq!(rig.station.awaits(Topic::PostedHeader(id)), set([1]));
    rig.station.hear(1, Topic::PostedHeader(id), Input::draft(&rig.bench, 2, 9, None).encoded());
    rig.run(1);
    rig.station.hear(3, Topic::PostedHeader(id), input.encoded());
    assert!(matches!(rig.run(0)[..], [Motion::Ack(_)]));
    assert_eq!(rig.station.accused(), set([1]));
}

/// Its key would open another dealer's pads.
#[test]
fn a_copied_header_gets_neither_an_ack_nor_a_complaint() {
    let mut rig = Rig::new();
    (0..2).for_each(|dealer| _ = rig.receive(&Input::honest(&rig.bench, dealer)));
    assert_eq!(rig.run(0).len(), 2);
    let id = rig.receive(&Input { dealer: 3, ..Input::honest(&rig.bench, 2) });
    assert!(rig.run(5).is_empty() && !rig.holdings.headers.has(id));
}

#[test]
fn a_complaint_waits_until_the_check_has_passed_for_t_other_dealers() {
    let mut rig = Rig::new();
    let bad = rig.receive(&Input::draft(&rig.bench, 2, 1, Some(ME)));
    [0, ME].into_iter().for_each(|dealer| _ = rig.receive(&Input::honest(&rig.bench, dealer)));
    assert!(rig.run(60).iter().all(|motion| matches!(motion, Motion::Ack(id) if *id != bad)));
    rig.receive(&Input::honest(&rig.bench, 1));
    assert!(matches!(rig.run(0)[..], [Motion::Ack(_), Motion::Complain(id, _)] if id == bad));
}

#[test]
fn more_than_t_failures_at_once_halt_the_party_before_any_key_leaves() {
    let mut rig = Rig::new();
    (0..2).for_each(|dealer| _ = rig.receive(&Input::honest(&rig.bench, dealer)));
    rig.run(0);
    (2..5).for_each(|dealer| _ = rig.receive(&Input::draft(&rig.bench, dealer, 1, Some(ME))));
    assert!(rig.run(0).is_empty());
    assert_eq!(rig.station.io.halt, Some(Halt::FailsTooManyDealers(3)));
}

#[test]
fn a_judge_upholds_only_a_true_complaint_and_waits_for_its_evidence() {
    for (victim, is_true) in [(Some(5), true), (None, false)] {
        let mut rig = Rig::new();
        let input = Input::draft(&rig.bench, 2, 1, victim);
        let id = rig.receive(&input);
        rig.run(0);
        rig.bench.cast([5], input.complaint(&rig.bench, id, 5));
        assert!(rig.run(60).is_empty());
        rig.station.hear(5, Topic::Evidence(id), input.deltas[&5].clone());
        assert!(
            matches!(rig.run(0)[..], [Motion::Judge { fault, .. }] if (fault == crate::avss::Fault::Dealer) == is_true)
        );
    }
}

#[test]
fn evidence_that_the_header_does_not_commit_to_convicts_nobody() {
    let mut rig = Rig::new();
    let input = Input::honest(&rig.bench, 2);
    let id = rig.receive(&input);
    rig.bench.cast([5], input.complaint(&rig.bench, id, 5));
    rig.run(0);
    rig.station.hear(5, Topic::Evidence(id), input.deltas[&4].clone());
    assert!(rig.run(60).is_empty());
}

#[test]
fn a_parked_session_asks_for_no_book_until_the_log_names_it() {
    let mut rig = Rig::new();
    assert_eq!(rig.station.awaits(Topic::Header(SLOT)), set(0..7));
    rig.bench.cast(0..5, session::Motion::Seal(Cutoff::Manual));
    let next = Terms { name: "next".into(), ..rig.bench.session().terms.clone() };
    rig.bench.approve_terms(0..5, &next);
    rig.run(0);
    assert!(rig.bench.session().is_parked());
    assert!(
        (rig.station.awaits(Topic::Header(SLOT)) | rig.station.awaits(Topic::Delta(SLOT)))
            .is_empty()
    );
    let input = Input::honest(&rig.bench, 2);
    input.post(&mut rig.bench, []);
    rig.run(0);
    rig.hear_ahead(&input);
    assert!(matches!(rig.run(0)[..], [Motion::Ack(_)]));
}

/// The cheat's friend has a bad share too, which the header names. It would give the victim a wrong one.
#[test]
fn an_exposed_share_is_taken_only_if_it_passes_the_check() {
    let mut rig = Rig::new();
    let input = Input::draft(&rig.bench, 2, 1, Some(3));
    let id = input.post(&mut rig.bench, []);
    let shape = rig.bench.session().shape(input.dealer, input.purpose);
    let gather = |rig: &mut Rig| {
        rig.station.turn(&rig.bench, |cx, session| {
            let dealing = &session.avss.dealings[&id];
            rig.holdings.headers.adopt(cx, session, dealing, input.encoded());
            set(gather_exposed(cx, session, &rig.holdings, dealing).iter().map(|it| it.0))
        })
    };
    gather(&mut rig);
    for (holder, key, delta) in [(3, 3, 3), (4, 4, 4), (5, 5, 4), (2, 4, 2)] {
        let reveal = Reveal::new(&rig.bench.members[key], &shape, &input.header);
        let exposure = [&codec::encode(&reveal), &input.deltas[&delta][..]].concat();
        rig.station.hear(holder, Topic::Exposure(id), exposure);
    }
    assert_eq!(gather(&mut rig), set([4]));
}

use super::ONE_LOT;
use crate::{
    LotId,
    bench::{Bench, Station, set},
    context::storage::{PUBLIC, Shelf},
    preprocessing::{DRAFTS, Motion, Topic, king::King},
};
use std::{ops::Range, time::Duration};
use tidewater_base::{Party, PartySet};
use tidewater_sharing::reduction::{Stage, answer_digest};

/// Party 0, as king of a sealed lot. Every true answer is the same, which fits a polynomial.
struct Rig {
    bench: Bench,
    station: Station,
    lot: LotId,
    king: King,
    drafts: Shelf<LotId>,
}

impl Rig {
    fn new(dealers: Range<Party>) -> Self {
        Self::on(Bench::open(ONE_LOT), dealers)
    }

    fn on(mut bench: Bench, dealers: Range<Party>) -> Self {
        let lot = bench.deal_lot(dealers);
        let mut station = Station::new(&bench, 0);
        let drafts = Shelf::open(&mut station.disk, PUBLIC, bench.session().id, DRAFTS);
        let mut rig = Self { bench, station, lot, king: King::default(), drafts };
        rig.run(0);
        rig
    }

    /// Takes two turns, this many milliseconds apart, and one more at once.
    fn run(&mut self, millis: u64) {
        for wait in [millis, 0, 0] {
            self.station.turn(&self.bench, |cx, session| {
                self.king.advance(
                    cx,
                    session,
                    &session.preprocessing.lots[&self.lot],
                    &mut self.drafts,
                )
            });
            self.station.now += Duration::from_millis(wait);
        }
    }

    fn topic(&self, whole: bool) -> Topic {
        Topic::Answer { lot: self.lot, stage: Stage::Product, whole }
    }

    fn asked(&self, whole: bool) -> PartySet {
        self.station.awaits(self.topic(whole))
    }

    fn told(&self, error: u8) -> Vec<u8> {
        let mut answer = vec![1; self.bench.length(self.lot, Stage::Product)];
        answer[0] += error;
        answer
    }

    /// All but the silent give what they are asked for, until they are asked for no more.
    fn answer(&mut self, liars: PartySet, silent: PartySet) {
        while !((self.asked(true) | self.asked(false)) - silent).is_empty() {
            for whole in [true, false] {
                for party in (self.asked(whole) - silent).iter() {
                    let answer = self.told(if liars.contains(party) { party as u8 } else { 0 });
                    let digest = answer_digest(&answer).0.to_vec();
                    self.station.hear(
                        party,
                        self.topic(whole),
                        if whole { answer } else { digest },
                    );
                }
            }
            self.run(0);
        }
    }

    fn has_the_truth(&mut self) -> bool {
        self.drafts.get(&mut self.station.disk, self.lot).is_some_and(|draft| draft == self.told(0))
    }
}

#[test]
fn a_party_that_was_too_slow_to_deal_is_asked_only_for_a_digest() {
    let rig = Rig::new(0..6);
    assert_eq!([true, false].map(|whole| rig.asked(whole)), [set(0..6), set([6])]);
}

#[test]
fn any_one_liar_is_corrected_at_once_and_is_not_accused() {
    for liar in 1..7 {
        let mut rig = Rig::new(0..7);
        rig.answer(set([liar]), set([]));
        assert!(rig.has_the_truth() && rig.king.has_doubts, "party {liar}");
        assert_eq!(
            (rig.station.io.reputation.dissenters, rig.station.accused()),
            (set([liar]), set([]))
        );
    }
}

#[test]
fn any_two_silent_parties_cost_a_king_less_than_two_seconds() {
    for silent in (1..7).flat_map(|high| (1..high).map(move |low| set([low, high]))) {
        let mut rig = Rig::new(0..7);
        for millis in [1400, 300] {
            rig.answer(set([]), silent);
            rig.run(millis);
        }
        assert!(rig.has_the_truth() && !rig.king.has_doubts, "{silent:?}");
    }
}

/// Each true answer comes just before the king would have turned to others.
#[test]
fn liars_that_answer_one_by_one_cost_a_king_only_a_few_waits() {
    let demand = Bench::open(ONE_LOT).session().terms.demand.clone();
    let mut rig = Rig::on(Bench::among(100, crate::Limits::tiny(), demand), 0..100);
    let liars = set(67..100);
    let mut next = Duration::ZERO;
    while !rig.has_the_truth() {
        rig.answer(set([]), liars);
        if rig.station.now >= next
            && let Some(liar) = rig.asked(true).iter().next()
        {
            rig.station.hear(liar, rig.topic(true), rig.told(0));
            next = rig.station.now.mul_f64(1.2) + Duration::from_millis(800);
        }
        rig.run(100);
    }
    assert!(rig.station.now < Duration::from_secs(12), "{:?}", rig.station.now);
}

#[test]
fn a_king_that_cannot_correct_its_answers_gives_up_and_keeps_them_for_the_audit() {
    let mut rig = Rig::new(0..7);
    rig.answer(set([2, 5]), set([]));
    let votes = rig.station.order(&mut rig.bench);
    assert!(matches!(votes[..], [crate::Motion::Preprocessing(Motion::Foul(_))]), "{votes:?}");
    assert!(rig.king.audit.is_some() && rig.station.accused().is_empty());
}

#[test]
fn a_king_whose_audit_is_under_way_saves_its_slice_once_the_liars_are_named() {
    let mut rig = Rig::new(0..7);
    rig.king.awaits_audit = true;
    rig.answer(set([2, 5]), set([]));
    rig.run(60_000);
    assert!(rig.station.io.votes.is_empty());
    rig.bench.cast(0..3, Motion::Blame(2));
    rig.bench.cast(0..3, Motion::Blame(5));
    rig.run(0);
    assert!(rig.has_the_truth());
}

/// Party 5 was silent while party 6 spoilt a lot. Now 6 is shut out, and it is the turn of 5.
#[test]
fn a_liar_that_was_silent_in_a_burnt_lot_cannot_spoil_the_next() {
    let mut first = Rig::new(0..7);
    for _ in 0..3 {
        first.answer(set([6]), set([5]));
        first.run(2000);
    }
    assert!(first.king.has_given_up && first.king.missed == set([5]));
    for missed in [set([]), first.king.missed] {
        let mut rig = Rig::new(0..7);
        rig.station.io.reputation.note_absences(&mut rig.station.disk, missed);
        rig.bench.cast(0..3, Motion::Blame(6));
        rig.run(0);
        rig.answer(set([5]), set([]));
        assert_eq!(rig.has_the_truth(), !missed.is_empty());
    }
}

#[test]
fn parties_that_an_honest_king_blames_are_not_asked() {
    let mut rig = Rig::new(0..7);
    rig.bench.cast(5..7, Motion::Blame(1));
    rig.bench.cast(1..4, Motion::Blame(6));
    rig.run(0);
    assert_eq!(rig.asked(true) | rig.asked(false), set(0..6));
}

#[test]
fn a_restarted_king_names_the_products_that_it_saved() {
    let mut rig = Rig::new(0..7);
    rig.answer(set([]), set([]));
    let before = std::mem::take(&mut rig.station.io.votes);
    rig.station.io.unordered.clear();
    rig.king = King::default();
    rig.run(0);
    assert_eq!(format!("{:?}", rig.station.io.votes), format!("{before:?}"));
    assert!(before.len() == 1 && rig.asked(true).is_empty());
}

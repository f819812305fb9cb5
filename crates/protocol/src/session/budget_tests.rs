//! The disk budget, on a [`Bench`] of seven parties: t is 2 and a quorum is 5.

use super::{
    Motion,
    tests::{NOON, post},
};
use crate::{
    Cutoff, MAX_SESSIONS, Purpose, Rejected, Terms, Vote, avss,
    bench::{Bench, set},
    decisions::{Decision, Subject, Value},
};
use std::ops::Range;
use tidewater_base::{Digest, Party, Revision};
use tidewater_program::DiskNeeds;

const NEEDS: DiskNeeds = DiskNeeds {
    empty: 1,
    banks_book: 10,
    filers_book: 0,
    folds: 0,
    full: 200,
    run: 1000,
    opened: 0,
    lent: 0,
    beside_lent: 0,
};

fn offer(bench: &mut Bench, members: Range<Party>, bytes: u64) {
    bench.commit(members.map(|member| (member, Vote::Offer(bytes))));
}

fn with_budget(bytes: u64) -> Bench {
    let mut bench = Bench::open(10);
    offer(&mut bench, 0..7, bytes);
    bench
}

/// Has a quorum approve a night, and says whether it opened.
fn opens(bench: &mut Bench, name: &str, cutoff: Cutoff) -> bool {
    let terms = Terms { name: name.into(), cutoff, disk: NEEDS, ..bench.session().terms.clone() };
    bench.approve_terms(0..5, &terms);
    bench.ledger.session_named(name).is_some()
}

fn takes_a_book(bench: &Bench, name: &str) -> bool {
    bench.ledger.has_disk_for_book(bench.committee, bench.ledger.session_named(name).unwrap())
}

fn has_stock(bench: &Bench, name: &str) -> bool {
    !bench.ledger.session_named(name).unwrap().preprocessing.lots.is_empty()
}

#[test]
fn liars_keep_the_budget_among_the_honest_offers_and_a_quorum_raises_it() {
    let mut bench = with_budget(500);
    let after = |(members, bytes)| {
        offer(&mut bench, members, bytes);
        bench.ledger.budget.bytes(bench.committee).unwrap()
    };
    let offers = [(5..7, 0), (5..7, u64::MAX), (3..5, 900), (2..3, 800), (4..7, 100)];
    assert_eq!(offers.map(after), [500, 500, 500, 800, 100]);
}

#[test]
fn nights_in_which_one_bank_files_leave_the_disk_for_one_that_a_quorum_files_in() {
    let mut bench = with_budget(NEEDS.whole() + 99 * 11);
    for night in 0..120 {
        let name = format!("night-{night}");
        assert!(opens(&mut bench, &name, NOON));
        bench.submit(&name, 0..1);
        assert_eq!(takes_a_book(&bench, &name), night < 99);
        bench.file(&name, 0..usize::from(night < 99));
        bench.cast_in(&name, 0..5, Motion::Seal(NOON));
    }
    assert!(opens(&mut bench, "one-more", NOON));
    bench.submit("one-more", 0..5);
    bench.file("one-more", 0..5);
    assert!(has_stock(&bench, "one-more"));
    assert_eq!(bench.ledger.sessions.values().filter(|it| it.has_receipts()).count(), 99 + 1);
}

#[test]
fn nights_without_books_lapse_once_a_later_one_needs_their_disk() {
    let mut bench = with_budget(NEEDS.whole() + 1);
    for (name, banks) in [("friday", 4), ("saturday", 1), ("sunday", 1)] {
        assert!(opens(&mut bench, name, NOON));
        bench.submit(name, 0..banks);
        bench.cast_in(name, 0..5, Motion::Seal(NOON));
    }
    assert!(opens(&mut bench, "monday", NOON));
    bench.submit("monday", 0..4);
    assert!(!takes_a_book(&bench, "monday"));
    bench.submit("monday", 4..5);
    assert!(takes_a_book(&bench, "monday") && has_stock(&bench, "monday"));
    assert!(bench.ledger.names.ended().map(|(name, _)| name).eq(["friday", "saturday"]));
}

#[test]
fn a_late_night_and_the_next_never_wait_for_each_other() {
    for spare in [0, NEEDS.empty] {
        let mut bench = with_budget(NEEDS.whole() + spare);
        assert!(opens(&mut bench, "late", NOON));
        bench.cast_in("late", 0..5, Motion::Seal(NOON));
        assert!(opens(&mut bench, "next", Cutoff::Manual));
        let has_lapsed = bench.ledger.session_named("late").is_none();
        assert_eq!(has_lapsed, spare == 0);
        if !has_lapsed {
            bench.submit("late", 0..5);
            assert!(takes_a_book(&bench, "late"));
        }
        bench.submit("next", 0..5);
        assert!(takes_a_book(&bench, "next"));
    }
}

#[test]
fn a_small_session_waits_if_its_terms_leave_an_awaited_night_no_room() {
    for (is_overdue, may_open) in [(false, false), (true, true)] {
        let mut bench = with_budget(NEEDS.whole() + 30);
        assert!(opens(&mut bench, "large", NOON));
        bench.submit("large", 0..1);
        bench.file("large", 0..1);
        bench.cast_in("large", 0..5 * usize::from(is_overdue), Motion::Seal(NOON));
        let disk = DiskNeeds { empty: 31, full: 31, ..DiskNeeds::default() };
        let small = Terms { name: "small".into(), disk, ..bench.session().terms.clone() };
        bench.approve_terms(0..5, &Terms { cutoff: Cutoff::At(1), ..small });
        assert_eq!(bench.ledger.session_named("small").is_some(), may_open);
    }
}

#[test]
fn of_two_nights_books_in_one_commit_only_those_are_taken_that_fit() {
    let mut bench = with_budget(NEEDS.whole() + 1);
    assert!(opens(&mut bench, "a", NOON) && opens(&mut bench, "b", NOON));
    ["a", "b"].into_iter().for_each(|name| bench.submit(name, 0..7));
    let deal = avss::Motion::Deal {
        purpose: Purpose::Input { version: 1 },
        seeded: set(0..2),
        header: Digest::default(),
        label: Digest::default(),
        revision: Revision::FIRST,
    };
    let vote =
        |name| (6, Vote::In(bench.ledger.session_named(name).unwrap().id, deal.clone().into()));
    assert_eq!(bench.commit(["a", "b"].map(vote)), [Rejected::Full]);
    bench.file("a", 0..5);
    assert!(has_stock(&bench, "a") && !has_stock(&bench, "b"));
}

#[test]
fn pending_books_that_may_complete_a_quorum_hold_the_whole_nights_disk() {
    let mut bench = with_budget(NEEDS.whole() + 51);
    assert!(opens(&mut bench, "a", NOON));
    bench.submit("a", 0..5);
    (0..5).for_each(|bank| _ = post(&mut bench, "a", bank));
    assert!(!opens(&mut bench, "b", NOON));
}

#[test]
fn a_budget_that_falls_takes_no_stock_and_stops_no_sealed_night() {
    let mut bench = with_budget(2 * NEEDS.whole() + NEEDS.full);
    for (name, time) in [("a", 1), ("b", 2), ("c", 3)] {
        assert!(opens(&mut bench, name, Cutoff::At(time)));
        bench.file(name, 0..5);
    }
    offer(&mut bench, 0..3, 0);
    assert_eq!(["a", "b", "c"].map(|name| has_stock(&bench, name)), [true, true, false]);
    bench.cast_in("c", 0..5, Motion::Seal(Cutoff::At(3)));
    assert_eq!(["a", "b", "c"].map(|name| has_stock(&bench, name)), [true, false, true]);
}

#[test]
fn a_night_whose_books_wait_for_the_disk_does_not_lapse() {
    let mut bench = with_budget(u64::MAX);
    for (day, banks) in (0..=MAX_SESSIONS).zip([3, 2].into_iter().cycle()) {
        let name = format!("day-{day}");
        assert!(opens(&mut bench, &name, NOON));
        bench.submit(&name, 0..banks);
        bench.cast_in(&name, 0..5, Motion::Seal(NOON));
    }
    assert!(bench.ledger.names.ended().map(|(name, _)| name).eq(["day-1", "day-3"]));
}

#[test]
fn the_books_that_a_switch_dropped_give_no_night_the_last_room() {
    let mut bench = with_budget(NEEDS.whole() + 15);
    let filed = Decision::start(Revision::FIRST, Value::Nothing);
    bench.decide(0..5, Subject::Book("short".into()), filed);
    bench.choose_successor();
    let lasting = bench.ledger.lasting().unwrap();
    let terms = Terms { cutoff: NOON, disk: NEEDS, ..Bench::open(10).session().terms.clone() };
    bench.ledger = crate::Ledger::starting_from(&bench.members[0].roster, lasting);
    offer(&mut bench, 0..7, NEEDS.whole() + 5);
    bench.approve_terms(0..5, &Terms { name: "short".into(), ..terms });
    bench.submit("short", 0..4);
    assert!(!takes_a_book(&bench, "short"));
    bench.cast_in("short", 0..1, Motion::HasBook(false));
    bench.submit("short", 4..5);
    assert!(!takes_a_book(&bench, "short"));
    bench.submit("short", 5..6);
    assert!(takes_a_book(&bench, "short"));
}

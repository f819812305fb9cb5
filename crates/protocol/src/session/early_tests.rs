//! The early seal, on a [`Bench`] of seven parties.

use super::{
    Motion,
    tests::{Clerk, NOON, extend, is_sealed, open, post},
};
use crate::{
    Command, Cutoff, Rejected, avss,
    bench::{Bench, Station},
    session::Closing,
};
use std::time::Duration;

fn with_books(books: usize) -> Bench {
    let mut bench = Bench::open(0);
    open(&mut bench, "timed", NOON);
    bench.file("timed", 0..books);
    bench
}

fn closing(bench: &Bench) -> &Closing {
    &bench.ledger.session_named("timed").unwrap().closing
}

#[test]
fn a_quorum_of_votes_seals_although_some_are_early() {
    let mut bench = with_books(5);
    bench.cast_in("timed", 0..4, Motion::Early(NOON));
    assert!(!is_sealed(&bench));
    bench.cast_in("timed", 4..5, Motion::Seal(NOON));
    assert!(is_sealed(&bench));
    assert_eq!(bench.cast([0], Motion::Early(Cutoff::Manual)), Some(Rejected::Malformed));
}

#[test]
fn a_pending_book_holds_the_early_seal_off_until_it_counts_or_the_cut_off_has_come() {
    for is_acked in [true, false] {
        let mut bench = with_books(5);
        let input = post(&mut bench, "timed", 5);
        bench.cast_in("timed", 0..7, Motion::Early(NOON));
        assert!(!is_sealed(&bench));
        match is_acked {
            true => bench.cast_in("timed", 0..7, avss::Motion::Ack(input)),
            false => bench.cast_in("timed", 0..5, Motion::Seal(NOON)),
        }
        let session = bench.ledger.session_named("timed").unwrap();
        assert!(session.is_sealed() && session.accepted_of(5).is_some() == is_acked);
    }
}

#[test]
fn early_votes_make_no_night_late() {
    let mut bench = with_books(4);
    bench.cast_in("timed", 0..7, Motion::Early(NOON));
    assert!(!closing(&bench).is_late && !is_sealed(&bench));
}

#[test]
fn early_votes_seal_no_late_night() {
    let mut bench = with_books(4);
    bench.cast_in("timed", 0..7, Motion::Early(NOON));
    bench.cast_in("timed", 0..5, Motion::Seal(NOON));
    bench.file("timed", 4..5);
    assert!(closing(&bench).is_late && !is_sealed(&bench));
}

#[test]
fn a_vote_to_extend_holds_the_early_seal_off_and_an_extension_voids_its_votes() {
    let mut bench = with_books(5);
    extend(&mut bench, 0..1, 20);
    bench.cast_in("timed", 1..7, Motion::Early(NOON));
    assert_eq!(extend(&mut bench, 1..5, 20), None);
    assert!(closing(&bench).early.is_empty() && !is_sealed(&bench));
}

/// Whether party 0 has an early vote in the ledger, after a turn with this long left by its clock.
fn is_early(bench: &mut Bench, station: &mut Station, left_ms: u64) -> bool {
    station.unix = Duration::from_millis(12_000 - left_ms);
    let mut clerk = Clerk::start(bench, station);
    station.turn(bench, |cx, _| clerk.0.follow_cutoffs(cx));
    station.order(bench);
    closing(bench).early.contains(0)
}

fn with_trips(bench: &Bench, trips_ms: &[u64]) -> Station {
    let mut station = Station::new(bench, 0);
    for trip in trips_ms {
        station.io.note_trip(Duration::from_millis(*trip), bench.limits.tuning.grace);
    }
    station
}

#[test]
fn the_lead_is_a_short_recent_trip_and_under_a_second() {
    for (trips, lead) in [([900, 300, 5000], 300), ([4000; 3], 900)] {
        let bench = &mut with_books(5);
        let station = &mut with_trips(bench, &trips);
        assert!(!is_early(bench, station, lead + 1));
        assert_eq!(station.io.wake, Some(Duration::from_millis(1)));
        assert!(is_early(bench, station, lead));
    }
}

#[test]
fn the_log_is_told_to_wait_just_before_an_early_vote_and_not_after_it() {
    let bench = &mut with_books(5);
    let station = &mut with_trips(bench, &[800]);
    for (left_ms, patience_ms) in [(1001, None), (1000, Some(300)), (801, Some(101)), (800, None)] {
        assert_eq!(is_early(bench, station, left_ms), left_ms == 800);
        assert_eq!(station.io.awaits_vote.take(), patience_ms.map(Duration::from_millis));
    }
}

#[test]
fn a_few_stray_trips_among_many_do_not_shorten_the_lead() {
    let bench = &mut with_books(5);
    let station = &mut with_trips(bench, &[&[700; 13][..], &[20, 300, 500]].concat());
    assert!(!is_early(bench, station, 701) && is_early(bench, station, 700));
}

#[test]
fn a_clock_that_goes_back_withdraws_an_early_vote() {
    let bench = &mut with_books(5);
    let station = &mut with_trips(bench, &[800]);
    assert!(is_early(bench, station, 500) && !is_early(bench, station, 5000));
    bench.cast_in("timed", 1..5, Motion::Early(NOON));
    assert!(!is_sealed(bench));
}

#[test]
fn a_bank_whose_vote_to_extend_is_on_its_way_casts_no_early_vote() {
    let bench = &mut with_books(5);
    let station = &mut with_trips(bench, &[800]);
    let mut clerk = Clerk::start(bench, station);
    let command = Command::Extend { session: "timed".into(), until: 20 };
    station.turn(bench, |cx, _| clerk.0.command(cx, &mut clerk.2, &clerk.1, command, &())).unwrap();
    assert!(!is_early(bench, station, 500));
}

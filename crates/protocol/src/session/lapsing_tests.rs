//! Nights that nobody files for, on a [`Bench`] of seven parties: t is 2 and a quorum is 5.

use super::Motion;
use crate::{Cutoff, Ending, bench::Bench};

const HOUR: u64 = 3600;

/// A ledger whose night `holiday` is past its cut-off, at hour 1, with no book.
fn after_a_holiday() -> Bench {
    let mut bench = Bench::open(0);
    bench.approve_until("holiday", Cutoff::At(HOUR), 0..5);
    bench.cast_in("holiday", 0..5, Motion::Seal(Cutoff::At(HOUR)));
    bench
}

/// Runs a night with its cut-off at this hour, whose books come before that or after it.
fn run(bench: &mut Bench, hour: u64, is_on_time: bool) {
    run_named(bench, &format!("at-{hour}"), hour, is_on_time);
}

fn run_named(bench: &mut Bench, name: &str, hour: u64, is_on_time: bool) {
    let cutoff = Cutoff::At(hour * HOUR);
    bench.approve_until(name, cutoff, 0..5);
    if is_on_time {
        bench.file(name, 0..7);
    }
    bench.cast_in(name, 0..5, Motion::Seal(cutoff));
    if !is_on_time {
        bench.file(name, 0..7);
    }
    assert!(bench.ledger.session_named(name).unwrap().is_sealed());
    bench.cast_in(name, 0..5, Motion::Done);
}

fn has_lapsed(bench: &Bench) -> bool {
    bench.ledger.names.ending("holiday") == Some(Ending::Lapsed)
}

#[test]
fn an_empty_night_lapses_once_later_ones_have_run_on_time_for_a_day() {
    let mut bench = after_a_holiday();
    // Liars cannot keep it by saying that they have books.
    bench.submit("holiday", 5..7);
    for hour in [25, 26, 47] {
        run(&mut bench, hour, true);
        let holiday = bench.ledger.session_named("holiday").unwrap();
        assert!(bench.ledger.is_passed_over(bench.committee, holiday));
    }
    run(&mut bench, 48, true);
    assert!(has_lapsed(&bench));
    let record = &bench.ledger.record;
    assert_eq!(record.last_ended[0].sealed, record.sealed - 1, "the last result comes after it");
}

#[test]
fn the_nights_of_another_series_leave_an_empty_one_its_alerts() {
    let (mut bench, empty) = (Bench::open(0), "credit-book-1970-01-01");
    bench.approve_until(empty, Cutoff::At(HOUR), 0..5);
    bench.cast_in(empty, 0..5, Motion::Seal(Cutoff::At(HOUR)));
    for (name, hour, silences) in [
        ("credit-1970-01-01-0200", 2, false),
        ("by-hand", 3, false),
        ("credit-book-1970-01-02", 24, true),
    ] {
        run_named(&mut bench, name, hour, true);
        let empty = bench.ledger.session_named(empty).unwrap();
        assert_eq!(bench.ledger.is_passed_over(bench.committee, empty), silences, "{name}");
    }
}

#[test]
fn the_nights_of_an_outage_do_not_end_an_earlier_one() {
    let mut bench = Bench::open(0);
    // This one had its books before the outage, and is sealed after it.
    bench.approve_until("holiday", Cutoff::At(HOUR), 0..5);
    bench.approve_until("filed", Cutoff::At(2 * HOUR), 0..5);
    bench.file("filed", 0..7);
    bench.cast_in("holiday", 0..5, Motion::Seal(Cutoff::At(HOUR)));
    bench.cast_in("filed", 0..5, Motion::Seal(Cutoff::At(2 * HOUR)));
    (1..10).for_each(|day| run(&mut bench, 24 * day, false));
    run(&mut bench, 240, true);
    bench.file("holiday", 0..7);
    assert!(bench.ledger.session_named("holiday").unwrap().is_sealed());
}

#[test]
fn a_night_with_a_receipt_or_with_books_that_wait_is_never_left_behind() {
    for has_receipt in [false, true] {
        let mut bench = after_a_holiday();
        match has_receipt {
            true => bench.file("holiday", 0..1),
            false => bench.submit("holiday", 0..3),
        }
        (1..5).for_each(|day| run(&mut bench, 24 * day, true));
        let holiday = bench.ledger.session_named("holiday").unwrap();
        assert!(!bench.ledger.is_passed_over(bench.committee, holiday));
    }
}

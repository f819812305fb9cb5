//! Banks that deal something other than what the prover gave them.

use crate::clearing::Night;
use crate::harness::{Books, Setup, job, plan, run, shown, values};
use tidewater_program::Status;
use tidewater_program::library::{Disclosure, GROSS_BOUND};

#[test]
fn any_altered_element_fails_the_proof_in_both_fields() {
    for weight in ["1", "1_000_000_000_000_000_000"] {
        let source = format!(
            "axis k = 2
             input x[k]: integer in -3 .. 4
             output total: integer = sum(x * x + abs(x) + (x != 0) + (x > 1)) * {weight}"
        );
        let plan = plan(job(&source), 2);
        let books: Books = vec![Some(vec![-2, 3]), Some(vec![4, -1])];
        let without = plan.evaluate(&[books[0].clone(), None]);
        for at in 0..plan.sections().iter().sum() {
            let outcome =
                run(&plan, &books, &Setup { cheat: Some((1, at)), ..Setup::default() }).outcome;
            assert_eq!(outcome.statuses, [Status::Counted, Status::OutOfRange], "element {at}");
            assert_eq!(outcome.outputs, without.outputs);
        }
    }
}

#[test]
fn bounds_on_each_entry_are_exact() {
    let plan = plan(job("input x: integer in 5 .. 11  output total: integer = sum(x - 5)"), 6);
    let books = [4, 5, 11, 12, 0, 1 << 59].map(|figure| Some(vec![figure])).into();
    let outcome = run(&plan, &books, &Setup::default()).outcome;
    assert_eq!(outcome, plan.evaluate(&books));
    assert_eq!(values(&outcome, "total"), shown([5 + 11 - 6 * 5]));
}

#[test]
fn huge_entries_that_cancel_are_caught() {
    let mut night = Night::random(4, 200, 1, 1);
    night.books[0].as_mut().unwrap()[..2].copy_from_slice(&[1 << 90, -(1 << 90)]);
    let outcome = run(&night.plan(Disclosure::Cells), &night.books, &Setup::default()).outcome;
    assert_eq!(outcome.statuses[0], Status::OutOfRange);
    night.assert_exact(Disclosure::Cells, &outcome);
}

#[test]
fn entries_within_the_bound_cannot_add_up_past_it() {
    // Each entry is proved on its own in a short array, so only the proof of the sum can object.
    let mut night = Night::random(4, 3, 1, 2);
    night.books[0] = Some(vec![GROSS_BOUND; 3]);
    let outcome = run(&night.plan(Disclosure::Cells), &night.books, &Setup::default()).outcome;
    assert_eq!(outcome.statuses[0], Status::OutOfRange);
    night.assert_exact(Disclosure::Cells, &outcome);
}

#[test]
fn the_narrow_field_bounds_a_gross_too() {
    let plan = plan(
        job("axis k = 500  input x[k]: integer gross 1000  output total: integer = sum(x)"),
        3,
    );
    let book = |first| Some([vec![first], vec![-2; 499]].concat());
    let outcome =
        run(&plan, &vec![book(2), book(2001), book(-(1 << 59))], &Setup::default()).outcome;
    assert_eq!(outcome.statuses, [Status::Counted, Status::OutOfRange, Status::OutOfRange]);
    assert_eq!(values(&outcome, "total"), shown([2 - 998]));
}

#[test]
fn small_entries_whose_sum_would_wrap_round_the_field_are_caught() {
    // These add up to twice 2^61 - 1, and a random half of them to about that modulus. So in that
    // field every combination would look small, and the total would be zero.
    let source = "axis k = 4096  input x[k]: integer gross 140_000_000_000_000_000
                  output total: integer = sum(x)";
    let (plan, mut book) = (plan(job(source), 4), vec![1 << 50; 4096]);
    book[0] -= 2;
    let outcome = run(&plan, &vec![Some(book), None, None, None], &Setup::default()).outcome;
    assert_eq!(outcome.statuses[0], Status::OutOfRange);
}

#[test]
fn a_proof_of_all_zeros_opens_only_uniform_values_and_zero() {
    let plan =
        plan(job("axis k = 40  input x[k]: integer in 0 .. 1  output total: integer = sum(x)"), 1);
    let opened = run(&plan, &vec![Some(vec![0; 40])], &Setup::default()).opened;
    // The check's zero has two coefficients, and the total is the third.
    let (blinded, zeros) = opened.split_at(opened.len() - 3);
    assert!(blinded.len() > 10 && blinded.iter().all(|value| value.abs() > 1 << 40));
    assert_eq!(zeros, [0; 3]);
}

//! Banks that deal something other than what the prover gave them.

use crate::admission::{admitted, assert_refused};
use crate::clearing::Night;
use crate::filers::clearing_plan;
use crate::harness::{Books, Setup, is_accepted, job, plan, run, shown, values};
use crate::proving::{deal, is_acked};
use rayon::prelude::*;
use tidewater_algebra::ring::{self, Column};
use tidewater_algebra::statement::{Statement, Witness};
use tidewater_program::library::{Disclosure, FILER_GROSS_BOUND, GROSS_BOUND};
use tidewater_program::{Status, compile};

/// Adds 1 to the element at this position among all that a witness shares and commits to. With
/// the flag, it adds that to the top digit.
struct Altered<W>(W, Option<usize>, bool);

impl<W> Altered<W> {
    fn alter(&mut self, next: impl FnOnce(&mut W) -> Vec<Column>) -> Vec<Column> {
        let mut columns = next(&mut self.0);
        for column in &mut columns {
            if let Some(at) = self.1.filter(|&at| at < column.len()) {
                let modulus = column.modulus();
                let error = if self.2 { modulus.base() } else { modulus }.one().raise(modulus);
                column.set(at, column.get(at) + error);
            }
            self.1 = self.1.and_then(|at| at.checked_sub(column.len()));
        }
        columns
    }
}

impl<W: Witness> Witness for Altered<W> {
    fn shared(&mut self) -> Vec<Column> {
        self.alter(W::shared)
    }

    fn first(&mut self) -> Vec<Column> {
        self.alter(W::first)
    }

    fn second(&mut self, challenge: [u8; 32]) -> Vec<Column> {
        self.alter(|witness| witness.second(challenge))
    }
}

#[test]
fn any_altered_element_fails_the_proof_at_any_precision() {
    for weight in ["1", "1_000_000_000_000_000_000"] {
        let source = format!(
            "axis k = 2
             input x[k]: integer in -3 .. 4
             output total: integer = sum(x * x + abs(x) + (x != 0) + (x > 1)) * {weight}"
        );
        let plan = plan(job(&source), 2);
        let passes = |at, is_top| {
            is_acked(
                &plan,
                plan.shared(),
                &mut Altered(plan.witness(&[4, -1], [0; 32]), at, is_top),
            )
        };
        assert!(passes(None, false));
        let columns = [plan.shared(), plan.committed().0.concat()].concat();
        let all = 0..columns.iter().map(|extent| extent.len).sum();
        assert_eq!(
            all.into_par_iter().find_first(|&at| passes(Some(at), false) || passes(Some(at), true)),
            None
        );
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
    assert_eq!(outcome.statuses[0], Status::Absent);
    night.assert_exact(Disclosure::Cells, &outcome);
}

#[test]
fn entries_within_the_bound_cannot_add_up_past_it() {
    // Each entry is proved on its own in a short array, so only the proof of the sum can object.
    let mut night = Night::random(4, 3, 1, 2);
    night.books[0] = Some(vec![GROSS_BOUND; 3]);
    let outcome = run(&night.plan(Disclosure::Cells), &night.books, &Setup::default()).outcome;
    assert_eq!(outcome.statuses[0], Status::Absent);
    night.assert_exact(Disclosure::Cells, &outcome);
}

#[test]
fn entries_that_cancel_cannot_pass_the_gross_bound_together() {
    // All but the first are summed in stages, as a sum of all their entries could wrap round.
    for (len, gross, other) in [
        (2, 1000, ""),
        (16_384, 9_000_000_000_000_000, ""),
        (200_000, 9_000_000_000_000_000, ""),
        (150, 1i128 << 120, ""),
        (150, 1 << 124, ""),
        (150, 1 << 56, "input f: field"),
        (150, (1 << 60) - 2, "input f: field"),
    ] {
        // With the first, only the input's own proof has the signs. The second shares them with it.
        for output in ["o[bank, k]: integer = x", "signs[k]: integer = sum(x >= 0, bank)"] {
            let source = format!(
                "axis k = {len}  input x[k]: integer gross {gross}  {other}  output {output}"
            );
            let plan = plan(job(&source), 3);
            let book = |excess: i128| {
                let mut figures = vec![0; plan.input_len()];
                let each = gross / len as i128;
                figures[..len].fill(each);
                figures[0] = -each;
                figures[1] += gross % len as i128 + excess;
                Some(figures)
            };
            let books: Books = vec![book(0), book(1), book(gross / 8)];
            let statuses = run(&plan, &books, &Setup::default()).outcome.statuses;
            assert_eq!(statuses, [Status::Counted, Status::Absent, Status::Absent], "{source}");
        }
    }
}

/// The short book is proven by bits, and the long one by subsets and roots. The figures of each group
/// cancel, so no bound on a sum objects.
#[test]
fn a_book_one_cent_over_its_gross_fails_wherever_that_cent_lies() {
    for cells in [6, 402, 3006] {
        let group_of = Vec::from_iter((0..cells as u32).map(|cell| cell / 6));
        let banks = clearing_plan(Disclosure::Groups, 4, &group_of, 10);
        let filers = banks.for_filers().unwrap();
        for (plan, gross) in [(banks, GROSS_BOUND), (filers, FILER_GROSS_BOUND)] {
            let held = 2 * cells as i128 / 3;
            let mut full = Vec::from_iter((0..cells).map(|at| [1, -1, 0][at % 3] * (gross / held)));
            full[0] += gross % held;
            assert!(is_accepted(&plan, full.clone()));
            // The longest has several rows, and its cent lies at either end of each.
            let width = plan.sizes().unwrap().width;
            assert!(cells <= 402 || cells > 2 * width);
            let is_tried =
                |cell: &usize| cells <= 402 || (cell + 1) % width < 2 || cell + 1 == cells;
            (0..cells).into_par_iter().filter(is_tried).for_each(|cell| {
                let mut over = full.clone();
                over[cell] += [1, -1, 1, 1, -1, -1][cell % 6];
                assert!(!is_accepted(&plan, over), "cell {cell} of {cells}");
            });
        }
    }
}

/// The greatest bounds are those that version 0.2.0 takes, which has no whole proof.
#[test]
fn the_whole_proof_of_a_gross_refuses_no_bound() {
    for (output, in_ring, in_field) in [
        ("o[bank, k]: integer = x", (1 << 126) - 1, (1 << 60) - 1),
        ("signs[k]: integer = sum(x >= 0, bank)", (1 << 126) - 1, (1 << 60) - 2),
        ("total[k]: integer = sum(x, bank)", (1 << 124) - 1, (1 << 58) - 1),
    ] {
        for (other, most) in [("", in_ring), ("input f: field", in_field)] {
            for gross in
                (50..127).flat_map(|bits| [-2, -1, 0, 1].map(|step| (1i128 << bits) + step))
            {
                for len in [2, 150, 16_385] {
                    let source = format!(
                        "axis k = {len}  input x[k]: integer gross {gross}  {other}  output {output}"
                    );
                    assert_eq!(compile(job(&source).into(), 4).is_ok(), gross <= most, "{source}");
                }
            }
        }
    }
}

/// Version 0.2.0 takes both. Their whole proofs would pass its limit of 2^24 dealt values, if they counted.
#[test]
fn nor_does_it_refuse_many_wide_inputs() {
    for (count, gross) in [(12, 1i128 << 112), (6, 1 << 125)] {
        let input = |nth| {
            format!(
                "input x{nth}[k]: integer gross {gross}  output o{nth}[bank, k]: integer = x{nth}\n"
            )
        };
        let source = format!("axis k = 16_384\n{}", String::from_iter((0..count).map(input)));
        let plan = admitted(&job(&source)).unwrap();
        assert!(plan.cost().proved > 1 << 24, "{count} inputs lack their proofs");
    }
}

/// Version 0.2.0 takes it.
#[test]
fn nor_a_program_just_within_the_limit_on_operations() {
    let source = "axis k = 200  input x[k]: integer gross 1000  let a = sum(x, bank)
                  repeat 16_380 { a = a + 1 + 1 + 1 + 1 }  output o[k]: integer = a";
    let book = |ones| Some([vec![1; 100], vec![ones; 100]].concat());
    let books: Books = vec![book(9), book(10), None, None];
    let outcome = run(&admitted(&job(source)).unwrap(), &books, &Setup::default()).outcome;
    assert_eq!(outcome.statuses[..2], [Status::Counted, Status::Absent]);
}

/// Whatever is admitted has the whole proof. The last has no room for it, as G and −1 − G have one residue.
#[test]
fn entries_that_cancel_cannot_pass_the_greatest_gross_of_the_field() {
    let field = |gross: i128| {
        job(&format!(
            "axis k = 2  input x[k]: integer gross {gross}  input f: field
             output o[bank, k]: integer = x"
        ))
    };
    let gross = (1i128 << 60) - 2;
    let books: Books = vec![Some(vec![-gross, 0, 0]), Some(vec![gross, -gross, 0]), None, None];
    let outcome = run(&admitted(&field(gross)).unwrap(), &books, &Setup::default()).outcome;
    assert_eq!(outcome.statuses[..2], [Status::Counted, Status::Absent]);
    assert_eq!(values(&outcome, "o")[..2], shown([-gross, 0]));
    assert_refused(&field(gross + 1), "the proof of a gross has no room");
}

/// The proof takes a value for each bit of each entry, and no array is so long.
#[test]
fn a_long_input_that_has_no_room_for_its_proof_is_not_admitted() {
    let source =
        "axis k = 2_000_000  input x[k]: integer gross 9_000_000_000_000_000  input f: field
                  output total[k]: integer = sum(x, bank)";
    assert_refused(&job(source), "the proof of a gross has no room");
}

#[test]
fn nor_can_those_of_a_long_input() {
    for other in ["", "input f: field"] {
        let source = format!(
            "axis k = 16385  input x[k]: integer gross 1000  {other}
             output total[k]: integer = sum(x, bank)"
        );
        let plan = plan(job(&source), 2);
        let book = |ones| Some([vec![1; ones], vec![0; plan.input_len() - ones]].concat());
        let outcome = run(&plan, &vec![book(0), book(1500)], &Setup::default()).outcome;
        assert_eq!(outcome.statuses[0], Status::Counted);
        assert!(outcome.statuses[1] == Status::Absent, "a gross above the bound counts");
    }
}

#[test]
fn nor_can_those_of_the_default_night() {
    let source =
        "axis k = 200_000  input x[k]: integer gross 1000  output total[k]: integer = sum(x, bank)";
    let mut books: Books = vec![None; 100];
    books[0] = Some(vec![0; 200_000]);
    books[1] = Some([vec![1; 1500], vec![0; 200_000 - 1500]].concat());
    let outcome = run(&plan(job(source), 100), &books, &Setup::default()).outcome;
    assert_eq!(outcome.statuses[0], Status::Counted);
    assert!(outcome.statuses[1] == Status::Absent, "a gross above the bound counts");
}

#[test]
fn nor_can_those_under_a_huge_bound() {
    let gross = 1i128 << 124;
    let source = format!(
        "axis k = 2  input x[k]: integer gross {gross}  output total[k]: integer = sum(x, bank)"
    );
    let books: Books = vec![Some(vec![0; 2]), Some(vec![gross, -gross])];
    let outcome = run(&plan(job(&source), 2), &books, &Setup::default()).outcome;
    assert_eq!(outcome.statuses[0], Status::Counted);
    assert!(outcome.statuses[1] == Status::Absent, "a gross above the bound counts");
}

#[test]
fn a_small_gross_is_bounded_too() {
    let plan = plan(
        job("axis k = 500  input x[k]: integer gross 1000  output total: integer = sum(x)"),
        3,
    );
    let book = |first| Some([vec![first], vec![-2; 499]].concat());
    let outcome =
        run(&plan, &vec![book(2), book(1001), book(-(1 << 59))], &Setup::default()).outcome;
    assert_eq!(outcome.statuses, [Status::Counted, Status::Absent, Status::Absent]);
    assert_eq!(values(&outcome, "total"), shown([2 - 998]));
}

#[test]
fn small_entries_whose_sum_would_wrap_round_the_ring_are_caught() {
    // These add up to twice 65521^4, and a random half of them to about that. So with four digits,
    // which hold each entry and the total, every combination would look small and the total zero.
    let source = "axis k = 4096  input x[k]: integer gross 1_000_000_000_000_000_000
                  output total: integer = sum(x)";
    let twice = 2 * 65521i128.pow(4);
    let plan = plan(job(source), 4);
    let mut book = vec![twice / 4096; 4096];
    book[0] += twice % 4096;
    let outcome = run(&plan, &vec![Some(book), None, None, None], &Setup::default()).outcome;
    assert_eq!(outcome.statuses[0], Status::Absent);
}

#[test]
fn a_proof_of_all_zeros_opens_only_uniform_values() {
    let source = "axis k = 40  input x[k]: integer in 0 .. 1
                  output total: integer = sum(x) * 1_000_000_000_000_000_000_000_000";
    let plan = plan(job(source), 1);
    let (shape, dealing) = deal(&plan, plan.shared(), &mut plan.witness(&[0; 40], [0; 32]));
    let answers = shape.proof.unwrap().read_answers(&dealing.answers).unwrap();
    let opened =
        Vec::from_iter(answers.views().iter().flat_map(|column| column.to_i128s().unwrap()));
    assert!(opened.len() > 24 && opened.iter().all(|value| value.abs() > 1 << 32));
}

#[test]
fn a_gross_on_many_entries_takes_six_values_of_four_digits_for_each() {
    let source = "axis k = 200_000  input x[k]: decimal(2) gross 90_000_000_000_000.00
                  output total[k]: decimal(2) = sum(x, bank)";
    let dealt = ring::bytes(&plan(job(source), 100).committed().0.concat());
    assert!(dealt < 200_000 * 51, "{dealt}");
}

#[test]
fn a_long_book_deals_its_cells_at_four_digits_unless_a_group_is_too_large_for_those() {
    for (cells, digits) in [(2046, 4), (2047, 5)] {
        let group_of = (0..10 * cells).map(|cell| cell / cells).collect();
        let limits = vec![0; 10 * cells as usize];
        let night = Night { group_of, limits, books: vec![None; 100] };
        let [first, _] = night.plan(Disclosure::Groups).committed().0.clone();
        let of_cells = first.iter().filter(|extent| extent.len >= 10 * cells as usize);
        assert_eq!(of_cells.map(|extent| extent.modulus.digits()).max(), Some(digits));
    }
}

#[test]
fn a_wide_range_on_many_entries_takes_four_values_for_each() {
    let source = "axis k = 200_000  input x[k]: decimal(2) in 0 .. 1_000_000_000_000.00
                  output total[k]: decimal(2) = sum(x, bank)";
    let dealt = ring::bytes(&plan(job(source), 100).committed().0.concat());
    assert!(dealt < 200_000 * 67, "{dealt}");
}

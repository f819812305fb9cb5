//! All that a gate or a proof opens is uniform, digit by digit and pair by pair.
//!
//! The prime is tiny, so that a bias of one part in p shows. Pairs show a mask that serves twice.

use crate::harness::{Setup, job, plan_over, run, thrifty};
use crate::stock::Masks;
use std::collections::BTreeSet;
use tidewater_algebra::ring::{Column, ColumnView};
use tidewater_program::{Item, Plan};

const SAMPLES: usize = 1600;
/// So few entries that each gate runs them as one task, and opens them side by side.
const LANES: usize = 100;

/// Each digit of a view, with its value in every sample.
#[derive(Default)]
pub struct Digits(pub Vec<Vec<u16>>);

impl Digits {
    /// Adds as many samples as each of these pieces has values.
    pub fn add<'a>(&mut self, pieces: impl Iterator<Item = ColumnView<'a>>) {
        for (at, plane) in pieces.flat_map(ColumnView::planes).enumerate() {
            self.0.resize(self.0.len().max(at + 1), Vec::new());
            self.0[at].extend(plane);
        }
    }

    /// Whether every digit, and every pair, is as evenly spread over this base as chance has it.
    pub fn look_uniform(&self, base: usize) -> bool {
        let pair = |a: &[u16], b: &[u16]| {
            let cells = a.iter().zip(b).map(|(&a, &b)| usize::from(a) * base + usize::from(b));
            is_even(cells, base * base)
        };
        self.0.iter().enumerate().all(|(at, digit)| {
            is_even(digit.iter().map(|&value| value.into()), base)
                && self.0[..at].iter().all(|other| pair(digit, other))
        })
    }
}

/// A chi-squared test, which chance fails about once in a million times.
pub fn is_even(samples: impl ExactSizeIterator<Item = usize>, cells: usize) -> bool {
    let mean = samples.len() as f64 / cells as f64;
    let mut counts = vec![0u32; cells];
    samples.for_each(|cell| counts[cell] += 1);
    let chi: f64 = counts.iter().map(|&count| (f64::from(count) - mean).powi(2) / mean).sum();
    chi < cells as f64 + 8.0 * (2.0 * cells as f64).sqrt()
}

/// A program whose one output sums `value` over lanes that all hold the secrets `x` and `y`.
fn gate(prime: u16, value: &str) -> Plan {
    let source = format!(
        "axis a = {LANES}  input u: integer in -90 .. 90  input v: integer in 1 .. 3
         let x = sum(u) + 0 * index(a)  let y = sum(v) + 0 * index(a)
         output o: integer = sum({value})"
    );
    plan_over(prime, job(&source), 1)
}

/// What each run opens before its last step.
fn steps(plan: &Plan, book: &[i128], masks: Masks, runs: usize) -> Vec<Vec<Column>> {
    let opened = |seed| {
        let setup = Setup { masks, seed, ..Setup::default() };
        let mut steps = run(plan, &vec![Some(book.to_vec())], &setup).steps;
        steps.pop();
        steps.concat()
    };
    (0..runs as u64).map(opened).collect()
}

fn is_hidden(plan: &Plan, book: &[i128], masks: Masks) -> bool {
    let mut digits = Digits::default();
    for columns in steps(plan, book, masks, SAMPLES / LANES) {
        assert!(columns.iter().all(|column| column.len() % LANES == 0));
        digits.add(columns.iter().flat_map(|column| column.chunks(LANES)));
    }
    digits.look_uniform(plan.base().prime() as usize)
}

/// The factor gives each result more digits than its gate needs, so that it must be widened, and
/// so that an operand that was not cut would show its upper ones.
#[test]
fn no_gate_shows_anything_of_its_operands() {
    let gates = [
        "x * y + x * x",
        "x * y + x * (x + y) + y * (x - y) + (x + y) * (x - y)",
        "(x >= 7) * 1_000_000 + x",
        "(x == 7 or abs(x) > 30 and y > 1) * 1_000_000",
        "max(x, y)",
        "(y > 1 and x * x < 50) * 1_000_000",
        "divide(x, 7, 0, floor) * 1_000_000_000_000_000",
        "divide(x, y, 0, half_even)",
        "sqrt(x, 0)",
    ];
    let mut kinds = BTreeSet::new();
    for value in gates {
        let plan = gate(13, value);
        for book in [[0, 1], [-90, 3]] {
            assert!(is_hidden(&plan, &book, Masks::Random), "{value} of {book:?}");
        }
        let kind = |(item, _)| format!("{item:?}").split(['(', ' ']).next().map(str::to_owned);
        kinds.extend(plan.cost().demand.iter().filter_map(kind));
    }
    assert_eq!(Vec::from_iter(kinds), ["Bare", "Digit", "Powers", "Products", "Random"]);
}

#[test]
fn a_thrifty_comparison_and_its_lift_show_nothing_of_their_operands() {
    for value in ["(x >= 7) * 1_000_000 + x", "(y > 1 and x * x < 50) * 1_000_000"] {
        let plan = thrifty(&gate(13, value));
        let takes = |kind: fn(Item) -> bool| plan.cost().demand.iter().any(|(item, _)| kind(item));
        assert!(takes(|item| matches!(item, Item::NarrowDigit(_))));
        assert!(takes(|item| matches!(item, Item::Parity(_))));
        for book in [[0, 1], [-90, 3]] {
            assert!(is_hidden(&plan, &book, Masks::Random), "{value} of {book:?}");
        }
    }
}

#[test]
fn a_mask_that_is_not_random_is_caught() {
    assert!(!is_hidden(&gate(13, "(x >= 7) * 1_000_000"), &[0, 1], Masks::Highest));
}

#[test]
fn a_product_of_matrices_shows_nothing_of_its_factors() {
    let source = "axis i = 6  axis k = 6  axis j = 6  input u: integer in 0 .. 3
                  let a = sum(u) + 0 * index(i) * index(k)  let b = sum(u) + 0 * index(k) * index(j)
                  output o: integer = sum(dot(a, b, k))";
    let plan = plan_over(13, job(source), 1);
    assert!(plan.cost().demand.iter().any(|(item, _)| matches!(item, Item::Matrices { .. })));
    let mut digits = Digits::default();
    for columns in steps(&plan, &[2], Masks::Random, SAMPLES / 2) {
        digits.add(columns.iter().flat_map(|column| column.chunks(1)));
    }
    assert!(digits.look_uniform(13));
}

/// The first opening is not uniform in its ring. Its decimal digits must be, far beyond the value's.
#[test]
fn rounding_shows_nothing_before_its_last_opening() {
    let source = format!(
        "axis a = {LANES}  input v: integer in 0 .. 9999
         output o[a]: integer = significant(sum(v) + 0 * index(a), 1)"
    );
    let plan = plan_over(29, job(&source), 1);
    for figure in [0, 9999] {
        let mut decimals = Digits::default();
        let mut digits = Digits::default();
        decimals.0.resize(4 + 17, Vec::new());
        for columns in steps(&plan, &[figure], Masks::Random, SAMPLES / LANES) {
            for masked in (0..LANES).map(|lane| columns[0].get(lane).to_u128().unwrap()) {
                for (place, samples) in (0..).zip(&mut decimals.0) {
                    samples.push((masked / 10u128.pow(place) % 10) as u16);
                }
            }
            digits.add(columns[1..].iter().flat_map(|column| column.chunks(LANES)));
        }
        assert!(decimals.look_uniform(10) && digits.look_uniform(29), "{figure}");
    }
}

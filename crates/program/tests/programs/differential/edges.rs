//! Worst cases that random programs rarely reach: operands at the ends of their ranges, and on or
//! beside multiples, ties and thresholds. Each runs on a bank's own figures and on shares.

use super::case::{Case, Input, Output, pick};
use super::tree::{ROUNDINGS, Tree, apply, whole, word};
use super::{compile, for_seeds, setup};
use crate::harness::rng;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tidewater_algebra::ring::{Demand, Item, Modulus};

const LEN: usize = 24;

/// The greatest number of some size: of up to `bits` bits, or near what a power of 65521 holds.
fn top(bits: u32, rng: &mut ChaCha8Rng) -> i128 {
    let binary = 1i128 << bits;
    let ring = 65521i128.pow(bits.div_ceil(16).min(7));
    let ring = pick(rng, &[ring, ring / 2, ring / 4, ring / 16 * 15, ring / 32 * 15]);
    (pick(rng, &[binary, binary, ring]) - pick(rng, &[0, 1, 1])).max(1)
}

/// A figure in `low..=high` that is awkward to divide by `p` or compare with it.
fn awkward(p: i128, low: i128, high: i128, rng: &mut ChaCha8Rng) -> i128 {
    let step = p.max(1);
    let back = rng.random_range(0..3);
    let multiple =
        pick(rng, &[high - back * step, low + back * step, 0, p, -p]).div_euclid(step) * step;
    (multiple + pick(rng, &[-1, -1, 0, 1, step / 2, step / 2 - 1, step / 2 + 1])).clamp(low, high)
}

/// Checks the outputs that `write` makes of `v` and `p`. Returns their stock, if the compiler took them.
fn check(seed: u64, write: impl Fn(&mut ChaCha8Rng) -> Vec<Tree>) -> Option<Demand> {
    let rng = &mut rng(seed);
    let [figure_bits, public_bits] = [[30, 123], [8, 70]].map(|most| {
        let most = pick(rng, &most);
        rng.random_range(1..=most)
    });
    let m = top(figure_bits, rng);
    let most = top(public_bits, rng);
    let (low, high) = pick(rng, &[(0, m), (-m, m), (-m, 0), (-m - 1, m)]);
    let least = pick(rng, &[0, 1, most / 2]);
    let ps = [(); LEN].map(|()| {
        let [upper, any] = [most / 2, 0].map(|from| rng.random_range(from..=most));
        pick(rng, &[least, most, most - 1, upper, any]).max(least)
    });
    let figures = ps.iter().map(|&p| awkward(p, low, high, rng)).collect();

    let mut case = Case::default();
    case.world.axes = vec![("bank", 1), ("peer", 1), ("k", LEN)];
    case.lines.push(format!("axis k = {LEN}  input x[k]: integer in {low} .. {high}"));
    case.param("p", vec!["k"], 0, ps.into());
    let name = "x".into();
    case.inputs.push(Input {
        name,
        axes: vec!["k"],
        scale: 0,
        wraps: false,
        low,
        high,
        gross: None,
    });
    let (v, axes) = match rng.random_ratio(3, 5) {
        true => (apply("sum", [word("x"), word("bank")]), vec!["k"]),
        false => (word("x"), vec!["bank", "k"]),
    };
    case.lines.push(format!("let v = {v}"));
    case.steps.push(("v".into(), v));
    for (nth, value) in write(rng).into_iter().enumerate() {
        let output = Output { axes: axes.clone(), scale: 0, value, when: None, private: false };
        case.lines.push(output.line(nth, false));
        case.outputs.push(output);
    }
    let plan = compile(&case, 0, false, rng).ok()?;
    case.check(&plan, &vec![Some(figures)], &setup(rng, false));
    Some(plan.cost().demand)
}

fn assert_mostly_compiled(compiled: Vec<Option<Demand>>) {
    let count = compiled.iter().flatten().count();
    assert!(count * 4 > compiled.len() * 3, "only {count} of {} compiled", compiled.len());
}

#[test]
fn division_is_exact_beside_every_multiple_and_tie() {
    let write = |rng: &mut _| {
        vec![apply("divide", [word("v"), word("p"), whole(0), word(pick(rng, &ROUNDINGS))])]
    };
    assert_mostly_compiled(for_seeds(1500, |seed| check(seed, write)));
}

#[test]
fn comparison_is_exact_beside_every_threshold() {
    let v = || word("v");
    let p = || word("p");
    let write = |_: &mut _| {
        vec![
            apply(">=", [v(), p()]),
            apply("==", [v(), apply("-", [p()])]),
            apply("!=", [v(), whole(0)]),
            apply(">", [apply("abs", [v()]), p()]),
            apply(">=", [apply("abs", [v()]), apply("-", [p(), whole(1)])]),
            apply("abs", [v()]),
            apply("min", [v(), p()]),
        ]
    };
    assert_mostly_compiled(for_seeds(300, |seed| check(seed, write)));
}

/// An output that is nothing but an alert takes a window, if its limit fits one.
#[test]
fn alerts_are_exact_in_windows_of_every_kind() {
    let write = |_: &mut _| vec![apply(">", [apply("abs", [word("v")]), word("p")])];
    let demands = for_seeds(1500, |seed| check(seed, write));
    let items = demands.iter().flatten().flat_map(|demand| demand.iter().map(|(item, _)| item));
    let items = Vec::from_iter(items);
    for (degree, paired) in [(8, false), (8, true), (12, false), (12, true)] {
        let item = Item::Blinded { modulus: Modulus::ring(1), degree, paired };
        assert!(items.contains(&item) || demands.len() < 1500, "no case had {item:?}");
    }
    assert_mostly_compiled(demands);
}

#[test]
fn significant_digits_are_exact_beside_every_power_of_ten() {
    let write = |rng: &mut ChaCha8Rng| {
        let round = pick(rng, &[1, 2, 10, 11, 99]) * 10i128.pow(rng.random_range(0..30));
        let sign =
            apply("-", [apply(">", [word("v"), whole(0)]), apply("<", [word("v"), whole(0)])]);
        let near = apply("+", [sign, whole(pick(rng, &[round, -round]))]);
        let digits = rng.random_range(1..4);
        [word("v"), near].map(|value| apply("significant", [value, whole(digits)])).into()
    };
    assert_mostly_compiled(for_seeds(100, |seed| check(seed, write)));
}

#[test]
fn division_by_a_secret_is_exact_beside_every_multiple_and_tie() {
    let write = |rng: &mut ChaCha8Rng| {
        // This is `p` or its negative, but the compiler cannot tell.
        let zero = apply("<", [word("v"), word("v")]);
        let sign = whole(pick(rng, &[1, 1, -1]));
        let divisor = apply("*", [apply("-", [word("p"), zero]), sign]);
        vec![apply("divide", [word("v"), divisor, whole(0), word(pick(rng, &ROUNDINGS))])]
    };
    assert_mostly_compiled(for_seeds(150, |seed| check(seed, write)));
}

#[test]
fn square_roots_are_exact_beside_every_square() {
    let write = |rng: &mut ChaCha8Rng| {
        let root = apply("sqrt", [word("v"), whole(0)]);
        let near =
            apply("-", [apply("*", [root.clone(), root.clone()]), whole(pick(rng, &[0, 1]))]);
        vec![root, apply("sqrt", [near, whole(0)])]
    };
    assert_mostly_compiled(for_seeds(60, |seed| check(seed, write)));
}

#[test]
fn ranks_are_exact_among_ties_and_bounds() {
    let write = |rng: &mut ChaCha8Rng| {
        let v = || word("v");
        let k = || word("k");
        let place = rng.random_range(1..=LEN as u8 + 1);
        let chosen = [
            apply("median", [v(), k()]),
            apply("nth", [v(), k(), whole(place)]),
            apply("top", [v(), k(), whole(place)]),
            apply("max", [v(), k()]),
        ];
        let chosen = apply("+", [pick(rng, &chosen), apply("index", [k()])]);
        vec![apply("rank", [v(), k()]), chosen]
    };
    assert_mostly_compiled(for_seeds(60, |seed| check(seed, write)));
}

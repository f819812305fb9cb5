//! The window gate of a thrifty plan. Small primes make carries, ties and chance zeros common.

use crate::clearing::Night;
use crate::harness::{Setup, job, plan_over, rng, run, thrifty};
use crate::stock::Masks;
use crate::window::{ALERT, LANES, assert_uniform_openings, bound, edges, plan, run_exactly};
use rand::Rng;
use tidewater_program::library::Disclosure;
use tidewater_program::{Item, Plan};

fn plan_for(prime: u16, digits: u32, cases: &[(i128, i128)]) -> Plan {
    thrifty(&plan(prime, digits, cases.iter().map(|case| case.1).collect(), ALERT))
}

/// How many entries take a deep window, and how many of those have two high digits.
fn windows(plan: &Plan) -> [u64; 2] {
    let modulus = plan.base();
    let items =
        [Item::Blinded { modulus, degree: 1, paired: false }, Item::Bare(modulus.with_digits(2))];
    items.map(|item| plan.cost().demand.get(item))
}

/// The greatest limit of a window with so many digits. Above the lowest four bits, a leaf has three.
fn widest(prime: u16, low: u32) -> i128 {
    let top_leaf = 1 << (4 + (prime.ilog2() - 4) / 3 * 3);
    ((i128::from(prime) - top_leaf) * i128::from(prime).pow(low - 1) - 1) / 2
}

/// These windows have from 4 to 20 leaves, so their last rows have one, two or three.
#[test]
fn alerts_are_exact_at_every_edge_of_every_class() {
    let sizes =
        [(29, 3), (29, 4), (113, 6), (241, 4), (1009, 5), (65521, 3), (65521, 4), (65521, 5)];
    for (prime, digits) in sizes {
        let lows = (digits - 2).max(2)..digits;
        let ends = lows.flat_map(|low| [-1, 0, 1].map(|past| widest(prime, low) + past));
        let limits = ends.chain([-3, -1, 0, 1, 7, 8, 100, prime.into()]);
        let cases: Vec<_> = limits.flat_map(|limit| edges(prime, digits, limit)).collect();
        let plan = plan_for(prime, digits, &cases);
        assert!(windows(&plan)[0] > cases.len() as u64 / 2, "modulo {prime}");
        let carries = (1..digits).map(|at| Masks::Fixed(u128::from(prime).pow(at)));
        let fixed = carries.chain([Masks::Highest, Masks::Fixed(0)]);
        for (seed, masks) in (0..).zip(fixed.chain([Masks::Random; 12])) {
            run_exactly(&plan, &cases, &Setup { masks, seed, ..Setup::default() });
        }
    }
}

/// The ends then part in every leaf, or above them all, and the mask lies on either side of each.
#[test]
fn every_figure_near_an_end_meets_every_limit_under_every_mask_of_the_window() {
    let near = |limit: i128| [-limit - 1, -limit, 0, limit, limit + 1].map(|x| (x, limit));
    let cases: Vec<_> = (0..=widest(29, 2)).flat_map(near).collect();
    let plan = plan_for(29, 4, &cases);
    assert_eq!(windows(&plan), [cases.len() as u64; 2]);
    // Digit j − 1 of a fixed mask is the one of precision j. Its third is at an end, so that carries go on.
    for window in 0..29 * 29 {
        let masks = Masks::Fixed(window * 29 * 29 + [0, 28 * 29][window as usize % 2]);
        run_exactly(&plan, &cases, &Setup { masks, ..Setup::default() });
    }
}

/// With the real prime, each limit's length and each distance from it put the decision in another leaf.
#[test]
fn every_leaf_decides_some_alerts() {
    let mut rng = rng(2);
    let mut case = |limit_bits: u32, distance_bits: u32| {
        let limit = rng.random_range(0..1i128 << limit_bits);
        let x = limit + rng.random_range(-1i128 << distance_bits..=1 << distance_bits);
        (if rng.random() { x } else { -x }, limit)
    };
    let sizes = (0..46).flat_map(|limit| (0..52).map(move |distance| (limit, distance)));
    let cases: Vec<_> = sizes.flat_map(|(a, b)| [(); 12].map(|()| case(a, b))).collect();
    let plan = plan_for(65521, 4, &cases);
    let [all, short] = windows(&plan);
    assert!(all == cases.len() as u64 && (1..all).contains(&short));
    run_exactly(&plan, &cases, &Setup::default());
}

#[test]
fn each_limit_takes_the_shortest_window_that_holds_it() {
    let [two, three] = [2, 3].map(|low| widest(65521, low));
    assert_eq!([two, three], [1_878_126_704, 123_056_739_805_544]);
    let cases = [-1, 0, two, two + 1, 5, three, three + 1].map(|limit| (0, limit));
    assert_eq!(windows(&plan_for(65521, 4, &cases)), [5, 3]);
}

/// A μ of zero, or a sum of randomly weighted tests, would miss one alert in 29 here.
#[test]
fn no_alert_is_missed_whichever_digits_differ() {
    let mut rng = rng(1);
    let mut cases = Vec::new();
    for high in (-5 * 29..5 * 29).map(|high| high * 29 * 29) {
        cases.extend((0..60).map(|_| (high + rng.random_range(-420..420), 100)));
    }
    run_exactly(&plan_for(29, 4, &cases), &cases, &Setup::default());
}

/// The first two figures differ from one within the limit by a multiple of p² and of p³.
#[test]
fn what_is_opened_is_uniform_and_the_last_value_is_zero_or_any_unit() {
    for (limit, two_high) in [(100, LANES as u64), (1000, 0)] {
        let plan = plan_for(29, 4, &[(0, limit); LANES]);
        assert_eq!(windows(&plan), [LANES as u64, two_high]);
        for x in [2 * 29 * 29, 29 * 29 * 29, limit + 1, -bound(29, 4), 7, -limit] {
            assert!(assert_uniform_openings(&plan, (x, limit)) > 12);
        }
    }
}

#[test]
fn the_clearing_job_is_exact_in_small_steps_and_across_restarts() {
    let night = Night::random(7, 90, 9, 11);
    let plan = thrifty(&night.plan(Disclosure::Groups));
    assert!(windows(&plan)[0] >= 90);
    for step_bytes in [1 << 30, 2000] {
        let setup = Setup { step_bytes, restarts: true, short_bytes: 100, ..Setup::default() };
        night.assert_exact(Disclosure::Groups, &run(&plan, &night.books, &setup).outcome);
    }
}

#[test]
fn it_sends_under_three_quarters_of_the_other_windows_bytes() {
    let source =
        "axis k = 100_000  input v[k]: integer in -9_000_000_000_000_000 .. 9_000_000_000_000_000
                  output o[k]: integer = abs(sum(v, bank)) > 1_000_000";
    let books_alone = plan_over(
        65521,
        job(&source.replace("abs(sum(v, bank)) > 1_000_000", "sum(v, bank)")),
        100,
    );
    let other = plan_over(65521, job(source), 100);
    let relayed = |plan: &Plan| plan.footprint().sent - plan.sent_whole();
    let [deep, other] = [thrifty(&other), other].map(|plan| relayed(&plan) - relayed(&books_alone));
    assert!(4 * deep < 3 * other, "{deep} and {other}");
}

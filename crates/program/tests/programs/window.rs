//! The window gate, and the traps in it. Small primes make carries and chance zeros common.

use crate::clearing::Night;
use crate::harness::{Books, Run, Setup, job, rng, run, shown, values};
use crate::privacy::{Digits, is_even};
use crate::stock::Masks;
use rand::Rng;
use tidewater_algebra::ring::{Column, Leaves, Modulus};
use tidewater_program::library::{Disclosure, clearing};
use tidewater_program::{Allowance, Item, Job, Plan, compile_over};

pub const ALERT: &str = "output o[k]: integer = abs(x) > limit";
/// The entries of a test of what is opened.
pub const LANES: usize = 100;

fn compile(job: Job, banks: usize, prime: u16, least_window: usize) -> Plan {
    let allowance = Allowance { least_window, ..Allowance::default() };
    compile_over(job.into(), banks, allowance, Modulus::power(prime, 1)).unwrap()
}

/// A bound on x at which its mask has so many digits. It leaves room for the longest window.
pub fn bound(prime: u16, digits: u32) -> i128 {
    i128::from(prime).pow(digits) / 5
}

/// The greatest limit of a window with so many digits.
fn widest(prime: u16, low: u32) -> i128 {
    let top_leaf = 1 << (prime.ilog2() / 4 * 4);
    ((i128::from(prime) - top_leaf) * i128::from(prime).pow(low - 1) - 1) / 2
}

/// A program of one bank's figures `x`, each with its limit.
pub fn plan(prime: u16, digits: u32, limits: Vec<i128>, outputs: &str) -> Plan {
    let len = limits.len();
    let most = bound(prime, digits);
    let source = format!(
        "axis k = {len}  param limit[k]: integer  input v[k]: integer in -{most} .. {most}
         let x = sum(v, bank)  {outputs}"
    );
    compile(Job { params: [("limit".into(), limits)].into(), ..job(&source) }, 1, prime, 1)
}

/// How many entries take a window of each size, from two digits.
fn windows(plan: &Plan) -> [u64; 3] {
    let modulus = plan.base();
    [2, 3, 4].map(|low| {
        let degree = low * Leaves::Wide.bits(modulus).count() as u8;
        let items = [false, true].map(|paired| Item::Blinded { modulus, degree, paired });
        items.map(|item| plan.cost().demand.get(item)).iter().sum()
    })
}

/// Runs `ALERT` on figures and their limits, and requires the plain answers.
fn checked(prime: u16, digits: u32, cases: &[(i128, i128)], setup: &Setup) -> (Plan, Run) {
    let plan = plan(prime, digits, cases.iter().map(|case| case.1).collect(), ALERT);
    let run = run_exactly(&plan, cases, setup);
    (plan, run)
}

/// The same, with a plan for those limits.
pub fn run_exactly(plan: &Plan, cases: &[(i128, i128)], setup: &Setup) -> Run {
    let books: Books = vec![Some(cases.iter().map(|case| case.0).collect())];
    let (run, prime) = (run(plan, &books, setup), plan.base().prime());
    for (&(x, limit), alert) in cases.iter().zip(values(&run.outcome, "o")) {
        assert_eq!(*alert, Some((x.abs() > limit).into()), "{x} against {limit}, modulo {prime}");
    }
    assert_eq!(run.outcome, plan.evaluate(&books));
    run
}

/// What the last step opened, where all entries take one window.
fn blinded(run: &Run) -> Vec<usize> {
    run.steps.last().unwrap()[0].plane(0).iter().map(|&value| value.into()).collect()
}

/// Ties and near ties, also with another high digit, which only the test of those digits tells apart.
pub fn edges(prime: u16, digits: u32, limit: i128) -> impl Iterator<Item = (i128, i128)> {
    let power = move |at| i128::from(prime).pow(at);
    let shifts = (1..digits).flat_map(move |at| [power(at), -power(at), power(at) + power(at - 1)]);
    let near =
        [0, limit, limit + 1, -limit, -limit - 1, bound(prime, digits), -bound(prime, digits)];
    let figures = shifts.chain([0]).flat_map(move |shift| near.map(|x| x + shift));
    figures.filter(move |x| x.abs() <= bound(prime, digits)).map(move |x| (x, limit))
}

#[test]
fn alerts_are_exact_at_every_edge_of_every_class() {
    for (prime, digits) in [(29, 3), (29, 4), (29, 6), (241, 4), (65521, 3), (65521, 4), (65521, 5)]
    {
        let most_low = 12 / Leaves::Wide.bits(Modulus::power(prime, 1)).count() as u32;
        let lows = (digits - 2).max(2)..digits.min(most_low + 1);
        let ends = lows.flat_map(|low| [-1, 0, 1].map(|past| widest(prime, low) + past));
        let limits = ends.chain([-3, -1, 0, 1, prime.into()]);
        let cases: Vec<_> = limits.flat_map(|limit| edges(prime, digits, limit)).collect();
        let carries = (1..digits).map(|at| Masks::Fixed(u128::from(prime).pow(at)));
        let fixed = carries.chain([Masks::Highest, Masks::Fixed(0)]);
        for (seed, masks) in (0..).zip(fixed.chain([Masks::Random; 12])) {
            let (plan, _) =
                checked(prime, digits, &cases, &Setup { masks, seed, ..Setup::default() });
            assert!(windows(&plan).iter().sum::<u64>() > cases.len() as u64 / 4);
        }
    }
}

#[test]
fn each_limit_takes_the_shortest_window_that_holds_it() {
    assert_eq!([2, 3].map(|low| widest(65521, low)), [2_012_313_712, 131_848_806_756_712]);
    let [two, three] = [2, 3].map(|low| widest(65521, low));
    let limits = vec![-1, 0, two, two + 1, 5, three, three + 1];
    let plan = plan(65521, 4, limits.clone(), ALERT);
    assert_eq!(windows(&plan), [3, 2, 0]);
    // Too few of a class join the next one.
    let with_least = |least| windows(&compile((**plan.job()).clone(), 1, 65521, least));
    assert_eq!([3, 4, 6].map(with_least), [[3, 0, 0], [0, 5, 0], [0, 0, 0]]);
}

#[test]
fn a_window_of_over_twelve_leaves_gives_way_to_the_general_comparison() {
    let three = widest(65521, 3);
    assert_eq!(windows(&plan(65521, 5, vec![three, three + 1], ALERT)), [0, 1, 0]);
}

/// A mask that served two of an entry's numbers would show their difference.
#[test]
fn any_two_numbers_that_an_entry_opens_are_independent() {
    for (limit, count) in [(100, 9), (1000, 12)] {
        let mut numbers = vec![Vec::new(); count];
        for seed in 0..120 {
            let setup = Setup { seed, ..Setup::default() };
            let (_, run) = checked(29, 4, &[(7, limit); LANES], &setup);
            let opened = run.steps[1][0].plane(0);
            assert_eq!(opened.len(), count * LANES);
            for (all, own) in numbers.iter_mut().zip(opened.chunks(LANES)) {
                all.extend(own.iter().map(|&value| usize::from(value)));
            }
        }
        for (one, other) in (0..count).flat_map(|one| (0..one).map(move |other| (one, other))) {
            let pairs = numbers[one].iter().zip(&numbers[other]).map(|(a, b)| a * 29 + b);
            assert!(is_even(pairs, 29 * 29), "numbers {one} and {other} under {limit}");
        }
    }
}

/// With the widest limit nearly half of all intervals wrap in the window, and one in 29 of those carries on.
#[test]
fn every_figure_near_the_widest_window_is_right_under_many_masks() {
    let limit = widest(29, 2);
    let figures = (-limit - 30..=limit + 30).cycle().take(200_000);
    let (plan, _) = checked(29, 4, &Vec::from_iter(figures.map(|x| (x, limit))), &Setup::default());
    assert_eq!(windows(&plan), [200_000, 0, 0]);
}

/// A μ of zero, or a sum of randomly weighted tests, would miss one alert in 29 here. A norm with a square
/// for its factor would miss some where both high digits differ.
#[test]
fn no_alert_is_missed_whichever_digits_differ() {
    let mut rng = rng(1);
    let mut cases = Vec::new();
    for (third, fourth) in (0..29).flat_map(|third| (-5..5).map(move |fourth| (third, fourth))) {
        let high = (fourth * 29 + third) * 29 * 29;
        cases.extend((0..60).map(|_| (high + rng.random_range(-200..200), 100)));
    }
    checked(29, 4, &cases, &Setup::default());
}

/// Runs an alert on one figure in each of `LANES` entries, under many masks. Each opened number is tested alone, and
/// beside each other one, so a mask that served twice would show. It gives how many an entry opens before its last.
pub fn assert_uniform_openings(plan: &Plan, (x, limit): (i128, i128)) -> usize {
    let (mut masked, mut last) = (Digits::default(), Vec::new());
    for seed in 0..120 {
        let run = run_exactly(plan, &[(x, limit); LANES], &Setup { seed, ..Setup::default() });
        let earlier: Vec<Column> = run.steps[..run.steps.len() - 1].concat();
        masked.add(earlier.iter().flat_map(|column| column.chunks(LANES)));
        last.extend(blinded(&run));
    }
    assert!(masked.look_uniform(29), "{x}");
    if x.abs() <= limit {
        assert!(last.iter().all(|&value| value == 0));
        return masked.0.len();
    }
    let with_next = last.chunks(2).map(|pair| (pair[0] - 1) * 28 + pair[1] - 1);
    assert!(is_even(with_next, 28 * 28), "{x}");
    for digit in &masked.0 {
        let pairs = last.iter().zip(digit).map(|(unit, &at)| (unit - 1) * 29 + usize::from(at));
        assert!(is_even(pairs, 28 * 29), "{x}");
    }
    masked.0.len()
}

/// The first two figures differ from one within the limit by a multiple of p² and of p³. Testing two high
/// digits at once would tell those apart, and a μ that served two entries would show their ratio.
#[test]
fn what_is_opened_is_uniform_and_the_last_value_is_zero_or_any_unit() {
    for (limit, classes, numbers) in [(100, [1, 0, 0], 9), (1000, [0, 1, 0], 12)] {
        let plan = plan(29, 4, vec![limit; LANES], ALERT);
        assert_eq!(windows(&plan), classes.map(|class| class * LANES as u64));
        for x in [2 * 29 * 29, 29 * 29 * 29, limit + 1, -140_000, 7] {
            assert_eq!(assert_uniform_openings(&plan, (x, limit)), 4 + numbers);
        }
    }
}

#[test]
fn the_outcome_and_every_later_use_see_only_the_flag() {
    let outputs = "let alert = abs(x) > limit
                   output o[k]: integer = alert
                   output calm[k]: integer = abs(x) <= limit
                   output count: integer = sum(alert)
                   output large[k]: integer = x when alert";
    let plan = plan(65521, 4, vec![10; 4], outputs);
    assert_eq!(windows(&plan), [4, 0, 0]);
    for seed in 0..3 {
        let setup = Setup { seed, ..Setup::default() };
        let outcome = run(&plan, &vec![Some(vec![10, -11, 1 << 40, 0])], &setup).outcome;
        assert_eq!(values(&outcome, "o"), shown([0, 1, 1, 0]));
        assert_eq!(values(&outcome, "calm"), shown([1, 0, 0, 1]));
        assert_eq!(values(&outcome, "count"), shown([2]));
        assert_eq!(values(&outcome, "large"), [None, Some(-11), Some(1 << 40), None]);
    }
}

#[test]
fn a_flag_that_is_not_opened_whole_to_all_keeps_the_general_comparison() {
    for outputs in [
        "output o[k]: integer = abs(x) > limit when x > 0",
        "let alert = abs(x) > limit  output o[k]: integer = alert when index(k) > 1",
        "private output o[bank, k]: integer = (abs(x) > limit) + 0 * index(bank)",
        "output o: integer = sum(abs(x) > limit)",
        "output o[k]: integer = abs(x) > limit and x > 0",
        "output o[k]: integer = 2 - (abs(x) > limit)",
        "output o[k]: integer = abs(x) > limit + sum(counted)",
        "output o[k]: integer = abs(x) > sum(x)",
    ] {
        assert_eq!(windows(&plan(65521, 4, vec![10; 4], outputs)), [0; 3], "{outputs}");
    }
}

#[test]
fn the_clearing_job_is_exact_with_windows_in_small_steps_and_across_restarts() {
    let night = Night::random(7, 90, 9, 11);
    let plan = compile((**night.plan(Disclosure::Groups).job()).clone(), 7, 65521, 1);
    assert!(windows(&plan)[..2].iter().all(|&count| count > 0), "{:?}", windows(&plan));
    for step_bytes in [1 << 30, 6000] {
        let setup = Setup { step_bytes, restarts: true, short_bytes: 100, ..Setup::default() };
        night.assert_exact(Disclosure::Groups, &run(&plan, &night.books, &setup).outcome);
    }
}

/// The blinded values cannot be packed as flags are. A last step that could not go whole would cost a hop.
#[test]
fn the_default_night_sends_less_in_fewer_hops_and_its_last_step_can_go_whole() {
    let labels = |count: usize| (0..count).map(|label| label.to_string()).collect();
    let group_of = (0..200_000).map(|cell| cell / 100).collect();
    let limits = (0..200_000).map(|cell| if cell % 40 == 0 { 1 << 35 } else { 1 << 28 }).collect();
    let job = clearing(Disclosure::Groups, labels(200_000), labels(2000), group_of, limits);
    let [general, windowed] =
        [usize::MAX, 1024].map(|least| compile(job.clone(), 100, 65521, least));
    assert_eq!(general.cost().layers, windowed.cost().layers);
    assert_eq!(
        [&general, &windowed].map(|plan| crate::pace::hops(plan, crate::pace::PACE)),
        [7, 5]
    );
    assert!(windowed.footprint().sent + 60_000_000 < general.footprint().sent);
    let last = windowed.outline(crate::pace::PACE).last().unwrap();
    assert!(last.is_whole, "{last:?}");
}

//! Each gate on every value and mask with a tiny prime, and at the ends of the real one's ranges.

use crate::harness::{
    Run, Setup, both_ways, job, plan, plan_over, run, shown, significant, thrifty, values,
};
use crate::privacy::is_even;
use crate::stock::Masks;
use std::collections::BTreeMap;
use tidewater_algebra::ring::{Column, Item};
use tidewater_program::Plan;

/// A program in which `x` is shared and runs from `low` to `high` along `a`, with no wider range.
fn every_value(low: i128, high: i128, rest: &str) -> String {
    format!(
        "axis a = {}  input zero: integer in 0 .. 1
         let x = 0 * sum(zero) + (index(a) + {low})  {rest}",
        high - low + 1
    )
}

fn run_under(plan: &Plan, masks: Masks) -> Run {
    run(plan, &vec![Some(vec![0])], &Setup { masks, ..Setup::default() })
}

/// The highest precision of any digit that a plan takes.
fn widest_digit(plan: &Plan) -> usize {
    let digits = |(item, _)| if let Item::Digit(modulus) = item { modulus.digits() } else { 0 };
    plan.cost().demand.iter().map(digits).max().unwrap()
}

/// Thresholds beyond both ends give empty and full intervals, which look alike round the ring.
#[test]
fn every_value_meets_every_threshold_under_every_mask() {
    // Each range is the widest for its digits.
    for (prime, digits, low, high, step) in
        [(13u16, 1, -5, 6, 1), (61, 1, 7, 51, 1), (13, 2, -70, 85, 4)]
    {
        let tests = format!(
            "axis b = {}  let limit = {step} * index(b) + {low} - 2
             output reaches[a, b]: integer = x >= limit
             output equals[a, b]: integer = x == limit
             output outside[a, b]: integer = abs(x) > limit",
            (high - low + 5) / step + 1
        );
        let plan = plan_over(prime, job(&every_value(low, high, &tests)), 1);
        assert_eq!(widest_digit(&plan), digits);
        let wider = plan_over(prime, job(&every_value(low, high + 1, &tests)), 1);
        assert_eq!(widest_digit(&wider), digits + 1);
        let pairs = || {
            (low..=high).flat_map(|x| {
                (low - 2..=high + 3).step_by(step as usize).map(move |limit| (x, limit))
            })
        };
        let expected = [i128::ge, i128::eq, |x: &i128, limit: &i128| x.abs() > *limit]
            .map(|test| shown(pairs().map(|(x, limit)| test(&x, &limit))));
        for mask in 0..u128::from(prime).pow(digits as u32) {
            let outputs = run_under(&plan, Masks::Fixed(mask)).outcome.outputs;
            assert!(outputs.iter().map(|output| &output.values).eq(&expected), "under {mask}");
        }
    }
}

/// Modulo 113 a narrow top leaf takes steps of 16, as a wide one does. Modulo 241 it takes steps of 128, so a
/// range of over 113 values keeps the wide leaves in its top digit.
#[test]
fn narrow_leaves_compare_every_value_under_every_mask() {
    let tests = "axis b = 9  let limit = 20 * index(b) - 73
                 output reaches[a, b]: integer = x >= limit  output equals[a, b]: integer = x == limit";
    for (prime, low, high, narrow, wide) in
        [(113, -40, 56, 1, 0), (241, -56, 56, 1, 0), (241, -56, 57, 0, 1), (1009, -80, 90, 1, 0)]
    {
        let plan = thrifty(&plan_over(prime, job(&every_value(low, high, tests)), 1));
        let (demand, len) = (plan.cost().demand, 9 * (high - low + 1) as u64);
        let digits = [Item::NarrowDigit, Item::Digit].map(|item| demand.get(item(plan.base())));
        assert_eq!(digits, [narrow * len, wide * len], "modulo {prime}");
        let pairs = || (low..=high).flat_map(|x| (0..9).map(move |at| (x, 20 * at - 73)));
        let expected =
            [i128::ge, i128::eq].map(|test| shown(pairs().map(|(x, limit)| test(&x, &limit))));
        for mask in 0..prime.into() {
            let outputs = run_under(&plan, Masks::Fixed(mask)).outcome.outputs;
            assert!(outputs.iter().map(|output| &output.values).eq(&expected), "under {mask}");
        }
    }
}

#[test]
fn every_flag_is_lifted_under_every_digit() {
    let source = every_value(-3, 3, "output o[a]: integer = select(x > 0, 1000, x - 70)");
    let plan = plan_over(13, job(&source), 1);
    let plans = [thrifty(&plan), plan];
    assert!(plans[0].cost().demand.iter().any(|(item, _)| matches!(item, Item::Parity(_))));
    for (plan, digit) in plans.iter().flat_map(|plan| (0..13).map(move |digit| (plan, digit))) {
        let outcome = run_under(plan, Masks::Fixed(digit * (1 + 13 + 169))).outcome;
        assert_eq!(values(&outcome, "o"), shown([-73, -72, -71, -70, 1000, 1000, 1000]));
    }
}

#[test]
fn every_value_divides_by_every_divisor_and_widens() {
    let tests = "axis b = 30  let quotient = divide(x, index(b) + 1, 0, floor)
                 output o[a, b]: integer = quotient * FACTOR";
    // The greater factor needs more digits than a dividend is asked for.
    for factor in [1, 13i128.pow(9)] {
        let source = every_value(-90, 90, &tests.replace("FACTOR", &factor.to_string()));
        let plan = plan_over(13, job(&source), 1);
        let row = |x: i128| (1..=30).map(move |divisor| x.div_euclid(divisor) * factor);
        let expected = shown((-90..=90).flat_map(row));
        for masks in [Masks::Random, Masks::Highest, Masks::Fixed(0), Masks::Fixed(u128::MAX / 7)] {
            assert_eq!(values(&run_under(&plan, masks).outcome, "o"), expected);
        }
    }
}

#[test]
fn a_long_chain_of_divisions_stays_narrow() {
    let source = "input x: integer in 0 .. 1_000_000_000  let v = sum(x)
                  repeat 40 { v = divide(v * 105, 100, 0, floor) }  output o: integer = v";
    let plan = plan(job(source), 1);
    assert!(widest_digit(&plan) <= 12);
    let expected = (0..40).fold(987_654_321, |v: i128, _| v * 105 / 100);
    let outcome = run(&plan, &vec![Some(vec![987_654_321])], &Setup::default()).outcome;
    assert_eq!(values(&outcome, "o"), shown([expected]));
}

#[test]
fn comparisons_are_exact_at_the_ends_of_each_precision() {
    let most = |digits: u32| 65521i128.pow(digits - 1) * (65521 - 4096) / 2 - 1;
    let most_if_narrow = |digits: u32| 65521i128.pow(digits - 1) * (65521 - 8192) / 2 - 1;
    let ends = |digits| [most(digits), most_if_narrow(digits), most_if_narrow(digits) + 2];
    let ring = [1, 2, 4, 7].into_iter().flat_map(ends).map(|bound| (bound, ""));
    for (bound, field) in ring.chain([((1 << 125) - 1, ""), ((1 << 59) - 1, "input f: field")]) {
        let source = format!(
            "axis k = 5  input x[k]: integer in -{bound} .. {bound}  {field}  let v = sum(x, bank)
             output sign[k]: integer = v >= 0  output top[k]: integer = v == {bound}
             output ends[k]: integer = abs(v) >= {bound}"
        );
        let plan = plan(job(&source), 1);
        let mut book = vec![-bound, -1, 0, 1, bound];
        book.resize(plan.input_len(), 0);
        let plans = [thrifty(&plan), plan];
        let masks = [Masks::Random, Masks::Highest, Masks::Fixed(0)];
        for (plan, masks) in plans.iter().flat_map(|plan| masks.map(|masks| (plan, masks))) {
            let outcome =
                run(plan, &vec![Some(book.clone())], &Setup { masks, ..Setup::default() }).outcome;
            assert_eq!(values(&outcome, "sign"), shown([0, 0, 1, 1, 1]));
            assert_eq!(values(&outcome, "top"), shown([0, 0, 0, 0, 1]));
            assert_eq!(values(&outcome, "ends"), shown([1, 0, 0, 0, 1]));
        }
    }
}

#[test]
fn every_value_is_rounded_under_the_decimal_mask_and_in_secret() {
    for (output, is_decimal) in [("significant(x, 2)", true), ("significant(x, 2) + 0 * x", false)]
    {
        let source = every_value(-1200, 10_100, &format!("output o[a]: integer = {output}"));
        let plan = plan_over(241, job(&source), 1);
        let decimals = plan.cost().demand.iter().any(|(item, _)| matches!(item, Item::Decimal(_)));
        assert_eq!(decimals, is_decimal);
        for masks in [Masks::Random, Masks::Highest, Masks::Fixed(0)] {
            let expected = shown((-1200..=10_100).map(|x| significant(x, 2)));
            assert_eq!(values(&run_under(&plan, masks).outcome, "o"), expected);
        }
    }
}

/// Whether each digit of these values is as evenly spread as chance has it.
fn looks_uniform(column: &Column) -> bool {
    let prime = column.modulus().prime() as usize;
    column.view().planes().all(|plane| is_even(plane.iter().map(|&digit| digit.into()), prime))
}

/// `x` is also needed at many digits, so an opening that was not cut would show its upper ones.
#[test]
fn all_that_is_opened_before_the_outputs_is_uniform() {
    let source = "axis a = 3000  input v: integer in -50 .. 50  let x = sum(v) + 0 * index(a)
        let y = select(x > 3 and x != 9, x * x, divide(x, 7, 0, floor) * 1_000_000_000_000)
        output o: integer = sum(y * x * x)";
    let plan = plan_over(13, job(source), 1);
    for figure in [-50, 0, 9, 37] {
        let mut steps = run(&plan, &vec![Some(vec![figure])], &Setup::default()).steps;
        assert_eq!(steps.pop().unwrap().iter().map(Column::len).sum::<usize>(), 1, "the output");
        assert!(steps.iter().flatten().all(looks_uniform));
    }
}

#[test]
fn rounding_opens_the_leading_digits_and_nothing_of_the_others() {
    const LEN: usize = 6000;
    let source = "axis a = 6000  input v: integer in 0 .. 999_999  input c: integer in 0 .. 1
        output o[a]: integer = significant(sum(v) + 0 * index(a), 2) when sum(c) == 1";
    let plan = plan_over(241, job(source), 1);
    let last_step =
        |book| run(&plan, &vec![Some(book)], &Setup::default()).steps.pop().unwrap().remove(0);
    // Nines make every borrow pass on, and the leading digit of 1 is the least that must hide them.
    let rows = last_step(vec![199_999, 1]);
    assert!(rows.view().chunks(LEN)[..4].iter().all(|row| looks_uniform(&row.to_column())));
    assert_eq!(rows.part(4 * LEN..6 * LEN).to_i128s().unwrap(), [[9; LEN], [1; LEN]].concat());
    let rows = last_step(vec![40_007, 1]);
    let rows: Vec<Column> = rows.view().chunks(LEN).iter().map(|row| row.to_column()).collect();
    assert!(rows[..3].iter().all(looks_uniform));
    for (row, digit) in rows[3..].iter().zip([0, 4, 0]) {
        assert_eq!(row.to_i128s().unwrap(), [digit; LEN]);
    }
    // Each hidden digit has a random multiple of its own.
    let mut difference = rows[1].clone();
    difference.sub(&rows[2]);
    assert!(looks_uniform(&difference));
    assert!(last_step(vec![40_007, 0]).is_zero(), "a suppressed value was opened");
}

#[test]
fn a_private_output_is_padded_in_every_digit() {
    let source = "axis a = 3000  input v: integer in 0 .. 900
        private output o[bank, a]: integer = v + 0 * index(a)";
    let steps =
        run(&plan_over(13, job(source), 1), &vec![Some(vec![777])], &Setup::default()).steps;
    assert!(steps[0][0].modulus().digits() == 3 && looks_uniform(&steps[0][0]));
}

#[test]
fn the_demand_is_the_same_whatever_is_suppressed_or_out_of_reach() {
    let source = "input v: integer in 0 .. 999  let big = sum(v) > 500
        output far: integer = sum(v) > 5000  output o: integer = significant(sum(v), 1) when big";
    let plan = plan(job(source), 1);
    let lens = |figure| {
        let steps = run(&plan, &vec![figure], &Setup::default()).steps;
        steps
            .iter()
            .map(|step| BTreeMap::from_iter(step.iter().map(|c| (c.modulus(), c.len()))))
            .collect::<Vec<_>>()
    };
    assert_eq!(lens(Some(vec![777])), lens(Some(vec![3])));
    assert_eq!(lens(None), lens(Some(vec![3])));
}

#[test]
fn fifteen_flags_are_opened_in_one_element() {
    for (len, elements) in [(2, 1), (15, 1), (16, 2), (3001, 201)] {
        let source = every_value(0, len - 1, "output o[a]: integer = x != 1");
        let run = run_under(&plan(job(&source), 1), Masks::Random);
        assert_eq!(values(&run.outcome, "o"), shown((0..len).map(|x| x != 1)));
        assert_eq!(run.steps.last().unwrap()[0].len(), elements);
    }
}

/// The flag on the left is known a layer before the comparison on the right ends.
#[test]
fn a_flag_that_comes_early_is_joined_in_a_comparisons_last_round() {
    let holds = [i128::ge, i128::lt];
    for (prime, (operator, holds)) in [13, 241, 65521]
        .into_iter()
        .flat_map(|prime| [">=", "<"].into_iter().zip(holds).map(move |it| (prime, it)))
    {
        let compiled = |expression: &str| {
            let source = format!(
                "axis k = 800  input a[k]: integer in -20 .. 19  input b[k]: integer in 0 .. 3
                 let x = sum(a, bank)  let y = sum(b, bank)  output o[k]: integer = {expression}"
            );
            plan_over(prime, job(&source), 1)
        };
        let alone = format!("x * x * x {operator} index(k) - 400");
        let plan = compiled(&format!("y > 1 and {alone}"));
        assert_eq!(plan.cost().layers, compiled(&alone).cost().layers, "{prime}");
        let x = |k: i128| k * 7 % 40 - 20;
        let y = |k: i128| k / 3 % 4;
        let books = vec![Some((0..800).map(x).chain((0..800).map(y)).collect())];
        let expected = (0..800).map(|k| y(k) > 1 && holds(&x(k).pow(3), &(k - 400)));
        assert_eq!(values(&both_ways(&plan, &books), "o"), shown(expected));
        let setup = Setup { step_bytes: 20_000, restarts: true, ..Setup::default() };
        assert_eq!(run(&plan, &books, &setup).outcome, plan.evaluate(&books));
    }
}

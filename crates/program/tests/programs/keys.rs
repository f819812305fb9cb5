//! The secret axis and `matched`, on real shares with real proofs, against a map.

use crate::examples::example;
use crate::harness::{
    Books, Run, Setup, both_ways, is_accepted, job, pad_seed, plan, rng, run, values,
};
use crate::stock::Masks;
use rand::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_program::keys::{self, MOST_NUMBER as MOST};
use tidewater_program::{Item, Job, Outcome, Plan, Reader, Status, compile, name_readers};

const TOTAL: &str = "private output count[bank, row]: integer = matched(1, row)";
const TOTALS: &str = "private output net[bank, row]: integer = matched(amount, row)
    private output holders[bank, row]: integer = matched(1, row)
    private output shared[bank, row]: integer = matched(amount * (matched(1, row) > 1), row)";

fn source(rows: usize, outputs: &str) -> Job {
    job(&format!("axis row secret {rows}  input amount[row]: integer in -1000 .. 1000\n{outputs}"))
}

/// Blanks, and then few keys: at both ends of the range, and among the polynomials' own points.
pub fn some_numbers(rows: usize, rng: &mut impl Rng) -> Vec<i128> {
    let pool = [1, 2, 3, 4, 5, 17, 1 << 32, MOST - 2, MOST - 1, MOST];
    let keys =
        BTreeSet::from_iter((0..rng.random_range(0..=rows)).map(|_| pool[rng.random_range(0..10)]));
    vec![0; rows - keys.len()].into_iter().chain(keys).collect()
}

fn book(numbers: &[i128], amounts: &[i128]) -> Option<Vec<i128>> {
    Some(amounts.iter().copied().chain(keys::figures(numbers)).collect())
}

/// Runs the plan on shares, and checks that each bank gets what it gets in the clear.
fn on_shares(plan: &Plan, books: &Books, setup: &Setup) -> (Outcome, Run) {
    let (clear, run) = (plan.evaluate(books), run(plan, books, setup));
    assert_eq!(run.outcome.statuses, clear.statuses);
    for bank in 0..plan.banks() {
        let mut own = run.outcome.clone();
        plan.unpad(&mut own, bank, pad_seed(bank));
        for (own, clear) in own.outputs.iter().zip(&clear.outputs) {
            let len = own.values.len() / plan.banks();
            assert_eq!(own.values[bank * len..][..len], clear.values[bank * len..][..len]);
        }
    }
    (clear, run)
}

/// The blank rows have amounts too, as a liar's may. The extreme masks try the test for zero.
#[test]
fn totals_by_key_are_exact() {
    for seed in 0..120 {
        let mut rng = rng(seed);
        let (banks, rows) = (rng.random_range(1..14), rng.random_range(1..10));
        let mut sums = BTreeMap::<i128, (i128, i128)>::new();
        let own = |_| {
            rng.random_bool(0.8).then_some(())?;
            let numbers = some_numbers(rows, &mut rng);
            let amounts = Vec::from_iter((0..rows).map(|_| rng.random_range(-1..=1) * 1000));
            for (&key, amount) in numbers.iter().zip(&amounts).filter(|(key, _)| **key != 0) {
                let sum = sums.entry(key).or_default();
                *sum = (sum.0 + amount, sum.1 + 1);
            }
            book(&numbers, &amounts)
        };
        let books: Books = (0..banks).map(own).collect();
        let masks =
            [Masks::Random, Masks::Highest, Masks::Fixed(0), Masks::Fixed(1)][seed as usize % 4];
        let setup = Setup { masks, seed, ..Setup::default() };
        let (outcome, _) = on_shares(&plan(source(rows, TOTALS), banks), &books, &setup);
        for at in 0..banks * rows {
            let wanted = books[at / rows].as_ref().map(|figures| {
                let (net, holders) =
                    sums.get(&figures[rows + at % rows]).copied().unwrap_or_default();
                [net, holders, if holders > 1 { net } else { 0 }]
            });
            let found = ["net", "holders", "shared"].map(|name| values(&outcome, name)[at]);
            assert_eq!(found, wanted.map_or([None; 3], |all| all.map(Some)), "seed {seed}");
        }
    }
}

/// Repeats would count as several banks, also out of order or round the modulus. The last three would make a value
/// of the product zero.
#[test]
fn a_liars_keys_are_refused_by_the_proof_and_in_the_clear_alike() {
    let plan = plan(source(3, TOTALS), 4);
    let verdicts = |numbers: [i128; 3]| {
        let figures = book(&numbers, &[0; 3]).unwrap();
        (plan.check_figures(&figures).is_ok(), is_accepted(&plan, figures))
    };
    for numbers in [[0, 0, 0], [0, 1, 2], [0, 0, MOST], [1, MOST - 1, MOST]] {
        assert_eq!(verdicts(numbers), (true, true), "{numbers:?}");
    }
    for numbers in [
        [0, 7, 7],
        [7, 8, 7],
        [7, 0, 7],
        [7, 0, 0],
        [MOST, 1, MOST],
        [MOST, 0, MOST],
        [0, MOST, MOST],
        [-1, 0, 5],
        [0, 5, 2 * MOST],
        [0, 5, MOST + 1],
    ] {
        assert_eq!(verdicts(numbers), (false, false), "{numbers:?}");
    }
    assert_eq!(plan.check_figures(&plan.least_figures()), Ok(()));
    let books = vec![book(&[0, 7, 7], &[0; 3]), book(&[0, 0, 7], &[0; 3]), None, None];
    let (outcome, _) = on_shares(&plan, &books, &Setup::default());
    assert_eq!((outcome.statuses[0], values(&outcome, "holders")[5]), (Status::Absent, Some(1)));
}

/// Whether two runs on other stock open no value twice and no zero, but for the padded outputs.
fn opens_only_noise(plan: &Plan, books: &Books, masks: Masks) -> bool {
    let with = |seed| {
        let setup = Setup { seed, masks, restarts: true, step_bytes: 1 << 12, ..Setup::default() };
        on_shares(plan, books, &setup).1
    };
    let (one, other) = (with(1), with(2));
    assert_eq!(one.outcome, other.outcome);
    let opened = [one.opened(), other.opened()].concat();
    let distinct = BTreeSet::from_iter(&opened);
    distinct.len() == opened.len() - plan.output_len() && !distinct.contains(&0)
}

#[test]
fn keys_show_in_nothing_that_is_opened() {
    let plan = plan(
        source(5, "private output hit[bank, row]: integer = abs(matched(amount, row)) > 10"),
        7,
    );
    let alike = vec![book(&[0, 0, 0, 1, 2], &[0; 5]); 7];
    let apart =
        Vec::from_iter((1..8).map(|bank| book(&[1, 2, 3, 4, 5].map(|at| 5 * bank + at), &[3; 5])));
    for books in [&alike, &apart, &vec![book(&[0; 5], &[0; 5]); 7]] {
        assert!(opens_only_noise(&plan, books, Masks::Random));
    }
    assert!(!opens_only_noise(&plan, &apart, Masks::ZeroAt(0)), "the check misses a planted zero");
}

/// One of these places is the first mask of each inverse, and another is its second.
#[test]
fn a_mask_that_is_zero_changes_no_total() {
    let plan = plan(source(2, TOTALS), 2);
    let books = vec![book(&[3, 4], &[10, 20]), book(&[4, 5], &[300, 400])];
    for place in 0..60 {
        let (outcome, _) =
            on_shares(&plan, &books, &Setup { masks: Masks::ZeroAt(place), ..Setup::default() });
        assert_eq!(values(&outcome, "net"), [10, 320, 320, 400].map(Some));
    }
}

fn digits(plan: &Plan) -> u64 {
    plan.cost().multiplications_by_kind()["digits"]
}

/// Runs tests of one bank's amounts within these bounds, in a program with secret keys.
fn assert_tests(low: i128, high: i128, amounts: &[i128], than: i128, setup: &Setup) -> Plan {
    let source = format!(
        "axis row secret 1  input listed[row]: integer in 0 .. 1  axis k = {}
         input amount[k]: integer in {low} .. {high}  let x = sum(amount, bank)
         output reaches[k]: integer = x >= {than}  output equals[k]: integer = x == {than}",
        amounts.len()
    );
    let plan = plan(job(&source), 1);
    let outcome = run(&plan, &vec![book(&[0], &[&[0], amounts].concat())], setup).outcome;
    for (at, &x) in amounts.iter().enumerate() {
        let found = ["reaches", "equals"].map(|name| values(&outcome, name)[at]);
        assert_eq!(found, [x >= than, x == than].map(|is| Some(is.into())), "{x} and {than}");
    }
    plan
}

/// The degrees lie round each power of two, where the polynomial is cut another way. Past 256 it is a comparison.
#[test]
fn a_small_value_is_tested_rightly_at_each_degree() {
    for degree in (1..=9).chain((4..=8).flat_map(|bits| [-1, 0, 1].map(|by| (1 << bits) + by))) {
        for low in [0, -degree / 2, -degree] {
            let amounts = Vec::from_iter(low..=low + degree);
            for than in [low + 1, low + degree / 2, low + degree] {
                let plan = assert_tests(low, low + degree, &amounts, than, &Setup::default());
                let has_digits = plan.cost().multiplications_by_kind().contains_key("digits");
                assert_eq!(has_digits, degree > 256, "{degree}");
            }
        }
    }
}

/// Each distance from the threshold puts the decision in another leaf of the mask. The range is the widest.
#[test]
fn a_large_value_is_compared_rightly_in_each_narrow_leaf() {
    let (low, high) = (-(1 << 59), (1 << 59) - 2);
    let tops = (0..8).map(|top| Masks::Fixed(top << 58));
    let masks = tops.chain([Masks::Highest, Masks::Fixed((1 << 58) - 1)]).chain([Masks::Random; 6]);
    for (seed, masks) in (0..).zip(masks) {
        for than in [low + 1, -1, 0, 1 << 31, high] {
            let near = (0..61).flat_map(|bit| [than - (1 << bit), than + (1 << bit)]);
            let amounts = Vec::from_iter(near.chain([than]).map(|x: i128| x.clamp(low, high)));
            let plan =
                assert_tests(low, high, &amounts, than, &Setup { masks, seed, ..Setup::default() });
            assert!(plan.cost().demand.get(Item::NarrowDigit(plan.base())) > 0);
        }
    }
}

/// Such a test is a polynomial, which takes no mask of digits.
#[test]
fn a_count_of_holders_is_tested_rightly_at_each_value() {
    let outputs = "let count = matched(1, row)
        private output many[bank, row]: integer = count >= 3
        private output two[bank, row]: integer = count == 2
        private output near[bank, row]: integer = abs(count - 4) < 2";
    for banks in [1, 2, 7, 8, 33, 100] {
        let plan = plan(source(1, outputs), banks);
        assert_eq!(digits(&plan), digits(&self::plan(source(1, TOTAL), banks)));
        for count in 1..=banks {
            let books = Vec::from_iter((0..banks).map(|bank| book(&[(bank < count).into()], &[0])));
            let outcome = match count == 3 {
                true => on_shares(&plan, &books, &Setup::default()).0,
                false => plan.evaluate(&books),
            };
            let found = ["many", "two", "near"].map(|name| values(&outcome, name)[0].unwrap() == 1);
            assert_eq!(found, [count >= 3, count == 2, (3..=5).contains(&count)]);
        }
    }
}

#[test]
fn a_bank_may_sum_along_its_own_keys() {
    let outputs = "output doubles: integer = sum(matched(1, row) > 1)
        output alone: integer = sum(matched(1, row) < 2)  output all: integer = sum(amount)";
    let books = vec![book(&[0, 3, 4], &[0, 1, 2]), book(&[0, 0, 4], &[0, 0, 5])];
    let outcome = both_ways(&plan(source(3, outputs), 2), &books);
    // The blank rows are among those that have under two holders.
    assert_eq!(
        ["doubles", "alone", "all"].map(|name| values(&outcome, name)[0]),
        [2, 4, 8].map(Some)
    );
}

fn with_supervisor(mut job: Job) -> Job {
    job.source.insert_str(0, "reader supervisor  ");
    name_readers(&mut job, &[Reader { name: "supervisor".into(), ..crate::readers::reader(1) }]);
    job
}

const NAMED: &str =
    "output named[bank, row]: integer = (matched(1, row) > 1) * key(row) to supervisor";

#[test]
fn a_reader_gets_the_numbers_of_the_keys_that_were_hit() {
    let plan = plan(with_supervisor(source(2, NAMED)), 2);
    let books = vec![book(&[3, MOST], &[0; 2]), book(&[0, MOST], &[0; 2])];
    let wanted = [0, MOST, 0, MOST];
    assert_eq!(plan.evaluate_parts(&books, &[])[0][0].values, wanted.map(Some));
    let run = run(&plan, &books, &Setup::default());
    assert_eq!(run.parts[0][0].to_i128s().unwrap(), wanted);
    assert!(run.outcome.outputs.len() == 1 && keys::has_present_cleaning(&run.outcome));
    assert_eq!(plan.unaggregated(), ["named"]);
}

#[test]
fn only_matched_crosses_banks_and_nothing_goes_by_position() {
    const CROSSES: &str = "only matched(value, row)";
    const POSITIONS: &str = "its positions mean nothing";
    const PUBLIC: &str = "no parameter, map or twin";
    for (lines, cause) in [
        ("let v = sum(amount, bank)", CROSSES),
        ("let v = dot(amount, counted, bank)", CROSSES),
        ("let v = max(amount, bank)", CROSSES),
        ("let v = median(amount, bank)", CROSSES),
        ("let v = rank(amount, bank)", CROSSES),
        ("let v = cumsum(amount, bank)", CROSSES),
        ("let v = amount[bank = 0]", CROSSES),
        ("let v = swap(amount * swap(counted))", CROSSES),
        ("let v = spread(amount, lane)", CROSSES),
        ("let v = spread(counted, row)", CROSSES),
        ("let v = sum(amount, next)", CROSSES),
        ("let v = amount[next]", CROSSES),
        ("function f(x, over) = rank(x, over)  let v = f(amount, bank)", CROSSES),
        ("let v = amount * index(row)", POSITIONS),
        ("let v = amount[row = 0]", POSITIONS),
        ("let v = cumsum(amount, row)", POSITIONS),
        ("let v = rename(amount, row, lane)", POSITIONS),
        ("input x[lane]: integer in 0 .. 1  let v = rename(x, lane, row)", POSITIONS),
        ("axis twin = row", PUBLIC),
        ("param p[row]: integer", PUBLIC),
        ("map m: row -> lane", PUBLIC),
        ("map m: lane -> row", PUBLIC),
        ("axis other secret 3", "at most one secret axis"),
        ("input x[row]: integer in 1 .. 5", "must allow 0"),
        ("input x[row]: integer in 0 .. 5 required", "cannot be `required`"),
        ("axis filer  input x[row] from filer: integer in 0 .. 5", "no filers"),
        ("keep for 2 days  keep k: integer = sum(amount)", "neither keeps nor reads"),
        ("kept k: integer", "neither keeps nor reads"),
        ("output p[bank, row]: integer = matched(1, row)", "only a private output or a reader's"),
        ("let v = matched(amount, lane)", "`lane` is not secret"),
        ("let v = matched(amount * index(lane), row)", "sum along `lane` first"),
        ("let v = matched(amount * 1_000_000_000_000_000, row)", "below 2^60"),
        ("private output p[bank, row]: integer = key(row)", "a reader's output"),
        ("output r: integer = 1 to supervisor  let v = key(row)", "a reader's output"),
    ] {
        let lines = format!(
            "axis lane = 3  map next: bank -> bank  {lines}  output o: integer = sum(amount)"
        );
        let mut job = with_supervisor(source(3, &lines));
        job.maps.insert("next".into(), vec![1, 0]);
        let found = compile(job.into(), 2).err().map(|error| error.cause).unwrap_or_default();
        assert!(found.contains(cause), "{lines}: {found}");
    }
    let unlisted = job("axis row secret 3  input x: integer in 0 .. 1  output o: integer = sum(x)");
    assert!(compile(unlisted.into(), 2).unwrap_err().cause.contains("no bank could list a key"));
}

#[test]
fn the_summary_says_what_a_guess_can_learn() {
    let said = [
        "any key that it can guess",
        "may show its figure",
        "may be negative",
        "can work out these keys",
    ];
    for (output, wanted) in [
        (
            "private output o[bank, row]: integer = matched(1, row) >= 3",
            [true, false, false, false],
        ),
        (
            "private output o[bank, row]: integer = matched(abs(amount), row)",
            [true, true, false, false],
        ),
        (
            "private output o[bank, row]: integer = matched(amount, row) > 5",
            [true, false, true, false],
        ),
        (
            "output o: integer = sum(amount) when sum(matched(1, row)) > 9",
            [true, true, false, false],
        ),
        ("private output o[bank, row]: integer = amount", [false; 4]),
        (NAMED, [true, false, false, true]),
    ] {
        let summary = plan(with_supervisor(source(10, output)), 7).explain();
        assert_eq!(said.map(|text| summary.contains(text)), wanted, "{summary}");
    }
}

#[test]
fn the_shipped_programs_cost_what_the_manual_says_and_have_one_warning() {
    let mut clients = example("large-clients");
    clients.params.insert("floor".into(), vec![100_000_000_000]);
    for (job, gigabytes, layers) in
        [(example("mules"), 2.8, 85), (example("invoices"), 2.8, 85), (clients, 30.5, 97)]
    {
        let plan = plan(job, 100);
        let found = (plan.footprint().sent as f64 / 1e9, plan.cost().layers);
        assert!(found.0 <= gigabytes && found.1 <= layers, "{found:?}");
        assert!(plan.footprint().memory < 5_000_000_000);
        assert!(
            matches!(&plan.warnings()[..], [only] if only.contains("any key that it can guess"))
        );
    }
    let summary = plan(example("mules"), 100).explain();
    assert!(
        summary
            .contains("Among 100000 keys, two are taken for one with a chance of 1 in 230 million")
    );
}

/// The dearest use of one total is to compare its size, which takes a mask of its own.
#[test]
fn signed_totals_of_ten_thousand_keys_stay_within_their_budget() {
    let source = "axis party secret 10000  input amount[party]: integer gross 5_000_000_000_000_000
        private output breach[bank, party]: integer = abs(matched(amount, party)) > 100_000_000";
    let plan = plan(job(source), 100);
    let (footprint, layers) = (plan.footprint(), plan.cost().layers);
    assert!(footprint.sent <= 38_000_000_000 && footprint.memory <= 5_000_000_000 && layers <= 93);
}

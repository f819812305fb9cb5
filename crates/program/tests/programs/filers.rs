//! Inputs from filers, and the clearing job with a register.

use crate::harness::{Books, Setup, job, pad_seed, plan, rng, run, shown, values};
use rand::Rng;
use tidewater_base::{Digest, PublicKey};
use tidewater_oracle::{Clearing, Level};
use tidewater_program::library::{
    Disclosure, FILER_GROSS_BOUND, GROSS_BOUND, clearing, with_filers,
};
use tidewater_program::{Filer, Job, Outcome, Plan, compile, limits::MAX_SEATS};

pub fn register(seats: usize) -> Vec<Filer> {
    let filer = |seat| Filer { name: format!("f {seat}"), key: PublicKey(Digest::of("", &seat).0) };
    (0..seats).map(filer).collect()
}

pub fn with_seats(source: &str, seats: usize) -> Job {
    let labels = register(seats).iter().map(Filer::to_string).collect();
    Job { axes: [("filer".into(), labels)].into(), ..job(source) }
}

pub fn clearing_plan(level: Disclosure, banks: usize, group_of: &[u32], seats: usize) -> Plan {
    let labels = |count: usize| (0..count).map(|label| label.to_string()).collect();
    let groups = *group_of.iter().max().unwrap() as usize + 1;
    let limits = vec![1000; group_of.len()];
    let job = clearing(level, labels(group_of.len()), labels(groups), group_of.into(), limits);
    plan(with_filers(job, level, &register(seats)), banks)
}

/// The outcome, once the cleartext evaluator and the machine agree on it.
fn both_ways(plan: &Plan, books: &Books, filed: &[Vec<i128>]) -> Outcome {
    let outcome = run(plan, books, &Setup { filed: filed.into(), ..Setup::default() }).outcome;
    assert_eq!(outcome, plan.evaluate_with_filers(books, filed));
    outcome
}

#[test]
fn the_clearing_job_counts_filers_at_every_level_and_none_that_is_out_of_range() {
    let group_of = Vec::from_iter((0..120).map(|cell| cell % 24));
    let mut rng = rng(1);
    let mut book = |most: i128| {
        let sizes = Vec::from_iter((0..24).map(|_| most >> rng.random_range(0..3)));
        let figure = |group: &u32| rng.random_range(0..=sizes[*group as usize]);
        Vec::from_iter(group_of.iter().map(figure))
    };
    let books: Books = (0..7).map(|_| Some(book(200))).collect();
    let mut filed = Vec::from_iter([900, 50, 2000].map(&mut book));
    filed[2][7] = FILER_GROSS_BOUND + 1;
    let mut night = Clearing::new(group_of.iter().map(|group| (*group as usize, 1000)));
    books.iter().flatten().for_each(|book| night.count(book));
    filed[..2].iter().for_each(|book| night.count_filer(book));
    for level in Disclosure::ALL {
        let outcome = both_ways(&clearing_plan(level, 7, &group_of, 50), &books, &filed);
        let expected = night.columns(Level::named(&level.to_string()), 2);
        assert_eq!(outcome.outputs.len(), expected.len());
        for column in expected {
            let name = format!("{}.{}", column.table, column.name);
            assert_eq!(values(&outcome, &name), column.values, "{name} at {level}");
        }
    }
}

/// The filers could then subtract their own figures, and read the bank's.
#[test]
fn filers_that_dilute_a_dominant_bank_do_not_show_its_group() {
    let plan = clearing_plan(Disclosure::Groups, 7, &[0], 20);
    let night = |largest: i128, filed: &[Vec<i128>]| {
        let books = [largest, 10, 10, 10, 10, 10, 10].map(|figure| Some(vec![figure])).into();
        let outcome = both_ways(&plan, &books, filed);
        ["groups.net", "groups.sum_squares"].map(|name| values(&outcome, name)[0].is_some())
    };
    assert_eq!(night(10, &[]), [true, true]);
    assert_eq!(night(10, &[vec![1000]]), [false, false]);
    assert_eq!(night(1000, &vec![vec![1000]; 20]), [false, false]);
    assert_eq!(night(60, &vec![vec![60]; 20]), [true, false]);
}

#[test]
fn a_full_register_at_its_bounds_is_exact_beside_a_private_output() {
    let source = "axis filer
                  input own: integer in 0 .. 9
                  input held from filer: integer in -900_000_000_000 .. 900_000_000_000
                  let pool = sum(held, filer)
                  output count: integer = sum(held * 0 + 1, filer)
                  private output scaled[bank]: integer = own * pool";
    let plan = plan(with_seats(source, MAX_SEATS), 4);
    let books = vec![Some(vec![9]), None, Some(vec![1]), Some(vec![0])];
    let outcome = plan.evaluate_with_filers(&books, &vec![vec![-900_000_000_000]; MAX_SEATS]);
    let pool = -900_000_000_000 * MAX_SEATS as i128;
    assert_eq!(values(&outcome, "count"), shown([MAX_SEATS as i128]));
    assert_eq!(outcome.own_rows(0), [shown([9 * pool])]);
    // The shares of the sum have room for it too.
    let widest = plan.for_filers().unwrap().totals().iter().map(|it| it.modulus.digits()).max();
    assert!(65521f64.powi(widest.unwrap() as i32) > 2.0 * 9.0 * -pool as f64);
    let setup = Setup { filed: vec![vec![5], vec![0]], ..Setup::default() };
    let mut outcome = run(&plan, &books, &setup).outcome;
    plan.unpad(&mut outcome, 0, pad_seed(0));
    assert_eq!(values(&outcome, "count"), shown([2]));
    assert_eq!(values(&outcome, "scaled"), [Some(45), None, None, None]);
}

#[test]
fn the_default_level_compiles_for_a_hundred_banks_and_a_full_register() {
    let plan = clearing_plan(Disclosure::Groups, 100, &[0, 0, 1], MAX_SEATS);
    let filers = plan.for_filers().unwrap();
    assert_eq!(plan.inputs()[0].gross, Some(GROSS_BOUND));
    assert_eq!(filers.inputs()[0].gross, Some(FILER_GROSS_BOUND));
    let summary = plan.explain();
    assert!(summary.contains("Each of up to 65536 filers submits:\n  held[cell: 3]"), "{summary}");
    assert!(summary.contains("every counted bank, and of whichever filers are counted"));
    assert!(summary.contains("A sum over filers is no aggregate"));
}

#[test]
fn only_a_sum_leaves_the_filers() {
    let head = "axis filer axis k = 3 input a[k]: integer in 0 .. 9
                input b[k] from filer: integer in 0 .. 9\n";
    let alone = "must be able to work this out alone";
    let along = "no array has the axis `filer`";
    for (tail, cause) in [
        ("output o[k]: integer = b", alone),
        ("output o[k]: integer = sum(sum(a * b, bank), filer)", alone),
        ("output o[k]: integer = sum(b * sum(a, bank), filer)", alone),
        ("output o[k]: integer = sum(b * sum(b, filer), filer)", alone),
        ("output o[k]: integer = sum(b * counted[bank = 0], filer)", alone),
        ("output o[k]: integer = sum(significant(b, 1), filer)", alone),
        ("output o[k]: integer = sum(b, filer) when b > 1", "an axis that the output lacks"),
        ("output o[k]: integer = sum(b, bank)", "no axis `bank`"),
        ("output o[k]: integer = sum(sum(a, bank), filer)", "no input of the filers"),
        ("output o[k]: integer = sum(a, bank)", "no output depends on the filers"),
        ("output o[k]: integer = max(b, filer)", along),
        ("output o[k]: integer = sum(rank(b, filer), filer)", along),
        ("output o[k]: integer = b[filer = 0]", along),
        ("output o[k]: integer = sum(b * index(filer), filer)", along),
        ("private output o[filer, k]: integer = b", along),
        ("param p[filer]: integer", along),
    ] {
        let error = compile(with_seats(&format!("{head}{tail}"), 3).into(), 4).unwrap_err();
        assert!(error.to_string().contains(cause), "{tail}: {error}");
    }
}

#[test]
fn a_register_has_distinct_names_and_keys_and_a_limit() {
    let source = "axis filer input a: integer in 0 .. 1 input b from filer: integer in 0 .. 1
                  output o: integer = sum(a) + sum(b)";
    let refusal = |labels: Vec<String>| {
        let job = Job { axes: [("filer".into(), labels)].into(), ..job(source) };
        compile(job.into(), 4).unwrap_err().to_string()
    };
    let [one, two] = [0, 1].map(|seat| register(2)[seat].key);
    assert!(refusal(vec![format!("a {one}"), format!("a {two}")]).contains("the name of"));
    assert!(refusal(vec![format!("a {one}"), format!("b {one}")]).contains("the key of"));
    assert!(refusal(vec!["a".into()]).contains("64 hexadecimal digits"));
    let crowd = register(MAX_SEATS + 1).iter().map(Filer::to_string).collect();
    assert!(refusal(crowd).contains("1 to 65536 filers"));
}

#[test]
fn without_an_input_from_filers_their_axis_is_like_any_other() {
    let source = "axis filer = 2 input a[filer]: integer in 0 .. 9
                  output o[filer]: integer = sum(a, bank)";
    assert!(plan(job(source), 4).for_filers().is_none());
}

/// A filer shares its rows as they are, so the proof ties each to its figures.
#[test]
fn a_filers_rows_may_be_broadcast_shifted_repeated_or_without_claims() {
    for (kind, output) in [("integer in -9 .. 9", "integer"), ("field", "field")] {
        let source = format!(
            "axis filer  axis k = 5  axis w = 300
             input own: {kind}  input x[k] from filer: {kind}  input unread from filer: {kind}
             output a[k, w]: {output} = sum(x * index(w), filer)
             output b[k]: {output} = sum(x + 7, filer) * 1_000_000_000 + sum(x, filer)
             output c: {output} = sum(x[k = 2], filer) + sum(sum(x, k), filer)"
        );
        let plan = plan(with_seats(&source, 3), 4);
        let theirs = plan.for_filers().unwrap();
        assert!(theirs.shared() == theirs.totals() && theirs.sizes().is_some());
        let filed = [vec![1, 2, 3, 4, 5, 6], vec![9, 0, 1, 0, 0, 0]];
        let outcome = both_ways(&plan, &vec![Some(vec![1]); 4], &filed);
        assert_eq!(values(&outcome, "c"), shown([4 + 25]));
    }
}

//! What a job must meet before a new use, and what an old result's job need not.

use crate::harness::job;
use tidewater_program::{
    Allowance, Job, Plan, admit, compile, declarations, name_members, without_undeclared,
};

fn names(list: &str) -> Vec<String> {
    list.split(',').map(Into::into).collect()
}

pub fn admitted(job: &Job) -> Result<Plan, String> {
    admit(job.clone().into(), &names("a,b,c,d"), Allowance::default()).map_err(|error| error.cause)
}

/// Asserts that a job is refused, though it still compiles, as its results must still open.
#[track_caller]
pub fn assert_refused(job: &Job, cause: &str) {
    let refusal = admitted(job).unwrap_err();
    assert!(refusal.contains(cause), "{refusal}");
    compile(job.clone().into(), 4).unwrap();
}

fn with_axis(mut job: Job, axis: &str, labels: &str) -> Job {
    job.axes.insert(axis.into(), names(labels));
    job
}

const CELLS: &str = "axis cell  axis twin = cell  axis day = 2
    input x[cell]: integer in 0 .. 9  output o[cell]: integer = sum(x, bank)";

#[test]
fn a_job_has_only_what_its_program_takes() {
    let plain = with_axis(job(CELLS), "cell", "x,y");
    let fingerprint = compile(plain.clone().into(), 4).unwrap().fingerprint();
    assert_eq!(admitted(&plain).unwrap().fingerprint(), fingerprint);
    assert_eq!(without_undeclared(&plain), None);
    admitted(&with_axis(plain.clone(), "twin", "x,y")).unwrap();
    let axes = ["bank", "peer", "day", "filer", "x"];
    let mut padded = Vec::from(axes.map(|axis| with_axis(plain.clone(), axis, "a,b,c,d")));
    padded.push(Job { maps: [("cell".into(), vec![9])].into(), ..plain.clone() });
    padded.push(Job { params: [("x".into(), vec![])].into(), ..plain.clone() });
    for job in padded {
        assert_refused(&job, "which the program does not take");
        assert_eq!(without_undeclared(&job).as_ref(), Some(&plain));
    }
}

#[test]
fn labels_are_such_as_a_file_could_give() {
    let cells = |labels: &str| with_axis(job(CELLS), "cell", labels);
    admitted(&cells(&"x".repeat(256))).unwrap();
    assert_refused(&cells(&"x".repeat(257)), "longer than 256");
    assert_refused(&cells("x,y,x"), "\"x\" is listed twice");
    assert_refused(&cells("x,\u{1b}[2J"), "control character");
    assert_refused(&cells("x,"), "is blank");
    let buckets = job("axis bucket  axis day = 2  input x[day, bucket]: integer in 0 .. 9
                       output o: integer = sum(x, bank, day, bucket)");
    admitted(&with_axis(buckets.clone(), "bucket", "x,")).unwrap();
    assert_refused(&with_axis(buckets, "bucket", "x,,"), "listed twice");
}

#[test]
fn a_filers_key_does_not_count_towards_its_label() {
    let filers =
        job("axis filer  input x: integer in 0 .. 9  input y from filer: integer in 0 .. 9
                      output o: integer = sum(x, bank) + sum(y, filer)");
    let named = |len| {
        with_axis(filers.clone(), "filer", &format!("{} {}", "f".repeat(len), "07".repeat(32)))
    };
    admitted(&named(256)).unwrap();
    assert_refused(&named(257), "longer than 256");
}

#[test]
fn each_bank_deals_something() {
    assert_refused(&job("output o: integer = 7"), "give them an input");
    assert_refused(&job("output o: integer = sum(counted)"), "give them an input");
    admitted(&job("private output o[bank]: integer = counted")).unwrap();
    admitted(&job("input x: integer in 0 .. 1  output o: integer = 7")).unwrap();
}

#[test]
fn a_table_over_the_members_names_them() {
    for table in ["param p[bank]: integer", "param p[peer]: integer", "map p: day -> bank"] {
        let source =
            format!("axis day = 4  {table}  input x: integer in 0 .. 1  output o: integer = 7");
        let declared = declarations(&source).unwrap();
        let mut job = job(&source);
        job.params.extend(declared.params.iter().map(|_| ("p".into(), vec![0; 4])));
        job.maps.extend(declared.maps.iter().map(|_| ("p".into(), vec![0; 4])));
        assert_refused(&job, "`p` does not say which members");
        for others in ["a,c,d,e", "b,a,c,d", "a,b,c"] {
            name_members(&mut job, &declared, &names(others));
            assert_refused(&job, "`p` was given for other members");
        }
        name_members(&mut job, &declared, &names("a,b,c,d"));
        admitted(&job).unwrap();
        assert_eq!(without_undeclared(&job), None);
    }
}

#[test]
fn compiling_a_new_job_has_a_budget() {
    let ranks = |cells, turns| {
        job(&format!(
            "axis cell = {cells}  input x[cell]: integer in 0 .. 1000  let net = sum(x, bank)
             repeat {turns} {{ let place = rank(net, cell) }}  output o: integer = sum(net)"
        ))
    };
    let dots = job("axis i = 1000  axis j = 1000  axis k = 1000
        input x[i, k]: integer in 0 .. 9  input y[k, j]: integer in 0 .. 9
        let a = sum(x, bank)  let b = sum(y, bank)
        repeat 40000 { let c = dot(a, b, k) }  output o: integer = sum(a)");
    let labels: Vec<_> = (0..100_000).map(|cell| cell.to_string()).collect();
    let searches = job("axis cell  input x[cell]: integer in 0 .. 9
        repeat 50000 { let last = x[\"99999\"] }  output o: integer = sum(x, bank, cell)");
    let searches = with_axis(searches, "cell", &labels.join(","));
    for job in [ranks(11_000, 1), ranks(2000, 50_000), dots, searches] {
        let refusal = admitted(&job).unwrap_err();
        assert!(refusal.contains("would list or search more than"), "{refusal}");
    }
    admitted(&ranks(2000, 3)).unwrap();
}

#[test]
fn the_work_of_a_product_of_matrices_counts_its_terms() {
    let dots = job("axis i = 500  axis j = 500  axis k = 500
        input x[i, k]: integer in 0 .. 9  let a = sum(x, bank)
        output o[i, j]: integer = dot(a, index(k) + index(j), k)");
    assert!(admitted(&dots).unwrap().footprint().work > 500 * 500 * 500);
}

/// The whole proof of the gross would take a few thousand of the positions, if they counted. The first
/// loop is within the limit only without those.
#[test]
fn near_the_limit_on_positions_no_plan_is_admitted_but_the_one_that_runs() {
    let looping = |turns: usize| {
        job(&format!(
            "axis k = 200  input x[k]: integer gross 1000  let a = sum(x, bank)
             let r = a  repeat 1100 {{ r = rank(a, k) }}
             let third = sum(index(k) == 7)
             let b = a[k = 0]  repeat {turns} {{ b = a[k = third] }}
             output o[k]: integer = a"
        ))
    };
    let within = looping(7020);
    let runs = compile(within.clone().into(), 4).unwrap();
    assert_eq!(admitted(&within).unwrap().fingerprint(), runs.fingerprint());
    assert_refused(&looping(7500), "more than 134217728 positions");
}

#[test]
fn shares_that_no_link_could_queue_are_not_admitted() {
    let long = |len: usize, author: &str| {
        let source = format!(
            "axis filer  axis k = {len}  input own: integer in 0 .. 1
             input x[k] {author}: integer gross 9_000_000_000_000_000
             output o[k]: integer = sum(x, {})",
            if author.is_empty() { "bank" } else { "filer" }
        );
        let register = crate::filers::register(1).iter().map(ToString::to_string).collect();
        Job { axes: [("filer".into(), register)].into(), ..job(&source) }
    };
    admitted(&long(9_000_000, "from filer")).unwrap();
    assert_refused(&long(10_000_000, "from filer"), "and the limit is 448");
    // A bank's shares travel in pieces.
    admitted(&long(16_000_000, "")).unwrap();
}

/// The products alone would fit.
#[test]
fn the_copies_of_broadcast_factors_count_towards_a_books_limit() {
    let outer = |len: usize| {
        job(&format!(
            "axis j = 4000  axis k = {len}
             input x[j]: integer in 0 .. 9  input y[k]: integer in 0 .. 9
             output o: integer = sum(x * y) * 1_000_000_000_000_000_000_000_000_000"
        ))
    };
    admitted(&outer(4000)).unwrap();
    assert_refused(&outer(8000), "and the limit is 1024");
}

//! Releases that agree on a plan's fingerprint must evaluate it alike, or they would put one item of
//! stock on different gates.

use crate::harness::{Books, Setup, job, plan, run};
use tidewater_base::Digest;
use tidewater_program::{Allowance, Plan, compile_within};

fn assert_pinned(plan: &Plan, books: &Books, step_bytes: usize, pinned: [&str; 2]) {
    let opened = run(plan, books, &Setup { step_bytes, ..Setup::default() }).steps;
    assert_digests([plan.fingerprint(), Digest::of("test opened", &opened)], pinned);
}

fn assert_digests(digests: [Digest; 2], pinned: [&str; 2]) {
    assert_eq!(
        digests.map(|digest| format!("{digest:?}")),
        pinned,
        "if only the second differs, raise REVISION in plan.rs; then update both"
    );
}

#[test]
fn what_is_opened_changes_only_with_the_fingerprint() {
    let source = "axis k = 130
                  input x[k]: integer gross 1000
                  let net = sum(x, bank)
                  let size = sum(abs(x), bank)
                  output big[k]: integer = abs(net) * size > net * net";
    let books = vec![Some(vec![3; 130]), Some(vec![-5; 130])];
    assert_pinned(&plan(job(source), 2), &books, 16 << 10, ["6d7ae94a", "08723573"]);
}

/// The agenda's own numbers, which no [`Pace`](tidewater_program::Pace) names, bind only here: the
/// size of a task in a large step, and the count of steps in flight among small ones.
#[test]
fn how_a_wide_gate_is_cut_changes_only_with_the_fingerprint() {
    let source = "axis k = 5000
                  input x[k]: integer in -1_000_000 .. 1_000_000
                  output up[k]: integer = sum(x, bank) > 7";
    let plan = plan(job(source), 2);
    let books = vec![Some(vec![3; 5000]), None];
    let opened = [1 << 20, 8 << 10].map(|step_bytes| {
        run(&plan, &books, &Setup { step_bytes, abreast: 64, ..Setup::default() }).steps
    });
    assert_digests(
        [plan.fingerprint(), Digest::of("test opened", &opened)],
        ["42078854", "05c32176"],
    );
}

/// Two groups are in hand at once, and each takes several draws.
#[test]
fn which_bundle_hides_what_changes_only_with_the_fingerprint() {
    let source = "axis k = 130
                  input a[k]: field  input b[k]: field
                  let x = sum(a, bank)  let y = sum(b, bank)
                  output o: field = sum(x * x * x + y * y * y)";
    let allowance = Allowance { least_saving: 0, ..Allowance::default() };
    let plan = compile_within(job(source).into(), 2, allowance).unwrap();
    assert_eq!(crate::bundles::bundles(&plan).unwrap().1, 2 * 130);
    assert_pinned(&plan, &vec![Some((0..260).collect()), None], 2 << 10, ["d7266a96", "cfe2de83"]);
}

/// The head starts decide which screens are put off. Here the first has its stock, and the second has not.
#[test]
fn the_order_behind_screens_changes_only_with_the_fingerprint() {
    let book = [vec![40; 3], vec![0; 61], vec![9; 400]].concat();
    let plan = crate::screens::nested(400);
    assert_pinned(&plan, &vec![Some(book), None], 1000, ["7053f553", "8e3cf253"]);
}

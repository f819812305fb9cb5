//! Programs that must be refused, quickly and with their line.

use crate::harness::{job, rng};
use rand::Rng;
use tidewater_program::library::{EXAMPLES, yardstick};
use tidewater_program::{compile, declarations};

const PRELUDE: &str = "axis k = 3\ninput x[k]: decimal(2) in -10 .. 10\n";

fn refusal(source: &str) -> String {
    compile(job(source).into(), 4).unwrap_err().to_string()
}

#[test]
fn overflow_is_refused_with_the_line_and_the_range() {
    let source = "input x: integer in -5 .. 1_000_000_000_000_000\nlet square = x * x\noutput o: integer = sum(square * x)";
    assert_eq!(
        refusal(source).lines().next().unwrap(),
        "line 3: this could overflow: it ranges from -5.00e30 to 1.00e45 units of its last decimal \
         place, and the limit is ±8.51e37; tighten the inputs' bounds (column 25)"
    );
}

#[test]
fn mistakes_name_their_line_and_cause() {
    for (line, cause) in [
        ("output o: integer = y", "`y` is not defined"),
        ("output o: decimal(2) = sum(x, k)", "axes are [bank]"),
        ("output o: integer = sum(x)", "has 2 decimal places"),
        ("output o: field = sum(x > 0)", "type `field`"),
        ("let y = x / 2", "write divide"),
        ("let y = nth(x, k, sum(x > 0))", "k must be a whole number, and public"),
        ("let y = top(x, bank, 1.5)", "k must be a whole number"),
        ("let y = nth(x, k, index(k))", "axis that is being ordered"),
        ("let y = divide(x, 2, 2, nearest)", "the rounding must be"),
        ("let y = select(x, 1, 2)", "must be 0 or 1"),
        ("let y = 0 < x < 1", "do not chain"),
        ("let y = sum(x, peer)", "no axis `peer`"),
        ("let y = abs(x, x)", "write abs(value)"),
        ("let n = 1", "already defined"),
        ("repeat 2 { x = x }", "not defined by `let`"),
        ("input y: integer", "needs bounds"),
        ("input y: integer in 5 .. 9 gross 4", "no choice"),
        ("input y: integer in 0 .. 1.5", "does not fit"),
        ("input y[k, k]: integer gross 5", "twice"),
        ("input y: field  let z = y > 0", "wraps round"),
        ("input y: field  output o: decimal(20) = sum(x)", "has 61"),
        ("param p[k]: integer", "needs 3 values, and the job has 0"),
        ("axis cell", "no labels"),
        ("axis e = 0", "is empty"),
        ("private output o[k]: decimal(2) = sum(x, bank)", "must be `bank`"),
        ("private output o[bank]: decimal(2) = sum(x, k) when counted", "takes no `when`"),
        ("output o: decimal(2) = sum(x) when x > 0", "axis that the output lacks"),
        ("# \u{202e}hidden", "could hide text"),
        ("let y = x", "no output"),
    ] {
        let error = refusal(&format!("{PRELUDE}{line}"));
        assert!(error.starts_with("line 3: ") && error.contains(cause), "{line}: {error}");
    }
}

#[test]
fn every_limit_is_enforced() {
    for (tail, cause) in [
        (" ".repeat(70_000), "longer than 65536"),
        (format!("let y = {}", "(".repeat(30_000)), "nests deeper"),
        (format!("let y = {}x", "-".repeat(30_000)), "nests deeper"),
        (format!("let y = x{}", " + x".repeat(10_000)), "nests deeper"),
        ("repeat 1 {".repeat(5_000), "nests deeper"),
        (format!("let y = {}", "9".repeat(40)), "38 digits"),
        (format!("let {} = 1", "y".repeat(65)), "longer than 64"),
        ("repeat 999999999999 { repeat 999999999999 { } }".into(), "operations"),
        ("let y = x  repeat 999999999 { y = -y }".into(), "operations"),
        ("let y = x  repeat 99 { y = y * 0.01 }".into(), "decimal places"),
        ("axis big = 99999999999".into(), "entries"),
        ("axis big = 60000000  let y = x * index(big)".into(), "entries"),
        ("axis big = 40000000  input y[big]: field  input z[big]: field
              output o: field = sum(y) * sum(z)".into(), "would deal"),
        // Each pair takes two dealt values, which fit, and three products, which do not.
        ("axis i = 5000  axis j = 5000  input y[i]: integer in 0 .. 9  input z[j]: integer in 0 .. 9
              output o: integer = sum(y != z)".into(), "would deal or prove"),
    ] {
        let error = refusal(&format!("{PRELUDE}{tail}"));
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn a_map_past_its_axis_is_refused() {
    let mut job = job("axis a = 2  axis b = 2  map m: a -> b  output o: integer = 1");
    job.maps.insert("m".into(), vec![0, 2]);
    assert!(compile(job.into(), 4).unwrap_err().cause.contains("past the end"));
}

#[test]
fn mutated_programs_are_refused_or_run_without_a_panic() {
    let yardstick = yardstick(4, 12, 3).source;
    let sources = EXAMPLES.map(|example| example.1).into_iter().chain([&*yardstick]);
    let code = |source: &str| {
        source.lines().filter(|line| !line.starts_with('#')).collect::<Vec<_>>().join(" ")
    };
    let spaced: Vec<String> = sources
        .map(|source| code(source).replace('(', " ( ").replace(')', " ) ").replace(',', " , "))
        .collect();
    let extremes =
        ["0", "1", "-", "0.000000000000001", "85070591730234615865843651857942052863", "é"];
    let words: Vec<&str> = spaced
        .iter()
        .flat_map(|source| source.split_whitespace())
        .chain(extremes.repeat(8))
        .collect();
    let mut rng = rng(1);
    let mut compiled = 0;
    for round in 0..20_000 {
        let mut mutant: Vec<&str> = spaced[round % spaced.len()].split_whitespace().collect();
        for _ in 0..rng.random_range(1..3) {
            let at = rng.random_range(0..mutant.len());
            mutant[at] = words[rng.random_range(0..words.len())];
        }
        let mut job = job(&mutant.join(" "));
        job.axes.insert("role".into(), vec!["analyst".into()]);
        let declared = declarations(&job.source);
        if let Some(plan) = compile(job.into(), 4).ok().filter(|plan| plan.input_len() < 100) {
            assert_eq!(declared.as_ref(), Ok(plan.declarations()));
            assert!(plan.explain().contains("Revealed"));
            plan.evaluate(&[Some(vec![1; plan.input_len()])]);
            compiled += 1;
        }
    }
    assert!(compiled > 100, "only {compiled} mutants compiled");
}

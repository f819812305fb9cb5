//! The estimate of what a run takes, against what runs do take.

use crate::clearing::Night;
use crate::harness::{Books, Setup, job, plan, run};
use tidewater_base::codec;
use tidewater_program::library::Disclosure;

#[test]
fn arrays_that_are_held_together_count_together_although_nothing_is_opened() {
    let memory = |last: &str| {
        let arrays: String =
            (2..10).map(|k| format!("let a{k} = x * {k} * index(wide)\n")).collect();
        let source = format!(
            "axis wide = 67108864  input figure: integer in 0 .. 1  let x = sum(figure)\n{arrays}
             output o: integer = sum({last})"
        );
        plan(job(&source), 4).footprint().memory
    };
    let (one, all) = (memory("a2"), memory("a2 + a3 + a4 + a5 + a6 + a7 + a8 + a9"));
    assert!(one > 1 << 30 && all > one + (6 << 29), "{one} {all}");
}

#[test]
fn a_small_job_takes_little_and_says_so() {
    let plan = plan(job("input x: integer in 0 .. 9  output o: integer = sum(x)"), 4);
    assert!(plan.footprint().memory < 150 << 20 && plan.footprint().sent < 2 << 20);
    assert!(
        plan.explain().contains(" MB of memory, ") && plan.explain().contains("at most 0.1 kB")
    );
}

#[test]
fn no_result_is_larger_than_its_estimate() {
    let source = "axis k = 300  input x[k]: integer in -8192 .. 0  input y[k]: integer in 0 .. 1
                  output total[k]: integer = sum(x, bank)
                  private output own[bank, k]: integer = y";
    let wrapping = "axis k = 300  input x[k]: field  output total[k]: field = -sum(x, bank)";
    let book =
        |parts: &[i128]| -> Books { vec![Some(parts.iter().flat_map(|&x| [x; 300]).collect()); 4] };
    let night = Night::random(4, 300, 5, 1);
    let mut cases =
        vec![(plan(job(source), 4), book(&[-8192, 1])), (plan(job(wrapping), 4), book(&[1]))];
    cases.extend(Disclosure::ALL.map(|level| (night.plan(level), night.books.clone())));
    for (plan, books) in cases {
        let actual = codec::encode(&run(&plan, &books, &Setup::default()).outcome).len() as u64;
        let estimate = plan.footprint().result;
        assert!(actual <= estimate && estimate < 3 * actual, "{actual} {estimate}");
    }
}

#[test]
fn a_cold_session_needs_only_the_disk_that_it_keeps() {
    let source = "input x: field\naxis lane = 100000\nlet a = sum(x, bank) + index(lane)\n\
                  repeat 1000 { a = a * a }\noutput o: field = sum(a)\n";
    let plan = plan(job(source), 4);
    let [warm, cold] = [false, true].map(|cold| plan.footprint().when(cold).disk >> 20);
    // A run of it peaked at 790 MiB.
    assert!(warm > 3000 && (790..1200).contains(&cold), "{warm} and {cold}");
    assert!(plan.explain().contains("GB if cold"));
    // Its layers are narrow, so a warm session has no further steps in flight.
    assert_eq!(plan.footprint().memory, plan.footprint().cold_memory);
}

#[test]
fn a_warm_session_needs_memory_for_its_steps_in_flight() {
    let source = "input x: field\naxis lane = 16000000\nlet a = sum(x, bank) + index(lane)\n\
                  output o: field = sum(a * (a + 1))\n";
    let plan = plan(job(source), 4);
    let [warm, cold] = [false, true].map(|cold| plan.footprint().when(cold).memory >> 20);
    // Runs of it peaked at 1,778 MiB with eight steps in flight, and at 1,295 with one.
    assert!(warm >= 1778 && (1295..warm - 400).contains(&cold), "{warm} and {cold}");
}

#[test]
fn a_large_catalogue_counts_towards_the_memory() {
    let memory = |length: usize| {
        let mut job = job("axis cell\ninput x: field\noutput o: field = sum(x, bank)\n");
        job.axes.insert("cell".into(), (0..10_000).map(|at| format!("{at:length$}")).collect());
        plan(job, 4).footprint().memory
    };
    assert!(memory(110) - memory(10) >= 2_000_000);
}

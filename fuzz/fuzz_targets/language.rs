//! The parser and the compiler, and the cleartext evaluator on whatever small program compiles.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tidewater_fuzz::PARTIES;
use tidewater_program::{Declarations, Job, Plan, Status, compile, declarations};

/// The positions on an axis whose length the program leaves open.
const LABELS: usize = 3;
/// Longer axes and programs are compiled but not run.
const MAX_RUN_AXIS: usize = 8;
const MAX_RUN_OPERATIONS: usize = 2000;
/// No public table is made longer, so a program that needs one is refused.
const MAX_TABLE: usize = 4096;

/// A job with whatever public data the source asks for.
fn job(source: &str, declared: &Declarations) -> Job {
    let length = |name: &String| {
        let axis = declared.axes.iter().find(|axis| axis.name == *name);
        axis.map_or(PARTIES, |axis| axis.len.unwrap_or(LABELS)).clamp(1, MAX_TABLE)
    };
    let open_axes = declared.axes.iter().filter(|axis| axis.len.is_none());
    let labels: Vec<_> = (0..LABELS).map(|label| label.to_string()).collect();
    let maps = declared.maps.iter().map(|map| {
        let targets = (0..length(&map.to) as u32).cycle().take(length(&map.from));
        (map.name.clone(), targets.collect())
    });
    let params = declared.params.iter().map(|param| {
        let count = param.axes.iter().fold(1, |count, axis| MAX_TABLE.min(count * length(axis)));
        (param.name.clone(), (0..count as i128).collect())
    });
    Job {
        source: source.to_owned(),
        axes: open_axes.map(|axis| (axis.name.clone(), labels.clone())).collect(),
        maps: maps.collect(),
        params: params.collect(),
    }
}

/// Evaluates on the least and greatest figures, on zeros, and with one bank absent.
fn run(plan: &Plan) {
    let book = |greatest: bool| {
        let entries = plan.declarations().inputs.iter().flat_map(|input| {
            let count = input.array.axes.iter().filter_map(|axis| plan.axis_len(axis)).product();
            std::iter::repeat_n(if greatest { input.max } else { input.min }, count)
        });
        Some(entries.collect::<Vec<_>>())
    };
    let books = [book(false), book(true), Some(vec![0; plan.input_len()]), None];
    for (book, status) in books.iter().zip(plan.evaluate(&books).statuses) {
        let in_range = book.as_ref().is_some_and(|book| plan.check_figures(book).is_ok());
        assert_eq!(status == Status::Counted, in_range);
    }
}

fuzz_target!(|source: &str| {
    let Ok(declared) = declarations(source) else { return };
    let Ok(plan) = compile(job(source, &declared).into(), PARTIES) else { return };
    _ = (plan.cost(), plan.sections(), plan.explain());
    let is_small = declared.axes.iter().all(|axis| axis.len.unwrap_or(LABELS) <= MAX_RUN_AXIS);
    if is_small && plan.operations() <= MAX_RUN_OPERATIONS {
        run(&plan);
    }
});

//! The parser and the compiler, and the cleartext evaluator on whatever small program compiles.
//!
//! A zero byte ends a program. Each later one reads the nights that those before it have kept.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tidewater_fuzz::{
    PARTIES,
    tables::{LABELS, filled},
};
use tidewater_program::{
    Plan, Status, compile, declarations,
    kept::{self, Night, Read},
    keys, library,
};
use tidewater_tables::bank_names;

/// Longer axes and programs are compiled but not run.
const MAX_RUN_AXIS: usize = 8;
const MAX_RUN_OPERATIONS: usize = 2000;
const MAX_PROGRAMS: usize = 3;

/// Evaluates on the least and greatest figures, on zeros, and with one bank absent. Gives what that keeps.
fn run(plan: &Plan) -> Option<Night> {
    let book = |greatest: bool| {
        let entries = plan.declarations().inputs.iter().flat_map(|input| {
            let count = input.array.axes.iter().filter_map(|axis| plan.axis_len(axis)).product();
            std::iter::repeat_n(if greatest { input.max } else { input.min }, count)
        });
        // A secret axis has only blank rows, or else a key in each.
        let rows = plan.declarations().secret_axis().map(|axis| axis.rows as i128);
        let numbers =
            rows.map(|rows| Vec::from_iter((1..=rows).map(|key| key * i128::from(greatest))));
        Some(Vec::from_iter(
            entries.chain(numbers.iter().flat_map(|numbers| keys::figures(numbers))),
        ))
    };
    let books = [book(false), book(true), Some(vec![0; plan.input_len()]), None];
    assert_eq!(plan.evaluate_parts(&books, &[]).len(), plan.parts().len());
    let statuses = plan.evaluate(&books).statuses;
    for (book, status) in books.iter().zip(&statuses) {
        let in_range = book.as_ref().is_some_and(|book| plan.check_figures(book).is_ok());
        assert!(plan.declarations().is_query() || in_range == (*status == Status::Counted));
    }
    let description = plan.description(&bank_names(PARTIES))?;
    let columns = plan.evaluate_kept(&books, &[]);
    let night = Night { description: description.clone().into(), statuses, columns };
    let (values, statuses) = (night.values(), night.statuses);
    Some(Night::in_clear(description, statuses, &values).expect("it keeps what it describes"))
}

fn program(source: &str, nights: &[Night]) -> Option<Night> {
    let (bare, outsiders) = library::split_outsiders(source);
    assert!(bare == source || outsiders != Default::default());
    let declared = declarations(source).ok()?;
    let mut nights = Vec::from_iter(nights.iter().cloned().map(Some));
    nights.resize(nights.len().max(1), None);
    let reads = nights.iter().enumerate().map(|(number, night)| {
        let described = night.as_ref().map(|night| &*night.description);
        (Read { description: described.map(|it| it.digest()), ..Read::none(number) }, described)
    });
    let mut job = filled(source, &declared);
    _ = kept::bind(&mut job, &Vec::from_iter(reads));
    let plan = compile(job.into(), PARTIES).ok()?;
    _ = (plan.cost(), plan.shared(), plan.explain());
    let is_small = declared.axes.iter().all(|axis| axis.len.unwrap_or(LABELS) <= MAX_RUN_AXIS);
    (is_small && plan.operations() <= MAX_RUN_OPERATIONS)
        .then(|| run(&plan.reading(&bank_names(PARTIES), &nights)))?
}

fuzz_target!(|sources: &str| {
    let mut nights = Vec::new();
    for source in sources.splitn(MAX_PROGRAMS, '\0') {
        nights.extend(program(source, &nights));
    }
});

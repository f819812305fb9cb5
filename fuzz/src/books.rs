//! A small clearing job, and the reading of any file as its book.

use std::{panic, sync::LazyLock};
use tidewater_program::{Plan, compile, library::Disclosure};
use tidewater_tables::{Source, is_decoding, read_book, read_catalogue};

/// It has the cells `a`, `b` and `7`.
pub static PLAN: LazyLock<Plan> = LazyLock::new(|| {
    let catalogue = Source::new("catalogue", "cell,group,limit\na,g,1\nb,g,1\n7,h,1\n");
    compile(read_catalogue(&catalogue, Disclosure::Alerts).unwrap().into(), 4).unwrap()
});

/// As in the programs, only a panic that no reader catches ends the process.
pub fn let_readers_catch() {
    let abort = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if !is_decoding() {
            abort(panic)
        }
    }));
}

/// Reads a book. Its length picks a role for its column `x`.
pub fn read(file: &[u8]) {
    let roles = ["ignore = x", "date = x", "where = x={date}", "negate = x=1"];
    let role = roles[file.len() % roles.len()];
    let mut book = Source::new("book", file);
    book.reading.layout = Some(format!("currency = USD\ngross = 1..99\n{role}"));
    book.reading.expect_date = Some("2030-01-31".into());
    drop(read_book(&PLAN, &[], &[book]));
}

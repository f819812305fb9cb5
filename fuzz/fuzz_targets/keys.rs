//! A file, read as a book of secret keys of each kind, and as a reader's register.

#![no_main]

use libfuzzer_sys::fuzz_target;
use std::sync::LazyLock;
use tidewater_base::Digest;
use tidewater_fuzz::{PARTIES, books::let_readers_catch};
use tidewater_program::{Job, Plan, compile};
use tidewater_tables::{Cleaning, Occasion, Salt, Source, label_by_register, read_book_for};

const SESSION: &str = "night";
const ROWS: usize = 4;

static PLANS: LazyLock<[Plan; 3]> = LazyLock::new(|| {
    ["", "lei", "iban"].map(|kind| {
        let source = format!(
            "axis party secret {ROWS} {kind}
             input amount[party]: integer in -99 .. 99
             private output net[bank, party]: integer = matched(amount, party)"
        );
        compile(Job { source, ..Job::default() }.into(), PARTIES).unwrap()
    })
});

fuzz_target!(init: let_readers_catch(), |rows: &[u8]| {
    let file = |header: &str| Source::new("book", [header.as_bytes(), rows].concat());
    for plan in &*PLANS {
        let read = |was_filed| {
            let occasion = Occasion { session: Some(SESSION), was_filed, ..Occasion::default() };
            read_book_for(plan, &[], vec![file("party,amount\n")], occasion).map(|book| book.figures)
        };
        if let Ok(figures) = read(false) {
            assert_eq!(plan.check_figures(&figures), Ok(()), "its proof would fail");
            assert!(read(true).is_ok_and(|again| again == figures), "it could label no result");
        }
        let axis = plan.declarations().secret_axis().unwrap();
        let salt = Salt::new(Digest::default(), SESSION);
        _ = label_by_register(&mut [], axis, (&salt, Cleaning::Present), &file("party\n"));
    }
});

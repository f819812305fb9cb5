//! A layout's text, and after a zero byte a book that is read with it.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tidewater_fuzz::books::{PLAN, let_readers_catch};
use tidewater_tables::{Layout, Occasion, Source, draft_layout, read_book_for};

fuzz_target!(init: let_readers_catch(), |input: &str| {
    let (text, book) = input.split_once('\0').unwrap_or((input, "cell,amount\na,5\n"));
    let Ok(layout) = Layout::parse("layout", text) else { return };
    assert_eq!(Layout::parse("layout", &layout.to_string()).as_ref(), Ok(&layout));
    // Some books are a part of a table that has the column `x` in its folders.
    let files = vec![Source::new(["book", "x=s/book"][book.len() % 2], book)];
    let session = Some("night-2030-01-31");
    let occasion = Occasion { session, layout: Some(&layout), ..Occasion::default() };
    if let Ok(book) = read_book_for(&PLAN, &[], files.clone(), occasion) {
        let is_nil = book.totals[0].rows == 0;
        let sets_aside = book.totals[0].set_aside.is_some();
        assert!(is_nil || sets_aside || layout.check_figures(&PLAN, &book.figures).is_ok());
    }
    if let Ok(draft) = draft_layout(&PLAN, &[], files, layout, None) {
        assert!(Layout::parse("layout", &draft.text).is_ok());
    }
});

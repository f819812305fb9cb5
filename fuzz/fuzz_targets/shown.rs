//! A number format, a sheet's name and a column's name, with a zero byte between them, in a book of secret keys.

#![no_main]

use libfuzzer_sys::fuzz_target;
use rust_xlsxwriter::{Format, Workbook, XlsxError};
use std::sync::LazyLock;
use tidewater_fuzz::{PARTIES, books::let_readers_catch};
use tidewater_program::{Job, Plan, compile};
use tidewater_tables::{Layout, Occasion, Source, draft_layout, read_book, read_book_for};

static PLAN: LazyLock<Plan> = LazyLock::new(|| {
    let source = "axis party secret 2  input amount[party]: integer in -99 .. 99
        private output net[bank, party]: integer = matched(amount, party)";
    compile(Job { source: source.into(), ..Job::default() }.into(), PARTIES).unwrap()
});

fn workbook(format: &str, name: &str, column: &str) -> Result<Vec<u8>, XlsxError> {
    let (mut workbook, format) = (Workbook::new(), Format::new().set_num_format(format));
    let sheet = workbook.add_worksheet().set_name(name)?;
    sheet.write_row(0, 0, ["party", "amount", column])?.write_column(1, 1, [5, 7])?;
    sheet.write_with_format(1, 0, 12346, &format)?.write_with_format(2, 0, "A7", &format)?;
    workbook.save_to_buffer()
}

fuzz_target!(init: let_readers_catch(), |input: &str| {
    let mut parts = input.split('\0');
    let [format, name, column] = [(); 3].map(|()| parts.next().unwrap_or("x"));
    let Ok(bytes) = workbook(format, name, column) else { return };
    let files = vec![Source::new("book", bytes)];
    if read_book(&PLAN, &[], &files).is_err() {
        return;
    }
    let range = Layout::parse("layout", "gross = 1..99").unwrap();
    let draft = draft_layout(&PLAN, &[], files.clone(), range, None).unwrap();
    let layout = Layout::parse("layout", &draft.text).unwrap();
    let occasion = Occasion { layout: Some(&layout), ..Occasion::default() };
    assert_eq!(read_book_for(&PLAN, &[], files, occasion).err(), None, "it refuses its own sample");
});

//! A Parquet file, to its reader and then as a book.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tidewater_fuzz::books::{let_readers_catch, read};
use tidewater_tables::{Source, parquet_as_csv};

/// A few bytes can stand for all that the limit allows. With a small one, a case is quick, and
/// memory that it does not bound stands out.
const LIMIT: usize = 1 << 18;

fuzz_target!(init: let_readers_catch(), |file: &[u8]| {
    let Ok(text) = parquet_as_csv(&Source::new("book", file), LIMIT) else { return };
    assert!(text.split_once('\n').is_some_and(|(_, rows)| rows.len() <= LIMIT));
    read(file);
});

//! Reads a file with options, and checks what comes of it.

use base64::prelude::*;
use serde_json::json;
use std::{fs::File, io::Write};
use tidewater_program::{Plan, compile, library::Disclosure};
use tidewater_tables::*;

pub const CATALOGUE: &str = "cell,group,limit\nacme/fx,acme,5\nacme/rates,acme,5\nzenith/fx,zenith,5\n\
    Soci\u{e9}t\u{e9}/fx,sg,1\nfx//,none,1\n";

pub fn catalogue(text: &str) -> Result<Plan, Error> {
    let job = read_catalogue(&Source::new("catalogue.csv", text), Disclosure::Cells)?;
    Ok(compile(job.into(), 4).unwrap())
}

pub fn program(source: &str, tables: &[&str]) -> Result<Plan, Error> {
    let tables: Vec<_> = tables.iter().map(|text| Source::new("table.csv", *text)).collect();
    plan_with_readers(
        &Source::new("program.tw", source),
        &["a", "b", "c", "d"].map(Into::into),
        &tables,
        None,
    )
}

/// `options` are as on the command line, without their dashes.
pub fn file(name: &str, bytes: impl Into<Vec<u8>>, options: &str) -> Source {
    let mut file = Source::new(name, bytes);
    for option in options.split_terminator(", ") {
        let (option, value) = option.split_once(' ').unwrap_or((option, ""));
        file.reading.set(option, value).unwrap();
    }
    file
}

pub fn totals(plan: &Plan, bytes: impl Into<Vec<u8>>, options: &str) -> Result<Totals, Error> {
    Ok(read_book(plan, &[], &[file("book", bytes, options)])?.totals.remove(0))
}

/// The file is read with these options.
#[track_caller]
pub fn gives(bytes: impl Into<Vec<u8>>, options: &str, net: &str) {
    let book = file("book", bytes, options);
    assert_eq!(outcome(&book).as_deref(), Ok(net), "{}", str::from_utf8(&book.bytes).unwrap_or(""));
}

#[track_caller]
pub fn refused(bytes: impl Into<Vec<u8>>, options: &str, words: &[&str]) {
    let error = outcome(&file("book", bytes, options)).unwrap_err();
    assert!(words.iter().all(|words| error.contains(words)) && !error.contains("900"), "{error}");
}

/// The file has columns that these options give no role, and one refusal names them all. With a
/// layout that ignores them, and its control totals, it is read.
#[track_caller]
pub fn sound(bytes: impl Into<Vec<u8>>, options: &str, net: &str) {
    let book = with_layout(bytes.into(), options, net);
    assert_eq!(outcome(&book).as_deref(), Ok(net), "{}", str::from_utf8(&book.bytes).unwrap_or(""));
}

/// The same refusal, of a file that does not hold the true book, whose net is this. Even a sender
/// who ignores those columns is told so by the control totals.
#[track_caller]
pub fn faulty(bytes: impl Into<Vec<u8>>, options: &str, true_net: &str) {
    let error = outcome(&with_layout(bytes.into(), options, true_net)).unwrap_err();
    assert!(
        error.contains("differ from --expect-net") || error.contains("row of totals"),
        "{error}"
    );
}

/// As [`faulty`], of a file that shows its fault: it is refused with these words, and no control total.
#[track_caller]
pub fn plainly_faulty(bytes: impl Into<Vec<u8>>, options: &str, true_net: &str, words: &str) {
    let mut book = with_layout(bytes.into(), options, true_net);
    faulty(&*book.bytes, options, true_net);
    book.reading.expect_net = None;
    let read = outcome(&book);
    let text = String::from_utf8_lossy(&book.bytes);
    assert!(read.as_ref().is_err_and(|error| error.contains(words)), "{text}{read:?}");
}

#[track_caller]
fn with_layout(bytes: Vec<u8>, options: &str, net: &str) -> Source {
    let mut book = file("book", bytes, options);
    let error = outcome(&book).unwrap_err();
    assert!(error.contains("these columns have no role"), "{error}");
    let named = error.lines().filter_map(|line| line.split_once(" or --ignore ")).map(|it| it.1);
    let saved =
        book.reading.options().into_iter().map(|(name, value)| format!("{name} = {value}\n"));
    let lines: String = saved.chain(named.map(|name| format!("ignore = {name}\n"))).collect();
    // These books are of all sizes, and some have no last line end.
    let layout = Some(format!("gross = 1..99\nfinal-newline = false\n{lines}"));
    book.reading =
        Reading { layout, expect_net: Some(net.into()), unusual: true, ..Reading::default() };
    book
}

/// The net of a book over [`CATALOGUE`], or its refusal.
///
/// With `EXPORTS` set to a file's path, the case is also added to that file. `record` makes `cases.jsonl.xz`
/// so, and `python/tests/test_exports.py` puts it through the command, the API and Python.
pub fn outcome(book: &Source) -> Result<String, String> {
    let read = read_book(&catalogue(CATALOGUE).unwrap(), &[], std::slice::from_ref(book));
    let outcome = read.map(|mut book| book.totals.remove(0).net).map_err(|error| error.to_string());
    if let Some(path) = std::env::var_os("EXPORTS").filter(|_| book.bytes.len() < 8 << 10) {
        let mut case = json!({"options": book.reading.options(), "outcome": outcome});
        match str::from_utf8(&book.bytes) {
            Ok(text) => case["text"] = text.into(),
            Err(_) => case["base64"] = BASE64_STANDARD.encode(&book.bytes).into(),
        }
        let mut cases = File::options().create(true).append(true).open(path).unwrap();
        cases.write_all(format!("{case}\n").as_bytes()).unwrap();
    }
    outcome
}

//! Reads a file with options, and checks what comes of it.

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
    plan_program(&Source::new("program.tw", source), &["a", "b", "c", "d"].map(Into::into), &tables)
}

/// `options` are as on the command line, without their dashes.
pub fn file(name: &str, bytes: impl Into<Vec<u8>>, options: &str) -> Source {
    let mut file = Source::new(name, bytes);
    for option in options.split_terminator(", ") {
        let (option, value) = option.split_once(' ').unwrap();
        file.reading.set(option, value).unwrap();
    }
    file
}

pub fn totals(plan: &Plan, bytes: impl Into<Vec<u8>>, options: &str) -> Result<Totals, Error> {
    Ok(read_book(plan, &[], &[file("book", bytes, options)])?.totals.remove(0))
}

#[track_caller]
pub fn gives(bytes: impl Into<Vec<u8>>, options: &str, net: &str) {
    let net = Ok(net.to_owned());
    assert_eq!(totals(&catalogue(CATALOGUE).unwrap(), bytes, options).map(|t| t.net), net);
}

#[track_caller]
pub fn refused(bytes: impl Into<Vec<u8>>, options: &str, words: &[&str]) {
    let error = totals(&catalogue(CATALOGUE).unwrap(), bytes, options).unwrap_err().to_string();
    assert!(words.iter().all(|words| error.contains(words)) && !error.contains("900"), "{error}");
}

//! The columns in a partitioned table's folders are columns like any other.

use crate::{support::*, workbooks::written};
use tidewater_tables::*;

const LONG: (&str, &str) = ("book/side=Long/part-0.csv", "cell,amount\nacme/fx,907.25\n");
const SHORT: (&str, &str) = ("book/side=Short/part-0.csv", "cell;amount\r\n\r\nacme/fx;420,60\r\n");

fn net(files: &[(&str, &str)], options: &str) -> Result<String, String> {
    let files: Vec<_> = files.iter().map(|(name, text)| file(name, *text, options)).collect();
    let book = read_book(&catalogue(CATALOGUE).unwrap(), &[], &files);
    book.map(|mut book| book.totals.remove(0).net).map_err(|error| error.to_string())
}

#[track_caller]
fn fails(files: &[(&str, &str)], options: &str, words: &str) {
    let outcome = net(files, options);
    assert!(outcome.as_ref().is_err_and(|error| error.contains(words)), "{outcome:?}");
}

#[test]
fn a_folders_column_needs_a_role() {
    fails(&[LONG, SHORT], "", "--negate 'side=VALUE'");
    fails(&[SHORT], "", "no role");
    fails(&[LONG, SHORT], "layout gross = 100..9999", "no role");
    fails(&[(r"book\side=Short\part-0.csv", SHORT.1)], "", "no role");
    assert_eq!(net(&[LONG, SHORT], "ignore side").unwrap(), "1327.85");
    assert_eq!(net(&[("side=Short.csv", LONG.1)], "").unwrap(), "907.25");
}

#[test]
fn a_layout_of_version_0_5_needs_no_role_for_a_folder_around_the_book() {
    let dated = ("date=2030-01-31/book.csv", LONG.1);
    assert_eq!(net(&[dated], "layout gross = 100..9999").unwrap(), "907.25");
}

#[test]
fn every_option_reads_a_folders_column() {
    assert_eq!(net(&[LONG, SHORT], "negate side=Short").unwrap(), "486.65");
    assert_eq!(net(&[LONG, SHORT], "where side=Short").unwrap(), "420.60");
    fails(&[LONG, SHORT], "where side=Flat", "leaves out all 2 rows");
    fails(&[LONG, SHORT], "constant side=Long", "part-0.csv, line 3");
    let old = ("day=2030-01-30/a.csv", LONG.1);
    fails(&[old], "date day, expect_date 2030-01-31", "another date");
    let unknown = ("side=__HIVE_DEFAULT_PARTITION__/a.csv", SHORT.1);
    fails(&[LONG, unknown], "where side=Long", "is blank");
    assert_eq!(net(&[("cell=acme%2Ffx/a.csv", "amount\n5\n6\n")], "").unwrap(), "11.00");
    let parts = ("name=acme/risk=fx/a.csv", "note,amount\n\"a\nb\",5\nrows=1,net=5\n");
    assert_eq!(net(&[parts], "column cell=name+risk, ignore note").unwrap(), "5.00");
}

#[test]
fn a_file_that_has_the_column_itself_is_read_by_that() {
    let own = ("side=Short/a.csv", "cell,Side,amount\nacme/fx,Short,5\n");
    assert_eq!(net(&[own], "negate side=Short").unwrap(), "-5.00");
}

#[test]
fn a_workbook_in_such_a_folder_is_refused() {
    for (options, words) in [("", "no role"), ("negate side=Short", "into the workbook")] {
        let book = [file("side=Short/book.xlsx", written(&[LONG.1]), options)];
        let outcome = read_book(&catalogue(CATALOGUE).unwrap(), &[], &book);
        assert!(outcome.is_err_and(|error| error.cause.contains(words)));
    }
}

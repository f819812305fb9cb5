//! Catalogues and books as banks save them, and the clearing job's result files.

use std::sync::Arc;
use tidewater_program::{Plan, compile, library::Disclosure};
use tidewater_tables::*;

const CATALOGUE: &str = "cell,group,limit\nfx/1,acme,1000.00\n007,zeta,5\n\"b,1\",acme,0.5\n";
const FIGURES: [i128; 3] = [123_450, -700, 0];

fn catalogue(text: &str) -> Result<tidewater_program::Job, Error> {
    read_catalogue(&Source::new("catalogue.csv", text), Disclosure::Cells)
}

fn plan() -> Plan {
    compile(Arc::new(catalogue(CATALOGUE).unwrap()), 4).unwrap()
}

fn book(bytes: impl Into<Vec<u8>>) -> Result<Book, Error> {
    let mut file = Source::new("book.csv", bytes);
    file.reading.ignore.push("note".into());
    read_book(&plan(), &[], &[file])
}

#[test]
fn every_way_of_saving_a_book_gives_the_same_figures() {
    for text in [
        "cell,amount\nfx/1,1234.50\n007,-7.00\n",
        "cell,amount\n007,-10\nfx/1,1234.5\n007,3\n\"b,1\",0",
        "\u{feff}cell,amount\r\nfx/1,1234.50\r\n007,-7\r\n",
        "cell,amount\rfx/1,1234.50\r007,-7\r",
        "cell;amount\n007;-7\nfx/1;1.234,50\n",
        "cell;amount\nfx/1;1.234\nfx/1;0,50\n007;7-\n",
        "sep=;\nCELL;AMOUNT\nfx/1;1\u{a0}234,5\n007;(7,00)\n;\n;\n",
        "cell\tamount\nfx/1\t1,234.50\n007\t\u{2212}7\n",
        "cell,amount\nfx/1,\"1,234\"\nfx/1,.5\n007,-7\n",
        "cell,amount\nfx/1,\"1234,50\"\n007,-7\n",
        " Cell , Amount \n fx/1 , 1234.50 \n\n   \n,\n007,  -7\n",
        "\"cell\", \"amount\"\n\"fx/1\", \"1234.50\"\n\"007\", \"-7\"\n",
        "Exposures; \"final\n\nBank,Acme\nnote,Amount,,Cell,\nx,1234.50,,fx/1,\n\"a\n\"\"b\",-7,,007,\n",
        "cell,amount\nfx/1,1234.50,\n007,-7,\n",
    ] {
        assert_eq!(book(text).map(|book| book.figures), Ok(FIGURES.into()), "{text:?}");
    }
    let utf16 = "\u{feff}cell\tamount\r\nfx/1\t1234.50\r\n007\t-7\r\n".encode_utf16();
    assert_eq!(
        book(utf16.flat_map(u16::to_le_bytes).collect::<Vec<_>>()).unwrap().figures,
        FIGURES
    );
}

#[test]
fn totals_count_rows_and_net_each_cell_first() {
    let totals = book("cell,amount\n007,-10\n\nfx/1,1234.5\n007,3\n").unwrap().totals;
    assert_eq!(
        totals[0].to_string(),
        "amount: 3 rows, 2 non-zero entries, net 1227.50, gross 1241.50"
    );
    assert!(!format!("{totals:?}").contains("1227"));
    assert_eq!(book("cell,amount\n").unwrap().figures, [0; 3]);
}

#[test]
fn a_doubtful_book_is_refused_with_its_line_and_without_its_amount() {
    for (text, line, cause) in [
        ("cell,amount\nnope,987\n", 2, "unknown cell \"nope\""),
        ("cell,amount\n987.00,007\n", 2, "unknown cell;"),
        ("cell,amount\n007,1\n,987\n", 3, "the cell is blank"),
        ("title\r\n\r\ncell,amount\r\n\r\n007,1\r\n\r\n007,\r\n", 7, "the amount is blank"),
        ("cell,amount\r007,1\r007,1.987\r", 3, "more than 2 decimal places"),
        ("cell;amount\n007;1,5\n007;1,987\n", 3, "more than 2 decimal places"),
        ("cell;amount\n007;1\n007;1.987\n", 3, "ambiguous"),
        ("cell;amount\n007;1,987\n", 2, "ambiguous"),
        ("cell;amount\n007;1,5\n007;987.5\n", 3, "a decimal point, but line 2 has a decimal comma"),
        ("cell,amount\n007,1,987.50\n", 2, "put quotes around"),
        ("cell,amount,\n007,1,987.50\n", 1, "put quotes around"),
        ("cell,amount,note\n007,1,\n007,1,987.50,\n", 3, "put quotes around"),
        ("cell,note,amount\n007,987\n", 2, "only 2 of the header's 3"),
        ("cell,amount,note\n007,1,\"5 inch\n007,987,x\n", 2, "not closed"),
        ("cell,amount,note\n007,1,\"5 inch\n007,987,\"7 inch\n", 2, "not closed"),
        ("cell,amount\n007,9.87E+11\n", 2, "exponent"),
        ("cell,amount\n007,$987\n", 2, "not a number"),
        ("cell,amount\n007,9870000000000000000000000000000000000000\n", 2, "too large"),
        ("\ncell,Amount,amount\n007,987,1\n", 2, "two columns are named"),
    ] {
        let error = book(text).err().unwrap_or_else(|| panic!("{text:?} was read"));
        assert_eq!((&*error.file, error.line), ("book.csv", Some(line)), "{text:?}: {error}");
        assert!(error.cause.contains(cause) && !error.cause.contains("987"), "{text:?}: {error}");
    }
    let latin1 = book(*b"cell,amount,note\n007,1,\n007,1,caf\xe9\n").err().unwrap();
    assert!(latin1.to_string().starts_with("book.csv, line 3: this is not UTF-8 text"));
    for headless in ["", "007,987\n", "cell,value\n007,987\n"] {
        assert!(book(headless).err().unwrap().cause.contains("columns `cell,amount`"));
    }
}

#[test]
fn a_given_decimal_mark_settles_an_ambiguous_file() {
    let read = |mark| {
        let mut file = Source::new("b", "cell;amount\n007;1.234\n");
        file.reading.decimal = Some(mark);
        read_book(&plan(), &[], &[file]).map(|book| book.figures[1]).map_err(|error| error.line)
    };
    assert_eq!(read(DecimalMark::Comma), Ok(123_400));
    assert_eq!(read(DecimalMark::Point), Err(Some(2)));
}

#[test]
fn the_gross_bound_applies_to_netted_cells() {
    let full = "cell,amount\n007,95000000000000\n007,-6000000000000\nfx/1,-1000000000000\n";
    assert_eq!(book(full).unwrap().totals[0].gross, "90000000000000.00");
    let error = book(format!("{full}fx/1,-0.01\n007,1\n")).err().unwrap();
    assert_eq!(error.line, Some(5), "{error}");
    assert!(error.cause.contains("90000000000000.00"));
}

#[test]
fn a_second_book_is_not_silently_left_out() {
    let files = [("a.csv", "cell,amount\n007,1\n"), ("b.csv", "cell,amt\n007,1\n")];
    let files = files.map(|(name, text)| Source::new(name, text));
    assert_eq!(read_book(&plan(), &[], &files).err().unwrap().file, "b.csv");
}

#[test]
fn a_catalogue_is_the_same_job_however_it_was_saved() {
    let job = catalogue(CATALOGUE).unwrap();
    assert_eq!(job.axes["cell"], ["fx/1", "007", "b,1"]);
    assert_eq!(job.axes["group"], ["acme", "zeta"]);
    assert_eq!(
        (&job.maps["group_of"][..], &job.params["limit"][..]),
        (&[0, 1, 0][..], &[100_000, 500, 50][..])
    );
    let saved = "\u{feff}Group;Acme\r\n\r\nLimit;Group;Cell;Desk\r\n1.000;acme;fx/1;\r\n5;zeta;007;\r\n0,50;acme;b,1;\r\n";
    assert_eq!(catalogue(saved), Ok(job));
}

#[test]
fn a_doubtful_catalogue_is_refused() {
    let long = format!("{},g,1\n", "x".repeat(MAX_LABEL_BYTES + 1));
    for (rows, line, cause) in [
        ("a,g,1\nb,g,1\na,g,1\n", Some(4), "line 2 already gives the group of cell \"a\""),
        ("a,g,1\nTotal,,1\n", Some(3), "the group is blank"),
        ("a,g,-1\n", Some(2), "the limit is negative"),
        ("a,g,\n", Some(2), "the limit is blank"),
        ("a\u{1b}[2J,g,1\n", Some(2), "control character"),
        (&long, Some(2), "longer than 256 bytes"),
        ("", None, "has no rows"),
    ] {
        let error = catalogue(&format!("cell,group,limit\n{rows}")).unwrap_err();
        assert!(error.line == line && error.cause.contains(cause), "{rows:?}: {error}");
    }
}

#[test]
fn groups_that_look_alike_stay_apart_with_a_warning() {
    assert_eq!(lookalikes(&plan()), [""; 0]);
    for twin in ["CAF\u{c9}", "cafe\u{301}", "caf\u{e9}.", "\u{ff43}af\u{e9}"] {
        let job = catalogue(&format!("cell,group,limit\na,caf\u{e9},1\nA,{twin},1\n")).unwrap();
        assert_eq!(job.axes["group"].len(), 2);
        assert_eq!(lookalikes(&compile(Arc::new(job), 4).unwrap()).len(), 1, "{twin}");
    }
}

#[test]
fn a_file_over_the_limit_is_refused_unread() {
    let error = book(vec![0; MAX_FILE_BYTES + 1]).err().unwrap();
    assert_eq!(error.to_string(), "book.csv: is over the limit of 256 MiB");
}

fn result(
    catalogue: &str,
    level: Disclosure,
    books: [Option<Vec<i128>>; 4],
) -> Vec<Table<'static>> {
    let job = read_catalogue(&Source::new("catalogue.csv", catalogue), level).unwrap();
    let outcome = compile(Arc::new(job.clone()), 4).unwrap().evaluate(&books);
    let (job, outcome, banks) =
        Box::leak(Box::new((job, outcome, ["a", "b", "c", "d"].map(String::from))));
    tabulate(job, outcome, banks)
}

fn csv(tables: &[Table]) -> Vec<String> {
    let text = |table: &Table| String::from_utf8(table.to_csv()).unwrap();
    tables.iter().map(|table| format!("{}: {}", table.name, text(table))).collect()
}

#[test]
fn each_level_writes_its_columns() {
    let books = || [Some(FIGURES.into()), Some(vec![-1, 0, 0]), Some(vec![0; 3]), None];
    let contributors = "contributors: bank,status\na,counted\nb,counted\nc,counted\nd,absent\n";
    let alerts = "cells: cell,alert\nfx/1,1\n007,1\n\"b,1\",0\n";
    assert_eq!(
        csv(&result(CATALOGUE, Disclosure::Alerts, books())),
        [contributors, alerts, "groups: group,alert,concentrated\nacme,1,1\nzeta,1,1\n"]
    );
    let tables = result(CATALOGUE, Disclosure::Groups, books());
    assert_eq!(
        csv(&tables)[1..],
        [alerts, "groups: group,alert,concentrated,net,sum_squares\nacme,1,1,,\nzeta,1,1,,\n"]
    );
    let json: serde_json::Value = serde_json::from_slice(&to_json(&tables)).unwrap();
    assert_eq!(json["groups"]["labels"], serde_json::json!(["group"]));
    assert_eq!(
        json["groups"]["rows"][1],
        serde_json::json!({"group": "zeta", "alert": "1", "concentrated": "1", "net": null, "sum_squares": null})
    );
    assert_eq!(
        csv(&result(CATALOGUE, Disclosure::Cells, books()))[1..],
        [
            "cells: cell,alert,net,sum_squares\nfx/1,1,1234.49,1523990.2501\n007,1,-7.00,49.0000\n\"b,1\",0,0.00,0.0000\n",
            "groups: group,alert,concentrated,net,sum_squares,gross\nacme,1,1,1234.49,1523990.2501,1234.51\nzeta,1,1,-7.00,49.0000,7.00\n",
        ]
    );
}

#[test]
fn no_identifier_is_written_as_a_formula() {
    let catalogue = "cell,group,limit\n=1+1,g,0\n'=1+1,g,0\n@x,g,0\n-x,g,0\n'x,g,0\na=b,g,0\n";
    let tables = result(catalogue, Disclosure::Alerts, [None, None, None, Some(vec![0; 6])]);
    assert_eq!(
        csv(&tables)[1],
        "cells: cell,alert\n'=1+1,0\n''=1+1,0\n'@x,0\n'-x,0\n'x,0\na=b,0\n"
    );
    let parts = result("cell,group,limit\nx;=2+3;y,g,0\n", Disclosure::Alerts, [const { None }; 4]);
    assert_eq!(csv(&parts)[1], "cells: cell,alert\nx;'=2+3;y,0\n");
    assert_eq!(tables[1].rows().next().unwrap()[0].as_deref(), Some("=1+1"));
}

#[test]
fn new_groups_that_look_alike_need_the_terms_to_allow_them() {
    let job = |groups: &[&str]| {
        let rows = groups.iter().zip(0..).map(|(group, cell)| format!("{cell},{group},1\n"));
        let text = format!("cell,group,limit\n{}", String::from_iter(rows));
        read_clearing(&Source::new("c", text), None, Disclosure::Groups, Some("USD")).unwrap()
    };
    let check = |job: &tidewater_program::Job, in_force| {
        check_lookalikes(&tidewater_program::declarations(&job.source).unwrap(), job, || in_force)
    };
    let mut twins = job(&["acme", "Acme"]);
    assert!(check(&twins, vec![job(&["acme"])]).unwrap_err().contains("--allow-lookalikes"));
    assert_eq!(check(&twins, vec![twins.clone()]), Ok(()));
    assert!(check(&job(&["acme", "Acme", "ACME"]), vec![twins.clone()]).is_err());
    twins.source = tidewater_program::library::with_lookalikes(&twins.source, true);
    assert_eq!(check(&twins, Vec::new()), Ok(()));
    assert_eq!(tidewater_program::library::level(&twins), Some(Disclosure::Groups));
    assert!(compile(Arc::new(twins), 4).unwrap().explain().contains("count as two"));
}

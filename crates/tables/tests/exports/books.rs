//! Sides, filters, rows that are set aside, control totals, and books of several files.

use crate::support::*;
use tidewater_tables::*;

fn read(files: &[Source]) -> Result<Book, String> {
    read_book(&catalogue(CATALOGUE).unwrap(), &[], files).map_err(|error| error.to_string())
}

#[test]
fn a_column_of_dates_is_offered_the_role_date() {
    let book = "cell,as_of,side,amount\nacme/fx,2030-01-31,Long,900\n";
    refused(book, "", &["\"as_of\": --date 'as_of'", "\"side\": --negate 'side=VALUE'"]);
}

#[test]
fn a_side_is_applied_or_refused() {
    let book = |long: &str, short: &str| {
        format!("cell,x,amount\nacme/fx,{long},900\nacme/fx,{short},800\nzenith/fx,flat,0\n")
    };
    for (long, short) in [("Long", "Short"), ("BUY", "sell"), ("D", "C"), ("DBIT", "CRDT")] {
        refused(book(long, short), "", &["no role", "--negate 'x=VALUE'"]);
        gives(book(long, short), &format!("negate x={}", short.to_lowercase()), "100.00");
        gives(book(long, short), "ignore x", "1700.00");
    }
    faulty(book("Short", "Short"), "", "-1700.00");
    sound(book("Long", "Long"), "", "1700.00");
    gives(book("Long", "Long"), "negate x=Short", "1700.00");
    gives(book("", "CR"), "negate x=CR", "100.00");
    sound(book("A", "B") + "acme/fx,C,1\nacme/fx,D,1\n", "", "1702.00");
    gives(book("Long", "Short"), "negate x=Short, round floor", "100.00");

    let listed = "negate x=Short, keep-sign x=Long";
    refused(book("Long", "Short"), "negate side=Short", &["--negate", "no such column"]);
    refused(book("Long", "Short"), "negate x=Shrot", &["line 3", "\"Short\" is not listed"]);
    refused(book("S", "Short"), listed, &["line 2", "\"S\" is not listed"]);
    refused(book("Long", "Short") + "acme/fx,,5\n", "negate x=Short", &["line 5", "not listed"]);
    refused(book("", ""), listed, &["line 2", "not listed"]);
    refused(book("Long", "Short"), "negate x=Short, keep-sign x=short", &["both name"]);
    refused(book("Long", "Short"), "negate x=Short, keep-sign cell=a", &["one column"]);
    let signed = "cell,side,amount\nacme/fx,Long,900\nacme/fx,Short,-800\n";
    sound(signed, "", "100.00");
    gives(signed, "keep-sign side=Long, keep-sign side=Short", "100.00");
    refused(signed, "negate side=Short, expect_net 100", &["differ from --expect-net"]);
}

#[test]
fn a_stray_minus_does_not_make_a_book_signed() {
    let unsigned = "cell,side,amount\nacme/fx,Long,900\nacme/fx,Short,1000\n";
    faulty(format!("{unsigned}Net,,-100\n"), "unknown set-aside", "-100.00");
    let reversed = format!("{unsigned}{}acme/fx,Long,-1\n", "acme/fx,Long,1\n".repeat(20));
    faulty(&*reversed, "", "-81.00");
    gives(reversed, "negate side=Short", "-81.00");
    // Market values have either sign on either side, and so have unsigned amounts with reversals.
    sound(format!("{unsigned}acme/fx,Long,-1\n"), "", "1899.00");
    let akin = format!("{unsigned}acme/fx,Short sale,5\n");
    refused(&*akin, "negate side=Short, ignore side", &["line 4", "not listed"]);
    gives(akin, "negate side=Short, negate side=Short sale", "-105.00");
}

#[test]
fn a_file_for_each_side_is_not_added_up() {
    let net = |payable: &str, options| {
        let a = file("a", "cell,side,amount\nacme/fx,Receivable,900\n", options);
        let b = file("b", format!("cell,side,amount\nacme/fx,Payable,{payable}\n"), options);
        read(&[a, b]).map(|book| book.figures[0])
    };
    assert!(net("800", "").is_err_and(|error| error.matches("no role").count() == 2));
    assert!(net("800", "negate side=Pay").is_err_and(|error| error.contains("not listed")));
    assert_eq!(
        [net("800", "negate side=Payable"), net("-800", "ignore side")],
        [Ok(10_000), Ok(10_000)]
    );
}

#[test]
fn a_filter_keeps_all_that_would_have_been_added_up() {
    let cased = "cell,ccy,amount\nacme/fx,USD,900\nacme/fx,usd,50\nacme/fx,EUR,7\n";
    gives(cased, "where ccy=USD", "950.00");
    let timed = "cell,as_of,amount\nacme/fx,2030-01-31,900\nacme/fx,2030-01-31T17:00:00,50\n\
                 acme/fx,2030-01-30,7\n";
    gives(timed, "where as_of=2030-01-31", "950.00");
    refused(timed, "where as_of=2030-01-31T17:00:00", &["line 2", "at another time"]);
    gives(timed, "where as_of=2030-01-31T17:00:00, ignore as_of", "50.00");

    let sparse = "cell,desk,amount\nacme/fx,one,900\nacme/rates,,50\n";
    refused(sparse, "where desk=one", &["line 3", "\"desk\" is blank"]);
    gives(sparse, "where desk=one, ignore desk", "900.00");
    gives("cell,desk,amount\nacme/fx,one,900\nTotal,,900\n", "where desk=one", "900.00");
}

#[test]
fn only_notices_may_follow_the_table() {
    let book = |below: &str| format!("cell,amount\nacme/fx,900\n{below}\n");
    gives(book("\nFor internal use"), "", "900.00");
    gives(book(",\r\n\"(c) 2030, all rights reserved\",\n\nAsk the desk"), "", "900.00");
    for below in [
        "For internal use",
        "\nacme/rates",
        "\nacme/rates;50",
        "\nnew/fx 50",
        "\ndate;desk;ccy;cell;amount\n2030-01-31;two;EUR;acme/rates;50",
        "\nDesk two\nacme/fx,1",
    ] {
        refused(book(below), "", &["only 1 of the header's 2 fields"]);
    }
    assert!(catalogue("cell,group,limit\na,g,5\n\nAcme Bank plc,,\n").is_err());
}

#[test]
fn unknown_rows_are_set_aside_and_counted() {
    let text = "cell,amount\r\nacme/fx,900\r\nnew/fx,-20.5\r\n\r\n=new,5\r\n";
    refused(text, "", &["unknown cell", "--unknown set-aside"]);
    let book = read(&[file("b.csv", text, "unknown set-aside, rejects true")]).unwrap();
    assert_eq!(
        book.totals[0].to_string(),
        "amount: 1 rows, 1 non-zero entries, net 900.00, gross 900.00; \
         2 unknown rows were set aside, with net -15.50 and gross 25.50"
    );
    let rejects = book.rejects.unwrap().to_csv();
    assert_eq!(rejects, "cell,amount,file,line\nnew/fx,-20.50,b.csv,3\n'=new,5.00,b.csv,5\n");

    let aside = "unknown set-aside";
    refused("cell,amount\nacme/fx,1\nACME/fx,900\n", aside, &["differs only in case"]);
    refused("cell,amount\nacme/fx,1\n,900\n", aside, &["blank"]);
    refused("cell,amount\nacme/fx,1\nnew,x\n", aside, &["not a number"]);
    refused("cell,amount\nnew,900\n", aside, &["every row is unknown"]);
}

#[test]
fn control_totals_catch_a_cut_or_doubled_export() {
    let text = "cell,amount\nacme/fx,900.25\nzenith/fx,-1000\n";
    let expected = "expect_rows 2, expect_net -99.75";
    gives(text, expected, "-99.75");
    refused(&text[..text.len() - 2], expected, &["differ from --expect-net;"]);
    refused(format!("{text}acme/fx,0\n"), expected, &["differ from --expect-rows;"]);
    refused(text, "expect_net 99,75", &["--expect-net takes"]);
    let more = format!("{text}new,0.75\n");
    gives(&*more, "unknown set-aside, expect_rows 3, expect_net -99", "-99.75");
    gives(&*more, &format!("unknown set-aside, {expected}"), "-99.75");
    refused(more, "unknown set-aside, expect_rows 2, expect_net -99", &["differ"]);
    gives(text, "expect_gross 1900.25", "-99.75");
    refused(
        text.replace("-1000", "-1001").replace("0.25", "1.25"),
        "expect_net -99.75, expect_gross 1900.25",
        &["differ from --expect-gross;"],
    );
}

#[test]
fn the_files_of_a_book_add_up() {
    let fx = "cell,ccy,as_of,amount\nacme/fx,EUR,2030-01-31,900\n";
    let stated = "constant ccy=EUR, date as_of";
    let with = |other: &str, options| read(&[file("a", fx, stated), file("b", other, options)]);
    let book = with("amount;cell\n-0,50;acme/fx\n2;zenith/fx\n", "expect_rows 3").unwrap();
    assert_eq!(book.figures[..3], [89_950, 0, 200]);
    for (other, options, cause) in [
        (fx, stated, "b: is a copy of a"),
        (&fx.replace("EUR", "JPY"), stated, "b, line 2: the column \"ccy\" has another value"),
        (&fx.replace("-31", "-30"), stated, "b, line 2: the column \"as_of\" has several dates"),
        ("cell,amount\nacme/fx,1\n", "where ccy=EUR", "b, line 1: --where names \"ccy\""),
        ("cell,amount\nacme/fx,90000000000000\n", "", "b, line 2: from this row on the gross"),
    ] {
        let error = with(other, options).err().unwrap();
        assert!(error.starts_with(cause), "{error}");
    }
}

#[test]
fn a_quote_is_given_exactly_once() {
    let source = "axis tenor\ninput quote[tenor]: decimal(2) in 0 .. 100 unique required\n\
                  output sum[tenor]: decimal(2) = sum(quote, bank)\n";
    let plan = program(source, &["tenor\n1m\n3m\n"]).unwrap();
    let read = |rows: &str| totals(&plan, format!("tenor,quote\n{rows}"), "");
    assert_eq!(read("1m,4.5\n3m,0\n").unwrap().net, "4.50");
    let twice = read("1m,0\n3m,0\n1m,4.5\n").unwrap_err().to_string();
    assert!(twice.contains("line 4: line 2 already gives the quote of tenor \"1m\""), "{twice}");
    assert!(read("1m,4.5\n").unwrap_err().cause.contains("no row gives the quote of tenor \"3m\""));
}

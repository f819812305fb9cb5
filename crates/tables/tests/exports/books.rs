//! Sides, filters, rows that are set aside, control totals, and books of several files.

use crate::support::*;
use tidewater_tables::*;

fn read(files: &[Source]) -> Result<Book, String> {
    read_book(&catalogue(CATALOGUE).unwrap(), &[], files).map_err(|error| error.to_string())
}

#[test]
fn a_side_is_applied_or_refused() {
    let book = |long: &str, short: &str| {
        format!("cell,x,amount\nacme/fx,{long},900\nacme/fx,{short},800\nzenith/fx,flat,0\n")
    };
    for (long, short) in [("Long", "Short"), ("BUY", "sell"), ("D", "C"), ("DBIT", "CRDT")] {
        refused(book(long, short), "", &["line 3", "\"x\" gives sides", "--negate 'x="]);
        gives(book(long, short), &format!("negate x={}", short.to_lowercase()), "100.00");
        gives(book(long, short), "ignore x", "1700.00");
    }
    refused(book("Short", "Short"), "", &["gives sides"]);
    gives(book("Long", "Long"), "", "1700.00");
    gives(book("Long", "Long"), "negate x=Short", "1700.00");
    gives(book("", "CR"), "negate x=CR", "100.00");
    gives(book("A", "B") + "acme/fx,C,1\nacme/fx,D,1\n", "", "1702.00");
    gives(book("Long", "Short"), "negate x=Short, round floor", "100.00");

    refused(book("Long", "Short"), "negate side=Short", &["--negate", "no such column"]);
    refused(book("Long", "Short"), "negate x=Shrot", &["matches no row"]);
    refused(book("S", "Short"), "negate x=Short", &["line 2", "spell them alike"]);
    refused(book("Long", "Short") + "acme/fx,,5\n", "negate x=Short", &["line 5", "blank"]);
    refused(book("", ""), "negate x=Short", &["line 2", "blank"]);
    let signed = "cell,side,amount\nacme/fx,Long,900\nacme/fx,Short,-800\n";
    gives(signed, "", "100.00");
    refused(signed, "negate side=Short", &["negative already"]);
}

#[test]
fn a_stray_minus_does_not_make_a_book_signed() {
    let unsigned = "cell,side,amount\nacme/fx,Long,900\nacme/fx,Short,1000\n";
    refused(format!("{unsigned}Net,,-100\n"), "unknown set-aside", &["gives sides"]);
    let reversed = format!("{unsigned}{}acme/fx,Long,-1\n", "acme/fx,Long,1\n".repeat(20));
    refused(&*reversed, "", &["gives sides"]);
    gives(reversed, "negate side=Short", "-81.00");
    // Market values have either sign on either side, and so have unsigned amounts with reversals.
    refused(format!("{unsigned}acme/fx,Long,-1\n"), "", &["gives sides"]);
    gives(format!("{unsigned}acme/fx,Long,-1\n"), "ignore side", "1899.00");
    gives(format!("{unsigned}acme/fx,Short sale,5\n"), "negate side=Short, ignore side", "-95.00");
    let akin = format!("{unsigned}acme/fx,Short sale,5\n");
    refused(akin, "negate side=Short", &["line 4", "spell them alike"]);
}

#[test]
fn a_file_for_each_side_is_not_added_up() {
    let net = |payable: &str, options| {
        let a = file("a", "cell,side,amount\nacme/fx,Receivable,900\n", options);
        let b = file("b", format!("cell,side,amount\nacme/fx,Payable,{payable}\n"), options);
        read(&[a, b]).map(|book| book.figures[0])
    };
    assert!(net("800", "").is_err_and(|error| error.contains("gives sides")));
    assert_eq!([net("800", "negate side=Payable"), net("-800", "")], [Ok(10_000), Ok(10_000)]);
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
    refused(&text[..text.len() - 2], expected, &["net differs"]);
    refused(format!("{text}acme/fx,0\n"), expected, &["number of rows differs"]);
    refused(text, "expect_net 99,75", &["--expect-net takes"]);
    let more = format!("{text}new,0.75\n");
    gives(&*more, "unknown set-aside, expect_rows 3, expect_net -99", "-99.75");
    gives(&*more, &format!("unknown set-aside, {expected}"), "-99.75");
    refused(more, "unknown set-aside, expect_rows 2, expect_net -99", &["differs"]);
}

#[test]
fn the_files_of_a_book_add_up() {
    let fx = "cell,ccy,as_of,amount\nacme/fx,EUR,2030-01-31,900\n";
    let with = |other: &str, options| read(&[file("a", fx, options), file("b", other, options)]);
    let book = with("amount;cell\n-0,50;acme/fx\n2;zenith/fx\n", "expect_rows 3").unwrap();
    assert_eq!(book.figures[..3], [89_950, 0, 200]);
    assert_eq!(book.traits[0].currency.as_deref(), Some("EUR"));
    for (other, options, cause) in [
        (fx, "", "b: is a copy of a"),
        (&fx.replace("EUR", "JPY"), "", "b: has another currency"),
        (&fx.replace("-31", "-30"), "", "b: has another date"),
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

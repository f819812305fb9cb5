//! Layouts and values that look like one thing and are another.

use crate::{columns::book, support::*, workbooks::written};
use tidewater_program::library::Disclosure;
use tidewater_tables::{Source, read_catalogue};

#[test]
fn midnight_in_a_filter_is_a_time() {
    for (name, first, second) in [
        ("as_of", "2030-01-31 00:00:00", "2030-01-31 12:00:00"),
        ("as_of", "2030-01-31T00:00:00Z", "2030-01-31T00:00:00+01:00"),
        ("run", "20300131-0000", "20300131-0001"),
    ] {
        let text = book(name, &format!("{first}:900|{second}:800"));
        refused(&*text, &format!("where {name}={first}"), &["line 3", "another time"]);
        gives(text, &format!("where {name}={first}, ignore {name}"), "900.00");
    }
    let text = book("as_of", "2030-01-31:900|2030-01-31 00:00:00.000:40");
    gives(text, "where as_of=2030-01-31 00:00", "940.00");
}

#[test]
fn a_filter_takes_no_code_for_a_date_or_a_number() {
    for (name, value, other) in [
        ("book", "10.1.20", "10.01.20"),
        ("book", "10.1.20", "10-1-20"),
        ("desk", "2.0", "2"),
        ("x", "20300131", "2030-01-31"),
        ("ccy", "GBP", "GBp"),
    ] {
        let text = book(name, &format!("{value}:900|{other}:800"));
        refused(&*text, &format!("where {name}={value}"), &["line 3", "cannot tell"]);
        gives(text, &format!("where {name}={value}, ignore {name}"), "900.00");
    }
    gives(book("book", "10-10-10:900|40-50-60:800"), "where book=10-10-10", "900.00");
    gives(book("dt", "20300131:900|2030-01-31:40|20300130:1"), "where dt=20300131", "940.00");
    gives(book("trade_date", "10.1.20:900|10.01.20:40"), "where trade_date=10.1.20", "940.00");
}

#[test]
fn sides_are_known_in_phrases_flags_and_classes() {
    for (name, rows) in [
        ("position_class", "Long:9|Short:8|Buy:5"),
        ("position_class", "Long:9|Short:8|Flat:5"),
        ("bucket", "Buy:9|Sell:8|fee:5"),
        ("x", "Buy Protection:9|Sell Protection:8"),
        ("x", "Receive Fixed:9|Pay Fixed:8"),
        ("x", "Assets:9|Liabilities:8"),
        ("x", "Net Long:9|Net Short:8"),
        ("is_short", "False:9|True:8"),
        ("short_flag", "0:9|1:8"),
    ] {
        refused(book(name, rows), "", &["gives sides"]);
        gives(book(name, &rows.replace(":8", ":-8").replace(":5", ":0")), "", "1.00");
    }
    refused(book("is_short", "True:9|True:8"), "", &["gives sides"]);
    gives(book("is_short", "True:9|True:8"), "negate is_short=True", "-17.00");
    gives(book("is_short", "False:9|False:8"), "", "17.00");
    gives(book("x", "Buy Protection:9|Sell Protection:8"), "negate x=Sell Protection", "1.00");
}

#[test]
fn a_flag_that_says_short_in_every_row_is_a_side() {
    for (name, value) in [("is_long", "False"), ("buy_flag", "0.0"), ("is_short", "X")] {
        let text = book(name, &format!("{value}:9|{value}:8"));
        refused(&*text, "", &["gives sides"]);
        gives(&*text, &format!("negate {name}={value}"), "-17.00");
        gives(book(name, &format!("{value}:-9|{value}:-8")), "", "-17.00");
    }
}

#[test]
fn a_blank_beside_longs_may_be_a_short_or_cash() {
    for rows in ["Long:9|Long:1|:8", "Buy:10|:4|:4"] {
        refused(book("side", rows), "", &["gives sides", "--negate 'side='", "--ignore 'side'"]);
        gives(book("side", rows), "negate side=", "2.00");
        gives(book("side", rows), "ignore side", "18.00");
    }
    refused(book("side", "Long:9|NULL:8"), "", &["gives sides"]);
}

#[test]
fn pence_are_not_pounds() {
    refused(book("ccy", "GBP:9|GBp:8"), "", &["several currencies"]);
    gives(book("ccy", "GBP:9|gbp:8"), "", "17.00");
}

#[test]
fn subtotals_are_known_wherever_they_stand() {
    for rows in [
        "a,T1,400|a,T2,200|a Total,x,600|b,T3,10|b,T4,20|b Total,x,30",
        "a,T1,400|,T2,200|a Total,x,600|b,T3,10|b Total,x,10",
        "a,T1,400|a,T2,200|a,NULL,600|b,T3,10|b,T4,20|b,NULL,30|NULL,NULL,630",
        "a,T1,400|a,T2,200|Z,a,T3,5|Z,a,T4,6|,,600|Z,,,11",
        "a,T1,400|Z,a,T3,5|,,400|Z,,,5",
        ",,600|Z,,,11|a,T1,400|Z,a,T3,5|a,T2,200|Z,a,T4,6",
        "Total acme/fx,x,600|a,T1,400|a,T2,200",
        "a,T1,400|a,T2,200|All,x,600",
        "a,T1,400|a,T2,200|**Total**,x,600",
    ] {
        let row = |row: &str| match row.strip_prefix("Z,") {
            Some(row) => format!("zenith/fx,{row}\n"),
            None => format!("acme/fx,{row}\n"),
        };
        let rows: String = rows.split('|').map(row).collect();
        refused(format!("cell,desk,trade,amount\n{rows}"), "", &["row of totals"]);
    }
}

#[test]
fn plain_books_need_no_option() {
    for (name, rows) in [
        ("side", "Long:900|:0"),
        ("side", "Long:1000|:-100"),
        ("is_long", "True:450|True:450"),
        ("is_short", ":450|:450"),
        ("product", "Swap:450|Total Return Swap:450"),
        ("comment", "x:450|NULL:450"),
        ("region", "EU:450|All:450"),
        ("client_size", "M:700|S:100|L:100"),
        ("tier", "A:700|C:100|D:100"),
        ("share_class", "A:700|C:100|D:100"),
        ("sort", "20-01-15:400|30-12-11:500"),
        ("version", "2.10.1:400|2.10.2:500"),
        ("sett_date", "2030-01-30:400|2030-01-31:500"),
        ("MTY_DT", "2030-01-30:400|2030-01-31:500"),
    ] {
        gives(book(name, rows), "", "900.00");
    }
}

#[test]
fn a_public_column_hides_no_sheet_of_amounts() {
    let first = "cell,group,amount\nacme/fx,acme,900\n";
    for second in [
        "cell,group,Amount (USD)\nacme/fx,acme,500\n",
        "cell,group,limit,Amount (USD)\nacme/fx,acme,5,500\n",
    ] {
        refused(written(&[first, second]), "", &["[Sheet2], line 2", "--sheet"]);
    }
    gives(written(&[first, "cell,group,limit\nacme/fx,acme,5\n"]), "", "900.00");
}

#[test]
fn a_catalogue_may_have_a_log_but_no_further_rows() {
    let read = |second| {
        let workbook = written(&["cell,group,limit\nacme/fx,acme,5\n", second]);
        read_catalogue(&Source::new("c", workbook), Disclosure::Cells).map(drop)
    };
    assert_eq!(read("date,author,version\n2030-01-31,Ann,3\n"), Ok(()));
    for rows in [
        "zenith/fx,zenith,5\n",
        ",zenith/fx,zenith,5\n",
        "2030-01-31,zenith,5\n",
        "date,group,limit\n2030-01-31,zenith,5\n",
        "date/fx,zenith,5\n",
    ] {
        assert!(read(rows).is_err_and(|error| error.cause.contains("hide this sheet")), "{rows}");
    }
}

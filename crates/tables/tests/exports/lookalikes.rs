//! Columns and values that look like one thing and are another.

use crate::{
    columns::{book, sided},
    support::*,
    workbooks::written,
};
use tidewater_program::library::Disclosure;
use tidewater_tables::{Source, read_book, read_catalogue};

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
        ("ccy", "GBP", "GBp"),
    ] {
        let text = book(name, &format!("{value}:900|{other}:800"));
        refused(&*text, &format!("where {name}={value}"), &["line 3", "cannot tell"]);
        gives(text, &format!("where {name}={value}, ignore {name}"), "900.00");
    }
    gives(book("book", "10-10-10:900|40-50-60:800"), "where book=10-10-10", "900.00");
    gives(book("dt", "20300131:900|2030-01-31:40|20300130:1"), "where dt=20300131", "940.00");
    gives(book("x", "20300131:900|2030-01-31:40"), "where x=20300131", "940.00");
    gives(book("trade_date", "10.1.20:900|10.01.20:40"), "date trade_date", "940.00");
}

#[test]
fn sides_may_be_phrases_flags_and_classes() {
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
        ("short", "N:9|Y:8"),
        ("short", "0:9|1:8"),
        ("short", "false:9|true:8|None:5"),
        ("buy", "B:9|S:8"),
        ("flag_short", "N:9|Y:8"),
        ("position_is_short", "false:9|true:8"),
        ("short", "f:9|t:8"),
        ("ISSHORT", "false:9|true:8"),
        ("position", "Long:9|:8"),
        ("is_short_position", "False:9|True:8"),
        ("short_sale_flag", "N:9|Y:8"),
        ("side_id", "1:9|2:8"),
    ] {
        let negated = rows.split('|').find_map(|row| row.strip_suffix(":8")).unwrap();
        sided(name, rows, &[negated]);
        sound(book(name, &rows.replace(":8", ":-8").replace(":5", ":0")), "", "1.00");
    }
    faulty(book("is_short", "True:9|True:8"), "", "-17.00");
    gives(book("is_short", "True:9|True:8"), "negate is_short=True", "-17.00");
    sound(book("is_short", "False:9|False:8"), "", "17.00");
    gives(book("x", "Buy Protection:9|Sell Protection:8"), "negate x=Sell Protection", "1.00");
}

#[test]
fn a_flag_that_says_short_in_every_row_is_a_side() {
    for (name, value) in [
        ("is_long", "False"),
        ("buy_flag", "0.0"),
        ("is_short", "X"),
        ("is_long", "FALSCH"),
        ("is_long", "nie"),
    ] {
        let text = book(name, &format!("{value}:9|{value}:8"));
        faulty(&*text, "", "-17.00");
        gives(&*text, &format!("negate {name}={value}"), "-17.00");
        sound(book(name, &format!("{value}:-9|{value}:-8")), "", "-17.00");
    }
}

#[test]
fn a_blank_beside_longs_may_be_a_short_or_cash() {
    for rows in ["Long:9|Long:1|:8", "Buy:10|:4|:4"] {
        faulty(book("side", rows), "", "2.00");
        gives(book("side", rows), "negate side=", "2.00");
        gives(book("side", rows), "ignore side", "18.00");
    }
    sided("long", ":5|:3|Y:1", &[""]);
    sided("side", "Long:9|NULL:8", &["NULL"]);
}

#[test]
fn pence_are_not_pounds() {
    refused(book("ccy", "GBP:9|GBp:8"), "constant ccy=GBP", &["line 3", "another value"]);
    gives(book("ccy", "GBP:9|gbp:8"), "constant ccy=GBP", "17.00");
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
        // The true book has the rows with a trade's id.
        let trades =
            rows.lines().filter(|row| row.split(',').nth(2).is_some_and(|id| id.starts_with('T')));
        let net: u32 =
            trades.map(|row| row.rsplit(',').next().unwrap().parse::<u32>().unwrap()).sum();
        let text = format!("cell,desk,trade,amount\n{rows}");
        plainly_faulty(text, "", &net.to_string(), "row of totals");
    }
}

#[test]
fn what_an_ignored_column_holds_does_not_matter() {
    for (name, rows) in [
        ("side", "Long:900|:0"),
        ("side", "Long:1000|:-100"),
        ("is_long", "True:450|True:450"),
        ("short", "0:450|1:400|30:50"),
        ("long", "Acme plc:450|Zenith Ltd:450"),
        ("long", ":450|:450"),
        ("is_short", "FALSCH:450|FALSCH:450"),
        ("position", "17:450|:450"),
        ("comment", "roll:200|hedge:200|:400|:60|:40"),
        ("business_unit_code", "10.1.20:400|10.2.20:500"),
        ("maturity_business_date", "2030-01-30:400|2030-01-31:500"),
        ("short_position", "-1:450|20:450"),
        ("is_short_term", "Y:450|N:450"),
        ("is_short", ":450|:450"),
        ("product", "Swap:450|Total Return Swap:450"),
        ("comment", "x:450|NULL:450"),
        ("client_size", "M:700|S:100|L:100"),
        ("tier", "A:700|C:100|D:100"),
        ("share_class", "A:700|C:100|D:100"),
        ("sort", "20-01-15:400|30-12-11:500"),
        ("version", "2.10.1:400|2.10.2:500"),
        ("sett_date", "2030-01-30:400|2030-01-31:500"),
        ("MTY_DT", "2030-01-30:400|2030-01-31:500"),
    ] {
        gives(book(name, rows), &format!("ignore {name}"), "900.00");
    }
    // Only a row that says it is a total needs a further word.
    let all = book("region", "EU:450|All:450");
    refused(&*all, "ignore region", &["row of totals", "--subtotals none"]);
    gives(all, "ignore region, subtotals none", "900.00");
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
fn a_catalogues_further_sheet_is_not_guessed_to_be_a_log() {
    let read = |second| {
        let workbook = written(&["cell,group,limit\nacme/fx,acme,5\n", second]);
        read_catalogue(&Source::new("c", workbook), Disclosure::Cells).map(drop)
    };
    assert_eq!(read("date,author,note\n2030-01-31,Ann,new\n"), Ok(()));
    for rows in [
        "date,author,version\n2030-01-31,Ann,3\n",
        "zenith/fx,zenith,5\n",
        ",zenith/fx,zenith,5\n",
        "2030-01-31,zenith,5\n",
        "date,group,limit\n2030-01-31,zenith,5\n",
        "date/fx,zenith,5\n",
        "Instrument,Counterparty,Max,Review date\nzenith/fx,zenith,5,2030-01-31\n",
    ] {
        assert!(read(rows).is_err_and(|error| error.cause.contains("hide this sheet")), "{rows}");
    }
}

#[test]
fn a_subtotal_is_known_although_parts_of_a_cent_carry() {
    let book = |rows: &str| {
        let rows: String = rows.split('|').map(|row| format!("acme/fx,{row}\n")).collect();
        format!("cell,trade,amount\n{rows}")
    };
    for rows in [
        "a,100.1262|b,200.1273|,300.2535",
        "a,0.1262|b,0.1273|All,0.2535",
        "a,1000.004|NULL,1000.00",
        "a,0.1|b,0.2|,0.30000000000000004",
        "a,100.13|b,200.13|,300.25",
        "a,100|b,200|,300|,7",
        "a,100|b,200|All desks,300",
        "a,100|b,200|FX_Total,300",
        "a,100|b,7|c,200|d,8|,300|,15",
    ] {
        let trades = rows.split('|').filter(|row| row.find(',') == Some(1));
        let net: f64 = trades.map(|row| row[2..].parse::<f64>().unwrap()).sum();
        plainly_faulty(book(rows), "round half_even", &format!("{net:.2}"), "row of totals");
    }
    for mark in ["All desks", "FX_Total"] {
        let rows = format!("a,100.1262|b,200.1273|{mark},300.2535");
        refused(book(&rows), "round half_even, ignore trade", &["row of totals"]);
    }
    sound(book("a,0.01|b,0.02|,0.04"), "", "0.07");
    sound(book("a,100.10|b,200.10|,300.25"), "", "600.45");
    sound(book("a,450|TOTAL_RETURN_SWAP,450"), "", "900.00");
}

#[test]
fn amounts_in_two_reporting_currencies_do_not_add_up() {
    let book = |amount, name, second| {
        format!("cell,{amount},ccy,{name}\nacme/fx,900,EUR,USD\nacme/fx,1,GBP,{second}\n")
    };
    for (amount, name) in [("reporting_amount", "reporting_currency"), ("amount_base", "base_ccy")]
    {
        let options = format!("column amount={amount}, ignore ccy");
        refused(book(amount, name, "JPY"), &options, &[name, "no role"]);
        let options = format!("{options}, constant {name}=USD");
        refused(book(amount, name, "JPY"), &options, &[name, "line 3", "another value"]);
        gives(book(amount, name, "USD"), &options, "901.00");
    }
    let unpaired = book("amount_reporting", "base_ccy", "JPY");
    faulty(&*unpaired, "column amount=amount_reporting", "900.01");
    sound(unpaired.replace(",ccy,", ",quote_ccy,"), "column amount=amount_reporting", "901.00");
    faulty(book("amount_base", "BASECURRENCY", "JPY"), "column amount=amount_base", "900.01");
    sound(book("amount_usd", "base_ccy", "JPY"), "column amount=amount_usd", "901.00");
}

#[test]
fn the_id_of_a_date_is_a_date() {
    let days = "20300130:800|20300131:900";
    for name in [
        "business_date_id",
        "ReportDateID",
        "date_id",
        "DT_REF",
        "date_code",
        "end_of_business_date",
        "last_business_date",
    ] {
        refused(book(name, days), &format!("date {name}"), &["several dates"]);
        gives(book(name, days), &format!("where {name}=20300131"), "900.00");
    }
    for name in ["id", "trade_date_id", "order_no"] {
        sound(book(name, days), "", "1700.00");
    }
}

#[test]
fn a_moment_is_the_same_in_every_zone() {
    let rows = "2030-01-31 17:00:00-05:00:100|2030-02-01 07:00:00+09:00:200|2030-01-30T22:00:00Z:4";
    gives(book("as_of", rows), "where as_of=2030-01-31 17:00:00-05:00", "300.00");
}

#[test]
fn a_groups_limit_is_not_lost_with_a_row_that_is_left_out() {
    let read = |last: &str| {
        let text =
            format!("cell,group,limit,group_limit,status\na,g,1,600,old\nb,g,9,{last},live\n");
        let job = read_catalogue(&file("c", text, "where status=live"), Disclosure::Cells);
        job.map(|job| job.params["group_limit"][0]).map_err(|error| error.cause)
    };
    assert_eq!(read("5"), Ok(500));
    assert!(read("").unwrap_err().contains("the group's own rows"));
}

#[test]
fn numbered_and_joined_cells_are_known_anywhere_on_a_further_sheet() {
    let plan = catalogue("cell,group,limit\n1001,g,5\n1002,g,5\n").unwrap();
    let with = |second| totals(&plan, written(&["cell,amount\n1001,100\n", second]), "");
    for second in ["desk,cell,Amount USD\nd,1002,200\n", "d,1002,200\n"] {
        assert!(with(second).unwrap_err().cause.contains("hide this sheet"), "{second}");
    }
    assert_eq!(with("rows,1002\n").unwrap().net, "100.00");
    let joined = ["name,risk,amount\nacme,fx,100\n", "desk,risk,name,USD\nd,rates,acme,200\n"];
    refused(written(&joined), "column cell=name+risk", &["hide this sheet"]);
    refused(
        written(&["cell,amount\nacme/fx,1\n", "acme/rates,=2*100\n"]),
        "",
        &["hide this sheet"],
    );
}

#[test]
fn a_known_number_in_another_spelling_is_not_set_aside() {
    let plan = catalogue("cell,group,limit\n1001,g,5\n1.10,g,5\n").unwrap();
    let with =
        |cell| totals(&plan, format!("cell,amount\n1001,1\n{cell},2\n"), "unknown set-aside");
    for cell in ["1001.0", "01001", "1.1"] {
        assert!(with(cell).unwrap_err().cause.contains("store the column as text"), "{cell}");
    }
    assert_eq!(with("10010").unwrap().net, "1.00");
}

#[test]
fn control_totals_show_that_negate_has_made_both_sides_negative() {
    refused(book("side", "DR:-9|CR:8"), "negate side=CR, expect_net 1", &["differ"]);
    refused(book("side", "Receive:-5"), "negate side=Pay, expect_net 5", &["differ"]);
    gives(book("side", "DR:-9|DR:20|CR:8"), "negate side=CR", "3.00");
}

#[test]
fn a_date_that_is_not_understood_drops_no_day() {
    for value in ["31012030", "31 janv. 2030", "2030-01"] {
        let text = book("as_of", &format!("{value}:900|2030-01-31:8"));
        refused(text, &format!("where as_of={value}"), &["cannot tell"]);
    }
}

#[test]
fn files_of_two_days_do_not_add_up_whatever_their_dates_are_called() {
    let read = |name: &str, day: &str| {
        let books = [book("as_of", "2030-01-31:9"), book(name, &format!("{day}:8"))];
        let [first, second] = books;
        let files = [file("f", first, "date as_of"), file("f", second, &format!("date {name}"))];
        read_book(&catalogue(CATALOGUE).unwrap(), &[], &files)
    };
    for day in ["2030-01-30", "2030-01-30 00:00:00"] {
        assert!(read("ledger_date", day).is_err_and(|error| error.cause.contains("several dates")));
    }
    assert_eq!(read("ledger_date", "31/01/2030").unwrap().totals[0].net, "17.00");
}

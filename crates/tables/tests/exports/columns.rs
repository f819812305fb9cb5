//! Columns of dates, currencies, sides and marks mean what their roles say, whatever their names.

use crate::{support::*, workbooks::written};
use flate2::{Compression, write::GzEncoder};
use std::io::Write;
use tidewater_tables::*;

/// A book of `acme/fx` with a further column. Rows are its value and the amount, as in `Long:9`.
pub fn book(name: &str, rows: &str) -> String {
    let row = |row: &str| {
        let (value, amount) = row.rsplit_once(':').unwrap();
        format!("acme/fx,\"{value}\",{amount}\n")
    };
    format!("cell,{name},amount\n{}", rows.split('|').map(row).collect::<String>())
}

/// Such a book has no signs. Once all its sides are listed, those in `negated` count against it.
#[track_caller]
pub fn sided(name: &str, rows: &str, negated: &[&str]) {
    let (mut options, mut net) = (String::new(), 0);
    for (side, amount) in rows.split('|').map(|row| row.rsplit_once(':').unwrap()) {
        let (option, sign) =
            if negated.contains(&side) { ("negate", -1) } else { ("keep-sign", 1) };
        options += &format!("{option} {name}={side}, ");
        net += sign * amount.parse::<i128>().unwrap();
    }
    let net = format_decimal(100 * net, 2);
    faulty(book(name, rows), "", &net);
    // A side that has nothing but reversals looks signed.
    if rows.starts_with("Long:-") || rows.ends_with("|:-1") {
        refused(book(name, rows), &options, &["negative already"]);
        options += &format!("ignore {name}");
    }
    gives(book(name, rows), &options, &net);
}

fn read(files: &[&[u8]], options: &str) -> Result<Book, String> {
    let files: Vec<_> = files.iter().map(|bytes| file("f", *bytes, options)).collect();
    read_book(&catalogue(CATALOGUE).unwrap(), &[], &files).map_err(|error| error.to_string())
}

#[test]
fn a_filter_keeps_every_spelling_of_its_day() {
    for (old, first, second, day) in [
        ("Jan 30 2030  9:59PM", "Jan 31 2030  9:59PM", "Jan 31 2030 10:00PM", "Jan 31 2030"),
        ("31OCT2029:00:00:00", "31OCT2030:00:00:00", "31OCT2030:17:00:00", "31OCT2030"),
        ("2030-01-30-17.00.00.0", "2030-01-31-17.00.00.0", "2030-01-31-17.00.01.0", "2030-01-31"),
        ("2030-01-30", "31/01/2030", "20300131", "2030-01-31 00:00:00"),
        ("02/01/2030", "1/2/2030 9:00", "01/02/2030", "01/02/2030"),
        ("30-Mai-2030 9:00", "31-Mai-2030  9:00PM", "31-Mai-2030T11:00", "31-Mai-2030"),
        ("30 janv. 2030 9:00", "31 janv. 2030 9:00", "31 janv. 2030 9:01", "31 janv. 2030"),
    ] {
        let same = format!("{first}:900|{second}:40");
        sound(book("as_of", &same), "", "940.00");
        let mixed = book("as_of", &format!("{old}:7|{same}"));
        faulty(&*mixed, "", "940.00");
        gives(mixed, &format!("where as_of={day}"), "940.00");
    }
}

#[test]
fn a_filter_refuses_a_row_that_may_belong() {
    for (name, value, odd) in [
        ("as_of", "2030-02-01", "NULL"),
        ("as_of", "2030-02-01", "#N/A"),
        ("as_of", "2030-02-01", "47515"),
        ("as_of", "47515", "2030-02-01"),
        ("as_of", "2030-02-01 17:00:00", "2030-02-01 17:00:01"),
        ("desk", "rates", "NaN"),
        ("desk", "rates", "#REF!"),
        ("desk", "rates", "Rates."),
        ("ccy", "USD", "US$"),
        ("book", "1.1", "1.10"),
        ("book", "7", "7.0"),
    ] {
        let text = book(name, &format!("{value}:900|{odd}:40"));
        refused(&*text, &format!("where {name}={value}"), &["line 3", "cannot tell", "--ignore"]);
        gives(text, &format!("where {name}={value}, ignore {name}"), "900.00");
    }
    gives(book("region", "EU:900|NA:40"), "where region=EU", "900.00");
    gives(book("desk", "Book:900|Book 1:fx:40"), "where desk=Book", "900.00");
    gives(book("trade", "20300131:900|12345678:40"), "where trade=20300131", "900.00");
}

#[test]
fn negate_refuses_signed_rows_and_third_values() {
    let listed = "negate side=Short, keep-sign side=Long";
    for (rows, net) in [
        ("Long:900|Short:-900|Short:-400|Long:-1", "-401"),
        ("Long:900|Short:-900|Short:-400|Short:5", "-395"),
        ("Long:900|Short:-900|Short:5", "5"),
    ] {
        refused(book("side", rows), &format!("{listed}, expect_net {net}"), &["differ"]);
        refused(book("side", rows), listed, &["line 3", "negative already", "--ignore 'side'"]);
    }
    refused(book("side", "DR:-9|CR:8"), "negate side=CR", &["line 2", "both would be"]);
    gives(book("side", "DR:-9|DR:20|CR:8"), "negate side=CR", "3.00");
    gives(book("side", "Long:9|Short:-8"), "negate side=Short, ignore side", "17.00");
    for rows in ["Long:900|Short:900|SHRT:400", "Long:900|Short:900|Flat:400"] {
        refused(book("side", rows), "negate side=Short", &["line 4", "not listed", "--keep-sign"]);
    }
    for rows in ["Short:900|SHRT:400", "SHRT:400", "Short:900|N/A:400", "Verk.:400", "SellShort:4"]
    {
        refused(book("side", rows), listed, &["not listed"]);
        let layout = "layout gross = 20..1999\nnegate = side=Short";
        refused(book("side", rows), layout, &["not listed"]);
    }
    let mixed = book("side", "Long:900|Buy:1|Short:200|Short:-200|Flat:0");
    gives(mixed, &format!("{listed}, keep-sign side=Buy"), "901.00");
    gives(book("side", "K:900|V:200"), "negate side=V", "700.00");
    gives(book("is_short", "False:900"), "negate is_short=True", "900.00");
    refused(
        book("is_short", "True:900"),
        "negate is_short=1, keep-sign is_short=0",
        &["not listed"],
    );
    gives(book("sign", "-1.0:900"), "negate sign=-1", "-900.00");
    gives(book("sign", "1.0:900|-1:200"), "negate sign=-1.0", "700.00");
}

#[test]
fn no_word_hides_unsigned_sides() {
    for (name, rows, negated) in [
        ("Buy/Sell", "Buy:9|Sell:9|N/A:1", &["Sell"][..]),
        ("Long/Short", "Flat:1|Long:9|Short:9", &["Short"]),
        ("Dr/Cr", "DR:9|CR:9|ADJ:-1", &["CR"]),
        ("x", "n/a:1|other:1|more:1|Buy:9|Sell:9", &["Sell"]),
        ("x", "B:9|S:9|X:1", &["S"]),
        ("x", "1:9|-1:9", &["-1"]),
        ("type", "Buy:9|Sell Short:9", &["Sell Short"]),
        ("type", "BUY_TO_OPEN:9|SELL_TO_CLOSE:9", &["SELL_TO_CLOSE"]),
        ("type", "Buy:9|Short:9|fee:1|fee:1|fee:1", &["Short"]),
        ("position", "Short:9|fee:1|fee:1|fee:1", &["Short"]),
        ("side", "Buy:9|Sell Short:9", &["Sell Short"]),
        ("side", "Sell Short:9", &["Sell Short"]),
        ("side", "Buy:9|Sell:-9|Sell Short:9", &["Sell Short"]),
        ("dr_cr", "Dr.:9|Cr.:9", &["Cr."]),
        ("sign", "1:9|-1:9", &["-1"]),
        ("sign", "-1.0:9", &["-1.0"]),
        ("D/C", ":9|C:9", &["C"]),
        ("x", "Debet:9|Credit:9", &["Credit"]),
        ("TradeDirection", "in:9|out:9", &["out"]),
        ("side", "Long:200|Short:200|Long:50|Long:-50", &["Short"]),
        ("side", "Long:200|Short:200|Short:-200|Short:50", &["Short"]),
        ("side", "Long:-50|Short:200", &["Short"]),
        ("side", "Long:-50|Short:-200", &["Short"]),
    ] {
        sided(name, rows, negated);
    }
    for (name, rows) in [
        ("Buy/Sell", "Buy:9|Sell:-9|N/A:1"),
        ("side", "Long:2|Buy:-1"),
        ("Dr/Cr", "DR:-9|CR:10"),
        ("S/H", "S:10|H:-9"),
        ("direction", "in:10|out:-9"),
        ("tenor", "short:2|medium:-2|long:1"),
        ("rating", "B:1|C:1|C:1|D:-2"),
        ("note", "Short term loan:2|Long bond:-1"),
        ("sign_off", "ann:2|bob:-1"),
        ("asset_class", "credit:2|rates:-1"),
        ("side", "Long:6|Long:-1|Short:-2|Short:-2|Short:-2|Short:2"),
    ] {
        sound(book(name, rows), "", "1.00");
    }
}

#[test]
fn dates_and_currencies_need_a_role_under_any_name() {
    for name in ["reporting_period", "Bestandsdatum", "period_end", "dt", "x"] {
        let days = book(name, "2030-01-30:900|2030-01-31:40|NULL:1");
        faulty(&*days, "", "41.00");
        refused(days, &format!("date {name}"), &["line 3", "several dates", "line 4", "no date"]);
    }
    faulty(book("reporting_period", "2030-01:900|2030-02:40"), "", "40.00");
    for name in
        ["Settlement Date", "expiry", "StartDate", "MATDATE", "EffDt", "last_updated", "trade_id"]
    {
        sound(book(name, "20300130:900|20300131:40"), "", "940.00");
    }
    for rows in ["USD:9|N/A:1|JPY:9", "USD:9|USD:9|KZT:1", "gold:1|gold:1|gold:1|USD:9|JPY:9"] {
        refused(book("unit", rows), "", &["no role"]);
        refused(book("unit", rows), "constant unit=USD", &["another value"]);
    }
    sound(book("as_of", "47514.7:900|47514.71:40"), "", "940.00");
    sound(book("currency", "Z\u{142}ot\u{f3}w:900|Z\u{142}oto\u{301}w:40"), "", "940.00");
    sound(book("trader", "Ron:900|Bob:40"), "", "940.00");
    sound(book("ticker", "IBM:900|PEN:40|SAP:1"), "", "941.00");
}

#[test]
fn a_second_column_hides_no_other_date_or_currency() {
    let one = |names: &str, values: &str, amount: u32| {
        format!("{names},cell,amount\n{values},acme/fx,{amount}\n")
    };
    let both = |a: [&str; 2], b: [&str; 2], options: &str| {
        read(&[one(a[0], a[1], 9).as_bytes(), one(b[0], b[1], 8).as_bytes()], options).map(drop)
    };
    let dates = ["run_date,as_of", "2030-01-31,2030-01-31"];
    let currencies = ["base_ccy,currency", "USD,USD"];
    let [dated, priced] = ["date as_of, ignore run_date", "constant currency=USD, ignore base_ccy"];
    for (a, b, options, cause) in [
        (dates, ["run_date,as_of", "2030-01-31,2030-01-30"], dated, "several dates"),
        (dates, ["run_date,cob", "2030-01-31,2030-01-30"], dated, "no such column"),
        (["x", "2030-01-31"], ["x", "2030-01-30"], "date x", "several dates"),
        (currencies, ["base_ccy,currency", "USD,JPY"], priced, "another value"),
        (["base_ccy,currency", "USD,JPY"], ["ccy", "USD"], priced, "no such column"),
    ] {
        assert!(both(a, b, "").is_err_and(|error| error.contains("no role")), "{b:?}");
        assert!(both(a, b, options).is_err_and(|error| error.contains(cause)), "{b:?}");
    }
    assert_eq!(both(dates, ["As of", "31/01/2030"], dated), Ok(()));
}

#[test]
fn a_copy_is_known_however_it_was_saved() {
    let text = "cell,amount\nacme/fx,800.00\nacme/rates,400.00\nacme/fx,1\n";
    let mut packer = GzEncoder::new(Vec::new(), Compression::fast());
    packer.write_all(text.as_bytes()).unwrap();
    for copy in [
        packer.finish().unwrap(),
        text.replace('\n', "\r\n").into(),
        written(&[text]),
        "amount;cell\n400;acme/rates\n801,0;acme/fx\n".into(),
    ] {
        assert!(
            read(&[text.as_bytes(), &copy], "").is_err_and(|error| error.contains("is a copy"))
        );
    }
    let swapped = b"cell,amount\nacme/fx,400\nacme/rates,801\n";
    let nil = b"cell,amount\n";
    assert_eq!(read(&[text.as_bytes(), swapped, nil, nil], "").unwrap().figures[..2], [120_100; 2]);
}

#[test]
fn a_subtotal_that_repeats_its_cell_is_not_added() {
    for rows in [
        "T1:400|T2:500|Subtotal:900",
        "TOTAL:900|T1:400|T2:500",
        ":400|:500|Total::900",
        "T1:400|T2:500|acme/fx Total:900",
        "T1:400|T2:500|:900",
        "T1:900|NULL:900",
    ] {
        faulty(book("trade", rows), "", "900.00");
        gives(book("trade", rows), "ignore trade, subtotals none", "1800.00");
        refused(book("trade", rows), "ignore trade", &["row of totals", "--subtotals none"]);
    }
    for rows in [
        "Total:400|Total:500",
        "Total Return Swap:450|Total Return Swap:450",
        ":225|x:225|:450",
        "Total SA:400|Acme:500",
        "x:450|:450",
        "AA:450|N/A:450",
    ] {
        sound(book("kind", rows), "", "900.00");
    }
    gives(book("kind", "trade:400|trade:500|total:900"), "where kind=trade", "900.00");
}

#[test]
fn no_value_passes_for_another_by_its_spelling() {
    for other in ["17:00:00", "5:00 PM", "17:00:00.000"] {
        refused(book("s", &format!("17:00:5|{other}:7")), "where s=17:00", &["another way"]);
    }
    gives(book("s", "17:00:5|17:00:01:7"), "where s=17:00", "5.00");
    for (side, negated) in [("true", "1"), ("0", "False"), ("01", "1"), ("Short.", "Short")] {
        let (text, option) = (book("s", &format!("{side}:5")), format!("negate s={negated}"));
        refused(&*text, &option, &["is not listed"]);
        gives(text, &format!("{option}, keep-sign s={side}"), "5.00");
    }
}

#[test]
fn a_constant_day_is_also_its_midnight() {
    gives(book("at", "2030-01-31:5"), "constant at=2030-01-31 00:00:00", "5.00");
    gives(book("at", "2030-01-31 00:00:00 UTC:5"), "constant at=2030-01-31", "5.00");
    for other in ["2030-01-31 17:00", "2030-01-30"] {
        refused(book("at", &format!("{other}:5")), "constant at=2030-01-31", &["another value"]);
    }
}

#[test]
fn no_piece_of_an_amount_is_set_aside_as_a_cell() {
    let text = "amount,cell,note\n5,acme/fx,x\n1,234.50,acme/fx\n";
    refused(text, "ignore note, unknown set-aside", &["line 3"]);
    gives(text, "ignore note, unknown set-aside, splits none", "5.00");
    gives("amount,cell,note\n5,acme/fx,x\n1,234,y\n", "ignore note, unknown set-aside", "5.00");
}

//! Files that can be read in two ways are refused, and their plain neighbours are read.

use crate::{
    columns::{book, sided},
    support::*,
    workbooks::written,
};
use tidewater_program::library::Disclosure;
use tidewater_tables::{format_decimal, read_catalogue, read_job};

const SPLIT: &str = "may have split";

fn lines(header: &str, rows: &str) -> String {
    format!("{header}\n{}\n", rows.replace('|', "\n"))
}

#[test]
fn an_unquoted_comma_does_not_fill_a_column_that_its_row_omits() {
    for (header, rows, net) in [
        ("cell,amount,note", "acme/fx,1,900.50", "1900.50"),
        ("cell,amount,note", "acme/fx,-1,900|acme/rates,2,000", "100"),
        ("cell,amount,note", "acme/rates,400.00,|acme/fx,1,900.50", "2300.50"),
        ("cell,amount,note", "acme/rates,400.00,hedge|acme/fx,1,900", "2300"),
        ("cell,amount,note,id", "acme/fx,1,234,900.50", "1234900.50"),
        ("cell,amount,note,id", "acme/rates,5.00,x,y|acme/fx,12,34,567.50", "1234572.50"),
        ("cell,amount,note,id", "acme/rates,400,,|acme/fx,1,900.50,hedge", "2300.50"),
        ("cell,amount,note,id", "acme/rates,400,x,y|acme/fx,1,900.50,", "2300.50"),
        ("cell,amount,qty", "acme/rates,400.00,7|acme/fx,1,900.50", "2300.50"),
        ("cell,amount,qty,desk", "acme/rates,400,7,rates|acme/fx,1,900,5", "2300"),
        ("cell,qty,amount,note", "acme/rates,7,400,x|acme/fx,1,000,900", "1300"),
        ("cell,name,qty,amount,note", "acme/fx,Acme, Inc,5,900", "900"),
        ("cell,amount,note", "acme/rates,\"400,50\",x|acme/fx,900,50", "1301"),
    ] {
        plainly_faulty(lines(header, rows), "", net, SPLIT);
    }
    let moved = lines("cell,amount,desk,note", "acme/fx,5,a,|acme/fx,1,900,a");
    plainly_faulty(moved, "where desk=a", "1905", SPLIT);
    let marked = lines("cell,amount,note", "acme/fx,$5.00,|acme/fx,$1,900.50");
    plainly_faulty(marked, "symbol $", "1905.50", SPLIT);
    let balance = lines("cell,dr,cr,note", "acme/fx,5,,x|acme/fx,,1,900.50");
    plainly_faulty(balance, "column amount=dr-cr", "-1895.50", SPLIT);
    gives(lines("cell,amount,price", "acme/fx,900,101.25"), "ignore price, splits none", "900.00");
    gives(lines("cell,amount,book", "acme/fx,900,101"), "constant book=101", "900.00");
    sound(lines("cell,desk,amount,day", "acme/fx,1,900,20300131"), "where day=20300131", "900.00");
    for (header, rows) in [
        ("cell,amount,price", "acme/fx,900,101.25"),
        ("cell,amount,price", "acme/fx,800,101.25|acme/rates,100,99.50"),
        ("cell,amount,price,note", "acme/fx,800,101.25,rolled|acme/rates,100,99.50,"),
        ("cell,amount,qty", "acme/fx,900.00,100"),
        ("cell,amount,qty", "acme/fx,900,50"),
        (
            "cell,lots,amount,id,who,note",
            "acme/fx,5,650,,Ann,|acme/fx,5,0,7,Ann,|acme/fx,5,250,8,Bob,new",
        ),
        ("cell,amount,qty,note", "acme/fx,\"900\",\"100\",\"was 900,100\""),
        ("cell,amount,qty", "\"acme/fx\",\"900\",\"100\""),
        ("cell, amount, qty", "acme/fx, 900, 100"),
        ("cell;amount;qty", "acme/fx;900;100"),
        ("amount,qty,cell", "900,100,acme/fx"),
        ("id,qty,cell,amount,price", "7,100,acme/fx,900,5"),
        ("cell,qty,amount", "acme/fx,1,900"),
    ] {
        sound(lines(header, rows), "", "900.00");
    }
    sound(written(&["cell,amount,qty\nacme/fx,900,100"]), "", "900.00");
}

#[test]
fn an_odd_id_does_not_vouch_for_a_split_amount() {
    let with = |row| {
        let rows = format!("acme/rates,5.25,880001,Ann,|zenith/fx,-5.25,880002,Bob,|acme/fx,{row}");
        lines("cell,amount,id,trader,comment", &rows)
    };
    for amount in ["1,900.50", "25,000", "1,900"] {
        for id in ["MANUAL", ""] {
            plainly_faulty(with(format!("{amount},{id},Bob")), "", &amount.replace(',', ""), SPLIT);
        }
    }
    for (row, net) in
        [("1,900.50,MANUAL", "1900.5"), ("25,000,ADJ-1", "25000"), ("1,900.50,", "1900.5")]
    {
        let rows = format!("acme/rates,5.25,880001,|zenith/fx,-5.25,880002,rolled|acme/fx,{row}");
        plainly_faulty(lines("cell,amount,id,comment", &rows), "", net, SPLIT);
    }
    let limits = lines("cell,group,limit,desk,note", "a,g,500.00,101,|b,g,1,000.00,new");
    assert!(catalogue(&limits).is_err_and(|error| error.cause.contains("no role")));
}

#[test]
fn a_piece_of_an_amount_does_not_pass_for_an_id_or_a_quantity() {
    let with = |ids: [&str; 2], row: &str| {
        let rows = format!("acme/fx,5,{},|acme/fx,7,{},late|acme/fx,{row}", ids[0], ids[1]);
        lines("cell,amount,id,comment", &rows)
    };
    for (ids, row, net) in [
        (["880001", "880002"], "25,500,ADJ-1", "25512"),
        (["10001", "10002"], "25,500,", "25512"),
        (["000001", "000002"], "25,050,", "25062"),
        (["7", "9"], "1,120.50,late", "1132.50"),
        (["7", "9"], "1,020,late", "1032"),
    ] {
        plainly_faulty(with(ids, row), "", net, SPLIT);
    }
    faulty(with(["7", "9"], "25,500,ADJ-1"), "", "25512");
    plainly_faulty(with(["7", "9"], "25,500,ADJ-1").replace("late", ""), "", "25512", SPLIT);
    for ids in [["1000", "1001"], ["20000", "3000000"], ["7", "9"]] {
        sound(with(ids, "888,999,"), "", "900.00");
    }
    let text = lines("cell,amount,note,ccy", "acme/rates,400.00,,USD|acme/fx,1,900.50,USD");
    plainly_faulty(text, "where ccy=USD", "2300.50", SPLIT);
}

#[test]
fn a_date_or_a_count_after_the_clock_is_no_zone() {
    let with = |wanted: &str, other: &str| {
        (book("as_of", &format!("{wanted}:900|{other}:40")), format!("where as_of={wanted}"))
    };
    for (wanted, other) in [
        ("17:00 2030-01-31", "17:01 2030-01-30"),
        ("5:00 PM 1 Feb 2030", "5:01 PM 31 Jan 2030"),
        ("17:00 CET 31.01.2030", "17:01 CET 30.01.2030"),
        ("Tue Jan 1 17:00:03 UTC 2030", "Mon Dec 31 17:00:01 UTC 2029"),
        ("Tue Jan 1 17:00:03 -03 2030", "Mon Dec 31 17:00:01 -03 2029"),
        ("17:00 run 2", "12:00 run 1"),
    ] {
        let (text, option) = with(wanted, other);
        gives(text, &option, "900.00");
    }
    for (wanted, other) in [
        ("22:00 UTC 2030-01-31", "07:00 JST 2030-02-01"),
        ("22:00 2030-01-31 -0100", "00:00 2030-02-01 +0100"),
        ("23:00 -08:00 2030-01-31", "02:00 -05:00 2030-02-01"),
        ("Mon Dec 31 22:00:00 UTC 2029", "Tue Jan 1 07:00:00 JST 2030"),
        ("22:00 Jan 31 UTC 2030", "07:00 Feb 1 JST 2030"),
        ("22:00 UTC 31", "07:00 JST 1"),
        ("31 janv. 22:00 UTC 0", "1 mars 07:00 UTC 9"),
    ] {
        let (text, option) = with(wanted, other);
        refused(text, &option, &["line 3", "another zone"]);
    }
}

#[test]
fn an_offset_beside_a_year_or_a_name_drops_no_wanted_moment() {
    for (wanted, other) in [
        ("Thu Jan 31 22:00:00 -03 2030", "Fri Feb 1 01:00:00 UTC 2030"),
        ("2030-01-31 23:00 -1000 HST", "2030-02-01 23:00 +1400 LINT"),
    ] {
        let text = book("as_of", &format!("{wanted}:900|{other}:40"));
        refused(text, &format!("where as_of={wanted}"), &["line 3", "another zone"]);
    }
}

#[test]
fn no_offset_is_taken_for_a_part_of_the_date() {
    for zone in ["GMT-8", "GMT-08", "GMT+8", "UTC -8", "-8", "+03", "-0800", "GMT+05:30"] {
        for layout in ["DAY TIME ZONE 2030", "TIME ZONE DAY 2030"] {
            let at =
                |day, time| layout.replace("DAY", day).replace("TIME", time).replace("ZONE", zone);
            let wanted = at("Jan 31", "22:00:00");
            let with = |other: &str| book("as_of", &format!("{wanted}:900|{other}:40"));
            let option = format!("where as_of={wanted}");
            refused(with("Fri Feb 1 03:00:00 GMT-3 2030"), &option, &["another zone"]);
            refused(with(&at("Jan 31", "22:00:01")), &option, &["another time"]);
            gives(with(&at("Jan 30", "22:00:01")), &option, "900.00");
            gives(with("2030-01-31"), "where as_of=2030-01-31", "940.00");
        }
    }
}

#[test]
fn an_unquoted_comma_does_not_split_a_limit() {
    let noted = catalogue(&lines("cell,group,limit,note", "a,g,1,500|b,g,400,"));
    assert!(noted.is_err_and(|error| error.cause.contains("no role")));
    let noted = file("c", lines("cell,group,limit,note", "a,g,1,500|b,g,400,"), "ignore note");
    assert!(read_catalogue(&noted, Disclosure::Cells).is_err_and(|it| it.cause.contains(SPLIT)));
    for (last, rows) in
        [("group_limit", "a,g,1,000|b,g,400,"), ("group_limit", "a,g,1,500.00|b,g,400.00,")]
    {
        let error = catalogue(&lines(&format!("cell,group,limit,{last}"), rows)).err().unwrap();
        assert!(error.line == Some(2) && error.cause.contains("may have split"), "{error}");
    }
    assert!(catalogue(&lines("cell,group,limit,group_limit", "a,g,100,150|b,g,100,")).is_ok());
    assert!(catalogue(&lines("cell,group,limit,amount", "a,g,100,150.25")).is_ok());
}

#[test]
fn a_filter_drops_no_moment_for_the_spelling_of_its_zone() {
    let with = |wanted: &str, other: &str| {
        (book("as_of", &format!("{wanted}:900|{other}:40")), format!("where as_of={wanted}"))
    };
    let utc = "2030-01-31 22:00:00 UTC";
    for (other, net) in [
        ("2030-02-01 07:00:00 +0900", "940.00"),
        ("2030-02-01T07:00:00+09:00", "940.00"),
        ("2030-01-31T22:00:00Z", "940.00"),
        ("2030-02-01 09:00:00 +0900", "900.00"),
        ("2030-01-30 21:00:00 UTC", "900.00"),
        ("2030-01-30 22:00:00 BST", "900.00"),
        ("2030-01-20 07:00:00 JST", "900.00"),
    ] {
        let (text, option) = with(utc, other);
        gives(text, &option, net);
    }
    for (wanted, other) in [
        (utc, "2030-02-01 07:00:00 JST"),
        (utc, "2030-02-01 07:00:01 +0900"),
        (utc, "2030-02-01 07:00:00 UTC +09:00"),
        ("Thu Jan 31 22:00:00 2030 +0000", "Fri Feb 1 07:00:00 2030 +0900"),
        ("jeu. 31 janv. 22:00 2030 +0000", "ven. 1 mars 07:00 2030 +0900"),
        ("2030-01-31 18:00 Central Standard Time", "2030-02-01 01:00 Central European Time"),
        (utc, "2030-02-01 07:00:00 Asia/Tokyo"),
        (utc, "Fri Feb 1 07:00:00 JST 2030"),
        ("1/31/2030 5:00 PM EST", "2/1/2030 7:00 AM JST"),
        ("31 janv. 2030 23:00 CET", "1 f\u{e9}vr. 2030 07:00 JST"),
    ] {
        let (text, option) = with(wanted, other);
        refused(&*text, &option, &["line 3", "another zone", "--ignore"]);
        gives(text, &format!("{option}, ignore as_of"), "900.00");
    }
    let (text, option) = with("Thu Jan 31 22:00:00 2030 +0000", "Thu Jan 31 09:00:00 2030 +0000");
    refused(text, &option, &["another time"]);
    let (text, option) = with("2030-03-10 00:00:00-05:00", "2030-03-11 00:00:00-04:00");
    gives(text, &option, "900.00");
    let (text, option) = with("17:00 final", "12:00 draft");
    gives(text, &option, "900.00");
    let (text, option) = with("1/31/2030 5:00 PM", "1/30/2030 9:00 AM");
    gives(text, &option, "900.00");
}

#[test]
fn no_spelling_of_a_known_number_is_set_aside() {
    let plan = catalogue("cell,group,limit\n1001,g,5\n123456789012345678,g,5\n").unwrap();
    let with =
        |cell| totals(&plan, format!("cell,amount\n1001,1\n\"{cell}\",2\n"), "unknown set-aside");
    for cell in [
        "1,001",
        "+1001",
        "1.001",
        "1'001.00",
        "1001,0",
        "'1001",
        "1.23457E+17",
        "123456789012345000",
        "123456789012346000",
    ] {
        assert!(with(cell).unwrap_err().cause.contains("store the column as text"), "{cell}");
    }
    for cell in ["-1001", "1,002", "10.01", "12345E10", "123456789012345679"] {
        assert_eq!(with(cell).unwrap().net, "1.00", "{cell}");
    }
    let long = "1".repeat(40);
    let plan = catalogue(&format!("cell,group,limit\na,g,5\n0{long},g,5\n")).unwrap();
    assert!(totals(&plan, format!("cell,amount\na,1\n{long},2\n"), "unknown set-aside").is_err());
    let source = "axis k = 2\ninput x[k]: integer in 0 .. 9\noutput y: integer = sum(x)\n";
    let plan = program(source, &[]).unwrap();
    assert!(totals(&plan, "k,x\n0,1\n1.0,2\n", "unknown set-aside").is_err());
    assert_eq!(totals(&plan, "k,x\n0,1\n2.0,2\n", "unknown set-aside").unwrap().net, "1");
}

#[test]
fn a_subtotal_without_a_remark_is_not_outweighed_by_one_trade() {
    let text = book("comment", "roll:200|hedge:200|:400|:100");
    plainly_faulty(&*text, "", "500.00", "row of totals");
    sound(text, "", "900.00");
}

/// Round trades add up so by chance, and only control totals tell those from a sum.
#[test]
fn a_subtotal_without_a_mark_is_known_by_its_digits() {
    let book = |rows: &str| {
        lines("cell,amount", &rows.replace('a', "acme/fx,").replace('z', "zenith/fx,"))
    };
    for (rows, net) in [
        ("a123.45|a678.91|a802.36", "802.36"),
        ("a0|a123.45|a678.91|a802.36", "802.36"),
        ("a802.36|a123.45|a678.91", "802.36"),
        ("a123.45|z7|a-678.91|a-555.46|z7", "-548.46"),
        ("a410|z130|a270|z290|a680|z420", "1100"),
    ] {
        refused(book(rows), "", &["row of totals", "--subtotals none"]);
        refused(book(rows), &format!("expect_net {net}"), &["differ", "count twice"]);
    }
    refused(book("a100|a200|a300"), "expect_net 300", &["differ", "count twice"]);
    for options in ["subtotals none", "expect_net 1604.72"] {
        gives(book("a123.45|a678.91|a802.36"), options, "1604.72");
    }
    for (rows, net) in [
        ("a100|a200|a300", "600.00"),
        ("a1000000|a1000000|a2000000", "4000000.00"),
        ("a123.45|a123.45|a246.90", "493.80"),
        ("a123.45|a-123.45|a123.45", "123.45"),
        ("a123.45|a-123.45|a0", "0.00"),
        ("a1234.56|a-1234.56|a777.77|a777.77", "1555.54"),
        ("a123.45|a123.45|z67.89|z67.89", "382.68"),
    ] {
        gives(book(rows), "", net);
    }
}

#[test]
fn a_public_tables_row_of_totals_is_no_entry() {
    let source = "axis k\nparam w[k]: integer\ninput x[k]: integer in 0 .. 9\n\
        output y: integer = sum(x) * sum(w)\n";
    let read = |rows: &str, options| {
        let table = [file("table.csv", lines("k,w", rows), options)];
        read_job(source, &[], &table).map(|job| job.params["w"].len())
    };
    for (rows, line) in [("a,3|b,4|Total,7", 4), ("Grand total,7|a,3|b,4", 2)] {
        let error = read(rows, "").unwrap_err();
        assert!(error.line == Some(line) && error.cause.contains("--subtotals none"), "{error}");
        assert_eq!(read(rows, "subtotals none"), Ok(3));
    }
    for rows in ["a,3|b,4|Total,8", "a,3|b,4|c,7", "a,7|b,0|Total,7", "a,3|b,-3|Total,0"] {
        assert_eq!(read(rows, ""), Ok(3), "{rows}");
    }
    let limits = lines("cell,group,limit", "a,g,3|b,g,4|Total,g,7");
    assert!(catalogue(&limits).is_err_and(|error| error.cause.contains("row of totals")));
    assert!(read_catalogue(&file("c", limits, "subtotals none"), Disclosure::Cells).is_ok());
    let firm = lines("cell,group,limit,group_limit", "a,g,3,3|b,h,4,4|c,Total,7,7");
    assert!(catalogue(&firm).is_ok());
}

/// A quantity of 234 makes the very same file.
#[test]
fn an_unquoted_comma_does_not_fill_a_column_of_like_numbers() {
    let text = "cell,amount,qty\nacme/fx,5000,7\nacme/rates,1,234\n";
    faulty(text, "", "6234.00");
    sound(text, "", "5001.00");
}

/// A quantity of 50 makes the very same file.
#[test]
fn an_unquoted_decimal_comma_does_not_fill_an_omitted_column() {
    let text = "cell,amount,qty\nacme/fx,1234,50\n";
    faulty(text, "", "1234.50");
    sound(text, "", "1234.00");
}

#[test]
fn a_flag_is_a_side_in_any_language() {
    sound(book("is_long", "Si:9|No:-8"), "", "1.00");
    sound(book("is_short", "nie:9|Y:-8"), "", "1.00");
    gives(book("is_long", "Si:9|No:8"), "negate is_long=No", "1.00");
    for rows in ["Si:9|No:8", "Si:9|nie:8|No:-1", "nie:9|:-1"] {
        sided("is_long", rows, &["No", "nie"]);
    }
    sound(book("is_long", "Si:9"), "", "9.00");
    for name in ["long_position", "long", "is_long_position"] {
        sided(name, "0:9|0:8", &["0"]);
        sound(book(name, "0:9|0:8"), "", "17.00");
    }
}

#[test]
fn large_ordinary_books_are_read_on_every_night() {
    let cells: String = (0..500).map(|cell| format!("c{cell},g,5\n")).collect();
    let plan = catalogue(&format!("cell,group,limit\n{cells}")).unwrap();
    let mut state = 1u64;
    let mut below = |end: u64| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (state >> 33) % end
    };
    for header in [
        "cell,lots,amount,id,trader,comment",
        "as_of,id,cell,amount,price,lots,comment",
        "cell,lots,amount,id,comment,ref",
        "id,name,cell,,amount,price,,trader",
        "cell,amount",
    ] {
        for night in 0..40 {
            let (mut text, mut net) = (format!("{header}\n"), 0);
            for row in 0..2000 {
                let cell = below(500);
                let size = 10u64.pow(4 + below(5) as u32);
                // Some nights have round amounts, and a spreadsheet drops their cents.
                let cents = if night % 4 == 0 { (1 + below(5)) * size } else { below(size) };
                let cents = cents as i128 * [1, -1][below(2) as usize];
                net += cents;
                let field = |name| match name {
                    "cell" | "name" => format!("c{cell}"),
                    "amount" => format_decimal(cents, 2).replace(".00", ""),
                    "lots" => (1 + below(9)).to_string(),
                    "price" => format_decimal(9000 + i128::from(below(2000)), 2),
                    "id" => (880_000 + row).to_string(),
                    "trader" => ["Ann", "Bob"][below(2) as usize].into(),
                    "as_of" => "2030-01-31".into(),
                    "comment" if below(2000) == 0 => "rolled".into(),
                    _ => String::new(),
                };
                text += &(header.split(',').map(field).collect::<Vec<_>>().join(",") + "\n");
            }
            let others = header.split(',').filter(|name| !["", "cell", "amount"].contains(name));
            let options: String = others.map(|name| format!("ignore {name}, ")).collect();
            let read = totals(&plan, text, &options).map(|totals| totals.net);
            assert_eq!(read, Ok(format_decimal(net, 2)), "{header}, night {night}");
        }
    }
}

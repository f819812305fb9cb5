//! Subtotals are known by their digits, and a row with an id of its own is none.

use crate::support::*;
use tidewater_tables::format_decimal;

const TOTALS: &[&str] = &["row of totals", "--subtotals none"];

/// A book whose rows are set apart by `|`. Those that start with `z:` are of a second cell.
fn book(columns: &str, rows: &str) -> (String, String) {
    let row = |row: &str| match row.strip_prefix("z:") {
        Some(row) => format!("zenith/fx,{row}\n"),
        None => format!("acme/fx,{row}\n"),
    };
    let others = columns.split(',').filter(|name| *name != "amount");
    let options = others.map(|name| format!("ignore {name}, ")).collect();
    (format!("cell,{columns}\n{}", rows.split('|').map(row).collect::<String>()), options)
}

#[track_caller]
fn has_totals(columns: &str, rows: &str) {
    let (text, options) = book(columns, rows);
    refused(text, &options, TOTALS);
}

#[track_caller]
fn reads(columns: &str, rows: &str, net: &str) {
    let (text, options) = book(columns, rows);
    gives(text, &options, net);
}

#[test]
fn a_subtotal_of_a_run_is_refused_in_any_language() {
    for word in ["Result", "Sous-total", "Zwischensumme 1", "\u{5c0f}\u{8a08}", "FX Ergebnis", "x"]
    {
        for rows in [
            "FX,T1,1234.56|FX,T2,789.01|FX,?,2023.57|IR,T3,4410.17|IR,T4,333.31|IR,?,4743.48",
            "FX,?,2023.57|FX,T1,1234.56|FX,T2,789.01|IR,?,4743.48|IR,T3,4410.17|IR,T4,333.31",
            "FX,T1,1234.56|FX,T2,789.01|IR,T3,4410.17|IR,T4,333.31|FX,?,2023.57|IR,?,4743.48",
            "EQ,T0,5.55|FX,T1,1234.56|FX,T2,789.01|FX,?,2023.57|IR,T3,4410.17",
            "FX,T1,1234.56|z:FX,T2,789.01|z:FX,?,2023.57|IR,T3,4410.17",
            "FX,T1,1234.56|z:FX,T9,7|FX,T2,789.01|z:FX,T8,3|FX,?,2023.56|IR,T3,4410.17",
        ] {
            has_totals("desk,trade,amount", &rows.replace('?', word));
        }
    }
    has_totals("amount", "1234.56|789.01|2023.57|4410.17|333.31|4743.48|6767.05");
    has_totals("amount", "123.45|678.91|802.36|z:1|z:2");
}

#[test]
fn a_word_among_ids_shows_round_subtotals_and_those_of_one_row() {
    has_totals("trade,amount", "T1,100|T2,200|Result,300|T3,50|T4,70|Result,120");
    has_totals("trade,amount", "T1,1234.56|Result,1234.56|T2,789.01|Result,789.01");
    reads("trade,amount", "T1,100|T2,200|MANUAL,100", "400.00");
}

#[test]
fn what_an_export_numbers_or_adds_up_is_no_id() {
    for (column, values) in [
        ("", ["0", "1", "2"]),
        ("qty", ["1700", "2500", "4200"]),
        ("price", ["99.5", "101.5", "100.2"]),
        ("end", ["2030-01-02", "2030-01-03", "2030-01-04"]),
        ("trade", ["T1", "T2", "T2"]),
        ("trade", ["T1", "T2", "SUM1"]),
    ] {
        let [first, second, sum] = values;
        let rows = format!("{first},1234.56|{second},789.01|{sum},2023.57");
        has_totals(&format!("{column},amount"), &rows);
    }
    has_totals("line,trade,amount", "1,T1,1234.56|2,T2,789.01|3,Result,2023.57");
    has_totals(
        "line,kind,amount",
        "1,a,1234.56|2,a,789.01|3,b,2023.57|4,a,44.17|5,a,3.31|6,b,47.48",
    );
}

#[test]
fn a_row_with_an_id_of_its_own_is_no_subtotal() {
    for [first, second, third] in [
        ["T9", "T10", "T11"],
        ["1", "2", "3"],
        ["880417", "880001", "912345"],
        ["FX-1", "SWAP-27", "IR-3"],
        ["US0378331005", "GB00B03MLX29", "DE000BAY0017"],
        ["9f1c2e4a-77b0", "e03a91bc-1f2d", "5b77d0c1-aa34"],
    ] {
        let rows = format!("{first},1234.56|{second},789.01|{third},2023.57");
        reads("id,amount", &rows, "4047.14");
        let rows = format!("{first},2030-02-01,5000|{second},NULL,5000|{third},2030-04-30,10000");
        reads("id,end,amount", &rows, "20000.00");
    }
    reads("id,firm,amount", "T1,Shell,100|T2,BP,200|T3,Total,300", "600.00");
    reads("amount", "100.25|z:200.50", "300.75");
}

/// Two desks with their subtotals, after these fields of each row.
fn two_desks(fields: [impl std::fmt::Display; 6]) -> String {
    let amounts = ["1234.56", "789.01", "2023.57", "4410.17", "333.31", "4743.48"];
    let rows = fields.iter().zip(amounts).map(|(fields, amount)| format!("{fields},{amount}"));
    Vec::from_iter(rows).join("|")
}

#[test]
fn a_rising_number_does_not_excuse_rows_that_are_marked_as_sums() {
    for (first, word) in [(5, "Result"), (5, "Subtotal"), (1001, "Total"), (1001, "")] {
        let labels = ["FX", "FX", word, "IR", "IR", word];
        let fields = std::array::from_fn(|row| format!("{},{}", first + row, labels[row]));
        has_totals("line,desk,amount", &two_desks(fields));
    }
    has_totals("line,desk,amount", "7,FX,100|8,IR,200|9,Total,300");
    has_totals("line,desk,amount", "7,FX,100|8,FX,200|9,FX total,300|11,IR,50");
    has_totals("line,trade,amount", "7,T1,1234.56|8,T2,789.01|9,Result,2023.57");
    has_totals("line,kind,amount", "1,Deal,1234.56|2,Deal,789.01|3,Result,2023.57|4,Deal,17.10");
    reads("id,amount", &two_desks([1001, 1002, 1003, 1004, 1005, 1006]), "13534.10");
    reads("id,firm,amount", "1001,Shell,100|1002,BP,200|1003,Total,250", "550.00");
    reads("id,desk,amount", "1001,FX,1234.56|1002,FX,789.01|1003,IR,2023.57", "4047.14");
    reads("id,ref,amount", "1001,T1,100|1002,T2,200|1003,,300", "600.00");
    reads("id,end,amount", "1,May,1234.56|2,May,789.01|3,NULL,2023.57", "4047.14");
}

#[test]
fn labels_that_look_like_ids_are_known_by_their_sums() {
    for ids in [
        ["T1", "T2", "S1", "T3", "T4", "S2"],
        ["TRD-1001", "TRD-1002", "SUB-01", "TRD-1003", "TRD-1004", "SUB-02"],
        ["TR000001", "TR000002", "ZWSUM001", "TR000003", "TR000004", "ZWSUM002"],
    ] {
        has_totals("trade,amount", &two_desks(ids));
    }
    reads("trade,amount", &two_desks(["T1", "T2", "T3", "T4", "T5", "T6"]), "13534.10");
    reads("trade,amount", "T1,100|T2,200|S1,300|T3,50|T4,70|S2,120", "840.00");
}

#[test]
fn ids_do_not_excuse_a_sum_after_every_desk() {
    let third = "T7,871.13|T8,5002.90|T9,5874.03";
    has_totals(
        "trade,amount",
        &format!("{}|{third}", two_desks(["T1", "T2", "T3", "T4", "T5", "T6"])),
    );
    reads("trade,amount", "T1,100|T2,200|T3,300|T4,50|T5,70|T6,120|T7,10|T8,30|T9,40", "920.00");
}

#[test]
fn a_rising_number_does_not_excuse_the_one_sum_of_another_kind() {
    let rows = "1001,Deal,1234.56|1002,Deal,789.01|1003,?,2023.57|1004,Deal,4410.17|1005,Deal,3.31";
    has_totals("line,kind,amount", &rows.replace('?', "Saldo"));
    reads("line,kind,amount", &rows.replace('?', "Deal"), "8460.62");
}

#[test]
fn a_net_with_the_opposite_side_closes_a_position_only_if_it_has_an_id() {
    let read = |id: &str| {
        let rows = format!("Long,T1,1234.56|Long,T2,789.01|Short,{id},2023.57|z:Long,T4,5");
        outcome(&file("book", book("side,id,amount", &rows).0, "negate side=Short, ignore id"))
    };
    assert_eq!(read("T3").as_deref(), Ok("5.00"));
    assert!(["Saldo", ""].iter().all(|id| read(id).is_err_and(|error| error.contains(TOTALS[0]))));
}

#[test]
fn round_subtotals_are_refused_if_every_run_has_one() {
    let desks: [&[u32]; 7] =
        [&[5, 10, 2], &[20, 3], &[1, 25, 50], &[5, 5, 10, 3], &[7], &[3, 5], &[50, 20, 1]];
    let with_sum = |desk: &&[u32]| [desk, &[desk.iter().sum()][..]].concat();
    let mut rows: Vec<u32> = desks.iter().flat_map(with_sum).collect();
    let text = |rows: &[u32]| Vec::from_iter(rows.iter().map(|row| format!("{row}000"))).join("|");
    has_totals("amount", &text(&rows));
    has_totals("amount", &text(&[&rows[..], &[225]].concat()));
    rows.reverse();
    has_totals("amount", &text(&rows));
    reads("amount", "5000|5000|10000|2000|3000|5000", "30000.00");
}

#[test]
fn one_subtotal_among_many_rows_is_refused_if_it_sums_its_desk() {
    let mut below = numbers(3);
    let cents = Vec::from_iter((0..100).map(|_| i128::from(below(9000))));
    let row = |at: usize, cents: i128| format!("d{},{}", at / 25, format_decimal(cents, 2));
    let mut rows = Vec::from_iter(cents.iter().enumerate().map(|(at, cents)| row(at, *cents)));
    reads("desk,amount", &rows.join("|"), &format_decimal(cents.iter().sum(), 2));
    rows.insert(50, row(25, cents[25..50].iter().sum()));
    has_totals("desk,amount", &rows.join("|"));
}

#[test]
fn one_subtotal_among_many_rows_is_refused_if_few_have_its_size() {
    let small = Vec::from_iter((1..=50).map(|row| format_decimal(5000 + row * row, 2))).join("|");
    has_totals("amount", &format!("{small}|1234.56|789.01|2023.57|{small}|50.01"));
}

#[test]
fn few_lone_subtotals_in_cents_pass_for_chance() {
    let (mut below, plan) = (numbers(11), catalogue(CATALOGUE).unwrap());
    let mut is_read = |has_subtotal: bool| {
        let mut cents = Vec::from_iter((0..60).map(|_| 1 + i128::from(below(200_000))));
        let end = 5 + below(50) as usize;
        if has_subtotal {
            cents.insert(end, cents[end - 3..end].iter().sum());
        }
        let rows = Vec::from_iter(cents.iter().map(|cents| format_decimal(*cents, 2)));
        totals(&plan, book("amount", &rows.join("|")).0, "").is_ok()
    };
    let [sound, doubled] = [false, true].map(|it| (0..200).filter(|_| is_read(it)).count());
    assert!(sound == 200 && doubled <= 50, "{sound} sound books and {doubled} others were read");
}

#[test]
fn a_subtotal_over_both_sides_is_refused_whichever_side_it_says() {
    let read = |rows: &str| {
        let (text, _) = book("side,desk,amount", rows);
        outcome(&file("book", text, "negate side=Short, ignore desk"))
    };
    for rows in [
        "Long,FX,1234.56|Short,FX,789.01|?,FX,2023.57|Long,IR,4410.17",
        "Long,FX,100|Short,FX,200|?,NULL,300",
        "Long,FX,100|Short,FX,200|?,FX total,300|Long,IR,50",
    ] {
        for side in ["Long", "Short"] {
            let rows = rows.replace('?', side);
            assert!(read(&rows).is_err_and(|error| error.contains(TOTALS[0])), "{rows}");
        }
    }
    assert!(read("Long,FX,1234.56|Short,FX,789.01|Long,FX,445.55").is_err());
    assert_eq!(read("Long,FX,100|Short,FX,200|Long,FX,300").as_deref(), Ok("200.00"));
    assert_eq!(read("Long,T1,1234.56|Short,T2,789.01|Long,T3,2023.57").as_deref(), Ok("2469.12"));
}

#[test]
fn one_files_word_that_it_has_no_subtotals_holds_for_no_other() {
    let plain = file("plain", "cell,amount\nzenith/fx,5\n", "subtotals none");
    let doubled = file("doubled", book("amount", "1234.56|789.01|2023.57").0, "");
    for files in [[plain.clone(), doubled.clone()], [doubled, plain]] {
        let read = tidewater_tables::read_book(&catalogue(CATALOGUE).unwrap(), &[], &files);
        assert!(read.is_err_and(|error| error.cause.contains(TOTALS[0])));
    }
}

#[test]
fn a_ticker_is_no_total() {
    for ticker in ["ALL", "SUM"] {
        reads("ticker,amount", &format!("{ticker},517.09|TRV,733.33|z:CB,100"), "1350.42");
    }
    has_totals("region,amount", "EU,5|US,7|ALL,12|z:EU,100");
    has_totals("region,amount", "EU,5|US,7|ALL,10|z:EU,100|z:US,100|z:ALL,150");
    has_totals("region,amount", "EU,5|US,7|TOTAL,10|z:EU,100");
}

#[test]
fn a_code_after_a_whole_amount_is_no_piece_of_it() {
    reads("amount,branch", "9301,001|350,120|8778,004", "18429.00");
    reads("amount,branch", "9301,120|350,001|8778,300", "18429.00");
    reads("rank,amount,price,ccy", "1,5000,402.51,USD|16,16,403,USD", "5016.00");
    reads("amount,rank,price,ccy", "5000,1,402.51,USD|16,16,403,USD", "5016.00");
}

#[test]
fn a_last_row_that_lacks_its_cell_is_no_footer_for_having_the_net() {
    let read = |column: &str, [first, second, last]: [&str; 3], amounts: [&str; 3]| {
        let [one, other, net] = amounts;
        let rows = format!("acme/fx,{first},{one}\nzenith/fx,{second},{other}\n,{last},{net}\n");
        let options = format!("footer skip, ignore {column}");
        outcome(&file("book", format!("cell,{column},amount\n{rows}"), &options))
    };
    let (odd, round) = (["1234.56", "789.01", "2023.57"], ["100", "200", "300"]);
    for (values, amounts) in [
        (["1001", "1002", "1003"], odd),
        (["1", "2", "3"], odd),
        (["9f1c2e4a", "e03a91bc", "5b77d0c1"], odd),
        (["Ann", "Bob", "Ann"], odd),
        (["Ann", "Bob", "Cy"], round),
        (["Ann", "Ann", "Ann"], round),
    ] {
        assert!(
            read("x", values, amounts).is_err_and(|error| error.contains("is blank")),
            "{values:?}"
        );
    }
    assert_eq!(read("x", ["Ann", "Bob", "Ergebnis"], odd).as_deref(), Ok(odd[2]));
    assert_eq!(read("x", ["T1", "T2", "Ergebnis"], round).as_deref(), Ok("300.00"));
}

/// A seeded source of numbers below a bound.
fn numbers(mut state: u64) -> impl FnMut(u64) -> u64 {
    move |end| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (state >> 33) % end
    }
}

#[test]
fn random_books_are_refused_only_with_their_subtotals() {
    let mut below = numbers(7);
    for night in 0..300 {
        let (mut sound, mut doubled, mut net) = (Vec::new(), Vec::new(), 0);
        for desk in 0..2 + below(6) {
            let cents = (0..2 + below(12)).map(|_| i128::from(below(200_000_000)) - 70_000_000);
            let cents: Vec<_> = cents.collect();
            let row =
                |kind: &str, cents: i128| format!("d{desk},{kind},{}", format_decimal(cents, 2));
            let rows = cents.iter().map(|cents| row("deal", *cents));
            let total = [row(["deal", "Saldo"][night % 2], cents.iter().sum())];
            sound.extend(rows.clone());
            match night % 3 {
                0 => doubled.extend(total.into_iter().chain(rows)),
                _ => doubled.extend(rows.chain(total)),
            }
            net += cents.iter().sum::<i128>();
        }
        let read = |rows: &[String]| {
            let (text, options) = book("desk,kind,amount", &rows.join("|"));
            totals(&catalogue(CATALOGUE).unwrap(), text, &options).map(|totals| totals.net)
        };
        assert_eq!(read(&sound), Ok(format_decimal(net, 2)), "night {night}");
        assert!(
            read(&doubled).is_err_and(|error| error.cause.contains(TOTALS[0])),
            "night {night}"
        );
    }
}

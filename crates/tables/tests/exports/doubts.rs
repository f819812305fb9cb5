//! Rows and lines that may be part of the book are never passed over in silence.

use crate::{support::*, workbooks::written};
use rust_xlsxwriter::{Format, Workbook};
use tidewater_tables::read_book;

const JOINED: &str = "column cell=name+risk, where name=acme";
const CANNOT_TELL: &[&str] = &["line 3", "cannot tell whether this row belongs"];

#[test]
fn a_filter_on_a_part_of_the_cell_doubts_as_any_other() {
    let book = |name| format!("name,risk,amount\nacme,fx,100\n{name},rates,900\nzenith,fx,7\n");
    gives(book("acme"), JOINED, "1000.00");
    gives(book("other"), JOINED, "100.00");
    for name in ["", "#N/A", "NULL", "ACME"] {
        refused(book(name), JOINED, CANNOT_TELL);
        gives(book(name), &format!("{JOINED}, ignore name"), "100.00");
    }
    let both = catalogue("cell,group,limit\nacme/fx,g,5\nACME/rates,g,5\n").unwrap();
    assert_eq!(totals(&both, book("ACME"), JOINED).unwrap().net, "100.00");
}

#[test]
fn a_doubted_amount_is_a_row_unless_it_is_called_a_total() {
    let book = |row| format!("as_of,cell,trade,amount\n2030-01-31,acme/fx,T1,100\n{row},900\n");
    let options = "where as_of=2030-01-31, ignore trade, unknown set-aside";
    for row in [",,T2", ",,", ",new/fx,T2", ",ACME/fx,", ",,Total Return Swap", ",,Lump sum"] {
        refused(book(row), options, CANNOT_TELL);
    }
    for row in [",Total,", "Grand Total,,", ",acme Total,"] {
        gives(book(row), options, "100.00");
    }
    gives(book(",,"), &format!("{options}, footer skip"), "100.00");
}

#[test]
fn a_number_with_a_decimal_comma_may_be_the_wanted_one() {
    let book = |weight| format!("cell;amount;w\nacme/fx;1,00;1\nzenith/fx;900,00;{weight}\n");
    refused(book("1,0"), "where w=1", CANNOT_TELL);
    gives(book("1,5"), "where w=1", "1.00");
}

#[test]
fn a_day_is_not_cut_out_of_rows_in_several_zones() {
    let book = |kept, other| format!("cell,amount,t\nacme/fx,1,{kept}\nzenith/fx,900,{other}\n");
    let (day, tokyo) = ("where t=2030-03-31", "2030-03-31T08:00+09:00");
    refused(book(tokyo, "2030-03-30T23:00Z"), day, CANNOT_TELL);
    gives(book(tokyo, "2030-03-30T23:00Z"), &format!("{day}, ignore t"), "1.00");
    gives(book(tokyo, "2030-03-30T14:00Z"), day, "1.00");
    // The clocks changed that night.
    gives(book("2030-03-31T17:00+02:00", "2030-03-30T23:30+01:00"), day, "1.00");
}

#[test]
fn a_misspelled_control_line_is_refused_wherever_it_stands() {
    let words = &["a line of control totals is like"];
    refused("rows=3,net=1227.50,date=30/01/2030\n\ncell,amount\nacme/fx,1\n", "", words);
    refused("cell,amount\nacme/fx,1\nrows=3,net=1,227.50\nEnd of report\n", "footer skip", words);
}

#[test]
fn a_last_row_that_a_comma_has_shifted_is_no_footer() {
    let book = |last| format!("cell,amount\nacme/fx,100.00\n{last}\nEnd of report\n");
    for last in ["Zen, Inc,900.00", "Zen, Inc,2030", "Zen, Inc,900.00,,"] {
        refused(book(last), "footer skip", &["line 3", "the header has 2"]);
    }
    gives(book("Copyright Zen, Inc, 2030"), "footer skip", "100.00");
    let joined = "trader,name,risk,amount\nJones,acme,fx,1\nSmith, J,zenith,fx,900\nEnd\n";
    refused(joined, "footer skip, column cell=name+risk, ignore trader", &["line 3", "5 fields"]);
}

#[test]
fn an_amount_past_the_last_named_column_may_follow_a_field_of_two_lines() {
    gives("cell,note,\nacme/fx,\"x\ny\",5\n", "column amount=, ignore note", "5.00");
}

#[test]
fn no_column_is_joined_to_itself() {
    refused("a,amount\nx,1\n", "column cell=a+A", &["--column", "twice"]);
}

#[test]
fn a_constant_may_name_another_currency_with_its_multiple() {
    let read = |unit: &str| {
        let text = format!("cell,amount,unit\nacme/fx,20,{unit}\n");
        let mut book = file("book", text, &format!("constant unit={unit}"));
        book.reading.layout = Some("currency = USD\ngross = 1..99\n".into());
        outcome(&book)
    };
    for unit in ["kEUR", "TEUR", "GBPm"] {
        assert!(read(unit).unwrap_err().contains("names another currency"));
    }
    assert_eq!(read("Meur").as_deref(), Ok("20.00"));
}

#[test]
fn a_last_row_with_a_blank_cell_is_no_footer() {
    let book = |last| format!("cell,trade,amount\nacme/fx,T1,100\nzenith/fx,T2,-7\n{last}\nEnd\n");
    let options = "footer skip, ignore trade";
    for last in [
        ",T3,900",
        ",T3,93",
        ",R3,93",
        ",T1,107",
        ",1003,107",
        ",1003,900",
        ",Smith,2",
        ",\"T\n3\",900",
        ",Total Return Swap,900",
        ",Total Return Swap,2",
    ] {
        refused(book(last), options, &["line 4", "is blank"]);
        gives(book(last), &format!("{options}, expect_net 93"), "93.00");
    }
    refused(book("Total,,93\n,T3,900"), options, &["line 5", "is blank"]);
    refused(written(&[&book(",T3,900")]), options, &["line 4", "is blank"]);
    for last in [
        ",,93",
        ",,107",
        ",Total,107",
        ",Net position,93",
        ",2,93.00",
        ",2 trades,93",
        ",T1,93",
        ",Jan-27,93",
        ",Total gross,107",
        ",Total rows,2",
    ] {
        gives(book(last), options, "93.00");
        gives(written(&[&book(last)]), options, "93.00");
    }
}

#[test]
fn a_footers_sum_may_be_with_or_without_sides_and_filters() {
    let book = |last| {
        let rows = "acme/fx,a,Long,USD,100\nacme/rates,a,Short,USD,7\nzenith/fx,b,Long,USD,50";
        format!("cell,desk,side,ccy,amount\n{rows}\n{last}\n")
    };
    let options = "footer skip, where desk=a, negate side=Short, constant ccy=USD";
    for last in [",,,USD,157", ",a,,USD,107", ",a,,USD,93", ",b,Long,USD,900"] {
        gives(book(last), options, "93.00");
    }
    let half = "cell,trade,amount\nacme/fx,T1,1.002\nacme/fx,T2,0.003\n,Net,1.01\n";
    gives(half, "footer skip, ignore trade, round half_up", "1.01");
    refused(book(",a,Long,USD,900"), options, &["line 5", "is blank"]);
}

#[test]
fn a_line_of_a_note_is_no_control_line() {
    for note in ["see\nrows=all\nbelow", "see\r\nrows=9\r\nbelow", "see\nrows=9", "rows=all"] {
        for rows in [
            format!("cell,note,amount\nacme/fx,\"{note}\",5\n"),
            format!("cell,amount,note\nacme/fx,5,\"{note}\"\n"),
            format!("note,cell,amount\n\"{note}\",acme/fx,5\n"),
        ] {
            gives(&*rows, "ignore note", "5.00");
            gives(format!("{rows}rows=1,net=5\n"), "ignore note", "5.00");
            refused(format!("{rows}rows=2\n"), "ignore note", &["totals differ"]);
            refused(format!("{rows}rows=2\nEnd\n"), "ignore note, footer skip", &["totals differ"]);
        }
    }
    gives(written(&["note,cell,amount\nrows=all,acme/fx,5"]), "ignore note", "5.00");
    let rows = "cell,amount\nacme/fx,5\n";
    refused(format!("\"A title\nrows=2\n\n{rows}"), "", &["totals differ"]);
    refused(format!("{rows}\"Totals\nrows=2\n\"\n"), "footer skip", &["totals differ"]);
    refused(format!("{rows}\"rows=2\",7\n"), "unknown set-aside", &["line 3", "control totals"]);
}

#[test]
fn a_filter_for_a_number_doubts_its_other_spellings() {
    let book = |w| format!("cell,amount,w\nacme/fx,1,1001\nzenith/fx,900,{w}\n");
    for w in ["None", "NA", "'1001", "\"=\"\"1001\"\"\"", "1.001E+03", "Err:502"] {
        refused(book(w), "where w=1001", CANNOT_TELL);
    }
    for w in ["1002", "'1002", "1.002E+03", "HQ"] {
        gives(book(w), "where w=1001", "1.00");
    }
    gives("cell,amount,region\nacme/fx,1,EU\nzenith/fx,900,NA\n", "where region=EU", "1.00");
    let plan = catalogue("cell,group,limit\nusd/1,g,5\neur/1,g,5\neur/01,g,5\n").unwrap();
    let net = |tenor: &str| {
        let book = format!("ccy,tenor,amount\nusd,1,1\neur,{tenor},900\n");
        totals(&plan, book, "column cell=ccy+tenor, where tenor=1").map(|it| it.net)
    };
    assert!(net("1.0").is_err_and(|it| it.cause.contains("cannot tell")));
    assert!(["01", "10"].iter().all(|tenor| net(tenor).unwrap() == "1.00"));
}

#[test]
fn a_single_figure_that_is_blank_is_no_zero() {
    let plan = program("input x: integer in 0 .. 9\noutput o: integer = sum(x)\n", &[]).unwrap();
    for blank in ["x\n\"\"\n", "\"x\";\n\"\";\n"] {
        assert!(totals(&plan, blank, "").is_err_and(|it| it.cause.contains("is blank")));
    }
    assert_eq!(totals(&plan, "x\n\"\"\n", "expect_rows 0").unwrap().net, "0");
    for sound in ["x\n", "x\n\n", "x\nrows=0\n", "x\n0\n\"\"\n"] {
        assert_eq!(totals(&plan, sound, "").unwrap().net, "0");
    }
}

#[test]
fn an_amount_that_is_merged_across_debit_and_credit_has_no_sign() {
    let book = |last: u16| {
        let mut workbook = Workbook::new();
        let sheet = workbook.add_worksheet();
        sheet.write_row(0, 0, ["cell", "debit", "", "credit"]).unwrap();
        sheet.merge_range(1, 1, 1, last, "", &Format::new()).unwrap();
        sheet.write(1, 0, "acme/fx").unwrap().write(1, 1, 900).unwrap();
        workbook.save_to_buffer().unwrap()
    };
    refused(book(3), "column amount=debit-credit", &["merged across"]);
    gives(book(2), "column amount=debit-credit", "900.00");
}

/// A workbook of one row, whose number in this place has this format.
fn formatted(text: &str, (place, number): (u16, f64), code: &str) -> Vec<u8> {
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet();
    for (row, line) in (0..).zip(text.lines()) {
        sheet.write_row(row, 0, line.split(',')).unwrap();
    }
    sheet.write_with_format(1, place, number, &Format::new().set_num_format(code)).unwrap();
    workbook.save_to_buffer().unwrap()
}

#[test]
fn the_formats_of_several_files_show_one_sign_and_currency() {
    let read = |codes: [&str; 2]| {
        let books = [(codes[0], 5.0), (codes[1], 7.0)]
            .map(|(code, it)| file("b", formatted("cell,amount\nacme/fx", (1, it), code), ""));
        read_book(&catalogue(CATALOGUE).unwrap(), &[], &books).map(drop)
    };
    for codes in [["0 \"Dr\"", "0 \"Cr\""], ["$0", "\u{a3}0"], ["0 \"dollars\"", "0 \"euros\""]] {
        assert!(read(codes).is_err_and(|it| it.cause.contains("an earlier file's")));
    }
    for codes in [["0 \"Dr\"", "0.00 \"Dr\""], ["$0", "0.00"]] {
        assert_eq!(read(codes), Ok(()));
    }
}

/// Whether a workbook's number with this format counts for that cell.
fn counts_for(number: f64, code: &str, cell: &str) -> bool {
    let plan = catalogue("cell,group,limit\n7,g,5\n007,g,5\n1.1,g,5\n1.10,g,5\n").unwrap();
    let figures = |bytes| read_book(&plan, &[], &[file("book", bytes, "")]).map(|it| it.figures);
    figures(formatted("cell,amount\n,2", (0, number), code))
        == figures(format!("cell,amount\n{cell},2\n").into())
}

#[test]
fn an_identifier_has_the_zeros_that_its_format_shows() {
    for code in ["000_)", "000;-000", "[$-409]#000"] {
        assert!(counts_for(7.0, code, "007"), "{code}");
    }
    assert!(counts_for(7.0, "0.00", "7"));
}

#[test]
fn an_identifier_that_shows_more_places_counts_for_no_other_cell() {
    for code in ["0.00", "#,##0.00_)", "0.00#"] {
        assert!(!counts_for(1.1, code, "1.1") && !counts_for(1.1, code, "1.10"), "{code}");
    }
    for code in ["General", "0.0", "0.0#", "0.000"] {
        assert!(counts_for(1.1, code, "1.1"), "{code}");
    }
}

#[test]
fn a_part_of_a_cell_with_other_zeros_is_neither_misread_nor_set_aside() {
    let read = |cells: &[&str], book: Vec<u8>| {
        let rows = String::from_iter(cells.iter().map(|cell| format!("{cell},g,5\n")));
        let plan = catalogue(&format!("cell,group,limit\neur/x,g,5\n{rows}")).unwrap();
        let totals = totals(&plan, book, "column cell=ccy+tenor, unknown set-aside");
        totals.map(|it| it.net).map_err(|it| it.cause.contains("as text"))
    };
    let shown = || formatted("ccy,tenor,amount\nusd,,9\neur,x,0", (1, 2.5), "0.00");
    assert_eq!(read(&["usd/2.5"], shown()), Ok("9.00".into()));
    assert_eq!(read(&["usd/2.5", "usd/2.50"], shown()), Err(true));
    assert_eq!(read(&["usd/2.50"], shown()), Err(true));
    let text = |tenor| format!("ccy,tenor,amount\nusd,{tenor},9\neur,x,0\n").into();
    let cells = ["usd/2.5", "usd/10", "usd/", "usd/007"];
    for tenor in ["2.50", "10.0", "7"] {
        assert_eq!(read(&cells, text(tenor)), Err(true), "{tenor}");
    }
    for tenor in ["2.05", "25", "1", "100", "0"] {
        assert_eq!(read(&cells, text(tenor)), Ok("0.00".into()), "{tenor}");
    }
}

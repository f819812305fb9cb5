//! Rows and lines that may be part of the book are never passed over in silence.

use crate::support::*;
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
#[should_panic(expected = "it is dropped")]
fn a_last_row_with_a_blank_cell_is_no_footer() {
    let text = "cell,trade,amount\nacme/fx,T1,100\n,T2,900\n";
    assert!(outcome(&file("book", text, "footer skip, ignore trade")).is_err(), "it is dropped");
}

#[test]
#[should_panic(expected = "a line of control totals")]
fn a_line_of_a_note_is_no_control_line() {
    gives("cell,note,amount\nacme/fx,\"see\nrows=all\nbelow\",5\n", "ignore note", "5.00");
}

/// Whether a workbook's number with this format counts for that cell.
fn counts_for(number: f64, code: &str, cell: &str) -> bool {
    let plan = catalogue("cell,group,limit\n7,g,5\n007,g,5\n1.1,g,5\n1.10,g,5\n").unwrap();
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet();
    sheet.write_row(0, 0, ["cell", "amount"]).unwrap().write(1, 1, 2).unwrap();
    sheet.write_with_format(1, 0, number, &Format::new().set_num_format(code)).unwrap();
    let figures = |bytes| read_book(&plan, &[], &[file("book", bytes, "")]).map(|it| it.figures);
    figures(workbook.save_to_buffer().unwrap())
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
#[should_panic(expected = "it counts for another")]
fn an_identifier_that_shows_more_places_counts_for_no_other_cell() {
    assert!(!counts_for(1.1, "0.00", "1.1"), "it counts for another");
}

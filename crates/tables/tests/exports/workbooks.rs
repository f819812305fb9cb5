//! A workbook's cells keep their types.

use crate::support::*;
use rust_xlsxwriter::{Format, Formula, Workbook, Worksheet, XlsxError};
use std::{
    collections::HashSet,
    io::{Cursor, Write},
    time::Instant,
};
use tidewater_program::library::Disclosure;
use tidewater_tables::{Source, read_book, read_catalogue};

type Written = Result<(), XlsxError>;

/// A sheet with this header and the cells `acme/fx` and `acme/rates`, which `fill` completes.
fn sheet(header: &[&str], fill: impl Fn(&mut Worksheet) -> Written) -> Worksheet {
    let mut sheet = Worksheet::new();
    sheet.write_row(0, 0, header.iter().copied()).unwrap();
    sheet.write_column(1, 0, ["acme/fx", "acme/rates"]).unwrap();
    fill(&mut sheet).unwrap();
    sheet
}

fn saved<const N: usize>(sheets: [Worksheet; N]) -> Vec<u8> {
    let mut workbook = Workbook::new();
    sheets.into_iter().for_each(|sheet| workbook.push_worksheet(sheet));
    workbook.save_to_buffer().unwrap()
}

fn book(fill: impl Fn(&mut Worksheet) -> Written) -> Vec<u8> {
    saved([sheet(&["cell", "amount", "as_of"], fill)])
}

fn amounts(amounts: [f64; 2]) -> impl Fn(&mut Worksheet) -> Written {
    move |sheet| sheet.write_column(1, 1, amounts).map(drop)
}

#[test]
fn a_formula_that_was_never_calculated_is_no_zero() {
    let never = ["line 3", "\"amount\" has a formula that was never calculated"];
    let with = |formula: Formula, column| {
        book(|sheet| {
            amounts([5.0, 0.0])(sheet)?;
            sheet.write(2, column, formula.clone()).map(drop)
        })
    };
    refused(with(Formula::new("=2*3"), 1), "", &never);
    gives(with(Formula::new("=2*3").set_result("6"), 1), "", "11.00");
    sound(with(Formula::new("=2*3"), 4), "", "5.00");
    refused(with(Formula::new("=TODAY()"), 2), "where as_of=2030-01-31", &["\"as_of\" has a"]);

    let beside_a_percentage = book(|sheet| {
        sheet.write_with_format(1, 4, 0.5, &Format::new().set_num_format("0%"))?;
        sheet.write(1, 1, 5)?.write(2, 1, Formula::new("=2*3")).map(drop)
    });
    refused(beside_a_percentage, "ignore ", &never);

    let mut links = Worksheet::new();
    links.set_formula_result_default("").write_row(0, 0, ["cell", "amount"]).unwrap();
    links.write_row(2, 0, ["=Data!A1", "=Data!B1"].map(Formula::new)).unwrap();
    refused(saved([links]), "", &["line 3", "never calculated"]);
}

#[test]
fn a_stored_number_has_no_decimal_mark() {
    for options in ["round half_even", "round half_even, decimal comma"] {
        gives(book(amounts([250.125, 3.0])), options, "253.12");
    }
    let beside = |number: f64, text: &'static str| {
        book(move |sheet| sheet.write(1, 1, number)?.write(2, 1, text).map(drop))
    };
    refused(beside(250.125, "12,50"), "", &["line 2", "more than 2 decimal places"]);
    gives(beside(250.5, "12,50"), "", "263.00");
    refused(beside(250.5, "1,500"), "", &["line 3", "ambiguous"]);
}

#[test]
fn the_dust_of_arithmetic_is_dropped() {
    gives(book(amounts([1000000.1 - 1000000.0, 0.1 + 0.2 - 0.3])), "", "0.10");
    gives(book(amounts([-1e-60, 2.0])), "", "2.00");
    refused(book(amounts([0.10001, 2.0])), "", &["more than 2 decimal places"]);
}

#[test]
fn a_format_that_changes_the_meaning_is_heeded() {
    let formatted = |code: &'static str| {
        book(move |sheet| {
            amounts([0.0, 1.0])(sheet)?;
            sheet.write_with_format(1, 1, 0.25, &Format::new().set_num_format(code)).map(drop)
        })
    };
    refused(formatted("0.00%"), "", &["line 2", "percentage"]);
    gives(formatted("0.00\"%\""), "", "1.25");

    let both = |codes: [&'static str; 2]| {
        book(move |sheet| {
            let [first, second] = codes.map(|code| Format::new().set_num_format(code));
            sheet
                .write_with_format(1, 1, 5.25, &first)?
                .write_with_format(2, 1, 4.0, &second)
                .map(drop)
        })
    };
    for (codes, what) in [
        (["[$\u{20ac}-407] #,##0.00", "[$$-409]#,##0.00"], "currency"),
        (["0.00 \"EUR\"", "0.00 \"USD\""], "currency"),
        (["\u{a3}0.00", "\\$0.00"], "currency"),
        (["0.00\" Dr\"", "0.00\" Cr\""], "sign"),
        (["General", "0.00\" Cr\""], "sign"),
        (["0.00", "\\(0.00\\)"], "sign"),
        (["0.00", "-0.00"], "sign"),
    ] {
        refused(both(codes), "", &["line 3", &format!("another {what} than that of line 2")]);
        gives(both([codes[1]; 2]), "", "9.25");
    }
    for codes in [
        ["General", "#,##0.00;[Red](#,##0.00)"],
        ["$#,##0", "_($* #,##0.00_);_($* (#,##0.00);_($* \"-\"??_);_(@_)"],
        ["[$$-409]0.00", "0.00E+00"],
    ] {
        gives(both(codes), "", "9.25");
    }

    let plan = catalogue("cell,group,limit\n007,g,1\n").unwrap();
    let numbered = |code| {
        let mut sheet = Worksheet::new();
        sheet.write_row(0, 0, ["cell", "amount"]).unwrap().write(1, 1, 5).unwrap();
        sheet.write_with_format(1, 0, 7, &Format::new().set_num_format(code)).unwrap();
        totals(&plan, saved([sheet]), "unknown set-aside")
    };
    assert_eq!(numbered("000").unwrap().net, "5.00");
    assert!(numbered("0").unwrap_err().cause.contains("zeros in front"));
}

#[test]
fn a_merged_label_holds_for_all_its_rows_and_a_merged_amount_is_refused() {
    let plain = Format::new();
    let dated = book(|sheet| {
        amounts([900.0, 50.0])(sheet)?;
        sheet.merge_range(1, 2, 5, 2, "2030-01-31", &plain).map(drop)
    });
    gives(dated, "where as_of=2030-01-31", "950.00");
    let shared = book(|sheet| sheet.merge_range(1, 1, 2, 1, "900", &plain).map(drop));
    refused(shared, "", &["line 3", "merged"]);

    let grouped = sheet(&["cell", "limit", "group", "group_limit"], |sheet| {
        amounts([1.0, 2.0])(sheet)?;
        sheet.merge_range(1, 2, 2, 2, "acme", &plain)?;
        sheet.merge_range(1, 3, 2, 3, "7", &plain).map(drop)
    });
    let job = read_catalogue(&Source::new("c", saved([grouped])), Disclosure::Cells).unwrap();
    assert_eq!((&job.maps["group_of"], &job.params["group_limit"]), (&vec![0, 0], &vec![700]));

    let shared = sheet(&["cell", "limit", "group", "group_limit"], |sheet| {
        amounts([1.0, 2.0])(sheet)?;
        sheet.write_column(1, 2, ["acme", "zenith"])?;
        sheet.merge_range(1, 3, 2, 3, "7", &plain).map(drop)
    });
    let read = read_catalogue(&Source::new("c", saved([shared])), Disclosure::Cells);
    assert!(read.unwrap_err().cause.contains("the group's own rows"));
}

#[test]
fn hidden_sheets_are_skipped_and_unread_ones_are_named() {
    let visible = || sheet(&["cell", "Amount \nEUR"], amounts([900.0, 50.0]));
    let mut template = sheet(&["cell", "amount"], amounts([1.0, 0.0]));
    template.set_very_hidden(true);
    let workbook = saved([visible(), template]);
    refused(&*workbook, "", &["found `cell,Amount EUR`"]);
    gives(&*workbook, "column amount=Amount EUR", "950.00");
    gives(&*workbook, "sheet Sheet2", "1.00");
    let read = totals(&catalogue(CATALOGUE).unwrap(), &*workbook, "column amount=Amount EUR");
    assert_eq!(read.unwrap().unread_sheets, ["Sheet2"]);

    let mut more = Worksheet::new();
    more.write(0, 0, "zenith/fx").unwrap().write(0, 1, 900).unwrap();
    let continued = saved([sheet(&["cell", "amount"], amounts([1.0, 2.0])), more]);
    refused(&*continued, "", &["[Sheet2], line 1", "no header"]);
    gives(continued, "sheet Sheet1", "3.00");

    refused(saved([book_with_a_note(), visible()]), "ignore ", &["[Sheet2], line 2", "--sheet"]);
    let noted = saved([book_with_a_note(), sheet(&["Checked cells"], |_| Ok(()))]);
    let totals = totals(&catalogue(CATALOGUE).unwrap(), noted, "ignore ").unwrap().to_string();
    assert!(totals.ends_with("3.00; from the sheet \"Sheet1\"; not read: \"Sheet2\""), "{totals}");
}

/// The note is to the right of the table.
fn book_with_a_note() -> Worksheet {
    sheet(&["cell", "amount"], |sheet| {
        amounts([1.0, 2.0])(sheet)?;
        sheet.write(2, 5, "checked").map(drop)
    })
}

/// A workbook with a sheet for each text, whose fields are numbers where they can be.
pub fn written(sheets: &[&str]) -> Vec<u8> {
    let mut workbook = Workbook::new();
    for text in sheets {
        let sheet = workbook.add_worksheet();
        for (row, line) in (0..).zip(text.lines()) {
            for (column, field) in (0..).zip(line.split(',')) {
                match field.parse::<f64>() {
                    Ok(number) => sheet.write(row, column, number).unwrap(),
                    Err(_) if field.starts_with('=') => {
                        sheet.write(row, column, Formula::new(field)).unwrap()
                    }
                    Err(_) => sheet.write(row, column, field).unwrap(),
                };
            }
        }
    }
    workbook.save_to_buffer().unwrap()
}

/// A workbook as another writer would have saved it, with some of its XML replaced.
fn edited(workbook: &[u8], edits: &[(&str, &str)]) -> Vec<u8> {
    let mut old = zip::ZipArchive::new(Cursor::new(workbook)).unwrap();
    let mut new = zip::ZipWriter::new(Cursor::new(Vec::new()));
    let mut made = HashSet::<&&str>::new();
    for index in 0..old.len() {
        let mut part = old.by_index(index).unwrap();
        new.start_file(part.name().unwrap(), zip::write::SimpleFileOptions::default()).unwrap();
        let mut xml = std::io::read_to_string(&mut part).unwrap();
        for (from, to) in edits {
            made.extend(xml.contains(from).then_some(from));
            xml = xml.replace(from, to);
        }
        new.write_all(xml.as_bytes()).unwrap();
    }
    assert_eq!(made.len(), edits.len());
    new.finish().unwrap().into_inner()
}

fn merged(text: &str, ranges: &[&str]) -> Vec<u8> {
    let ranges: String = ranges.iter().map(|own| format!("<mergeCell ref=\"{own}\"/>")).collect();
    let end = format!("</sheetData><mergeCells>{ranges}</mergeCells>");
    edited(&written(&[text]), &[("</sheetData>", &end)])
}

#[test]
fn a_value_that_a_merge_covers_is_not_read() {
    let legs = "cell,leg,amount\nacme/fx,near,900\nzenith/fx,far,900";
    refused(merged(legs, &["C2:C3"]), "ignore leg", &["line 3", "merged"]);
    refused(merged(legs, &["B3:C3"]), "ignore leg", &["line 3", "blank"]);
    sound(merged(legs, &["A2:A3", "B2:B3", "C2:C3"]), "", "900.00");
    let plan = catalogue(CATALOGUE).unwrap();
    let book = read_book(&plan, &[], &[file("b", merged(legs, &["A2:A3"]), "ignore leg")]).unwrap();
    assert_eq!(book.figures[..3], [180_000, 0, 0]);
}

#[test]
fn a_header_may_be_merged_down() {
    let text = "cell,amount,Trade\n,,id,side\nacme/fx,900,T7,Long\nacme/fx,1,T8,Short";
    let workbook = merged(text, &["A1:A2", "B1:B2", "C1:D1"]);
    refused(&*workbook, "", &["no role", "\"side\""]);
    sound(workbook, "negate side=Short, keep-sign side=Long", "899.00");
}

#[test]
fn a_zero_is_believed_only_of_a_spreadsheet() {
    const FLAG: &str = " fullCalcOnLoad=\"1\"";
    let with = |first: f64| {
        book(|sheet| sheet.write(1, 1, first)?.write(2, 1, Formula::new("=2*3")).map(drop))
    };
    let never = ["line 3", "never calculated"];
    gives(edited(&with(5.0), &[(FLAG, "")]), "", "5.00");
    refused(edited(&with(0.0), &[(FLAG, "")]), "", &never);
    refused(edited(&with(5.0), &[(FLAG, " forceFullCalc=\"1\"")]), "", &never);
    refused(edited(&with(5.0), &[(FLAG, ""), ("calcPr", "other")]), "", &never);
    refused(
        edited(&with(5.0), &[(FLAG, ""), ("<v>0</v></c></row>", "<v>0.0</v></c></row>")]),
        "",
        &never,
    );

    for name in ["side", "ccy", "as_of"] {
        let hidden = sheet(&["cell", "amount", name], |sheet| {
            amounts([900.0, 50.0])(sheet)?;
            sheet.write_column(1, 2, ["=D2", "=D3"].map(Formula::new)).map(drop)
        });
        let hidden = saved([hidden]);
        refused(&*hidden, "", &[name, "no role"]);
        for option in
            [format!("negate {name}=a"), format!("constant {name}=a"), format!("date {name}")]
        {
            refused(&*hidden, &option, &["line 2", name, "never calculated"]);
        }
    }
    let array = book(|sheet| {
        sheet.write_column(1, 2, ["mon", "tue"])?;
        sheet.write_array_formula(1, 1, 2, 1, "{=D2:D3}").map(drop)
    });
    refused(array, "where as_of=tue", &never);
}

#[test]
fn dust_tips_no_rounding() {
    for (number, way, net) in [
        (1000000.1 - 1000000.0, "floor", "0.10"),
        (1000000.3 - 1000000.0, "ceiling", "0.30"),
        (1000000.005 - 1000000.0, "half_even", "0.00"),
        (0.10001, "ceiling", "0.11"),
    ] {
        gives(book(amounts([number, 0.0])), &format!("round {way}"), net);
    }
}

#[test]
fn a_stray_cell_does_not_widen_every_row() {
    let mut wide = sheet(&["cell", "amount"], amounts([0.05; 2]));
    for row in 3..=18_000 {
        wide.write(row, 0, "acme/fx").unwrap().write(row, 1, 0.05).unwrap();
    }
    wide.write(0, 16_383, "x").unwrap();
    gives(saved([wide]), "", "900.00");
}

#[test]
fn sheets_share_one_limit() {
    let notes = format!("{}\n", "terms ".repeat(5000)).repeat(5000);
    let workbook = written(&["cell,amount\nacme/fx,900", &notes, &notes, "7"]);
    // The last sheet is damaged, which shows only if it is read.
    let workbook = edited(&workbook, &[("<c r=\"A1\"><v>7</v>", "<c r=\"?\"><v>7</v>")]);
    refused(workbook, "", &["over the limit of 256 MiB"]);
}

#[test]
fn headings_take_no_longer_below_many_rows() {
    let group = "\nCounterparty one Ltd\nacme/fx,1,trade\n";
    let long = format!("cell,amount,kind\nacme/fx,0,trade,{}\n", "x".repeat(30_000));
    let above = long.lines().last().map(|row| format!("{row}\n")).unwrap().repeat(1000);
    let workbook = written(&[&format!("{long}{above}{}", group.repeat(20_000))]);
    // To count the 30 MB above each heading would take a quarter of an hour.
    let start = Instant::now();
    gives(workbook, "where kind=trade, ignore ", "20000.00");
    assert!(start.elapsed().as_secs() < 60);
}

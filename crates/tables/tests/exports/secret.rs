//! The reader's guards hold for secret keys, which no catalogue lists.

use crate::{layouts::USUAL, support::*};
use rust_xlsxwriter::{ExcelDateTime, Format, Workbook, Worksheet};
use tidewater_program::Plan;
use tidewater_tables::*;

const IBANS: [&str; 3] = ["GB29NWBK60161331926819", "DE89370400440532013000", "NL91ABNA0417164300"];
/// Three keys of each kind, with the axis that takes them.
const KINDS: [(&str, [&str; 3]); 5] = [
    ("iban", IBANS),
    ("", ["Acme|1001", "Zenith|A-7", "Orbit|2030/15"]),
    ("", ["INV-1001", "INV-1002", "X77"]),
    ("", ["400123", "400124", "77"]),
    ("", ["Acme Ltd", "Zenith", "Orbit Foods"]),
];

pub fn keyed(kind: &str) -> Plan {
    let source = format!(
        "axis party secret 64 {kind}  input amount[party]: decimal(2) in -1_000_000 .. 1_000_000
         private output parties.total[bank, party]: decimal(2) = matched(amount, party)"
    );
    program(&source, &[]).unwrap()
}

fn read(kind: &str, bytes: impl Into<Vec<u8>>, options: &str) -> Result<Book, String> {
    read_book(&keyed(kind), &[], &[file("book", bytes, options)]).map_err(|it| it.to_string())
}

fn figures(bytes: impl Into<Vec<u8>>, options: &str) -> Result<Vec<i128>, String> {
    read("", bytes, options).map(|book| book.figures)
}

#[track_caller]
fn fails<T>(outcome: Result<T, String>, words: &str) {
    let error = outcome.err().expect("the book was read");
    assert!(error.contains(words) && !error.contains("Acme") && !error.contains("900"), "{error}");
}

/// A workbook with a sheet for each of these texts. Only the last field of a line may be a number.
pub fn workbook(sheets: &[&str]) -> Vec<u8> {
    let mut workbook = Workbook::new();
    for text in sheets {
        let sheet = workbook.add_worksheet();
        for (row, line) in (0..).zip(text.lines()) {
            let fields = Vec::from_iter(line.split(','));
            sheet.write_row(row, 0, fields.iter().copied()).unwrap();
            if let Ok(number) = fields[fields.len() - 1].parse::<f64>() {
                sheet.write(row, fields.len() as u16 - 1, number).unwrap();
            }
        }
    }
    workbook.save_to_buffer().unwrap()
}

/// A workbook with these rows, and then one whose key `write` puts in the given row.
fn with_key(rows: &[&str], write: impl Fn(&mut Worksheet, u32)) -> Vec<u8> {
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet().write_row(0, 0, ["party", "amount"]).unwrap();
    sheet.write_column(1, 0, rows.iter().copied()).unwrap();
    sheet.write_column(1, 1, vec![5; rows.len() + 1]).unwrap();
    write(sheet, rows.len() as u32 + 1);
    workbook.save_to_buffer().unwrap()
}

fn formatted(key: impl rust_xlsxwriter::IntoExcelData + Clone, format: &str) -> Vec<u8> {
    let format = Format::new().set_num_format(format);
    with_key(&[], |sheet, row| _ = sheet.write_with_format(row, 0, key.clone(), &format).unwrap())
}

fn listed(keys: &[&str]) -> String {
    format!("party,amount\n{}", String::from_iter(keys.iter().map(|key| format!("\"{key}\",5\n"))))
}

#[test]
fn a_key_outside_the_table_is_not_left_out() {
    for (kind, [one, other, last]) in KINDS {
        let table = format!("party,amount\n{one},1\n{other},1\n");
        for further in [
            format!("{last},1"),
            format!("party,Exposure\n{last},1"),
            format!("1,{last}"),
            format!("{last},2,note"),
        ] {
            fails(read(kind, workbook(&[&table, &further]), ""), "would be left out");
        }
        fails(read(kind, format!("{last},1\n\n{table}"), ""), "header is on line 3");
        fails(read(kind, format!("{last},1\nparty,amount\n{one},1\n"), ""), "header is on line 2");
        let table = table.replace(",1\n", ",70.25\n");
        let notes = "Notes\nExported by,Treasury\nRows,2\n2030-01-30,17";
        assert!(read(kind, workbook(&[&format!("Our list\nRows,2\n{table}"), notes]), "").is_ok());
    }
    for faulty in ["$900", "900 CR", "TRUE"] {
        let (table, row) = (listed(&IBANS[..1]).replace('"', ""), format!("{},{faulty}", IBANS[1]));
        fails(read("iban", workbook(&[&table, &row]), ""), "would be left out");
        fails(read("iban", format!("{row}\n\n{table}"), ""), "header is on line 3");
    }
    let table = "Seller,Number,amount\nAcme,1001,5\n";
    for further in ["Zenith,A-7,5", "Number,Seller,Sum\nA-7,Zenith,5"] {
        fails(read("", workbook(&[table, further]), "column party=Seller+Number"), "left out");
    }
}

#[test]
fn a_last_row_with_a_faulty_amount_is_no_footer() {
    for (kind, [one, other, last]) in KINDS {
        let table = format!("party,amount\n{one},50.50\n{other},73.25\n");
        for rest in
            [",$900.00", ",900.00 CR", ",#N/A", ",TRUE", ";900.00", "\t900", ";$900", " 900.00"]
        {
            let book = format!("{table}{last}{rest}\nTotal,1023.75\n");
            fails(read(kind, book, "footer skip"), "line 4");
        }
        let footer = "Total,123.75\nPrinted,2030-01-31\nChecked by,jdoe\nCurrency,USD\nEnd of report\nPage 1 of 1\n";
        assert!(read(kind, format!("{table}{footer}"), "footer skip").is_ok(), "{one}");
    }
    let printed = format!("party,amount\n{},1\n\nFR14 2004 1010 0505 0001 3M02 606\n", IBANS[0]);
    fails(read("iban", printed, ""), "line 4");
}

#[test]
fn a_row_of_totals_is_no_key_in_any_language() {
    let amounts = ["1204.17", "310.66", "5120.44", "77.09", "15300.51"];
    for keys in
        ["Acme|1 Acme|2 Acme|3 Acme|4 Acme|5", "I-1 I-2 I-3 I-4 I-5", "Ash Birch Elm Fir Oak"]
    {
        let rows = keys.split(' ').zip(amounts).map(|(key, amount)| format!("{key},{amount}\n"));
        let rows = String::from_iter(rows);
        for label in [
            "Gesamtergebnis",
            "TOTAL USD",
            "Totaal",
            "Ergebnis 2030",
            "Ergebnis|5",
            "\u{5408}\u{8a08}5",
            "\u{5408}\u{8a08}",
        ] {
            let total = format!("{label},22012.87\n");
            for book in
                [format!("party,amount\n{rows}{total}"), format!("party,amount\n{total}{rows}")]
            {
                let refusal = figures(&*book, "footer skip").unwrap_err();
                assert!(refusal.contains("row of totals") || refusal.contains("number of parts"));
            }
        }
    }
    for pivot in [
        "Acme A,100\nAcme B,200\nAcme Total,300\nOrbit,40\n",
        "Acme,100\nAcme Total,100\n",
        "I-1,1204.17\nErgebnis,1204.17\n",
        "I-1,1\nI-2,1\nErgebnis,2\n",
        "I-1,1204.17\nI-2,310.66\nTotal-2030,1514.83\n",
        "I-1,1204.17\nI-2,-310.66\nI-3,77.09\nBrutto,1591.92\n",
        "Ash,1204.17\n,310.66\nOak,77.09\nErgebnis,1591.92\n",
        "Ash,1204.17\nElm,310.66\nOak,77.10\nZwischen,1591.93\nEnde,1591.93\n",
        "4711,100\n4711 Ergebnis,100\n4712,250\n4712 Ergebnis,250\n",
        "I-1,1204.17\nI-2,310.66\nNord Ergebnis,1514.83\nI-3,77.09\nI-4,15.51\nI-5,4.99\n",
    ] {
        let read = figures(format!("party,amount\n{pivot}"), "");
        assert!(read.is_err_and(|error| error.contains("row of totals")), "{pivot}");
        assert!(figures(format!("party,amount\n{pivot}"), "subtotals none").is_ok());
    }
    for sound in
        ["I-1,1204.17\nI-2,310.66\nI-3,1514.83\n", "Ash,100\nElm,200\nOak,300\nTotal SA,7\n"]
    {
        assert!(figures(format!("party,amount\n{sound}"), "").is_ok(), "{sound}");
    }
}

#[test]
fn a_long_list_of_round_amounts_is_refused_only_with_its_total() {
    let names = ["Ash", "Birch", "Elm", "All Star", "Fir", "Oak", "Pine", "Teak", "Yew", "Larch"];
    let rows = names.iter().zip([10, 20, 50, 70, 250, 30, 100, 150, 50, 60]);
    let rows = String::from_iter(rows.map(|(name, amount)| format!("{name},{amount}00\n")));
    assert!(figures(format!("party,amount\n{rows}"), "").is_ok());
    fails(figures(format!("party,amount\n{rows}Totaal,79000\n"), ""), "row of totals");
}

#[test]
fn a_key_is_not_read_without_what_its_format_shows() {
    for format in [
        r"00\-00\-00",
        "000-00-0000",
        "0000 0000",
        "\"INV-\"00000",
        "\"INV-\"General",
        "0#########",
        r#"00"."000"."000"/"0000\-00"#,
        r"[<=9999]0000;00000\-0000",
        "0%",
    ] {
        fails(figures(formatted(12346, format), ""), "store the column as text");
    }
    fails(figures(formatted("12346", "\"INV\"@"), ""), "store the column as text");
    for format in [r"0\-00\-00", "#,##0", "#,##0;(#,##0);\"nil\";@", "[Red]0", "@"] {
        assert_eq!(
            figures(formatted(12346, format), ""),
            figures(listed(&["12346"]), ""),
            "{format}"
        );
    }
}

#[test]
fn a_cell_is_not_taken_for_the_one_that_its_format_hides() {
    let plan =
        catalogue("cell,group,limit\n12345,g,5\n01-23-45,g,5\n7,g,5\nINV7,g,5\n00-00-09,g,5\n");
    let sort_code = r"00\-00\-00";
    for book in [formatted(12345, sort_code), formatted("7", "\"INV\"@"), formatted(9, sort_code)] {
        let read = totals(plan.as_ref().unwrap(), book, "column cell=party, unknown set-aside");
        assert!(read.unwrap_err().cause.contains("shows it as another cell"));
    }
}

#[test]
fn a_key_that_was_a_float_is_refused() {
    fails(figures(formatted(2030.1, "General"), ""), "float");
    for float in ["4 711,00", "4'711.00", "+4711.0", "Acme|4\u{a0}711,00", "(4711.00)", "+1.2E+11"]
    {
        fails(figures(listed(&[float]), ""), "float");
    }
    assert!(
        ["2030.10", "4 711", "1 234.000.5"].iter().all(|it| figures(listed(&[it]), "").is_ok())
    );
}

#[test]
fn a_key_that_a_spreadsheet_has_made_a_date_or_stripped_of_zeros_is_refused() {
    let day = ExcelDateTime::from_ymd(2030, 1, 15).unwrap();
    let dated = |others: &[&str], format: &str| {
        let format = Format::new().set_num_format(format);
        with_key(others, |sheet, row| _ = sheet.write_with_format(row, 0, &day, &format).unwrap())
    };
    fails(figures(dated(&[], "d-mmm"), ""), "stored as a date");
    fails(figures(dated(&["14-77"], "dd/mm/yyyy"), ""), "stored as a date");
    fails(figures(listed(&["14-77", "15-Jan"]), ""), "stored as a date");
    assert_eq!(figures(dated(&[], "dd/mm/yyyy"), ""), figures(listed(&["2030-01-15"]), ""));
    assert!(figures(listed(&["Acme|Jan-30", "Orbit|Feb-30"]), "").is_ok());

    let beside =
        |others: &[&str]| with_key(others, |sheet, row| _ = sheet.write(row, 0, 4711).unwrap());
    fails(figures(beside(&["00004712", "10004713"]), ""), "lacks the zeros");
    assert!(
        figures(beside(&["0471"]), "").is_ok() && figures(beside(&["007", "00012"]), "").is_ok()
    );
}

#[test]
fn a_key_that_an_export_has_garbled_is_refused() {
    for key in ["M\u{fffd}ller", "M\u{c3}\u{bc}ller", "M?ller", "4711_x000D_"] {
        fails(figures(listed(&[key]), ""), "lost or garbled");
    }
    for key in [
        "M\u{fc}ller",
        "JOS\u{c9}\u{2019}S",
        "Which? Ltd",
        "\u{d3}\u{2019}Briain",
        "MALM\u{d6}\u{2013}LUND",
        "shop/pay?id=17",
        "S\u{c3}O PAULO",
        "box_x2000_a",
    ] {
        assert!(figures(listed(&[key]), "").is_ok(), "{key}");
    }
}

#[test]
fn check_digits_that_are_never_issued_are_refused() {
    // Each pair differs by 97.
    for (right, wrong) in [("98", "01"), ("97", "00"), ("02", "99")] {
        let iban = |digits: &str, number: u32| listed(&[&format!("GB{digits}TEST{number:014}")]);
        let number = (1..).find(|it| read("iban", iban(right, *it), "").is_ok()).unwrap();
        fails(read("iban", iban(wrong, number), ""), "check digits");
    }
    fails(read("lei", listed(&["00000000000000000001"]), ""), "check digits");
}

#[test]
fn a_key_is_written_with_the_parts_that_it_was_read_with() {
    let book = "Seller,Number,amount\nAcme,1001,5\nZen|ith,,7\nOrbit,2.17008E+13,9\n";
    let book = read("", book, "column party=Seller+Number, rejects true, unknown set-aside");
    let saved = book.unwrap().rejects.unwrap().to_csv();
    assert_eq!(
        saved,
        "party,amount,file,line\nZen/ith|,7.00,book,3\nOrbit|2.17008E+13,9.00,book,4\n"
    );
    fails(
        figures(listed(&["Acme|1001", "Zenith/2002"]), ""),
        "line 3: the party has another number of parts",
    );
}

#[test]
fn no_key_drives_a_terminal() {
    let plan = keyed("");
    let text = listed(&["A|1\u{1b}[8m", "B|\u{202e}2", "C|3\n4", "D\u{9b}2J|"]);
    let book = read("", text, "rejects true").unwrap();
    let outcome = plan.evaluate(&[Some(book.figures)]);
    let banks = bank_names(4);
    let mut tables = tabulate(plan.job(), &outcome, &banks);
    label_by_books(&mut tables, &outcome, &[(0, &book.keys.unwrap())]).unwrap();
    let shown = String::from_utf8(tables[1].to_csv()).unwrap() + &book.rejects.unwrap().to_csv();
    assert_eq!(shown.lines().count(), 6, "{shown}");
    assert!(
        !shown.contains(|c: char| (c.is_control() && c != '\n') || c == '\u{202e}'),
        "{shown:?}"
    );
}

#[test]
fn no_message_or_draft_quotes_a_client() {
    fails(figures("party,Acme,Zenith\nexposure,1,2\n", ""), "expected a header");
    let sample = file(
        "sample",
        "party,name,group,amount\nA1,Acme,Acme,500\nB2,Zenith,Acme,7\n",
        "ignore name, ignore group",
    );
    let draft =
        draft_layout(&keyed(""), &[], vec![sample], Layout::parse("l", USUAL).unwrap(), None)
            .unwrap();
    assert!(draft.doubts.len() == 2 && !draft.text.contains("Acme"), "{}", draft.text);
}

#[test]
fn a_registers_names_reach_every_table_or_it_is_refused() {
    let source =
        "axis party secret 2  input amount[party]: integer in 0 .. 1_152_921_504_606_846_974
        private output sizes.size[bank, party]: integer = amount > 0
        private output hits.number[bank, party]: integer = amount";
    let (plan, banks) = (program(source, &[]).unwrap(), bank_names(4));
    // As `key(party)` would give them to a reader.
    let mut figures =
        read_book(&plan, &[], &[file("book", listed(&["Acme", "Zenith"]), "")]).unwrap().figures;
    figures.copy_within(2..4, 0);
    let outcome = plan.evaluate(&[Some(figures)]);
    let label = |register: Vec<u8>| {
        let mut tables = tabulate(plan.job(), &outcome, &banks).split_off(1);
        let (axis, salt) =
            (plan.declarations().secret_axis().unwrap(), Salt::new(Default::default(), ""));
        let done = label_by_register(
            &mut tables,
            axis,
            (&salt, Cleaning::of(&outcome)),
            &file("register", register, ""),
        );
        done.map(|()| String::from_utf8(tables[0].to_csv()).unwrap()).map_err(|it| it.to_string())
    };
    let sizes = label(workbook(&["party\nAcme\nZenith", "Notes\nAcme"])).unwrap();
    assert!(sizes.contains(",Acme,1\n") && sizes.contains(",Zenith,1\n"), "{sizes}");
    fails(label(workbook(&["party\nAcme", "Zenith"])), "would be left out");
    fails(label("Acme\nparty\nZenith\n".into()), "header is on line 2");
}

/// Version 0.6.0 took these keys, and its results must still get their labels.
#[test]
fn a_book_that_was_filed_keeps_the_keys_that_are_doubted_now() {
    let filed = |text: String| {
        let occasion = Occasion { was_filed: true, ..Occasion::default() };
        read_book_for(&keyed(""), &[], vec![file("book", text, "")], occasion).unwrap().totals[0]
            .rows
    };
    assert_eq!(filed(listed(&["Acme|1", "Zenith/2", "M?ller|3", "Orbit|+4711.0"])), 4);
}

#[test]
fn a_name_outside_a_table_of_codes_is_not_left_out() {
    let [cents, whole] = ["INV-1001,70.25\nINV-1002,-3.10\n", "INV-1001,70\n"]
        .map(|it| format!("party,amount\n{it}"));
    for (table, further) in [
        (&cents, "Zenith,12.50"),
        (&cents, "12.50,Zenith"),
        (&cents, "party,Exposure\nZenith,12"),
        (&whole, "Zenith,12"),
    ] {
        fails(figures(workbook(&[table, further]), ""), "would be left out");
    }
    fails(figures(format!("Zenith,12\n\n{whole}"), ""), "header is on line 3");
    for last in ["Zenith,$12.50", "Zenith;12.50"] {
        fails(figures(format!("{cents}{last}\nTotal,79.65\n"), "footer skip"), "line 4");
    }
    let summary = "Entity,4711\nRows,2\nNet,67.15\nGross,73.35\nRate,1.0845";
    assert_eq!(figures(workbook(&[&cents, summary]), ""), figures(cents, ""));
}

/// The layout of a sample, and whether a book is read under that.
fn laid_out(sample: Vec<u8>, options: &str) -> (String, impl Fn(Vec<u8>) -> Result<(), String>) {
    let (plan, usual) = (keyed(""), Layout::parse("l", "gross = 10..999").unwrap());
    let draft =
        draft_layout(&plan, &[], vec![file("sample", sample, options)], usual, None).unwrap();
    let layout = Layout::parse("l", &draft.text).unwrap();
    assert_eq!(draft.sample.err(), None);
    (draft.text, move |book| {
        let occasion = Occasion { layout: Some(&layout), ..Occasion::default() };
        let book = read_book_for(&plan, &[], vec![file("book", book, "")], occasion);
        book.map(drop).map_err(|it| it.to_string())
    })
}

#[test]
fn only_the_sender_can_say_that_a_name_and_a_number_are_a_note() {
    let saved: [fn(&str, &str) -> Vec<u8>; 2] = [
        |table, notes| format!("{notes}\n\n{table}").into(),
        |table, notes| workbook(&[table, notes]),
    ];
    for save in saved {
        let names = "party,amount\nAcme,70.25\nOrbit,3.10\n";
        fails(figures(save(names, "Entity,4711"), ""), "give --expect-rows");
        assert_eq!(figures(save(names, "Entity,4711"), "expect-rows 2"), figures(names, ""));
        fails(figures(save(names, "Zenith,4711"), "expect-rows 3"), "--expect-rows");
        for table in [names, "party,amount\nINV-1001,70\nINV-1002,31\n"] {
            let (_, read) = laid_out(save(table, "Entity,4711"), "expect-rows 2");
            assert_eq!(read(save(table, "Entity,4712")), Ok(()));
            fails(read(save(table, "Entity,4711\nZenith,12")), "looks like a row");
            fails(read(save(table, "Zenith,12")), "looks like a row");
        }
    }
}

#[test]
fn a_layouts_sample_makes_no_room_for_a_row_outside_the_table() {
    let table = "party,amount\nAcme,100.15\nZenith,207.25\nOrbit,55.10\n";
    let (_, read) = laid_out(workbook(&[table, "Rows,3"]), "");
    fails(read(workbook(&[table, "Quasar,77.35"])), "looks like a row");
    let codes = "party,amount\nINV-1001,70.25\nINV-1002,3.10\n";
    let (_, read) = laid_out(codes.into(), "");
    assert_eq!(read(format!("Warnings,7\n\n{codes}").into()), Ok(()));
}

#[test]
fn a_layout_takes_another_sellers_short_number() {
    let book =
        |keys: [&str; 2]| format!("party,amount\n{},70.25\n{},3.10\n", keys[0], keys[1]).into();
    let (_, read) = laid_out(book(["Acme|INV-1001", "Zenith|00123"]), "");
    assert_eq!(read(book(["Acme|INV-1002", "Gamma|877"])), Ok(()));
    let (_, read) = laid_out(book(["Zenith|00122", "Zenith|00123"]), "");
    assert_eq!(read(book(["Zenith|00124", "Gamma|877"])), Ok(()));
}

#[test]
fn a_layout_refuses_keys_that_have_all_lost_their_zeros() {
    for (seller, line) in [("", "key-digits = 6\n"), ("Acme|", "key-digits = 0|6\n")] {
        let book = |keys: [&str; 2]| {
            format!("party,amount\n{seller}{},70.25\n{seller}{},3.10\n", keys[0], keys[1]).into()
        };
        let (text, read) = laid_out(book(["004711", "120034"]), "");
        assert!(text.contains(line), "{text}");
        assert_eq!(
            [["000012", "120034"], ["304711", "1200345"]].map(book).map(&read),
            [Ok(()), Ok(())]
        );
        fails(read(book(["4711", "120034"])), "lost their zeros");
        let (text, read) = laid_out(book(["4711", "120034"]), "");
        assert!(!text.contains("key-digits") && read(book(["7", "120034"])).is_ok(), "{text}");
    }
}

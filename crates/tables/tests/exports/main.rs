//! Files as ledgers export them: each gives its right value, or a refusal with the way out.

mod beside;
mod books;
mod columns;
mod currencies;
mod dates;
mod doubts;
mod folders;
mod layouts;
mod lines;
mod lookalikes;
mod names;
mod parquet;
mod saved;
mod secret;
mod shapes;
mod subtotals;
mod support;
mod twofold;
mod workbooks;

use flate2::{Compression, write::GzEncoder};
use rust_xlsxwriter::{ExcelDateTime, Format, Workbook};
use std::io::Write;
use support::*;
use tidewater_tables::*;

#[test]
fn rows_above_the_header_are_not_dropped() {
    let above = "looks like a row of data";
    refused("acme/fx,900.00\nacme/rates,-5\ncell,amount\nzenith/fx,20\n", "", &["line 1", above]);
    refused("cell,amt\nacme/fx,900\ncell,amount\nzenith/fx,20\n", "", &["line 2", above]);
    refused("x;900;acme/fx\n\ncell,amount\n", "", &["line 1", above]);
    refused("new/fx,900.00\ncell,amount\nzenith/fx,20\n", "", &["line 1", above]);
    refused("new/fx,900\ncell,amount\nzenith/fx,20\n", "", &["line 1", above]);
    for details in ["Date,20300131\n", "Entity,900\n\n"] {
        gives(format!("{details}cell,amount\nzenith/fx,20\n"), "", "20.00");
    }
    gives("Entity,900\ncell,amount\nzenith/fx,20\nrows=1,net=20\n", "", "20.00");
    gives("Exposures\nRows,1\nDate,2030-01-31\ncell,amount\nzenith/fx,20\n", "", "20.00");

    let sorted = catalogue("a,g,5\nb,g,5\ncell,group,limit\nz,g,5\n").err().unwrap();
    assert!(sorted.line == Some(1) && sorted.cause.contains(above), "{sorted}");
    assert!(catalogue("Limits,Risk,final\ncell,group,limit\nz,g,5\n").is_ok());
    let listed = "axis desk\ninput x[desk]: integer in 0 .. 9\noutput y: integer = sum(x)\n";
    assert!(program(listed, &["credit\ndesk\nfx\n"]).err().unwrap().cause.contains(above));
    assert!(program(listed, &["Our desks\n\ndesk\nfx\n"]).is_ok());
}

#[test]
fn currencies_are_not_added_up() {
    let crif =
        "cell,AmountCurrency,Amount,AmountUSD\nacme/fx,JPY,150900,1000\nacme/fx,EUR,-1000,-1100\n";
    refused(crif, "", &["no role", "\"AmountCurrency\"", "\"AmountUSD\""]);
    refused(crif, "constant AmountCurrency=EUR, ignore AmountUSD", &["line 2", "--constant"]);
    faulty(crif, "column amount=Amount", "-100.00");
    sound(crif, "column amount=AmountUSD", "-100.00");
    sound(crif, "where AmountCurrency=EUR", "-1000.00");
    let unnamed = "cell,amount,W\u{e4}hrung\nacme/fx,1,CHF\nzenith/fx,2,eur\n";
    refused(unnamed, "", &["no role"]);
    gives(unnamed, "ignore w\u{e4}hrung", "3.00");
    gives("cell,amount,ccy\nacme/fx,1,EUR\nzenith/fx,2,eur\n", "constant ccy=EUR", "3.00");
}

#[test]
fn dates_are_not_added_up() {
    for name in ["as_of", "AsOfDate", "COB Date", "date", "valuation_date"] {
        let days = format!("cell,{name},amount\nacme/fx,2030-01-04,900\nacme/fx,2030-01-05,120\n");
        faulty(&*days, "", "120.00");
        refused(&*days, &format!("date {name}"), &["line 3", "several dates", "--where"]);
        gives(&*days, &format!("where {name}=2030-01-05"), "120.00");
        refused(&*days, &format!("where {name}=2030-01-06"), &["leaves out all 2 rows"]);
        refused(&*days, "where when=2030-01-05", &["no such column"]);
    }
    let stamped =
        "cell,as_of,amount\nacme/fx,2030-01-04 18:00:01,1\nacme/fx,2030-01-04 18:00:02,2\n";
    gives(stamped, "date as_of", "3.00");
    let days = "cell,day,amount\nacme/fx,mon,1\nacme/fx,tue,2\ngone,mon,\n";
    assert_eq!(
        totals(&catalogue(CATALOGUE).unwrap(), days, "where day=tue").unwrap().to_string(),
        "amount: 1 rows, 1 non-zero entries, net 2.00, gross 2.00; 2 other rows were left out"
    );
}

#[test]
fn a_trades_own_details_may_differ() {
    let header = "cell,amount,trade_id,desk,book,trade_date,maturity,value_date,currency_pair";
    let rows = "acme/fx,1,7,USD,a,2030-01-01,2031-01-01,2030-01-03,EURUSD\n\
                acme/fx,2,8,EUR,b,2030-01-02,2032-01-01,2030-01-04,USDJPY\n\
                acme/fx,3,9,rates,c,2030-01-03,2033-01-01,2030-01-05,USDCHF\n";
    sound(format!("{header}\n{rows}"), "", "6.00");
}

#[test]
fn ditto_marks_swallow_no_row() {
    let ditto =
        "cell\tamount\tnote\nacme/fx\t900\tas in May\nacme/rates\t50\t\"\nzenith/fx\t20\t\"\n";
    refused(ditto, "ignore note", &["line 3", "looks like another row"]);
    sound("cell,amount,note\nacme/fx,1,\"one,\ntwo, three, four\"\n", "", "1.00");
}

#[test]
fn three_places_are_ambiguous_unless_something_shows_the_mark() {
    let rates = "axis desk = 2\ninput rate[desk]: decimal(3) in 0 .. 10000\n\
                 output total: decimal(3) = sum(rate)\n";
    let rates = program(rates, &[]).unwrap();
    let commas = "desk,rate\n0,\"1,250\"\n1,\"2,375\"\n";
    assert!(totals(&rates, commas, "").unwrap_err().cause.contains("ambiguous"));
    assert_eq!(totals(&rates, commas, "decimal comma").unwrap().net, "3.625");
    assert_eq!(totals(&rates, "desk,rate\n0,1.250\n", "").unwrap().net, "1.250");

    gives("cell,amount\nacme/fx,900.0000\nacme/rates,0.0000\n", "", "900.00");
    gives("cell,amount\nacme/fx,1.500\nacme/rates,1234.500\n", "", "1236.00");
    gives("cell,amount\nacme/fx,\"1,500\"\n", "", "1500.00");
    gives("cell,amount\nacme/fx,1.500\n", "decimal point", "1.50");
    for rows in ["acme/fx,1.500\n", "acme/fx,(1.500)\n", "acme/fx,20.25\nacme/fx,1.500\n"] {
        refused(format!("cell,amount\n{rows}"), "", &["ambiguous"]);
    }
    refused("cell,amount\nacme/fx,1.501\n", "round floor", &["ambiguous"]);
}

#[test]
fn an_entry_is_rounded_once_after_its_rows_are_added() {
    let book = |rows: &str| format!("cell,amount\nacme/fx,{}\n", rows.replace(' ', "\nacme/fx,"));
    refused(book("1014.052346"), "", &["more than 2 decimal places", "--round"]);
    for (rows, way, net) in [
        ("1014.052346", "half_even", "1014.05"),
        ("1e+05 0E-8 -5.551115123125783e-17", "half_even", "100000.00"),
        ("5 7.123456789012345e-46 -4.9e-324", "half_even", "5.00"),
        ("0.004 0.004 0.004", "half_even", "0.01"),
        ("0.0125 0.0125", "half_even", "0.02"),
        ("-0.035", "half_even", "-0.04"),
        ("-0.025", "half_even", "-0.02"),
        ("0.025", "half_up", "0.03"),
        ("-0.0001", "floor", "-0.01"),
        ("1.0001 -1", "ceiling", "0.01"),
    ] {
        gives(book(rows), &format!("round {way}"), net);
    }
    refused(book("9e300"), "round floor", &["too large"]);
    let over = totals(&catalogue(CATALOGUE).unwrap(), book("90000000000000.001"), "round ceiling");
    assert!(over.unwrap_err().to_string().contains("line 2: from this row on the gross"));
}

#[test]
fn columns_are_renamed_and_joined() {
    let other = "cell,exposure\nacme/fx,900.00\n";
    refused(other, "", &["found `cell,exposure`", "--column amount="]);
    refused("acme/fx,900.00\n", "", &["expected a header"]);
    refused(other, "column amonut=exposure", &["\"amonut\""]);
    gives(other, "column amount=Exposure", "900.00");
    gives("Who,Risk,amount\nacme,fx,1\n", "column cell=Who+Risk", "1.00");
    gives("a,b,c,amount\nfx,,,1\n", "column cell=a+b+c", "1.00");
    gives("#cell,amount\nacme/fx,900.00\n", "", "900.00");
    gives("# cell,amount\namount,cell\n900.00,acme/fx\n", "", "900.00");
}

#[test]
fn a_part_of_a_key_may_be_blank() {
    let source = "axis risk\naxis bucket\ninput usd[risk, bucket]: decimal(2) gross 1_000_000\n\
                  output total: decimal(2) = sum(usd)\n";
    let table = "Risk\tBucket\tUSD\nIR\t1\t-410.25\nFX\t\t9000.00\n";
    assert_eq!(totals(&program(source, &[table]).unwrap(), table, "").unwrap().net, "8589.75");
    let with_total = format!("{table}\t\t8589.75\n");
    let error = totals(&program(source, &[&with_total]).unwrap(), with_total, "").unwrap_err();
    assert!(error.cause.contains("row of totals"), "{error}");
}

#[test]
fn gzip_and_other_encodings_are_read() {
    let gzip = |bytes: &[u8]| {
        let mut packer = GzEncoder::new(Vec::new(), Compression::fast());
        packer.write_all(bytes).unwrap();
        packer.finish().unwrap()
    };
    let latin = b"cell,amount\nSoci\xe9t\xe9/fx,900.00\n";
    refused(*latin, "", &["line 2", "--encoding windows-1252"]);
    refused(*latin, "encoding ansi", &["no known encoding"]);
    gives(gzip(latin), "encoding windows-1252", "900.00");
    let packed = gzip(b"cell,amount\nacme/fx,1\nacme/fx,2\n");
    gives([&packed[..], &gzip(b"acme/fx,4\n"), &[0; 512]].concat(), "", "7.00");
    refused(gzip(b"PK\x03\x04"), "", &["workbook or zip file", "unpack"]);
    refused(*b"\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1", "", &["password"]);
    refused(&packed[..packed.len() - 9], "", &["cannot be read"]);
    let mebibyte = gzip(&vec![b'\n'; 1 << 20]);
    refused(mebibyte.repeat(257), "", &["over the limit of 256 MiB"]);
    let files = ["a", "b", "c"].map(|name| Source::new(name, mebibyte.repeat(130)));
    let error = read_book(&catalogue(CATALOGUE).unwrap(), &[], &files).err().unwrap();
    assert_eq!(error.to_string(), "b: takes the files over their limit of 256 MiB in all");
}

#[test]
fn utf8_is_not_read_under_an_older_encoding() {
    let book = |note: &str| format!("cell,amount,note\nacme/fx,900.00,{note}\n");
    let under = |encoding| format!("encoding {encoding}, ignore note");
    for (encoding, note) in [
        ("windows-1252", "M\u{fc}ller"),
        ("windows-1251", "\u{411}\u{430}\u{43d}\u{43a}"),
        ("gbk", "M\u{fc}ller"),
        ("gbk", "\u{5c71}\u{7530}"),
        ("shift_jis", "Caf\u{e9}"),
    ] {
        refused(book(note), &under(encoding), &["is UTF-8 text", "--encoding utf-8"]);
        gives(format!("\u{feff}{}", book(note)), &under(encoding), "900.00");
    }
    // These are the bytes of `CAFÉ’S`, and of a distillery's name.
    gives(book("CAF\u{252}S"), &under("windows-1252"), "900.00");
    gives(book("\u{e9}\u{328}"), &under("gbk"), "900.00");
}

#[test]
fn a_workbook_is_read_as_a_spreadsheet_shows_it() {
    let workbook = |sheets: &[(&str, f64)]| {
        let mut workbook = Workbook::new();
        workbook.add_worksheet().write(0, 0, "Notes").unwrap();
        for (name, amount) in sheets {
            let sheet = workbook.add_worksheet().set_name(*name).unwrap();
            let day = ExcelDateTime::from_ymd(2030, 1, 31).unwrap();
            let date = "dd/mm/yyyy";
            sheet.write_row(2, 1, ["Cell", "Amount", "As of", "Note"]).unwrap();
            sheet.write(4, 1, "acme/fx").unwrap().write(4, 2, *amount).unwrap();
            sheet.write_with_format(4, 3, &day, &Format::new().set_num_format(date)).unwrap();
        }
        workbook.save_to_buffer().unwrap()
    };
    gives(workbook(&[("Book", 0.1 + 0.2)]), "where as_of=2030-01-31", "0.30");
    gives(workbook(&[("Book", -12345678901234.56)]), "date as_of", "-12345678901234.56");
    refused(
        workbook(&[("Book", 80000000000000.02)]),
        "date as_of",
        &["book [Book], line 5", "exponent"],
    );
    let two = || workbook(&[("Monday", 1.), ("Tuesday", 2.)]);
    refused(two(), "", &["--sheet"]);
    gives(two(), "sheet Tuesday, date as_of", "2.00");
    refused(&two()[..200], "", &["no sound xlsx"]);
}

#[test]
fn a_refusal_lists_up_to_twenty_faults_and_names_the_cells() {
    let three = "cell,amount\nacme/fxx,1\n5493001KJTIIGC8Y1R12,2\nzenith/fx,3.0051\n";
    refused(three, "", &["2: unknown cell \"acme/fxx\"", "3: unknown cell \"5493", "line 4"]);
    gives("cell,amount\nSocie\u{301}te\u{301}/fx,1\n", "", "1.00");
    refused(
        "cell,amount\nSoci\u{e9}t\u{e9}/\u{ff46}x,1\n",
        "",
        &["Soci\u{e9}t\u{e9}/fx", "Unicode form"],
    );
    let many = format!("cell,amount\n{}", "nope,1\n".repeat(50));
    assert_eq!(totals(&catalogue(CATALOGUE).unwrap(), many, "").unwrap_err().more.len(), 19);
}

#[test]
fn a_row_of_countless_fields_is_refused_unread() {
    refused(format!("cell,amount\n{}", ",".repeat(4 << 20)), "", &["line 2", "longer than 1 MiB"]);
}

#[test]
fn invisible_differences_make_groups_look_alike() {
    let plan = catalogue("cell,group,limit\na,A B,1\nb,A B\u{200b},1\nc,A  B,1\n").unwrap();
    assert_eq!(lookalikes(&plan).len(), 2);
}

#[test]
fn a_gross_has_no_limit_but_the_declared_one() {
    let large = 10i128.pow(37);
    let source = format!(
        "axis k = 40\ninput x[k]: integer in 0 .. {large}\noutput y[k]: integer = sum(x, bank)\n"
    );
    let rows: String = (0..40).map(|k| format!("{k},{large}\n")).collect();
    let totals = totals(&program(&source, &[]).unwrap(), format!("k,x\n{rows}"), "").unwrap();
    let sum = format!("4{}", "0".repeat(38));
    assert_eq!([totals.net, totals.gross], [&*sum; 2]);
}

#[test]
fn a_label_that_was_saved_with_its_apostrophe_is_read_back() {
    let signed = catalogue("cell,group,limit\n-100bp,g,5\n'=x,g,5\n=x,g,5\n").unwrap();
    let book = file("book", "cell,amount\n'-100bp,1\n'=x,2\n", "unknown set-aside");
    assert_eq!(read_book(&signed, &[], &[book]).unwrap().figures, [100, 200, 0]);
    let saved = catalogue("cell,group,limit\n'-100bp,g,5\n").unwrap();
    assert_eq!(totals(&saved, "cell,amount\n-100bp,1\n", "").unwrap().net, "1.00");

    let secrets = tidewater_base::Secrets::from_seed([1; 32]);
    let key = tidewater_program::ReaderKey::of(&secrets);
    let list =
        ReaderList::read(&Source::new("readers", format!("reader,key\n@sec,{key}\n"))).unwrap();
    let saved = ReaderList::read_saved(&Source::new("readers", to_csv(&list))).unwrap();
    assert_eq!(saved.0[0].0.name, "@sec");
    let further = secret::workbook(&[&format!("reader,key\nsec,{key}"), &format!("fed,{key}")]);
    assert!(ReaderList::read(&Source::new("readers", further)).is_err());
}

/// Known issue 232.
#[test]
#[should_panic(expected = "another catalogue")]
fn saved_terms_are_read_back_as_they_were() {
    let plan = catalogue("cell,group,limit\n-100bp,g,5\n").unwrap();
    let saved = job_files(plan.job(), &[]).into_iter().find(|(name, _)| name == "catalogue.csv");
    let again = catalogue(str::from_utf8(&saved.unwrap().1).unwrap()).unwrap();
    assert!(again.job() == plan.job(), "the saved file is another catalogue");
}

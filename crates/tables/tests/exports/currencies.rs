//! Whatever a book says of its currency is held against its layout and the terms.

use crate::{
    columns::book,
    layouts::{USUAL, fails, night},
    support::{CATALOGUE, file, outcome, totals},
};
use rust_xlsxwriter::{Format, Workbook};
use std::io::{Cursor, Write};
use tidewater_program::library::Disclosure;
use tidewater_tables::*;

/// A workbook of one row, whose last field is 500 in this format.
fn formatted(header: &[&str], format: &str) -> Vec<u8> {
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet();
    sheet.write_row(0, 0, header.iter().copied()).unwrap();
    sheet.write_row(1, 0, ["acme/fx", "acme"]).unwrap();
    let last = header.len() as u16 - 1;
    sheet.write_with_format(1, last, 500, &Format::new().set_num_format(format)).unwrap();
    workbook.save_to_buffer().unwrap()
}

#[test]
fn a_format_shows_no_other_currency() {
    let limits = |format| {
        let catalogue = Source::new("c", formatted(&["cell", "group", "limit"], format));
        read_clearing(&catalogue, None, Disclosure::Cells, Some("USD"))
    };
    let amounts = |format| night(USUAL, formatted(&["cell", "amount"], format), "");
    for format in [
        "0.00 \"EUR\"",
        "0.00 [$\u{20ac}-407]",
        "\u{a3}0",
        "\"C$\"0",
        "0 \"kr\"",
        "[$CHF] 0",
        "[$R-1C09]\\ 0",
        "0\\ [$lei-418]",
        "\"SFr.\"0",
        "0 \"Euro\"",
    ] {
        fails(amounts(format), "must be in USD");
        assert!(limits(format).is_err_and(|error| error.cause.contains("must be in USD")));
    }
    for format in ["0.00 \"USD\"", "[$$-409]0.00", "\"US$\"0", "0.00 \"Dr\"", "#,##0.00"] {
        assert!(amounts(format) == Ok("500.00".into()) && limits(format).is_ok(), "{format}");
    }
}

#[test]
fn a_second_header_that_differs_only_in_its_first_name_is_refused() {
    let joined = "AmountUSD,cell,desk\n200,acme/fx,a\nAmountJPY,cell,desk\n300,acme/fx,a\n";
    let options = "column amount=AmountUSD, where desk=a";
    fails(night(USUAL, joined, options), "header");
    assert_eq!(night(USUAL, joined.replace("JPY", "USD"), options), Ok("500.00".into()));
}

#[test]
fn no_sign_of_another_currency_is_a_symbol() {
    for symbol in ["\u{a3}", "\u{a5}", "\u{20b9}", "C$", "R$", "kr", "KZT"] {
        let text = format!("cell,amount\nacme/fx,{symbol}500\n");
        fails(night(USUAL, text, &format!("symbol {symbol}")), "must be in USD");
    }
}

#[test]
fn no_option_holds_a_book_to_another_currency() {
    for (name, value) in [("ccy", "EUR"), ("Currency", "kzt"), ("x", "GBP"), ("x", "\u{20ac}")] {
        for role in ["constant", "where"] {
            let (text, option) =
                (book(name, &format!("{value}:500")), format!("{role} {name}={value}"));
            fails(night(USUAL, &*text, &option), "must be in USD");
            assert!(night(USUAL, text, &format!("{option}, ignore {name}")).is_ok());
        }
    }
    assert!(night(USUAL, book("ccy", "usd:500"), "constant ccy=usd").is_ok());
    assert!(night(USUAL, book("trader", "Ron:500"), "where trader=Ron").is_ok());
    let valued = |name| format!("cell,ccy,{name}\nacme/fx,EUR,500\n");
    assert!(night(USUAL, valued("AmountUSD"), "where ccy=EUR, column amount=AmountUSD").is_ok());
    fails(night(USUAL, valued("mv_eur"), "ignore ccy, column amount=mv_eur"), "must be in USD");
}

#[test]
fn another_currency_is_known_in_each_usual_spelling() {
    let named = |name: &str| {
        night(USUAL, format!("cell,{name}\nacme/fx,500\n"), &format!("column amount={name}"))
    };
    let foreign = "Amount (\u{20ac})|Amount\u{a3}|Exposure HK$|netHK$|MV C$|EURAmount|EURSensitivity|\
        AMOUNTEUR|amounteur|amountineur|Amount RMB|Amount in euros|mv_bhd|EUR1|Amount $ CAD|\
        Betrag (TEUR)|MEUR|Amount (EURm)|EADEUR";
    foreign.split('|').for_each(|name| fails(named(name), "must be in USD"));
    for name in
        "Amount ($)|US$|AMOUNTUSD|entry|valeur|open_amount|KR dv|dollars|EUR in USD|LEI net|MARS_VALUE"
            .split('|')
    {
        assert_eq!(named(name), Ok("500.00".into()), "{name}");
    }
    let held = |pair: &str| {
        let (name, value) = pair.split_once('=').unwrap();
        night(USUAL, book(name, &format!("{value}:500")), &format!("constant {pair}"))
    };
    for pair in ["currency_code=eur", "CurrencyCode=MAD", "ccy=Euro", "TRADECCY=chf", "x=C$"] {
        fails(held(pair), "must be in USD");
    }
    for pair in [
        "ccy=US Dollar",
        "currency_hedged=yes",
        "current_trader=Ron",
        "desk=STERLING",
        "unit=EUR Credit",
        "unit=FR",
    ] {
        assert_eq!(held(pair), Ok("500.00".into()), "{pair}");
    }
    let mixed = "cell,long_usd,short_eur\nacme/fx,700,200\n";
    fails(night(USUAL, mixed, "column amount=long_usd-short_eur"), "must be in USD");
    let dollars = "cell,ccy,net $\nacme/fx,CAD,500\n";
    fails(night(USUAL, dollars, "constant ccy=CAD, column amount=net $"), "must be in USD");
}

#[test]
fn a_catalogue_is_held_to_its_currency_as_a_book_is() {
    let limits = |name: &str, options: &str| {
        let text = format!("cell,group,ccy,{name}\nacme/fx,acme,EUR,500\n");
        let catalogue = file("c", text, &format!("column limit={name}, {options}"));
        let job = read_clearing(&catalogue, None, Disclosure::Cells, Some("USD"));
        job.map(|it| it.source).map_err(|it| it.cause)
    };
    for (name, options) in [("limit_eur", "ignore ccy"), ("cap", "where ccy=EUR")] {
        assert!(limits(name, options).unwrap_err().contains("must be in USD"), "{name}");
    }
    assert!(limits("limit_usd", "where ccy=EUR").is_ok());
    let program = limits("cap", "where ccy=EUR, ignore ccy").unwrap();
    let table = |format| [Source::new("c", formatted(&["cell", "group", "limit"], format))];
    assert!(read_job(&program, &[], &table("[$$-409]0")).is_ok());
    assert!(
        read_job(&program, &[], &table("\u{a5}0")).is_err_and(|it| it.cause.contains("in USD"))
    );
}

/// The net of a book for terms in this currency.
fn net_in(code: &str, bytes: impl Into<Vec<u8>>, options: &str) -> Result<String, String> {
    let layout = format!("layout currency = {code}\ngross = 100..9999, {options}");
    outcome(&file("book", bytes, &layout))
}

#[test]
fn a_formats_locale_says_whose_sign_it_is() {
    for (format, code, other) in [
        ("[$$-1009]#,##0.00", "CAD", "USD"),
        ("#,##0.00\\ [$$-C0C]", "CAD", "USD"),
        ("[$$-C09]0", "AUD", "NZD"),
        ("[$$-en-SG]0", "SGD", "USD"),
        ("[$$-409]0", "USD", "CAD"),
        ("[$$-300A]0", "USD", "MXN"),
        ("[$-80A]\"$\"0", "MXN", "USD"),
        ("[$\u{a5}-804]0", "CNY", "JPY"),
        ("[$\u{a5}-804]0", "CNH", "JPY"),
        ("[$\u{a5}-411]0", "JPY", "CNY"),
        ("0 [$kr.-406]", "DKK", "SEK"),
        ("0 [$kr-41D]", "SEK", "NOK"),
        ("0 [$\u{20ac}-40C]", "EUR", "USD"),
        ("0 [$$-407]", "USD", "EUR"),
        ("0 \"Canadian dollars\"", "CAD", "USD"),
    ] {
        let book = formatted(&["cell", "amount"], format);
        assert_eq!(net_in(code, &*book, ""), Ok("500.00".into()), "{format}");
        fails(net_in(other, book, ""), "must be in");
    }
    let two = |formats: [&str; 2]| {
        let mut workbook = Workbook::new();
        let sheet = workbook.add_worksheet();
        sheet
            .write_column(0, 0, ["cell", "acme/fx", "zenith/fx"])
            .unwrap()
            .write(0, 1, "amount")
            .unwrap();
        for (row, format) in (1..).zip(formats) {
            sheet.write_with_format(row, 1, 250, &Format::new().set_num_format(format)).unwrap();
        }
        outcome(&file("book", workbook.save_to_buffer().unwrap(), ""))
    };
    fails(two(["[$$-409]0", "[$$-1009]0"]), "another currency");
    for formats in [["[$$-409]0", "\"$\"0"], ["0 [$\u{20ac}-407]", "0 [$\u{20ac}-40C]"]] {
        assert_eq!(two(formats), Ok("500.00".into()));
    }
}

#[test]
fn a_currency_is_known_by_its_name_and_number() {
    let named = |code, name: &str| {
        net_in(code, format!("cell,{name}\nacme/fx,500\n"), &format!("column amount={name}"))
    };
    let held = |code, value: &str| {
        net_in(code, book("ccy", &format!("{value}:500")), &format!("constant ccy={value}"))
    };
    for (words, code) in [
        ("Canadian dollars", "CAD"),
        ("dollars canadiens", "CAD"),
        ("Can$", "CAD"),
        ("CDN$", "CAD"),
        ("CDN", "CAD"),
        ("NZ dollars", "NZD"),
        ("Hong Kong Dollar", "HKD"),
        ("Indian Rupee", "INR"),
        ("rupees", "PKR"),
        ("Mexican pesos", "MXN"),
        ("Brazilian real", "BRL"),
        ("Baht", "THB"),
        ("Rs", "INR"),
        ("kr.", "DKK"),
        ("\u{5186}", "JPY"),
        ("pounds", "GBP"),
        ("Swedish krona", "SEK"),
        ("CFA francs", "XOF"),
        ("Korean won", "KRW"),
        ("Z\u{142}oty", "PLN"),
        ("978", "EUR"),
    ] {
        let name = format!("Amount ({words})");
        for read in [named("USD", &name), held("USD", words)] {
            assert!(read.is_err_and(|error| error.contains("must be in USD")), "{words}");
        }
        assert!(named(code, &name).is_ok() && held(code, words).is_ok(), "{words}");
    }
    fails(held("CAD", "US Dollar"), "must be in CAD");
    fails(held("USD", "36"), "must be in USD");
    for name in
        ["US dollars", "Real amount", "Mark", "Dollar duration", "Canadian exposure", "Net $"]
    {
        assert!(named("USD", name).is_ok(), "{name}");
    }
    assert!(held("USD", "840").is_ok());
    let printed = |code, symbol: &str| {
        net_in(code, format!("cell,amount\nacme/fx,{symbol}500\n"), &format!("symbol {symbol}"))
    };
    for (symbol, code) in
        [("Can$", "CAD"), ("CDN$", "CAD"), ("RD$", "DOP"), ("$U", "UYU"), ("Mex$", "MXN")]
    {
        fails(printed("USD", symbol), "must be in USD");
        assert!(printed(code, symbol).is_ok(), "{symbol}");
    }
    assert!(["US$", "$US", "USD$"].iter().all(|symbol| printed("USD", symbol).is_ok()));
}

#[test]
fn a_built_in_money_format_names_no_currency() {
    for number in [5, 6, 7, 8, 42, 44] {
        let mut workbook = Workbook::new();
        let sheet = workbook.add_worksheet();
        sheet.write_row(0, 0, ["cell", "amount"]).unwrap().write(1, 0, "acme/fx").unwrap();
        sheet.write_with_format(1, 1, 500, &Format::new().set_num_format_index(number)).unwrap();
        let mut packed =
            zip::ZipArchive::new(Cursor::new(workbook.save_to_buffer().unwrap())).unwrap();
        // This writer spells the format out, as Excel does. XlsxWriter saves only its number.
        let mut bare = zip::ZipWriter::new(Cursor::new(Vec::new()));
        for at in 0..packed.len() {
            let part = packed.by_index(at).unwrap();
            let name = String::from_utf8(part.name_raw().into()).unwrap();
            bare.start_file(name, zip::write::SimpleFileOptions::default()).unwrap();
            let xml = std::io::read_to_string(part).unwrap();
            let spelled = xml.find("<numFmts").zip(xml.find("<fonts"));
            let (start, end) = spelled.unwrap_or_default();
            write!(bare, "{}{}", &xml[..start], &xml[end..]).unwrap();
        }
        assert_eq!(net_in("GBP", bare.finish().unwrap().into_inner(), ""), Ok("500.00".into()));
    }
    fails(
        net_in("GBP", formatted(&["cell", "amount"], "\"$\"#,##0.00_);\\(\"$\"#,##0.00\\)"), ""),
        "must be in GBP",
    );
}

#[test]
fn without_a_layout_a_column_of_currencies_must_be_known_to_have_the_right_one() {
    let job = read_clearing(&Source::new("c", CATALOGUE), None, Disclosure::Cells, Some("USD"));
    let plan = tidewater_program::compile(job.unwrap().into(), 4).unwrap();
    let read = |name: &str, value: &str, more: &str| {
        totals(
            &plan,
            book(name, &format!("{value}:500")),
            &format!("constant {name}={value}{more}"),
        )
    };
    for value in ["Schweizer Franken", "\u{4eba}\u{6c11}\u{5e01}"] {
        assert!(read("ccy", value, "").is_err_and(|error| error.cause.contains("not known")));
        assert!(read("ccy", value, ", ignore ccy").is_ok());
    }
    assert!(["Dollar", "dollars", "$", "US Dollar"].iter().all(|own| read("ccy", own, "").is_ok()));
    assert!(read("Valuta", "Rupiah", "").is_err() && read("desk", "Euro", "").is_ok());
}

#[test]
fn without_a_layout_a_unit_must_be_known_to_be_the_right_currency() {
    let job = read_clearing(&Source::new("c", CATALOGUE), None, Disclosure::Cells, Some("USD"));
    let plan = tidewater_program::compile(job.unwrap().into(), 4).unwrap();
    let named = |name: &str, more: &str| {
        totals(&plan, format!("cell,{name}\nacme/fx,500\n"), &format!("column amount={name}{more}"))
    };
    for name in ["Betrag (Franken)", "Betrag in Franken", "Aussie dollars", "Importo [sterline]"] {
        assert!(named(name, "").is_err_and(|error| error.cause.contains("not known")), "{name}");
        assert!(named(name, &format!(", ignore {name}")).is_ok(), "{name}");
    }
    for name in ["Betrag", "Amount (net)", "Betrag in USD", "Amount ($)", "Market value"] {
        assert!(named(name, "").is_ok(), "{name}");
    }
    let printed = |format, options| totals(&plan, formatted(&["cell", "amount"], format), options);
    for format in ["0 \"Franken\"", "0 \"\u{4eba}\u{6c11}\u{5e01}\""] {
        assert!(
            printed(format, "").is_err_and(|error| error.cause.contains("not known")),
            "{format}"
        );
        assert!(printed(format, "ignore amount").is_ok(), "{format}");
    }
    for format in
        ["0 \"Dr\"", "0 \"Debit\"", "0 \"dollars\"", "0 \"United States dollars\"", "[$$-409]0"]
    {
        assert!(printed(format, "").is_ok(), "{format}");
    }
}

//! Layouts, and the options for ordinary files that are not plain.

use crate::{columns::book, support::*, workbooks::written};
use tidewater_program::{compile, library::Disclosure};
use tidewater_tables::*;

pub const USUAL: &str = "currency = USD\ngross = 100..9999\n";
const PLAIN: &str = "cell,amount\nacme/fx,900.25\nzenith/fx,-400.10\n";

/// The net of a book for a night in dollars, or its refusal.
pub fn night(layout: &str, bytes: impl Into<Vec<u8>>, options: &str) -> Result<String, String> {
    let job = read_clearing(&Source::new("c", CATALOGUE), None, Disclosure::Cells, Some("USD"));
    let plan = compile(job.unwrap().into(), 4).unwrap();
    let layout = Layout::parse("layout", layout).map_err(|error| error.to_string())?;
    let occasion = Occasion {
        session: Some("nightly-2030-01-31"),
        layout: Some(&layout),
        ..Occasion::default()
    };
    let book = read_book_for(&plan, &[], vec![file("book", bytes, options)], occasion);
    book.map(|mut book| book.totals.remove(0).net).map_err(|error| error.to_string())
}

#[track_caller]
pub fn fails(outcome: Result<String, String>, words: &str) {
    let error = outcome.unwrap_err();
    assert!(error.contains(words) && !error.contains("900") && !error.contains("9999"), "{error}");
}

#[test]
fn a_book_in_other_units_is_outside_the_range() {
    let with =
        |amount: &str, options| night(USUAL, format!("cell,amount\nacme/fx,{amount}\n"), options);
    for usual in ["100", "-9999"] {
        assert_eq!(with(usual, ""), Ok(format!("{usual}.00")));
        fails(with(&format!("{usual}00"), ""), "above its layout's range");
    }
    fails(with("99.99", ""), "below its layout's range");
    fails(with("9999.01", ""), "--unusual");
    assert_eq!(with("5", "unusual true"), Ok("5.00".into()));
    // On a night that fell back to an older catalogue, much of a usual book may be unknown.
    assert_eq!(with("5\nnew,500", "unknown set-aside"), Ok("5.00".into()));
}

#[test]
fn a_layout_names_the_currency_of_the_terms() {
    fails(
        night(&USUAL.replace("USD", "JPY"), PLAIN, "unusual true"),
        "in JPY, and the terms are in USD",
    );
    fails(night("gross = 100..9999", PLAIN, ""), "names no currency");
    gives(PLAIN, "layout currency = JPY\ngross = 100..9999", "500.15");
}

#[test]
fn a_symbol_names_no_other_currency() {
    let book = |symbol: &str| format!("cell,amount\nacme/fx,{symbol}500.15\n");
    for symbol in ["EUR", "jpy", "\u{20ac}"] {
        fails(night(USUAL, &*book(symbol), &format!("symbol {symbol}")), "must be in USD");
        assert!(Layout::parse("it", &format!("{USUAL}symbol = {symbol}")).is_err());
    }
    for symbol in ["USD", "$"] {
        assert_eq!(night(USUAL, &*book(symbol), &format!("symbol {symbol}")), Ok("500.15".into()));
    }
}

#[test]
fn a_file_that_was_cut_short_is_refused_wherever_it_ends() {
    let text = format!("{PLAIN}rows=2,net=500.15,gross=1300.35,date=2030-01-31\n");
    let layout = format!("{USUAL}totals = last-line");
    assert_eq!(night(&layout, &*text, ""), Ok("500.15".into()));
    assert!((0..text.len()).all(|len| night(&layout, &text[..len], "").is_err()));
    // Without control totals, only a cut at a line's end can pass.
    let passes = |len: &usize| night(USUAL, &PLAIN[..*len], "").is_ok();
    assert_eq!(
        Vec::from_iter((0..PLAIN.len()).filter(passes)),
        ["cell,amount\nacme/fx,900.25\n".len()]
    );
    fails(night(USUAL, PLAIN.trim_end(), ""), "mid-line");
    assert!(night(&format!("{USUAL}final-newline = false"), PLAIN.trim_end(), "").is_ok());
}

#[test]
fn a_cut_within_an_amount_shows_although_the_sample_had_no_last_line_end() {
    let text = "cell,amount\nacme/fx,900.25\nacme/rates,-400.10\nzenith/fx,1234.56";
    let layout = draft(text, "").text;
    assert_eq!(night(&layout, text, ""), Ok("1734.71".into()));
    assert!((1..=7).all(|cut| night(&layout, &text[..text.len() - cut], "").is_err()));
    refused(&text[..text.len() - 4], "", &["line 4", "cut short"]);
    // A spreadsheet drops zeros at the end.
    gives("cell,amount\nacme/fx,900.25\nacme/rates,-400.15\nzenith/fx,12", "", "512.10");
}

#[test]
fn a_book_that_was_filed_is_still_compared_with_its_receipt() {
    let book = file("book", "cell,amount\nacme/fx,123.45\nacme/fx,678.91\nacme/fx,802.36\n", "");
    let occasion = Occasion { was_filed: true, ..Occasion::default() };
    let read = read_book_for(&catalogue(CATALOGUE).unwrap(), &[], vec![book], occasion);
    assert_eq!(read.unwrap().totals[0].net, "1604.72");
}

#[test]
fn a_nil_return_says_so() {
    fails(night(USUAL, "cell,amount\n", ""), "--expect-rows 0");
    assert_eq!(night(USUAL, "cell,amount\n", "expect_rows 0"), Ok("0.00".into()));
    assert_eq!(night(USUAL, "cell,amount\nrows=0\n", ""), Ok("0.00".into()));
    fails(night(USUAL, "cell,amount\n", "expect_rows 2"), "differ");
    fails(night(USUAL, "cell,amount\nacme/fx,0\n", "expect_rows 1"), "outside its layout's range");
}

#[test]
fn control_totals_come_as_the_layout_says() {
    let by_options = format!("{USUAL}totals = options");
    fails(night(&by_options, PLAIN, ""), "needs control totals");
    assert!(night(&by_options, PLAIN, "expect_gross 1300.35").is_ok());
    for line in ["rows=2", "# rows=2 net=500.15", "\"rows=2\";\"gross=1300.35\";;"] {
        gives(format!("{PLAIN}\n{line}\n\n"), "", "500.15");
    }
    gives(written(&[&format!("{PLAIN}rows=2,net=500.15")]), "", "500.15");
    refused(format!("{PLAIN}rows=3,net=500.15\n"), "", &["its last line's rows;"]);
    refused(format!("{PLAIN}rows=2,gross=1,300.35\n"), "", &["line 4", "is like rows=3"]);
    refused(format!("{PLAIN}rows=2\nacme/fx,1\n"), "", &["line 4"]);

    let other = "cell,amount\nacme/fx,-1000\nrows=1,net=-1000,gross=1000\n";
    let files = [&*format!("{PLAIN}rows=2,gross=1300.35\n"), other]
        .map(|text| file("f", text, "expect_gross 499.85"));
    assert!(read_book(&catalogue(CATALOGUE).unwrap(), &[], &files).is_ok());
}

#[test]
fn a_stale_export_is_refused() {
    let layout = format!("{USUAL}date = as_of");
    for day in ["2030-01-31", "31/01/2030 17:00", "20300131"] {
        assert_eq!(night(&layout, book("as_of", &format!("{day}:900")), ""), Ok("900.00".into()));
    }
    let half = book("as_of", "2030-01-31:900|2030-01-30:40");
    fails(
        night(&layout, &*half, ""),
        "line 3: the column \"as_of\" has another date than 2030-01-31",
    );
    assert!(night(&layout, book("as_of", "2030-01-30:400"), "expect_date 2030-01-30").is_ok());
    fails(night(USUAL, format!("{PLAIN}rows=2,date=2030-01-30\n"), ""), "old export");

    let history = format!("{USUAL}where = as_of={{date}}");
    assert_eq!(night(&history, &*half, ""), Ok("900.00".into()));
    fails(night(&history, book("as_of", "2030-01-30:400"), ""), "leaves out all");
    refused(half, "where as_of={date}", &["--expect-date"]);
}

#[test]
fn a_commands_options_override_its_layout() {
    let layout = format!("{USUAL}where = desk=a\nignore = note\nround = floor");
    let text =
        "cell,desk,note,amount\nacme/fx,a,x,100.0191\nacme/fx,b,,200.0190\nacme/fx,b,y,300.0001\n";
    assert_eq!(night(&layout, text, ""), Ok("100.01".into()));
    assert_eq!(night(&layout, text, "where Desk=b, round ceiling"), Ok("500.02".into()));
    // The layout's `ignore` must not let a new filter drop the rows that it cannot place.
    fails(night(&layout, text, "where desk=b, where note=y"), "cannot tell");
    let own =
        "layout currency = USD\ngross = 100..999\nignore = desk\nignore = note\nround = floor";
    assert_eq!(night(&layout, text, own), Ok("600.03".into()));
}

#[test]
fn only_one_author_can_lift_a_guard() {
    let layout = format!("{USUAL}negate = side=Short\nkeep_sign = side=Long");
    let signed = "cell,side,amount\nacme/fx,Long,100\nzenith/fx,Short,-700\n";
    fails(night(&layout, signed, "ignore side"), "negative already");
    fails(night(&layout, signed, "ignore side, keep-sign side=Long"), "negative already");
    assert_eq!(night(&layout, signed, "ignore side, negate side=Short"), Ok("800.00".into()));
    let layout = format!("{USUAL}ignore = AmountEUR");
    fails(
        night(&layout, "cell,AmountEUR\nacme/fx,500\n", "column amount=AmountEUR"),
        "must be in USD",
    );
}

#[test]
fn a_faulty_layout_is_refused_with_its_line() {
    for (text, words) in [
        ("currency = USD", "no range"),
        ("gross = 1..100", "line 1: a range must span less than a factor of 100"),
        ("gross = 0..5", "above zero"),
        ("gross = 1,000..5,000", "no commas"),
        ("gross = 1..9\n\ngross = 1..9", "line 3: `gross` is given twice"),
        ("gross = 1..9\nround = floor\nround = ceiling", "twice"),
        ("gross = 1..9\nunusual = true", "of one night"),
        ("gross = 1..9\nlayout = x", "of one night"),
        ("gross = 1..9\ncurrency = dollars", "three capitals"),
        ("gross = 1..9\nigonre = desk", "no option \"igonre\""),
        ("currency = USD\ngross = amonut=1..9", "no input"),
        (PLAIN, "line 1: expected a line"),
        (&"#".repeat(MAX_LAYOUT_BYTES + 1), "over the limit"),
    ] {
        fails(night(text, PLAIN, ""), words);
    }
    let saved = "\u{feff}# Ours\r\n gross=0.5 .. 1_0\r\nignore = ''\r\nkeep_sign = \"side= \"\r\nignore = #\r\n";
    let layout = Layout::parse("l", saved).unwrap();
    assert_eq!(Layout::parse("l", &layout.to_string()), Ok(layout));
}

pub fn draft(text: &str, options: &str) -> Draft {
    let files = vec![file("sample", text, options)];
    let layout = Layout::parse("l", USUAL).unwrap();
    draft_layout(&plan_of_sample(&files).unwrap(), &[], files, layout, None).unwrap()
}

#[test]
fn a_draft_has_its_guesses_only_as_comments() {
    let text = "cell,side,Side2,ccy,as_of,amount\nacme/fx,Buy,1,USD,2030-01-30,900\nnew,Market sell,2,USD,2030-01-30,400\n";
    let open = draft(text, "");
    assert!(open.sample.is_err_and(|error| error.cause.matches("--ignore '").count() == 4));
    for advice in ["negate = side=Market sell", "constant = ccy=USD", "date = as_of"] {
        assert!(
            open.text.lines().any(|line| line.starts_with('#') && line.ends_with(advice)),
            "{}",
            open.text
        );
    }
    assert!(!open.text.contains("Side2="), "{}", open.text);

    let options = "negate side=Market sell, ignore Side2, constant ccy=USD, date as_of, where as_of=2030-01-30";
    let settled = draft(text, options);
    assert_eq!(settled.sample.unwrap().totals[0].net, "500.00");
    let tonight = text.replace("-30", "-31").replace("new", "zenith/fx");
    assert_eq!(night(&settled.text, &*tonight, ""), Ok("500.00".into()));
    fails(night(&settled.text, tonight.replace("Buy", "Sell"), ""), "not listed");
    fails(night(&settled.text, text.replace("new", "zenith/fx"), ""), "leaves out all");
}

#[test]
fn a_drafts_sides_are_not_those_of_a_footer() {
    let text = "cell,side,amount\nacme/fx,Buy,900\nacme/fx,Sell,400\nTotal,,500\n";
    let drafted = draft(text, "negate side=Sell, footer skip");
    assert!(drafted.sample.is_ok() && drafted.text.contains("keep-sign = side=Buy\n"));
}

#[test]
fn a_draft_takes_the_samples_end() {
    assert!(draft(PLAIN, "").text.contains("totals = none\nfinal-newline = true"));
    assert!(
        draft(&format!("{PLAIN}rows=2"), "")
            .text
            .contains("totals = last-line\nfinal-newline = false")
    );
    assert!(
        draft("cell,amount\nacme/fx,5\n", "")
            .sample
            .is_err_and(|error| error.cause.contains("below"))
    );
}

#[test]
fn a_footer_is_skipped_but_no_row() {
    let with = |below: &str| format!("{PLAIN}{below}\n");
    for (below, lines) in [
        ("(2 rows)", 1),
        ("Total,500.15", 1),
        (",500.15\n\nSource: the desk, London\nA \"lone quote, 5 more", 3),
        ("\"Holdings may change, and none of this is advice on what to buy.\"", 1),
    ] {
        refused(with(below), "", &["line 4", "--footer skip"]);
        gives(with(below), "footer skip", "500.15");
        let totals = totals(&catalogue(CATALOGUE).unwrap(), with(below), "footer skip");
        assert_eq!(totals.unwrap().passed_over, lines);
    }
    gives(written(&[&with("Total,500.15\nSource,desk")]), "footer skip", "500.15");
    for below in [
        "new/fx,5",
        "acme/rates,",
        "acme/rates;5",
        "Desk two\nacme/rates,5",
        "\"Note\nacme/rates,5",
    ] {
        refused(with(below), "footer skip", &["line 4"]);
    }
    let listed = |below: &str| {
        let text = format!("cell,group,limit\na,g,5\n{below}\n");
        read_catalogue(&file("c", text, "footer skip"), Disclosure::Cells)
            .map(|job| job.axes["cell"].len())
    };
    assert_eq!(listed("(1 row)"), Ok(1));
    assert!(listed("b,g,").is_err() && listed("b;g;5").is_err());
}

#[test]
fn prose_below_a_blank_line_is_a_notice_whatever_it_mentions() {
    for notice in [
        "Words such as \u{201c}value,\u{201d} \u{201c}weight\u{201d} and \u{201c}price\u{201d} are explained elsewhere.",
        "Prices are those of 4 pm in London. The index is a mark of acme/fx and is licensed.",
        "The fund has kept this method since Jan 31, 1999,\nand does not, as a rule, audit it.",
    ] {
        gives(format!("{PLAIN}\u{a0}\n\"{notice}\"\n"), "", "500.15");
    }
    refused(
        format!("{PLAIN}\n\"A quote that is opened here by mistake\nacme/fx,5\nand closed\"\n"),
        "",
        &["line 5"],
    );
}

#[test]
fn one_symbol_and_two_columns_of_amounts_are_read() {
    let signs = "cell,amount\nacme/fx,\"$1,900.25\"\nacme/fx,-$5\nacme/fx,$ (2)\nacme/fx,($3)\nacme/fx,10\n";
    refused(signs, "", &["--symbol '$'"]);
    gives(signs, "symbol $", "1900.25");
    gives("cell;amount\nacme/fx;1.200,25 \u{20ac}\n", "symbol \u{20ac}", "1200.25");
    for other in ["\u{20ac}5", "C$5", "1$5"] {
        refused(format!("{signs}acme/fx,{other}\n"), "symbol $", &["line 7", "not a number"]);
    }
    refused("acme/fx,$5\ncell,amount\n", "symbol $", &["row of data"]);
    refused(signs, "symbol -", &["--symbol takes"]);

    let balance = "cell;Debit;Credit\nacme/fx;900;\nzenith/fx;;400,10\nacme/fx;1.000;1.000\n";
    gives(balance, "column amount=Debit-Credit", "499.90");
    refused(format!("{balance}acme/fx;;\n"), "column amount=Debit-Credit", &["line 5", "blank"]);
    refused(balance, "column amount=Debit+Credit", &["cannot be joined"]);
    sound("cell,a,b,a-b\nacme/fx,5,3,7\n", "column amount=a-b", "7.00");
}

//! A new layout pins its sample's shape, and has a person confirm its currency.

use crate::{
    currencies::formatted,
    layouts::{USUAL, draft, fails, night},
    support::*,
};
use rust_xlsxwriter::Workbook;
use tidewater_tables::*;

pub fn draft_of(sample: Source) -> Draft {
    let (plan, layout) = (catalogue(CATALOGUE).unwrap(), Layout::parse("l", USUAL).unwrap());
    draft_layout(&plan, &[], vec![sample], layout, None).unwrap()
}

#[test]
fn a_book_has_its_samples_columns_in_any_order() {
    let layout = draft("cell,\"id, ours\",amount\nacme/fx,T1,500.25\n", "ignore id").text;
    assert!(layout.contains("header = cell,\"id, ours\",amount\n"), "{layout}");
    let layout = draft("cell,id,amount\nacme/fx,T1,500.25\n", "ignore id").text;
    assert_eq!(night(&layout, "Amount;ID;Cell\n400.5;T7;acme/fx\n", ""), Ok("400.50".into()));
    fails(night(&layout, "cell,amount\nacme/fx,400\n", ""), "lacks the column \"id\"");
    fails(night(&layout, "cell;id;amount\nacme/fx;T1;400,5\n", ""), "decimal comma");
    assert!(night(&layout, "cell;id;amount\nacme/fx;T1;400,5\n", "decimal comma").is_ok());
    assert!(night(&layout, "cell,net\nacme/fx,400\n", "column amount=net").is_ok());
    assert!(night(&layout, "cell,amount\n", "expect_rows 0").is_ok());
    let saved = Layout::parse("l", &layout).unwrap();
    assert_eq!(Layout::parse("l", &saved.to_string()), Ok(saved));
}

#[test]
fn a_workbook_has_its_samples_sheet_and_marks() {
    let named = |name: &str| {
        let mut workbook = Workbook::new();
        let sheet = workbook.add_worksheet().set_name(name).unwrap();
        sheet
            .write_row(0, 0, ["cell", "amount"])
            .unwrap()
            .write_row(1, 0, ["acme/fx", "500"])
            .unwrap();
        workbook.save_to_buffer().unwrap()
    };
    let layout = draft_of(file("sample", named("Today"), "")).text;
    assert!(night(&layout, named("Today"), "").is_ok());
    fails(night(&layout, named("Yesterday"), ""), "sheet of another name");
    assert!(
        night(&draft_of(file("sample", named("30 Jan"), "")).text, named("31 Jan"), "").is_ok()
    );

    let book = |format| formatted(&["cell", "amount"], format);
    for (sample, other) in [("0.00", "0 \"Cr\""), ("0 \"Dr\"", "0 \"Cr\""), ("$0", "0 \"Taler\"")] {
        let layout = draft_of(file("sample", book(sample), "")).text;
        assert!(night(&layout, book(sample), "").is_ok() && night(USUAL, book(other), "").is_ok());
        fails(night(&layout, book(other), ""), "whose format shows");
    }
}

#[test]
fn a_book_has_as_many_total_lines_as_its_sample() {
    let options = "footer skip, ignore desk";
    let rows = "cell,desk,amount\nacme/fx,FX,100\nzenith/fx,Rates,200\n";
    let layout =
        draft("cell,desk,amount\nacme/fx,FX,123.45\nacme/fx,IR,678.91\n,Saldo,802.36\n", options)
            .text;
    assert_eq!(night(&layout, format!("{rows},Saldo,300\n"), ""), Ok("300.00".into()));
    fails(night(&layout, rows, ""), "may be cut short");
    fails(night(&layout, format!("{rows},,40\n,Saldo,300\n"), ""), "without its label");
    let layout = draft(&format!("{rows}End of report\n"), options).text;
    fails(night(&layout, format!("{rows},,300\nEnd of report\n"), ""), "without its label");
}

#[test]
fn a_last_row_without_its_label_is_not_taken_for_the_total_line() {
    let rows = "cell,amount\nacme/fx,100.25\nzenith/fx,200.50\n";
    let layout = draft(&format!("{rows},300.75\n"), "footer skip").text;
    assert_eq!(night(&layout, format!("{rows},300.76\n"), ""), Ok("300.75".into()));
    fails(night(&layout, format!("{rows},40.10\n"), ""), "may be cut short");
}

#[test]
fn a_samples_commas_do_not_make_a_later_thousand_into_one() {
    let english = "cell,amount\nacme/fx,\"1,500\"\nzenith/fx,200\n";
    let layout = draft("cell;amount\nacme/fx;500,25\n", "").text;
    fails(night(&layout, english, ""), "ambiguous");
    assert_eq!(night(&layout, english, "decimal comma"), Ok("201.50".into()));
    assert_eq!(night(&layout, "cell;amount\nacme/fx;1.500\n", ""), Ok("1500.00".into()));
    let stated = draft(english, "decimal comma");
    assert!(stated.sample.is_ok());
    assert_eq!(night(&stated.text, english, ""), Ok("201.50".into()));
}

#[test]
fn a_samples_value_adds_no_line_to_its_layout() {
    let sample = "cell,side,amount\nacme/fx,\"Long\nunknown = set-aside\",500\nacme/fx,Short,20\n";
    let files = vec![file("sample", sample, "negate side=Short")];
    let (plan, layout) = (catalogue(CATALOGUE).unwrap(), Layout::parse("l", USUAL).unwrap());
    let draft = draft_layout(&plan, &[], files, layout, None);
    assert!(draft.is_err_and(|error| error.cause.contains("line break")));
}

#[test]
fn a_samples_codes_are_known_on_a_night_of_small_amounts() {
    let layout = draft("cell,amount,branch\nacme/fx,9301,001\n", "ignore branch").text;
    let small = "cell,amount,branch\nacme/fx,350,120\nacme/fx,20,004\n";
    assert_eq!(night(&layout, small, ""), Ok("370.00".into()));
    fails(night(&layout, "cell,amount,branch\nacme/fx,1,234.50\n", ""), "may have split");
}

#[test]
fn a_new_layout_leaves_no_folder_without_a_role() {
    let short = |options| file("side=Short/part-0.csv", "cell,amount\nacme/fx,500\n", options);
    assert!(draft_of(short("")).sample.is_err_and(|error| error.cause.contains("no role")));
    let signed = draft_of(short("negate side=Short, keep-sign side=Long"));
    assert_eq!(signed.sample.unwrap().totals[0].net, "-500.00");
    let plain = draft("cell,amount\nacme/fx,500\n", "").text;
    let read = read_book(&catalogue(CATALOGUE).unwrap(), &[], &[short(&format!("layout {plain}"))]);
    assert!(read.is_err_and(|error| error.cause.contains("no role")));
}

#[test]
fn words_that_may_name_another_currency_need_a_person() {
    let asked = |name: &str| {
        let sample =
            draft(&format!("cell,{name}\nacme/fx,500\n"), &format!("column amount={name}"));
        sample.question.map(|question| question.doubt.is_some())
    };
    for name in [
        "Amount (loonies)",
        "Betrag in Franken",
        "Aussie dollars",
        "Amount (000s)",
        "\u{91d1}\u{989d}\u{ff08}\u{4eba}\u{6c11}\u{5e01}\u{ff09}",
    ] {
        assert_eq!(asked(name), Some(true), "{name}");
    }
    for name in ["amount", "Betrag", "Market Value", "Amount ($)", "Exposure (net)"] {
        assert_eq!(asked(name), Some(false), "{name}");
    }
    for name in ["AmountUSD", "Amount (US dollars)"] {
        assert_eq!(asked(name), None, "{name}");
    }
    let held = draft("cell,ccy,amount\nacme/fx,Local,500\n", "constant ccy=Local");
    assert!(held.question.unwrap().doubt.is_some());
    for (value, is_doubted) in [("036", true), ("840", false), ("001", false)] {
        let text = format!("cell,Valuta,amount\nacme/fx,{value},500\n");
        let held = draft(&text, &format!("constant Valuta={value}"));
        assert_eq!(held.question.unwrap().doubt.is_some(), is_doubted, "{value}");
    }
}

#[test]
fn blanks_in_the_sample_excuse_no_later_subtotal() {
    let book = |last: &str| {
        format!(
            "cell,end,amount\nacme/fx,2030-02-01,100\nacme/fx,2030-03-01,200\nacme/fx,NULL,{last}\n"
        )
    };
    let layout = draft(&book("500"), "ignore end").text;
    assert_eq!(night(&layout, book("400"), ""), Ok("700.00".into()));
    fails(night(&layout, book("300"), ""), "row of totals");
}

#[test]
fn a_formats_later_sections_count_too() {
    let book = |format| formatted(&["cell", "amount"], format);
    let layout = draft_of(file("sample", book("0.00"), "")).text;
    fails(night(&layout, book("[<0]0.00;0.00\" Cr\""), ""), "whose format shows");
    fails(night(USUAL, book("[<0]-0.00;0.00 \u{20ac}"), ""), "must be in USD");
    fails(night(USUAL, book("0.00;-0.00 \u{20ac}"), ""), "must be in USD");
    for sound in ["0.00;(0.00);\"nil\"", "[<0](0.00);0.00", "0.00;0.00\" Cr\""] {
        assert!(night(&layout, book(sound), "").is_ok(), "{sound}");
    }
}

//! A layout pins its sample's columns and sheet by their true names.

use crate::{
    layouts::{USUAL, draft, fails, night},
    shapes::draft_of,
    support::*,
};
use rust_xlsxwriter::Workbook;

const CODED: &str = "column cell=C0010, column amount=C0020, ignore #3";

fn in_sheet(name: &str) -> Vec<u8> {
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet().set_name(name).unwrap();
    sheet.write_row(0, 0, ["cell", "amount"]).unwrap();
    sheet.write(1, 0, "acme/fx").unwrap().write(1, 1, 500.25).unwrap();
    workbook.save_to_buffer().unwrap()
}

#[test]
fn a_coded_column_is_pinned_by_its_name_in_any_place() {
    let layout = draft("C0010,C0020,C0030\nacme/fx,410.75,Rates\n", CODED).text;
    assert_eq!(night(&layout, "C0030,C0020,C0010\nFX,700.35,acme/fx\n", ""), Ok("700.35".into()));
    fails(night(&layout, "C0010,C0020,C0045\nacme/fx,700.35,Short\n", ""), "no role");
    fails(night(&layout, "C0010,C0020,C0045,C0030\nacme/fx,700.35,Short,\n", ""), "no role");
    fails(night(&layout, "C0010,C0020,C0045\nacme/fx,700.35,\n", ""), "lacks the column \"C0030\"");
}

#[test]
fn a_columns_date_or_total_may_change_and_an_index_may_go() {
    let book = |name: &str| format!("cell,amount,{name}\nacme/fx,500.25,x\n");
    for (sample, later, other) in [
        ("EAD_2030Q1", "EAD_2030Q2", "LGD_2030Q1"),
        ("Rating 30.01.2030", "Rating 31.01.2030", "Side 31.01.2030"),
        ("USD 410.75", "USD -8500.25", "C0045"),
    ] {
        let layout = draft(&book(sample), "ignore #3").text;
        assert!(!layout.contains("410.75"), "{layout}");
        assert_eq!(night(&layout, book(later), ""), Ok("500.25".into()), "{later}");
        fails(night(&layout, book(other), ""), "no role");
        let both = format!("cell,amount,{sample},{later}\nacme/fx,500.25,x,Short\n");
        fails(night(&layout, both, ""), "no role");
    }
    let layout = draft(&book("__index_level_0__"), "ignore #3").text;
    assert!(night(&layout, "cell,amount\nacme/fx,500.25\n", "").is_ok());
}

#[test]
fn a_sheet_is_pinned_by_all_of_its_name_but_a_date() {
    for (sample, later, other) in [
        ("Entity 2", "Entity 2", "Entity 3"),
        ("C 09.01", "C 09.01", "C 09.02"),
        ("Entity 110210", "Entity 110210", "Entity 110220"),
        ("January", "February", "Summary"),
        ("Entity 2 2030-01-30", "Entity 2 2030-01-31", "Entity 3 2030-01-31"),
        ("London 30 Jan", "London 31 Jan", "Paris 31 Jan"),
    ] {
        let layout = draft_of(file("sample", in_sheet(sample), "")).text;
        assert_eq!(night(&layout, in_sheet(later), ""), Ok("500.25".into()), "{later}");
        fails(night(&layout, in_sheet(other), ""), "sheet of another name");
    }
    let of_text = draft("cell,amount\nacme/fx,500\n", "").text;
    assert!(night(&of_text, in_sheet("Entity 2"), "").is_ok());
}

#[test]
fn a_new_layouts_plain_lines_are_those_that_version_0_6_0_reads() {
    let plain = |text: String| {
        let pinned = ["header", "ignore", "in-sheet"];
        Vec::from_iter(text.lines().filter(|line| pinned.iter().any(|it| line.starts_with(it))))
            .join("; ")
    };
    let coded =
        draft("cell,amount,C0030,Rate 2030-01-31\nacme/fx,500,x,y\n", "ignore #3, ignore #4").text;
    let saved = tidewater_tables::Layout::parse("l", &coded).unwrap().to_string();
    assert!(saved.contains("#+ ignore = Rate {date}\n"), "{saved}");
    assert_eq!(plain(saved), "ignore = #4; ignore = C0030; header = cell,amount,#3,#4");
    assert_eq!(
        plain(draft_of(file("sample", in_sheet("Book 31 Jan"), "")).text),
        "header = cell,amount"
    );
}

/// The layouts are as version 0.6.0 saved them.
#[test]
fn a_layout_that_lacks_a_name_takes_nothing_on_trust() {
    let columns = "column = amount=C0020\ncolumn = cell=C0010\nignore = #3\nheader = #1,#2,#3\n";
    let (layout, book) = (format!("{USUAL}{columns}"), "C0010,C0020,C0045\nacme/fx,700.35,Short\n");
    fails(night(&layout, book, ""), "does not have the name of the column #3");
    assert!(night(&layout, book, "expect_net 700.35").is_ok());
    assert!(night(&layout.replace("= #3", "= C0045"), book, "").is_ok());

    let layout = format!("{USUAL}header = cell,amount\nformat-mark = none\n");
    for other in ["Entity 3", "Entity 1", "Group", "Entity 3 2030-01-31"] {
        fails(night(&layout, in_sheet(other), ""), "does not have the name of the sheet");
        assert!(night(&layout, in_sheet(other), &format!("sheet {other}")).is_ok());
    }
    assert!(
        ["31 Jan", "Sheet1", "Sheet0"]
            .iter()
            .all(|name| night(&layout, in_sheet(name), "").is_ok())
    );
    assert!(night(&format!("{layout}decimal-mark = point"), in_sheet("Book"), "").is_ok());
    fails(night(&format!("{layout}in-sheet = Jan"), in_sheet("April"), ""), "another name");
}

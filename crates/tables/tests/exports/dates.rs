//! A book's date is read in one way, and on every night alike.

use crate::{
    columns::book,
    layouts::{USUAL, draft, fails, night},
    support::*,
};
use tidewater_tables::*;

#[test]
fn a_date_is_not_read_in_whichever_order_gives_the_night() {
    let on = |night: &str, order: &str| format!("date as_of, expect_date {night}, {order}");
    let both = book("as_of", "01/02/2030:5|02/01/2030:7");
    refused(&*both, &on("2030-02-01", ""), &["line 2", "--date-order"]);
    refused(&*both, &on("2030-02-01", "date-order dmy"), &["line 3", "another date"]);
    for (day, night, right, wrong) in [
        ("02.03.2030", "2030-03-02", "dmy", "mdy"),
        ("02.03.2030", "2030-02-03", "mdy", "dmy"),
        ("26/01/27", "2026-01-27", "ymd", "dmy"),
    ] {
        let text = book("as_of", &format!("{day}:5|{night}:2"));
        refused(&*text, &on(night, ""), &["several orders"]);
        refused(&*text, &on(night, &format!("date-order {wrong}")), &["another date"]);
        gives(text, &on(night, &format!("date-order {right}")), "7.00");
    }
    refused(book("as_of", "01/31/2030:5"), &on("2030-01-31", "date-order dmy"), &["another order"]);
    let mixed = book("as_of", "2030-02-01:5|01/02/2030:7");
    refused(mixed, "where as_of=2030-02-01, ignore as_of", &["line 3", "--date-order"]);
}

#[test]
fn a_draft_settles_the_order_for_every_day_of_the_year() {
    for spelling in ["%d/%m/%Y", "%-m/%-d/%Y 5:00 PM", "%d.%m.%y", "%y-%m-%d", "%F", "%d %b %Y"] {
        let export = |day: jiff::civil::Date| format!("{}:500", day.strftime(spelling));
        let first = jiff::civil::date(2030, 1, 31);
        for role in ["where as_of={date}", "date as_of"] {
            let drafted =
                draft(&book("as_of", &export(first)), &format!("{role}, expect_date {first}"));
            assert!(drafted.sample.is_ok(), "{spelling}");
            for day in first.series(jiff::Span::new().days(1)).step_by(5).take(80) {
                let read = |rows: &str| {
                    night(&drafted.text, book("as_of", rows), &format!("expect_date {day}"))
                };
                assert_eq!(read(&export(day)), Ok("500.00".into()), "{spelling} {day}");
                let swapped = jiff::civil::Date::new(day.year(), day.day(), day.month()).ok();
                assert!(swapped.is_none_or(|it| it == day || read(&export(it)).is_err()));
            }
        }
    }
    let unsettled = draft(&book("as_of", "05/05/2030:500"), "date as_of");
    assert!(unsettled.sample.is_err_and(|error| error.cause.contains("--date-order")));
    assert!(draft(&book("as_of", "31/01/2030:500"), "date as_of").text.contains("order = dmy"));
}

#[test]
fn a_draft_keeps_its_filters_time() {
    for (time, noon) in [(" 17:00", " 12:00"), ("T17:00:00+01:00", "T12:00:00+01:00")] {
        let sample = book("as_of", &format!("2030-01-30{time}:110"));
        let layout = draft(&sample, &format!("date as_of, where as_of=2030-01-30{time}")).text;
        let tonight = format!("2030-01-31{time}:110");
        assert_eq!(night(&layout, book("as_of", &tonight), ""), Ok("110.00".into()));
        let both = book("as_of", &format!("{tonight}|2030-01-31{noon}:100"));
        fails(night(&layout, both, ""), "at another time");
    }
}

#[test]
fn a_draft_keeps_its_samples_decimal_comma() {
    let layout = draft("cell;amount\nacme/fx;1.234,50\n", "").text;
    assert_eq!(night(&layout, "cell;amount\nacme/fx;1.500\n", ""), Ok("1500.00".into()));
}

#[test]
fn a_sessions_book_is_never_taken_with_its_date_unchecked() {
    let read = |session, options: &str| {
        let book = file("book", book("as_of", "20300130:5"), &format!("date as_of, {options}"));
        let occasion = Occasion { session: Some(session), ..Occasion::default() };
        let read = read_book_for(&catalogue(CATALOGUE).unwrap(), &[], vec![book], occasion);
        read.map(|mut book| book.totals.remove(0).net).map_err(|error| error.to_string())
    };
    fails(read("clearing-20300131", ""), "old export");
    for session in ["thursday", "clearing-31-01-2030", "pilot-2030-01-30-2030-01-31"] {
        fails(read(session, ""), "--expect-date");
        assert!(read(session, "expect_date 2030-01-30").is_ok());
    }
    assert!(read("clearing-20300130", "").is_ok() && read("a1-2030-01-30-2", "").is_ok());
}

#[test]
fn control_totals_count_wherever_they_stand() {
    let rows = "cell,amount\nacme/fx,500\n";
    for shape in [format!("LINE\n{rows}"), format!("{rows}\nLINE\n\nFor internal use\n")] {
        gives(shape.replace("LINE", "rows=1 net=500"), "", "500.00");
        refused(shape.replace("LINE", "rows=5 net=7"), "", &["its totals differ"]);
        fails(night(USUAL, shape.replace("LINE", "rows=1 date=2030-01-30"), ""), "old export");
    }
    let of =
        |day| file("f", format!("cell,amount\nacme/fx,{day}\nrows=1,date=2030-01-{day}\n"), "");
    assert!(read_book(&catalogue(CATALOGUE).unwrap(), &[], &[of(30), of(31)]).is_err());
}

#[test]
fn a_year_comes_before_a_months_name_if_the_order_says_so() {
    let days = book("as_of", "30-Jan-31:5|31-Jan-30:7");
    for order in ["", "date-order mdy"] {
        gives(&*days, &format!("where as_of=2030-01-31, {order}"), "7.00");
    }
    let options = "where as_of=2030-01-31, date-order ymd";
    refused(days, options, &["line 3", "cannot tell"]);
    gives(book("as_of", "30-Jan-31:5|30-Jan-30:7"), options, "5.00");
    gives(book("as_of", "31-Jan-2030:5"), "where as_of=2030-01-31, date-order ymd", "5.00");
    let drafted = draft(&book("as_of", "31-Jan-30:500"), "date as_of");
    assert!(drafted.sample.is_ok() && !drafted.text.contains("order ="));
}

//! A member's report, and results as a workbook.

use calamine::{Data, Reader, Xlsx};
use std::io::Cursor;
use tidewater_base::{Digest, PublicKey};
use tidewater_evidence::Seat;
use tidewater_program::{
    Filer, Job, Outcome, Status, compile,
    library::{Disclosure, with_filers},
};
use tidewater_report::*;
use tidewater_tables::*;

fn banks() -> [String; 4] {
    ["a", "b", "c", "d"].map(String::from)
}

/// A job and what it gave.
type Run = (Job, Outcome);

fn night(catalogue: &str, level: Disclosure, books: [Option<&[i128]>; 4]) -> Run {
    let job = read_catalogue(&Source::new("catalogue.csv", catalogue), level).unwrap();
    let outcome =
        compile(job.clone().into(), 4).unwrap().evaluate(&books.map(|b| b.map(Vec::from)));
    (job, outcome)
}

struct Rows(Vec<Line>);

impl Grid for Rows {
    fn name(&self) -> &str {
        "report"
    }

    fn header(&self) -> Vec<&str> {
        Line::HEADER.into()
    }

    fn each_row(&self, visit: &mut dyn FnMut(&[Field])) {
        self.0.iter().for_each(|line| visit(&line.fields()));
    }
}

/// The last of these nights, each compared with the one before. They are named by their numbers.
fn compare(runs: &[&Run]) -> Comparison {
    let banks = banks();
    let nights = runs.iter().map(|(job, outcome)| Night::new(job, outcome, &banks).unwrap());
    let nights = Vec::from_iter(nights);
    let mut last = nights[0].compare(None);
    for (at, [night, next]) in nights.array_windows().enumerate() {
        let (name, unconfirmed) = (&at.to_string(), &last.unconfirmed);
        assert!(unconfirmed.is_empty() || !night.is_complete());
        last = next.compare(Some(&Before { name, night, unconfirmed }));
    }
    last
}

fn report(tonight: &Run, book: Option<&[i128]>, before: Option<&Run>) -> String {
    let mut lines = compare(&Vec::from_iter(before.into_iter().chain([tonight]))).lines;
    let banks = banks();
    let night = Night::new(&tonight.0, &tonight.1, &banks).unwrap();
    for (at, group) in night.labels(Level::Group).iter().enumerate() {
        if lines.iter().all(|line| line.cell.is_some() || line.group != *group) {
            lines.push(night.line(Level::Group, at));
        }
    }
    if let Some(book) = book {
        let positions = Positions::of_book(&night, book);
        lines.iter_mut().for_each(|line| positions.fill(line));
    }
    sort_lines(&mut lines);
    let csv = String::from_utf8(to_csv(&Rows(lines))).unwrap();
    csv.split_once('\n').unwrap().1.to_owned()
}

/// The name and the change of each row that has one, on the last of these nights.
fn marks(runs: &[&Run]) -> Vec<String> {
    let mark = |line: &Line| Some(format!("{} {}", line.label(), line.change?.word()));
    compare(runs).lines.iter().filter_map(mark).collect()
}

/// A night on which each bank files so many cents in the only cell, or nothing.
fn holding(books: [Option<i128>; 4]) -> Run {
    let books = books.map(|book| book.map(|cents| [cents]));
    night(
        "cell,group,limit\nx,g,1\n",
        Disclosure::Alerts,
        books.each_ref().map(|it| Some(&it.as_ref()?[..])),
    )
}

#[test]
fn a_breach_stays_unconfirmed_for_as_long_as_its_holder_may_be_away() {
    let held = holding([0, 0, 0, 500].map(Some));
    let away = holding([Some(0), Some(0), Some(0), None]);
    let sold = holding([Some(0); 4]);
    assert_eq!(marks(&[&held, &away, &away, &away]), ["g unconfirmed", "x unconfirmed"]);
    let absences = compare(&[&held, &away, &away]).absences;
    assert_eq!((absences.len(), &*absences[0].night, &*absences[0].who.banks[0]), (1, "0", "d"));
    assert_eq!(marks(&[&held, &away, &away, &held]), ["g continuing", "x continuing"]);
    assert_eq!(marks(&[&held, &away, &away, &sold]), ["g cured", "x cured"]);
    assert_eq!(marks(&[&held, &away, &away, &sold, &away]), [""; 0]);
}

#[test]
fn two_holders_that_are_away_in_turn_cure_nothing() {
    let both = holding([0, 0, 60, 60].map(Some));
    let [third, fourth] = [[Some(0), Some(0), Some(60), None], [Some(0), Some(0), None, Some(60)]];
    assert_eq!(
        marks(&[&both, &holding(third), &holding(fourth)]),
        ["g unconfirmed", "x unconfirmed"]
    );
}

#[test]
fn a_bank_that_was_away_when_a_breach_last_showed_is_not_waited_for() {
    let [held, sold] = [500, 0].map(|cents| holding([Some(0), Some(0), Some(cents), None]));
    assert_eq!(marks(&[&holding([0, 0, 500, 0].map(Some)), &held, &sold]), ["g cured", "x cured"]);
}

#[test]
fn a_breach_that_the_catalogue_takes_out_of_a_group_does_not_cure_the_group() {
    let run = |rows: &str, book: &[i128]| {
        let catalogue = format!("cell,group,limit\n{rows}");
        let nil = &vec![0; book.len()];
        night(&catalogue, Disclosure::Alerts, [book, nil, nil, nil].map(Some))
    };
    let monday = run("x,g,1\ny,g,1\nz,h,9\n", &[500, 0, 0]);
    let moved = run("x,h,1\ny,g,1\nz,h,9\n", &[500, 0, 0]);
    assert_eq!(marks(&[&monday, &moved]), ["g regrouped", "x continuing"]);
    let dropped = run("y,g,1\nz,h,9\n", &[0, 0]);
    assert_eq!(marks(&[&monday, &dropped]), ["g regrouped", "x removed"]);
    let reordered = run("z,h,9\ny,g,1\nx,g,1\n", &[0, 0, 0]);
    assert_eq!(marks(&[&monday, &reordered]), ["g cured", "x cured"]);

    // The catalogue changes while the holder is away.
    let catalogue = "cell,group,limit\nx,h,1\ny,g,1\nz,h,9\n";
    let away =
        night(catalogue, Disclosure::Alerts, [None, Some(&[0; 3]), Some(&[0; 3]), Some(&[0; 3])]);
    assert_eq!(marks(&[&monday, &away, &moved]), ["g regrouped", "x continuing"]);
}

#[test]
fn a_report_has_the_banks_own_position_and_says_why_a_net_is_blank() {
    let catalogue = "cell,group,limit\nx,g,10\ny,g,10\nz,h,1\n";
    let own: &[i128] = &[1500, -200, -30];
    let other: &[i128] = &[400, 0, 0];
    let tonight = night(catalogue, Disclosure::Groups, [own, other, other, other].map(Some));
    assert_eq!(
        report(&tonight, Some(own), None),
        "group,g,,1,,1,20.00,13.00,65.0,25.00,52.0,\n\
         cell,g,x,1,,,10.00,15.00,150.0,,,not-disclosed\n\
         group,h,,0,,1,1.00,-0.30,30.0,,,few-holders\n"
    );
    assert!(report(&tonight, None, None).starts_with("group,g,,1,,1,20.00,,,25.00,,\n"));
}

#[test]
fn a_breach_is_cured_only_if_nothing_else_explains_its_end() {
    let cells = |text: String| {
        let rows = text.lines().filter(|row| row.starts_with("cell"));
        rows.map(|row| row.split(',').skip(2).step_by(2).take(2).collect::<Vec<_>>().join(" "))
            .collect::<Vec<_>>()
    };
    let nil: &[i128] = &[0; 5];
    let level = Disclosure::Alerts;
    let monday = "cell,group,limit\nstays,g,1\nends,g,1\nraised,g,1\ngone,g,1\ncomes,g,1\n";
    let monday = night(monday, level, [nil, nil, nil, &[500, 500, 500, 500, 0]].map(Some));
    let tuesday = "cell,group,limit\nother,g,1\ncomes,g,1\nraised,g,9\nends,g,1\nstays,g,1\n";
    let all = night(tuesday, level, [nil, nil, nil, &[0, 500, 500, 0, 500]].map(Some));
    assert_eq!(
        cells(report(&all, None, Some(&monday))),
        ["comes new", "stays continuing", "raised limit-raised", "ends cured", "gone removed"]
    );
    let without_d = night(tuesday, level, [Some(nil), Some(nil), Some(nil), None]);
    assert_eq!(
        cells(report(&without_d, None, Some(&monday))),
        ["raised unconfirmed", "ends unconfirmed", "stays unconfirmed", "gone removed"]
    );
}

#[test]
fn a_group_may_have_a_limit_of_its_own() {
    let catalogue = "cell,group,limit,group_limit\nx,g,100,150\ny,g,100,150.00\n\
                     v,h,100,\nw,h,100,7\nz,k,100,\n";
    let (job, outcome) =
        night(catalogue, Disclosure::Alerts, [Some(&[9500, 9500, 0, 0, 9500]), None, None, None]);
    assert_eq!(job.params["group_limit"], [15_000, 700, 10_000]);
    assert_eq!(
        tabulate(&job, &outcome, &banks())[2].to_csv(),
        b"group,alert,concentrated\ng,1,1\nh,0,0\nk,0,1\n"
    );

    let read = |text: &str| read_catalogue(&Source::new("c", text), Disclosure::Alerts);
    let clash = read("cell,group,limit,group_limit\nx,g,1,5\ny,g,1,6\n").unwrap_err();
    assert!(clash.line == Some(3) && clash.cause.contains("line 2 gives another"), "{clash}");
    let table = Source::new("c", "cell,group,limit,group_limit\nx,g,1,5\ny,g,1,5\n");
    let adapted =
        read_job(&job.source.replace('\n', "\r\n"), &banks(), std::slice::from_ref(&table));
    assert_eq!(adapted, read_catalogue(&table, Disclosure::Alerts));
}

#[test]
fn a_workbook_keeps_text_as_text_and_loses_no_digit() {
    let catalogue = "cell,group,limit\n=1+1,g,0\n007,g,0\n";
    let book: &[i128] = &[-150, 8_000_000_000_000_001];
    let (job, outcome) = night(catalogue, Disclosure::Cells, [Some(book), None, None, None]);
    let banks = banks();
    let tables = tabulate(&job, &outcome, &banks);
    let bytes = to_xlsx(&[&tables[1], &tables[1]]).unwrap();
    let cells = Xlsx::new(Cursor::new(bytes)).unwrap().worksheet_range("cells (2)").unwrap();
    let rows: Vec<_> = cells.rows().map(|row| &row[..3]).collect();
    let text = |text: &str| Data::String(text.into());
    assert_eq!(rows[1], [text("=1+1"), Data::Float(1.), Data::Float(-1.5)]);
    assert_eq!(rows[2], [text("007"), Data::Float(1.), text("80000000000000.01")]);
}

/// The name and the change of each row.
fn changes(tonight: &Run, before: Option<&Run>) -> Vec<String> {
    let row = |row: &str| {
        let fields: Vec<_> = row.split(',').collect();
        format!("{}{} {}", fields[1], fields[2], fields[4])
    };
    report(tonight, None, before).lines().map(row).collect()
}

#[test]
fn a_breach_is_not_cured_by_a_filer_that_does_not_count() {
    // The filers, in the register's order, and those of them that count.
    let with = |register: &[&str], counted: &[&str], book: i128| {
        let catalogue = "cell,group,limit\nx,g,1\n";
        let (job, mut outcome) = night(catalogue, Disclosure::Alerts, [Some(&[book]); 4]);
        let filer =
            |(key, name): (u8, &&str)| Filer { name: (*name).into(), key: PublicKey([key; 32]) };
        let filers: Vec<_> = (1..).zip(register).map(filer).collect();
        let seat = |(position, name): (u32, &&str)| {
            let status = if counted.contains(name) { Status::Counted } else { Status::OutOfRange };
            (position, Seat { book: Digest::default(), count: 1, status })
        };
        outcome.list_seats((0..).zip(register).map(seat));
        (with_filers(job, Disclosure::Alerts, &filers), outcome)
    };
    let monday = with(&["fund", "idle"], &["fund"], 500);
    let after = |tonight: Run| changes(&tonight, Some(&monday));
    assert_eq!(after(with(&["idle", "fund"], &["fund"], 0)), ["g cured", "gx cured"]);
    let unconfirmed = ["g unconfirmed", "gx unconfirmed"];
    assert_eq!(after(with(&["idle", "fund"], &["idle"], 0)), unconfirmed);
    assert_eq!(after(with(&["idle"], &["idle"], 0)), unconfirmed);
    let (away, gone) = (with(&["idle", "fund"], &["idle"], 0), with(&["idle"], &["idle"], 0));
    assert_eq!(marks(&[&monday, &away, &away]), ["g unconfirmed", "x unconfirmed"]);
    // One that has left the register is not waited for.
    assert_eq!(marks(&[&monday, &away, &gone, &gone]), [""; 0]);
    assert_eq!(
        after(night("cell,group,limit\nx,g,1\n", Disclosure::Alerts, [Some(&[0]); 4])),
        unconfirmed
    );
}

#[test]
fn a_breach_is_not_cured_by_a_program_that_nets_the_filers_otherwise() {
    const TERM: &str = " + sum(held, filer)";
    // The alerts are those that this net would give, and the filer always counts.
    let with = |term: &str, net: i128| {
        let (job, mut outcome) = holding([0, 0, 0, net].map(Some));
        let seat = Seat { book: Digest::default(), count: 1, status: Status::Counted };
        outcome.list_seats([(0, seat)]);
        let fund = Filer { name: "fund".into(), key: PublicKey([1; 32]) };
        let mut job = with_filers(job, Disclosure::Alerts, &[fund]);
        job.source = job.source.replace(TERM, term);
        (job, outcome)
    };
    let twice = TERM.repeat(2);
    for (before, tonight) in [(TERM, ""), ("", TERM), (&twice, TERM)] {
        let marks = marks(&[&with(before, 500), &with(tonight, 0)]);
        assert_eq!(marks, ["g unconfirmed", "x unconfirmed"], "{before:?} to {tonight:?}");
    }
    for term in [TERM, ""] {
        assert_eq!(marks(&[&with(term, 500), &with(term, 0)]), ["g cured", "x cured"]);
    }
}

#[test]
fn a_suppressed_alert_is_neither_cured_nor_new() {
    let shown = || night("cell,group,limit\nx,g,1\n", Disclosure::Alerts, [Some(&[500]); 4]);
    let mut hidden = shown();
    hidden.1.outputs.iter_mut().for_each(|output| output.values.fill(None));
    assert_eq!(changes(&hidden, Some(&shown())), ["g unconfirmed", "gx unconfirmed"]);
    assert_eq!(changes(&hidden, None), ["g unconfirmed"]);
    assert_eq!(changes(&shown(), Some(&hidden)), ["g ", "gx "]);
    assert_eq!(marks(&[&shown(), &hidden, &hidden, &shown()]), ["g continuing", "x continuing"]);
}

#[test]
fn a_report_reads_no_limit_that_the_program_does_not() {
    for planted in [vec![], vec![99_999_900, 1]] {
        let catalogue = "cell,group,limit\nx,g,10\ny,h,10\n";
        let mut run = night(catalogue, Disclosure::Alerts, [Some(&[0, 0]); 4]);
        run.0.params.insert("group_limit".into(), planted);
        assert_eq!(report(&run, None, None).matches(",10.00,").count(), 2);
    }
}

#[test]
fn numbered_groups_have_no_report_whatever_labels_the_job_has() {
    let (mut job, _) = night("cell,group,limit\nx,g,10\ny,h,10\n", Disclosure::Alerts, [None; 4]);
    job.source = job.source.replace("axis group", "axis group = 2");
    job.axes.insert("group".into(), vec!["only".into()]);
    let outcome = compile(job.clone().into(), 4).unwrap().evaluate(&[None, None, None, None]);
    assert!(Night::new(&job, &outcome, &banks()).is_none());
}

#[test]
fn no_cure_is_recalled_from_a_night_whose_job_is_gone() {
    // The converter has noted that release 5 called the cell cured.
    let (breach, none) = (("g", Some("x"), Some(1000_i128), None::<()>), Vec::<()>::new);
    let saved = (Some("before"), vec![(breach, Change::Cured)], none(), (none(), none()), none());
    let recall = |(job, outcome): &Run| {
        let known = tidewater_base::codec::decode(&tidewater_base::codec::encode(&saved)).unwrap();
        let recalled = Night::new(job, outcome, &banks()).unwrap().recall(known);
        recalled.lines[0].change.unwrap()
    };
    let mut run = night("cell,group,limit\nx,g,10\n", Disclosure::Alerts, [Some(&[0]); 4]);
    assert_eq!(recall(&run), Change::Unconfirmed);
    // That release took a graded alert for none.
    run.1.outputs.iter_mut().find(|it| it.name == "cells.alert").unwrap().values[0] = Some(2);
    assert_eq!(recall(&run), Change::Continuing);
}

#[test]
fn a_comparison_has_no_quiet_line_and_one_of_release_6_loses_its_own() {
    let catalogue = "cell,group,limit\nq,quiet,10\nx,g,10\nr,rest,10\ny,h,10\n";
    let run = |book: &[i128]| night(catalogue, Disclosure::Alerts, [Some(book); 4]);
    let (before, tonight) = (run(&[0, 900, 0, 900]), run(&[0, 900, 0, 0]));
    let own = compare(&[&before, &tonight]);
    let labels = |it: &Comparison| Vec::from_iter(it.lines.iter().map(|it| it.label().to_owned()));
    assert_eq!(labels(&own), ["g", "h", "x", "y"]);
    assert_eq!(own.cures, [("0".into(), vec![1, 3])]);

    let banks = banks();
    let night = Night::new(&tonight.0, &tonight.1, &banks).unwrap();
    let mut saved = compare(&[&before, &tonight]);
    [0, 2].into_iter().for_each(|at| saved.lines.insert(at, night.line(Level::Group, at)));
    saved.cures[0].1 = vec![3, 5];
    for read in [night.restore(saved.changes("0".into()), Vec::new()), saved.trimmed()] {
        assert_eq!((labels(&read), read.cures), (labels(&own), own.cures.clone()));
    }
}

#[test]
fn many_lookups_of_positions_find_what_each_one_does() {
    let mut positions = Positions::default();
    let labels = Vec::from_iter((0..30_000).map(|at| format!("g{at}")));
    positions.extend(Level::Group, labels.iter().map(String::as_str).zip(0..).step_by(3));
    let mut find = positions.finder(Level::Group);
    for (label, at) in labels.iter().zip(0..) {
        assert_eq!(find(label), (at % 3 == 0).then_some(at));
    }
}

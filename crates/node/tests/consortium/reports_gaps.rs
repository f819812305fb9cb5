//! Reports of nights that leave something unknown.

use crate::{
    filers::{Market, NIGHT},
    harness::*,
};
use tidewater_node::api::*;
use tidewater_program::library::{Disclosure, clearing_source};

fn assert_notes(report: &Report, wanted: &str) {
    assert!(report.notes.iter().any(|note| note.contains(wanted)), "{:#?}", report.notes);
}

#[test]
fn a_filer_that_misses_the_night_cures_nothing() {
    let market = Market::open();
    market.file(0, 0, [0, 0, 90_000], false).unwrap();
    market.finish();
    let consortium = &market.consortium;
    market.approve("night-2", None);
    consortium.running().for_each(|bank| drop(bank.file("night-2", "")));
    consortium.finish("night-2");
    let report = |name| consortium.banks[0].client().report(name, &Selection::default()).unwrap();
    assert_notes(&report(NIGHT), "2 of the 3 filers were not counted");
    let tonight = report("night-2");
    assert_eq!(tonight.tally, Some(Tally { own: Some(0), unconfirmed: 2, ..Tally::default() }));
    assert_notes(&tonight, "The filer f0 counted in night-1 and not here");
    assert_notes(&tonight, "index of the banks' and filers' positions");
}

#[test]
fn a_suppressed_alert_is_not_within_its_limit() {
    let consortium = Consortium::found(4);
    let source = clearing_source(Disclosure::Alerts, false);
    let hide = |line: &str| match line.starts_with("output cells.alert") {
        true => format!("{} when sum(amount != 0, bank) >= 3\n", line.split('#').next().unwrap()),
        false => format!("{line}\n"),
    };
    let source = TextFile::new("job.tw", source.lines().map(hide).collect::<String>());
    let tables = vec![TextFile::new("catalogue.csv", CATALOGUE)];
    let program = Program::Custom { source, tables };
    for (name, rows) in [("night-1", "bolt-fx,10\n"), ("night-2", "acme-fx,1\n")] {
        consortium.night(&SessionRequest { program: program.clone(), ..clearing(name, "") }, rows);
    }
    let search = Selection { search: Some("acme".into()), ..Selection::default() };
    let report = consortium.banks[0].client().report("night-2", &search).unwrap();
    assert_eq!(report.tally.map(|tally| (tally.cured, tally.unconfirmed)), Some((1, 1)));
    assert_eq!(report.elsewhere.unwrap().cells_within_limit, 1);
    assert_notes(&report, "suppresses the alerts of 2 of the cells");
}

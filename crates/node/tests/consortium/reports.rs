//! The member's report.

use crate::harness::*;
use tidewater_node::{Config, api::*};
use tidewater_program::library::{Disclosure, clearing_source};

fn rows(bank: &Bank, session: &str, show: Show) -> String {
    let wanted = Selection { show: Some(show), ..Selection::default() };
    let csv = String::from_utf8(bank.client().report_csv(session, &wanted).unwrap()).unwrap();
    csv.split_once('\n').unwrap().1.to_owned()
}

#[test]
fn each_bank_gets_its_own_report_and_an_absent_bank_cures_nothing() {
    let mut consortium = Consortium::create(4);
    let wary = &consortium.banks[2].folder;
    wary.set_config(&Config { keep_positions: false, ..wary.config().unwrap() }).unwrap();
    consortium.banks.iter_mut().for_each(Bank::start);
    consortium.banks.iter().for_each(Bank::ready);
    assert_eq!(code(consortium.banks[0].client().overview("latest")), Code::NotYet);

    consortium.approve(&clearing("night-1", CATALOGUE));
    consortium.banks[0].file("night-1", "bolt-fx,999\n");
    for (bank, amount) in consortium.banks.iter().zip([4, -2, 1, 13]) {
        bank.revise("night-1", 2, &format!("bolt-fx,{amount}\n"));
    }
    consortium.finish("night-1");
    consortium.running().for_each(Bank::ready);
    let first = "group,bolt,,1,,1,10.00,4.00,40.0,16.00,25.0,\ncell,bolt,bolt-fx,1,,,10.00,4.00,40.0,16.00,25.0,\n";
    assert_eq!(rows(&consortium.banks[0], "latest", Show::Own), first);
    assert!(rows(&consortium.banks[1], "latest", Show::Own).contains("-2.00,20.0,16.00,-12.5"));
    let unknown = rows(&consortium.banks[2], "latest", Show::Own);
    assert!(unknown.starts_with("warning,unknown-positions,") && unknown.lines().count() == 1);

    consortium.approve(&clearing("night-2", CATALOGUE));
    consortium.banks[..3].iter().for_each(|bank| drop(bank.file("night-2", "acme-fx,34\n")));
    consortium.finish("night-2");
    consortium.banks[0].stop();
    consortium.banks[0].start();
    assert_eq!(rows(&consortium.banks[0], "night-1", Show::Own), first);
    consortium.running().for_each(Bank::ready);
    let report = consortium.banks[0].client().report("latest", &Selection::default()).unwrap();
    assert_eq!(report.missing_since_previous, ["bank-003"]);
    assert_eq!(
        report.tally,
        Some(Tally { cells: 1, own: Some(1), new: 1, unconfirmed: 2, ..Tally::default() })
    );
    let search = Selection { search: Some("BOLT".into()), offset: Some(1), ..Selection::default() };
    let found = consortium.banks[0].client().report("latest", &search).unwrap();
    assert_eq!((found.matching, found.rows.len()), (2, 1));

    let elsewhere = |text: &str| {
        let search = Selection { search: Some(text.into()), ..Selection::default() };
        consortium.banks[0].client().report("latest", &search).unwrap().elsewhere.unwrap()
    };
    assert_eq!(elsewhere("acme"), Elsewhere { other_rows: 1, cells_within_limit: 1 });
    assert_eq!(elsewhere("acme-rtes"), Elsewhere { other_rows: 0, cells_within_limit: 0 });
    for unknowing in &consortium.banks[2..] {
        let report = unknowing.client().report("latest", &Selection::default()).unwrap();
        assert_eq!(report.tally.unwrap().own, None);
    }

    let absent = consortium.banks[3].client();
    let report = absent.report("latest", &Selection::default()).unwrap();
    assert!(report.notes[0].starts_with("bank-003 was NOT counted"), "{:?}", report.notes);
    eventually("a metric says so", || {
        absent.metrics().unwrap().contains("\ntidewater_last_result_counted 0\n")
    });
}

#[test]
fn a_night_is_compared_with_the_previous_cutoff_of_its_prefix() {
    let consortium = Consortium::found(4);
    let client = consortium.banks[0].client();
    let night = |name: &str| {
        consortium.night(&clearing(name, CATALOGUE), "bolt-fx,5\n");
        client.report(name, &Selection::default()).unwrap()
    };
    let first = "n-2030-03-30-rerun";
    consortium.approve(&clearing(first, CATALOGUE));
    consortium.banks[..3].iter().for_each(|bank| drop(bank.file(first, "")));
    consortium.finish(first);
    let second = night("n-2030-04-01");
    assert_eq!(second.previous.as_deref(), Some(first));
    assert_eq!(second.joined_since_previous, ["bank-003"]);
    assert_eq!(night("n-2030-03-31").previous.as_deref(), Some(first));
    assert_eq!(night("one-off").previous, None);
    assert_eq!(night("n-2030-04-02").previous.as_deref(), Some("n-2030-04-01"));

    let mut consortium = consortium;
    crate::receipts_kept::lose_disk(&mut consortium.banks[0]);
    let again = consortium.banks[0].client().report("n-2030-04-01", &Selection::default()).unwrap();
    assert_eq!(again.previous.as_deref(), Some(first));
}

#[test]
fn other_programs_get_no_false_figures() {
    let consortium = Consortium::found(4);
    let report = |name: &str, source: String| {
        let source = TextFile::new("job.tw", source);
        let tables = vec![TextFile::new("catalogue.csv", CATALOGUE)];
        let program = Program::Custom { read: None, source, tables, readers: None };
        consortium.night(&SessionRequest { program, ..clearing(name, "") }, "bolt-fx,5\n");
        consortium.banks[0].client().report(name, &Selection::default()).unwrap()
    };
    let source = clearing_source(Disclosure::Cells, false);
    let converted = report("converted", source.replace("sum(amount, ", "sum(2 * amount, "));
    assert_eq!(converted.tally.map(|tally| (tally.cells, tally.own)), Some((1, None)));
    assert!(converted.rows.iter().all(|row| row.own.is_none() && row.share_percent.is_none()));
    assert!(converted.notes[0].contains("does not net the amounts as they are filed"));
    assert_eq!(report("renamed", source.replace("cells.alert", "cells.over")).tally, None);
}

#[test]
fn a_report_whose_positions_the_disk_has_damaged_says_so() {
    let mut consortium = Consortium::found(4);
    consortium.approve(&clearing("monday", CATALOGUE));
    let rows = |bank| if bank == 0 { "bolt-fx,7654321.23\n" } else { "bolt-fx,1\n" };
    (0..4).for_each(|bank| drop(consortium.banks[bank].file("monday", rows(bank))));
    consortium.finish("monday");
    let bank = &mut consortium.banks[0];
    let is_remade = |bank: &Bank| {
        let report = bank.client().report("monday", &Selection::default()).unwrap();
        report.notes.iter().any(|note| note.contains("damaged the bank's saved positions"))
    };
    assert!(!is_remade(bank));
    bank.stop();
    // Also in the book's copy, from which they would be taken again if it has yet to be erased.
    let position = tidewater_base::codec::encode(&765_432_123_i128);
    for pack in crate::archive::packs(bank) {
        let mut bytes = std::fs::read(&pack).unwrap();
        while let Some(at) = bytes.windows(position.len()).position(|it| it == position) {
            bytes[at + 1] ^= 1;
        }
        std::fs::write(pack, bytes).unwrap();
    }
    for _ in 0..2 {
        bank.start();
        assert!(is_remade(bank));
        bank.stop();
    }
}

#[test]
fn another_program_has_no_rows_to_save_and_its_axis_is_no_alert() {
    let consortium = Consortium::found(4);
    let source = "axis alert = 2  input x: integer in 0 .. 9
        output u.alert[alert]: integer = sum(x) > 10 * index(alert)";
    let program = Program::Custom {
        read: None,
        source: TextFile::new("side.tw", source),
        tables: vec![],
        readers: None,
    };
    consortium.approve(&SessionRequest { program, ..clearing("side", CATALOGUE) });
    for client in consortium.running().map(Bank::client) {
        let version = submit_bare(&client, "side", vec![1]).unwrap().version;
        client.wait_submission("side", version, WAIT).unwrap().receipt.unwrap();
    }
    consortium.finish("side");
    consortium.running().for_each(Bank::ready);
    let client = consortium.banks[0].client();
    let alerts = client.overview("side").unwrap().alerts;
    assert_eq!(Vec::from_iter(alerts.iter().map(|it| it.raised)), [1]);
    let problem = refusal(client.report_csv("latest", &Selection::default()));
    assert!(problem.message.contains("side is not the clearing job"), "{problem}");
}

#[test]
fn a_group_has_a_row_for_each_cell_that_the_bank_holds() {
    let consortium = Consortium::found(4);
    let catalogue = format!("{CATALOGUE}acme-credit,acme,1\n");
    consortium.night(&clearing("night", &catalogue), "acme-fx,40\nacme-rates,-1.50\nbolt-fx,1\n");
    let client = consortium.banks[0].client();
    let of = |group: &str| Selection { group: Some(group.into()), ..Selection::default() };
    assert_eq!(
        String::from_utf8(client.report_csv("night", &of("acme")).unwrap())
            .unwrap()
            .split_once('\n')
            .unwrap()
            .1,
        "group,acme,,1,,0,151.00,38.50,25.5,154.00,25.0,\n\
         cell,acme,acme-fx,1,,,100.00,40.00,40.0,160.00,25.0,\n\
         cell,acme,acme-rates,0,,,50.00,-1.50,3.0,-6.00,25.0,\n"
    );
    assert_eq!(client.report("night", &of("bolt")).unwrap().matching, 2);
    assert!(refusal(client.report("night", &of("acm"))).message.contains("no group named \"acm\""));
}

#[test]
fn a_trend_follows_a_cell_through_the_nights_on_which_it_was_within_its_limit() {
    let consortium = Consortium::found(4);
    for (night, amount) in [1, 2, 3, 1, 2].iter().enumerate() {
        consortium
            .night(&clearing(&format!("n-{night}"), CATALOGUE), &format!("bolt-fx,{amount}\n"));
    }
    consortium.night(&clearing("other", CATALOGUE), "");
    let client = consortium.banks[0].client();
    let trend = |nights, limit| Selection { nights: Some(nights), limit, ..Selection::default() };
    let report = client.report("n-4", &trend(4, None)).unwrap();
    let cell = |night: &Report| {
        let ReportRow { own, breach, change, .. } = &night.rows[1];
        format!("{} {} {breach} {}", night.summary.name, own.as_ref().unwrap(), word(change))
    };
    assert_eq!(
        Vec::from_iter([&report].into_iter().chain(&report.earlier).map(cell)),
        ["n-4 2.00 false ", "n-3 1.00 false cured", "n-2 3.00 true new", "n-1 2.00 false "]
    );
    assert_eq!(report.matching, 2);
    let csv = String::from_utf8(client.report_csv("n-4", &trend(30, Some(1))).unwrap()).unwrap();
    let nights = Vec::from_iter(csv.lines().map(|row| row.split(',').next().unwrap()));
    assert_eq!(nights, ["night", "n-4", "n-3", "n-2", "n-1", "n-0"]);
    for nights in [0, MAX_NIGHTS + 1] {
        assert_eq!(code(client.report("n-4", &trend(nights, None))), Code::Invalid);
    }
}

#[test]
fn a_new_disk_finds_the_breaches_that_are_still_unconfirmed() {
    let mut consortium = Consortium::found(4);
    consortium.night(&clearing("night-1", CATALOGUE), "bolt-fx,3\n");
    consortium.banks[3].stop();
    for name in ["night-2", "night-3", "night-4"] {
        consortium.night(&clearing(name, CATALOGUE), "bolt-fx,3\n");
    }
    let bank = &mut consortium.banks[3];
    std::fs::remove_dir_all(bank.folder.data_path()).unwrap();
    bank.start();
    bank.ready();
    let report = bank.client().report("night-4", &Selection::default()).unwrap();
    assert_eq!(report.tally.map(|tally| (tally.unconfirmed, tally.cured)), Some((2, 0)));
}

#[test]
fn readers_that_wait_together_share_a_report_only_with_those_of_the_same_right() {
    const CELLS: usize = 2000;
    let consortium = Consortium::found(4);
    let each = |row: &str| String::from_iter((0..CELLS).map(|cell| format!("c{cell},{row}\n")));
    let catalogue = format!("cell,group,limit\n{}", each("g,99"));
    consortium.night(&clearing("night", &catalogue), &each("1"));
    let owner = consortium.banks[0].client();
    let grant = Grant { name: "analyst".into(), rights: [Right::Read].into() };
    let token = owner.clone().with_token(&owner.new_token(&grant).unwrap().token);
    // So many rows are too long to be left to one connection.
    let wanted =
        Selection { show: Some(Show::All), search: Some("c".into()), ..Default::default() };
    std::thread::scope(|scope| {
        for (client, own) in [(&owner, Some("1.00")), (&token, None)].repeat(16) {
            let wanted = &wanted;
            scope.spawn(move || {
                let rows = client.report("night", wanted).unwrap().rows;
                assert_eq!(rows.iter().filter(|row| row.own.as_deref() == own).count(), CELLS);
            });
        }
    });
}

//! The records of upgraded banks, and of banks that have left. `tests/processes/test_recovery.py` has the rest.

use crate::{
    harness::*,
    receipts_kept::{lose_disk, receipt},
    upgrade,
};
use std::collections::BTreeMap;
use tidewater_folder::RecoverySecrets;
use tidewater_node::api::{Code, RecordKind, Selection, Show};
use tidewater_protocol::Receipt;

/// What `tidewater recover` does.
fn recover(bank: &Bank) {
    let secrets = RecoverySecrets::read(&bank.folder.recovery_secret_path()).unwrap();
    let client = bank.client();
    eventually("the records", || client.records().is_ok());
    for record in client.records().unwrap() {
        let opened = secrets.open(&client.record(&record.id).unwrap()).unwrap();
        client.restore_record(&opened).unwrap();
    }
}

/// All that the node gives of its bank's own, by what it is.
fn own(bank: &Bank) -> BTreeMap<String, String> {
    let client = bank.client();
    let mut own = BTreeMap::new();
    for night in upgrade::names(bank) {
        let all = Selection { show: Some(Show::All), ..Selection::default() };
        let rows = client.report(&night, &all).map(|report| report.rows).unwrap_or_default();
        let positions =
            Vec::from_iter(rows.into_iter().filter_map(|it| Some((it.group, it.cell, it.own?))));
        let parts = [
            ("positions", (!positions.is_empty()).then(|| format!("{positions:?}"))),
            (
                "rows",
                client.table_csv(&night, "own").ok().map(|csv| String::from_utf8(csv).unwrap()),
            ),
            ("proof", client.book_proof(&night).ok().map(|proof| proof.salt.to_string())),
            ("receipt", receipt(bank, &night).map(|it| format!("{:?}", it.statement))),
        ];
        own.extend(
            parts.into_iter().filter_map(|(part, it)| Some((format!("{part} of {night}"), it?))),
        );
    }
    for order in client.schedules().unwrap_or_default() {
        own.insert(format!("order {}", order.timetable.prefix), format!("{:?}", order.timetable));
    }
    own
}

/// Birch's key of the first nights is gone.
fn outlasts_a_lost_disk_after_the_upgrade(case: &str, parts: &[&str]) {
    let mut consortium = upgrade::unpack(case);
    upgrade::upgrade_with_dogwood_last(&mut consortium);
    consortium.night(&clearing("meanwhile", CATALOGUE), "acme-fx,1\n");
    let mut before = own(&consortium.banks[1]);
    // An order from before the fourth release stands only once it is set again.
    before.retain(|part, _| !part.starts_with("order") || case.starts_with("fourth"));
    assert!(parts.iter().all(|part| before.contains_key(*part)), "{:?}", before.keys());

    let bank = &mut consortium.banks[1];
    lose_disk(bank);
    assert!(parts.iter().all(|part| !own(bank).contains_key(*part)));
    recover(bank);
    assert_eq!(own(bank), before);
}

#[test]
fn the_upgrade_seals_what_the_fourth_release_stored() {
    let parts = ["positions of monday", "proof of monday", "rows of tuesday", "order nightly"];
    outlasts_a_lost_disk_after_the_upgrade("fourth-settled", &parts);
}

#[test]
fn the_upgrade_seals_private_outputs_that_the_first_release_kept_no_opening_for() {
    outlasts_a_lost_disk_after_the_upgrade("settled", &["rows of tuesday"]);
}

#[test]
fn a_bank_that_lost_its_disk_before_the_switch_gets_the_fourth_releases_receipts_back() {
    let mut consortium = upgrade::unpack("fourth-settled");
    let recorded = upgrade::recorded(&consortium.banks[3]);
    let old: serde_json::Value =
        serde_json::from_str(&recorded["/v1/sessions/monday/submissions"]).unwrap();
    upgrade::start(&mut consortium, &[0, 1, 2]);
    lose_disk(&mut consortium.banks[3]);
    let back = receipt(&consortium.banks[3], "monday").expect("a copy has come");
    let old: Receipt = serde_json::from_value(old[0]["receipt"].clone()).unwrap();
    assert_eq!(back, old);
}

#[test]
fn a_bank_that_has_left_recovers_from_those_that_stay() {
    let mut consortium = Consortium::found(4);
    consortium.night(&clearing("monday", CATALOGUE), "acme-fx,70\n");
    let before = own(&consortium.banks[3]);
    let mut leaver = Bank { folder: consortium.banks[3].folder.clone(), node: None };
    consortium.banks[3].stop();
    consortium.replace(3, "elm");
    std::fs::remove_dir_all(leaver.folder.data_path()).unwrap();
    leaver.start();
    eventually("the result", || leaver.client().table_csv("monday", "cells").is_ok());
    recover(&leaver);
    assert_eq!(own(&leaver), before);
}

#[test]
fn only_the_owner_reads_records_or_puts_one_back_and_junk_is_refused() {
    let consortium = Consortium::found(4);
    let bank = &consortium.banks[0];
    let token = bank.client().with_token(&bank.folder.token().unwrap());
    assert_eq!([code(token.records()), code(token.restore_record(b"x"))], [Code::Forbidden; 2]);
    assert_eq!(code(bank.client().restore_record(b"junk")), Code::Invalid);
    assert_eq!(code(bank.client().record(&"00".repeat(32))), Code::NotFound);
}

#[test]
fn an_order_whose_record_finds_no_room_is_refused() {
    let mut consortium = Consortium::create(4);
    for bank in &mut consortium.banks {
        let mut hooks = tidewater_node::Hooks::default();
        hooks.limits.tuning.record_bytes = 32 << 10;
        bank.start_with(hooks);
    }
    consortium.banks.iter().for_each(Bank::ready);
    let client = consortium.banks[0].client();
    let order = crate::orders::order(tidewater_clock::unix().as_secs() + 7200, CATALOGUE, None);
    assert!(refusal(client.set_schedule(&order)).message.contains("no room"));
    assert!(client.schedules().unwrap().is_empty());
}

#[test]
fn a_long_catalogues_records_have_only_the_breached_groups_and_show_nothing_of_a_book() {
    let mut consortium = Consortium::create(4);
    consortium.banks.iter_mut().for_each(Bank::start);
    consortium.banks.iter().for_each(Bank::ready);
    let rows = String::from_iter((0..4097).map(|firm| format!("cell-{firm},firm-{firm},10\n")));
    consortium.approve(&clearing("register", &format!("cell,group,limit\n{rows}")));
    let many = String::from_iter((100..4097).map(|firm| format!("cell-{firm},1\n")));
    let books = [many.as_str(), "cell-7,50\ncell-8,2\n", "cell-7,1\n", "cell-9,1\n"];
    for (bank, book) in consortium.banks.iter().zip(books) {
        bank.file("register", book);
    }
    consortium.finish("register");

    let lengths = |bank: &Bank| {
        let client = bank.client();
        let records = client.records().unwrap_or_default().into_iter();
        let of_positions = records.filter(|record| record.kind == RecordKind::Positions);
        let mut lengths =
            Vec::from_iter(of_positions.map(|record| client.record(&record.id).unwrap().len()));
        lengths.sort_unstable();
        lengths
    };
    eventually("the positions' records", || {
        consortium.banks.iter().all(|bank| lengths(bank).len() == 2)
    });
    let all = Vec::from_iter(consortium.banks.iter().flat_map(lengths));
    assert!(all.iter().all(|length| *length < 4097), "a byte or more for each group: {all:?}");

    // A further night's receipt shows that the peers have had the time to store them.
    consortium.night(&clearing("meanwhile", CATALOGUE), "acme-fx,1\n");
    let bank = &mut consortium.banks[1];
    lose_disk(bank);
    recover(bank);
    let position_in = |firm: &str| {
        let wanted =
            Selection { show: Some(Show::All), search: Some(firm.into()), ..Selection::default() };
        let rows = bank.client().report("register", &wanted).unwrap().rows;
        rows.into_iter().find(|row| row.group == firm && row.cell.is_none()).unwrap().own
    };
    assert_eq!(["firm-7", "firm-8"].map(position_in), [Some("50.00".to_owned()), None]);
}

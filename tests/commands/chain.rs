//! An auditor checks many nights at once, across changes of roster.

use crate::desk::{BANKS, Desk};
use serde_json::json;
use std::fs;

fn night(desk: &Desk, name: &str) {
    desk.each(&format!("approve {name} --catalogue catalogue.csv --yes"));
    desk.each(&format!("submit {name} book.csv --timeout 60"));
    desk.vote(&format!("cutoff {name}"));
    desk.ok(&format!("-C a result {name} --wait --timeout 60 --out quarter/{name}"));
}

/// Rotates b's key.
fn hand_over(desk: &Desk, roster: &str) {
    desk.ok("-C b rotate-key");
    desk.ok(&format!("-C a roster change --replace b/card.json --out {roster}"));
    let fingerprint = desk.ok(&format!("roster fingerprint {roster}"));
    desk.vote(&format!("roster approve {roster} --fingerprint {fingerprint}"));
    desk.each(&format!("roster wait {roster} --timeout 60"));
}

#[test]
fn every_gap_and_altered_table_in_a_quarter_is_found() {
    let desk = Desk::running();
    ["n1", "n2", "n3"].iter().for_each(|name| night(&desk, name));
    desk.ok("-C c rotate-key");
    desk.ok("-C a roster change --replace c/card.json --out rival.json");
    hand_over(&desk, "idle.json");
    hand_over(&desk, "third.json");
    ["n4", "n5"].iter().for_each(|name| night(&desk, name));
    hand_over(&desk, "fourth.json");
    night(&desk, "n6");
    assert!(desk.ok("-C a roster wait idle.json --timeout 5").contains("has passed"));
    desk.fails("-C a roster wait rival.json --timeout 5", 4, "will never serve");

    desk.ok("-C a roster history --out history.json");
    let verify = "verify --roster roster.json --history history.json --chain";
    let whole = desk.json(&format!("{verify} quarter quarter/n2/certificate.json"));
    assert_eq!(whole["sessions"], json!(["n1", "n2", "n3", "n4", "n5", "n6"]));
    desk.ok("-C a verify --chain quarter/n4 quarter/n3");
    // Nothing vouches for a succession into the first roster, so it makes no result late.
    let mut forged: serde_json::Value = serde_json::from_str(&desk.read("history.json")).unwrap();
    forged[0]["succession"] = forged[1]["succession"].clone();
    forged[0]["succession"]["statement"]["last"] = forged[1]["roster"]["predecessor"].clone();
    desk.write("forged.json", &forged.to_string());
    let first = desk.json("verify quarter/n1 --roster roster.json --history forged.json");
    assert_eq!(first["late"], false);
    for (nights, fault) in [
        (["n1", "n3"], "1 result is missing between n1"),
        (["n2", "n4"], "did not end with n2"),
        (["n3", "n5"], "the first 1 of roster"),
        (["n3", "n6"], "a whole roster's results are missing"),
    ] {
        let paths = nights.map(|night| format!("quarter/{night}")).join(" ");
        desk.fails(&format!("{verify} {paths}"), 6, fault);
    }
    fs::copy(desk.path("book.csv"), desk.path("quarter/n5/cells.csv")).unwrap();
    desk.fails(&format!("{verify} quarter"), 6, "cells.csv differs");
}

#[test]
fn an_abandoned_night_is_saved_and_keeps_the_chain_whole() {
    let mut desk = Desk::running();
    night(&desk, "before");
    desk.each("approve stuck --catalogue catalogue.csv --yes");
    desk.each("submit stuck book.csv --timeout 60");
    for mut node in std::mem::take(&mut desk.nodes) {
        node.kill().and_then(|()| node.wait()).unwrap();
    }
    for bank in BANKS {
        let path = format!("{bank}/node.toml");
        let settings = desk.read(&path).replace("hold = []", "");
        desk.write(&path, &format!("hold = [\"stuck\"]\n{settings}"));
        desk.start(bank, "roster.json");
    }
    desk.each("status --wait --timeout 60");
    desk.vote("cutoff stuck");
    desk.each("watch stuck --until evaluating --timeout 60");
    desk.vote("abandon stuck");
    desk.fails("-C a result stuck --wait --timeout 60 --out quarter/stuck", 4, "abandoned");
    desk.fails("-C a receipt stuck", 4, "no book counts");
    desk.fails("-C a submit stuck book.csv", 4, "no book counts");
    desk.ok("-C a result before --out tonight");
    desk.write("tonight/book.csv", "the user's own\n");
    desk.fails("-C a result stuck --out tonight", 4, "the certificate is saved");
    assert_eq!(desk.list("tonight"), ["book.csv", "certificate.json", "evidence.json"]);
    assert!(desk.ok("-C a verify quarter/stuck").contains("was abandoned"));
    night(&desk, "after");
    assert_eq!(desk.json("-C a verify --chain quarter")["abandoned"], json!(["stuck"]));
    desk.write("quarter/stuck/cells.csv", "invented\n");
    desk.fails("-C a verify quarter/stuck", 6, "has no tables");
}

#[test]
fn the_folder_of_a_discarded_result_verifies_and_keeps_the_chain_whole() {
    let mut desk = Desk::running();
    night(&desk, "old");
    let mut node = desk.nodes.remove(0);
    node.kill().and_then(|()| node.wait()).unwrap();
    desk.write("a/node.toml", &format!("keep_results = \"1s\"\n{}", desk.read("a/node.toml")));
    desk.start("a", "roster.json");
    desk.each("status --wait --timeout 60");
    desk.each("approve new --catalogue catalogue.csv --yes");
    desk.each("submit new book.csv --timeout 60");
    desk.vote("cutoff new");
    desk.ok("-C b result new --wait --timeout 60 --out kept/new");
    desk.eventually("-C a result old", |code, _| code == Some(4));
    desk.fails("-C a result old --out kept/old", 4, "the certificate is saved");
    desk.ok("-C a receipt old --out kept/old/receipt.json");
    assert_eq!(desk.list("kept/old"), ["certificate.json", "receipt.json"]);
    assert!(desk.ok("-C a verify kept/old").contains("No table was checked"));
    desk.ok("-C a verify --chain kept");
    desk.write("kept/old/cells.csv", "invented\n");
    desk.fails("-C a verify kept/old", 6, "nothing vouches for cells.csv");
    desk.fails("-C a verify kept/old --certified-only", 6, "nothing vouches for cells.csv");
}

#[test]
fn a_folder_verifies_with_any_quorums_certificate_of_its_result() {
    let desk = Desk::running();
    night(&desk, "n1");
    night(&desk, "n2");
    for bank in BANKS {
        desk.ok(&format!("-C {bank} result n1 --wait --timeout 60 --out {bank}-n1"));
        desk.write(
            "quarter/n1/certificate.json",
            &desk.read(&format!("{bank}-n1/certificate.json")),
        );
        desk.ok("-C a verify quarter/n1");
    }
    let read = |path| serde_json::from_str::<serde_json::Value>(&desk.read(path)).unwrap();
    let (mut forged, other) = (read("a-n1/certificate.json"), read("quarter/n2/certificate.json"));
    // The banks may all have had one quorum's. Its signatures in another order differ for sure.
    forged["signatures"].as_array_mut().unwrap().reverse();
    desk.write("quarter/n1/certificate.json", &forged.to_string());
    desk.ok("-C a verify quarter/n1");
    forged["signatures"] = other["signatures"].clone();
    for wrong in [forged, other] {
        desk.write("quarter/n1/certificate.json", &wrong.to_string());
        desk.fails("-C a verify quarter/n1", 6, "certificate.json is not");
    }
}

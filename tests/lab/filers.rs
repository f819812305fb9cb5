//! Nights with filers.

use crate::support::Scratch;
use serde_json::json;

#[test]
fn honest_filers_count_beside_cheats_and_a_lying_carrier() {
    let scratch = Scratch::new();
    scratch.succeed("lab generate in --banks 4 --cells 250 --filers 12 --seed 1");
    let scenario = json!({
        "faults": [{"bank": 3, "kind": "lying", "how": "lying-carrier"}],
        "filers": [
            {"name": "f0001", "how": "out-of-range"},
            {"name": "f0002", "how": "inconsistent-dealing"},
            {"name": "f0003", "how": "absent"},
        ],
    });
    scratch.write("scenario.json", scenario);
    scratch.succeed("lab night in --scenario scenario.json --out out");
    let report = scratch.report();
    let statuses = scratch.read("out/bank-000/filers.csv");
    assert!(report["exact"] == true && report["filers"] == 12, "{report}");
    assert!(report["filers_counted"].as_u64() >= Some(9) && report["filer_receipt_s_max"].is_f64());
    assert_eq!(report["honest_filers_struck_or_exposed"], 0);
    assert!(statuses.starts_with("filer,status\nf0000,counted\nf0001,"), "{statuses}");
}

#[test]
fn filers_that_come_once_the_stock_is_full_all_count() {
    let scratch = Scratch::new();
    scratch.write("scenario.json", json!({ "filers_after_stock": true }));
    scratch.succeed(
        "lab night --generate 250 --banks 4 --filers 12 --scenario scenario.json --out out",
    );
    let report = scratch.report();
    assert!(report["exact"] == true && report["filers_counted"] == 12, "{report}");
}

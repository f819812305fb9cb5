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

/// Among sixteen members a book of this length is encrypted.
#[test]
fn encrypted_books_count_while_t_members_withhold_strips_and_rows() {
    let scratch = Scratch::new();
    let liar = |bank| json!({"bank": bank, "kind": "lying", "how": "starved-strips"});
    let scenario = json!({
        "faults": Vec::from_iter((11..16).map(liar)),
        "filers": [{"name": "f0001", "how": "other-book"}],
    });
    scratch.write("scenario.json", scenario);
    scratch.succeed(
        "lab night --generate 20000 --banks 16 --filers 16 --scenario scenario.json --out out",
    );
    let report = scratch.report();
    assert!(report["exact"] == true && report["filers_counted"] == 15, "{report}");
    assert_eq!(report["honest_filers_struck_or_exposed"], 0);
}

#[test]
fn no_false_proof_counts_and_every_true_one_does_whatever_a_member_does_with_slips() {
    for how in ["withheld-slips", "garbled-slips", "slandered-slips"] {
        let scratch = Scratch::new();
        let scenario = json!({
            "faults": [{"bank": 3, "kind": "lying", "how": how}],
            "filers": [
                {"name": "f0003", "how": "out-of-range", "over_by": "0.01"},
                {"name": "f0001", "how": "other-book"},
                {"name": "f0002", "how": "bad-slips"},
            ],
        });
        scratch.write("scenario.json", scenario);
        scratch.succeed(
            "lab night --generate 250 --banks 4 --filers 8 --scenario scenario.json --out out",
        );
        let (report, statuses) = (scratch.report(), scratch.read("out/bank-000/filers.csv"));
        assert!(report["exact"] == true && report["faults"][0]["fired"] == true, "{report}");
        assert_eq!(report["honest_filers_struck_or_exposed"], 0);
        assert!(statuses.contains("f0001,absent\nf0002,absent\nf0003,absent\n"), "{statuses}");
        assert_eq!(report["filers_counted"], 5, "{how}");
    }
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

#[test]
fn filers_come_at_their_times_over_their_links_and_correct_their_drafts() {
    let scratch = Scratch::new();
    scratch.succeed("lab generate in --banks 4 --cells 250 --filers 5 --seed 1");
    scratch.write("in/filers/drafts/f0000.csv", "cell,amount\nc000001,123.45\n");
    let far = Vec::from_iter((0..4).map(|bank| json!({"bank": bank, "delay_ms": 20})));
    let filers = json!([
        {"name": "f0001", "arrives_s": 8, "mbit_s": 1},
        {"name": "f0002", "how": "out-of-range", "over_by": "0.01"},
        {"name": "f0003", "how": "out-of-range", "arrives_s": 86_400},
    ]);
    scratch.write("scenario.json", json!({ "banks": far, "filers": filers }));
    scratch.succeed("lab night in --disclose cells --scenario scenario.json --out out");
    let report = scratch.report();
    let figure = |key: &str| report[key].as_f64().unwrap();
    assert!(report["exact"] == true && report["filers_counted"] == 3, "{report}");
    let upload_s = figure("filer_packet_bytes_max") * 8e-6;
    assert!(upload_s > 0.1 && figure("filer_receipt_s_max") > upload_s, "{report}");
    assert!(figure("total_s") > 8.0 + upload_s, "{report}");

    scratch.write("in/filers/drafts/f0000.csv", "cell,amount\nunknown,1\n");
    assert!(scratch.fail("lab night in --out out2").contains("drafts/f0000.csv"));
}

#[test]
fn a_rush_is_exact_and_reports_its_waits() {
    let scratch = Scratch::new();
    scratch.succeed("lab night --generate 250 --banks 4 --filers 50 --rush 5 --out out");
    let report = scratch.report();
    assert!(report["exact"] == true && report["filers_counted"] == 50, "{report}");
    let waits = ["p50", "p99", "max"].map(|it| report[format!("filer_receipt_s_{it}")].as_f64());
    assert!(waits[0] > Some(0.0) && waits.is_sorted(), "{report}");
    assert!(report["filer_steps_s_mean"][3].as_f64() > Some(0.0), "{report}");
    assert!(report["filers_per_s_peak"].as_f64() > Some(0.0), "{report}");
}

#[test]
fn a_steep_rush_is_dealt_ahead_and_its_waits_include_the_dealing() {
    let scratch = Scratch::new();
    scratch.succeed("lab night --generate 250 --banks 4 --filers 120 --rush 1 --out out");
    let report = scratch.report();
    assert!(report["filers_counted"] == 120 && report["filers_dealt_ahead"] == 120, "{report}");
    assert!(report["rush_at_s"].as_f64() > report["stock_full_s"].as_f64(), "{report}");
    assert!(report["filer_steps_s_mean"][1].as_f64() > Some(0.0), "{report}");
}

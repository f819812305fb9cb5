//! Every kind of fault, at every moment. The lab fails a run whose results are not exact.

use crate::support::{Scratch, failed, wait_until};
use serde_json::{Value, json};
use std::{fs, process::Command};

/// Runs a night under a scenario, all of whose faults must fire. The default disclosure level has
/// comparisons, and so needs stock and many openings.
fn night(banks: usize, scenario: Value) -> Scratch {
    let scratch = Scratch::with_books(banks);
    run(&scratch, scenario);
    scratch
}

fn run(scratch: &Scratch, scenario: Value) {
    scratch.write("scenario.json", scenario);
    scratch.succeed("lab night in --out out --scenario scenario.json --patience-s 60");
    let report = scratch.report();
    for fault in ["faults", "outages"].iter().flat_map(|key| report[key].as_array().unwrap()) {
        assert_eq!(fault["fired"], true, "{fault}");
    }
}

#[test]
fn a_crash_never_loses_a_receipted_book() {
    let scratch = Scratch::with_books(7);
    for (moments, expected) in [
        (["start", "accepted"], [Some("absent"), Some("counted")]),
        (["submitting", "cutoff"], [None, Some("counted")]),
        (["preprocessing", "evaluation"], [None, Some("counted")]),
    ] {
        let crash = |bank: usize| json!({"bank": bank, "kind": "crashed", "when": moments[bank]});
        run(&scratch, json!({"faults": [crash(0), crash(1)]}));
        for (bank, expected) in expected.into_iter().enumerate() {
            assert!(expected.is_none_or(|status| scratch.status(bank, 6) == status), "{moments:?}");
            assert!(!scratch.path(&format!("out/bank-00{bank}")).exists());
        }
    }
}

/// With one bank dead, the night cannot finish without the restarted one.
fn a_restarted_bank_is_useful_again(when: &str) {
    let restart = json!({"bank": 1, "kind": "restarted", "when": when, "down_s": 0.5});
    let scratch = night(4, json!({"faults": [{"bank": 0, "kind": "crashed"}, restart]}));
    assert_eq!(scratch.status(1, 1), "counted");
}

#[test]
fn a_restart_in_preprocessing_costs_only_time() {
    a_restarted_bank_is_useful_again("preprocessing");
}

#[test]
fn a_restart_with_a_book_half_dealt_costs_only_time() {
    a_restarted_bank_is_useful_again("submitting");
}

#[test]
fn a_restart_in_mid_evaluation_costs_only_time() {
    a_restarted_bank_is_useful_again("evaluation");
}

#[test]
fn all_banks_restart_at_once_and_again() {
    let restart = |bank| json!({"bank": bank, "kind": "restarted", "when": "evaluation", "down_s": 0.3, "times": 2});
    let scratch = night(4, json!({"faults": (0..4).map(restart).collect::<Vec<_>>()}));
    assert!((0..4).all(|bank| scratch.status(bank, bank) == "counted"));
}

#[test]
fn old_and_empty_disks_catch_up() {
    let restart =
        |bank, disk, when| json!({"bank": bank, "kind": "restarted", "disk": disk, "when": when});
    let scratch = Scratch::with_books(7);
    for [old, empty] in [["evaluation", "accepted"], ["accepted", "output"]] {
        run(&scratch, json!({"faults": [restart(1, "old", old), restart(2, "empty", empty)]}));
        assert_eq!([scratch.status(1, 1), scratch.status(2, 2)], ["counted"; 2]);
    }
}

#[test]
fn slow_banks_do_not_hold_up_the_others() {
    let faults = json!([
        {"bank": 1, "kind": "slow", "when": "evaluation", "pause_s": 5},
        {"bank": 2, "kind": "slow", "when": "preprocessing", "extra_delay_ms": 30, "mbit_s": 50},
    ]);
    let report = night(7, json!({"faults": faults})).report();
    let seconds = |value: &Value| value.as_f64().unwrap();
    let resumed_s = seconds(&report["faults"][0]["at_s"]) + 5.0;
    assert!(
        seconds(&report["nights"][0]["nodes"][1]["delivered_s"]) >= resumed_s - 0.01,
        "{report}"
    );
    assert!(seconds(&report["total_s"]) < resumed_s, "{report}");
}

#[test]
fn the_labs_own_wait_and_a_restart_are_timed_apart() {
    let faults = json!([
        {"bank": 1, "kind": "late", "when": "accepted", "after_s": 10},
        {"bank": 2, "kind": "restarted", "when": "evaluation", "down_s": 0.5},
    ]);
    let report = night(7, json!({"faults": faults})).report();
    let seconds = |value: &Value| value.as_f64().unwrap();
    let milestones = report["milestones"].as_array().unwrap();
    let names: Vec<_> = milestones.iter().map(|it| it["name"].as_str().unwrap()).collect();
    assert_eq!(names, ["open", "filed", "stocked", "cutoff", "sealed", "computed", "delivered"]);
    let [filed, stocked, cutoff] = [1, 2, 3].map(|index| seconds(&milestones[index]["last_s"]));
    let waited = seconds(&report["lab_wait_s"]);
    assert!((cutoff - filed.max(stocked) - waited).abs() < 0.01, "{report}");
    assert!(seconds(&report["lab_waits"]["faulted_banks_s"]) > 0.9 * waited, "{report}");
    let phases = report["phases"].as_array().unwrap();
    let filing = phases.iter().find(|it| it["name"] == "filed").unwrap();
    assert!(seconds(&filing["last_s"]) - seconds(&filing["half_s"]) > 5.0, "{filing}");
    assert!(seconds(&filing["percent"]["books"]) > 0.0, "{filing}");
    let back_s = seconds(&report["faults"][1]["at_s"]) + 0.5;
    let nodes = report["nights"][0]["nodes"].as_array().unwrap();
    let first_s = nodes.iter().map(|node| seconds(&node["delivered_s"])).fold(f64::MAX, f64::min);
    let away_s = seconds(&nodes[2]["delivered_s"]) - back_s.max(first_s);
    assert!(
        (0.0..=away_s + 0.01).contains(&seconds(&report["restart_to_result_s_max"])),
        "{report}"
    );
}

#[test]
fn a_late_bank_counts_until_the_cut_off() {
    let late = |bank, when| json!({"bank": bank, "kind": "late", "when": when});
    let scratch = night(4, json!({"faults": [late(1, "accepted"), late(2, "evaluation")]}));
    assert_eq!([scratch.status(1, 2), scratch.status(2, 2)], ["counted", "absent"]);
}

#[test]
fn a_delayed_fault_still_strikes_within_a_short_night() {
    let crash = json!({"bank": 3, "kind": "crashed", "when": "evaluation", "after_s": 3600});
    assert!(night(4, json!({"faults": [crash]})).report()["total_s"].as_f64().unwrap() < 3600.0);
}

#[test]
fn an_outage_of_more_than_t_stalls_the_night_until_it_ends() {
    let report =
        night(4, json!({"outages": [{"banks": [1, 2], "when": "evaluation", "down_s": 2}]}))
            .report();
    assert!(report["after_cutoff_s"].as_f64().unwrap() > 2.0, "{report}");
}

#[test]
fn links_are_delayed_and_lossy_as_the_scenario_says() {
    let link = |bank| json!({"bank": bank, "delay_ms": 25, "loss_percent": 2, "mbit_s": 100});
    let report =
        night(4, json!({"mtu": 1500, "banks": (0..4).map(link).collect::<Vec<_>>()})).report();
    // The cut-off has to be agreed, and the comparisons take several openings in a row.
    assert!(report["after_cutoff_s"].as_f64().unwrap() > 0.25, "{report}");
}

/// The honest banks are slower than the liar, so what it sends is what arrives first.
fn lie(how: &str) -> (Value, String) {
    let links: Vec<_> = (1..4).map(|bank| json!({"bank": bank, "delay_ms": 5})).collect();
    let scratch =
        night(4, json!({"banks": links, "faults": [{"bank": 0, "kind": "lying", "how": how}]}));
    assert!(!scratch.path("out/bank-000").exists());
    (scratch.report()["faults"][0].clone(), scratch.status(0, 1))
}

#[test]
fn lies_that_leave_proof_are_detected() {
    for how in [
        "wrong-openings",
        "inconsistent-dealing",
        "bad-preprocessing",
        "wrong-output",
        "equivocate",
    ] {
        assert_eq!(lie(how).0["detected"], true, "{how}");
    }
}

#[test]
fn an_input_out_of_range_is_detected_and_never_accepted() {
    for how in ["out-of-range", "one-cent-over"] {
        let (fault, status) = lie(how);
        assert_eq!((&fault["detected"], status.as_str()), (&true.into(), "absent"), "{how}");
    }
}

#[test]
fn a_convicted_dealer_sits_out_the_next_night() {
    let scratch = Scratch::with_books(4);
    let fault = json!({"bank": 0, "kind": "lying", "how": "poisoned-input"});
    scratch.write("scenario.json", json!({"faults": [fault]}));
    scratch.succeed("lab night in --out out --scenario scenario.json --nights 2 --patience-s 60");
    assert_eq!(scratch.report()["faults"][0]["detected"], true);
    assert_eq!(scratch.status(0, 1), "absent");
}

#[test]
fn a_staller_is_outwaited_and_not_accused() {
    assert_eq!(lie("stall").0["detected"], false);
}

const TOO_MANY_DEAD: &str =
    r#"{"faults": [{"bank": 0, "kind": "crashed"}, {"bank": 1, "kind": "crashed"}]}"#;

#[test]
fn with_more_than_t_dead_the_lab_gives_up_and_says_why() {
    let scratch = Scratch::with_books(4);
    scratch.write("scenario.json", TOO_MANY_DEAD);
    let error = scratch.fail("lab night in --out out --scenario scenario.json --patience-s 8");
    assert!(error.contains("nothing has moved for 8 s (approving"), "{error}");
    assert_eq!(scratch.report()["exact"], false);
    assert!(scratch.path("out/logs/bank-002.log").exists());
}

/// The state letter of each live process whose command line names this scratch folder.
#[cfg(target_os = "linux")]
fn nodes(scratch: &Scratch) -> String {
    let folder = scratch.path("tidewater-lab-").display().to_string();
    let state = |process: fs::DirEntry| {
        let read = |name| fs::read_to_string(process.path().join(name)).ok();
        read("cmdline").filter(|line| line.contains(&folder))?;
        read("stat")?.rsplit_once(") ")?.1.chars().next()
    };
    fs::read_dir("/proc").unwrap().flatten().filter_map(state).collect()
}

/// Fails with what the lab and its nodes said, if that never happens.
#[cfg(target_os = "linux")]
fn once_a_node_is_paused(scratch: &Scratch, mut lab: std::process::Child) -> std::process::Child {
    let start = std::time::Instant::now();
    while !nodes(scratch).contains('T') {
        if lab.try_wait().unwrap().is_some() || start.elapsed().as_secs() >= 60 {
            let states = nodes(scratch);
            lab.kill().unwrap();
            let log = |bank| scratch.read(&format!("out/logs/bank-{bank:03}.log"));
            panic!(
                "none of {states:?} was paused:\n{}{}",
                failed(lab),
                [0, 1, 2, 3].map(log).join("\n")
            );
        }
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    lab
}

#[cfg(target_os = "linux")]
#[test]
fn no_node_outlives_the_lab_even_a_paused_one() {
    for signal in ["INT", "KILL"] {
        let scratch = Scratch::with_books(4);
        scratch.write("scenario.json", json!({"faults": [{"kind": "slow", "pause_s": 600}]}));
        let lab = scratch.start("lab night in --out out --scenario scenario.json");
        let lab = once_a_node_is_paused(&scratch, lab);
        assert_eq!(nodes(&scratch).len(), 4);
        let kill = format!("kill -{signal} {}", lab.id());
        assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success());
        assert_eq!(failed(lab).contains("interrupted"), signal == "INT");
        wait_until("every node has gone", || nodes(&scratch).is_empty());
    }
}

/// The check must be able to fail. Here the cleartext is worked out from other books than the nodes'.
#[cfg(target_os = "linux")]
#[test]
fn a_result_that_differs_from_cleartext_by_a_cent_fails_the_run() {
    let scratch = Scratch::with_books(4);
    scratch.write(
        "scenario.json",
        json!({"faults": [{"kind": "slow", "when": "cutoff", "pause_s": 4}]}),
    );
    scratch.write("in/bank-002.csv", "cell,amount\nc000007,1.00\n");
    let lab = scratch.start("lab night in --out out --disclose cells --scenario scenario.json");
    let lab = once_a_node_is_paused(&scratch, lab);
    scratch.write("in/bank-002.csv", "cell,amount\nc000007,1.01\n");
    let error = failed(lab);
    assert!(error.contains("cells.csv differs from the cleartext evaluation"), "{error}");
    assert_eq!(scratch.report()["exact"], false);
}

/// With one bank dead, the night cannot finish without the stalled one.
#[test]
fn a_stalled_bank_counts_and_is_measured_also_after_a_restart_and_a_pause() {
    let stalled = |bank: usize| json!({"bank": bank, "stalled_percent": 50});
    let scratch = night(
        4,
        json!({"banks": [stalled(1), stalled(2)], "faults": [
            {"bank": 0, "kind": "crashed"},
            {"bank": 2, "kind": "slow", "when": "accepted", "pause_s": 0.5},
            {"bank": 2, "kind": "restarted", "when": "evaluation", "down_s": 0.1},
        ]}),
    );
    assert_eq!([1, 2].map(|bank| scratch.status(bank, 1)), ["counted"; 2]);
    let report = scratch.report();
    assert_eq!((&report["nodes_measured"], &report["honest_left_out"]), (&json!(2), &json!([])));
}

/// Only on a very busy machine does the seal come after the outage.
#[test]
fn a_cutoff_by_the_clock_leaves_out_a_bank_without_a_receipt_and_names_it() {
    let scratch = Scratch::with_books(4);
    scratch.write("scenario.json", json!({"outages": [{"banks": [3], "down_s": 8}]}));
    scratch.succeed("lab night in --out out --scenario scenario.json --cutoff-after-s 0");
    let report = scratch.report();
    let absent = Vec::from_iter((0..4).filter(|bank| scratch.status(*bank, 0) == "absent"));
    assert_eq!(report["honest_left_out"], json!(absent));
    let outage_ended = report["outages"][0]["at_s"].as_f64().unwrap() + 8.0;
    let milestones = report["milestones"].as_array().unwrap();
    let sealed = milestones.iter().find(|it| it["name"] == "sealed").unwrap();
    assert!(absent == [3] || sealed["last_s"].as_f64().unwrap() > outage_ended);
}

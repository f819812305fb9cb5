//! Nights without faults.

use crate::support::Scratch;

const BOUND_CENTS: i128 = 9_000_000_000_000_000;

fn money(cents: i128) -> String {
    format!("{}.{:02}", cents / 100, cents % 100)
}

/// The last bank files a nil return, and every other book is exactly at the gross bound. Bank 1
/// corrects a draft that would have changed every result. Returns the net of the cell `big`.
fn write_edge_cases(scratch: &Scratch, n: usize) -> i128 {
    let filers = n as i128 - 1;
    let t = (n - 1) / 3;
    let [tie, over] = [100 * filers, 100 * filers - 1].map(money);
    let others =
        "big,big,0\nfour,four,9\nenough,enough,99\nfew,few,99\nplus,hedged,0\nminus,hedged,0";
    scratch.write(
        "in/catalogue.csv",
        format!("cell,group,limit\ntie,tie,{tie}\nover,over,{over}\n{others}\n"),
    );
    let mut net = 0;
    for bank in 0..n - 1 {
        let mut book = "cell,amount\ntie,0.75\nover,-1\ntie,0.25\nplus,1\nminus,-1.0\n".to_owned();
        let mut big = BOUND_CENTS - 400;
        for (cell, holders) in [("four", 4), ("enough", t + 3), ("few", t + 2)] {
            if bank < holders {
                book += &format!("{cell},1.00\n");
                big -= 100;
            }
        }
        scratch.write(&format!("in/bank-{bank:03}.csv"), format!("{book}big,{}\n", money(big)));
        net += big;
    }
    scratch.write(&format!("in/bank-{:03}.csv", n - 1), "cell,amount\n");
    scratch.write("in/drafts/bank-001.csv", "cell,amount\ntie,7\nover,7\nbig,-5\n");
    net
}

/// The lab compares every node with its own arithmetic. This holds that arithmetic, in turn,
/// against figures worked out by hand.
fn edge_cases_are_exact(n: usize) {
    let scratch = Scratch::new();
    let net = money(write_edge_cases(&scratch, n));
    let filers = n - 1;
    let t = (n - 1) / 3;
    let few_holders = u8::from(filers < 4);
    for level in ["alerts", "groups", "cells"] {
        scratch.succeed(&format!("lab night in --out out --disclose {level}"));
        assert_eq!(scratch.report()["nights"][0]["nodes_checked"], n);
        assert!((0..n).all(|bank| scratch.status(bank, n - 1) == "counted"));
        scratch.succeed("verify out/bank-002/certificate.json --roster out/roster.json");
        let cells = scratch.read("out/bank-002/cells.csv");
        let groups = scratch.read("out/bank-002/groups.csv");
        let has = |table: &str, rows: &str| assert!(table.contains(rows), "no {rows:?} in {table}");
        match level {
            "alerts" => {
                has(&cells, "cell,alert\ntie,0\nover,1\nbig,1\nfour,0\n");
                has(&groups, &format!("\nfour,0,{few_holders}\n"));
                has(&groups, "\nhedged,0,0\n");
            }
            "groups" => {
                has(&cells, "cell,alert\ntie,0\nover,1\n");
                let totals = if filers >= t + 3 {
                    format!("{0}.00,{0}.0000", t + 3)
                } else {
                    ",".to_owned()
                };
                has(
                    &groups,
                    &format!(
                        "\nenough,0,{few_holders},{totals}\nfew,0,{},,\nhedged,0,0,,\n",
                        u8::from(t < 2)
                    ),
                );
            }
            _ => {
                has(
                    &cells,
                    &format!(
                        "\ntie,0,{filers}.00,{filers}.0000\nover,1,-{filers}.00,{filers}.0000\nbig,1,{net},"
                    ),
                );
                has(&groups, &format!(",{net}\nfour,"));
                has(&groups, "\nhedged,0,0,0.00,0.0000,0.00\n");
            }
        }
    }
}

#[test]
fn edge_cases_are_exact_with_4_banks() {
    edge_cases_are_exact(4);
}

#[test]
fn edge_cases_are_exact_with_5_banks() {
    edge_cases_are_exact(5);
}

#[test]
fn edge_cases_are_exact_with_7_banks() {
    edge_cases_are_exact(7);
}

#[test]
fn edge_cases_are_exact_with_17_banks() {
    edge_cases_are_exact(17);
}

#[test]
fn cold_nights_follow_one_another_on_sparse_books() {
    let scratch = Scratch::new();
    scratch.succeed("lab generate in --banks 4 --cells 500 --seed 2 --sparse");
    scratch.succeed("lab night in --out out --cold --nights 3");
    let nights = &scratch.report()["nights"];
    assert!((0..3).all(|night| nights[night]["nodes_checked"] == 4));
}

#[test]
fn a_timed_cut_off_waits_for_a_late_bank_and_the_report_gives_both_nights() {
    let scratch = Scratch::new();
    let late = r#"{"faults": [{"bank": 1, "kind": "late", "after_s": 14, "night": 1}]}"#;
    scratch.write("late.json", late);
    let circuit = "lab circuit --banks 4 --multiplications 2000 --layers 5 --out out";
    let summary = scratch.succeed(&format!("{circuit} --timed --nights 2 --scenario late.json"));
    assert!(summary.contains("in the first night"), "{summary}");
    let report = scratch.report();
    let [first, second] = [0, 1].map(|night| &report["nights"][night]);
    assert_eq!(report["after_cutoff_s"], second["after_cutoff_s"]);
    assert_eq!(report["first_night_after_cutoff_s"], first["after_cutoff_s"]);
    assert!(report["timed"] == true && second["counted"] == 4);
    assert!(second["lab_waits"]["barrier_s"].as_f64() >= Some(3.0));
    let at = |name: &str| {
        let mut milestones = second["milestones"].as_array().unwrap().iter();
        milestones.find(|it| it["name"] == name).unwrap()["first_s"].as_f64().unwrap()
    };
    assert!(at("sealed") > at("cutoff") - 1.0, "no vote to seal is a second early");
}

#[test]
fn the_circuit_is_exact_and_measured() {
    let scratch = Scratch::new();
    scratch.succeed("lab circuit --banks 4 --multiplications 200000 --layers 5 --out out --seed 3");
    let report = scratch.report();
    assert_eq!((&report["banks"], &report["layers"]), (&4.into(), &5.into()));
    assert_eq!(report["multiplications_by_kind"]["bundled"], 200_000);
    let figure = |key: &str| report[key].as_f64().unwrap_or_else(|| panic!("no {key}"));
    assert!(0.0 < figure("after_cutoff_s") && figure("after_cutoff_s") < figure("total_s"));
    // Each multiplication opens two field elements of eight bytes.
    assert!(
        16.0 * 200_000.0 < figure("bytes_sent_mean")
            && figure("bytes_sent_mean") <= figure("bytes_sent_max")
    );
    assert!(figure("peak_disk_bytes_max") > 0.0);
    if cfg!(target_os = "linux") {
        assert!(figure("cpu_s_mean") > 0.0 && figure("peak_memory_bytes_max") > 1e6);
    }
}

#[test]
fn a_private_output_reaches_only_its_own_bank() {
    let scratch = Scratch::new();
    scratch.write("netting.tw", include_str!("../../crates/program/programs/netting.tw"));
    for bank in 0..4 {
        scratch.write(
            &format!("in/bank-00{bank}.csv"),
            format!("peer,owes\nbank-00{},{}.50\n", (bank + 1) % 4, 10 * bank),
        );
    }
    scratch.write(
        "scenario.json",
        r#"{"faults": [{"bank": 3, "kind": "late", "when": "evaluation"}]}"#,
    );
    scratch.succeed("lab program netting.tw in --out out --scenario scenario.json");
    assert_eq!(scratch.read("out/bank-001/overall.csv"), "bank,net\nbank-001,-10.00\n");
    assert_eq!(scratch.read("out/bank-003/overall.csv"), "bank,net\n");
}

#[test]
fn the_demo_survives_a_dead_bank_a_liar_and_a_cheating_filer() {
    let text = Scratch::new().succeed("demo --seed 1");
    for part in [
        "bank-002  absent",
        "bank-005  counted  sent wrong shares",
        "f0000  counted\n  f0001  absent  filed figures beyond the bound",
        "f0002  counted",
        "ALERT",
        "Exact: all 5 honest nodes",
    ] {
        assert!(text.contains(part), "no {part:?} in {text}");
    }
}

#[test]
fn a_bad_book_is_refused_with_its_file_and_line_before_any_node_starts() {
    let scratch = Scratch::with_books(4);
    for row in ["nowhere,1.00", "c000001,1.001", "c000001,", "c000001,90000000000000.00"] {
        scratch.write("in/bank-002.csv", format!("cell,amount\nc000000,0.01\n{row}\n"));
        let error = scratch.fail("lab night in --out out");
        assert!(error.contains("bank-002.csv, line 3"), "{error}");
        assert!(!scratch.path("out").exists());
    }
}

#[test]
fn lean_nodes_clear_books_of_a_set_length_and_the_report_has_the_estimates() {
    let scratch = Scratch::new();
    scratch.succeed("lab night --generate 30000 --held 900 --banks 4 --lean --out out");
    let report = scratch.report();
    for figure in ["peak_memory_bytes_estimated", "peak_disk_bytes_estimated"] {
        assert!(report[figure].as_u64().is_some_and(|bytes| bytes > 1 << 20), "{figure}");
    }
    let error = scratch.fail("lab generate in --cells 10 --banks 4 --held 11");
    assert!(error.contains("cannot hold 11 of 10 cells"), "{error}");
}

/// The night's nodes would need terabytes.
#[test]
fn a_night_that_does_not_fit_the_machine_is_refused_before_any_node_starts() {
    let scratch = Scratch::new();
    let error = scratch.fail("lab night --generate 1000000 --banks 256 --disclose cells --out out");
    assert!(error.contains("does not fit this machine: its 256 nodes need"), "{error}");
    assert!(!scratch.path("out/logs").exists());
}

#[test]
fn banks_on_every_path_share_a_night() {
    let scratch = Scratch::with_books(7);
    let paths = ["gateway", "gateway", "proxy", "proxy", "tcp"];
    let link = |(bank, path)| serde_json::json!({ "bank": bank, "path": path });
    let banks = Vec::from_iter(paths.into_iter().enumerate().map(link));
    scratch.write("paths.json", serde_json::json!({ "banks": banks }));
    let said = scratch.succeed("lab night in --scenario paths.json --out out");
    assert!(said.contains("7 counted") && said.contains("tunnels"), "{said}");
    assert_eq!(scratch.report()["exact"], true);
}

#[test]
fn a_night_is_exact_while_runs_of_losses_take_a_sixth_of_all_packets() {
    let scratch = Scratch::new();
    let link = |bank| serde_json::json!({ "bank": bank, "delay_ms": 20, "burst_percent": 1, "burst_packets": 20 });
    let banks = Vec::from_iter((0..4).map(link));
    scratch.write("runs.json", serde_json::json!({ "mtu": 1500, "banks": banks }));
    scratch.succeed("lab night --generate 2000 --banks 4 --scenario runs.json --out out");
    let report = scratch.report();
    assert_eq!(report["exact"], true);
    assert!(report["packets_lost_percent"].as_f64().unwrap() > 12.0, "{report}");
}

#[test]
fn a_register_with_a_floor_leaves_most_flags_empty_also_with_filers() {
    let scratch = Scratch::new();
    scratch
        .succeed("lab generate in --banks 4 --cells 800 --register-shaped 200 --filers 2 --seed 1");
    scratch.succeed("lab night in --concentrated-above 1000000 --cold --out out");
    assert_eq!(scratch.report()["exact"], true);
    let groups = scratch.read("out/bank-000/groups.csv");
    let flags = Vec::from_iter(groups.lines().skip(1).map(|row| row.split(',').nth(2).unwrap()));
    let empty = flags.iter().filter(|flag| flag.is_empty()).count();
    assert!(flags.len() == 200 && (150..200).contains(&empty), "{empty}");
}

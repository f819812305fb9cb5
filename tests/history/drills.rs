//! Faults that must cost time, and never an answer.

use crate::support::{Run, Running, TIDEWATER, broken};
use std::{
    fs,
    io::{BufRead, BufReader},
    process::Command,
    process::Stdio,
};

#[test]
fn every_promise_holds_under_mixed_faults_and_the_death_of_all_clients() {
    let run = Run::plan(
        "--banks 7 --nights 6 --overlap 2 --cells 200 --seed 1 \
         --faults kills,pauses,outages,disks,lies",
    );
    for (event, night) in [("settled", 1), ("evaluating", 3)] {
        let _recorder = run.start("", "");
        run.wait_for(0, |line| {
            line["event"] == event && line["night"].as_u64() >= Some(night)
                || line["result"]["index"] == night
        });
    }
    let report = run.finish();
    for fault in ["14 client and node lost", "6 killed", "6 paused", "3 restored", "3 wiped"] {
        assert!(report.contains(fault), "{report}");
    }
    assert!(report.contains("lies told"), "{report}");
    assert!(report.contains("nights with bundles: [2, 5]"), "{report}");
}

#[test]
fn every_promise_holds_across_a_handover_that_one_member_sleeps_through() {
    let run = Run::plan(
        "--banks 8 --nights 5 --overlap 2 --cells 100 --seed 3 --abandoned 0 --cancelled 1 \
         --handover 3 --faults kills,pauses,outages,disks,lies,sleeper",
    );
    let report = run.finish();
    assert!(report.contains("Handover: kept") && report.contains("Tokens: kept"), "{report}");
}

#[test]
fn a_bank_that_was_away_fetches_every_result_in_order() {
    let run = Run::plan("--banks 4 --nights 5 --cells 100 --seed 2 --faults away");
    run.finish();
    let contributors = |line: &serde_json::Value| {
        line["result"]["tables"]["contributors"].as_str().map(str::to_owned)
    };
    let fetched: Vec<_> = run.history(3).iter().filter_map(contributors).collect();
    assert_eq!(fetched.len(), 5);
    assert!(fetched.iter().all(|table| table.contains("bank-003,absent")));
}

#[test]
fn receipted_books_count_after_every_node_is_wiped_in_turn() {
    let run = Run::plan("--banks 4 --nights 2 --cells 100 --seed 3 --faults wipes");
    assert!(run.finish().contains("8 wiped"));
    let last = run.wait_for(0, |line| line["result"]["index"] == 1);
    assert!(!last["result"]["tables"]["contributors"].as_str().unwrap().contains("absent"));
}

#[test]
fn more_than_t_away_stall_the_night_until_they_return() {
    let report = Run::plan("--banks 4 --nights 2 --cells 100 --seed 4 --faults stalls").finish();
    assert!(report.contains("Stalls: kept"), "{report}");
}

#[test]
fn a_node_that_cannot_write_stops_and_loses_nothing() {
    let run = Run::plan("--banks 4 --nights 2 --cells 10000 --seed 5 --hosts 127.0.0.1,127.0.0.1");
    let _others = run.start("", "--host-index 0");
    // No file may pass 2 MiB, which the stock does. The signal is ignored, so the write fails.
    let cramped = run.start("trap '' XFSZ; ulimit -f 4096;", "--host-index 1");
    let crash = run.wait_for(1, |line| line["event"] == "crashed");
    assert!(crash["cause"].as_str().unwrap().contains("Free some space"), "{crash}");
    drop(cramped);
    let _roomy = run.start("", "--host-index 1");
    (0..4).for_each(|bank| _ = run.wait_for(bank, |line| line["result"]["index"] == 1));
    let report = run.check().1;
    assert_eq!(broken(&report), ["Completion"], "only the stop itself is a breach:\n{report}");
    assert!(!report.contains("does not end with"), "{report}");
}

#[test]
fn a_damaged_index_of_the_engine_is_named_and_made_anew() {
    let run = Run::plan("--banks 4 --nights 1 --cells 100 --seed 6");
    run.finish();
    let folder = run.path("nodes/bank-000");
    let mut stores = fs::read_dir(folder.join("data")).unwrap().map(|entry| entry.unwrap().path());
    let index = stores.find(|store| store.join("engine").exists()).unwrap().join("engine/index");
    let mut bytes = fs::read(&index).unwrap();
    // One bit of a key that every engine keeps. Its other copies are in pages that are no longer used.
    let key = b"desk@";
    let places: Vec<_> = (0..bytes.len()).filter(|at| bytes[*at..].starts_with(key)).collect();
    assert!(!places.is_empty());
    places.into_iter().for_each(|at| bytes[at] ^= 1);
    fs::write(&index, bytes).unwrap();

    let mut command = Command::new(TIDEWATER);
    let mut node =
        Running(command.arg("-C").arg(folder).arg("node").stderr(Stdio::piped()).spawn().unwrap());
    let lines = BufReader::new(node.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    let log = String::from_iter(lines.take_while(|line| !line.contains("listening")));
    assert!(log.contains("engine/index is missing or damaged"), "{log}");
    assert!(
        log.contains("erased a damaged store") && node.0.try_wait().unwrap().is_none(),
        "{log}"
    );
}

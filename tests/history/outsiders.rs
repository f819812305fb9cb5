//! The checker must fail on forged records of readers, reports, a publisher, queries and a staged upgrade.
//!
//! A series runs by the clock, so the genuine run is recorded beforehand. `outsiders.tar.xz` has `plan.json`
//! and the histories of `--banks 4 --nights 4 --cells 30 --filers 2 --readers --queries 1,3 --staged 2
//! --series 1,2,3 --seed 1`.

use crate::support::{TIDEWATER, broken};
use serde_json::{Value, json};
use std::{fs, path::Path, process::Command};

/// The promise that breaks, words of the breach, and what is done to each event of one kind. Null drops it.
type Forgery = (&'static str, &'static str, &'static str, fn(&mut Value));

const FORGERIES: &[Forgery] = &[
    ("Readers", "has other tables", "read", |it| add_a_digit(&mut answer(it)["tables"]["nets"])),
    ("Readers", "has other tables", "read", |it| flip(&mut answer(it)["tables"]["groups"])),
    ("Readers", "does not verify", "read", |it| {
        answer(it)["certificate"]["signatures"].as_array_mut().unwrap().truncate(2)
    }),
    ("Readers", "fails at bank 0", "read", |it| it["answer"] = json!({"Err": "no"})),
    ("Readers", "only the readers {0}", "read", |it| it["reader"] = json!(0)),
    ("Innocence", "a reader accuses", "read", |it| answer(it)["accused"] = json!(["bank-001"])),
    ("Reports", "beside its book", "filer-reported", |it| flip(&mut answer(it)["cells"])),
    ("Reports", "beside its book", "filer-reported", |it| {
        replace(&mut answer(it)["report"], ",0.01,", ",0.02,")
    }),
    ("Reports", "beside its book", "filer-reported", |it| {
        replace(&mut answer(it)["report"], "g2,,1,", "g2,,0,")
    }),
    ("Reports", "beside its book", "filer-reported", |it| answer(it)["contributors"] = json!("")),
    ("Reports", "did not count", "filer-reported", |it| it["book"] = json!(2)),
    ("Reports", "gets no report", "filer-reported", |it| it["answer"] = json!({"Err": "no"})),
    ("Queries", "night-003: the answer", "delivered", |it| {
        table(it, "night-003", "net", add_a_digit)
    }),
    ("Queries", "night-001: the answer", "delivered", |it| {
        table(it, "night-001", "largest", add_a_digit)
    }),
    ("Queries", "night-003: the answer", "delivered", |it| {
        table(it, "night-003", "contributors", |csv| replace(csv, "counted", "absent"))
    }),
    ("Forgetting", "before a quorum", "voting", |it| *it = Value::Null),
    ("Forgetting", "keeps night-000 again", "keeps", |it| {
        it["is_kept"] = json!(it["is_kept"] == false)
    }),
    ("Forgetting", "never forgot", "keeps", |it| it["is_kept"] = json!(true)),
    ("Forgetting", "after its end", "requeried", |it| it["is_accepted"] = json!(true)),
    ("Publications", "3, is_rival: true } came into force", "published", |it| {
        it["refusal"] = Value::Null
    }),
    ("Publications", "4, is_rival: false } came into force", "published", |it| {
        it["refusal"] = Value::Null
    }),
    ("Publications", "was refused", "published", |it| it["refusal"] = json!("no")),
    ("Publications", "went back", "in-force", |it| renumber(it, 5, 2)),
    ("Publications", "revision 4 in force", "in-force", |it| renumber(it, 5, 4)),
    ("Publications", "that it should not", "in-force", |it| {
        it["digest"] = json!(it["ms"].to_string())
    }),
    ("Publications", "under any publication", "delivered", |it| table(it, "series", "cells", flip)),
    ("Publications", "when it became due", "published", |it| it["ms"] = json!(0)),
    ("Publications", "has no night", "delivered", |it| {
        if is_of(it, "series") {
            *it = Value::Null;
        }
    }),
    ("Receipts", "bank 3's receipt does not count", "delivered", |it| {
        if is_of(it, "series") {
            it["result"]["certificate"]["statement"]["inputs"][3] = Value::Null;
        }
    }),
    ("Answers", "exits Some(4)", "job-ended", |it| it["code"] = json!(4)),
    ("Answers", "exits Some(0)", "job-ended", |it| it["code"] = json!(0)),
    ("Answers", "exits Some(2)", "job-ended", |it| it["code"] = json!(2)),
    ("Answers", "never ends", "job-ended", |it| it["rerun"] = Value::Null),
    ("Readers", "no such result", "series-read", |it| flip(&mut answer(it)["tables"]["cells"])),
    ("Queries", "not the sum", "delivered", |it| table(it, "rolling", "total", add_a_digit)),
    ("Queries", "is blank, although", "delivered", |it| table(it, "rolling", "total", blank)),
    ("Handover", "0 honest banks had approved", "approving-upgrade", |it| *it = Value::Null),
    ("Handover", "without a quorum's handover", "serving", |it| {
        if let Some(succession) = it["successions"].get_mut(0) {
            succession["statement"]["release"] = json!(8);
        }
    }),
];

#[test]
fn each_forged_reading_report_publication_query_or_switch_breaks_its_promise() {
    let run = tempfile::tempdir().unwrap();
    let mut tar = Command::new("tar");
    tar.args(["-xf", "tests/history/outsiders.tar.xz", "-C"]).arg(run.path());
    assert!(tar.status().unwrap().success());
    let paths = (0..4).map(|bank| run.path().join(format!("records/bank-{bank:03}.jsonl")));
    let genuine = Vec::from_iter(paths.map(|path| (fs::read_to_string(&path).unwrap(), path)));
    genuine.iter().for_each(|(_, path)| fs::write(path.with_extension("log"), "").unwrap());
    let (clean, report) = check(run.path());
    assert!(clean, "{report}");
    for (number, (promise, words, kind, forge)) in FORGERIES.iter().enumerate() {
        for (history, path) in &genuine {
            let mut lines: Vec<Value> = history.lines().map(|it| it.parse().unwrap()).collect();
            lines.iter_mut().filter(|line| line["event"] == *kind).for_each(forge);
            let kept = lines.iter().filter(|line| !line.is_null());
            fs::write(path, String::from_iter(kept.map(|line| format!("{line}\n")))).unwrap();
        }
        let (clean, report) = check(run.path());
        let caught = broken(&report).contains(promise) && report.contains(words);
        assert!(!clean && caught, "forgery {number}:\n{report}");
    }
}

fn check(run: &Path) -> (bool, String) {
    let output =
        Command::new(TIDEWATER).args(["lab", "history", "check"]).arg(run).output().unwrap();
    (output.status.success(), String::from_utf8(output.stdout).unwrap())
}

fn answer(line: &mut Value) -> &mut Value {
    &mut line["answer"]["Ok"]
}

fn is_of(line: &Value, prefix: &str) -> bool {
    line["result"]["session"].as_str().unwrap().starts_with(prefix)
}

fn table(line: &mut Value, prefix: &str, name: &str, edit: fn(&mut Value)) {
    if is_of(line, prefix) {
        edit(&mut line["result"]["tables"][name]);
    }
}

fn replace(csv: &mut Value, old: &str, new: &str) {
    *csv = json!(csv.as_str().unwrap().replacen(old, new, 1));
}

/// Raises the first alert that is off.
fn flip(csv: &mut Value) {
    replace(csv, ",0", ",1");
}

fn add_a_digit(csv: &mut Value) {
    replace(csv, ".", "1.");
}

fn blank(csv: &mut Value) {
    let rows = csv.as_str().unwrap().lines().count() - 1;
    *csv = json!(format!(
        "cell,total\n{}",
        String::from_iter((0..rows).map(|it| format!("c{it},\n")))
    ));
}

fn renumber(line: &mut Value, old: u64, new: u64) {
    if line["revision"] == old {
        *line = json!({"ms": line["ms"], "event": line["event"], "revision": new});
    }
}

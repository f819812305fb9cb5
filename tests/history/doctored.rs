//! The checker must fail on a history that shows a broken promise, and name that promise.

use crate::support::{Run, broken};
use serde_json::{Value, json};
use std::fs;

type History = Vec<Value>;

/// The promise that breaks, whether all banks' histories are changed or only the first's, and how.
type Forgery = (&'static str, bool, fn(&mut History));

const FORGERIES: &[Forgery] = &[
    ("Agreement", false, |history| {
        edit_table(history, "groups", |csv| csv.replacen(",0", ",1", 1))
    }),
    ("Agreement", false, |history| verdict(history)["outcome"] = json!("00")),
    ("Exactness", true, |history| edit_table(history, "cells", |csv| csv.replacen(",0", ",1", 1))),
    ("Exactness", true, |history| edit_table(history, "groups", change_last_digit)),
    ("Exactness", true, |history| {
        edit_table(history, "groups", |csv| csv.replace(",,", ",0.00,0.0000"))
    }),
    ("Exactness", false, |history| first(history, "sent")["hash"] = json!("00")),
    ("Contributors", true, |history| {
        edit_table(history, "contributors", |csv| csv.replacen("counted", "absent", 1))
    }),
    ("Contributors", true, |history| (0..2).for_each(|bank| leave_out(history, bank))),
    ("Receipts", true, |history| (0..4).for_each(|bank| leave_out(history, bank))),
    ("Receipts", false, |history| receipt(history)["book"] = json!(3)),
    ("Receipts", true, |history| verdict(history)["inputs"] = json!(["00", "00", "00", "00"])),
    ("Receipts", true, |history| history.retain(|line| line["event"] != "sent")),
    ("Once", true, |history| edit_table(history, "cells", |csv| mark_all(csv, 0, "1"))),
    ("Once", false, |history| {
        let mut again = first(history, "saved").clone();
        again["version"] = json!(60);
        history.push(again);
    }),
    ("Reruns", false, |history| {
        let mut again = first(history, "saved").clone();
        again["event"] = json!("retried");
        again["how"] = json!("other-figures");
        history.push(again);
    }),
    ("Identity", false, |history| {
        let mut polled = receipt(history).clone();
        polled["event"] = json!("polled");
        polled["book"] = json!(3);
        polled["input"] = polled["fate"]["accepted"]["statement"]["input"].clone();
        history.push(polled);
    }),
    ("Recovery", true, |history| each(history, "owned", |line| line["proven"] = json!([]))),
    ("Recovery", true, |history| first(history, "owned")["positions"] = json!([["g0", "0.01"]])),
    ("Recovery", true, |history| first(history, "owned")["positions"] = json!([["g0", null]])),
    ("Recovery", false, |history| {
        history.push(json!({"ms": 0, "event": "recovered", "disk": 1, "refusal": "no"}))
    }),
    ("Tokens", false, |history| {
        let step = |step| json!({"ms": 0, "event": "token", "number": 0, "step": step});
        history.extend(["ended", "works"].map(step));
    }),
    ("Certificates", false, |history| signatures(history).truncate(2)),
    ("Certificates", false, |history| {
        let one = signatures(history)[0].clone();
        signatures(history).fill(one);
    }),
    ("Certificates", false, |history| {
        signatures(history)[0][1] = signatures(history)[1][1].clone()
    }),
    ("Certificates", false, |history| {
        receipt(history)["fate"]["accepted"]["statement"]["version"] = json!(60)
    }),
    ("Certificates", false, |history| first(history, "approved")["proposal"] = json!("00")),
    ("Order", false, |history| {
        let at: Vec<_> =
            (0..history.len()).filter(|at| history[*at]["event"] == "delivered").collect();
        history.swap(at[0], at[1]);
    }),
    ("Order", true, |history| verdict(history)["previous"] = json!("00")),
    ("Durability", false, |history| {
        history.push(json!({"ms": 0, "event": "listed", "disk": 0, "sessions": ["night-000"], "receipts": []}))
    }),
    ("Durability", false, |history| {
        history
            .push(json!({"ms": 0, "event": "refused", "night": 0, "closed": false, "message": ""}))
    }),
    ("Decisions", false, |history| {
        history.push(json!({"ms": 0, "event": "order-cleared"}));
        history
            .push(json!({"ms": 0, "event": "order-reran", "is_listed": true, "is_accepted": false}))
    }),
    ("Completion", false, |history| history.retain(|line| line["result"]["index"] != 1)),
    ("Completion", false, |history| {
        history.push(json!({"ms": 0, "event": "crashed", "cause": ""}))
    }),
    ("Innocence", false, |history| {
        history.push(
            json!({"ms": 0, "event": "accused", "bank": "bank-001", "offence": "", "evidence": ""}),
        )
    }),
    ("Innocence", true, |history| {
        edit_table(history, "contributors", |csv| csv.replacen("counted", "out-of-range", 1))
    }),
];

/// The night that runs `products.tw`.
const PRODUCTS: usize = 2;

/// The same, with words of the breach, where its promise alone would not show which check fired.
const WORDED: &[(&str, Forgery)] = &[
    (
        "night-002: the tables are not",
        ("Exactness", true, |history| {
            let csv = &mut products(history)["tables"]["cells"];
            *csv = json!(csv.as_str().unwrap().replacen("\nc1,", "0\nc1,", 1));
        }),
    ),
    (
        "node read book",
        ("Exactness", false, |history| first(history, "saved")["totals"] = json!("")),
    ),
    (
        "other terms",
        ("Certificates", true, |history| first(history, "approved")["source"] = json!("")),
    ),
    (
        "not for the exact result",
        ("Certificates", true, |history| products(history)["padded"][0] = json!("1")),
    ),
    (
        "late or never sent",
        ("Receipts", true, |history| {
            let sent: History =
                history.iter().filter(|line| line["event"] == "sent").cloned().collect();
            for mut line in sent {
                line["event"] = json!("settled");
                line["fate"] = json!("late");
                line["disk"] = json!(0);
                history.push(line);
            }
        }),
    ),
    (
        "cannot tell which book counts",
        ("Receipts", true, |history| {
            history.push(json!({"ms": 0, "event": "standing", "night": 0, "disk": 0, "inputs": []}))
        }),
    ),
    (
        "two receipts for version",
        ("Once", false, |history| {
            let mut again = receipt(history).clone();
            again["fate"]["accepted"]["statement"]["input"] = json!("00");
            history.push(again);
        }),
    ),
    (
        "lost a receipt",
        ("Durability", false, |history| {
            let sessions = ["night-000", "night-001", "night-002"];
            history.push(json!({"ms": 0, "event": "listed", "disk": 0, "sessions": sessions, "receipts": []}));
        }),
    ),
    (
        "lost a result",
        ("Durability", false, |history| {
            history.retain(|line| !is_receipt(line));
            history.push(
                json!({"ms": 0, "event": "listed", "disk": 0, "sessions": [], "receipts": []}),
            );
        }),
    ),
    (
        "changed in a restart",
        ("Durability", false, |history| {
            let mut result = products(history).clone();
            result["tables"]["own"] = json!("");
            history.push(json!({"ms": 0, "event": "reread", "disk": 0, "result": result}));
        }),
    ),
    (
        "when 0 honest banks had called",
        ("CutOff", true, |history| {
            history.retain(|line| line["event"] != "cutting-off");
        }),
    ),
    (
        "closed before its time",
        ("CutOff", false, |history| {
            let early =
                json!({"ms": 0, "event": "refused", "night": 0, "closed": true, "message": ""});
            history.insert(0, early);
        }),
    ),
    (
        "does not vouch",
        ("Identity", false, |history| first(history, "vouched")["input"] = json!("00")),
    ),
    (
        "does not vouch",
        ("Identity", false, |history| {
            each(history, "vouched", |line| line["input"] = Value::Null);
        }),
    ),
    (
        "does not vouch",
        ("Identity", false, |history| {
            each(history, "vouched", |line| line["counts"] = json!(false));
        }),
    ),
    (
        "never got its receipts",
        ("Identity", false, |history| {
            let counted = |line: &&Value| line["event"] == "vouched" && line["counts"] == true;
            let mut again = history.iter().rfind(counted).unwrap().clone();
            again["input"] = Value::Null;
            history.push(again);
        }),
    ),
    (
        "the latest, and has a later",
        ("Order", false, |history| {
            history.push(json!({"ms": 0, "event": "latest", "disk": 0, "session": "night-001"}))
        }),
    ),
    (
        "was sealed after it",
        ("Order", false, |history| {
            history.push(
                json!({"ms": 0, "event": "evaluating", "night": 1, "unsealed": ["night-000"]}),
            )
        }),
    ),
    ("Tokens had 0 tests", ("Coverage", true, |history| drop_all(history, "token"))),
    ("Reruns had 0 tests", ("Coverage", true, |history| drop_all(history, "retried"))),
    ("Decisions had 0 tests", ("Coverage", true, |history| drop_all(history, "order-reran"))),
    (
        "of 18 planned",
        ("Coverage", true, |history| {
            history.retain(|line| line["event"] != "owned" || line["night"] == 0)
        }),
    ),
    ("has an input of convict", ("Convictions", true, convict_all)),
    ("never reports convict", ("Convictions", false, convict_all)),
    (
        "not its own row alone",
        ("Privacy", false, |history| {
            let csv = &mut products(history)["tables"]["own"];
            *csv = json!(format!("{}bank-003,1\n", csv.as_str().unwrap()));
        }),
    ),
    (
        "does not hide",
        ("Privacy", true, |history| {
            let result = products(history);
            let table = result["tables"]["own"].as_str().unwrap().to_owned();
            // Whether or not this bank was counted, its entry now shows what it must not.
            result["padded"] = json!(["1", "1", "1", "1"]);
            for (bank, total) in table.lines().skip(1).filter_map(|row| row.split_once(',')) {
                result["padded"][bank["bank-".len()..].parse::<usize>().unwrap()] = json!(total);
            }
        }),
    ),
];

/// The same for a run in which night 0 is timed, 1 is cancelled, 2 is parked and 4 has a new roster.
const EVENTFUL: &[(&str, Forgery)] = &[
    (
        "closed before its time",
        ("CutOff", false, |history| {
            first(history, "delivered")["ms"] = json!(0);
            history.retain(|line| line["event"] != "evaluating");
        }),
    ),
    (
        "other terms",
        ("Certificates", true, |history| {
            let timed = history.iter_mut().filter(|line| line["event"] == "timed");
            timed.for_each(|line| line["unix_s"] = json!(1));
        }),
    ),
    ("was cancelled, and 0 honest", ("Cancellation", true, |history| drop_all(history, "voting"))),
    (
        "was cancelled, and 0 honest",
        ("Cancellation", true, |history| {
            each(history, "voted", |line| line["refused"] = json!(true));
        }),
    ),
    (
        "night-001: bank",
        ("Certificates", true, |history| {
            let receipts = history.iter_mut().filter(|line| is_receipt(line) && line["night"] == 1);
            receipts.for_each(|line| line["fate"]["accepted"]["signatures"] = json!([]));
        }),
    ),
    (
        "again, and got None",
        ("Identity", true, |history| each(history, "reused", |line| line["answer"] = Value::Null)),
    ),
    (
        "approved night 1 again",
        ("Identity", false, |history| {
            drop_all(history, "cancelled");
            history.push(json!({"ms": 0, "event": "reused", "night": 1, "answer": null}));
        }),
    ),
    (
        "never got its receipts",
        ("Identity", false, |history| {
            let counted = |line: &&Value| line["event"] == "vouched" && line["counts"] == true;
            let mut again = history.iter().find(counted).unwrap().clone();
            assert_ne!(again["night"], 4, "it is of the last roster");
            again["input"] = Value::Null;
            history.push(again);
        }),
    ),
    ("never ended", ("Cancellation", true, |history| drop_all(history, "cancelled"))),
    (
        "and has a result",
        ("Cancellation", false, |history| {
            first(history, "delivered")["result"]["session"] = json!("night-001")
        }),
    ),
    ("was parked", ("Parking", true, |history| drop_all(history, "parked"))),
    (
        "abandoned when 0",
        ("Abandonment", true, |history| {
            first(history, "delivered")["result"]["tables"] = json!({})
        }),
    ),
    (
        "its tables disagree",
        ("Abandonment", true, |history| {
            first(history, "delivered")["result"]["tables"] = json!({})
        }),
    ),
    ("had approved that", ("Handover", true, |history| drop_all(history, "approving-roster"))),
    ("ends under roster 0", ("Handover", false, |history| history.retain(|line| line["era"] != 1))),
    (
        "without a quorum's handover",
        ("Handover", false, |history| {
            let serving = history.iter_mut().find(|line| line["era"] == 1).unwrap();
            serving["successions"][0]["signatures"].as_array_mut().unwrap().truncate(2);
        }),
    ),
    (
        "after the last result",
        ("Handover", true, |history| {
            history.retain(|line| line["result"]["session"] != "night-002")
        }),
    ),
];

/// The same for a run in which night 0 is late, 1 is extended and 2 is reprieved.
const DELAYED: &[(&str, Forgery)] = &[
    ("was late", ("Lateness", true, |history| drop_all(history, "overdue"))),
    ("did not wait for bank 0", ("Lateness", true, |history| leave_out(history, 0))),
    ("no quorum had voted", ("Extension", true, |history| drop_all(history, "voting"))),
    ("was not extended", ("Extension", true, |history| drop_all(history, "extended"))),
    (
        "no quorum had voted",
        ("Extension", true, |history| {
            each(history, "extended", |line| line["unix_s"] = json!(u32::MAX));
        }),
    ),
    (
        "night-001 closed before its time",
        ("CutOff", false, |history| {
            let timed = history.iter().find(|line| line["event"] == "timed" && line["night"] == 1);
            let ms = 1000 * (timed.unwrap()["unix_s"].as_u64().unwrap() + 1);
            history.insert(0, json!({"ms": ms, "event": "evaluating", "night": 1, "unsealed": []}));
        }),
    ),
    (
        "were taken back",
        ("Cancellation", true, |history| {
            history.retain(|line| line["result"]["session"] != "night-002")
        }),
    ),
];

/// The same for two filers, of which the second corrects its book, in a late night and a cancelled one before a handover.
const FILED: &[(&str, Forgery)] = &[
    (
        "night-000 was late, and took no",
        ("Filers", true, |history| {
            history.retain(|line| line["event"] != "filer-receipted" || line["night"] != 0)
        }),
    ),
    (
        "night-000: filer 0's book 0 counts, and it is told otherwise",
        ("Filers", true, |history| {
            each(history, "filer-repeated", |line| line["receipt"] = Value::Null)
        }),
    ),
    (
        "night-001: filer 0 is told that book 0 counts",
        ("Filers", true, |history| {
            let is_kept = |line: &&Value| line["event"] == "filer-receipted" && line["night"] == 1;
            if let Some(mut again) = history.iter().find(is_kept).cloned() {
                again["event"] = json!("filer-repeated");
                again["era"] = json!(0);
                history.push(again);
            }
        }),
    ),
    (
        "filer 0's receipt for book 0 does not verify",
        ("Filers", true, |history| {
            each(history, "filer-repeated", |line| {
                if let Some(leaf) = line["receipt"].get_mut("leaf") {
                    leaf["salt"] = leaf["key"].clone();
                }
            });
        }),
    ),
    (
        "is told that its only book is taken",
        ("Filers", true, |history| {
            each(history, "filer-reran", |line| line["is_taken"] = json!(true))
        }),
    ),
    ("ever got a receipt", ("Filers", true, |history| drop_all(history, "filer-receipted"))),
    ("was never sent", ("Filers", true, |history| drop_all(history, "filer-sent"))),
    (
        "does not verify",
        ("Filers", true, |history| {
            each(history, "filer-receipted", |line| {
                line["receipt"]["signatures"].as_array_mut().unwrap().truncate(2)
            });
        }),
    ),
    (
        "filer 0 has a receipt for book 0, and None counts",
        ("Filers", true, |history| {
            edit_table(history, "cells", |csv| csv.replace("filer-000/0,1", "filer-000/0,0"))
        }),
    ),
    (
        "filer 0 has a receipt for book 0, and Some(0) counts",
        ("Filers", true, |history| first(history, "delivered")["result"]["seats"][3] = json!("1")),
    ),
    (
        "does not list the book of filer 0",
        ("Filers", true, |history| first(history, "delivered")["result"]["seats"][1] = json!("2")),
    ),
    (
        "of filer 0 all count",
        ("Once", true, |history| {
            edit_table(history, "cells", |csv| csv.replace("filer-000/1,0", "filer-000/1,1"))
        }),
    ),
    (
        "the tables are not",
        ("Exactness", true, |history| {
            edit_table(history, "filers", |csv| csv.replacen("counted", "absent", 1))
        }),
    ),
];

/// The same for a run in which night 0 matches secret keys, a policy forbids night 1, and night 2 is a register's.
const GUARDED: &[(&str, Forgery)] = &[
    (
        "does not give each key its total",
        ("Keys", true, |history| {
            each(history, "labelled", |line| {
                replace_in(&mut line["answers"], "\\nbank", "0\\nbank")
            })
        }),
    ),
    (
        "by a book that did not count",
        ("Keys", true, |history| {
            each(history, "labelled", |line| {
                line["answers"] = json!([0; 3].map(|_| json!({"Ok": "\n,"})))
            })
        }),
    ),
    (
        "not the totals of its keys",
        ("Keys", true, |history| {
            edit_table(history, "own", |csv| csv.replace(",0\n", ",1\n") + ",")
        }),
    ),
    (
        "rows by key",
        ("Privacy", true, |history| {
            first(history, "delivered")["result"]["padded"][0] = json!("0")
        }),
    ),
    (
        "acts alone",
        ("Control", true, |history| {
            each(history, "acted-alone", |line| line["answers"][1] = Value::Null)
        }),
    ),
    (
        "acts alone",
        ("Control", true, |history| {
            each(history, "acted-alone", |line| line["is_decided"] = json!(true))
        }),
    ),
    (
        "audit log is spoilt",
        ("Control", true, |history| {
            each(history, "audited", |line| line["faults"] = json!(["cut"]))
        }),
    ),
    (
        "its node answers",
        ("Control", true, |history| {
            each(history, "forbidden", |line| line["answers"][1] = Value::Null)
        }),
    ),
    (
        "whose policy forbids it",
        ("Control", true, |history| {
            each(history, "delivered", |line| {
                let csv = &mut line["result"]["tables"]["cells"];
                *csv = json!(csv.as_str().unwrap().replace("bank-001/0,0", "bank-001/0,1"));
            })
        }),
    ),
    (
        "uses UDP",
        ("Paths", true, |history| each(history, "linked", |line| line["paths"] = json!(["udp"]))),
    ),
    (
        "night-002: the tables are not",
        ("Exactness", true, |history| {
            // A group below the floor gets a flag.
            each(history, "delivered", |line| {
                replace_in(&mut line["result"]["tables"], ",0,,,", ",0,0,,")
            })
        }),
    ),
    ("0 banks behind gateways", ("Coverage", true, |history| drop_all(history, "linked"))),
    (
        "0 approvals with screens",
        ("Coverage", true, |history| {
            each(history, "approved", |line| line["explanation"] = json!(""))
        }),
    ),
];

#[test]
fn screens_secret_keys_tunnels_and_a_policy_hold_under_faults_and_each_forgery_shows() {
    let run = Run::plan(
        "--banks 4 --nights 3 --cells 50 --seed 14 --keys 0 --forbidden 1 --registers 2 --policy \
         --tunnels --faults kills,pauses,outages,disks",
    );
    let genuine = assert_caught(&run, 4, GUARDED.iter().copied());
    let plan: Value = serde_json::from_slice(&fs::read(run.path("plan.json")).unwrap()).unwrap();
    let is_pause = |line: &Value| {
        line["fault"].as_u64().is_some_and(|fault| plan["faults"][fault as usize]["kind"] == "slow")
    };
    for (bank, mut history) in genuine.into_iter().enumerate() {
        history.retain(|line| !is_pause(line));
        write(&run, bank, &history);
    }
    let report = run.check().1;
    assert!(report.contains("the run had 0 pauses, and needs 2"), "{report}");
}

#[test]
fn each_forged_filing_breaks_its_promise() {
    let run = Run::plan(
        "--banks 5 --filers 2 --nights 3 --cells 50 --seed 12 --late 0 --cancelled 1 --handover 2",
    );
    let report = run.finish();
    assert!(report.contains("3 proven under a later roster"), "{report}");
    assert!(report.contains("4 taken"), "{report}");
    // The newcomer has no result with filers.
    assert_caught(&run, 4, FILED.iter().copied());
}

#[test]
fn each_forged_delay_breaks_its_promise() {
    let run =
        Run::plan("--banks 4 --nights 3 --cells 50 --seed 10 --late 0 --extended 1 --reprieved 2");
    assert_caught(&run, 4, DELAYED.iter().copied());
}

#[test]
fn a_second_verdict_after_votes_to_abandon_and_a_lost_disk_breaks_its_promise() {
    let run = Run::plan("--banks 4 --nights 1 --cells 1 --seed 11 --abandoned 0 --faults disks");
    let other: Forgery = ("Agreement", false, |history| verdict(history)["outcome"] = json!("00"));
    assert_caught(&run, 4, [("differ", other)].into_iter());
}

#[test]
fn each_forgery_breaks_its_promise() {
    let run = Run::plan("--banks 4 --nights 3 --cells 300 --seed 7");
    let forgeries = FORGERIES.iter().map(|forgery| ("", *forgery)).chain(WORDED.iter().copied());
    assert_caught(&run, 4, forgeries);
}

#[test]
fn each_forged_ending_or_handover_breaks_its_promise() {
    let run = Run::plan(
        "--banks 5 --nights 5 --cells 50 --seed 9 --timed 0 --cancelled 1 --parked 2 --handover 4",
    );
    assert_caught(&run, 5, EVENTFUL.iter().copied());
}

/// Returns the genuine histories.
fn assert_caught(
    run: &Run,
    banks: usize,
    forgeries: impl Iterator<Item = (&'static str, Forgery)>,
) -> Vec<History> {
    run.finish();
    let genuine: Vec<_> = (0..banks).map(|bank| run.history(bank)).collect();
    let holder = (0..banks).find(|bank| genuine[*bank].iter().any(is_receipt)).unwrap();
    for (number, (words, (promise, everywhere, forge))) in forgeries.enumerate() {
        for (bank, mut history) in genuine.iter().cloned().enumerate() {
            if everywhere || bank == holder {
                forge(&mut history);
            }
            write(run, bank, &history);
        }
        let (clean, report) = run.check();
        let caught = broken(&report).contains(&promise) && report.contains(words);
        assert!(!clean && caught, "forgery {number}:\n{report}");
    }
    genuine
}

#[test]
fn a_stall_that_names_nobody_breaks_its_promise() {
    let run = Run::plan("--banks 4 --nights 2 --cells 1 --seed 8 --faults stalls");
    let plan: Value = serde_json::from_slice(&fs::read(run.path("plan.json")).unwrap()).unwrap();
    fs::create_dir(run.path("records")).unwrap();
    let verdict = json!({"session": "", "proposal": "", "sequence": 0, "previous": "", "inputs": [], "outcome": ""});
    let certificate = json!({"roster": "", "statement": verdict, "signatures": []});
    // The first night's result has come or not. The second's approval has no answer.
    for session in ["night-000", "other"] {
        let result = json!({"index": 0, "session": session, "certificate": certificate, "tables": {}, "padded": [], "seats": []});
        for bank in 0..4 {
            let history = match (0..2).find(|fault| plan["faults"][fault]["bank"] == bank) {
                Some(fault) => vec![
                    json!({"ms": 1, "event": "struck", "fault": fault}),
                    json!({"ms": 40_000, "event": "back"}),
                ],
                None => vec![
                    json!({"ms": 0, "event": "approved", "night": 0, "disk": 0, "proposal": "", "source": "", "bundles": 0}),
                    json!({"ms": 0, "event": "delivered", "disk": 0, "result": result}),
                    json!({"ms": 11_000, "event": "stalled", "reason": "", "waiting_for": []}),
                ],
            };
            write(&run, bank, &history);
            fs::write(run.history_path(bank).with_extension("log"), "").unwrap();
        }
        assert!(broken(&run.check().1).contains(&"Stalls"), "{session}");
    }
}

#[test]
fn a_removal_that_comes_early_or_strikes_another_bank_breaks_its_promise() {
    let run = Run::plan(
        "--banks 5 --nights 2 --cells 1 --seed 13 --handover 1 --removes --handover-in 60",
    );
    fs::create_dir(run.path("records")).unwrap();
    let serving = |era| json!({"ms": 0, "event": "serving", "era": era, "successions": []});
    let left = json!({"ms": 0, "event": "left"});
    for (words, history) in [
        ("bank 0 serves roster 1 before its time", vec![serving(1)]),
        ("bank 0 goes back to roster 0", vec![serving(1), serving(0)]),
        ("bank 0's node is wrong about whether it has left", vec![left]),
    ] {
        for bank in 0..5 {
            write(&run, bank, &history);
            fs::write(run.history_path(bank).with_extension("log"), "").unwrap();
        }
        let report = run.check().1;
        assert!(report.contains(words), "{report}");
    }
}

fn write(run: &Run, bank: usize, history: &History) {
    let text: String = history.iter().map(|line| format!("{line}\n")).collect();
    fs::write(run.history_path(bank), text).unwrap();
}

fn first<'a>(history: &'a mut History, event: &str) -> &'a mut Value {
    history.iter_mut().find(|line| line["event"] == event).unwrap()
}

fn each(history: &mut History, event: &str, edit: fn(&mut Value)) {
    history.iter_mut().filter(|line| line["event"] == event).for_each(edit);
}

/// Replaces a text wherever it stands in a value's JSON.
fn replace_in(value: &mut Value, old: &str, new: &str) {
    *value = value.to_string().replace(old, new).parse().unwrap();
}

fn drop_all(history: &mut History, event: &str) {
    history.retain(|line| line["event"] != event);
}

fn is_receipt(line: &Value) -> bool {
    line["fate"]["accepted"].is_object()
}

fn receipt(history: &mut History) -> &mut Value {
    history.iter_mut().find(|line| is_receipt(line)).unwrap()
}

fn verdict(history: &mut History) -> &mut Value {
    &mut first(history, "delivered")["result"]["certificate"]["statement"]
}

fn products(history: &mut History) -> &mut Value {
    &mut history.iter_mut().find(|line| line["result"]["index"] == PRODUCTS).unwrap()["result"]
}

fn convict_all(history: &mut History) {
    let convicts = ["bank-000", "bank-001", "bank-002", "bank-003"];
    history.push(json!({"ms": 0, "event": "cutting-off", "night": 0, "convicts": convicts}));
}

fn signatures(history: &mut History) -> &mut Vec<Value> {
    first(history, "delivered")["result"]["certificate"]["signatures"].as_array_mut().unwrap()
}

fn edit_table(history: &mut History, table: &str, edit: impl Fn(&str) -> String) {
    let csv = &mut first(history, "delivered")["result"]["tables"][table];
    *csv = json!(edit(csv.as_str().unwrap()));
}

/// Puts the last total out by a ten-thousandth.
fn change_last_digit(csv: &str) -> String {
    let mut bytes = csv.as_bytes().to_vec();
    let point = csv.rfind('.').unwrap();
    bytes[point + 4] ^= 1;
    String::from_utf8(bytes).unwrap()
}

/// Sets the alerts that show whether each of a bank's books was counted.
fn mark_all(csv: &str, bank: usize, alert: &str) -> String {
    let row = |row: &str| match row.split_once(',').unwrap() {
        (cell, _) if cell.starts_with(&format!("bank-{bank:03}/")) => format!("{cell},{alert}\n"),
        _ => format!("{row}\n"),
    };
    csv.lines().map(row).collect()
}

/// Makes the first result say, consistently, that a bank was absent.
fn leave_out(history: &mut History, bank: usize) {
    let row = |status| format!("bank-{bank:03},{status}");
    edit_table(history, "contributors", |csv| csv.replace(&row("counted"), &row("absent")));
    edit_table(history, "cells", |csv| mark_all(csv, bank, "0"));
    verdict(history)["inputs"][bank] = Value::Null;
}

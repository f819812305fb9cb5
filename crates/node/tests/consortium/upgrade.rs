//! The switch from release 7, on folders that began under the first four releases.
//!
//! `tests/golden/folders/record.py` tells each one's story, and `convert.py` what releases 6 and 7 then did. The ledger
//! has chosen this release, and no node has started it yet. `tests/processes/test_old_folders.py` runs the converter itself.

use crate::{harness::*, receipts_kept::start_slow};
use serde_json::Value;
use std::{
    collections::BTreeMap, fs, process::Command, sync::atomic::Ordering::Relaxed, time::Duration,
};
use tempfile::TempDir;
use tidewater_base::Table;
use tidewater_lies::{Liar, Switch};
use tidewater_node::{ConductFactory, Config, Folder, Hooks, api::*};
use tidewater_program::Outcome;
use tidewater_protocol::{self as protocol, AnyTransfer, EpochChange, Request, Statement};
use tidewater_store::released;

const NAMES: [&str; 4] = ["alder", "birch", "cedar", "dogwood"];
pub const OLD_CATALOGUE: &str = "cell,group,limit\nacme/fx,acme,1000.00\nzen/fx,zen,250.00\n";

/// The files of a recording in `tests/golden/folders`.
pub fn extract(case: &str) -> TempDir {
    let root = TempDir::new().unwrap();
    let archive = format!("../../tests/golden/folders/{case}.tar.xz");
    run(Command::new("tar").args(["-xf", &archive, "-C"]).arg(root.path()));
    root
}

/// The converted folders, on ports that are free now.
pub fn unpack(case: &str) -> Consortium {
    let root = extract(&format!("converted/{case}"));
    let sockets = NAMES.map(|name| (name, free_address()));
    let addresses = BTreeMap::from(sockets.map(|(name, socket)| (name.into(), socket.to_string())));
    let banks = sockets.map(|(name, listen)| {
        let folder = Folder::at(root.path().join(name));
        let old = folder.config().unwrap();
        let (addresses, filers) = (addresses.clone(), None);
        let config = Config { listen, addresses, filers, compute_threads: 1, plain: true, ..old };
        folder.set_config(&config).unwrap();
        Bank { folder, node: None }
    });
    choose_this_build(&banks);
    Consortium { roster: banks[3].folder.roster().unwrap(), banks: banks.into(), root }
}

/// Signs the recorded change again, with this build's rulebook, and adds it to each bank's history.
fn choose_this_build(banks: &[Bank]) {
    let mut archive = released::read(&banks[0].folder.archive_path(), "release-7");
    let mut next: Epoch = Table::public("approved", 4).get(&mut archive, &()).unwrap();
    let signed = next.succession.as_mut().unwrap();
    let AnyTransfer::Epoch(recorded) = signed.statement.clone() else { panic!("it is no upgrade") };
    let tidewater_base::Manifest { rulebook, clients_from, .. } =
        protocol::this_manifest().unwrap();
    let change = EpochChange { rulebook, clients_from, ..recorded };
    let members = banks.iter().map(|bank| bank.folder.identity().unwrap());
    signed.signatures = members.map(|own| (own.me, own.sign(change.digest()))).collect();
    signed.statement = AnyTransfer::Epoch(change);
    for Bank { folder, .. } in banks {
        folder.set_history(&[folder.history().unwrap(), vec![next.clone()]].concat()).unwrap();
    }
}

pub fn start(consortium: &mut Consortium, banks: &[usize]) {
    banks.iter().for_each(|bank| consortium.banks[*bank].start());
    for bank in banks.iter().map(|bank| &consortium.banks[*bank]) {
        eventually("the upgrade", || {
            bank.client().status().is_ok_and(|own| own.readiness == Readiness::CaughtUp)
        });
    }
}

pub fn get(bank: &Bank, path: &str) -> String {
    let answer = bank.client().relay(path).map(|body| String::from_utf8(body).unwrap());
    answer.unwrap_or_else(|error| serde_json::json!(refusal::<()>(Err(error))).to_string())
}

/// The figures that an earlier release had saved for a session.
pub fn saved_figures(bank: &Bank, session: &str) -> Vec<i128> {
    let saved = get(bank, &format!("/v1/sessions/{session}/saved"));
    serde_json::from_str::<SavedBook>(&saved).unwrap().figures
}

/// Submits those to a rerun, which has no book yet, and waits for the receipt.
pub fn submit_saved(bank: &Bank, old: &str, new: &str) {
    let client = bank.client();
    let is_void = |own: &Submission| own.state == SubmissionState::Interrupted;
    let before = client.submissions(new).unwrap();
    assert!(before.iter().all(is_void), "the node has filed a book by itself: {before:?}");
    let sent = submit_bare(&client, new, saved_figures(bank, old)).unwrap();
    assert_eq!(client.wait_submitted(new, &sent, WAIT).unwrap().state, SubmissionState::Accepted);
}

/// What a bank's node answered under the release that recorded it, by path.
pub fn recorded(bank: &Bank) -> BTreeMap<String, String> {
    serde_json::from_slice(&fs::read(bank.folder.path().with_extension("json")).unwrap()).unwrap()
}

/// Whether `new` says all that `old` did. Objects may have gained fields, and `lists` entries.
fn covers(new: &Value, old: &Value, lists: bool) -> bool {
    match (new, old) {
        (Value::Object(new), Value::Object(old)) => {
            old.iter().all(|(key, old)| new.get(key).is_some_and(|new| covers(new, old, false)))
        }
        (Value::Array(new), Value::Array(old)) => {
            (new.len() == old.len() || lists && new.len() > old.len())
                && new.iter().zip(old).all(|(new, old)| covers(new, old, false))
        }
        _ => new == old,
    }
}

/// The second release gave zeros for what it could not count. Those are null now.
fn without_false_counts(mut report: Value) -> Value {
    let notes = report["notes"].to_string();
    if notes.contains("not the clearing job") {
        report["tally"] = Value::Null;
    } else if report["contribution"] != "counted" || notes.contains("Own positions are blank") {
        assert_eq!(report["tally"]["own"].take(), 0);
    }
    report
}

pub fn assert_reads_the_same(bank: &Bank) {
    for (path, old) in recorded(bank) {
        let new = get(bank, &path);
        let value = |text: &str| serde_json::from_str::<Value>(text).unwrap();
        let same = match path.rsplit('/').next().unwrap() {
            "schedule" => {
                let mut old = value(&old)["timetable"].take();
                let utc = old.as_object_mut().and_then(|fields| fields.remove("cutoff_utc"));
                if let Some(Value::String(time)) = utc {
                    old["cutoff"] = format!("{time} UTC").into();
                }
                covers(&value(&new)["timetable"], &old, false)
            }
            "outcome" => {
                let outcome = |text| serde_json::from_str::<Outcome>(text).unwrap();
                outcome(&new) == outcome(&old)
            }
            "evidence" => {
                let [new, old] =
                    [&new, &old].map(|text| serde_json::from_str::<Evidence>(text).unwrap());
                new.verify().is_ok()
                    && (new.certificate, new.outcome) == (old.certificate, old.outcome)
            }
            "report" => {
                // The third release's note left the filers out of the index, which counts them.
                let [new, old] = [&new, &old]
                    .map(|text| text.replace("banks' and filers' positions", "banks' positions"));
                covers(&value(&new), &without_false_counts(value(&old)), false)
            }
            "submissions" if old == "[]" => true,
            last => covers(&value(&new), &value(&old), ["results", "rosters"].contains(&last)),
        };
        assert!(same, "{path} was {old}\nand is {new}");
    }
}

pub fn names(bank: &Bank) -> Vec<String> {
    let results = bank.client().results(0, Duration::ZERO).unwrap();
    results.into_iter().map(|result| result.name).collect()
}

pub fn assert_runs_the_next_night(consortium: &Consortium) {
    consortium.night(&clearing("next", OLD_CATALOGUE), "acme/fx,1\n");
    let lineages: Vec<_> = consortium
        .running()
        .map(|bank| verify_lineage(&bank.client().rosters().unwrap()).unwrap())
        .collect();
    assert!(lineages.iter().all(|own| *own == lineages[0]));
    assert!(consortium.running().all(|bank| bank.folder.roster().unwrap().is_upgrade()));
}

/// Upgrades a settled consortium. Dogwood is among the t that stay away, and then fetches what it missed.
pub fn upgrade_with_dogwood_last(consortium: &mut Consortium) {
    start(consortium, &[0, 1, 2]);
    assert_runs_the_next_night(consortium);
    start(consortium, &[3]);
    consortium.running().for_each(assert_reads_the_same);
    let away = &consortium.banks[3];
    assert_eq!(names(away), names(&consortium.banks[0]));
    assert!(away.table("missed", "own").ends_with("dogwood,-1799999999992.4700\n"));
    assert!(away.table("missed-too", "own").ends_with("dogwood,1905.23,1999.98\n"));
    assert_eq!(away.client().status().unwrap().interrupted, [""; 0]);
}

/// Starts the four banks of a folder from the middle of a night. Its open sessions are interrupted.
pub fn upgrade_at_midnight(case: &str) -> Consortium {
    let mut consortium = unpack(case);
    start(&mut consortium, &[0, 1, 2, 3]);
    consortium.running().for_each(assert_reads_the_same);
    assert_eq!(
        consortium.banks[0].client().status().unwrap().interrupted,
        ["lonely", "open", "sealed"]
    );
    consortium
}

#[test]
fn a_settled_consortium_reads_the_same_and_runs_its_standing_order_rounded() {
    let mut consortium = unpack("settled");
    upgrade_with_dogwood_last(&mut consortium);
    let away = &consortium.banks[3];
    let cancelled = consortium.banks[1].client().submissions("cancelled").unwrap();
    let signers = away.client().rosters().unwrap()[1].roster.roster().unwrap();
    cancelled[0].receipt.as_ref().unwrap().verify(&signers).unwrap();
    assert_eq!(code(away.client().approve(&clearing("monday", CATALOGUE))), Code::Conflict);
    let entries = fs::read_dir(away.folder.data_path()).unwrap().flatten();
    let stores = entries.filter(|entry| entry.path().is_dir());
    assert_eq!(stores.count(), 2, "the old store is erased");

    // The order's own cut-off is hours away, so its job is run under another name.
    let source = away.client().schedule().unwrap().unwrap().next.source;
    let monday = away.client().evidence("monday").unwrap().proposal.job;
    let program = Program::Job(tidewater_program::Job { source, ..(*monday).clone() });
    consortium.night(&SessionRequest { program, ..clearing("rounded", "") }, "acme/fx,123.45\n");
    assert!(away.table("rounded", "groups").contains("acme,0,0,493.80,60000.0000"));
}

#[test]
fn sessions_that_were_open_are_interrupted_and_run_again_only_when_told() {
    let consortium = upgrade_at_midnight("third-midnight");
    let first = consortium.banks[0].client();
    assert!(first.metrics().unwrap().contains("\ntidewater_interrupted_sessions 3\n"));
    assert!(first.status().unwrap().sessions.is_empty());
    let taken = refusal(first.approve(&clearing("open", OLD_CATALOGUE)));
    assert!(taken.message.contains("interrupted by the upgrade"), "{taken:?}");

    let rerun =
        SessionRequest { program: Program::Interrupted("open".into()), ..clearing("again", "") };
    assert!(first.preview(&rerun).unwrap().warnings[0].contains("may be left out"));
    consortium.approve(&rerun);
    let twice = SessionRequest { name: "twice".into(), ..rerun.clone() };
    assert_eq!(code(first.approve(&twice)), Code::Closed);
    consortium.running().for_each(|bank| submit_saved(bank, "open", "again"));
    consortium.finish("again");
    assert!(consortium.banks[2].table("again", "groups").contains("acme,0,1,1093.80,"));
    first.cancel("sealed").unwrap();
    assert_eq!(first.status().unwrap().interrupted, ["lonely"]);
}

/// An upgrade's transfer lists no names, so any name may be that of a result on its way.
#[test]
fn a_bank_that_still_fetches_results_from_before_the_upgrade_only_joins_others_approvals() {
    let mut consortium = unpack("settled");
    start(&mut consortium, &[0, 1, 2]);
    let is_for_a_result =
        |request: &Request| matches!(request, Request::Session(_) | Request::Records(_));
    fs::remove_dir_all(consortium.banks[3].folder.data_path()).unwrap();
    let is_slow = start_slow(&mut consortium.banks[3], is_for_a_result);
    let away = &consortium.banks[3];
    let approve = |bank: &Bank, name| bank.client().approve(&clearing(name, CATALOGUE));
    approve(&consortium.banks[0], "next").unwrap();
    eventually("it joins another's approval", || approve(away, "next").is_ok());
    assert_eq!(code(approve(away, "fresh")), Code::Unavailable);
    approve(away, "missed-too").unwrap_err();
    assert_eq!(code(away.client().table_csv("missed-too", "own")), Code::Unavailable);

    is_slow.store(false, Relaxed);
    away.ready();
    assert_eq!(code(approve(away, "missed-too")), Code::Conflict);
    approve(away, "fresh").unwrap();
}

#[test]
fn a_backup_from_before_the_upgrade_follows_the_history_when_its_peers_have_left() {
    let mut consortium = unpack("third-netting");
    let backup = TempDir::new().unwrap();
    copy_folder(&consortium.banks[0].folder.data_path(), &backup.path().join("data"));
    start(&mut consortium, &[0, 1, 2, 3]);
    let results = names(&consortium.banks[0]);
    consortium.roster = consortium.banks[0].folder.roster().unwrap();
    ["elm", "fir", "ginkgo"].into_iter().for_each(|name| consortium.replace(1, name));
    consortium.banks[0].restore(&backup);
    consortium.await_switch(&consortium.roster.clone());
    assert_eq!(names(&consortium.banks[0]), results);
}

#[test]
fn a_member_that_serves_false_results_does_not_keep_a_laggard_from_the_true_ones() {
    let mut consortium = unpack("settled");
    let switch = Switch::default();
    switch.turn_on();
    let conduct: ConductFactory = Box::new(move |engine, own| {
        Box::new(Liar::new(engine, own.clone(), "wrong-output".parse().unwrap(), switch.clone()))
    });
    consortium.banks[0].start_with(Hooks { conduct: Some(conduct), ..Hooks::default() });
    start(&mut consortium, &[1, 2]);
    fs::remove_dir_all(consortium.banks[3].folder.data_path()).unwrap();
    start(&mut consortium, &[3]);
    let away = &consortium.banks[3];
    assert_eq!(names(away), names(&consortium.banks[1]));
    assert!(away.table("missed-too", "own").ends_with("dogwood,1905.23,1999.98\n"));
    assert_runs_the_next_night(&consortium);
    eventually("the accusation", || {
        away.client().status().unwrap().liars.iter().any(|liar| liar.bank == "alder")
    });
}

#[test]
fn saved_figures_are_the_owners_alone_and_go_with_their_night() {
    let consortium = upgrade_at_midnight("third-midnight");
    assert_eq!(saved_figures(&consortium.banks[0], "open"), [12345, 0, -50]);

    let alder = consortium.banks[0].client();
    let rights = [Right::Read, Right::File, Right::Approve].into();
    let token = alder.new_token(&Grant { name: "all".into(), rights }).unwrap().token;
    let url =
        format!("http://{}/v1/sessions/open/saved", consortium.banks[0].folder.endpoint().unwrap());
    let status = |token: &str| {
        agent()
            .get(&url)
            .header("authorization", format!("Bearer {token}"))
            .call()
            .unwrap()
            .status()
    };
    assert_eq!(status(&token), 403);
    assert_eq!(status(&consortium.banks[0].folder.token().unwrap()), 403);
    alder.cancel("open").unwrap();
    assert_eq!(code(alder.relay("/v1/sessions/open/saved")), Code::NotFound);
}

#[test]
fn another_members_backup_from_before_the_upgrade_is_refused_after_it() {
    let mut consortium = unpack("third-midnight");
    let backup = consortium.root.path().join("backup");
    copy_folder(&consortium.banks[1].folder.data_path(), &backup);
    start(&mut consortium, &[0, 1, 2, 3]);
    consortium.banks[0].stop();
    let own = &consortium.banks[0].folder;
    fs::remove_dir_all(own.data_path()).unwrap();
    copy_folder(&backup, &own.data_path());
    let refusal = tidewater_node::Node::start(own).err().expect("it is refused").to_string();
    assert!(refusal.contains("it belongs to the member \"birch\""), "{refusal}");
}

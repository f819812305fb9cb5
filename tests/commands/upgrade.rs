//! The upgrade as an operator meets it. The node's own tests cover each kind of old folder.

use crate::{
    clocks::{set_ahead, start_shifted},
    desk::Desk,
};
use serde_json::Value;
use std::{
    collections::BTreeMap,
    fs,
    os::unix::process::ExitStatusExt,
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::{Duration, Instant},
};
use tidewater_program::library::{Disclosure, clearing_source};

pub const BANKS: [&str; 4] = ["alder", "birch", "cedar", "dogwood"];

/// Folders that an earlier release wrote, with only their ports changed.
pub fn unpack(case: &str) -> Desk {
    let desk = Desk::new();
    let archive = format!("tests/golden/folders/{case}.tar.xz");
    assert!(
        Command::new("tar")
            .args(["-xf", &archive, "-C"])
            .arg(desk.path(""))
            .status()
            .unwrap()
            .success()
    );
    let places = BANKS.map(|bank| (bank, tidewater_ports::free_address()));
    let addresses = places.map(|(bank, at)| format!("{bank} = \"{at}\"\n")).concat();
    for (bank, at) in places {
        let old = desk.read(&format!("{bank}/node.toml"));
        let listen = old.lines().find(|line| line.starts_with("listen = ")).unwrap();
        let new = old.replace(listen, &format!("listen = \"{at}\""));
        desk.write(&format!("{bank}/node.toml"), &format!("{new}[addresses]\n{addresses}"));
    }
    // Dogwood was stopped in mid-night, and a quorum may need it.
    if case.ends_with("settled") {
        let missed = "may_interrupt = [\"missed\", \"missed-last\", \"missed-too\"]";
        desk.write("dogwood/node.toml", &format!("{missed}\n{}", desk.read("dogwood/node.toml")));
    }
    desk
}

/// Has each operator let the upgrade interrupt the open nights.
fn let_go(desk: &Desk) {
    for bank in BANKS {
        let path = format!("{bank}/node.toml");
        desk.write(
            &path,
            &format!("may_interrupt = [\"lonely\", \"open\", \"sealed\"]\n{}", desk.read(&path)),
        );
    }
}

fn start(desk: &mut Desk, bank: &str) {
    let node = desk.command(&format!("-C {bank} node")).stderr(desk.log(bank)).spawn();
    desk.nodes.push(node.unwrap());
}

fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let read = |path: PathBuf| match path.is_dir() {
        true => files(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    paths.flat_map(read).collect()
}

pub fn recorded(desk: &Desk, path: &str) -> Value {
    let answers: Value = serde_json::from_str(&desk.read("alder.json")).unwrap();
    serde_json::from_str(answers[path].as_str().unwrap()).unwrap()
}

#[test]
fn an_operator_checks_upgrades_verifies_old_receipts_and_runs_an_open_night_again() {
    ["midnight", "second-midnight", "third-midnight", "fourth-midnight"]
        .into_iter()
        .for_each(upgrade_in_mid_night);
}

fn upgrade_in_mid_night(case: &str) {
    let mut desk = unpack(case);
    let before = files(&desk.path("alder"));
    let (code, advice, _) = desk.run("-C alder upgrade --check");
    assert!(
        code == Some(4)
            && advice.contains("lonely, open, sealed")
            && advice.contains("Finish or cancel"),
        "{advice}"
    );
    assert!(files(&desk.path("alder")) == before);
    let_go(&desk);
    desk.ok("-C alder upgrade --check");

    BANKS.iter().for_each(|bank| start(&mut desk, bank));
    for bank in BANKS {
        desk.eventually(&format!("-C {bank} status"), |_, status| {
            status.contains("open: interrupted")
        });
    }
    assert!(desk.ok("-C alder upgrade --check").contains("needs no upgrade"));
    desk.fails("-C alder watch open", 4, "approve NEW --from open");
    desk.write(
        "old.json",
        &recorded(&desk, "/v1/sessions/open/submissions")[0]["receipt"].to_string(),
    );
    assert!(
        desk.ok("-C birch verify old.json").contains("the book of alder was accepted for open")
    );
    desk.ok("-C alder result delivered --out delivered");
    assert_eq!(desk.json("-C birch verify delivered")["late"], false);

    for bank in BANKS {
        let (code, _, warning) = desk.run(&format!("-C {bank} approve again --from open --yes"));
        assert!(code == Some(0) && warning.contains("submit its book anew"), "{warning}");
    }
    desk.write("anew.csv", "cell,amount\nacme/fx,273.45\n");
    BANKS.iter().for_each(|bank| drop(desk.ok(&format!("-C {bank} submit again anew.csv"))));
    BANKS[..3].iter().for_each(|bank| drop(desk.ok(&format!("-C {bank} cutoff again"))));
    assert!(
        desk.ok("-C dogwood result again --wait --timeout 60 --table groups").contains("1093.80")
    );
}

/// Last night the followers took alder's limit of 275.00, where their own files have 250.00.
#[test]
fn a_followers_first_night_after_the_upgrade_has_last_nights_catalogue_and_todays_text() {
    const DAY_S: u64 = 86_400;
    let mut desk = unpack("second-settled");
    // The nodes' clocks show 17:00 on a day after the recorded night, whatever today's date is.
    let recorded_s = recorded(&desk, "/v1/schedule")["next"]["cutoff_unix_s"].as_u64().unwrap();
    let now_s = tidewater_clock::unix().as_secs();
    let shown_s = recorded_s.max(now_s).next_multiple_of(DAY_S) + 17 * 3600;
    set_ahead(&desk, shown_s - now_s);
    let night = jiff::Timestamp::from_second(shown_s as i64).unwrap().strftime("nightly-%F");
    for bank in &BANKS[1..] {
        desk.nodes.push(start_shifted(&desk, bank));
    }

    // Alder is away, and the night is past halfway. One follower gives its first file again.
    let order = "schedule set nightly --cutoff 18:00~UTC --follow alder --yes";
    for (bank, job) in BANKS[1..].iter().zip(["--catalogue catalogue.csv", "", ""]) {
        desk.eventually(&format!("-C {bank} status"), |_, status| status.contains("caught-up"));
        desk.ok(&format!("-C {bank} {order} {job}"));
    }
    for bank in &BANKS[1..] {
        desk.ok(&format!("-C {bank} watch {night} --until open --timeout 60"));
        desk.ok(&format!("-C {bank} terms {night} --out {bank}-terms"));
        assert!(desk.read(&format!("{bank}-terms/catalogue.csv")).contains("zen/fx,zen,275"));
        let terms = desk.json(&format!("-C {bank} terms {night}"));
        assert_eq!(terms["preview"]["source"], clearing_source(Disclosure::Groups, false));
    }
}

/// Kills its process at the `KILL_AT`'th sync.
const KILL: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>
static int count(const char *call, int descriptor) {
    static _Atomic long syncs;
    if (++syncs >= atol(getenv("KILL_AT"))) raise(SIGKILL);
    return ((int (*)(int))dlsym(RTLD_NEXT, call))(descriptor);
}
int fsync(int descriptor) { return count("fsync", descriptor); }
int fdatasync(int descriptor) { return count("fdatasync", descriptor); }
"#;

/// Starts alder again and again, and kills it at its first sync, its second and so on, until
/// `is_done`. Returns how often it was killed, and calls `check` each time.
fn kill_at_each_sync(desk: &mut Desk, is_done: impl Fn() -> bool, check: impl Fn()) -> usize {
    let mut kills = 0;
    while !is_done() {
        kills += 1;
        let mut node = desk.command("-C alder node");
        node.env("LD_PRELOAD", desk.library("kill", KILL)).env("KILL_AT", kills.to_string());
        desk.nodes.push(node.stderr(desk.log("alder")).spawn().unwrap());
        let (node, began) = (desk.nodes.last_mut().unwrap(), Instant::now());
        while node.try_wait().unwrap().is_none() && !is_done() {
            assert!(began.elapsed() < Duration::from_secs(60), "the conversion does not go on");
            thread::sleep(Duration::from_millis(1));
        }
        let end = node.kill().and_then(|()| node.wait()).unwrap();
        assert_eq!(end.signal(), Some(9), "alder ended by itself");
        check();
    }
    kills
}

/// Starts alder again and again, and kills it after ever more changes to its data folder, until
/// `is_done`. Calls `check` each time.
fn kill_ever_later(desk: &mut Desk, is_done: impl Fn() -> bool, check: impl Fn()) {
    let data = desk.path("alder/data");
    let state = || {
        let folders = [
            "",
            "archive",
            &format!("archive/release-{}", tidewater_node::RELEASE),
            "archive/release-4",
            "archive/release-3",
            "archive/tables",
            "archive/node",
        ];
        let entries = folders.into_iter().flat_map(|folder| fs::read_dir(data.join(folder)));
        let stamp =
            |entry: fs::DirEntry| Some((entry.path(), entry.metadata().ok()?.modified().ok()?));
        entries.flatten().flatten().filter_map(stamp).collect::<Vec<_>>()
    };
    let mut kills = 0;
    while !is_done() {
        let mut seen = state();
        start(desk, "alder");
        let began = Instant::now();
        let mut changes = 0;
        while changes <= kills && !is_done() {
            let now = state();
            changes += usize::from(now != seen);
            seen = now;
            assert!(began.elapsed() < Duration::from_secs(60), "the upgrade does not go on");
            assert_eq!(desk.nodes.last_mut().unwrap().try_wait().unwrap(), None, "alder ended");
            thread::yield_now();
        }
        let mut node = desk.nodes.pop().unwrap();
        node.kill().and_then(|()| node.wait()).unwrap();
        kills += 1;
        check();
    }
}

#[test]
fn an_upgrade_from_the_first_release_that_is_killed_again_and_again_loses_nothing() {
    upgrade_under_kills("settled", "node");
}

#[test]
fn an_upgrade_from_the_second_release_that_is_killed_again_and_again_loses_nothing() {
    upgrade_under_kills("second-settled", "tables");
}

#[test]
fn an_upgrade_from_the_third_release_that_is_killed_again_and_again_loses_nothing() {
    upgrade_under_kills("third-settled", "release-3");
}

#[test]
fn an_upgrade_from_the_fourth_release_that_is_killed_again_and_again_loses_nothing() {
    upgrade_under_kills("fourth-settled", "release-4");
}

fn upgrade_under_kills(case: &str, old_disk: &str) {
    let mut desk = unpack(case);
    let alder = desk.path("alder");
    if ["settled", "fourth-settled"].contains(&case) {
        // Alder alone has approved a roster, which under these releases may have been a vote.
        let roster = desk.ok("roster fingerprint alder/roster.json");
        let settings = desk.read("alder/node.toml");
        desk.write(
            "alder/node.toml",
            &format!("may_interrupt = [{:?}]\n{settings}", roster.trim()),
        );
    }
    fs::remove_file(alder.join("endpoint")).unwrap();
    let old = files(&alder.join("data"));
    let old_roster = desk.read("alder/roster.json");
    let owner = alder.join("data/archive/owner");
    let is_old = || fs::read(&owner).unwrap() == old[&owner];
    let could_go_back = || {
        let now = files(&alder.join("data"));
        let is_whole = old.iter().all(|(path, bytes)| now.get(path) == Some(bytes));
        is_whole && fs::read_to_string(alder.join("roster.json")).unwrap() == old_roster
    };

    let is_listening = || alder.join("endpoint").exists();
    let kills = kill_at_each_sync(&mut desk, is_listening, || assert!(could_go_back()));
    assert!(kills > 1, "no kill came during the conversion");

    // Dogwood stays away, so no step can be taken without alder.
    BANKS[1..3].iter().for_each(|bank| start(&mut desk, bank));
    let is_erased = || !alder.join("data/archive").join(old_disk).exists();
    kill_ever_later(&mut desk, is_erased, || assert!(!is_old() || could_go_back()));
    start(&mut desk, "alder");
    BANKS[..3]
        .iter()
        .for_each(|bank| drop(desk.ok(&format!("-C {bank} status --wait --timeout 60"))));

    let results = recorded(&desk, "/v1/results");
    let results = results.as_array().unwrap();
    assert_eq!(desk.json("-C alder results").as_array().unwrap().len(), results.len());
    for name in results.iter().map(|result| result["name"].as_str().unwrap()) {
        let tables = recorded(&desk, &format!("/v1/results/{name}/tables"));
        assert_eq!(desk.json(&format!("-C alder result {name}")), tables);
        desk.ok(&format!("-C alder receipt {name} --out receipt-{name}.json"));
        desk.ok(&format!("-C alder verify receipt-{name}.json"));
    }
    assert!(desk.ok("-C alder schedule show nightly").contains("nightly"));

    desk.write("next.csv", "cell,amount\nacme/fx,100.25\n");
    let approve = "approve next --catalogue catalogue.csv --disclose cells --yes";
    for line in [approve, "submit next next.csv", "cutoff next"] {
        BANKS[..3].iter().for_each(|bank| drop(desk.ok(&format!("-C {bank} {line}"))));
    }
    let cells = desk.ok("-C alder result next --wait --timeout 60 --table cells");
    assert!(cells.contains("acme/fx,0,300.75,"), "{cells}");
}

#[test]
fn a_folder_that_has_lost_its_engine_is_not_upgraded() {
    for case in ["midnight", "second-midnight", "third-midnight", "fourth-midnight"] {
        let desk = unpack(case);
        let roster = desk.ok("roster fingerprint alder/roster.json");
        let engine = desk.path(&format!("alder/data/{}/engine", roster.trim()));
        fs::remove_file(engine.join("index")).unwrap();
        desk.fails("-C alder upgrade --check", 1, "engine/index");
        desk.fails("-C alder node", 1, "engine/index");
        fs::remove_dir_all(engine).unwrap();
        desk.fails("-C alder upgrade --check", 1, "engine/index");
    }
}

#[test]
fn an_interrupted_night_is_listed_again_once_its_rerun_is_withdrawn() {
    let mut desk = unpack("third-midnight");
    let_go(&desk);
    BANKS.iter().for_each(|bank| start(&mut desk, bank));
    let listed = |wanted| {
        desk.eventually("-C alder status", |code, status| {
            code == Some(0) && status.contains("open: interrupted") == wanted
        });
    };
    listed(true);
    desk.ok("-C alder approve again --from open --yes");
    listed(false);
    desk.ok("-C alder cancel again");
    listed(true);
    desk.fails("-C alder watch open", 4, "approve NEW --from open");
    desk.ok("-C alder cancel open");
    listed(false);
}

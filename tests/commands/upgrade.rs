//! The upgrade as an operator meets it. The node's own tests cover each kind of old folder.

use crate::desk::Desk;
use serde_json::Value;
use std::{
    collections::BTreeMap,
    fs,
    net::UdpSocket,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

const BANKS: [&str; 4] = ["alder", "birch", "cedar", "dogwood"];

/// Folders that the first release wrote, with only their ports changed.
fn unpack(case: &str) -> Desk {
    let (desk, archive) = (Desk::new(), format!("tests/golden/folders/{case}.tar.xz"));
    assert!(
        Command::new("tar")
            .args(["-xf", &archive, "-C"])
            .arg(desk.path(""))
            .status()
            .unwrap()
            .success()
    );
    let sockets = BANKS.map(|_| UdpSocket::bind("127.0.0.1:0").unwrap());
    let places = || BANKS.iter().zip(sockets.iter().map(|socket| socket.local_addr().unwrap()));
    let addresses: String = places().map(|(bank, at)| format!("{bank} = \"{at}\"\n")).collect();
    for ((bank, at), port) in places().zip(19410..) {
        let old = desk.read(&format!("{bank}/node.toml"));
        let new = old.replace(&format!("127.0.0.1:{port}"), &at.to_string());
        desk.write(&format!("{bank}/node.toml"), &format!("{new}[addresses]\n{addresses}"));
    }
    desk
}

fn start(desk: &mut Desk, bank: &str) {
    let node = desk.command(&format!("-C {bank} node")).stderr(Stdio::null()).spawn();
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

fn recorded(desk: &Desk, path: &str) -> Value {
    let answers: Value = serde_json::from_str(&desk.read("alder.json")).unwrap();
    serde_json::from_str(answers[path].as_str().unwrap()).unwrap()
}

#[test]
fn an_operator_checks_upgrades_verifies_old_receipts_and_runs_an_open_night_again() {
    let mut desk = unpack("midnight");
    let before = files(&desk.path("alder"));
    let advice = desk.ok("-C alder upgrade --check");
    assert!(
        advice.contains("lonely, open, sealed") && advice.contains("Finish or cancel"),
        "{advice}"
    );
    assert!(files(&desk.path("alder")) == before);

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
        assert!(code == Some(0) && warning.contains("may be left out"), "{warning}");
    }
    for bank in BANKS {
        desk.eventually(&format!("-C {bank} receipt again"), |code, _| code == Some(0));
    }
    BANKS[..3].iter().for_each(|bank| drop(desk.ok(&format!("-C {bank} cutoff again"))));
    assert!(
        desk.ok("-C dogwood result again --wait --timeout 60 --table groups").contains("1093.80")
    );
}

/// Kills the node ever later in its work on the folder, until it gets as far as listening.
#[test]
fn a_conversion_that_is_killed_again_and_again_loses_nothing() {
    let mut desk = unpack("settled");
    let (data, old) = (desk.path("alder/data"), files(&desk.path("alder/data")));
    let is_old = || fs::read_to_string(data.join("archive/owner")).unwrap().starts_with("format 2");
    let state = || {
        let folders = ["", "archive", "archive/release-3", "archive/node"]
            .map(|it| fs::read_dir(data.join(it)));
        let entries = folders.into_iter().flatten().flatten().flatten();
        let stamp =
            |entry: fs::DirEntry| Some((entry.path(), entry.metadata().ok()?.modified().ok()?));
        entries.filter_map(stamp).collect::<Vec<_>>()
    };
    fs::remove_file(desk.path("alder/endpoint")).unwrap();
    let mut kills_while_old = 0;
    for allowed in 1.. {
        start(&mut desk, "alder");
        let (mut seen, mut changes, began) = (state(), 0, Instant::now());
        while changes < allowed && !desk.path("alder/endpoint").exists() {
            let now = state();
            changes += usize::from(std::mem::replace(&mut seen, now) != seen);
            assert!(began.elapsed() < Duration::from_secs(60), "the node does not start");
            thread::yield_now();
        }
        let mut node = desk.nodes.pop().unwrap();
        node.kill().and_then(|()| node.wait()).unwrap();
        if is_old() {
            let now = files(&data);
            assert!(
                old.iter().all(|(path, bytes)| now.get(path) == Some(bytes)),
                "the old release's files changed"
            );
            kills_while_old += 1;
        } else if desk.path("alder/endpoint").exists() {
            break;
        }
    }
    assert!(kills_while_old > 0);
    start(&mut desk, "alder");
    desk.eventually("-C alder results", |code, _| code == Some(0));
    let results = recorded(&desk, "/v1/results");
    assert_eq!(desk.json("-C alder results").as_array().unwrap().len(), 7);
    for name in results.as_array().unwrap().iter().map(|result| result["name"].as_str().unwrap()) {
        let tables = recorded(&desk, &format!("/v1/results/{name}/tables"));
        assert_eq!(desk.json(&format!("-C alder result {name}")), tables);
        desk.ok(&format!("-C alder receipt {name} --out receipt-{name}.json"));
        desk.ok(&format!("-C alder verify receipt-{name}.json"));
    }
    assert!(desk.ok("-C alder schedule show").contains("nightly"));
}

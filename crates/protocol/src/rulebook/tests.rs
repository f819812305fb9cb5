mod logic;

use super::*;
use std::{
    fs,
    io::Write,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU32, Ordering},
};

const RELEASES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/golden/releases.txt");

/// The text of each source file under `folder`.
fn sources(folder: &Path) -> Vec<(PathBuf, String)> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let read = |path: PathBuf| match path.is_dir() {
        true => sources(&path),
        false => vec![(path.clone(), fs::read_to_string(path).unwrap())],
    };
    paths.flat_map(read).collect()
}

/// The names of the numeric constants in a source text, outside its tests.
fn numbers(text: &str) -> Vec<&str> {
    let code = text.split("#[cfg(test)]\nmod tests {").next().unwrap();
    let constants = code.lines().filter_map(|line| line.split_once("const ")?.1.split_once(": "));
    let is_number = |kind: &str| {
        let kind = kind.split(' ').next().unwrap();
        ["u8", "u16", "u32", "u64", "u128", "usize", "i64", "f32", "f64", "Duration"]
            .contains(&kind)
    };
    constants.filter(|(_, kind)| is_number(kind)).map(|(name, _)| name).collect()
}

#[test]
fn it_follows_the_sizes_and_the_recorded_decisions_and_not_the_tuning() {
    let usual = rulebook(&Limits::default());
    assert_eq!(rulebook(&Limits { tuning: Limits::tiny().tuning, ..Limits::default() }), usual);
    assert_ne!(rulebook(&Limits { lot_bytes: 1 << 20, ..Limits::default() }), usual);
    let mut limits = Limits::default();
    limits.sizing.probation_one_in += 1;
    assert_ne!(rulebook(&limits), usual);
    for file in 0..RECORDED.len() {
        let mut recorded = RECORDED;
        recorded[file] = &recorded[file][1..];
        assert_ne!(digest(&Limits::default(), recorded, OLD_STATES), usual);
    }
}

/// With the test above, this shows that no number of a rule can change without the rulebook.
#[test]
fn every_number_that_a_rule_reads_is_in_the_rulebook() {
    let mut rules = 0;
    for (path, text) in sources(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src")) {
        // A rule is applied in an `Env`, and its state has no other reader that must agree.
        let name = path.file_name().unwrap().to_str().unwrap();
        let is_rule = ["rules.rs", "state.rs"].contains(&name) || text.contains("env: &");
        if is_rule && !name.contains("tests") {
            let mut own = numbers(&text);
            own.retain(|name| *name != "FORMAT");
            assert!(own.is_empty(), "{path:?} has {own:?}; move them into `Limits`");
            assert!(!text.contains(".tuning"), "{path:?} reads what parties need not agree on");
            rules += 1;
        }
    }
    assert!(rules >= 15, "only {rules} files of rules were found");

    let limits = include_str!("../limits.rs");
    let hashed = limits.split("fn rules(").nth(1).unwrap().split("\n    }\n").next().unwrap();
    for name in numbers(limits) {
        assert!(hashed.contains(name), "`Limits::rules` lacks {name}");
    }
    let skipped = limits.split("#[serde(skip").skip(1).map(|rest| rest.lines().nth(1).unwrap());
    assert_eq!(skipped.collect::<Vec<_>>(), ["    pub tuning: Tuning,"]);
}

fn first_states() -> String {
    let line = |old| format!("{}\n", first_state(old).expect("every later release reads it"));
    OLD_STATES.map(line).concat()
}

#[test]
fn a_new_log_starts_from_the_golden_conversion_of_an_old_state() {
    assert_eq!(first_states(), include_str!("../../golden/first-state.txt"));
    let old = Lasting::decode(OLD_STATES[0]).unwrap();
    let lossy = Lasting { kept: Default::default(), ..old }.encode();
    let mut states = OLD_STATES;
    states[0] = &lossy;
    let limits = Limits::default();
    assert_ne!(digest(&limits, RECORDED, states), rulebook(&limits));
}

#[test]
#[ignore = "it writes a golden file"]
fn record_the_first_states() {
    fs::write(Path::new(RELEASES).with_file_name("first-state.txt"), first_states()).unwrap();
}

#[test]
fn the_first_version_is_this_builds_but_for_bug_fixes() {
    let Version([major, minor, _]) = FIRST_VERSION;
    assert!(env!("CARGO_PKG_VERSION").starts_with(&format!("{major}.{minor}.")));
}

#[test]
fn a_processor_that_answers_in_two_ways_has_no_release() {
    let calls = AtomicU32::new(0);
    let unsteady = || Digest::of("test", &calls.swap(1, Ordering::Relaxed));
    assert_eq!(rehearse_twice(unsteady), Err(FaultyProcessor));
    assert_eq!(this_release().unwrap().rulebook, rulebook(&Limits::default()));
}

#[test]
fn a_release_that_is_out_keeps_its_rulebook() {
    let own = this_release().unwrap();
    for line in fs::read_to_string(RELEASES).unwrap().lines().skip(1) {
        let (number, recorded) = line.split_once(' ').unwrap();
        let is_earlier = number.parse::<u32>().unwrap() < own.number;
        let is_same = number == own.number.to_string() && recorded == own.rulebook.to_string();
        assert!(is_earlier || is_same, "release {number} is out with other rules; raise `RELEASE`");
    }
}

#[test]
#[ignore = "it adds this release to a golden file"]
fn freeze() {
    let Release { number, rulebook } = this_release().unwrap();
    let mut file = fs::OpenOptions::new().append(true).open(RELEASES).unwrap();
    writeln!(file, "{number} {rulebook}").unwrap();
}

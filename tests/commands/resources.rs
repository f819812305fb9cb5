//! Jobs that a node cannot afford or fetch.

use crate::desk::{BANKS, Desk};

/// A consortium whose nodes may each use this many MiB, and 1,024 open files.
fn consortium(memory_mib: [u64; 4]) -> Desk {
    let mut desk = Desk::with_cards();
    for (bank, mib) in BANKS.iter().zip(memory_mib) {
        let settings = format!("{bank}/node.toml");
        desk.write(&settings, &format!("memory_mib = {mib}\n{}", desk.read(&settings)));
        desk.start(bank, "roster.json");
    }
    desk.each("status --wait --timeout 60");
    #[cfg(target_os = "linux")]
    for node in &desk.nodes {
        use rustix::process::{Pid, Resource, Rlimit, prlimit};
        let files = Rlimit { current: Some(1024), maximum: Some(1024) };
        prlimit(Some(Pid::from_child(node)), Resource::Nofile, files).unwrap();
    }
    desk
}

/// A program whose array `a` has this many secret entries.
fn program(lanes: u64, rest: &str) -> String {
    format!("axis lane = {lanes}\ninput x: field\nlet a = sum(x, bank) + index(lane)\n{rest}\n")
}

#[test]
fn jobs_that_would_stop_the_consortium_are_refused_and_the_next_night_runs() {
    let desk = consortium([6144; 4]);
    let arrays: String = (1..8).map(|at| format!("let a{at} = a * {at} + a\n")).collect();
    let memory = format!("{arrays}output y: field = sum(a1 + a2 + a3 + a4 + a5 + a6 + a7)");
    let repeat =
        |count, step| format!("repeat {count} {{\na = {step}\n}}\noutput y: field = sum(a)");
    for (source, cause) in [
        (program(1 << 26, &memory), "MiB of memory, and this node may use 6144"),
        (program(1 << 22, &repeat(5000, "a * a")), "MiB of disk"),
        (program(1 << 24, &repeat(15_000, "a + a")), "array entries"),
        (program(28_000_000, "output y[lane]: field = a"), "a node can fetch 256"),
    ] {
        desk.write("hog.tw", &source);
        desk.fails("-C a approve hog --program hog.tw --yes", 2, cause);
        desk.fails("-C a schedule set hog --cutoff 12:00~UTC --program hog.tw --yes", 2, cause);
    }
    desk.each("approve night --catalogue catalogue.csv --yes");
    desk.each("submit night book.csv --timeout 60");
    desk.vote("cutoff night");
    desk.each("result night --wait --timeout 60");
}

#[test]
fn a_node_that_cannot_afford_what_a_quorum_approved_stands_aside_and_gets_the_result() {
    let desk = consortium([2048, 2048, 2048, 80]);
    desk.write("wide.tw", &program(1 << 21, "output y: field = sum(a + a)"));
    desk.write("x.csv", "x\n1\n");
    desk.fails("-C d approve wide --program wide.tw --yes", 2, "this node may use 80");
    desk.vote("approve wide --program wide.tw --yes");
    desk.vote("submit wide x.csv --timeout 60");
    desk.eventually("-C d status", |_, status| status.contains("lacks the memory or the disk"));
    desk.vote("cutoff wide");
    assert_eq!(
        desk.json("-C d result wide --wait --timeout 60"),
        desk.json("-C a result wide --wait")
    );
}

#[test]
fn a_program_is_explained_with_the_disk_that_its_approval_asks() {
    let desk = Desk::running();
    desk.write("squares.tw", &program(20_000, "output y: field = sum(a * a)"));
    for cold in ["", " --cold"] {
        let facts = desk.json(&format!("program explain squares.tw --banks 4{cold}"));
        let preview = desk.json(&format!("-C a approve n --program squares.tw --preview{cold}"));
        assert_eq!(facts["explanation"], preview["explanation"]);
        let [named, asked] = [&facts["footprint"]["disk"], &preview["cost"]["disk_bytes"]]
            .map(|bytes| bytes.as_u64().unwrap());
        // Approval also asks room for one more night's terms.
        assert!((named..named + (1 << 20)).contains(&asked), "{named} for {asked}");
    }
}

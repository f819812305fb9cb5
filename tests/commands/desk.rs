//! A folder to work in, and the nodes started from it.

use serde_json::Value;
use std::{
    fs,
    path::PathBuf,
    process::{Child, Command, Output},
    thread,
    time::{Duration, Instant},
};
use tempfile::TempDir;

pub const BANKS: [&str; 4] = ["a", "b", "c", "d"];

/// What a new series needs beside its catalogue.
pub const SERIES: &str = "--currency USD --layout layout.txt";

pub struct Desk {
    root: TempDir,
    logs: TempDir,
    pub nodes: Vec<Child>,
}

impl Desk {
    pub fn new() -> Self {
        let [root, logs] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let desk = Self { root, logs, nodes: Vec::new() };
        desk.write("catalogue.csv", "cell,group,limit\nx,g,1\ny,g,1\n");
        desk.write("book.csv", "cell,amount\nx,1.50\ny,-0.25\n");
        desk.write("layout.txt", "currency = USD\ngross = 1..99\n");
        desk
    }

    /// Four banks with cards, and their roster in `roster.json`.
    pub fn with_cards() -> Self {
        let desk = Self::new();
        for bank in BANKS {
            let at = tidewater_ports::free_address();
            desk.ok(&format!(
                "-C {bank} init --name {bank} --address {at} --listen {at} --api 127.0.0.1:0 --plain"
            ));
        }
        desk.ok("roster new --name test --out roster.json a/card.json b/card.json c/card.json d/card.json");
        desk
    }

    /// A founded consortium.
    pub fn running() -> Self {
        let mut desk = Self::with_cards();
        BANKS.iter().for_each(|bank| desk.start(bank, "roster.json"));
        desk.each("status --wait --timeout 60");
        desk
    }

    pub fn start(&mut self, bank: &str, roster: &str) {
        let fingerprint = self.ok(&format!("roster fingerprint {roster}"));
        self.ok(&format!("-C {bank} join {roster} --fingerprint {fingerprint}"));
        let mut node = self.command(&format!("-C {bank} node"));
        self.nodes.push(node.stderr(self.log(bank)).spawn().unwrap());
    }

    /// Where that bank's node logs. A test that fails prints the end of it.
    pub fn log(&self, bank: &str) -> fs::File {
        fs::File::options().create(true).append(true).open(self.logs.path().join(bank)).unwrap()
    }

    /// The most memory that one of the nodes has had.
    #[cfg(target_os = "linux")]
    pub fn peak_mib(&self, node: usize) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.nodes[node].id())).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path(name), text).unwrap();
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    /// The names in a folder, in order.
    pub fn list(&self, folder: &str) -> Vec<String> {
        let entries = fs::read_dir(self.path(folder)).unwrap();
        let mut names =
            Vec::from_iter(entries.map(|it| it.unwrap().file_name().into_string().unwrap()));
        names.sort();
        names
    }

    /// A `~` stands for a space within an argument.
    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
        command
            .args(line.split_whitespace().map(|word| word.replace('~', " ")))
            .current_dir(&self.root)
            .env_remove("TIDEWATER_FOLDER");
        command
    }

    pub fn run(&self, line: &str) -> (Option<i32>, String, String) {
        let Output { status, stdout, stderr } = self.command(line).output().unwrap();
        (status.code(), String::from_utf8(stdout).unwrap(), String::from_utf8(stderr).unwrap())
    }

    #[track_caller]
    pub fn ok(&self, line: &str) -> String {
        let (code, stdout, stderr) = self.run(line);
        assert_eq!(code, Some(0), "{line}: {stdout}{stderr}");
        stdout
    }

    #[track_caller]
    pub fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.ok(&format!("{line} --json"))).unwrap()
    }

    #[track_caller]
    pub fn each(&self, line: &str) {
        for bank in BANKS {
            self.ok(&format!("-C {bank} {line}"));
        }
    }

    #[track_caller]
    pub fn fails(&self, line: &str, expected: i32, advice: &str) {
        let (code, _, stderr) = self.run(line);
        assert!(code == Some(expected) && stderr.contains(advice), "{line}: {code:?}, {stderr}");
    }

    /// Waits for news that must cross the network.
    #[track_caller]
    pub fn eventually(&self, line: &str, holds: impl Fn(Option<i32>, &str) -> bool) {
        let start = Instant::now();
        loop {
            let (code, stdout, stderr) = self.run(line);
            if holds(code, &stdout) {
                return;
            }
            assert!(start.elapsed() < Duration::from_secs(60), "{line}: {stdout}{stderr}");
            thread::sleep(Duration::from_millis(200));
        }
    }

    /// A quorum says so. The fourth bank could find the session closed already.
    pub fn vote(&self, line: &str) {
        for bank in &BANKS[..3] {
            self.ok(&format!("-C {bank} {line}"));
        }
    }
}

impl Drop for Desk {
    fn drop(&mut self) {
        for node in &mut self.nodes {
            drop(node.kill().and_then(|()| node.wait()));
        }
        if thread::panicking() {
            for log in fs::read_dir(&self.logs).into_iter().flatten().flatten() {
                let text = fs::read_to_string(log.path()).unwrap_or_default();
                let lines = Vec::from_iter(text.lines());
                let end = lines[lines.len().saturating_sub(30)..].join("\n");
                eprintln!("== {}\n{end}", log.file_name().display());
            }
        }
    }
}

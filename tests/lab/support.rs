//! Runs the executable in a scratch folder, and reads what it leaves there.

use serde_json::Value;
use std::{
    fs,
    path::PathBuf,
    process::{Child, Command, Output, Stdio},
    thread,
    time::{Duration, Instant},
};
use tempfile::TempDir;

pub struct Scratch(TempDir);

impl Scratch {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    /// A folder with generated books in `in`.
    pub fn with_books(banks: usize) -> Self {
        let scratch = Self::new();
        scratch.succeed(&format!("lab generate in --banks {banks} --cells 250 --seed 1"));
        scratch
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write(&self, name: &str, text: impl ToString) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path(name), text.to_string()).unwrap();
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap_or_else(|error| panic!("{name}: {error}"))
    }

    pub fn report(&self) -> Value {
        serde_json::from_str(&self.read("out/report.json")).unwrap()
    }

    /// A bank's status in the result, as another bank delivered it.
    pub fn status(&self, bank: usize, reader: usize) -> String {
        let contributors = self.read(&format!("out/bank-{reader:03}/contributors.csv"));
        contributors.lines().nth(bank + 1).unwrap().split_once(',').unwrap().1.to_owned()
    }

    pub fn start(&self, arguments: &str) -> Child {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
        command
            .args(arguments.split_whitespace())
            .current_dir(self.0.path())
            .env("TMPDIR", self.0.path());
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    }

    /// Returns standard output.
    pub fn succeed(&self, arguments: &str) -> String {
        succeeded(self.start(arguments))
    }

    /// Returns standard error.
    pub fn fail(&self, arguments: &str) -> String {
        failed(self.start(arguments))
    }
}

fn finish(child: Child) -> (bool, String, String) {
    let Output { status, stdout, stderr } = child.wait_with_output().unwrap();
    (status.success(), String::from_utf8(stdout).unwrap(), String::from_utf8(stderr).unwrap())
}

pub fn succeeded(child: Child) -> String {
    let (success, stdout, stderr) = finish(child);
    assert!(success, "{stdout}{stderr}");
    stdout
}

pub fn failed(child: Child) -> String {
    let (success, stdout, stderr) = finish(child);
    assert!(!success, "{stdout}{stderr}");
    stderr
}

pub fn wait_until(what: &str, condition: impl Fn() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < Duration::from_secs(60), "still waiting until {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

//! Faults that need a process of their own. They are apart from the other tests because a child
//! briefly inherits every lock that its parent holds.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;
use tidewater_base::Disk;
use tidewater_store::{Owner, Store, StoreError};

const FOLDER: &str = "TIDEWATER_TEST_FOLDER";

fn open(folder: &Path) -> Result<Store, StoreError> {
    Store::open(folder, Owner::default())
}

/// Commits generation after generation, and reports each, until the disk fails.
fn write_until_failure(folder: &Path) {
    let mut disk = open(folder).unwrap().disk("engine");
    loop {
        let generation = disk.keys("small/").len() + 1;
        disk.put(&format!("small/{generation}"), vec![0; 30_000].into());
        disk.put("bulk", vec![generation as u8; 100_000].into());
        match disk.commit() {
            Ok(()) => eprintln!("{generation}"),
            Err(error) => return eprintln!("{error}"),
        }
    }
}

/// The generation on disk, which must be whole.
fn generation(folder: &Path) -> usize {
    let mut disk = open(folder).unwrap().disk("engine");
    let generation = disk.keys("small/").len();
    assert!(disk.get("bulk").unwrap() == vec![generation as u8; 100_000]);
    disk.commit().unwrap();
    generation
}

/// Runs this test program as the writer, with a limit on the size of a file.
fn writer(folder: &Path, blocks: &str) -> Command {
    let mut command = Command::new("sh");
    command.args(["-c", &format!("trap '' XFSZ; ulimit -f {blocks}; exec \"$0\" --nocapture")]);
    command.arg(std::env::current_exe().unwrap()).env(FOLDER, folder);
    command.stdout(Stdio::null()).stderr(Stdio::piped());
    command
}

#[test]
fn commits_are_atomic_when_the_process_is_killed_or_the_index_cannot_grow() {
    if let Some(folder) = std::env::var_os(FOLDER) {
        return write_until_failure(folder.as_ref());
    }
    let folder = tempfile::tempdir().unwrap();
    for delay in 0..20 {
        let mut child = writer(folder.path(), "1000000").spawn().unwrap();
        let mut reports = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
        let first = reports.next().unwrap();
        let rival = open(folder.path());
        std::thread::sleep(Duration::from_micros(delay * 170));
        child.kill().unwrap();
        child.wait().unwrap();
        assert!(matches!(rival, Err(StoreError::InUse(_))));
        let reported: usize = reports.last().unwrap_or(first).parse().unwrap();
        assert!((reported..=reported + 1).contains(&generation(folder.path())));
    }

    let folder = tempfile::tempdir().unwrap();
    let reports =
        String::from_utf8(writer(folder.path(), "6000").output().unwrap().stderr).unwrap();
    let last = reports.lines().last().unwrap();
    assert!(last.contains("index") && last.contains("Free some space"), "{last}");
    assert_eq!(generation(folder.path()), reports.lines().count() - 1);
}

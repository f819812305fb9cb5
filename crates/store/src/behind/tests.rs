use super::*;
use crate::Store;
use rand::{Rng, SeedableRng};
use std::time::Duration;
use tidewater_base::MemoryDisk;

fn open(folder: &tempfile::TempDir) -> StoreDisk {
    Store::open(folder, Default::default()).unwrap().disk("engine")
}

/// Holds the disk's thread until the returned sender is dropped.
fn hold(disk: &mut WriteBehind) -> mpsc::Sender<()> {
    let (release, released) = mpsc::channel();
    let (arrive, arrived) = mpsc::channel();
    disk.commit_then(Box::new(move || _ = arrive.send(()).map(|()| released.recv()))).unwrap();
    arrived.recv().unwrap();
    release
}

fn contents(disk: &mut dyn Disk) -> Vec<(String, Option<Bytes>)> {
    disk.keys("").into_iter().map(|key| (key.clone(), disk.get(&key))).collect()
}

#[test]
fn it_reads_as_a_plain_disk_does_however_far_its_thread_is_behind() {
    let folder = tempfile::tempdir().unwrap();
    let mut disk = WriteBehind::new(open(&folder)).unwrap();
    let mut model = MemoryDisk::default();
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for step in 0..3000_usize {
        let prefix = ["a/", "secret/"][rng.random_range(0..2)];
        let key = format!("{prefix}{}", rng.random_range(0..12));
        match rng.random_range(0..8) {
            0 | 1 => {
                let value = Bytes::from(vec![step as u8; [3, 40_000][step % 2]]);
                disk.put(&key, value.clone());
                model.put(&key, value);
            }
            2 => {
                disk.remove(&key);
                model.remove(&key);
            }
            3 => disk.commit_then(Box::new(|| ())).unwrap(),
            4 => assert_eq!(disk.keys(prefix), model.keys(prefix)),
            _ => assert_eq!(disk.get(&key), model.get(&key)),
        }
    }
    disk.commit_then(Box::new(|| ())).unwrap();
    disk.put("never handed over", "lost".into());
    drop(disk);
    assert_eq!(contents(&mut open(&folder)), contents(&mut model));
}

#[test]
fn what_waits_runs_in_order_and_only_once_the_index_has_its_commit() {
    let folder = tempfile::tempdir().unwrap();
    let mut disk = WriteBehind::new(open(&folder)).unwrap();
    let (report, reports) = mpsc::channel();
    let release = hold(&mut disk);
    for turn in 0..4 {
        // A turn that writes nothing may still rest on the one before.
        if turn % 2 == 0 {
            disk.put(&format!("turn/{turn}"), "saved".into());
        }
        let lookup = disk.lookup.clone();
        let report = report.clone();
        let is_saved = move || lookup.read(&format!("turn/{}", turn & !1)).unwrap().is_some();
        disk.commit_then(Box::new(move || report.send((turn, is_saved())).unwrap())).unwrap();
    }
    assert!(reports.try_recv().is_err());
    drop(release);
    disk.drain().unwrap();
    assert_eq!(Vec::from_iter(reports.try_iter()), [(0, true), (1, true), (2, true), (3, true)]);
}

#[cfg(target_os = "linux")]
#[test]
fn nothing_is_released_from_a_failed_commit_on() {
    let folder = tempfile::tempdir().unwrap();
    let mut failing = open(&folder);
    failing.redirect("/dev/full");
    let mut disk = WriteBehind::new(failing).unwrap();
    let (report, reports) = mpsc::channel();
    let release = hold(&mut disk);
    disk.put("secret/share", "lost".into());
    for report in [report.clone(), report] {
        disk.commit_then(Box::new(move || report.send(()).unwrap())).unwrap();
    }
    drop(release);
    assert!(disk.drain().unwrap_err().0.contains("Free some space"));
    assert!(disk.commit_then(Box::new(|| panic!("released"))).is_err());
    drop(disk);
    assert!(reports.recv().is_err());
    assert!(open(&folder).keys("").is_empty());
}

#[test]
fn the_owner_waits_for_a_disk_that_is_far_behind() {
    let folder = tempfile::tempdir().unwrap();
    let mut disk = WriteBehind::new(open(&folder)).unwrap();
    let release = hold(&mut disk);
    disk.put("large", vec![0; MAX_PENDING_BYTES + 1].into());
    disk.commit_then(Box::new(|| ())).unwrap();
    disk.remove("large");
    let (done, is_done) = mpsc::channel();
    let owner = thread::spawn(move || done.send(disk.commit_then(Box::new(|| ()))).unwrap());
    assert!(is_done.recv_timeout(Duration::from_millis(200)).is_err());
    drop(release);
    is_done.recv().unwrap().unwrap();
    owner.join().unwrap();
}

#[test]
fn a_commit_to_an_index_that_was_deleted_releases_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let mut filled = open(&folder);
    // An index that is mostly full is never looked at for compaction.
    (0..200).for_each(|key| filled.put(&key.to_string(), vec![1; 30_000].into()));
    filled.commit().unwrap();
    let mut disk = WriteBehind::new(filled).unwrap();
    std::fs::remove_file(folder.path().join("engine/index")).unwrap();
    let (report, reports) = mpsc::channel();
    disk.put("small", "lost".into());
    disk.commit_then(Box::new(move || report.send(()).unwrap())).unwrap();
    assert!(disk.drain().is_err() && reports.recv().is_err());
}

//! The store as a node sees it, including crashes and damage.

use bytes::Bytes;
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use tempfile::tempdir;
use tidewater_base::{Digest, Disk, MemoryDisk};
use tidewater_store::{Owner, Store, StoreDisk, StoreError, released};

fn open(folder: impl AsRef<Path>) -> StoreDisk {
    Store::open(folder, Owner::default()).unwrap().disk("engine")
}

fn noise(seed: u64, len: usize) -> Bytes {
    let mut bytes = vec![0; len];
    ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes.into()
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

fn space(folder: &Path) -> u64 {
    files(folder).iter().map(|path| path.metadata().unwrap().blocks() * 512).sum()
}

fn holds(folder: &Path, needle: &[u8]) -> bool {
    let holds = |path| fs::read(path).unwrap().windows(needle.len()).any(|at| at == needle);
    files(folder).into_iter().any(holds)
}

/// Copies the files as they are now, which is what a killed process would leave.
fn copy(from: &Path, to: &Path) {
    for path in files(from) {
        let target = to.join(path.strip_prefix(from).unwrap());
        fs::create_dir_all(target.parent().unwrap()).unwrap();
        fs::copy(path, target).unwrap();
    }
}

fn flip(path: &Path, offset: u64) {
    let file = fs::OpenOptions::new().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 0x55], offset).unwrap();
}

fn contents(disk: &mut dyn Disk) -> Vec<(Option<Bytes>, String)> {
    disk.keys("").into_iter().map(|key| (disk.get(&key), key)).collect()
}

#[test]
fn it_agrees_with_the_memory_disk_through_crashes() {
    let mut folder = tempdir().unwrap();
    let mut disk = open(&folder);
    let mut model = MemoryDisk::default();
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for step in 0..3000 {
        let prefix = ["a/", "a/1", "b/", "secret/"][rng.random_range(0..4)];
        let key = format!("{prefix}{}", rng.random_range(0..12));
        match rng.random_range(0..100) {
            0..45 => {
                let value = noise(step, [0, 9, 4088, 4089, 32768, 32769][rng.random_range(0..6)]);
                disk.put(&key, value.clone());
                model.put(&key, value);
            }
            45..60 => {
                disk.remove(&key);
                model.remove(&key);
            }
            60..80 => assert_eq!(disk.get(&key), model.get(&key)),
            80..90 => assert_eq!(disk.keys(prefix), model.keys(prefix)),
            90..99 => disk.commit().and(model.commit()).unwrap(),
            _ => {
                let remains = tempdir().unwrap();
                copy(folder.path(), remains.path());
                disk = open(&remains);
                folder = remains;
                model.crash();
                assert_eq!(contents(&mut disk), contents(&mut model));
            }
        }
    }
    disk.commit().unwrap();
}

#[test]
fn disks_commit_independently() {
    let folder = tempdir().unwrap();
    let store = Store::open(&folder, Owner::default()).unwrap();
    let mut log = store.disk("log");
    let mut engine = store.disk("engine");
    log.put("key", "log".into());
    engine.put("key", "engine".into());
    log.commit().unwrap();
    drop((log, engine));
    assert_eq!(store.disk("log").get("key").unwrap(), "log");
    assert_eq!(store.disk("engine").get("key"), None);
}

#[test]
fn an_empty_commit_touches_nothing() {
    let folder = tempdir().unwrap();
    let mut disk = open(&folder);
    let read = || files(folder.path()).iter().map(|at| fs::read(at).unwrap()).collect::<Vec<_>>();
    let before = read();
    disk.remove("absent");
    disk.commit().unwrap();
    assert!(before == read());
}

#[test]
#[cfg(target_os = "linux")]
fn removal_frees_space() {
    for len in [30_000, 300_000] {
        let folder = tempdir().unwrap();
        let mut disk = open(&folder);
        (0..30_000_000 / len).for_each(|at| disk.put(&format!("bulk/{at}"), noise(0, len)));
        disk.put("kept", noise(1, len));
        disk.commit().unwrap();
        assert!(space(folder.path()) > 30_000_000);
        disk.remove_prefix("bulk/");
        disk.commit().unwrap();
        assert!(space(folder.path()) < 2_000_000, "{}", space(folder.path()));
        assert_eq!(disk.get("kept"), Some(noise(1, len)));
    }
}

#[test]
fn a_restart_forgoes_no_space_and_rewrites_no_dense_index() {
    let folder = tempdir().unwrap();
    for len in [1500, 800] {
        let mut disk = open(&folder);
        (0..20_000).for_each(|at| disk.put(&format!("record/{at}"), noise(at, len)));
        disk.commit().unwrap();
    }
    let before = space(folder.path());
    open(&folder).give_back_space().unwrap();
    let after = space(folder.path());
    assert!(before > 30_000_000 && after < 22_000_000, "{before} {after}");

    let (mut disk, index) = (open(&folder), folder.path().join("engine/index"));
    let dense = fs::read(&index).unwrap();
    disk.give_back_space().unwrap();
    assert!(fs::read(&index).unwrap() == dense);
}

#[test]
fn values_that_shrink_here_and_there_give_their_space_back() {
    let folder = tempdir().unwrap();
    let mut disk = open(&folder);
    let mut fill = |len| {
        (0..10_000).for_each(|at| disk.put(&format!("record/{at}"), noise(at, len)));
        disk.commit().unwrap();
        let committed = space(folder.path());
        disk.give_back_space().unwrap();
        (committed, space(folder.path()))
    };
    let (before, after) = fill(1500);
    assert_eq!(before, after, "nothing has gone, so nothing is written again");
    let (before, after) = fill(800);
    assert!(before > 15_000_000 && after < 11_000_000, "{before} {after}");
    drop(disk);
    let mut disk = open(&folder);
    assert!((0..10_000).all(|at| disk.get(&format!("record/{at}")) == Some(noise(at, 800))));
}

#[test]
fn removed_replaced_and_uncommitted_secrets_are_in_no_file() {
    let folder = tempdir().unwrap();
    let secrets: Vec<Bytes> = (0..4).map(|seed| noise(seed, 24)).collect();
    let held = || secrets.iter().map(|secret| holds(folder.path(), secret)).collect::<Vec<_>>();
    let mut disk = open(&folder);
    (0..3).for_each(|at| disk.put(&format!("secret/{at}"), secrets[at].clone()));
    disk.commit().unwrap();
    disk.remove("secret/0");
    disk.put("secret/2", "other".into());
    disk.commit().unwrap();
    disk.put("secret/3", secrets[3].clone());
    assert_eq!(held(), [false, true, false, true]);
    drop(disk);
    open(&folder).commit().unwrap();
    assert_eq!(held(), [false, true, false, false]);
}

#[test]
fn opening_finishes_an_interrupted_removal() {
    let folder = tempdir().unwrap();
    let mut disk = open(&folder);
    (0..5).for_each(|at| disk.put(&format!("secret/{at}"), noise(at, 24)));
    disk.commit().unwrap();
    let pack = folder.path().join("engine/0.pack");
    let whole = fs::read(&pack).unwrap();
    [0, 2, 4].iter().for_each(|at| disk.remove(&format!("secret/{at}")));
    disk.commit().unwrap();
    drop(disk);
    fs::write(&pack, whole).unwrap();
    assert_eq!(open(&folder).get("secret/3"), Some(noise(3, 24)));
    assert!((0..5).all(|at| holds(folder.path(), &noise(at, 24)) == (at % 2 == 1)));
}

#[test]
fn only_the_owner_can_read_the_folder() {
    let parent = tempdir().unwrap();
    let folder = parent.path().join("data");
    fs::create_dir(&folder).unwrap();
    let mut disk = open(&folder);
    disk.put("secret/1", "secret".into());
    disk.commit().unwrap();
    for path in files(&folder).into_iter().chain([folder.join("engine"), folder]) {
        assert_eq!(path.metadata().unwrap().mode() & 0o077, 0, "{path:?}");
    }
}

#[test]
fn a_folder_has_one_user_at_a_time() {
    let folder = tempdir().unwrap();
    let open = || Store::open(&folder, Owner::default());
    let store = open().unwrap();
    let disk = store.disk("log");
    assert!(store.disk("log").commit().unwrap_err().0.contains("in use"));
    drop(store);
    assert!(matches!(open(), Err(StoreError::InUse(_))));
    drop(disk);
    assert!(open().is_ok());
}

#[test]
fn a_foreign_or_newer_folder_is_refused() {
    let folder = tempdir().unwrap();
    drop(open(&folder));
    let refusal = |roster, me| {
        let owner = Owner { roster: Digest([roster; 32]), me, ..Owner::default() };
        Store::open(&folder, owner).err().unwrap()
    };
    assert!(matches!(refusal(1, 0), StoreError::OtherConsortium(_)));
    assert!(matches!(refusal(0, 3), StoreError::OtherMember { owner: 0, me: 3, .. }));
    let owner = folder.path().join("owner");
    flip(&owner, 25);
    assert!(matches!(refusal(0, 0), StoreError::Damaged(_)));
    fs::write(&owner, "format 5\n").unwrap();
    assert!(matches!(refusal(0, 0), StoreError::NewerFormat(_, 5)));
    fs::write(&owner, "format 1\n").unwrap();
    assert!(matches!(refusal(0, 0), StoreError::UnreleasedFormat(_)));
    fs::write(&owner, [0xff]).unwrap();
    assert!(matches!(refusal(0, 0), StoreError::Damaged(_)));
    fs::remove_file(&owner).unwrap();
    assert!(matches!(refusal(0, 0), StoreError::Damaged(_)));
}

#[test]
fn a_damaged_or_missing_file_fails_every_later_commit() {
    let harms: [fn(&Path); 4] = [
        |path| flip(path, 3),
        |path| fs::write(path, []).unwrap(),
        |path| fs::write(path, &fs::read(path).unwrap()[..5000]).unwrap(),
        |path| fs::remove_file(path).unwrap(),
    ];
    for (name, harm) in ["0.pack", "index"].iter().flat_map(|name| harms.map(|harm| (name, harm))) {
        let folder = tempdir().unwrap();
        let mut disk = open(&folder);
        disk.put("bulk", noise(0, 50_000));
        disk.commit().unwrap();
        drop(disk);
        harm(&folder.path().join("engine").join(name));
        let mut disk = open(&folder);
        assert_eq!(disk.get("bulk"), None);
        for _ in 0..2 {
            let message = disk.commit().unwrap_err().0;
            assert!(message.contains(&format!("{name} is missing or damaged")), "{message}");
        }
    }
}

#[test]
fn a_salvaged_value_that_is_damaged_is_dropped_and_the_disk_carries_on() {
    let harms: [fn(&Path); 2] = [|path| flip(path, 3), |path| fs::remove_file(path).unwrap()];
    for harm in harms {
        let folder = tempdir().unwrap();
        let mut disk = open(&folder);
        for key in ["first", "second"] {
            disk.put(key, noise(0, 50_000));
            disk.commit().unwrap();
        }
        drop(disk);
        harm(&folder.path().join("engine/0.pack"));
        let mut disk = open(&folder);
        assert_eq!([disk.salvage("first"), disk.salvage("second")], [None, Some(noise(0, 50_000))]);
        disk.commit().unwrap();
        assert_eq!(disk.keys(""), ["second"]);
    }
}

#[test]
fn a_lost_disk_of_small_values_is_not_made_anew() {
    let harms: [fn(PathBuf) -> std::io::Result<()>; 2] =
        [|disk| fs::remove_file(disk.join("index")), fs::remove_dir_all];
    for harm in harms {
        let folder = tempdir().unwrap();
        let mut disk = open(&folder);
        disk.put("small", "kept".into());
        disk.commit().unwrap();
        drop(disk);
        harm(folder.path().join("engine")).unwrap();
        for _ in 0..2 {
            assert!(open(&folder).commit().unwrap_err().0.contains("index is missing or damaged"));
        }
    }
}

#[test]
fn a_damaged_index_never_panics_or_gives_a_wrong_value() {
    let original = tempdir().unwrap();
    let mut disk = open(&original);
    (0..100).for_each(|at| disk.put(&format!("small/{at}"), noise(at, 300)));
    disk.commit().unwrap();
    let expected = contents(&mut disk);
    drop(disk);
    let index = fs::read(original.path().join("engine/index")).unwrap();
    let used =
        |at: &usize| index[*at] != 0 && (at % 4096 < 8 || at.is_multiple_of(499) || *at < 320);
    let mut refusals = 0;
    for offset in (0..index.len()).filter(used) {
        let folder = tempdir().unwrap();
        copy(original.path(), folder.path());
        flip(&folder.path().join("engine/index"), offset as u64);
        let mut disk = open(&folder);
        let found = contents(&mut disk);
        match disk.commit() {
            Ok(()) => assert!(found == expected, "byte {offset}"),
            Err(_) => refusals += 1,
        }
    }
    assert!(refusals > 50, "{refusals}");
}

#[test]
fn no_flipped_bit_after_a_crash_undoes_the_last_commit() {
    let original = tempdir().unwrap();
    let mut disk = open(&original);
    for key in ["older", "newest"] {
        disk.put(key, noise(0, 300));
        disk.commit().unwrap();
    }
    let expected = contents(&mut disk);
    let index = fs::read(original.path().join("engine/index")).unwrap();
    // redb has no checksum on the header's byte that says which commit is the last.
    let flags = (0..8).map(|bit| (9, bit));
    let used = |at: &usize| index[*at] != 0 && (at % 4096 < 4 || *at < 320 && at.is_multiple_of(5));
    let mut refusals = 0;
    for (offset, bit) in flags.chain((0..index.len()).filter(used).map(|at| (at, 0))) {
        let folder = tempdir().unwrap();
        copy(original.path(), folder.path());
        let mut damaged = index.clone();
        damaged[offset] ^= 1 << bit;
        fs::write(folder.path().join("engine/index"), damaged).unwrap();
        let mut disk = open(&folder);
        let found = contents(&mut disk);
        match disk.commit() {
            Ok(()) => assert!(found == expected, "bit {bit} of byte {offset}"),
            Err(error) => {
                assert!(error.0.contains("index is missing or damaged"), "{error}");
                refusals += 1;
            }
        }
    }
    assert!(refusals > 0);
}

/// A failed sync leaves pages in the cache that the device never got.
#[test]
#[cfg(target_os = "linux")]
fn an_index_is_opened_from_the_device_and_not_from_the_cache() {
    use rustix::fs::{Advice, fadvise};
    let fetched_by = |work: &dyn Fn()| {
        let fetched = || -> Option<u64> {
            let counts = fs::read_to_string("/proc/thread-self/io").ok()?;
            counts.lines().find_map(|line| line.strip_prefix("read_bytes: "))?.parse().ok()
        };
        let before = fetched();
        work();
        fetched().zip(before).map_or(0, |(after, before)| after - before)
    };
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut disk = open(&folder);
    (0..100).for_each(|at| disk.put(&at.to_string(), noise(at, 10_000)));
    disk.commit().unwrap();
    drop(disk);

    let index = folder.path().join("engine/index");
    fadvise(fs::File::open(&index).unwrap(), 0, None, Advice::DontNeed).unwrap();
    if fetched_by(&|| drop(fs::read(&index).unwrap())) < 1_000_000 {
        return eprintln!("skipped: this file system does not count reads from a device");
    }
    assert!(fetched_by(&|| open(&folder).commit().unwrap()) >= 1_000_000);
}

#[test]
fn damage_to_an_open_index_is_noticed() {
    let folder = tempdir().unwrap();
    let mut disk = open(&folder);
    (0..400).for_each(|at| disk.put(&at.to_string(), noise(at, 10_000)));
    disk.commit().unwrap();
    let index = folder.path().join("engine/index");
    (4096..index.metadata().unwrap().len()).step_by(4096).for_each(|page| flip(&index, page + 5));
    for at in 0..400 {
        assert!(disk.get(&at.to_string()).is_none_or(|value| value == noise(at, 10_000)));
    }
    assert!(disk.commit().unwrap_err().0.contains("index is missing or damaged"));
}

fn open_lasting(folder: impl AsRef<Path>) -> StoreDisk {
    Store::open(folder, Owner::default()).unwrap().lasting_disk("engine")
}

#[test]
fn any_damaged_page_of_a_lasting_index_is_mended_but_its_header() {
    let original = tempdir().unwrap();
    let mut disk = open_lasting(&original).indexing(&["long"]);
    (0..100).for_each(|at| disk.put(&format!("small/{at}"), noise(at, 300)));
    disk.put("long@1", [noise(0, 40_000), vec![0; 10_000].into()].concat().into());
    disk.commit().unwrap();
    let expected = contents(&mut disk);
    let (crashed, mut fatal) = (tempdir().unwrap(), 0);
    copy(original.path(), crashed.path());
    drop(disk);
    for source in [original.path(), crashed.path()] {
        let index = fs::read(source.join("engine/index")).unwrap();
        for page in (4096..index.len()).step_by(4096).filter(|at| index[*at] != 0) {
            let [folder, bare] = [(); 2].map(|()| tempdir().unwrap());
            for target in [folder.path(), bare.path()] {
                copy(source, target);
                flip(&target.join("engine/index"), page as u64 + 2);
            }
            fatal += usize::from(open(&bare).commit().is_err());
            assert!(contents(&mut released::read(folder.path(), "engine")) == expected, "{page}");
            assert!(contents(&mut open_lasting(&folder)) == expected, "{page}");
            // A version that knows no mirror then opens it too.
            assert!(contents(&mut open(&folder)) == expected, "{page}");
        }
    }
    assert!(fatal > 20, "{fatal}");
}

#[test]
fn damage_to_an_open_lasting_index_is_mended() {
    let folder = tempdir().unwrap();
    let mut disk = open_lasting(&folder);
    (0..400).for_each(|at| disk.put(&at.to_string(), noise(at, 10_000)));
    disk.commit().unwrap();
    let index = folder.path().join("engine/index");
    (4096..index.metadata().unwrap().len()).step_by(4096).for_each(|page| flip(&index, page + 5));
    assert!((0..400).all(|at| disk.get(&at.to_string()) == Some(noise(at, 10_000))));
    disk.put("more", "kept".into());
    disk.commit().unwrap();
}

#[test]
fn a_mirror_that_is_behind_takes_no_commit_back_and_is_then_brought_up_to_date() {
    let folder = tempdir().unwrap();
    let write = |mut disk: StoreDisk, seed| {
        disk.put("value", noise(seed, 300));
        disk.commit().unwrap();
    };
    let damaged = || {
        let (copied, needle) = (tempdir().unwrap(), noise(2, 300));
        copy(folder.path(), copied.path());
        let index = copied.path().join("engine/index");
        let bytes = fs::read(&index).unwrap();
        let places = bytes.windows(300).enumerate().filter(|(_, it)| *it == needle);
        places.for_each(|(at, _)| flip(&index, at as u64));
        open_lasting(&copied).get("value")
    };
    write(open_lasting(&folder), 1);
    write(open(&folder), 2);
    assert_eq!(damaged(), None);
    drop(open_lasting(&folder));
    assert_eq!(damaged(), Some(noise(2, 300)));
}

#[test]
fn a_long_value_that_lay_in_a_pack_moves_to_the_index() {
    let folder = tempdir().unwrap();
    let mut disk = open(&folder);
    ["terms@4", "terms-of-old@1"].iter().for_each(|key| disk.put(key, noise(0, 50_000)));
    disk.commit().unwrap();
    drop(disk);
    open_lasting(&folder).indexing(&["terms"]).commit().unwrap();
    fs::remove_file(folder.path().join("engine/0.pack")).unwrap();
    let mut disk = open(&folder);
    let found = ["terms@4", "terms-of-old@1"].map(|key| disk.salvage(key));
    assert_eq!(found, [Some(noise(0, 50_000)), None]);
}

const MIB: usize = 1 << 20;

/// A night's terms: its name, and then a catalogue that all nights have.
fn terms(name: &str) -> Bytes {
    [name.as_bytes(), &noise(7, 8 * MIB)].concat().into()
}

#[test]
fn long_values_store_what_they_have_in_common_once_until_the_last_of_them_goes() {
    let folder = tempdir().unwrap();
    let mut disk = open(&folder).sharing_chunks();
    let names = ["a", "bb", "ccc", "dddd"];
    names.iter().for_each(|name| disk.put(&format!("terms/{name}"), terms(name)));
    disk.put("terms/b", "short".into());
    disk.commit().unwrap();
    assert!(space(folder.path()) < 12 * MIB as u64);
    drop(disk);

    // Any disk reads them, also the copy from which an upgrade starts.
    let mut copy = tidewater_store::released::read(folder.path(), "engine");
    assert_eq!(copy.keys(""), ["terms/a", "terms/b", "terms/bb", "terms/ccc", "terms/dddd"]);
    assert!(copy.get("terms/ccc").unwrap() == terms("ccc"));
    let mut disk = open(&folder);
    disk.remove("terms/a");
    disk.put("terms/ccc", "short".into());
    disk.remove_prefix("terms/b");
    disk.commit().unwrap();
    assert!(disk.get("terms/dddd").unwrap() == terms("dddd"));
    assert_eq!(disk.get("terms/ccc").unwrap(), "short");
    disk.remove("terms/dddd");
    disk.commit().unwrap();
    assert_eq!(disk.keys(""), ["terms/ccc"]);
    assert!(space(folder.path()) < 2 * MIB as u64);
}

#[test]
fn a_crash_keeps_the_chunks_of_a_value_whose_removal_was_not_committed() {
    let (folder, crashed) = (tempdir().unwrap(), tempdir().unwrap());
    let mut disk = open(&folder).sharing_chunks();
    disk.put("old", terms("old"));
    disk.commit().unwrap();
    disk.remove("old");
    disk.put("new", terms("new"));
    copy(folder.path(), crashed.path());
    disk.commit().unwrap();
    assert!(contents(&mut open(&crashed)) == [(Some(terms("old")), "old".into())]);
    assert!(contents(&mut disk) == [(Some(terms("new")), "new".into())]);
}

#[test]
fn a_damaged_chunk_breaks_every_value_that_has_it_until_one_brings_it_back() {
    let damaged = |folder: &Path| {
        let mut disk = open(folder).sharing_chunks();
        ["a", "b"].iter().for_each(|name| disk.put(name, terms(name)));
        disk.commit().unwrap();
        flip(&folder.join("engine/0.pack"), 4 * MIB as u64);
        disk
    };
    let folder = tempdir().unwrap();
    let mut disk = damaged(folder.path());
    assert!(disk.salvage("a").is_none() && disk.has_met_damage());
    assert!(disk.keys("").is_empty() && disk.take_surprise());
    disk.put("c", terms("c"));
    assert!(disk.keys("") == ["a", "b", "c"] && disk.take_surprise() && !disk.take_surprise());
    disk.remove("c");
    disk.commit().unwrap();

    let folder = tempdir().unwrap();
    let mut disk = damaged(folder.path());
    assert!(disk.salvage("a").is_none());
    disk.commit().unwrap();
    drop(disk);
    let mut disk = open(&folder).sharing_chunks();
    assert!(disk.keys("").is_empty() && disk.get("a").is_none());
    disk.put("a", terms("a"));
    disk.commit().unwrap();
    drop(disk);
    let mut disk = open(&folder);
    assert!(["a", "b"].iter().all(|name| disk.get(name).unwrap() == terms(name)));

    // A new value does not rest on damage that nobody has met.
    let folder = tempdir().unwrap();
    let mut disk = damaged(folder.path());
    disk.put("c", terms("c"));
    assert!(["a", "c"].iter().all(|name| disk.get(name).unwrap() == terms(name)));

    let folder = tempdir().unwrap();
    let mut disk = damaged(folder.path());
    assert!(disk.get("a").is_none() && disk.commit().is_err());
}

#[test]
fn a_copy_in_chunks_reads_what_values_share_only_once() {
    let [old, new] = [(); 2].map(|()| tempdir().unwrap());
    let mut disk = open(&old).sharing_chunks();
    ["a", "b", "c"].iter().for_each(|name| disk.put(name, terms(name)));
    disk.commit().unwrap();
    let (mut copied, mut bytes) = (open(&new).sharing_chunks(), 0);
    for (value, key) in contents(&mut released::read(old.path(), "engine").in_chunks()) {
        bytes += value.as_ref().unwrap().len();
        copied.put(&key, value.unwrap());
    }
    copied.join_chunks();
    assert!(bytes < 3 * terms("a").len() / 2 && contents(&mut copied) == contents(&mut disk));
    copied.remove("a");
    assert!(copied.get("b") == Some(terms("b")) && copied.commit().is_ok());
}

#[test]
fn a_secret_value_shares_nothing() {
    let folder = tempdir().unwrap();
    let mut disk = open(&folder).sharing_chunks();
    ["secret/a", "secret/b"].iter().for_each(|name| disk.put(name, terms(name)));
    disk.commit().unwrap();
    assert!(space(folder.path()) > 16 * MIB as u64);
}

#[test]
fn the_length_of_a_value_comes_from_the_index() {
    let folder = tempdir().unwrap();
    let mut disk = open(&folder).sharing_chunks();
    disk.put("long", terms("a"));
    disk.put("short", "short".into());
    disk.commit().unwrap();
    // Only a read would meet this.
    flip(&folder.path().join("engine/0.pack"), 4 * MIB as u64);
    let lens = ["long", "short", "none"].map(|key| disk.len_of(key));
    assert_eq!(lens, [Some(terms("a").len()), Some(5), None]);
}

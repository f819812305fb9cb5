//! A node's audit log, edited, to `audit verify` and to the writer that goes on from it.

#![no_main]

use chain::{SignedLine, Writer};
use flate2::{Compression, write::GzEncoder};
use libfuzzer_sys::fuzz_target;
use std::{collections::BTreeMap, fs, io::Write, sync::LazyLock};
use tidewater_api::{self as api, AuditEntry};
use tidewater_base::{Roster, Secrets};
use tidewater_folder::{Config, Error, Folder, files};
use tidewater_fuzz::{Script, scratch};
use verify::verify_audit_log;

// These modules need nothing else from the node's crate, which is long to build.
#[path = "../../crates/node/src/audit/chain.rs"]
mod chain;
#[path = "../../crates/node/src/audit/verify.rs"]
mod verify;

/// A line from before the chain.
const UNSIGNED: &str = "{\"time\":\"then\",\"who\":null,\"from\":null,\"request\":\"GET /\",\"status\":401,\"detail\":null}\n";
const PACKED: &str = "audit.log.1.gz";
const LIVE: &str = "audit.log";
const FILES: [&str; 4] = [PACKED, LIVE, "audit.head", "data/audit.head"];
const LINES_IN_EACH: usize = 3;

/// A sound log, of which the older half is rotated.
struct Log {
    folder: Folder,
    secrets: Secrets,
    /// What each of `FILES` holds, unpacked.
    texts: BTreeMap<&'static str, Vec<u8>>,
}

static LOG: LazyLock<Log> = LazyLock::new(|| {
    let root = scratch();
    let make = |name| Folder::create(root.join(name), name, "127.0.0.1:1", &Config::default());
    let folders = ["alder", "birch", "cedar", "elm"].map(|name| make(name).unwrap());
    let cards = folders.iter().map(|folder| folder.card().unwrap()).collect();
    let [folder, ..] = folders;
    folder.set_roster(&Roster::new("harbour", None, cards).unwrap()).unwrap();
    fs::create_dir_all(folder.data_path()).unwrap();
    let (secrets, path) = (folder.identity().unwrap().secrets, |name| folder.path().join(name));
    let mut writer = Writer::new(folder.clone(), secrets.clone());
    let mut write = || (0..LINES_IN_EACH).for_each(|_| writer.append(entry()).unwrap());
    fs::write(path(LIVE), UNSIGNED).unwrap();
    write();
    fs::rename(path(LIVE), path(PACKED)).unwrap();
    write();
    let texts = FILES.map(|name| (name, fs::read(path(name)).unwrap())).into();
    Log { folder, secrets, texts }
});

fn entry() -> AuditEntry {
    let detail = Some("\"é\",\"signature\":\n".into());
    AuditEntry { person: Some("anna".into()), detail, ..AuditEntry::default() }
}

fn packed(text: &[u8]) -> Vec<u8> {
    let mut packer = GzEncoder::new(Vec::new(), Compression::fast());
    packer.write_all(text).unwrap();
    packer.finish().unwrap()
}

fn lines<'a>(texts: &'a BTreeMap<&str, Vec<u8>>) -> impl Iterator<Item = &'a [u8]> {
    [PACKED, LIVE].into_iter().flat_map(|name| texts[name].split(|it| *it == b'\n'))
}

/// The entries that a person would read in these files, by their numbers.
fn entries(texts: &BTreeMap<&str, Vec<u8>>) -> Vec<AuditEntry> {
    let mut entries: Vec<AuditEntry> = lines(texts).flat_map(serde_json::from_slice).collect();
    entries.sort_by_key(|entry| entry.number);
    entries.dedup_by(|one, other| one.number.is_some() && one == other);
    entries
}

fuzz_target!(|data: &[u8]| {
    let mut script = Script(data);
    let Log { folder, secrets, texts: sound } = &*LOG;
    let (is_damaged, is_resumed) = (script.below(8) == 1, script.below(2) == 1);
    let mut texts = sound.clone();
    while let Some(kind) = script.step(2) {
        let name = FILES[script.below(FILES.len())];
        let mut lines = Vec::from_iter(texts[name].split_inclusive(|it| *it == b'\n'));
        let edited = if kind == 0 {
            script.edit(&texts[name]).into()
        } else {
            // Whole lines are dropped, or copied from anywhere.
            let all =
                Vec::from_iter(sound.values().flat_map(|it| it.split_inclusive(|it| *it == b'\n')));
            let at = script.below(lines.len() + 1);
            let end = lines.len().min(at + script.below(2));
            lines.splice(at..end, all.get(script.below(all.len() + 1)).copied());
            lines.concat()
        };
        texts.insert(name, edited);
    }
    for (name, text) in &texts {
        let bytes = match *name {
            PACKED if is_damaged => Script(data).edit(&packed(text)).into(),
            PACKED => packed(text),
            _ => text.clone(),
        };
        fs::write(folder.path().join(name), bytes).unwrap();
    }
    if is_resumed {
        Writer::new(folder.clone(), secrets.clone()).append(entry()).unwrap();
    }
    let Ok(found) = verify_audit_log(folder, 1, None) else { return assert!(is_damaged) };
    assert!(found.faults.is_empty() || texts != *sound || is_damaged, "{:?}", found.faults);
    // Once the chain has begun anew, or no entry is left, only a digest that was kept elsewhere shows what is gone.
    let has_chain = lines(&texts).any(|line| SignedLine::parse(line).is_some());
    let is_checkable = has_chain || !is_resumed && !entries(&texts).is_empty();
    if found.faults.is_empty() && !is_damaged && is_checkable {
        assert_eq!(entries(&texts), entries(sound));
    }
});

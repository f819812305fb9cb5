//! Checks the audit log against its [chain](super::chain), across its rotated files.

use super::chain::{
    EARLIER_LINES, HEAD_LOST, Link, SignedLine, files_in_order, lines_of, own_keys, read_head,
};
use crate::{Error, Folder, api::AuditCheck};
use serde::de::IgnoredAny;
use std::{collections::BTreeMap, io, path::Path};
use tidewater_base::{Digest, PublicKey};

/// The most faults that are listed.
const MAX_FAULTS: usize = 20;

/// Checks a folder's audit log from the line with the number `from` on. It needs no key, and no running node.
///
/// `expected` is the digest of a line that the log must have, as an earlier check or the node's own log gave it.
pub fn verify_audit_log(
    folder: &Folder,
    from: u64,
    expected: Option<Digest>,
) -> Result<AuditCheck, Error> {
    let keys = own_keys(folder)?;
    // The head is read first, since a running node writes it last.
    let head = read_head(folder, &keys);
    let (from, digests, found) = (from.max(1), BTreeMap::new(), AuditCheck::default());
    let mut walk = Walk { keys, from, digests, found };
    for path in files_in_order(folder).map_err(|cause| Error::io(folder.path(), cause))? {
        walk.read(&path).map_err(|cause| Error::io(&path, cause))?;
    }
    walk.check_end(head);
    if let Some(lacked) = expected.filter(|own| !walk.digests.values().any(|other| other == own)) {
        walk.fault(format!("no line has the digest {lacked}, so the log was cut or written anew"));
    }
    let last = walk.digests.pop_last();
    let (last_line, digest) = (last.map_or(0, |last| last.0), last.map(|last| last.1));
    Ok(AuditCheck { last_line, digest, ..walk.found })
}

/// Whether a line is what a full disk or a power loss leaves of one.
fn is_torn(line: &[u8]) -> bool {
    let mut pieces =
        line.split(|byte| *byte == 0).map(serde_json::from_slice::<BTreeMap<String, IgnoredAny>>);
    pieces.next().is_some_and(|start| start.is_err_and(|cause| cause.is_eof()))
        && pieces.all(|rest| rest.is_err())
}

struct Walk {
    keys: Vec<PublicKey>,
    from: u64,
    /// The digests of the lines so far, by their numbers.
    digests: BTreeMap<u64, Digest>,
    found: AuditCheck,
}

impl Walk {
    fn fault(&mut self, fault: String) {
        if self.found.faults.len() < MAX_FAULTS {
            self.found.faults.push(fault);
        }
    }

    fn next_number(&self) -> u64 {
        self.digests.last_key_value().map_or(self.from, |(number, _)| number + 1)
    }

    fn read(&mut self, path: &Path) -> io::Result<()> {
        let name = path.file_name().unwrap_or_default().display();
        let (mut earlier, mut last_in_file) = (Digest::hasher(EARLIER_LINES), None);
        // The lines at its start that have no signature, unless the chain's first line vouches for them.
        let mut unsigned = 0;
        for (bytes, row) in lines_of(path)?.zip(1..) {
            let bytes = bytes?;
            let fault = match SignedLine::parse(&bytes) {
                Some(signed) if !signed.is_signed_by(&self.keys) => {
                    Some("it was changed, or this bank's node did not write it".into())
                }
                Some(signed) => {
                    let (number, before) =
                        (signed.link.number, last_in_file.replace(signed.link.number));
                    let earlier = Digest(earlier.finalize().into());
                    if number == 1 && signed.line.previous == earlier {
                        self.found.unsigned_lines += std::mem::take(&mut unsigned);
                    }
                    match number < self.from && before.is_none_or(|before| before < number) {
                        true => None,
                        false => self.follow(&signed, before, earlier),
                    }
                }
                None if last_in_file.is_none() => {
                    earlier.update(&bytes).update(b"\n");
                    unsigned += u64::from(!is_torn(&bytes));
                    None
                }
                None => (!is_torn(&bytes))
                    .then(|| "it was changed or added: it has no signature".into()),
            };
            if let Some(fault) = fault {
                self.fault(format!("{name}, line {row}: {fault}"));
            }
        }
        if unsigned > 0 {
            self.fault(format!(
                "{name}: its first {unsigned} lines have no signature, and no signed line vouches for them. \
                 If the file is from before version 0.6.0, move it out of the folder"
            ));
        }
        Ok(())
    }

    /// Takes a line into the chain, and says what is wrong with its place. `before` is the number of the last
    /// line in its file, and `earlier` the digest of that file's unsigned start. Files may overlap, as copies do.
    fn follow(
        &mut self,
        signed: &SignedLine,
        before: Option<u64>,
        earlier: Digest,
    ) -> Option<String> {
        let (Link { number, digest }, is_first) = (signed.link, self.digests.is_empty());
        let next = before.map_or(self.next_number(), |before| before + 1);
        let previous = self.digests.get(&number.saturating_sub(1)).copied();
        let known = self.digests.insert(number, digest);
        if number > next {
            let advice = match is_first {
                true => {
                    format!(". If their files were archived, put them back or give --from {number}")
                }
                false => String::new(),
            };
            return Some(format!("the entries {next} to {} are missing{advice}", number - 1));
        }
        let fault = if before.is_some() && number < next {
            "it is out of order, or repeated"
        } else if known.is_some_and(|known| known != digest)
            || previous.is_some_and(|previous| previous != signed.line.previous)
        {
            "it belongs to another history than the lines before it"
        } else if number == 1 && signed.line.previous != earlier {
            "the unsigned lines before it were changed or removed"
        } else if signed.line.entry.request == HEAD_LOST {
            "the node found no audit.head, so lines before this one may have been cut off"
        } else {
            return None;
        };
        Some(fault.into())
    }

    fn check_end(&mut self, head: Option<Link>) {
        let next = self.next_number();
        match head {
            None if self.digests.is_empty() => {}
            None => self.fault(
                "audit.head is missing or changed, so the log's end cannot be checked".into(),
            ),
            Some(Link { number, .. }) if number >= next => {
                self.fault(format!("the entries {next} to {number} are missing from the log's end"))
            }
            Some(Link { number, digest }) => {
                if self.digests.get(&number).is_some_and(|own| *own != digest) {
                    self.fault(format!("entry {number} is not the one that audit.head names"));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{super::chain::Writer, *};
    use crate::{Config, api::AuditEntry};
    use std::{
        fs::{self, File},
        io::Write,
        path::PathBuf,
    };
    use tidewater_base::Roster;

    const OLD: &str = "{\"time\":\"then\",\"who\":\"owner\",\"from\":null,\"request\":\"POST /v1/tokens\",\"status\":200,\"detail\":null}\n";

    /// A log with one line of 0.5.0's and three signed ones in `audit.log.1`, and three more in `audit.log`.
    struct Log {
        folder: Folder,
        _root: tempfile::TempDir,
    }

    impl Log {
        fn new() -> Self {
            let root = tempfile::tempdir().unwrap();
            let make = |name| {
                Folder::create(root.path().join(name), name, "127.0.0.1:1", &Config::default())
            };
            let folders = ["alder", "birch", "cedar", "elm"].map(|name| make(name).unwrap());
            let cards = folders.iter().map(|folder| folder.card().unwrap()).collect();
            let [folder, ..] = folders;
            folder.set_roster(&Roster::new("harbour", None, cards).unwrap()).unwrap();
            fs::create_dir_all(folder.data_path()).unwrap();
            let log = Self { folder, _root: root };
            fs::write(log.path("audit.log"), OLD).unwrap();
            log.write(3);
            fs::rename(log.path("audit.log"), log.path("audit.log.1")).unwrap();
            log.write(3);
            log
        }

        fn path(&self, name: &str) -> PathBuf {
            self.folder.path().join(name)
        }

        /// Writes as a node that has just started.
        fn write(&self, count: usize) {
            let mut writer =
                Writer::new(self.folder.clone(), self.folder.identity().unwrap().secrets);
            let entry = AuditEntry { person: Some("anna".into()), ..AuditEntry::default() };
            (0..count).for_each(|_| writer.append(entry.clone()).unwrap());
        }

        fn edit(&self, name: &str, change: impl Fn(&mut Vec<String>)) {
            let text = fs::read_to_string(self.path(name)).unwrap();
            let mut lines = Vec::from_iter(text.split_inclusive('\n').map(String::from));
            change(&mut lines);
            fs::write(self.path(name), lines.concat()).unwrap();
        }

        fn check(&self) -> AuditCheck {
            verify_audit_log(&self.folder, 1, None).unwrap()
        }

        /// The fault shows at once, and still after the node has written more.
        fn assert_faulty(&self, what: &str) {
            assert!(!self.check().faults.is_empty(), "{what}");
            self.write(2);
            assert!(!self.check().faults.is_empty(), "{what}, after more lines");
        }
    }

    #[test]
    fn every_line_that_is_changed_removed_or_repeated_shows() {
        let places =
            (0..4).map(|row| ("audit.log.1", row)).chain((0..3).map(|row| ("audit.log", row)));
        for (name, row) in places {
            type Edit<'a> = &'a dyn Fn(&mut Vec<String>);
            let edits: [Edit; 5] = [
                &|lines| drop(lines.remove(row)),
                &|lines| lines.truncate(row),
                &|lines| lines[row] = lines[row].replace("\"time\":\"", "\"time\":\"1"),
                &|lines| lines.insert(row, lines[row].clone()),
                &|lines| lines.insert(row, OLD.into()),
            ];
            for (edit, kind) in edits.into_iter().zip(0..) {
                let log = Log::new();
                log.edit(name, edit);
                log.assert_faulty(&format!("edit {kind} of {name}, row {row}"));
            }
        }
    }

    #[test]
    fn no_line_passes_for_its_low_number_a_zero_byte_or_a_file_of_its_own() {
        for (from, row) in [(1, 1), (4, 0), (5, 2)] {
            let log = Log::new();
            log.edit("audit.log", |lines| {
                lines.insert(row, lines[0].replace("\"number\":4", "\"number\":0"))
            });
            assert!(!verify_audit_log(&log.folder, from, None).unwrap().faults.is_empty());
        }
        let log = Log::new();
        log.edit("audit.log", |lines| lines.insert(1, format!("\0{OLD}")));
        log.assert_faulty("a zero byte");
        let log = Log::new();
        fs::write(log.path("audit.log.9"), OLD).unwrap();
        log.assert_faulty("a further file");
    }

    #[test]
    fn a_log_that_is_stripped_of_its_signatures_and_heads_does_not_pass() {
        let log = Log::new();
        for name in ["audit.log.1", "audit.head", "data/audit.head"] {
            fs::remove_file(log.path(name)).unwrap();
        }
        fs::write(log.path("audit.log"), OLD).unwrap();
        assert!(!log.check().faults.is_empty());
    }

    #[test]
    fn a_rotation_after_a_crash_looks_like_no_tampering() {
        let log = Log::new();
        let heads = ["audit.head", "data/audit.head"].map(|name| log.path(name));
        let old_head = fs::read(&heads[0]).unwrap();
        log.write(2);
        heads.iter().for_each(|path| fs::write(path, &old_head).unwrap());
        fs::rename(log.path("audit.log"), log.path("audit.log.0")).unwrap();
        log.write(1);
        let found = log.check();
        assert_eq!((found.faults, found.last_line), (vec![], 9));
    }

    #[test]
    fn a_flipped_bit_shows_anywhere_in_a_line() {
        let log = Log::new();
        let sound = fs::read(log.path("audit.log")).unwrap();
        for at in 0..sound.len() / 3 {
            let mut flipped = sound.clone();
            flipped[at] ^= [1, 2, 4, 8, 16, 64, 128][at % 7];
            fs::write(log.path("audit.log"), flipped).unwrap();
            assert!(!log.check().faults.is_empty(), "byte {at}");
        }
    }

    #[test]
    fn removing_the_heads_hides_no_cut() {
        for heads in [&["audit.head"][..], &["audit.head", "data/audit.head"]] {
            let log = Log::new();
            log.edit("audit.log", |lines| drop(lines.pop()));
            heads.iter().for_each(|head| fs::remove_file(log.path(head)).unwrap());
            log.assert_faulty(&heads.join(" and "));
        }
    }

    #[test]
    fn crashes_restores_and_rotation_look_like_no_tampering() {
        let log = Log::new();
        let heads = ["audit.head", "data/audit.head"].map(|name| log.path(name));
        let old_head = fs::read(&heads[0]).unwrap();
        log.write(1);
        heads.iter().for_each(|path| fs::write(path, &old_head).unwrap());
        log.edit("audit.log", |lines| lines.push(lines[0][..40].into()));
        log.write(1);
        fs::remove_file(&heads[1]).unwrap();
        let packed = File::create(log.path("audit.log.2.gz")).unwrap();
        let mut packed = flate2::write::GzEncoder::new(packed, Default::default());
        packed.write_all(&fs::read(log.path("audit.log.1")).unwrap()).unwrap();
        packed.finish().unwrap();
        fs::copy(log.path("audit.log"), log.path("audit.log.1")).unwrap();
        log.write(1);
        let found = log.check();
        assert_eq!((found.faults, found.last_line, found.unsigned_lines), (vec![], 9, 1));

        fs::remove_file(log.path("audit.log.2.gz")).unwrap();
        assert!(log.check().faults[0].contains("--from 4"));
        assert_eq!(verify_audit_log(&log.folder, 4, found.digest).unwrap().faults, [""; 0]);
    }

    #[test]
    fn a_log_that_the_keys_holder_has_written_anew_lacks_a_digest_kept_elsewhere() {
        let log = Log::new();
        let kept = log.check().digest;
        for name in ["audit.log", "audit.log.1", "audit.head", "data/audit.head"] {
            fs::remove_file(log.path(name)).unwrap();
        }
        log.write(6);
        assert_eq!(log.check().faults, [""; 0]);
        assert_eq!(verify_audit_log(&log.folder, 1, kept).unwrap().faults.len(), 1);
    }
}

//! How the audit log's lines are chained and signed.
//!
//! Each line has its number and the digest of the line before it, and the node's key signs it. The first line has
//! the digest of all that the file held before. A chain cannot show that its own end is missing, so the node also
//! signs a *head*, which names the last line. It keeps that beside the log and again in `data/`.

use crate::{
    Folder,
    api::{AuditEntry, FORMAT},
    files,
};
use flate2::read::MultiGzDecoder;
use serde::{Deserialize, Serialize};
use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, Write},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
};
use tidewater_base::{Digest, PublicKey, Secrets, Signature};

pub(super) const HEAD_FILE: &str = "audit.head";
/// The `request` of the line by which the node records that it has found no head.
pub(super) const HEAD_LOST: &str = "audit.head is missing";
pub(super) const EARLIER_LINES: &str = "tidewater 7 earlier audit lines";
/// What comes between the signed part of a line and its signature.
const SIGNATURE_FIELD: &str = ",\"signature\":";
/// Far longer than any line.
const TAIL_BYTES: u64 = 1 << 16;
/// Every head has this length, so that one can overwrite another within a sector.
const HEAD_BYTES: usize = 320;

/// The file that the node writes to.
pub(super) fn path_in(folder: &Folder) -> PathBuf {
    folder.path().join("audit.log")
}

/// A line's place in the chain.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Link {
    pub number: u64,
    pub digest: Digest,
}

/// The signed part of a line.
#[derive(Serialize, Deserialize)]
pub(super) struct Line {
    #[serde(flatten)]
    pub entry: AuditEntry,
    pub previous: Digest,
}

/// A line that has the form of a signed one.
pub(super) struct SignedLine {
    pub line: Line,
    pub link: Link,
    signature: Signature,
}

fn digest_of(signed_part: &str) -> Digest {
    Digest::of_bytes("tidewater 7 audit line", signed_part.as_bytes())
}

impl SignedLine {
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let text = str::from_utf8(bytes).ok()?.trim_end_matches('\n').strip_suffix('}')?;
        let (signed_part, signature) = text.rsplit_once(SIGNATURE_FIELD)?;
        let line: Line = serde_json::from_str(&format!("{signed_part}}}")).ok()?;
        let link = Link { number: line.entry.number?, digest: digest_of(signed_part) };
        Some(Self { line, link, signature: serde_json::from_str(signature).ok()? })
    }

    pub fn is_signed_by(&self, keys: &[PublicKey]) -> bool {
        keys.iter().any(|key| key.has_signed(self.link.digest, &self.signature))
    }
}

pub(super) fn lines_of(
    path: &Path,
) -> io::Result<impl Iterator<Item = io::Result<Vec<u8>>> + use<>> {
    let file = File::open(path)?;
    let reader: Box<dyn BufRead> = match path.extension().is_some_and(|end| end == "gz") {
        true => Box::new(BufReader::new(MultiGzDecoder::new(file))),
        false => Box::new(BufReader::new(file)),
    };
    Ok(reader.split(b'\n'))
}

/// The folder's files whose names start with `audit`, by the number of each one's first signed line.
pub(super) fn files_in_order(folder: &Folder) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder.path())? {
        let path = entry?.path();
        let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        if name.starts_with("audit") && !name.starts_with(HEAD_FILE) && path.is_file() {
            let first =
                lines_of(&path)?.map_while(Result::ok).find_map(|line| SignedLine::parse(&line));
            // The node writes to this one, so it can have no lines from before the chain unless it has its start.
            let unsigned = if path == path_in(folder) { u64::MAX } else { 0 };
            files.push((first.map_or(unsigned, |line| line.link.number), path));
        }
    }
    files.sort();
    Ok(files.into_iter().map(|(_, path)| path).collect())
}

/// The bank's keys in the roster in service and in all that lead to it, newest first.
pub(super) fn own_keys(folder: &Folder) -> Result<Vec<PublicKey>, tidewater_folder::Error> {
    let (bank, mut roster) = (folder.card()?.name, Some(folder.roster()?));
    let history = folder.history().unwrap_or_default();
    let mut earlier = history.iter().rev().flat_map(|epoch| epoch.roster.roster());
    let mut keys = Vec::new();
    while let Some(later) = roster {
        let own = later.cards().iter().filter(|card| card.name == bank);
        keys.extend(own.map(|card| card.signing_key));
        roster = earlier.find(|other| Some(other.id()) == later.predecessor());
    }
    keys.dedup();
    Ok(keys)
}

#[derive(Serialize, Deserialize)]
struct Head {
    format: u32,
    last: Link,
    signature: Signature,
}

impl Head {
    /// What a head's signature covers. It differs from a line's digest, so no line can be made into a head.
    fn statement(last: Link) -> Digest {
        Digest::of("tidewater 7 audit head", &last)
    }
}

fn head_paths(folder: &Folder) -> [PathBuf; 2] {
    [folder.path().join(HEAD_FILE), folder.data_path().join(HEAD_FILE)]
}

/// The last line, by the later of the heads that one of these keys has signed.
pub(super) fn read_head(folder: &Folder, keys: &[PublicKey]) -> Option<Link> {
    let heads = head_paths(folder).into_iter().flat_map(|path| files::read_json::<Head>(&path));
    let is_signed = |head: &Head| {
        keys.iter().any(|key| key.has_signed(Head::statement(head.last), &head.signature))
    };
    heads.filter(is_signed).map(|head| head.last).max_by_key(|last| last.number)
}

/// A head that a power loss leaves behind the log does no harm, so only a new file is synced.
fn write_head(folder: &Folder, secrets: &Secrets, last: Link) -> io::Result<()> {
    let head = Head { format: FORMAT, last, signature: secrets.sign(Head::statement(last)) };
    let text = format!("{:HEAD_BYTES$}\n", serde_json::to_string(&head)?);
    for path in head_paths(folder) {
        match File::options().write(true).open(&path) {
            Ok(file) if file.metadata()?.len() == text.len() as u64 => {
                file.write_all_at(text.as_bytes(), 0)?
            }
            _ => files::write_text(&path, &text).map_err(io::Error::other)?,
        }
    }
    Ok(())
}

/// Adds lines to the chain.
pub(super) struct Writer {
    folder: Folder,
    secrets: Secrets,
    /// The last line, unless the files must be asked for it.
    last: Option<Link>,
}

impl Writer {
    pub fn new(folder: Folder, secrets: Secrets) -> Self {
        Self { folder, secrets, last: None }
    }

    /// The file is opened anew each time, so it can be rotated by renaming it.
    pub fn append(&mut self, entry: AuditEntry) -> io::Result<()> {
        let mut options = File::options();
        options.read(true).append(true).create(true).mode(0o600);
        let mut file = options.open(path_in(&self.folder))?;
        // A full disk or a power loss may have torn the last line, which must not take this one along.
        let mut end = [b'\n'];
        file.read_at(&mut end, file.metadata()?.len().saturating_sub(1))?;
        if end != [b'\n'] {
            file.write_all(b"\n")?;
        }
        let last = match self.last.take() {
            Some(last) => last,
            None => self.resume(&mut file, &entry.time)?,
        };
        self.last = Some(self.write(&mut file, last, entry)?);
        Ok(())
    }

    /// Finds the line to go on from. That is the head's, whatever has become of the log, so that a cut stays
    /// visible. Only if the log has a later line is it that one.
    fn resume(&self, file: &mut File, time: &str) -> io::Result<Link> {
        let mut keys = own_keys(&self.folder).unwrap_or_default();
        keys.push(self.secrets.public_key());
        let length = file.metadata()?.len();
        let mut tail = vec![0; length.min(TAIL_BYTES) as usize];
        file.read_exact_at(&mut tail, length.saturating_sub(TAIL_BYTES))?;
        let mut lines = tail.rsplit(|byte| *byte == b'\n').filter_map(SignedLine::parse);
        let logged =
            lines.find(|line| line.is_signed_by(&keys)).or_else(|| self.last_rotated(&keys));
        let logged = logged.map(|line| line.link);
        match (read_head(&self.folder, &keys), logged) {
            (Some(head), Some(logged)) if logged.number > head.number => Ok(logged),
            (Some(head), _) if head.number > 0 => Ok(head),
            (None, Some(logged)) => {
                let (time, request) = (time.into(), HEAD_LOST.into());
                self.write(file, logged, AuditEntry { time, request, ..AuditEntry::default() })
            }
            _ => {
                let mut earlier = Digest::hasher(EARLIER_LINES);
                earlier.update_reader(File::open(path_in(&self.folder))?)?;
                let start = Link { number: 0, digest: Digest(earlier.finalize().into()) };
                write_head(&self.folder, &self.secrets, start).map(|()| start)
            }
        }
    }

    /// The last line of the newest rotated file. A crash before the rotation may have left the heads behind it.
    fn last_rotated(&self, keys: &[PublicKey]) -> Option<SignedLine> {
        let newest = files_in_order(&self.folder)
            .ok()?
            .into_iter()
            .rfind(|path| *path != path_in(&self.folder))?;
        let lines = lines_of(&newest).ok()?.map_while(Result::ok);
        lines
            .filter_map(|line| SignedLine::parse(&line))
            .last()
            .filter(|line| line.is_signed_by(keys))
    }

    /// The line is on the disk before the head names it, so that a power loss looks like no cut.
    fn write(&self, file: &mut File, last: Link, entry: AuditEntry) -> io::Result<Link> {
        let number = last.number + 1;
        let entry = AuditEntry { number: Some(number), ..entry };
        let mut signed_part = serde_json::to_string(&Line { entry, previous: last.digest })?;
        signed_part.pop();
        let link = Link { number, digest: digest_of(&signed_part) };
        let signature = serde_json::to_string(&self.secrets.sign(link.digest))?;
        file.write_all(format!("{signed_part}{SIGNATURE_FIELD}{signature}}}\n").as_bytes())?;
        file.sync_data()?;
        // A copy of the node's log on another host then outlasts whatever is done to this one.
        tracing::info!(number, digest = %link.digest, "audit line");
        if let Err(cause) = write_head(&self.folder, &self.secrets, link) {
            tracing::warn!(%cause, "audit.head stays behind the audit log");
        }
        Ok(link)
    }
}

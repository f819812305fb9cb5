//! Snapshots, which let a party drop old blocks and a laggard jump ahead.
//!
//! A party prunes only up to a snapshot for which it holds both the state and t+1 signatures. So
//! any one honest party can bring a laggard up to date.
//!
//! A *snapshot* is the ledger's state after one commit, and takes the place of the blocks before
//! it. One is due every 128 rounds or 12,800 slots, or after 16 MiB of votes and at least 16 rounds.
//! Once t+1 parties have signed it, a party drops the blocks that are more than 16 rounds older.
//!
//! A party that has fallen behind, a *laggard*, fetches the newest snapshot in chunks, and the
//! rounds after it in stretches, each from many peers at once. It tells everyone that it is behind,
//! and they repeat that in their blocks. While t+1 authors say so, the next snapshot is put off, to
//! at most 65,536/n rounds after the last. That is over two minutes at any size.

mod download;

use crate::order::Cursor;
use crate::quota::{Alarm, CHECK_COST};
use crate::store::{self, CHUNKS, SNAPSHOT};
use crate::wire::{Message, Outbox, others};
use bytes::Bytes;
use download::{MAX_ASKED, SnapshotDownload};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_base::{Digest, Disk, Identity, Party, PartySet, Roster, Signature, codec};

/// How far the application may lag, in snapshots, and still have its answers used.
const MAX_REQUESTED: usize = 64;
/// The states kept while they wait for signatures.
const MAX_DRAFTS: usize = 2;
/// The signatures kept from each peer.
const MAX_VOUCHES: usize = 8;

/// Names the contents of a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The last round that the snapshot reflects.
    pub round: u64,
    /// The digests of its chunks, which hold the log's own state and then the application's.
    pub chunks: Vec<Digest>,
}

impl Manifest {
    fn digest(&self, log: Digest) -> Digest {
        Digest::of("tidewater 2 snapshot", &(log, self))
    }
}

fn chunk_digest(chunk: &[u8]) -> Digest {
    Digest::of_bytes("tidewater 1 snapshot chunk", chunk)
}

/// One party's signature on a manifest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vouch {
    /// The manifest's round.
    pub round: u64,
    /// The signature, which only a party with the same manifest can check.
    pub signature: Signature,
}

/// A manifest that at least one honest party made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vouched {
    /// What was signed.
    pub manifest: Manifest,
    /// Exactly t+1 signatures.
    pub signatures: BTreeMap<Party, Signature>,
}

impl Vouched {
    fn is_valid(&self, roster: &Roster, log: Digest) -> bool {
        let digest = self.manifest.digest(log);
        self.signatures.len() == roster.committee().t() + 1
            && self
                .signatures
                .iter()
                .all(|(party, signature)| roster.verify(*party, digest, signature))
    }
}

/// A vouched snapshot with its contents.
pub(crate) struct Snapshot {
    vouched: Vouched,
    chunks: Vec<Bytes>,
}

impl Snapshot {
    pub fn load(disk: &mut dyn Disk, log: Digest) -> Option<Self> {
        let vouched = SNAPSHOT.get(disk, &log)?;
        let chunks =
            vouched.manifest.chunks.iter().map(|chunk| CHUNKS.get_bytes(disk, &(log, *chunk)));
        Some(Self { chunks: chunks.collect::<Option<_>>()?, vouched })
    }

    pub fn round(&self) -> u64 {
        self.vouched.manifest.round
    }

    /// The log's state and the application's.
    pub fn contents(&self) -> Option<(Cursor, Bytes)> {
        let whole = Bytes::from(self.chunks.concat());
        let (cursor, state) = codec::decode_prefix(&whole)?;
        Some((cursor, whole.slice_ref(state)))
    }

    fn save(&self, disk: &mut dyn Disk, log: Digest) {
        store::erase_chunks(disk, log);
        for (digest, chunk) in self.vouched.manifest.chunks.iter().zip(&self.chunks) {
            CHUNKS.put_bytes(disk, &(log, *digest), chunk.clone());
        }
        SNAPSHOT.put(disk, &log, &self.vouched);
    }
}

/// This party's own snapshot, while it gathers signatures.
struct SnapshotDraft {
    vouched: Vouched,
    chunks: Vec<Bytes>,
    own: Vouch,
}

pub(crate) struct Snapshots {
    identity: Identity,
    log: Digest,
    /// The snapshot on our disk.
    base: Option<Vouched>,
    /// The log's state at each commit that asked the application for a snapshot.
    requested: BTreeMap<u64, Cursor>,
    drafts: BTreeMap<u64, SnapshotDraft>,
    /// Signatures not yet checked, by signer and round.
    vouches: BTreeMap<Party, BTreeMap<u64, Signature>>,
    download: SnapshotDownload,
}

impl Snapshots {
    pub fn new(identity: Identity, log: Digest, base: Option<Snapshot>) -> Self {
        Self {
            identity,
            log,
            base: base.map(|snapshot| snapshot.vouched),
            requested: BTreeMap::new(),
            drafts: BTreeMap::new(),
            vouches: BTreeMap::new(),
            download: SnapshotDownload::default(),
        }
    }

    pub fn base_round(&self) -> u64 {
        self.base.as_ref().map_or(0, |base| base.manifest.round)
    }

    pub fn request(&mut self, cursor: &Cursor) {
        self.requested.insert(cursor.index, cursor.clone());
        keep_newest(&mut self.requested, MAX_REQUESTED);
    }

    /// Takes the application's answer to a request.
    pub fn draft(&mut self, index: u64, state: &Bytes, chunk_bytes: usize, out: &mut Outbox) {
        let Some(cursor) = self.requested.remove(&index) else { return };
        let own = Bytes::from(codec::encode(&cursor));
        let cut = |all: &Bytes| all.chunks(chunk_bytes).map(|it| all.slice_ref(it)).collect();
        let chunks = [&own, state].map::<_, Vec<Bytes>>(cut).concat();
        let round = cursor.round;
        let manifest = Manifest { round, chunks: chunks.iter().map(|c| chunk_digest(c)).collect() };
        let own = Vouch { round, signature: self.identity.sign(manifest.digest(self.log)) };
        out.multicast(others(&self.identity), &Message::Vouch(own.clone()));
        let vouched = Vouched { manifest, signatures: [(self.identity.me, own.signature)].into() };
        self.drafts.insert(round, SnapshotDraft { vouched, chunks, own });
        keep_newest(&mut self.drafts, MAX_DRAFTS);
    }

    pub fn note_vouch(&mut self, from: Party, vouch: Vouch) {
        let vouches = self.vouches.entry(from).or_default();
        vouches.insert(vouch.round, vouch.signature);
        keep_newest(vouches, MAX_VOUCHES);
    }

    /// Notes what a peer serves, and returns the work done.
    pub fn offered(
        &mut self,
        now: Duration,
        from: Party,
        vouched: Vouched,
        out: &mut Outbox,
    ) -> usize {
        if vouched.manifest.round <= self.base_round() {
            return 0;
        }
        let known = self.download.vouched_for(&vouched.manifest).cloned();
        let checks = if known.is_some() { 0 } else { self.identity.committee().t() + 1 };
        let valid =
            known.or_else(|| vouched.is_valid(&self.identity.roster, self.log).then_some(vouched));
        if let Some(vouched) = valid {
            self.download.offered(now, from, vouched, out);
        }
        checks * CHECK_COST
    }

    /// Sends the chunks that are here. If any is gone, it offers the snapshot that replaced it.
    pub fn serve(&self, disk: &mut dyn Disk, to: Party, digests: &[Digest], out: &mut Outbox) {
        for digest in digests.iter().take(MAX_ASKED) {
            let Some(chunk) = CHUNKS.get_bytes(disk, &(self.log, *digest)) else {
                return self.offer(PartySet::from_iter([to]), out);
            };
            out.send(to, &Message::Chunk(chunk));
        }
    }

    pub fn is_fetching(&self) -> bool {
        self.download.is_under_way()
    }

    pub fn received(&mut self, now: Duration, from: Party, chunk: Bytes) {
        self.download.received(now, from, chunk);
    }

    pub fn offer(&self, to: PartySet, out: &mut Outbox) {
        if let Some(base) = &self.base {
            out.multicast(to, &Message::Offer(base.clone()));
        }
    }

    pub fn greet(&self, to: PartySet, out: &mut Outbox) {
        self.offer(to, out);
        for draft in self.drafts.values() {
            out.multicast(to, &Message::Vouch(draft.own.clone()));
        }
        to.iter().for_each(|peer| self.download.ask_again(peer, out));
    }

    /// Returns a newer snapshot once one is vouched for and whole, after saving it. The order has
    /// reached round `ordered`, and the DAG round `top`.
    pub fn advance(
        &mut self,
        alarm: &mut Alarm,
        disk: &mut dyn Disk,
        ordered: u64,
        top: u64,
        out: &mut Outbox,
    ) -> Option<Snapshot> {
        // Without a snapshot that others rest on, we may be unable to take in their blocks.
        let missed = self.download.rounds().any(|round| round <= ordered && !self.is_making(round));
        let after = if missed { self.base_round() } else { ordered };
        let snapshot = self.gather().or_else(|| self.download.advance(alarm, after, top, out))?;
        snapshot.save(disk, self.log);
        self.base = Some(snapshot.vouched.clone());
        self.drafts.retain(|round, _| *round > snapshot.round());
        self.requested.retain(|_, cursor| cursor.round > snapshot.round());
        self.download.drop_through(snapshot.round());
        self.offer(others(&self.identity), out);
        Some(snapshot)
    }

    fn is_making(&self, round: u64) -> bool {
        self.drafts.contains_key(&round) || self.requested.values().any(|at| at.round == round)
    }

    fn gather(&mut self) -> Option<Snapshot> {
        let needed = self.identity.committee().t() + 1;
        for (round, draft) in self.drafts.iter_mut().rev() {
            if let Some(vouched) = self.download.vouched_for(&draft.vouched.manifest) {
                draft.vouched = vouched.clone();
            }
            let Vouched { manifest, signatures } = &mut draft.vouched;
            for (party, vouches) in &mut self.vouches {
                if signatures.len() >= needed {
                    break;
                }
                let Some(signature) = vouches.remove(round) else { continue };
                if self.identity.roster.verify(*party, manifest.digest(self.log), &signature) {
                    signatures.insert(*party, signature);
                }
            }
            if signatures.len() == needed {
                let chunks = std::mem::take(&mut draft.chunks);
                return Some(Snapshot { vouched: draft.vouched.clone(), chunks });
            }
        }
        None
    }
}

fn keep_newest<T>(map: &mut BTreeMap<u64, T>, count: usize) {
    if map.len() > count {
        map.pop_first();
    }
}

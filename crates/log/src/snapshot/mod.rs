//! Snapshots, which let a party drop old blocks and a laggard jump ahead.
//!
//! A party prunes only up to a snapshot for which it holds both the state and t+1 signatures. So
//! any one honest party can bring a laggard up to date.

mod download;

use crate::order::Cursor;
use crate::quota::{Alarm, CHECK_COST};
use crate::store;
use crate::wire::{Message, Outbox, others};
use bytes::Bytes;
use download::Download;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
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
    /// The digests of its chunks: the log's own state, then the pieces of the application's.
    pub chunks: Vec<Digest>,
}

impl Manifest {
    fn digest(&self) -> Digest {
        Digest::of("tidewater 1 snapshot", self)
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
pub struct Certificate {
    /// What was signed.
    pub manifest: Manifest,
    /// Exactly t+1 signatures.
    pub signatures: BTreeMap<Party, Signature>,
}

impl Certificate {
    fn is_valid(&self, roster: &Roster) -> bool {
        let digest = self.manifest.digest();
        self.signatures.len() == roster.committee().t() + 1
            && self
                .signatures
                .iter()
                .all(|(party, signature)| roster.verify(*party, digest, signature))
    }
}

/// A certified snapshot with its contents.
pub(crate) struct Snapshot {
    certificate: Certificate,
    chunks: Vec<Bytes>,
}

impl Snapshot {
    pub fn load(disk: &mut dyn Disk) -> Option<Self> {
        let certificate: Certificate = store::load(disk, store::CERTIFICATE)?;
        let chunks =
            certificate.manifest.chunks.iter().map(|chunk| disk.get(&store::chunk_key(chunk)));
        Some(Self { chunks: chunks.collect::<Option<_>>()?, certificate })
    }

    pub fn round(&self) -> u64 {
        self.certificate.manifest.round
    }

    /// The log's state and the application's.
    pub fn contents(&self) -> Option<(Cursor, Bytes)> {
        let (cursor, state) = self.chunks.split_first()?;
        Some((codec::decode(cursor)?, state.concat().into()))
    }

    fn save(&self, disk: &mut dyn Disk) {
        disk.remove_prefix(store::CHUNKS);
        for (digest, chunk) in self.certificate.manifest.chunks.iter().zip(&self.chunks) {
            disk.put(&store::chunk_key(digest), chunk.clone());
        }
        store::save(disk, store::CERTIFICATE, &self.certificate);
    }
}

/// This party's own snapshot, while it gathers signatures.
struct Draft {
    certificate: Certificate,
    chunks: Vec<Bytes>,
    own: Vouch,
}

pub(crate) struct Snapshots {
    identity: Identity,
    /// The snapshot on our disk.
    base: Option<Certificate>,
    /// The log's state at each commit that asked the application for a snapshot.
    requested: BTreeMap<u64, Cursor>,
    drafts: BTreeMap<u64, Draft>,
    /// Signatures not yet checked, by signer and round.
    vouches: BTreeMap<Party, BTreeMap<u64, Signature>>,
    download: Download,
}

impl Snapshots {
    pub fn new(identity: Identity, base: Option<Snapshot>) -> Self {
        let (requested, drafts, vouches, download) = Default::default();
        let base = base.map(|snapshot| snapshot.certificate);
        Self { identity, base, requested, drafts, vouches, download }
    }

    fn base_round(&self) -> u64 {
        self.base.as_ref().map_or(0, |base| base.manifest.round)
    }

    pub fn request(&mut self, cursor: &Cursor) {
        self.requested.insert(cursor.index, cursor.clone());
        keep_newest(&mut self.requested, MAX_REQUESTED);
    }

    /// Takes the application's answer to a request.
    pub fn draft(&mut self, index: u64, state: &Bytes, chunk_bytes: usize, out: &mut Outbox) {
        let Some(cursor) = self.requested.remove(&index) else { return };
        let pieces = state.chunks(chunk_bytes).map(|piece| state.slice_ref(piece));
        let chunks: Vec<Bytes> =
            [codec::encode(&cursor).into()].into_iter().chain(pieces).collect();
        let round = cursor.round;
        let manifest = Manifest { round, chunks: chunks.iter().map(|c| chunk_digest(c)).collect() };
        let own = Vouch { round, signature: self.identity.sign(manifest.digest()) };
        out.multicast(others(&self.identity), &Message::Vouch(own.clone()));
        let certificate =
            Certificate { manifest, signatures: [(self.identity.me, own.signature)].into() };
        self.drafts.insert(round, Draft { certificate, chunks, own });
        keep_newest(&mut self.drafts, MAX_DRAFTS);
    }

    pub fn vouched(&mut self, from: Party, vouch: Vouch) {
        let vouches = self.vouches.entry(from).or_default();
        vouches.insert(vouch.round, vouch.signature);
        keep_newest(vouches, MAX_VOUCHES);
    }

    /// Notes what a peer serves, and returns the work done.
    pub fn offered(&mut self, from: Party, certificate: Certificate, out: &mut Outbox) -> usize {
        if certificate.manifest.round <= self.base_round() {
            return 0;
        }
        let known = self.download.certificate_of(&certificate.manifest).cloned();
        let checks = if known.is_some() { 0 } else { self.identity.committee().t() + 1 };
        let valid =
            known.or_else(|| certificate.is_valid(&self.identity.roster).then_some(certificate));
        if let Some(certificate) = valid {
            self.download.offered(from, certificate, out);
        }
        checks * CHECK_COST
    }

    pub fn serve(&self, disk: &mut dyn Disk, to: Party, digest: &Digest, out: &mut Outbox) {
        match disk.get(&store::chunk_key(digest)) {
            Some(chunk) => out.send(to, &Message::Chunk(chunk)),
            None => self.offer(PartySet::from_iter([to]), out),
        }
    }

    pub fn received(&mut self, from: Party, chunk: Bytes) {
        self.download.received(from, chunk);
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

    /// Returns a newer snapshot once one is certified and whole, after saving it. The order has
    /// reached round `ordered`, and the DAG round `top`.
    pub fn advance(
        &mut self,
        alarm: &mut Alarm,
        disk: &mut dyn Disk,
        (ordered, top): (u64, u64),
        out: &mut Outbox,
    ) -> Option<Snapshot> {
        // Without a snapshot that others rest on, we may be unable to take in their blocks.
        let missed = self.download.rounds().any(|round| round <= ordered && !self.is_making(round));
        let after = if missed { self.base_round() } else { ordered };
        let snapshot = self.certify().or_else(|| self.download.advance(alarm, after, top, out))?;
        snapshot.save(disk);
        self.base = Some(snapshot.certificate.clone());
        self.drafts.retain(|round, _| *round > snapshot.round());
        self.requested.retain(|_, cursor| cursor.round > snapshot.round());
        self.download.drop_through(snapshot.round());
        self.offer(others(&self.identity), out);
        Some(snapshot)
    }

    fn is_making(&self, round: u64) -> bool {
        self.drafts.contains_key(&round) || self.requested.values().any(|at| at.round == round)
    }

    fn certify(&mut self) -> Option<Snapshot> {
        let needed = self.identity.committee().t() + 1;
        for (round, draft) in self.drafts.iter_mut().rev() {
            if let Some(certificate) = self.download.certificate_of(&draft.certificate.manifest) {
                draft.certificate = certificate.clone();
            }
            let Certificate { manifest, signatures } = &mut draft.certificate;
            for (party, vouches) in &mut self.vouches {
                if signatures.len() < needed
                    && let Some(signature) = vouches.remove(round)
                    && self.identity.roster.verify(*party, manifest.digest(), &signature)
                {
                    signatures.insert(*party, signature);
                }
            }
            if signatures.len() == needed {
                let chunks = std::mem::take(&mut draft.chunks);
                return Some(Snapshot { certificate: draft.certificate.clone(), chunks });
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

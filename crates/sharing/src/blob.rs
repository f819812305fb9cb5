//! Public bulk data, erasure-coded into one fragment for each party. Any t+1 fragments rebuild it.
//!
//! A fragment is a Reed-Solomon shard followed by its Merkle path. The first t+1 shards are the
//! data itself.

use bytes::Bytes;
use rayon::prelude::*;
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};
use serde::{Deserialize, Serialize};
use std::{borrow::Cow, collections::BTreeMap, ops::Range};
use tidewater_base::{Committee, Digest, HashTree, Party};

const DIGEST_LEN: usize = size_of::<Digest>();
/// The bytes of each shard that are coded together, so that the transform stays in the cache.
const STRIPE: usize = 4096;
/// The bytes of each shard that are hashed together: enough to fill the hash's vectors.
const SEGMENT: usize = 4 * STRIPE;
/// The bytes of each shard that are decoded together. Each call to the decoder has a high fixed cost, and it
/// holds several times as many shards as there are parties.
const DECODED: usize = 8 * STRIPE;
const SHARD: &str = "tidewater 1 blob shard";
const NODE: &str = "tidewater 1 blob node";
const SUPPORTED: &str = "the code takes up to 256 equal shards of even length";

/// The name of a blob. It binds the length, and every fragment to its party.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Root {
    /// The hash of the length and the Merkle tree.
    pub digest: Digest,
    /// The length of the data in bytes.
    pub len: u64,
}

impl Root {
    fn new(committee: Committee, len: u64, top: Digest) -> Self {
        Self { digest: Digest::of("tidewater 1 blob root", &(committee, len, top)), len }
    }
}

/// Every fragment of a blob.
#[derive(Clone)]
pub struct Encoded {
    root: Root,
    fragments: Vec<Bytes>,
}

impl Encoded {
    /// Encodes `data`, which may be empty.
    pub fn new(committee: Committee, data: &[u8]) -> Self {
        Self::commit(committee, data.len() as u64, codeword(committee, data))
    }

    /// Commits to one shard for each party, whether or not they form a codeword.
    #[cfg(any(test, feature = "hooks"))]
    pub fn from_shards(committee: Committee, len: u64, shards: Vec<Vec<u8>>) -> Self {
        Self::commit(committee, len, shards)
    }

    fn commit(committee: Committee, len: u64, mut shards: Vec<Vec<u8>>) -> Self {
        let tree = ShardTree::new(committee, len, digests(&shards));
        shards.iter_mut().enumerate().for_each(|(party, shard)| tree.append_path(party, shard));
        Self { root: tree.root, fragments: shards.into_iter().map(Bytes::from).collect() }
    }

    /// The blob's name.
    pub fn root(&self) -> Root {
        self.root
    }

    /// A party's fragment with its Merkle path, or nothing for a stranger. It keeps no other
    /// fragment in memory.
    pub fn fragment(&self, party: Party) -> Bytes {
        self.fragments.get(party).cloned().unwrap_or_default()
    }
}

/// The root of `data` and one member's fragment. Unlike [`Encoded`], it never holds the others.
pub fn encode_for(committee: Committee, data: &[u8], party: Party) -> (Root, Bytes) {
    let plain = plain_shards(committee, data);
    let len = data.len() as u64;
    let mut fragment = Vec::with_capacity(fragment_len(committee, len));
    fragment.extend_from_slice(plain.get(party).map_or(&[], |shard| shard));
    let mut hashers = vec![Digest::hasher(SHARD); committee.n - plain.len()];
    let mut pieces = vec![Vec::with_capacity(SEGMENT.min(plain[0].len())); hashers.len()];
    // The root needs the digest of every parity shard. Each is made a segment at a time, fed to its
    // hasher and forgotten.
    for segment in crate::ranges(plain[0].len(), SEGMENT) {
        append_parity(&plain, segment, &mut pieces);
        for ((other, piece), hasher) in (plain.len()..).zip(&mut pieces).zip(&mut hashers) {
            hasher.update(piece);
            if other == party {
                fragment.extend_from_slice(piece);
            }
            piece.clear();
        }
    }
    let mut all = digests(&plain);
    all.extend(hashers.iter().map(|hasher| Digest(hasher.finalize().into())));
    let tree = ShardTree::new(committee, len, all);
    tree.append_path(party, &mut fragment);
    (tree.root, fragment.into())
}

/// The shards of `data`, to be spoilt before [`Encoded::from_shards`].
#[cfg(any(test, feature = "hooks"))]
pub fn shards(committee: Committee, data: &[u8]) -> Vec<Vec<u8>> {
    codeword(committee, data)
}

/// The Reed-Solomon codeword of `data`: one shard for each party.
fn codeword(committee: Committee, data: &[u8]) -> Vec<Vec<u8>> {
    let plain = plain_shards(committee, data);
    let room = fragment_len(committee, data.len() as u64);
    let mut shards: Vec<Vec<u8>> = (0..committee.n).map(|_| Vec::with_capacity(room)).collect();
    shards.iter_mut().zip(&plain).for_each(|(shard, plain)| shard.extend_from_slice(plain));
    append_parity(&plain, 0..plain[0].len(), &mut shards[plain.len()..]);
    shards
}

/// The first t+1 shards: the data, padded with zeros.
fn plain_shards(committee: Committee, data: &[u8]) -> Vec<Cow<'_, [u8]>> {
    let width = shard_len(committee, data.len() as u64);
    let pieces = data.chunks(width).chain(std::iter::repeat(&[][..])).take(committee.t() + 1);
    let pad = |piece: &[u8]| [piece, &vec![0; width - piece.len()]].concat();
    pieces
        .map(|piece| if piece.len() == width { piece.into() } else { pad(piece).into() })
        .collect()
}

/// Appends these columns of each later shard. They must start on a stripe.
fn append_parity(plain: &[Cow<[u8]>], columns: Range<usize>, parity: &mut [Vec<u8>]) {
    let mut encoder = ReedSolomonEncoder::new(plain.len(), parity.len(), columns.len().min(STRIPE))
        .expect(SUPPORTED);
    for stripe in crate::ranges(columns.len(), STRIPE) {
        encoder.reset(plain.len(), parity.len(), stripe.len()).expect(SUPPORTED);
        for shard in plain {
            encoder.add_original_shard(&shard[columns.start..][stripe.clone()]).expect(SUPPORTED);
        }
        let coded = encoder.encode().expect(SUPPORTED);
        for (shard, piece) in parity.iter_mut().zip(coded.recovery_iter()) {
            shard.extend_from_slice(piece);
        }
    }
}

/// The Merkle tree over the shards.
struct ShardTree {
    root: Root,
    hashes: HashTree,
}

impl ShardTree {
    fn new(committee: Committee, len: u64, shards: Vec<Digest>) -> Self {
        let leaves = (0..).zip(shards).map(|(party, shard)| leaf(party, shard));
        let hashes = HashTree::new(NODE, leaves.collect());
        Self { root: Root::new(committee, len, hashes.top()), hashes }
    }

    fn append_path(&self, party: Party, shard: &mut Vec<u8>) {
        shard.extend(self.hashes.path(party).flat_map(|sibling| sibling.0));
    }
}

fn digests(shards: &[impl AsRef<[u8]> + Sync]) -> Vec<Digest> {
    let width = shards.first().map_or(0, |shard| shard.as_ref().len());
    let tasks = shards.par_iter().with_min_len(crate::rows_per_task(width));
    tasks.map(|shard| Digest::of_bytes(SHARD, shard.as_ref())).collect()
}

/// The length of each fragment of a blob of `len` bytes.
pub fn fragment_len(committee: Committee, len: u64) -> usize {
    shard_len(committee, len).saturating_add(depth(committee) * DIGEST_LEN)
}

/// Whether `fragment` is the one that `root` names for `party`.
pub fn verify(committee: Committee, root: &Root, party: Party, fragment: &[u8]) -> bool {
    let Some((shard, path)) = split(committee, root, party, fragment) else { return false };
    let siblings = path.as_chunks().0.iter().copied().map(Digest);
    let own = leaf(party, Digest::of_bytes(SHARD, shard));
    let top = HashTree::climb(NODE, party, own, siblings);
    Root::new(committee, root.len, top) == *root
}

/// Rebuilds a blob from t+1 or more fragments that passed [`verify`].
///
/// `None` means that the root names no codeword. Then every choice of fragments gives `None`.
pub fn rebuild(
    committee: Committee,
    root: &Root,
    fragments: &BTreeMap<Party, Bytes>,
) -> Option<(Bytes, Encoded)> {
    let held: Vec<_> = fragments
        .iter()
        .filter_map(|(&party, fragment)| Some((party, split(committee, root, party, fragment)?.0)))
        .take(committee.t() + 1)
        .collect();
    if held.len() <= committee.t() {
        return None;
    }
    let mut data = restore(committee, &held);
    data.truncate(root.len as usize);
    // Any t+1 shards decode to something, so only encoding it again shows whether all n lay on that
    // codeword.
    let encoded = Encoded::new(committee, &data);
    (encoded.root == *root).then(|| (data.into(), encoded))
}

/// The padded data behind exactly t+1 shards of one length.
fn restore(committee: Committee, held: &[(Party, &[u8])]) -> Vec<u8> {
    let originals = held.len();
    let width = held[0].1.len();
    let parities = committee.n - originals;
    let mut data = vec![0; originals * width];
    let mut rows = Vec::from_iter(data.chunks_mut(width).map(|row| row.chunks_mut(DECODED)));
    let cut = |columns| (columns, Vec::from_iter(rows.iter_mut().filter_map(Iterator::next)));
    let bands: Vec<(Range<usize>, _)> = crate::ranges(width, DECODED).map(cut).collect();
    bands.into_par_iter().for_each(|(columns, mut plain)| {
        let mut decoder =
            ReedSolomonDecoder::new(originals, parities, columns.len()).expect(SUPPORTED);
        for &(party, shard) in held {
            let shard = &shard[columns.clone()];
            if party < originals {
                plain[party].copy_from_slice(shard);
                decoder.add_original_shard(party, shard).expect(SUPPORTED);
            } else {
                decoder.add_recovery_shard(party - originals, shard).expect(SUPPORTED);
            }
        }
        for (party, shard) in decoder.decode().expect(SUPPORTED).restored_original_iter() {
            plain[party].copy_from_slice(shard);
        }
    });
    data
}

/// The shard and the path of a fragment, if it has the right length.
fn split<'a>(
    committee: Committee,
    root: &Root,
    party: Party,
    fragment: &'a [u8],
) -> Option<(&'a [u8], &'a [u8])> {
    (party < committee.n && fragment.len() == fragment_len(committee, root.len))
        .then(|| fragment.split_at(shard_len(committee, root.len)))
}

/// The code works on 16-bit words, and needs at least one.
fn shard_len(committee: Committee, len: u64) -> usize {
    // The data is spread over t+1 shards, two bytes to a word.
    let words = len.div_ceil(2 * (committee.t() as u64 + 1)).max(1);
    usize::try_from(2 * words).unwrap_or(usize::MAX)
}

/// The digests in a Merkle path.
fn depth(committee: Committee) -> usize {
    committee.n.next_power_of_two().ilog2() as usize
}

fn leaf(party: Party, shard: Digest) -> Digest {
    Digest::of("tidewater 1 blob leaf", &(party, shard))
}

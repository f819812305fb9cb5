//! Public bulk data, erasure-coded into one fragment for each party. Any t+1 fragments rebuild it.
//!
//! A fragment is a Reed-Solomon shard followed by its Merkle path. The first t+1 shards are the
//! data itself.

use bytes::Bytes;
use rayon::prelude::*;
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::{Committee, Digest, Party};

const DIGEST_LEN: usize = size_of::<Digest>();
/// The bytes of each shard that are coded together, so that the transform stays in the cache.
const STRIPE: usize = 4096;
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
        Self::from_shards(committee, data.len() as u64, shards(committee, data))
    }

    /// Commits to one shard for each party, whether or not they form a codeword.
    pub fn from_shards(committee: Committee, len: u64, mut shards: Vec<Vec<u8>>) -> Self {
        let mut level: Vec<_> = shards
            .par_iter()
            .with_min_len(crate::rows_per_task(shard_len(committee, len)))
            .enumerate()
            .map(|(party, shard)| leaf(party, shard))
            .collect();
        level.resize(committee.n.next_power_of_two(), Digest::default());
        for height in 0..depth(committee) {
            for (party, shard) in shards.iter_mut().enumerate() {
                shard.extend(level[(party >> height) ^ 1].0);
            }
            level = level.chunks(2).map(|pair| node(pair[0], pair[1])).collect();
        }
        let fragments = shards.into_iter().map(Bytes::from).collect();
        Self { root: Root::new(committee, len, level[0]), fragments }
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

/// The Reed-Solomon codeword of `data`: one shard for each party.
pub fn shards(committee: Committee, data: &[u8]) -> Vec<Vec<u8>> {
    let len = data.len() as u64;
    let (width, originals) = (shard_len(committee, len), committee.t() + 1);
    let mut shards: Vec<Vec<u8>> =
        (0..committee.n).map(|_| Vec::with_capacity(fragment_len(committee, len))).collect();
    let (plain, parity) = shards.split_at_mut(originals);
    let mut pieces = data.chunks(width);
    for shard in plain.iter_mut() {
        shard.extend_from_slice(pieces.next().unwrap_or_default());
        shard.resize(width, 0);
    }
    let mut encoder =
        ReedSolomonEncoder::new(originals, parity.len(), width.min(STRIPE)).expect(SUPPORTED);
    for stripe in crate::ranges(width, STRIPE) {
        encoder.reset(originals, parity.len(), stripe.len()).expect(SUPPORTED);
        for shard in plain.iter() {
            encoder.add_original_shard(&shard[stripe.clone()]).expect(SUPPORTED);
        }
        let coded = encoder.encode().expect(SUPPORTED);
        for (shard, piece) in parity.iter_mut().zip(coded.recovery_iter()) {
            shard.extend_from_slice(piece);
        }
    }
    shards
}

/// The length of each fragment of a blob of `len` bytes.
pub fn fragment_len(committee: Committee, len: u64) -> usize {
    shard_len(committee, len).saturating_add(depth(committee) * DIGEST_LEN)
}

/// Whether `fragment` is the one that `root` names for `party`.
pub fn verify(committee: Committee, root: &Root, party: Party, fragment: &[u8]) -> bool {
    let Some((shard, path)) = split(committee, root, party, fragment) else { return false };
    let siblings = path.as_chunks().0.iter().copied().map(Digest);
    let top = siblings.enumerate().fold(leaf(party, shard), |own, (height, sibling)| {
        if (party >> height) & 1 == 0 { node(own, sibling) } else { node(sibling, own) }
    });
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
    let encoded = Encoded::new(committee, &data);
    (encoded.root == *root).then(|| (data.into(), encoded))
}

/// The padded data behind exactly t+1 shards of one length.
fn restore(committee: Committee, held: &[(Party, &[u8])]) -> Vec<u8> {
    let (originals, width) = (held.len(), held[0].1.len());
    let parities = committee.n - originals;
    let mut data = vec![0; originals * width];
    // Each call to the decoder has a high fixed cost, so it takes the shards whole.
    let mut decoder = ReedSolomonDecoder::new(originals, parities, width).expect(SUPPORTED);
    for &(party, shard) in held {
        if party < originals {
            data[party * width..][..width].copy_from_slice(shard);
            decoder.add_original_shard(party, shard).expect(SUPPORTED);
        } else {
            decoder.add_recovery_shard(party - originals, shard).expect(SUPPORTED);
        }
    }
    for (party, shard) in decoder.decode().expect(SUPPORTED).restored_original_iter() {
        data[party * width..][..width].copy_from_slice(shard);
    }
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
    let words = len.div_ceil(2 * (committee.t() as u64 + 1)).max(1);
    usize::try_from(2 * words).unwrap_or(usize::MAX)
}

fn depth(committee: Committee) -> usize {
    committee.n.next_power_of_two().ilog2() as usize
}

fn leaf(party: Party, shard: &[u8]) -> Digest {
    Digest::of("tidewater 1 blob leaf", &(party, Digest::of_bytes("tidewater 1 blob shard", shard)))
}

fn node(left: Digest, right: Digest) -> Digest {
    Digest::of_bytes("tidewater 1 blob node", [left.0, right.0].as_flattened())
}

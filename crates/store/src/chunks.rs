//! Long public values that share what they have in common.
//!
//! Every night's terms repeat a catalogue, and so do a publisher's tables. So such a value is cut into *chunks* at
//! places that its content chooses, and each chunk is stored once, under its digest. The value itself is the *list*
//! of those digests. A chunk goes with the last list that names it, in the same commit.
//!
//! Lists and chunks are ordinary entries, under keys that no user of the disk sees. See `journal/shared-chunks.md`.

use crate::error::Result;
use crate::plain::Plain;
use bytes::Bytes;
use fastcdc::v2020::FastCDC;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::Digest;

/// A shorter value has too few chunks to share any.
pub const MIN_SHARED: usize = 2 << 20;
/// The least, the usual and the greatest length of a chunk. Other lengths would only share less with older values.
const CHUNK_LENS: [usize; 3] = [128 << 10, 256 << 10, 1 << 20];

/// What the keys of lists and chunks start with. No table's name does.
pub const HIDDEN: &str = "~";
pub const LIST: &str = "~list/";
/// What the key of a chunk starts with, on a disk that [shows them](crate::StoreDisk::in_chunks).
pub const CHUNK: &str = "~chunk/";

/// The values that are stored in chunks.
#[derive(Default)]
pub struct Chunked {
    lists: BTreeMap<String, Vec<Digest>>,
    /// How often those name each chunk.
    uses: BTreeMap<Digest, usize>,
    /// The named chunks that the disk has lost. A value that names one is *broken*, and counts as absent until any
    /// value brings that chunk back.
    missing: BTreeSet<Digest>,
}

fn list_key(key: &str) -> String {
    format!("{LIST}{key}")
}

fn chunk_key(digest: &Digest) -> String {
    format!("{CHUNK}{digest}")
}

impl Chunked {
    pub fn load(plain: &Plain) -> Result<Self> {
        let mut chunked = Self::default();
        for key in plain.keys(LIST) {
            let list = plain.get(&key)?.unwrap_or_default();
            chunked
                .add(&key[LIST.len()..], list.as_chunks().0.iter().copied().map(Digest).collect());
        }
        let is_missing = |digest: &&Digest| plain.len(&chunk_key(digest)).is_none();
        chunked.missing = chunked.uses.keys().filter(is_missing).copied().collect();
        Ok(chunked)
    }

    fn add(&mut self, key: &str, list: Vec<Digest>) {
        list.iter().for_each(|digest| *self.uses.entry(*digest).or_default() += 1);
        self.lists.insert(key.into(), list);
    }

    pub fn has(&self, key: &str) -> bool {
        let is_whole = |list: &Vec<_>| !list.iter().any(|digest| self.missing.contains(digest));
        self.lists.get(key).is_some_and(|list| self.missing.is_empty() || is_whole(list))
    }

    /// The keys that start with `prefix`, those of broken values too.
    pub fn keys(&self, prefix: &str) -> impl Iterator<Item = &String> {
        let from = self.lists.range(prefix.to_owned()..).map(|(key, _)| key);
        from.take_while(move |key| key.starts_with(prefix))
    }

    /// The length of a value that it [has](Self::has).
    pub fn len(&self, key: &str, plain: &Plain) -> usize {
        self.lists[key].iter().filter_map(|digest| plain.len(&chunk_key(digest))).sum()
    }

    /// A value that it [has](Self::has). It is broken, and this gives nothing, if `read` lacks one of its chunks.
    pub fn join(
        &mut self,
        key: &str,
        plain: &mut Plain,
        read: impl Fn(&mut Plain, &str) -> Result<Option<Bytes>>,
    ) -> Result<Option<Bytes>> {
        let chunks = Vec::from_iter(self.lists[key].iter().map(chunk_key));
        let mut value = Vec::with_capacity(self.len(key, plain));
        for (chunk, digest) in chunks.iter().zip(&self.lists[key]) {
            let Some(bytes) = read(plain, chunk)? else {
                self.missing.insert(*digest);
                return Ok(None);
            };
            value.extend_from_slice(&bytes);
        }
        Ok(Some(value.into()))
    }

    /// Stores a value under a key that is absent. It says whether that has brought a missing chunk back.
    pub fn put(&mut self, key: &str, value: &Bytes, plain: &mut Plain) -> Result<bool> {
        let [least, usual, most] = CHUNK_LENS;
        let (mut list, mut has_mended) = (Vec::new(), false);
        for cut in FastCDC::new(value, least, usual, most) {
            let chunk = value.slice(cut.offset..cut.offset + cut.length);
            let digest = Digest::of_bytes("tidewater 1 stored chunk", &chunk);
            // The stored chunk is read, as a new value must not rest on damage that nobody has met yet.
            if plain.salvage(&chunk_key(&digest))?.is_none() {
                plain.put(&chunk_key(&digest), chunk)?;
            }
            has_mended |= self.missing.remove(&digest);
            list.push(digest);
        }
        plain.put_in_index(&list_key(key), list.iter().flat_map(|digest| digest.0).collect());
        self.add(key, list);
        Ok(has_mended)
    }

    /// Removes a value if it is here, with the chunks that no other has.
    pub fn remove(&mut self, key: &str, plain: &mut Plain) {
        let Some(list) = self.lists.remove(key) else { return };
        plain.remove(&list_key(key));
        for digest in list {
            let uses = self.uses.entry(digest).or_insert(1);
            *uses -= 1;
            if *uses == 0 {
                self.uses.remove(&digest);
                self.missing.remove(&digest);
                plain.remove(&chunk_key(&digest));
            }
        }
    }
}

//! The Reed-Solomon code of a block.

use reed_solomon_simd::{Error, ReedSolomonDecoder, ReedSolomonEncoder};

/// The shards of one block, back to back.
#[derive(Default)]
pub(super) struct Shards {
    bytes: Vec<u8>,
    /// Each shard's index in the block, and where it ends.
    ends: Vec<(usize, usize)>,
}

impl Shards {
    pub fn push(&mut self, index: usize, head: &[u8], body: &[u8]) {
        self.bytes.extend_from_slice(head);
        self.bytes.extend_from_slice(body);
        self.ends.push((index, self.bytes.len()));
    }

    pub fn count(&self) -> usize {
        self.ends.len()
    }

    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, &[u8])> {
        self.ends.iter().scan(0, |start, &(index, end)| {
            Some((index, &self.bytes[std::mem::replace(start, end)..end]))
        })
    }
}

/// Working space that all links share.
pub(crate) struct Code {
    encoder: ReedSolomonEncoder,
    decoder: ReedSolomonDecoder,
    padded: Vec<u8>,
}

impl Code {
    pub fn new() -> Self {
        Self {
            encoder: ReedSolomonEncoder::new(1, 1, 2).expect("a supported shape"),
            decoder: ReedSolomonDecoder::new(1, 1, 2).expect("a supported shape"),
            padded: Vec::new(),
        }
    }

    /// Emits each parity shard.
    pub(super) fn encode(
        &mut self,
        sources: &Shards,
        parities: usize,
        emit: impl FnMut(&[u8]),
    ) -> Result<(), Error> {
        let longest = sources.iter().map(|(_, shard)| shard.len()).max().unwrap_or(0);
        let len = longest.next_multiple_of(2);
        self.encoder.reset(sources.count(), parities, len)?;
        for (_, shard) in sources.iter() {
            self.encoder.add_original_shard(pad(shard, len, &mut self.padded))?;
        }
        self.encoder.encode()?.recovery_iter().for_each(emit);
        Ok(())
    }

    /// Emits each missing source shard. Parity shards are `len` long.
    pub(super) fn repair(
        &mut self,
        shards: &Shards,
        (sources, parities, len): (usize, usize, usize),
        mut emit: impl FnMut(&[u8]),
    ) -> Result<(), Error> {
        self.decoder.reset(sources, parities, len)?;
        for (index, shard) in shards.iter() {
            let shard = pad(shard, len, &mut self.padded);
            match index.checked_sub(sources) {
                None => self.decoder.add_original_shard(index, shard)?,
                Some(index) => self.decoder.add_recovery_shard(index, shard)?,
            }
        }
        self.decoder.decode()?.restored_original_iter().for_each(|(_, shard)| emit(shard));
        Ok(())
    }
}

fn pad<'a>(shard: &'a [u8], len: usize, space: &'a mut Vec<u8>) -> &'a [u8] {
    if shard.len() == len {
        return shard;
    }
    space.clear();
    space.extend_from_slice(shard);
    space.resize(len, 0);
    space
}

//! Collects blocks, rebuilds their lost packets and measures the loss.

use super::{
    Code, Frame, LOSS_UNIT, MAX_BLOCK_BYTES, MAX_LOSS, MAX_SOURCES, code::Shards, packet_of,
};
use std::{collections::VecDeque, mem};

/// The oldest block is forgotten beyond either of these.
const MAX_BLOCKS: usize = 16;
const MAX_BYTES: usize = 2 * MAX_BLOCK_BYTES;
const MAX_FRAMES: usize = MAX_SOURCES + u8::MAX as usize;

/// A longer gap is an outage or a full buffer, which parity is not for.
const LONGEST_RANDOM_GAP: i32 = 4;
/// The loss is averaged over about this many frames.
const MEMORY: f64 = 4096.0;

struct Block {
    id: u32,
    seen: [u64; MAX_FRAMES.div_ceil(64)],
    shards: Shards,
    /// The counts of sources and parities and the shard length, once a parity frame has come.
    shape: Option<(usize, usize, usize)>,
    done: bool,
}

pub(crate) struct Receiver {
    blocks: VecDeque<Block>,
    newest: u32,
    expected: f64,
    received: f64,
    reported: u8,
}

impl Receiver {
    pub fn new() -> Self {
        // Starting with some history keeps one early loss from looking like a heavy rate.
        Self { blocks: VecDeque::new(), newest: 0, expected: 128.0, received: 128.0, reported: 0 }
    }

    /// The loss that we see from the peer, and the loss that it last reported from us.
    pub fn loss(&self) -> (u8, u8) {
        let units = (1.0 - self.received / self.expected) / LOSS_UNIT;
        ((units.round() as u8).min(MAX_LOSS), self.reported)
    }

    /// Takes a frame, and delivers the packets that it brings or lets us rebuild.
    pub fn take(
        &mut self,
        code: &mut Code,
        frame: Frame,
        shard: &[u8],
        mut deliver: impl FnMut(&[u8]),
    ) {
        if (frame.sources, frame.parities) == (1, 0) {
            return frame.packet(shard).into_iter().for_each(deliver);
        }
        self.count(frame);
        let index = usize::from(frame.index);
        let block = self.block(frame.block);
        if block.done || index >= MAX_FRAMES || !block.mark(index) {
            // A forged frame must not be able to shut out a real packet.
            return frame
                .packet(shard)
                .filter(|_| frame.sources == 0)
                .into_iter()
                .for_each(deliver);
        }
        if frame.sources == 1 {
            let missed = block.finish().count() == 0;
            return frame.packet(shard).filter(|_| missed).into_iter().for_each(deliver);
        }
        frame.packet(shard).into_iter().for_each(&mut deliver);
        block.shards.push(index, &[], shard);
        if frame.sources > 1 {
            block.shape = Some((frame.sources.into(), frame.parities.into(), shard.len()));
        }
        block.repair(code, deliver);
    }

    fn count(&mut self, frame: Frame) {
        let serial = frame.block.wrapping_add(frame.index.into());
        let ahead = serial.wrapping_sub(self.newest) as i32;
        if !(-(MAX_FRAMES as i32) * 8..=0).contains(&ahead) {
            self.newest = serial;
            let is_random = (1..=LONGEST_RANDOM_GAP + 1).contains(&ahead);
            self.expected += if is_random { ahead.into() } else { 1.0 };
        }
        self.received = (self.received + 1.0).min(self.expected);
        if self.expected > MEMORY {
            (self.expected, self.received) = (self.expected / 2.0, self.received / 2.0);
        }
        self.reported = frame.loss;
    }

    fn block(&mut self, id: u32) -> &mut Block {
        while self.blocks.len() >= MAX_BLOCKS
            || self.blocks.iter().map(|block| block.shards.size()).sum::<usize>() > MAX_BYTES
        {
            self.blocks.pop_back();
        }
        let position = self.blocks.iter().position(|block| block.id == id).unwrap_or_else(|| {
            let (seen, shards) = Default::default();
            self.blocks.push_front(Block { id, seen, shards, shape: None, done: false });
            0
        });
        &mut self.blocks[position]
    }
}

impl Block {
    /// Says whether the frame is new.
    fn mark(&mut self, index: usize) -> bool {
        let (word, bit) = (&mut self.seen[index / 64], 1 << (index % 64));
        let new = *word & bit == 0;
        *word |= bit;
        new
    }

    fn finish(&mut self) -> Shards {
        self.done = true;
        mem::take(&mut self.shards)
    }

    fn repair(&mut self, code: &mut Code, mut deliver: impl FnMut(&[u8])) {
        let Some(shape @ (sources, _, len)) = self.shape else { return };
        if self.shards.count() < sources {
            return;
        }
        let shards = self.finish();
        let whole = shards.iter().filter(|&(index, _)| index < sources).count() == sources;
        if !whole && sources * len <= MAX_BYTES {
            // A malformed block yields nothing, which leaves the repair to QUIC.
            let _ = code.repair(&shards, shape, |shard| {
                packet_of(shard).into_iter().for_each(&mut deliver)
            });
        }
    }
}

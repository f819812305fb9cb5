//! Collects blocks, rebuilds their lost packets and measures the loss.

use super::{Frame, LOSS_UNIT, MAX_LOSS, MAX_SOURCES, code::Sums, packet_of};
use std::{collections::VecDeque, mem};

/// The oldest block is forgotten beyond this many.
const MAX_BLOCKS: usize = 8;
/// No honest shard is longer. This and [`MAX_BLOCKS`] bound the memory.
const MAX_SHARD: usize = 16 << 10;
/// A frame further behind the newest than this belongs to another numbering.
const MAX_REORDERING: i32 = 4096;
/// A longer gap is an outage or a full buffer, which parity is not for.
const LONGEST_RANDOM_GAP: i32 = 4;
/// The loss is averaged over about this many frames.
const MEMORY: f64 = 4096.0;

struct Block {
    id: u32,
    /// Without rows once the block is whole.
    sums: Sums,
    /// A bit for each source and each parity row that has come.
    sources: u128,
    parities: u128,
    /// The number of sources, which the first parity frame tells.
    count: Option<usize>,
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
    pub fn take(&mut self, frame: Frame, shard: &[u8], mut deliver: impl FnMut(&[u8])) {
        // This comes first, so that no forged frame can shut out a real packet.
        if frame.sources == 0 {
            frame.packet(shard).into_iter().for_each(&mut deliver);
        }
        if frame.rows > 0 && shard.len() <= MAX_SHARD {
            self.count(frame);
            let block = self.block(frame);
            if block.add(frame, shard).is_some() {
                block.repair(deliver);
            }
        }
    }

    fn count(&mut self, frame: Frame) {
        let serial = frame.block.wrapping_add(frame.index.into());
        let ahead = serial.wrapping_sub(self.newest) as i32;
        if !(-MAX_REORDERING..=0).contains(&ahead) {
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

    fn block(&mut self, frame: Frame) -> &mut Block {
        let id = frame.block;
        let position = self.blocks.iter().position(|block| block.id == id).unwrap_or_else(|| {
            let sums = Sums::new(frame.rows.into());
            self.blocks.truncate(MAX_BLOCKS - 1);
            self.blocks.push_front(Block { id, sums, sources: 0, parities: 0, count: None });
            0
        });
        &mut self.blocks[position]
    }
}

impl Block {
    /// Adds a frame to the sums, unless it is repeated, malformed or not needed.
    fn add(&mut self, frame: Frame, shard: &[u8]) -> Option<()> {
        let (index, count) = (usize::from(frame.index), usize::from(frame.sources));
        if self.sums.rows() == 0 || count > MAX_SOURCES {
            return None;
        }
        if count == 0 {
            mark(&mut self.sources, index, MAX_SOURCES)?;
            self.sums.add_source(index, &[], shard);
        } else {
            let row = index.checked_sub(count)?;
            mark(&mut self.parities, row, self.sums.rows())?;
            self.sums.add_parity(row, shard);
            self.count = Some(count);
        }
        Some(())
    }

    fn repair(&mut self, mut deliver: impl FnMut(&[u8])) {
        let Some(count) = self.count else { return };
        let missing = !self.sources & ((1 << count) - 1);
        if missing.count_ones() > self.parities.count_ones() {
            return;
        }
        let sums = mem::take(&mut self.sums);
        if missing != 0 {
            let missing: Vec<_> = members(missing).collect();
            let rows: Vec<_> = members(self.parities).take(missing.len()).collect();
            sums.solve(&missing, &rows, |shard| {
                packet_of(shard).into_iter().for_each(&mut deliver)
            });
        }
    }
}

/// Sets a bit, unless it is set already or not below `limit`.
fn mark(bits: &mut u128, bit: usize, limit: usize) -> Option<()> {
    (bit < limit && *bits >> bit & 1 == 0).then(|| *bits |= 1 << bit)
}

fn members(bits: u128) -> impl Iterator<Item = usize> {
    (0..128).filter(move |bit| bits >> bit & 1 == 1)
}

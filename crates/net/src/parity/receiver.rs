//! Collects blocks, rebuilds their lost packets and measures the loss.

use super::{Frame, LOSS_UNIT, MAX_LOSS, MAX_PARITIES, MAX_SOURCES, code::Sums, packet_of};
use bytes::BytesMut;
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
/// quinn takes a packet that comes more than 128 late for a duplicate. So a source this far past a
/// lost one waits for the repair.
const MAX_LEAD: usize = 120;

struct Block {
    id: u32,
    /// Without rows once the block is whole.
    sums: Sums,
    /// Which sources and which parity rows have come.
    sources: [bool; MAX_SOURCES],
    parities: [bool; MAX_PARITIES],
    /// The first source that has not.
    gap: usize,
    /// The number of sources, which the first parity frame tells.
    count: Option<usize>,
}

pub(crate) struct Receiver {
    blocks: VecDeque<Block>,
    /// The packets of the newest block that are more than [`MAX_LEAD`] past its gap.
    held: Vec<BytesMut>,
    newest: u32,
    expected: f64,
    received: f64,
    reported: u8,
}

impl Receiver {
    pub fn new() -> Self {
        // Starting with some history keeps one early loss from looking like a heavy rate.
        Self {
            blocks: VecDeque::new(),
            held: Vec::new(),
            newest: 0,
            expected: 128.0,
            received: 128.0,
            reported: 0,
        }
    }

    /// The loss that we see from the peer, and the loss that it last reported from us.
    pub fn loss(&self) -> (u8, u8) {
        let units = (1.0 - self.received / self.expected) / LOSS_UNIT;
        ((units.round() as u8).min(MAX_LOSS), self.reported)
    }

    /// Takes a frame, and delivers the packets that it brings or lets us rebuild.
    ///
    /// Held packets need no timer: if the parity is lost, QUIC's next probe begins another block.
    pub fn take(&mut self, frame: Frame, shard: &[u8], out: &mut Vec<BytesMut>) {
        let packet = frame.packet(shard).filter(|_| frame.sources == 0).map(BytesMut::from);
        if frame.rows == 0 || shard.len() > MAX_SHARD {
            return out.extend(packet);
        }
        self.count(frame);
        let position = self.position(frame, out);
        let block = &mut self.blocks[position];
        let is_new = block.add(frame, shard).is_some();
        // No forged frame can shut out a real packet: it is delivered now or with those held.
        if is_new && position == 0 && usize::from(frame.index) > block.gap + MAX_LEAD {
            self.held.extend(packet);
        } else {
            out.extend(packet);
        }
        if is_new && block.repair(out).is_some() && position == 0 {
            out.append(&mut self.held);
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

    /// Finds the frame's block. A new one ends the wait for the repair of the last.
    fn position(&mut self, frame: Frame, out: &mut Vec<BytesMut>) -> usize {
        self.blocks.iter().position(|block| block.id == frame.block).unwrap_or_else(|| {
            out.append(&mut self.held);
            self.blocks.truncate(MAX_BLOCKS - 1);
            self.blocks.push_front(Block {
                id: frame.block,
                sums: Sums::new(frame.rows.into()),
                sources: [false; MAX_SOURCES],
                parities: [false; MAX_PARITIES],
                gap: 0,
                count: None,
            });
            0
        })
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
            mark(&mut self.sources, index)?;
            self.gap += self.sources[self.gap..].iter().take_while(|&&came| came).count();
            self.sums.add_source(index, &[], shard);
        } else {
            let row = index.checked_sub(count)?;
            mark(&mut self.parities[..self.sums.rows()], row)?;
            self.sums.add_parity(row, shard);
            self.count = Some(count);
        }
        Some(())
    }

    /// Rebuilds the missing sources, if enough parity has come.
    fn repair(&mut self, out: &mut Vec<BytesMut>) -> Option<()> {
        let missing: Vec<_> = (self.gap..self.count?).filter(|&i| !self.sources[i]).collect();
        let rows: Vec<_> = (0..MAX_PARITIES).filter(|&j| self.parities[j]).collect();
        let rows = rows.get(..missing.len())?;
        let rebuilt = |shard: &[u8]| out.extend(packet_of(shard).map(BytesMut::from));
        mem::take(&mut self.sums).solve(&missing, rows, rebuilt);
        Some(())
    }
}

/// Sets a flag, unless it is set already or there is none.
fn mark(flags: &mut [bool], index: usize) -> Option<()> {
    (!mem::replace(flags.get_mut(index)?, true)).then_some(())
}

//! Collects blocks, rebuilds their lost packets and measures the loss.

use super::{
    Frame, LOSS_UNIT, MAX_LOSS, MAX_PARITIES, MAX_SOURCES,
    code::Sums,
    packet_of,
    sequencer::{Sequencer, WINDOW},
};
use bytes::BytesMut;
use std::{collections::VecDeque, mem, time::Instant};

/// The oldest block is forgotten beyond this many.
const MAX_BLOCKS: usize = 8;
/// No honest shard is longer. This and [`MAX_BLOCKS`] bound the memory.
const MAX_SHARD: usize = 16 << 10;
/// A longer gap is an outage or a full buffer, which parity is not for.
const LONGEST_RANDOM_GAP: i32 = 4;
/// The loss is averaged over about this many sources.
const MEMORY: f64 = 4096.0;

struct Block {
    id: u32,
    /// Without rows once the block is whole.
    sums: Sums,
    /// Which sources and which parity rows have come.
    sources: [bool; MAX_SOURCES],
    parities: [bool; MAX_PARITIES],
    /// The number of sources, which the first parity frame tells.
    count: Option<usize>,
}

pub(crate) struct Receiver {
    blocks: VecDeque<Block>,
    sequencer: Sequencer,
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
            sequencer: Sequencer::default(),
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

    /// Takes a frame, and gives the packets that it brings, lets us rebuild or lets go on.
    pub fn take(&mut self, now: Instant, frame: Frame, shard: &[u8], out: &mut Vec<BytesMut>) {
        let serial = |index: usize| frame.block.wrapping_add(index as u32);
        self.sequencer.see_block(now, frame.block, out);
        // This comes first, so that no forged frame can shut out a real packet.
        match frame.packet(shard).filter(|_| frame.sources == 0) {
            Some(packet) if frame.rows == 0 => self.sequencer.take(frame.block, packet.into(), out),
            Some(packet) => {
                self.count(serial(frame.index.into()));
                self.sequencer.take_source(serial(frame.index.into()), packet.into(), out);
            }
            None => {}
        }
        if frame.rows > 0 && shard.len() <= MAX_SHARD {
            self.reported = frame.loss;
            let block = find_or_add(&mut self.blocks, frame);
            if block.add(frame, shard).is_some() {
                block.repair(|index, packet| {
                    self.sequencer.take_source(serial(index), packet.into(), out)
                });
            }
        }
    }

    /// When packets that wait for a missing one are due to go on without it.
    pub fn deadline(&self) -> Option<Instant> {
        self.sequencer.deadline()
    }

    /// Gives the packets that have waited long enough.
    pub fn expire(&mut self, now: Instant, out: &mut Vec<BytesMut>) {
        self.sequencer.expire(now, out);
    }

    fn count(&mut self, serial: u32) {
        let ahead = serial.wrapping_sub(self.newest) as i32;
        if !(-WINDOW..=0).contains(&ahead) {
            self.newest = serial;
            let is_random = (1..=LONGEST_RANDOM_GAP + 1).contains(&ahead);
            self.expected += if is_random { ahead.into() } else { 1.0 };
        }
        self.received = (self.received + 1.0).min(self.expected);
        if self.expected > MEMORY {
            (self.expected, self.received) = (self.expected / 2.0, self.received / 2.0);
        }
    }
}

fn find_or_add(blocks: &mut VecDeque<Block>, frame: Frame) -> &mut Block {
    let position = blocks.iter().position(|block| block.id == frame.block).unwrap_or_else(|| {
        blocks.truncate(MAX_BLOCKS - 1);
        blocks.push_front(Block {
            id: frame.block,
            sums: Sums::new(frame.rows.into()),
            sources: [false; MAX_SOURCES],
            parities: [false; MAX_PARITIES],
            count: None,
        });
        0
    });
    &mut blocks[position]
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
            self.sums.add_source(index, &[], shard);
        } else {
            let row = index.checked_sub(count)?;
            mark(&mut self.parities[..self.sums.rows()], row)?;
            self.sums.add_parity(row, shard);
            self.count = Some(count);
        }
        Some(())
    }

    /// Gives the missing sources with their indices, if enough parity has come.
    fn repair(&mut self, mut deliver: impl FnMut(usize, &[u8])) {
        let Some(count) = self.count else { return };
        let missing: Vec<_> = (0..count).filter(|&i| !self.sources[i]).collect();
        let rows: Vec<_> = (0..MAX_PARITIES).filter(|&j| self.parities[j]).collect();
        if let Some(rows) = rows.get(..missing.len()) {
            mem::take(&mut self.sums).solve(&missing, rows, |index, shard| {
                packet_of(shard).into_iter().for_each(|packet| deliver(index, packet));
            });
        }
    }
}

/// Sets a flag, unless it is set already or there is none.
fn mark(flags: &mut [bool], index: usize) -> Option<()> {
    (!mem::replace(flags.get_mut(index)?, true)).then_some(())
}
